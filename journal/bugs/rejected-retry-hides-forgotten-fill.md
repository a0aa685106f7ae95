# After a rejected retry, a lookup reported a filled order as rejected

- **Found by:** an independent model tester.
- **Symptom:** An order filled without an ack, and a forced closure followed. A retry with its ID was rejected, and `get_order` returned that rejection.
- **Cause:** Python and the SDK checked the first attempt's retention only if they found no order, and any ack ended the check.
- **Fix:** An order that neither filled nor rested no longer decides an earlier attempt. The outcome is unknown if the matchers may have forgotten that one.
- **Cost:** After such a retry, a lookup of a closed order waits until the first attempt has expired.
- **Tests:** `test_rejected_retry_does_not_decide_a_forgotten_attempt`, `a_rejected_retry_does_not_decide_a_forgotten_attempt`.
