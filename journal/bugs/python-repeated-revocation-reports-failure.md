# An executed revocation was reported as failed after two unknown outcomes

- **Found by:** an independent model tester.
- **Symptom:** A revocation executed without an answer, and its repetition met a stall. Each later repetition raised `transaction_failed`.
- **Cause:** The repetition found the success, signed a second revocation, and lost the success with that one's error. The SDK did the same.
- **Fix:** Both keep the first success while a repetition is pending.
- **Cost:** None.
- **Tests:** `test_revocation_reports_its_success_after_two_unknown_outcomes`, and its counterpart in the SDK.
