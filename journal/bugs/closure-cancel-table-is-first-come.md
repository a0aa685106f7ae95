# Early accounts could deny `SetCancelAfterClosure` to the others

- **Found by:** a model reviewer of the design, by reading.
- **Symptom:** After 65,536 accounts, which about 1,000 families can open, the setting failed for everyone else.
- **Cause:** The table had one global limit.
- **Fix:** Rules version 5 has none. An account has at most one entry, so the accounts bound the table.
- **Test:** `a_full_table_of_closure_cancels_refuses_only_new_accounts_until_rules_version_5`.
