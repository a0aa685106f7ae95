# A lookup denied an order that an unanswered amend had filled

- **Found by:** an independent model tester.
- **Symptom:** An amend filled a resting order, and its ack was lost. After a forced closure, or after `result_retention_us` and a restart of the
  gateway, Python's `get_order` reported no order. The SDK did the same after the retention.
- **Cause:** Both compared only an unanswered `Place` with the lookup's generation and time.
- **Fix:** They do so for each request that names the order. A lookup that returns after such a request's expiry decides it.
- **Cost:** The SDK's lookup now also waits for an unanswered amend or cancel to execute or expire, as Python's does.
- **Limit:** A [cancel-all](lookup-ignores-unanswered-cancel-all.md) fills no order, so its retention does not count.
- **Tests:** `test_order_with_a_forgotten_amend_is_not_reported_as_missing`, `an_absence_is_unknown_after_the_retention_of_an_amend`.
- **Later bug:** A model tester showed that a lost `Place` of the same ID made both exclude the order that an unanswered amend had filled. They now read
  those requests' acks before an exclusion, and report an unknown outcome if one succeeded (`test_order_is_not_excluded_after_an_unanswered_amend`,
  `an_order_is_not_excluded_after_an_unanswered_amend_has_executed`).
