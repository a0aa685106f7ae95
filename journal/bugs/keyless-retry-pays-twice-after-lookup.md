# A keyless retry paid twice after a lookup

- **Found by:** a model developer inferred it, and a model tester of the clients reproduced it.
- **Symptom:** A transfer of 100 had an unknown outcome. After a lookup and a different payment on the same `Trader`, its retry paid another 100, in Rust and Python.
- **Cause:** A different operation ended each pending payment whose outcome a lookup had returned.
- **Fix:** Only a repetition or `forget_payment` ends one. After a lookup has returned its success, an equal call fails as ambiguous; see [the model](../payment-outcome-model.md).
- **Cost:** A program that looks a success up and then repeats the call gets an error instead of that success.
- **Test:** `keyless_cases` of `tests/payment-cases.json`. They replace `a_retry_after_a_lookup_pays_once`, `an_equal_payment_is_new_once_the_caller_has_ended_the_first` and `test_lookup_alone_does_not_make_a_repetition_pay_again`, which required the guess.
