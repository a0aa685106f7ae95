# A restart hung on a checkpoint that no peer had stored

- **Found by:** an independent model tester.
- **Symptom:** A downloading node refused blocks, which halted a chain that needed its vote.
- **Cause:** No peer had the published snapshot, and a halted chain publishes no other.
- **Fix:** A download without progress yields to a replay, or to the previous checkpoint, whose root is in the header of the later one.
  A validator frees its ledger only once every chunk is on disk, so the replay needs no reload.
- **Cost:** The chunks take disk space during the download.
- **Test:** Simulator `a_halted_chain_resumes_by_replay_if_no_peer_has_the_published_snapshot`,
  `a_halted_chain_resumes_from_an_earlier_snapshot_if_the_blocks_are_pruned_too`.
