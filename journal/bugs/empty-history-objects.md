# Empty history objects stayed unnoticed, and hid their replacements

- **Found by:** a model tester, as a lead. A model developer reproduced it by truncating every object of two stopped archives, as an
  interrupted restore does.
- **Symptom:** 30 s after the start, each archive had repaired one object of three, and reported no damage. After a later loss of the
  catalog, `export fills` failed until the next listing, although the store held an intact replacement. No block was lost.
- **Cause:** The listing ignored sizes. So only the scrub or a read found an empty object, and its name could take precedence over an
  intact object with the same heights.
- **Fix:** A listing marks an object without a frame as damaged. Neither an archive nor a command adopts one. A command that lists
  the store reads a damaged block from the other objects with its height. At first it no longer listed those heights, so an audit's next range
  skipped them (audit-range-skips-replacement-object, from a model tester).
- **Limit:** Other damage is [found only by a read](../remaining-limits.md#no-fix-is-possible). After the loss of its catalog, an archive
  therefore returns to a replacement only at the listing that follows such a read.
- **Cost:** None.
- **Test:** `finds_every_empty_object_before_the_scrub_reaches_it`, `a_command_ignores_an_empty_object`,
  `a_command_without_a_catalog_reads_either_copy_of_a_block`.
