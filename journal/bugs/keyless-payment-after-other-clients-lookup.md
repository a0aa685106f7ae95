# An equal keyless payment paid nothing after another client's lookup (partly open)

- **Found by:** the model developer of [the payment model](../payment-outcome-model.md), by reading.
- **Symptom:** A transfer had an unknown outcome, and another `Client` found its success. The `Trader`'s next equal transfer returned that success, and paid nothing.
- **Cause:** Only the `Trader`'s own `Client` recorded lookups, and a pending payment had no age.
- **Fix:** In Rust and Python, a lookup by any `Client` of the process counts. An equal call that follows the previous one by over 5 minutes first looks the payment up itself, and is ambiguous if it has succeeded.
- **Open:** An equal new payment within those 5 minutes, after a read by another process or of a balance. [The model](../payment-outcome-model.md#a-lookup-elsewhere) says why.
- **Cost:** A true retry after over 5 minutes gets `AmbiguousPayment`, which names the success, and costs one lookup.
- **Tests:** The case "an equal call after another client has found the success is refused", `a_late_equal_call_is_a_repetition_only_if_the_payment_has_not_succeeded` and its Python counterpart.
  `test_prompt_equal_payment_after_a_read_of_the_balance_pays_or_fails` is the expected failure.
  Two Python tests waited with another client's lookup before a retry, and now use `peek_transaction`, with the same assertions.
