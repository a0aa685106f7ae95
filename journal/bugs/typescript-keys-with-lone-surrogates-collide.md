# Idempotency keys with lone surrogates were one key

- **Found by** a model, as a lead from reading the TypeScript client.
- **Symptom:** after a payment with the key `key-\ufffd`, an equal one with `key-\ud800` returned that success and paid nothing.
- **Cause:** UTF-8 encoding replaces each lone surrogate by U+FFFD.
- **Fix:** such a key is refused before the lookup, whose result could be another key's.
- **Cost:** to repeat such a payment of release 0.4.0, pass `key.toWellFormed()`.
- **Test:** "idempotency keys that UTF-8 cannot tell apart are refused".
