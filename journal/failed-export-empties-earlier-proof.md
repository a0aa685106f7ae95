# An interrupted export emptied a proof of an earlier export

- **Found by:** an independent model tester, with SIGTERM during a second `export withdrawals` into one proof directory.
- **Symptom:** One proof had 0 bytes, although the earlier CSV still listed its withdrawal.
- **Cause:** The export truncated each proof in place.
- **Fix:** It writes a temporary file, syncs it and renames it.
- **Cost:** One more sync for each proof. A killed export can leave one hidden temporary file.
- **Regression:** The first version reset the mode of an existing proof (repeated-export-resets-proof-mode, from a model tester). It is now copied.
  So are the owner and the group, where the user may set them (repeated-export-makes-proof-unreadable). That takes two calls, because a
  second user may set only the group (export-by-second-user-resets-proof-group). The test runs as one user, so only the tester's script showed that.
- **Test:** `a_failed_export_keeps_an_earlier_proof`.
