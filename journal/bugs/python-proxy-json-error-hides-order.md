# Python took a proxy's error for the gateway's

- **Found by:** an independent model tester.
- **Symptom:** An order that executed was reported as failed.
- **Cause:** Any JSON with a `code` counted as the gateway's.
- **Fix:** Only the gateway's codes and fields do. Any other answer, also with status 200, leaves the outcome unknown.
- **Cost:** None.
- **Test:** `test_answer_of_a_proxy_leaves_the_outcome_unknown`.
