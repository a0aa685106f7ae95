# Python and TypeScript reported a credited deposit as a conflict

- **Found by:** a model tester of the clients.
- **Symptom:** After the command's deposit with a key and a sequence, both failed with `idempotency_key_conflict`.
- **Cause:** That deposit has an empty reference, and they expected the drawn one. Python also compared the recipient through its current owner key.
- **Fix:** Both accept either reference, and compare the credited account.
- **Cost:** None.
- **Test:** The case "a deposit of the commands with a sequence is found by its key" of `tests/payment-cases.json`, and the three after it.
