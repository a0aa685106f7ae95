# A keyed payment paid twice after four failures

- **Found by:** the model that wrote the lookahead, by reading. A model reviewer reproduced it on separate processes.
- **Symptom:** A transfer failed four times, succeeded 12 hours later, and paid again 13 hours after that, in the commands, Python and TypeScript.
- **Cause:** Clients read only three keys past a removed record.
- **Fix:** They read every later key of [the series](../payment-outcome-model.md#the-series-of-keys). The gateway's payment lookup takes `later_keys`.
- **Cost:** For each new keyed payment, Rust sends 60 more queries to one validator. Python and TypeScript make one call of weight 16 instead of three of weight 1, or 64 calls to a gateway of 0.4.0, which Python makes in sequence.
- **Test:** `a_success_is_found_after_the_ledger_has_removed_its_earlier_failures`, and its Python and TypeScript equivalents.
