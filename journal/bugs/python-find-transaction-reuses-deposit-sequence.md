# Python reused a `deposit_sequence` that a lookup had shown as used

- **Found by:** an independent model auditor.
- **Symptom:** `find_transaction` resolved a deposit, and its gateway died. A lagging gateway then reported the used
  sequence, so the next equal deposit got the first one's proof and credited nothing.
- **Cause:** Only `submit_transaction` recorded a used sequence or nonce.
- **Fix:** A `VerifiedTransaction` holds its transaction, and `find_transaction` records it too. The Rust SDK already raises
  the minimum height of its reads with each block that it searches.
- **Cost:** None.
- **Test:** `test_lookup_records_the_deposit_sequence`, `test_lookup_records_the_nonce`.
