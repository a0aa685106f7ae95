# An interrupted export emptied a proof of an earlier export

- **Found by:** an independent model tester, with SIGTERM during a second `export withdrawals` into one proof directory.
- **Symptom:** One proof had 0 bytes, although the earlier CSV still listed its withdrawal.
- **Cause:** The export truncated each proof in place.
- **Fix:** It writes a temporary file, syncs it and renames it.
- **Cost:** One more sync for each proof. A killed export can leave one hidden temporary file.
- **Regression:** The first version reset the mode of an existing proof (repeated-export-resets-proof-mode, from a model tester). It is now copied.
  So are the owner and the group, where the user may set them (repeated-export-makes-proof-unreadable). That takes two calls, because a
  second user may set only the group (export-by-second-user-resets-proof-group).
- **Tests:** `a_failed_export_keeps_an_earlier_proof`, and `an_export_that_cannot_keep_the_owner_of_a_proof_keeps_its_group`, which needs root and `setpriv`.
