# One validator could deny a filled order after a forced closure

- **Found by:** an independent model tester, as lying-validator-denies-filled-order.
- **Symptom:** `find_order` returned `None` instead of an unknown outcome.
- **Cause:** The generation's first height and `result_retention_us` came from one node's ledger view, and no header covers them.
- **Fix:** The height needs f + 1 matchers, and the retention is that of genesis.
- **Cost:** One ledger read from each matcher, once for each generation.
- **Test:** `takes_no_generation_start_or_governance_value_from_one_validator`.
