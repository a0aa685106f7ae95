# A joiner's record could replace another validator

- **Found by:** an independent model auditor. An earlier check had dismissed the suspicion, but had examined a record with another's BLS key.
- **Symptom:** A record with a current validator's node key and the joiner's own BLS key passed `governance propose`. If the governors did not
  compare node keys, it replaced that validator, which then erased its key.
- **Cause:** Only the BLS key signed a record.
- **Fix:** The node key also signs a validator's record for a later epoch. `propose` requires that signature if the record replaces a member.
  A joiner's record from an earlier release still works.
- **What remains:** The ledger does not check it, since a proposal's format is released. So governors must still compare the node keys of a
  proposal that a joiner wrote. With `--nonce`, the check knows only the members of the anchor.
- **Cost:** The proposer needs this release to read such a record.
- **Test:** `a_record_replaces_a_validator_only_with_its_node_signature`.
- **Rules version 4 adds no check.** To bind anybody, it would have to refuse the released `ScheduleValidators` for a replacement, and signed formats must keep
  executing. An optional signed form would stop nobody. The threshold that could sign such a record can also remove the validator outright.
