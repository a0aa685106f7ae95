# A proposal that was signed before `set-governors` still executed

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Two governors signed `delist-market` with a queued nonce, and `set-governors` then replaced the third. The proposal executed, although the manual calls it void.
- **Cause:** An approval does not name the set of governors. The ledger checked only that its signers are current.
- **Fix:** Under `voids_queued_proposals` of rules version 5, the change raises `next_governance_nonce` to its block's timestamp in microseconds. Signing the set's digest would change
  the format of every proposal, and need that set offline. A fixed step would leave a nonce that can be signed in advance. The timestamp stays below 2^53, so JSON keeps it exact.
- **Cost:** Later nonces have 16 digits, and no proposal can be queued behind the change. `submit` searches the whole chain before it calls a skipped proposal void. Version 4 keeps the bug.
- **Test:** `a_change_of_the_governors_voids_queued_proposals_from_version_5`, `a_change_of_the_governors_voids_a_proposal_whose_signers_remain`.
  `replaces_the_issuer_an_owner_the_fee_account_and_the_governors` now reads the nonce after the change from the ledger.
