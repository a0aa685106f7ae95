# A keyed Python deposit never got an outcome on a slow clock

- **Found by:** a model tester of the clients.
- **Symptom:** With a clock 70 s slow, every `deposit_to_account` had expired.
- **Cause:** Only a `Trader` read the chain's clock, and an issuer has none.
- **Fix:** A keyed payment reads the proven time whenever its lookup shows that the chain is ahead.
- **Cost:** Two reads on such a machine.
- **Test:** The case "a clock that is 70 s slow pays once" of `tests/payment-cases.json`.
