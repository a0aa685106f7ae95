# One damaged frame disqualified a whole copy in a history store

- **Found by:** a model's reading, and reproduced in a unit test.
- **Symptom:** A command without a catalog stopped listing blocks of a damaged object, although an overlapping object held them intact.
- **Cause:** The other object did not take over if any of its own frames had been found damaged.
- **Fix:** The catalog records the damaged keys of each overlapping object.
- **Cost:** None.
- **Test:** History `a_command_lists_a_block_until_every_copy_of_it_is_damaged`.
