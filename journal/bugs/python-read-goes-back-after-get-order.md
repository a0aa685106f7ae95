# Python's reads lost an order that its lookup had found

- **Found by:** an independent model tester.
- **Symptom:** An order got no ack, and `get_order` found it resting. On a gateway that lagged by under 5 s, the next `get_order` and `list_orders` lacked it.
- **Cause:** Only an ack raised the `min_log_height` of later reads. [The SDK](sdk-read-goes-back-after-get-order.md) had had the same mistake.
- **Fix:** So does a lookup that decides an unanswered request. Other lookups do not, so a client that only reads still needs no matcher for an account.
- **Cost:** Later reads wait for that height, as they do after an ack.
- **Test:** `test_read_includes_the_request_that_a_lookup_has_decided`.
