# A misspelled field changed a proposal's operation

- **Found by:** an independent model tester (interfaces), as proposal-typo-changes-operation.
- **Symptom:** `set_issuer` with `issuer-key` for `issuer_key` passed, and froze the asset.
- **Cause:** Nested objects ignored unknown fields, and an absent key means a freeze.
- **Fix:** The one reader of proposals, approvals, member records and anchors refuses an unknown field at any depth, through
  `serde_ignored`.
- **Cost:** None.
- **Test:** Cli `refuses_bad_records_and_approvals_offline`.
