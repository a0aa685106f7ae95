# A hung disk raised no alert

- **Found by:** an independent model tester.
- **Symptom:** A validator on a frozen file system reported `is_voting` for 6 minutes, so stopping another one halted settlement. A frozen
  history directory counted no failure.
- **Cause:** The metrics observed only the writes that returned.
- **Fix:** A node whose oldest vote log sync is over 10 s old reports that it does not vote, and `BexleyVoteLogHung` fires. The history mover
  counts a failure for each 150 s in which an unfinished round stores nothing.
- **Cost:** None.
- **Test:** `counts_a_write_that_never_returns_as_a_failure`, and `a_node_with_a_hung_sync_does_not_vote`, which cannot compile without the fix.
