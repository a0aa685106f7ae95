# A payment after `find_transaction` moved nothing

- **Found by:** an independent model tester (clients), as find-transaction-drops-next-payment.
- **Symptom:** After a lookup had resolved an unknown outcome, the next equal payment returned the first one's success, in
  Rust and Python.
- **Cause:** Only a repetition removed the `Trader`'s pending entry.
- **Fix:** The `Client` holds the pending digests, and every call that returns an outcome removes its digest.
- **Cost:** None.
- **Test:** `pays_again_after_a_lookup_returned_the_outcome`, `test_lookup_alone_does_not_make_a_repetition_pay_again`.

That fix let a retry after a lookup pay twice. [payment-identity](../payment-identity.md) has the present rule.
