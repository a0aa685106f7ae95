# An account read still waited for unreachable matchers

- **Found by** an independent model tester of the gateway (also last-ack-blocks-withdrawal-without-matchers).
- **Symptom:** Python could not withdraw while the matchers were cut off from the validators, or had died just after an ack.
- **Cause:** the read waited for `min_height` in an order log that advanced without settlement blocks, or for a `min_log_height` that the gateway never got.
- **Fix:** the first wait ends once the matchers' ledger has not advanced for 5 s. After 5 s of a halted log, the second read is served from the ledger.
- **Cost and limits:** the matchers' fields are then old or absent, which `log_settlement_height` and `log_height` show.
- **Test:** `an_account_read_does_not_wait_for_matchers_that_are_cut_off_from_the_validators`, `an_account_read_does_not_wait_for_an_ack_that_a_halted_order_log_lacks`.
