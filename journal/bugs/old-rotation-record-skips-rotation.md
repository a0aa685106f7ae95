# An old record made a new rotation report success without rotating

- **Found by:** a model review of [an earlier fix](timed-out-forced-rotation-discards-books.md).
- **Symptom:** `rotate-matchers` timed out or was killed, and its set started. Any time later, the same line reported that set.
- **Cause:** The record of the rotation never expired.
- **Fix:** It expires after 10 minutes, and the line then rotates. With `--force` and a set that trades, the command cannot know whether
  the books should be discarded: it removes the record, changes nothing and fails, so the next run rotates.
- **Cost:** That second run. Within the 10 minutes, the same line still counts as a repetition.
- **Test:** Cli `a_forced_rotation_does_not_report_an_expired_record_as_its_success`.
