# An export of stopped disks omitted a final withdrawal after a power loss

- **Found by:** the author of [the rule for a current end](../evidence-for-a-complete-chain.md), by reading. A model reviewer of that change reproduced it.
- **Symptom:** Four validators lost power just after `account withdraw` had reported its height. `export withdrawals` on their disks then exited with 0 and without that withdrawal, in 3 of 4 trials. With 8 s before the power loss, it was listed in 4 of 4.
- **Cause:** A vote log counted only if it held the block's finalization, which the next vote's sync makes durable. So the newest final block usually has none on any disk.
- **Fix:** Each signer has logged its finalize vote. A logged block with content now fails the command if some log has such a vote at or above its height, unless so many logs lack one that no quorum can have voted.
  Failing on any one vote would also refuse a cluster that was stopped during a vote. All 4 trials now fail, and say to start the nodes.
- **Cost:** A cluster that is stopped between a quorum's finalize votes and the first commit must run again before an audit.
- **Test:** `fails_while_only_a_vote_log_holds_a_final_transaction`.
