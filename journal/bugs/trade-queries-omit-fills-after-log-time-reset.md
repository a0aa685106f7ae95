# The adapter omitted trades after a forced closure had set the log's time back

- **Found by:** a model tester.
- **Symptom:** `myTrades` by time omitted settled trades. An adapter that started afterwards waited 10 s for each fill with a future time, and counted no
  new fill meanwhile.
- **Cause:** It assumed that fill times ascend across book generations. For the same reason, it could end an order before its fills settled.
- **Fix:** It compares the generation before the time. A query by time searches each run of generations with ascending times separately.
- **Limit:** The periods of a pair's markets, which number its trades, still use times alone.
- **Later bug:** It looked for such a step only in the newest 100 generations, and omitted the trades before an older one. It now reads every generation
  (`a_reset_of_the_log_time_before_100_closures_hides_no_trade`).
- **Cost:** A query by time makes one more gateway call, and two for each forced closure.
- **Test:** Adapter `trades_are_found_by_time_after_closures_have_reset_the_log_time`, `fill_of_an_ended_generation_waits_for_no_change_whatever_its_time`
  and `fill_of_an_ended_generation_drains_no_order_whatever_its_time`.
