# `order/test` passed orders that violate filters

- **Found by:** an independent model tester (reports), as order-test-skips-filters.
- **Symptom:** It answered 200 for orders that `order` refused with -1013.
- **Cause:** It only parsed the parameters.
- **Fix:** It checks the market's status, the minimum notional, the key's limit and the price band.
- **Cost:** Three reads for each call.
- **Test:** `test_price_band_minimum_notional_and_key_limits`.
