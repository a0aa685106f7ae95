# Held orders blocked cancels, and a state sync let orders through

- **Found by:** independent model testers of the fix in [revoked-key-trades-after-matcher-stall.md](revoked-key-trades-after-matcher-stall.md),
  as slow-views-block-orders-and-cancels, stale-ledger-blocks-cancels and revoked-key-trades-during-state-sync.
- **Symptom:** While the log's ledger stayed stale, a cancel took 54 s. While the matchers downloaded a settlement snapshot, a revoked key
  could trade.
- **Cause:** A leader stopped at the first batch with an order, until that batch left its pool. Staleness compared the log only
  with the node's committed ledger, which does not advance during a download.
- **Fix:** A leader skips such a batch and its origin's later ones. The origin gives up on it after 1 s, as it does without a quorum, so
  new cancels do not follow it, and a request that names it as a predecessor is refused. Staleness counts the final height that a
  node knows. After a start, or 3 s without a log block, a node that has no news from the validators waits 2 s for them.
- **Cost:** Callers of an abandoned batch get an unknown outcome, and retry. While the validators are down, orders resume 2 s later
  after a restart or a stall of the matchers.
- **Tests:** Simulator `matchers_that_cannot_obtain_the_settlement_blocks_execute_only_cancels`; replica
  `a_cancel_does_not_follow_an_order_batch_that_no_block_takes`.
