# An idempotency key with a carriage return paid twice

- **Found by:** a model tester acting as a user.
- **Symptom:** A CSV file was saved again with CRLF, and its deposits were credited twice.
- **Cause:** Any text was a key.
- **Fix:** Every client refuses a new payment whose key has an invisible character or outer whitespace. One that such a key has paid is still reported.
- **Cost:** Such keys stop working.
- **Test:** The case "a key that looks like another is refused" of `tests/payment-cases.json`.
