# An impossible change of the validators used its nonce

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** `propose schedule-validators` accepted a wrong epoch or an unknown `--remove` key. The governors signed it, and it failed on the ledger.
- **Cause:** No command compared the change with the current validators.
- **Fix:** `submit`, and `propose` without `--nonce`, refuse a change that has the ledger's next nonce and must fail for either reason.
- **Cost and limits:** Such a proposal can no longer serve to skip its nonce; pass another with the same nonce. A change for the epoch after a scheduled one is
  accepted unchecked, because that epoch can begin at any time. If it executes earlier, it fails and uses its nonce.
- **Test:** `a_validator_change_that_cannot_execute_uses_no_nonce`.
