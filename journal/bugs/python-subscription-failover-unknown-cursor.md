# A failover ended Python's subscription

- **Found by:** an independent model tester.
- **Symptom:** The subscription raised on a gateway that had not reached its cursor.
- **Cause:** `unknown_cursor` was permanent.
- **Fix:** It is retried, on the next gateway.
- **Cost:** A cursor that no gateway knows fails only after `timeout_s`.
- **Test:** `test_subscription_waits_for_a_gateway_that_lacks_its_cursor`.
