# A false gateway could make Python pay twice for one idempotency key

- **Found by:** a model that ported the loop to TypeScript.
- **Symptom:** A text whose first key had failed over 24 hours ago, and had since paid, paid again under its second key.
- **Cause:** A failure counts only if its `retain_until` covers the new command's expiry, but that expiry came from the gateway's time, and was computed anew for
  the next key. A gateway could state an old time with the old failure's proof, and then the true time.
- **Fix:** No later key's command expires after a failed key's `retain_until`. The Rust SDK reads the record from f + 1 validators, so one node cannot show it an old one.
- **Cost:** None.
- **Test:** `test_failure_from_before_the_retention_does_not_free_a_used_key`.
