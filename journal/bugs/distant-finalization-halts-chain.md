# A chain halted after every member had started over 512 blocks behind

- **Found by:** simulator seeds with read errors in a second round of faults. It was not reproduced on real processes.
- **Symptom:** The matchers caught up to the last stored block, six below the final one, and never voted again. The six were in their vote logs.
- **Cause:** Consensus reported the last finalization once, at the start. The backlog dropped it as too far ahead, and left it to catch-up.
  No node had committed that block, so no history had its proof, and a member resumes a stalled chain only once it has committed every final block.
- **Fix:** The backlog keeps the last such finalization, and applies it once the committed block is near enough.
- **Cost:** One certificate in memory.
- **Test:** Simulator `validators_that_start_far_behind_commit_a_block_that_is_only_in_their_vote_logs`.
