# An interrupted export emptied a proof of an earlier export

- **Found by:** an independent model tester, with SIGTERM during a second `export withdrawals` into one proof directory.
- **Symptom:** One proof had 0 bytes, although the earlier CSV still listed its withdrawal.
- **Cause:** The export truncated each proof in place.
- **Fix:** It writes a temporary file, syncs it and renames it.
- **Cost:** One more sync for each proof. A killed export can leave one hidden temporary file.
- **Test:** `a_failed_export_keeps_an_earlier_proof`.
