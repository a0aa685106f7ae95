# A refused `activate-rules` executed, and stopped the network

- **Found by:** a model tester of the operator's tools.
- **Symptom:** One of four validators ran the new release. `governance submit` reported that a validator had refused the activation, but it executed, and 8 of 9 nodes exited. An activation cannot be undone.
- **Cause:** Only a validator's admission checked the version. The client also reached the one upgraded validator, which proposed the transaction, and the others voted for it. Nothing asked the matchers.
- **Fix:** `governance submit` and `admin upgrade` first send the new query `GetNewestRulesVersion` to both committees. They send nothing unless a quorum of each confirms the version, and no running member is older. `--allow-outdated-members` waives
  only the second condition, because one operator of 1,000 must not be able to block every upgrade.
- **Options that lost:** A readiness count on the ledger would change how rules version 4 executes. Voters that refuse an unknown version would have to be the old, released binaries, and would not cover the matchers.
- **Limits:** The `submit` of 0.4.0 has no such check, but that release cannot propose version 5. A node of 0.4.0 or older cannot answer the query, so activating version 4 on such nodes needs their own binary. A Byzantine member can confirm falsely, and then counts as one fault.
- **Test:** `activates_rules_only_once_both_committees_have_them`.
