# A query of candles in nanoseconds was empty

- **Found by:** a model tester, as a lead.
- **Symptom:** A `start_time_us`, or an `end_time_us` alone, in nanoseconds gave `[]`.
- **Cause:** The gateway recognized only seconds and milliseconds.
- **Fix:** Such a time gets `invalid_argument`. After a valid start, a very large end still means no limit.
- **Cost:** None.
- **Test:** Gateway `bad_calls_get_stable_codes`.
