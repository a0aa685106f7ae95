# A request that was answered as a retry could execute later

- **Found by:** a model that read the code.
- **Symptom:** A request with a used ID and a later expiry got the first result, and executed once that result's retention had
  ended.
- **Cause:** The retention followed the first request's expiry.
- **Fix:** Under rules version 3, the log records such a retry, and extends the retention.
- **Cost:** Such a retry goes through the log.
- **Test:** Matching `a_retry_with_a_later_expiry_never_executes`.
