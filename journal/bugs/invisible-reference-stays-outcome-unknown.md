# A reference with an invisible character left a payment unknown for good

- **Found by:** a model tester.
- **Symptom:** A deposit whose reference began with a byte order mark reported an unknown outcome at every repetition, and blocked its idempotency key.
- **Cause:** Only [admission](invisible-withdrawal-destination.md) refused it. A block may hold it, so that refusal decides nothing.
- **Fix:** The commands and Python's `sign_deposit` refuse it before anything is recorded or sent. Python checks destinations for the same characters.
  The SDK's submission still reports an unknown outcome with that refusal, because a release before 0.3.0 may have executed the same bytes.
  For the same reason, the commands leave an owner's command with a chosen nonce to [its signer's check](executed-v1-withdrawal-reported-failed.md). That check at first
  lacked three ranges of characters (invisible-destination-with-nonce-stays-unknown): `a_withdrawal_with_a_used_nonce_is_looked_up_whatever_its_destination`.
  A caller can use `Transaction::check_text` first.
- **Cost:** None.
- **Test:** Cli `a_reference_with_an_invisible_character_fails_and_leaves_its_idempotency_key_free`, and Python's test of refused operations.
