# A lagging gateway failed an executed transaction

- **Found by** an independent model tester of the connectors, and one of client histories (lagging-gateway-fails-executed-transaction).
- **Symptom:** after an owner key change, a partitioned gateway answered `transaction_failed` for a final withdrawal.
- **Cause:** it took `Unauthorized` on its own ledger as permanent.
- **Fix:** only a used sequence, or another key than the owner's at the next nonce, is permanent. Everything else is relayed.
- **Cost and limits:** a wrong key with a later nonce gets `outcome_unknown` with the validators' refusal, since no block proves the failure.
- **Test:** `a_transaction_whose_key_the_follower_does_not_know_is_relayed`.
