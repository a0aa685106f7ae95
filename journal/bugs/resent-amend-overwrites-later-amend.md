# A resent amend overwrote a later one

- **Found by:** an independent model tester.
- **Symptom:** After a resend, an order returned to the price of an amend that a later one had replaced.
- **Cause:** A refusal records nothing, so any resent request could execute after later ones. Python repaired only an order before a cancel.
- **Fix:** The client [resends no request that precedes an executed one](resent-order-executes-after-its-cancel.md).
- **Cost:** The overtaken request ends with an unknown outcome.
- **Test:** `test_resent_request_does_not_execute_after_a_later_one`.
