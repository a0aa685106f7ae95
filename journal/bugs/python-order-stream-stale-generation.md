# Python's order stream stayed in an ended generation

- **Found by:** an independent model tester.
- **Symptom:** No quote traded after a forced closure.
- **Cause:** Only `submit_actions` read the generation again.
- **Fix:** The client holds it, and reads it after any path's failure.
- **Cost:** `sign_actions` can make a call after a failure.
- **Test:** `test_order_stream_failure_refreshes_the_generation`.
