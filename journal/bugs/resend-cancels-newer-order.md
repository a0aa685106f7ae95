# The repair of a resent order cancelled a newer one

- **Found by:** an independent model tester, in an unreleased fix.
- **Symptom:** After a resend, Python cancelled new quotes that reused the old `client_order_id`s.
- **Cause:** The client signed a cancel for each resent order that seemed to have outlasted its own. That cancel followed the new stream's requests.
- **Fix:** The repair is removed. The client [does not resend such an order](resent-order-executes-after-its-cancel.md).
- **Cost:** The overtaken request ends with an unknown outcome.
- **Test:** `test_resent_request_does_not_execute_after_a_later_one`, whose order log accepts only the program's requests.
