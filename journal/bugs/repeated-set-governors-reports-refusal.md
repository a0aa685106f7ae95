# A repeated proposal reported a refusal after the governors had changed

- **Found by:** an independent model tester.
- **Symptom:** The repetition of an executed `set-governors` printed `is not a governance key`.
- **Cause:** `governance submit` compared the approvals with the current governors. Validators do that too, before they check the nonce.
- **Fix:** With a used nonce it sends nothing, and reports the proposal that a verified block holds for that nonce.
- **Cost:** None; the SDK made the same search.
- **Test:** Cli `replaces_the_issuer_an_owner_the_fee_account_and_the_governors`.
