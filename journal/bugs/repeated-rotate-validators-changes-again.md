# A repeated `rotate-validators` made a second change

- **Found by:** a model's reading of the code, and an independent model tester.
- **Symptom:** The command timed out, and the change began later. The same line then brought the retired validators back.
- **Cause:** It derives the change from the current set, and kept no record.
- **Fix:** It records the change [as `rotate-matchers` does](repeated-forced-rotation-discards-books.md), and a repetition reports it if it is in force.
  While it is only scheduled, a repetition proposes the same change again, as before.
- **Cost:** For 10 minutes after a kill or a failure, a further change with the same options needs a second run.
- **Regression:** Of two overlapping runs, the slower failed because the record was gone, and its repetition changed the set again (overlapping-rotate-validators-fails-after-success,
  from a model tester). `rotate-matchers` had the same mistake. A missing record is now no error.
- **Tests:** Cli `a_repetition_reports_the_change_that_began_after_a_timeout`, `succeeds_although_an_overlapping_run_has_removed_its_record`.
