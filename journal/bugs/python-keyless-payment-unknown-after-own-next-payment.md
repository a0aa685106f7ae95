# A keyless Python payment stayed unknown once another took its nonce

- **Found by:** a model tester of the clients.
- **Symptom:** Each repetition raised an unknown outcome with `sequence_used`, and it was never paid.
- **Cause:** The `Trader` checked for a lost nonce only if the caller passed another.
- **Fix:** A repetition reads the proof of the transaction that has the nonce. If that is another payment, it signs anew.
- **Cost:** One lookup for each repetition. The gateway indexes every owner's command by its nonce, which it did only for the forms of version 4, so the fix needs a new gateway.
- **Test:** The case "a repetition pays after another payment took its nonce" of `tests/payment-cases.json`.
