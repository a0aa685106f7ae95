# The adapter exceeded its gateway's read limit, and then refused orders

- **Found by:** an independent model tester (connectors), as adapter-rate-limits-itself.
- **Symptom:** At 150 taker orders a second, orders got -1001 and `FULL` responses lacked `fills`.
- **Cause:** Each response searched for a fill whose ID was known, and the tracker took `rate_limited` for a failure of the
  gateway.
- **Fix:** A known fill is read by its ID. A rate-limited read is repeated, in arrival order, for up to 8 s.
- **Cost:** Reads above the limit wait instead of failing.
- **Test:** `repeats_a_rate_limited_call`, `trades_are_found_among_many_fills_of_other_markets`.
