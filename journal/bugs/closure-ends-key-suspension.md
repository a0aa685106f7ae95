# A forced closure ended a key's suspension

- **Found by:** a model tester of permissions. The manual admitted it, but the guarantee's row did not.
- **Symptom:** A suspended key's order got `unauthorized_key`, and rested after `rotate-matchers --force`.
- **Cause:** Suspensions were matching state, and a new generation starts from the ledger alone.
- **Fix:** Under rules version 5, [a receipt copies each suspension to the ledger](../safeguards-on-the-ledger.md), from which the next set restores it.
- **Open:** A suspension whose receipt is void is still lost.
- **Test:** `a_suspension_holds_through_a_forced_closure_until_the_key_is_added_again`, and the others in the `safeguards.rs` of `matching` and `ledger`.
