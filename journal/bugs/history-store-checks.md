# The checks of the history store had gaps

- **Found by:** model reviewers, by reading. No loss was observed.
- **Symptom:** The scrub sampled objects at random and forgot damage at a restart. One bad frame hid a whole object. A directory that was
  mounted after the start was never listed. An archive confirmed blocks of adopted objects without reading them.
- **Cause:** The scrub had no state, damage was recorded by object, the store was listed once, and the archive treated only the blocks that
  it listed at its start as unread.
- **Fix:** The scrub goes in height order, and stores its position and findings in `history.scrub`. Damage hides only its frames. The store
  is listed again at doubling intervals. An archive confirms only blocks that its process has written or read.
- **Cost:** One listing an hour, and one small unsynced write for each checked object.
- **Test:** `a_restart_continues_the_scrub_and_remembers_the_damage`, `finds_the_objects_of_a_store_that_is_mounted_after_the_start`,
  `finds_a_damaged_object_and_accepts_its_return_or_its_replacement`; simulator `an_archive_confirms_no_adopted_block_without_reading_it`.
