# A restart reopened every candle

- **Found by** an independent model tester of the connectors.
- **Symptom:** `candles_closed_before_us` was 0, so the adapter sent klines of 1970.
- **Cause:** that time was only in memory.
- **Fix:** each block stores it, and the newest candle bounds it for an older index.
- **Cost and limits:** one key per block.
- **Test:** `closed_candles_stay_closed_after_a_restart`.
