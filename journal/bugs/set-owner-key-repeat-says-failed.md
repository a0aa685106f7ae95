# A repeated `set-owner-key` reported a failure

- **Found by:** an independent model tester (clients), as set-owner-key-repeat-says-failed.
- **Symptom:** After an unknown outcome, the repetition said that the transaction had failed, although the new key owned the
  account.
- **Cause:** The old key was no longer authorized, and nothing looked further.
- **Fix:** After any failure, if f + 1 validators report the new key as the owner, the SDK finds the change in verified
  blocks and returns it.
- **Cost:** A search back to that block.
- **Test:** `repeated_owner_key_change_returns_the_first_outcome`, `repeats_a_deposit_after_the_owner_key_is_replaced`.
