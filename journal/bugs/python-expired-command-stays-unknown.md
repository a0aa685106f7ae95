# Python reported a stored command that expired unsent as unknown for ever

- **Found by:** a model developer, who left an expected failure.
- **Symptom:** `submit_transaction` never gave such a command an outcome.
- **Cause:** No block states an expiry, and the stored bytes hold no height from which to search.
- **Fix:** The command has failed if a proof shows another payment with its nonce, or if the blocks from the previous nonce to its expiry lack that nonce. A search that times out resumes at the next call.
- **Cost:** The search grows with the time since the account's previous command, and needs a gateway that has those blocks.
- **Test:** `test_stored_command_that_expired_unsent_has_failed`, `test_expired_command_fails_only_if_the_blocks_lack_it`.
