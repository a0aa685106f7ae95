# On a full disk, later daily deposits succeeded and paid nothing

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Four daily deposits exited with 0, and two were credited.
- **Cause:** The error of recording the outcome was dropped, so the record stayed pending, and each later command resumed it.
- **Fix:** A pending record reserves its outcome's space before it is written. If that write still fails, a command without a key or sequence fails, and says that the funds moved.
- **Cost:** A pending record ends with spaces, which JSON ignores.
- **Test:** `a_success_is_reported_only_once_it_is_recorded`.
