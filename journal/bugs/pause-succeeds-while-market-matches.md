# `governance pause` succeeded while the market still matched

- **Found by:** a model tester of the operator's tools.
- **Symptom:** With a ledger lease of 120 s and the matchers cut off from the validators, the command exited with 0 after 30 s. A later order filled and settled.
- **Cause:** It turned the timeout of its wait for the matchers into a warning.
- **Fix:** It fails, and states the pause's height and how long the matchers may still match.
- **Cost:** None.
- **Test:** `a_pause_fails_unless_the_matchers_confirm_it_or_their_lease_ends`.
