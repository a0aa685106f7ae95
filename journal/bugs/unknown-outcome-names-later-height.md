# An unknown outcome named a height after the transaction's block

- **Found by:** an independent model tester.
- **Symptom:** Without an archive, the repetition of a proposal of height 3 "may have executed, at or after height 109".
- **Cause:** `submit_transaction` reported the height of the call, although it takes transactions that were sent before.
- **Fix:** After a refusal for a used sequence or a replaced key, its `from_height` is 1. `governance submit` [names no height](repeated-set-governors-reports-refusal.md).
- **Cost:** A search from that height reads the chain from its start.
- **Limit:** If no validator answers, `from_height` covers only this call. `resubmit_transaction` takes the height of the first one.
- **Test:** `takes_a_retired_epochs_outcome_only_from_a_linked_block`.
