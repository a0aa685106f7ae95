# Python dropped a pending payment that had executed

- **Found by:** a model's reading of the code. Tests then showed both cases, with a simulated lag.
- **Symptom:** A payment's outcome was unknown, and an equal one followed with the next `nonce`. A repetition of the first then paid again.
  Separately, a stale gateway made Python report `transaction_failed` for a command that may have [executed under older rules](executed-v1-withdrawal-reported-failed.md).
- **Cause:** The `Trader` took a used nonce and a negative lookup as a lost nonce, but the lookup's index can lack the block that the account
  read had. In the second case, a gateway serves accounts while it is stale.
- **Fix:** A nonce is lost only if a resend gets `sequence_used`, which a gateway answers only from an index or a block that covers the nonce.
  An unused nonce counts only from a gateway that is not stale; otherwise the outcome is unknown.
- **Cost:** A resend replaces a lookup. In a validator outage, signed bytes or a passed `nonce` with a bad argument get an unknown outcome that names the argument.
- **Limit:** Both remain a gateway's claim. No proof shows an unused nonce, and no gateway finds a transaction by its nonce.
- **Tests:** `test_lagging_index_does_not_remove_an_executed_payment`, `test_stale_gateway_does_not_fail_a_command_that_may_have_executed`.
