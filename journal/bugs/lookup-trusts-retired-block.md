# A lookup by digest trusted a block of retired validators

- **Found by:** a model review of the Python client. The SDK had the same mistake.
- **Symptom:** With a stolen quorum of retired keys, a node or gateway could show `find_transaction` a false outcome, although the
  client knew that those keys had retired. `withdrawal refund` takes its account and amount from that call.
- **Cause:** Only a submission linked such a block to the current validators.
- **Fix:** Both clients' `find_transaction` use the same link, and report an unknown outcome without it.
- **Cost:** Python reads every header up to the next change of the validators, and the SDK every block up to the last.
- **Test:** `takes_a_retired_epochs_outcome_only_from_a_linked_block`,
  `test_repetition_accepts_only_a_linked_block_of_retired_validators`.
