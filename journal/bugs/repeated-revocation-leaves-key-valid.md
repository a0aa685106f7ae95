# A repeated revocation left the key valid

- **Found by:** an independent model tester, by reading.
- **Symptom:** A `Trader` revoked a key with an unknown outcome. The key was added again, and a second revocation returned the first
  one's success and changed nothing. Adding a key and setting the lock deadline did the same, in Rust and in Python.
- **Cause:** An equal operation counted as a retry, which is right only for a payment.
- **Fix:** The `Trader` resolves the pending transaction. It signs a new one if that failed, or unless it is confirmed as the account's
  last command. If the new revocation finds no key, the first success stands. Python has the gateway's claim for other clients' commands.
- **Not affected:** The commands journal only payments. `replace_owner_key` checks the current key, and a `SetOwnerKey` operation names one
  nonce by its signature.
- **Cost:** Such a repetition reads the nonce, and takes a second transaction if any other command has executed since.
- **Test:** `repeated_operation_restores_its_overwritten_state`; Python's `test_repeated_operation_restores_its_overwritten_state` and
  `test_repeated_revocation_*`.
