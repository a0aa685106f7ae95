# `audit --rematch` passed fills that no trader signed

- **Found by:** an independent model tester (archive), as rematch-trusts-embedded-settlement.
- **Symptom:** A matcher quorum embedded a false settlement block that added its own trading key, and traded with it.
- **Cause:** The replay applied embedded settlement blocks unchecked.
- **Fix:** Each must have the digest of the audited block of its height, as must the blocks from which a generation starts.
  Digests are compared because honest finality proofs differ.
- **Cost:** 32 bytes of memory for each settlement block.
- **Test:** `rematch_confirms_only_the_batches_of_a_final_log_of_signed_requests`.
