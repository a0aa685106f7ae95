# One validator could hide a final transaction

- **Found by:** an independent model tester, as lying-validator-hides-final-transaction.
- **Symptom:** `transaction show` missed a final deposit, and `governance submit` printed success for a proposal that had executed long before.
- **Cause:** Both took the chain's end from a ledger view. A node can understate its height and still send a current header.
- **Fix:** A search ends at the verified header. `governance propose` and `submit` take the nonce and rules version from f + 1 validators.
- **Cost:** Those commands need f + 1 validators, unless `propose` has `--nonce`. A node can still hide the last 5 s with an older header.
- **Test:** `finds_a_transaction_above_an_understated_ledger_height`, `takes_no_generation_start_or_governance_value_from_one_validator`.
