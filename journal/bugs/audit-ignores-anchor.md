# Audit and exports accepted a chain that retired keys extended

- **Found by:** an independent model tester (operator), as audit-ignores-anchor.
- **Symptom:** With a later anchor beside genesis, the audit passed a fork of old machine images, and `export withdrawals`
  listed its false withdrawal.
- **Cause:** The anchor supplied only addresses, and its expiry became a warning.
- **Fix:** `HandoverChecker` compares each epoch's end with the anchor. A reader publishes nothing until it has linked its
  blocks to one of the anchor's validators, so withdrawal proofs are written last. An expired anchor is an error.
- **Cost:** A statement of an old period reads on to the anchor's epoch. Selected proofs stay in memory.
- **Test:** `verified_chain_refuses_what_the_anchors_retired_validators_sign`.
