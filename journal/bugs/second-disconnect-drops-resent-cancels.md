# After two lost streams, Python resent only the last request

- **Found by:** an independent model tester, in an unreleased fix.
- **Symptom:** Earlier requests raised `RequestOutcomeUnknownError`, although none had executed.
- **Cause:** A resend blocked its predecessors even after its own stream had ended.
- **Fix:** After that, only an ack blocks them.
- **Cost:** None known; it was not measured.
- **Test:** `test_requests_are_resent_after_a_second_lost_stream`.
