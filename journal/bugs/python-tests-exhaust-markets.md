# Python tests failed when one worker ran several modules

- **Found by:** a model's run of the adapter's tests with three workers.
- **Symptom:** Nine tests ended in `StopIteration` at their setup. Another one indexed an empty list of candles.
- **Cause:** A worker's modules shared one cluster with 22 unused markets, so the outcome depended on the scheduling. The gateway withholds a candle between its end and its closing, so a market's first answer can be empty.
- **Fix:** Each module gets its own cluster, and the wait accepts an empty answer.
- **Cost:** One more cluster start for each module that used the shared one.
- **Test:** `clients/python/test`.
