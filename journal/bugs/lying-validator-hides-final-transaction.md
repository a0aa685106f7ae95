# One validator could hide a final transaction

- **Found by:** an independent model tester, as lying-validator-hides-final-transaction.
- **Symptom:** `transaction show` missed a final deposit, and `governance submit` printed success for a proposal that had executed long before.
- **Cause:** Both took the chain's end from a ledger view. A node can understate its height and still send a current header.
- **Fix:** A search ends at the verified header. `governance propose` and `submit` take the nonce and rules version from f + 1 validators.
  A node could still hide the last 5 s with an older header. So a search that finds nothing asks a sample of both committees for newer blocks,
  and on a running chain reads on to a block that is newer than the call. A repeated `replace_owner_key` uses the same search.
- **Cost:** `submit` needs f + 1 validators, and [`propose`](commands-trust-one-ledger.md) f + 1 members of one committee. So does "not found",
  which also waits for the next block, and 2 s for a silent node.
- **Test:** `finds_a_transaction_above_an_understated_ledger_height`, `finds_a_transaction_above_a_recent_header_that_a_validator_replays`,
  `takes_no_generation_start_or_governance_value_from_one_validator`.
