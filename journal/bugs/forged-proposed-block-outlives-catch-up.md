# A matcher kept a forged settlement block after it had the true one

- **Found by:** a model's review of [an earlier fix](order-log-halts-during-settlement-download.md). It was not shown on a cluster.
- **Symptom:** A matcher that is catching up takes a proposed settlement block on its certificate. If retired validators forged that
  block, the matcher refused proposals with the true one, and proposed the forged one, even after its own chain had committed the true one.
- **Cause:** The first block of a height stayed until the order log passed it.
- **Fix:** The settlement chain's block replaces one from a proposal.
- **What remains:** The forgery needs a quorum of one validator epoch's keys, which [the guarantees](../../docs/guarantees.md#what-is-not-promised)
  exclude. A matcher that knows the handover accepts nothing above that epoch's last height. Below it, or without the handover, it can
  still vote for a forged block, as it would commit one from a peer's history. Refusing the proposal's copy would not prevent that, and would
  halt the log during a download again.
- **Cost:** None known; it was not measured.
- **Test:** `the_settlement_chains_block_prevails_over_a_proposed_one`.
