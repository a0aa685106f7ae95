# Empty history objects stayed unnoticed, and hid their replacements

- **Found by:** a model tester, as a lead. A model developer reproduced it by truncating every object of two stopped archives, as an
  interrupted restore does.
- **Symptom:** 30 s after the start, each archive had repaired one object of three, and reported no damage. After a later loss of the
  catalog, `export fills` failed until the next listing, although the store held an intact replacement. No block was lost.
- **Cause:** The listing ignored sizes. So only the scrub or a read found an empty object, and its name could take precedence over an
  intact object with the same heights.
- **Fix:** A listing marks an object without a frame as damaged. Neither an archive nor a command adopts one.
- **Limit:** An absent or otherwise damaged object is still found only by a read. After the loss of the catalog, a damaged one can hide
  its replacement until the next listing.
- **Cost:** None.
- **Test:** `finds_every_empty_object_before_the_scrub_reaches_it`, `a_command_ignores_an_empty_object`.
