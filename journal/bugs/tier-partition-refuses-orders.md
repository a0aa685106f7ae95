# Matchers refused orders throughout a partition between the tiers

- **Found by:** the script certified-fill-absent-after-gateway-restart, which got no ack in 2 of 7 runs after [orders were held
  back on a stale ledger](revoked-key-trades-after-matcher-stall.md).
- **Symptom:** In 8 of 14 partitions, every order got `Overloaded`, although the log advanced.
- **Cause:** Some announcements still arrived as the partition began. The matchers knew of final blocks that they could not fetch,
  and so held orders back.
- **Fix:** After 5 s without a settlement block, the validators count as down, and the matchers trade on their last ledger, unless
  [they know it to be old](revoked-key-trades-during-slow-state-sync.md). A first
  guess was a block that had reached only one matcher. Forwarding it to the leader was dropped, because that matcher's next term
  as leader already ends that case.
- **Cost:** Orders can pause for 5 s at the start of a partition. A key that is revoked during one trades until it ends, or until
  backpressure starts. `no_order_executes_on_an_old_ledger_in_a_partition_between_the_tiers` is an expected failure.
- **Test:** Simulator `orders_execute_in_a_partition_that_let_some_announcements_pass`.
