# Python could sign other bytes for a repeated call with a nonce

- **Found by:** a model tester.
- **Symptom:** After a lost nonce, a partition and a lost answer, the repetition of an executed payment reported `sequence_used`. The advice for that
  reason then paid it twice.
- **Cause:** While an equal operation was pending, a gateway's claim decided whether a passed nonce got an expiry. It changed between the two calls.
- **Fix:** The `Trader` remembers each nonce that it has signed without an expiry, while that operation is pending.
- **Cost:** None.
- **Test:** `test_repetition_with_a_nonce_ignores_a_changed_claim_about_a_lost_nonce`.
