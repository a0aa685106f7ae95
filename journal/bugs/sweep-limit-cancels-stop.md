# Another account's cancelled orders cancelled a stop

- **Found by:** the model that checked [the engine's constants](../limits-on-work.md).
- **Symptom:** A stop-loss fired into 40,000 cancelled bids, and ended without a fill, although a live bid was behind them.
- **Cause:** A stop that reached a sweep limit lost its remainder, like an order whose sender gets an ack and can repeat it.
- **Fix:** Under `resumes_interrupted_stops`, it stays `triggered`, and the next block continues its sweep and then the same round of turns.
- **Cost:** A snapshot section.
- **Test:** `stop_continues_a_sweep_that_cancelled_orders_have_interrupted`, `engine_with_limits_of_a_few_units_equals_reference_matcher`.
