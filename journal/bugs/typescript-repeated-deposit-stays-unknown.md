# A repeated TypeScript deposit stayed unknown

- **Found by:** a model tester acting as a user.
- **Symptom:** A deposit to an owner key that was repeated for the account, or the reverse, threw `OutcomeUnknownError` for ever.
- **Cause:** It did not compare the two forms.
- **Fix:** It compares the credited account, or that account's current or replaced owner key.
- **Cost:** None.
- **Test:** The case "a deposit to the account is found for the owner key" of `tests/payment-cases.json`, and "a deposit to an account is found for its replaced owner key".
