# In a settlement backlog, a requote's cancel expired

- **Found by:** an independent model tester.
- **Symptom:** A request `[Cancel, Place]` expired behind an earlier order of its account, and the order to cancel stayed resting.
- **Cause:** The SDK retried the earlier order's `SettlementBacklog`, and gave up after 250 ms only for a request of nothing but cancels.
- **Fix:** In a settlement backlog, any request with a cancel ends the earlier ones that have none.
- **Cost:** Those orders are no longer retried.
- **Test:** `requotes_end_an_order_that_a_settlement_backlog_refuses`.
