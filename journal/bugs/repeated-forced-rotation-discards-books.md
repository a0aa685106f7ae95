# Repeating an interrupted forced rotation discarded the books again

- **Found by:** an independent model tester (procedures), as repeated-forced-rotation-discards-books.
- **Symptom:** After a kill, the same `rotate-matchers --force` closed the new epoch, which already had orders.
- **Cause:** The command could not tell a repetition from a new request.
- **Fix:** It records the set in the cluster's directory before it schedules it, and removes the record when it reports an
  outcome. With the same options, it only waits for a recorded set that is scheduled or active.
- **Cost:** After a kill, a further rotation needs a second run.
- **Test:** Cli `a_repeated_forced_rotation_keeps_the_books_of_the_interrupted_one`.
