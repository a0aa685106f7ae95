# A command that was reported as a repetition executed later

- **Found by:** a model tester of the engine.
- **Symptom:** A frozen issuer repeated a deposit with an expiry after its key's record. It got `AlreadyExecuted`. After the freeze and the retention, the same bytes credited again.
- **Cause:** Only an authorized repetition extends the record, but an unauthorized one got the same answer.
- **Fix:** From rules version 5 it is `Unauthorized`. Validators refuse it so under every version. Python's `submit_transaction` no longer answers such refused bytes with the first outcome.
- **Cost:** Under version 4, a faulty leader can still put the old answer in a block.
- **Test:** `a_late_repetition_of_a_frozen_issuer_is_not_reported_as_executed`.
