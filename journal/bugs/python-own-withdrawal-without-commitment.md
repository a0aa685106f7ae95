# A Python call did not recognize its own withdrawal without a commitment

- **Found by:** one failure of `test_withdrawal_without_a_commitment_is_not_reported_as_another_payment` in CI under load.
- **Symptom:** The first call with an idempotency key raised `TransactionOutcomeUnknownError` ("it used idempotency_key"), although it had read the proof of its success.
- **Cause:** After an unknown outcome, `execute_keyed_payment` looks up the key and compares terms. With a commitment of zeros, destinations cannot be compared, and it did not check whether it had sent that transaction. Why the submission in CI had an unknown outcome is not known.
- **Fix:** A transaction whose digest the call has sent is the call's payment. The Rust and TypeScript clients were not checked.
- **Cost:** None.
- **Test:** `test_call_recognizes_its_own_withdrawal_without_a_commitment`, which fails with the same error without the fix.
