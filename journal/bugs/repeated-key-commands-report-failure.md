# A repeated key command denied a change that had succeeded

- **Found by:** an independent model auditor.
- **Symptom:** A second `account revoke-key` failed. Python's `TradingKey` with a stored nonce got `sequence_used`.
- **Cause:** The command signed anew, and looked no further. Each `TradingKey` has a new `expires_at`, which the comparison
  included, in the Rust SDK too.
- **Fix:** If the key is absent, `revoke-key` prints its newest revocation from verified blocks. It, `add-key` and
  `set-lock-deadline` sign once more if another transaction takes their nonce. Both clients compare a repeated key's lifetime,
  and gateways also index a key with an `expires_at` of 0. The web page has no key commands.
- **Cost:** The search ends after 5 s, so the error for a mistyped key takes that long, and an older revocation is not found.
  Python cannot find a key that a gateway indexed before its upgrade under another `expires_at`.
- **Test:** The revocations in `crates/cli/tests/cli/trading.rs`, `repeated_key_addition_executes_again_only_for_another_lifetime`,
  `test_key_that_is_repeated_by_nonce_needs_its_lifetime`, `test_repeated_key_resends_the_pending_command`.
