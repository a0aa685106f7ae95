# Python refused a new owner key

- **Found by:** a model's reading of the code.
- **Symptom:** A lagging gateway made `sign_operation` refuse the key.
- **Cause:** One read decided.
- **Fix:** It waits for a later block, and reads again.
- **Cost:** The error for a wrong key takes one more block.
- **Test:** `test_lagging_gateway_does_not_refuse_the_new_owner_key`.
