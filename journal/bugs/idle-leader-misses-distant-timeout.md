# An idle leader's proposal missed a distant voter's timeout

- **Found by:** a model developer, in a simulator test of checkpoints.
- **Symptom:** With exactly a quorum up, the first empty block after a block with a payload cost a view.
- **Cause:** The leader's wait followed its own rounds, and the voter's timeout the much shorter ones that a distant member measures.
- **Fix:** A pipelining leader [waits for one round and a fixed time](../sudden-slowdowns.md#the-idle-leaders-margin).
- **Cost:** If rounds exceed 100 ms, empty blocks come a little sooner.
- **Test:** Consensus `an_idle_leaders_wait_loses_no_view_with_exactly_a_quorum`.
