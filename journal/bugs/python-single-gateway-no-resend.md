# Python did not resend to its only gateway

- **Found by:** an independent model tester.
- **Symptom:** A silent connection lost a cancel.
- **Cause:** With one URL, an attempt had all of `timeout_s`.
- **Fix:** An attempt has 3 s, and the last one 10 s.
- **Cost:** A slow gateway gets more copies of a request.
- **Test:** `test_silent_connection_to_the_only_gateway_is_followed_by_a_resend`.
