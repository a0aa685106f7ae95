# An account read still waited for unreachable matchers

- **Found by** an independent model tester of the gateway.
- **Symptom:** Python could not withdraw twice while the matchers were cut off from the validators.
- **Cause:** the read waited for `min_height` in an order log that advanced without settlement blocks.
- **Fix:** the wait ends once the matchers' ledger has not advanced for 5 s.
- **Failed attempt:** also ignoring a `min_log_height` that a halted log lacks made a cut-off gateway omit an acked order (python-account-read-omits-acked-order). Such a read is refused, and a withdrawal must not pass that parameter.
- **Cost and limits:** the matchers' fields are then old, which `log_settlement_height` shows.
- **Tests:** `an_account_read_does_not_wait_for_matchers_that_are_cut_off_from_the_validators`, `an_account_is_served_from_the_ledger_while_a_halted_order_log_is_unreadable`.
