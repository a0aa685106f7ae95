# A lookup reported no order for one that had filled

- **Found by:** an independent model tester, in an unreleased fix.
- **Symptom:** An order filled without an ack, and a second attempt with its `client_order_id` never arrived. `get_order` returned no order.
- **Cause:** Python and the SDK keep only an ID's last unresolved request, and hid the closed order because that one never executed. The SDK also ignored a later ack.
- **Fix:** Both hide a closed order only if no other attempt may have placed it.
- **Later fix:** They now [check every attempt](lookup-returns-earlier-order-with-reused-id.md).
- **Tests:** Python `test_lookup_reports_the_order_of_an_earlier_unanswered_attempt`; client `reports_the_order_of_another_attempt_with_the_same_id`.
