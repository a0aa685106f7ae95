# Python's lookup did not wait for an unanswered amend

- **Found by:** an independent model tester.
- **Symptom:** After `outcome_unknown`, `get_order` showed 5 lots. A paused gateway then relayed the amend to 50.
- **Cause:** Only `Place` counted as an unresolved request for an order.
- **Fix:** The lookup of a resting order waits until each unanswered amend or cancel of it has an ack or has expired.
- **Cost:** That wait, at most 10 s by default.
- **Tests:** `test_lookup_waits_for_an_unanswered_change_of_the_order`.
