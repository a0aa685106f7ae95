# A lagging archive refused a snapshot, and halted the chain

- **Found by:** independent model testers (also lagging-archive-refuses-snapshot-halts-chain).
- **Symptom:** An archive stayed at its old height for good, which halted a chain that needed its vote.
- **Cause:** It refused a snapshot although no peer had its next block. The choice depended only on block timestamps, which stop with the chain.
  The simulator missed it, because it restarted every node before it checked liveness.
- **Fix:** A replay without progress for 5 s yields to a snapshot.
- **Cost:** An archive starts a state sync more often, and then fetches the skipped blocks.
- **Test:** Simulator `a_lagging_archive_takes_a_snapshot_if_no_peer_has_its_next_block`.
