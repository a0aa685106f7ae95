# Catch-up had no fallback between replay and snapshot

- **Found by:** independent model testers (archive, recovery), as restart-hangs-without-archive-history,
  lagging-archive-refuses-snapshot-halts-chain, order-log-archive-never-syncs, archive-matcher-needs-all-settlement-history and
  restart-hangs-on-unstored-checkpoint.
- **Symptom:** A node stayed at its old height for good, which halted a chain that needed its vote.
- **Cause:** The choice depended only on block timestamps, which stop with the chain. An archive refused a snapshot although no peer had
  its next block, and an order log archive refused any that skipped a book start. A downloading node refused blocks although no peer had
  the snapshot. The simulator missed it, because it restarts every node before it checks liveness.
- **Fix:** A replay without progress for 5 s yields to a snapshot. A download without progress yields to a replay, or to the previous
  checkpoint, whose root is in the header of the later one. A validator frees its ledger only once every chunk is on disk, so the
  replay needs no reload.
- **Cost:** An archive starts a state sync more often, and then fetches the skipped blocks.
- **Test:** The first four in `crates/simulator/src/scripted_tests/catch_up.rs`.
