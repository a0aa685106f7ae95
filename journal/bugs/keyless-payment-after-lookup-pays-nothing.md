# An equal keyless payment after a lookup succeeded and paid nothing

- **Found by:** a model developer inferred it, and a model tester of the clients reproduced it.
- **Symptom:** Two transfers of 100 reported success, and the recipient got 100.
- **Cause:** The `Trader` took the second call for a retry, and returned a success that the lookup had already returned.
- **Fix:** That call fails with `AmbiguousPayment`, and names `forget_payment`. A lookup by another client is [a separate bug](keyless-payment-after-other-clients-lookup.md).
- **Cost:** As for [the retry](keyless-retry-pays-twice-after-lookup.md).
- **Test:** The case "an equal call after a found success is refused" of `tests/payment-cases.json`.
