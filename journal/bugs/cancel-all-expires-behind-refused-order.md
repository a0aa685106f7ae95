# In a settlement stall, one hung matcher blocked an account's cancels

- **Found by:** an independent model tester.
- **Symptom:** Each `CancelAll` of the account expired, for up to 60 s.
- **Cause:** The hung matcher had an attempt of an earlier order, so the SDK could not end that order as refused. The others refused it with
  `SettlementBacklog`, and the cancel may not pass it.
- **Fix:** Once a cancel has waited 250 ms behind such an order, the SDK marks the retry, with the complement of its `request_id` as the last predecessor.
  A matcher then logs it, the engine records it with failed actions, and the open copy becomes a retry. A new query would have failed on older matchers. They
  refuse the marked request, and the client retries as before.
- **Cost:** None. Rules version 1 records no such request, so the bug remains there.
- **Test:** Cli `cancels_in_a_settlement_stall_behind_an_order_that_a_paused_matcher_holds`.
