# A gateway without validators reported that it was ready

- **Found by:** the system test `test_is_not_ready_while_cut_off_from_the_validators`, before any release had the bug.
- **Symptom:** A gateway that reached only the matchers stayed ready, although it could relay no transaction.
- **Cause:** A regression of [the recovery after a power loss](../final-blocks-in-vote-logs.md). A stalled settlement chain now takes blocks from the node's own order log, and those counted as contact with the validators.
- **Fix:** They count as indirect, like the blocks that a matcher supplies.
- **Test:** That system test, which failed in two of two runs.
