# `ticker/24hr` omitted trades after its `openTime`

- **Found by:** an independent model tester (reports), as ticker-omits-trades-after-open-time.
- **Symptom:** Up to five minutes of the stated period were not counted.
- **Cause:** The gateway rounds the start up, and the adapter reported it unrounded.
- **Fix:** Both use `compute_day_start_s`.
- **Cost:** None.
- **Test:** `test_market_order_is_valued_at_the_best_price` checks the rounding.
