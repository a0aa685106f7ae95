# A second withdrawal needed the matchers

- **Found by** three independent model testers (also python-cannot-withdraw-without-matchers and account-read-refused-while-matchers-down).
- **Symptom:** without a matcher quorum, an account read with `min_height` got `syncing` for good.
- **Cause:** it waited until the order log included that height.
- **Fix:** the wait ends once the log is stale.
- **Cost and limits:** `locked` can then be older than `min_height`, which `log_settlement_height` shows.
- **Test:** `an_account_read_does_not_wait_for_a_stale_order_log`.
