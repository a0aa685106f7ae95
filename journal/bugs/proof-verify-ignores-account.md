# `proof verify` ignored `--account`

- **Found by** a model, which read the options of the account, order, withdrawal, market and proof commands for one that has no effect.
- **Symptom:** by the code, `proof verify --account 7` succeeded for another account's balance proof. `proof fill` ignored the option too.
- **Cause:** the three subcommands share the options that only `proof balance` reads.
- **Fix:** the other two refuse `--account` and `--subaccount`.
- **Test:** `bad_requests_change_nothing`.
