# Only the lease slowed orders for a slow settlement chain

- **Found by:** a model's review of the control loops, with a burst of fills on a limited link.
- **Symptom:** The matchers took orders at the full rate while the backlog grew for 10 s, and then refused all with `SettlementBacklog`.
- **Cause:** No signal from settlement reached admission.
- **Fix:** The [rate limit](../backpressure.md) holds the time that settlement needs to catch up near 40% of the lease. It begins at a backlog of 2 s and 16,384 units.
- **Cost:** A chain that is too slow causes refusals sooner. A complete stall still meets only the lease, because a limit for it refused orders in a rotation.
- **Tests:** Replica `settlement_with_a_part_of_the_needed_capacity_never_loses_the_lease`, `a_burst_or_a_gap_in_settlement_causes_no_refusal` and `no_throttled_order_enters_the_log_once_settlement_is_backlogged`.
