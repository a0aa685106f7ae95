# A validator dropped a finalization while it checked another

- **Found by:** a model's review of [consensus-peers.md](../consensus-peers.md), where it hung a benchmark harness.
- **Symptom:** A grid member committed a final block only with the next block, or by catch-up.
- **Cause:** Only one check that is not urgent runs at a time, and a second was dropped.
- **Fix:** The highest such finalization waits for the running check.
- **Cost:** A member that is short of CPU may check one more certificate for each block.
- **Test:** Consensus `a_finalization_that_arrives_during_the_check_of_another_needs_no_further_block`.
