# After a rotation, a new client could not cancel without validators

- **Found by:** an independent model tester.
- **Symptom:** With the matchers of genesis stopped and no validator in reach, `order cancel-all` failed with `cannot reach the chain`,
  although the active matchers ran. A restarted gateway could not relay either.
- **Cause:** A client learned the active matchers only from a ledger, for which it asked the validators and the matchers of genesis.
- **Fix:** The anchor also names the newest matcher set. Its members are only further nodes to ask, and a final header still proves the set.
  A gateway takes it from its follower. The commands keep it in a second file, because earlier releases refuse an unknown field,
  and because an anchor file expires.
- **Limit:** A client that has not connected since the rotation, and has no published file, cannot know the new addresses.
- **Cost:** `Anchor` has a new field.
- **Regression:** In a read-only directory, each command warned that the anchor was not stored (read-only-genesis-warns-after-matcher-rotation, from a
  model tester). That failure is now ignored: `unwritable_matchers_cause_no_warning_about_the_anchor`.
- **Test:** Cli `a_new_client_cancels_without_validators_and_genesis_matchers`.
