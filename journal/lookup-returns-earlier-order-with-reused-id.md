# After an unknown outcome, a lookup returned an earlier order with the same ID

- **Found by:** two independent model testers, as a lead.
- **Symptom:** A request reused the `client_order_id` of a closed order and got no ack. `get_order` returned the closed order at once, and
  the request could execute afterwards.
- **Cause:** Python's `get_order` and the SDK's `find_order` took any order with the ID for the request's.
- **Fix:** The SDK asks f + 1 matchers for the request's retained ack. A gateway has no such read, so Python waits for the expiry, and then resends
  the bytes, which can no longer execute. If the request never executed, both report no closed order. A resting one is always reported.
- **Cost:** After an unknown outcome, Python's `get_order` waits for the expiry, at most 10 s by default, even if it finds the order,
  unless `place_order` generated the ID.
- **Second fix:** Version 0.3.1 kept only the last attempt, and Python flagged a retry per request instead of per order. Both now keep each
  attempt of an order, and read its result. If one executed but cannot have placed the closed order, the outcome is unknown. A repeated
  lookup no longer returns the order that the first one excluded.
- **What remains:** `bexley order show`, like any other new client, knows no request, and shows the ID's last order. So do both libraries
  after `result_retention_us`, unless Python has seen an ack for the ID, and reports an unknown outcome. Doing so for every ID would
  withhold each late lookup of an ID that was used once. A fix needs the order's `request_id` in the lookup.
  `test_late_lookup_excludes_the_earlier_order_of_another_client` is an expected failure.
- **Tests:** Python `test_lookup_of_a_reused_order_id_describes_the_new_request`, `test_retry_of_one_order_does_not_affect_the_lookup_of_another`,
  `test_request_without_an_effect_is_not_reported_as_filled`, `test_late_lookup_is_unknown_only_for_a_reused_id`; client
  `reports_no_earlier_order_for_a_request_that_reused_its_id`, `reports_no_earlier_order_after_several_unanswered_attempts`.
- **Later bug:** A model tester showed that Python judged a new attempt by the retention of one that a lookup had decided. It now keeps only the
  excluded order (`test_decided_attempt_does_not_affect_a_later_one`). The SDK keeps the attempt, so after its retention an absence is unknown.
