# An audit of stopped disks failed after a validator rotation

- **Found by:** a model reviewer of [the rule for a current end](../evidence-for-a-complete-chain.md). Release 0.4.0 does not have the bug.
- **Symptom:** If the directory's anchor lacked the handover, `audit` and the exports refused the disks of a stopped network.
- **Cause:** The rule needs a quorum of the newest validators, and took handovers only from the anchor or a running node.
- **Fix:** If a stored block is of a later epoch, the command reads the stored chain up to that epoch, and verifies each handover's certificate.
- **Cost:** In that case, the chain up to the last handover is read twice.
- **Test:** `test_audit_of_stopped_disks_needs_no_anchor_after_a_validator_rotation`, which was an expected failure.
