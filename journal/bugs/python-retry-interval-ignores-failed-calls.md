# A Python retry loop through a long outage ended as ambiguous

- **Found by:** a model reviewer of [the retry interval](../payment-outcome-model.md#a-lookup-elsewhere), by reading. It was in no release.
- **Symptom:** A keyless payment's retry raised `AmbiguousPaymentError`, although the previous equal call was under 5 minutes earlier.
- **Cause:** Only a resend restarted the interval. Once the attempt has expired, a call fails before that, in its lookup.
- **Fix:** Each equal call that passes the check restarts it, as in Rust.
- **Test:** `test_retry_that_fails_before_its_resend_restarts_the_retry_interval`.
