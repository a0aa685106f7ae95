# A reused Rust store reported an unpaid invoice as paid

- **Found by:** a model tester of the clients.
- **Symptom:** With the store of `invoice-1`, a call for `invoice-2` returned the first success.
- **Cause:** The guard compared only the sender, kind, asset and amount.
- **Fix:** It also compares the key, the chosen sequence, the destination, the recipient and the reference. A transaction without a key stores the caller's beside it. Two callers' keys with one chosen nonce are two payments.
- **Cost:** `PendingPayment` has a new optional field. Stored ones load unchanged.
- **Test:** `a_store_refuses_another_payment_of_the_same_amount`, `a_chosen_nonce_does_not_join_the_payments_of_two_keys`.
