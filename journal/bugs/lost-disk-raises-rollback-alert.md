# The lost-disk runbook raised a permanent critical alert

- **Found by:** an independent model tester.
- **Symptom:** After a plain wipe, `BexleyVoteLogRolledBack` fired until the next restart, and so hid a later, real rollback.
- **Cause:** The node counted its old votes as missing, although it knew that its log was lost.
- **Fix:** It does not count them between a start with an empty, incomplete log and its first vote.
- **Cost:** None.
- **Test:** `nodes_with_deleted_data_catch_up_and_vote`.
