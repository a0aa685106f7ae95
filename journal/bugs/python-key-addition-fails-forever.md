# Python could not add a key whose pending command had lost its nonce

- **Found by:** an independent model tester, in an unreleased fix.
- **Symptom:** Every repetition of the `TradingKey` raised `outcome_unknown` with `sequence_used`.
- **Cause:** Pending commands are stored without their `expires_at`, but this path removed the entry with it, so the old command was resent.
- **Fix:** The removal uses the stored form.
- **Cost:** None known; it was not measured.
- **Test:** `test_repeated_key_executes_after_its_nonce_was_lost`.
