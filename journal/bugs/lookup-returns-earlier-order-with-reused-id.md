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
- **Tests:** Python `test_lookup_of_a_reused_order_id_describes_the_new_request`, `test_retry_of_one_order_does_not_affect_the_lookup_of_another`,
  `test_request_without_an_effect_is_not_reported_as_filled`; client
  `reports_no_earlier_order_for_a_request_that_reused_its_id`, `reports_no_earlier_order_after_several_unanswered_attempts`.
- **Later bug:** A model tester showed that both libraries kept an attempt that a lookup had decided. After its retention, Python misjudged a new
  attempt, and the SDK returned the earlier order. They now keep only the excluded order. Another client can place an equal one, so after
  `result_retention_us` an equal order is unknown (`test_decided_attempt_does_not_affect_a_later_one`, `a_late_lookup_neither_reports_nor_denies_an_excluded_order`).
- **Regression:** A model tester showed that Python stored that exclusion even if a new request for the ID had ended during the lookup, and then
  denied the new order for good. A lookup now repeats if the ID's requests have changed (`test_request_during_a_lookup_is_not_excluded`).
- **Later bug:** A model tester showed that the ack of a resent attempt also ended the later attempts, so its order passed for theirs. It now ends only
  earlier ones (`test_late_ack_does_not_decide_a_later_attempt`, `a_late_ack_does_not_decide_a_later_attempt`).
- **The late lookup:** After `result_retention_us`, both took any closed order with the ID for the unanswered request's. A closed order does not name
  its request, and the matchers have no result by then, so the outcome is now unknown, unless a retained attempt placed the order or Python generated the ID.
  That also withholds the late lookup of a chosen ID that was used once. Naming the request needs a field in the engine's snapshot, which is a
  new rules version (`test_late_lookup_excludes_the_earlier_order_of_another_client`, `a_closed_order_does_not_decide_a_forgotten_attempt`).
- **Limit:** `bexley order show`, like any other new client, knows no request, and shows the ID's last order.
