# Repeating a forced rotation that had timed out discarded the books again

- **Found by:** an independent model tester.
- **Symptom:** `rotate-matchers --force` exceeded `--timeout-s`, and the new set then started. The same line closed that set's epoch.
- **Cause:** The command removed its [record](repeated-forced-rotation-discards-books.md) after any error, although the outcome was open.
- **Fix:** The record stays, marked as failed. A repetition reports that set if it trades, and replaces it otherwise.
- **Cost:** A repetition waits up to 2 s for the set.
- **Test:** Cli `a_repeated_forced_rotation_keeps_the_books_of_one_that_timed_out`.
