# Without validators, replacing the owner key suspended no trading key

- **Found by:** a model tester of keys and permissions.
- **Symptom:** `account set-owner-key` ran while the validators were down. A trading key still placed an order 7 s later, and after they had returned. 3 of 3 runs.
- **Cause:** The SDK suspends only if the new key owns no account, and took that answer only from the validators. It also read the list of sub-accounts from them, and took a timeout for an empty list.
- **Fix:** Once the validators are silent, both reads accept the equal answers of f + 1 matchers.
- **Cost:** If the matchers' ledger lacks an account that the new key has just got, the keys are suspended although the ledger then refuses the change. The owner adds them again.
- **Test:** `an_owner_key_change_suspends_the_keys_of_its_family_while_the_validators_are_down`.
