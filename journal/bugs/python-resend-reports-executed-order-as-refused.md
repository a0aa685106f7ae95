# Python failed the resend of an order whose ack it had found

- **Found by:** an independent model tester (recorded load).
- **Symptom:** The lookups before a resend found its ack, but another one failed in a stall. The call raised `unavailable`, like a request that never executed.
- **Cause:** The ack made the request resolved, so the lookup's error was passed on as a definite one.
- **Fix:** The call returns that ack. If a lookup finds it only during the resend, an error is an unknown outcome.
- **Cost:** None.
- **Test:** `test_resend_gets_its_ack_although_another_lookup_fails`.
