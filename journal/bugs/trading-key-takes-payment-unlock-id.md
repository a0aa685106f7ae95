# A trading key took the `request_id` of a payment's unlock

- **Found by:** a model tester of permissions.
- **Symptom:** After a trading key's cancel with that ID, the owner's transfer raised `AssertionError`.
- **Cause:** The ID followed from the payment's name, and an account's keys share their IDs.
- **Fix:** It follows from a signature of the owner key.
- **Cost:** A concurrent repetition by a client of 0.4.0 uses another ID, and can leave the amount unlocked.
- **Test:** `test_trading_key_cannot_take_the_request_id_of_an_unlock`.
