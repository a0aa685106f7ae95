# Python's requests expired if its clock was behind

- **Found by:** an independent model tester.
- **Symptom:** Requests expired 20 s after the last reading of the log's time.
- **Cause:** The reading advances at half speed.
- **Fix:** It is read again after 5 s while a chain is ahead. A trading key's expiry is checked against it.
- **Cost:** `sign_actions` makes a call every 5 s while the local clock is behind.
- **Test:** `test_clock_that_is_behind_is_corrected_again`.
