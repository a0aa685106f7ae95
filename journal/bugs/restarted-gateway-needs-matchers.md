# A gateway that restarted without a matcher quorum served no account

- **Found by** two independent model testers (also restarted-gateway-no-ledger-without-matchers).
- **Symptom:** accounts, transactions and the withdrawal feed answered `syncing` for the whole outage, so Python could not withdraw.
- **Cause:** the index waited for both chains, and an account read failed with the follower's order log.
- **Fix:** the index needs only the settlement chain. Once the log is stale and has not advanced for 5 s, an account is served from the ledger.
- **Cost and limits:** that answer has `log_height` 0, and 0 for `reserved` and `pending`. A read with `min_log_height` is still refused, so a released Python `Client` that has traded must be replaced by a new one.
- **Test:** `an_account_is_served_from_the_ledger_while_a_halted_order_log_is_unreadable`.
