# A payment's outcome stayed unknown after a validator change

- **Found by:** an independent model tester (clients), as outcome-unknown-after-validator-change.
- **Symptom:** A repetition from another machine, or in Python, never got the first result.
- **Cause:** The clients discarded every block of retired validators, whose keys could forge one.
- **Fix:** The SDK accepts such a block if parent digests link it to the current validators' first block. A link to the
  handover's header failed where that is a descendant outside the chain. Python compares with the epoch of the first
  submission, and links an older block likewise.
- **Cost:** The client reads the blocks up to the current epoch.
- **Test:** `takes_a_retired_epochs_outcome_only_from_a_linked_block`,
  `test_repetition_accepts_the_epoch_of_its_first_submission`.
