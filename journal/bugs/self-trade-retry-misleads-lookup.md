# A retry that self-trade prevention cancelled misled the lookup

- **Found by:** a model tester's reading of the code, and reproduced with mock nodes.
- **Symptom:** A `gtc` order got no ack, and self-trade prevention cancelled its retry without a fill. If the first attempt had not executed, the
  lookup reported an unknown outcome. If it had rested and filled, the lookup reported the retry's order, with no fill.
- **Cause:** Both libraries assumed that only a rejection or an `ioc` can do nothing, and the engine keeps an earlier record only behind those two.
- **Fix:** They keep the retry's result, and compare the attempts' results with the closed order, newest first. If one that did nothing
  accounts for the order and an earlier one filled or rested, the outcome is unknown.
- **Cost:** One more read of each attempt's ack after a retry that did nothing.
- **Tests:** Client `reports_a_retry_that_self_trade_prevention_cancelled`, `a_retry_that_self_trade_prevention_cancelled_hides_no_executed_attempt`;
  Python `test_lookup_after_a_retry_that_self_trade_prevention_cancelled`.
