# A gateway was ready with a truncated fill log

- **Found by** an independent model tester of the gateway.
- **Symptom:** history calls got `internal` from a gateway that reported itself ready.
- **Cause:** only the key database was checked at the start.
- **Fix:** a start fails if a retained segment is absent, or the last one is shorter than its checkpoint.
- **Cost and limits:** damage inside a file, or a shortened earlier segment, is found only by a read, which fails.
- **Test:** `a_truncated_or_absent_fill_log_is_reported_at_the_start`.
