# Python denied a settled order after a forced closure

- **Found by:** an independent model tester.
- **Symptom:** `get_order` reported no order for one that had settled.
- **Cause:** `OrderLookup` dropped the generation.
- **Fix:** It has `book_generation`. `get_order` raises while the retention of one of the client's requests in an older generation lasts.
- **Cost:** Such a lookup has no answer; the fills show what executed.
- **Test:** `test_acked_order_is_not_reported_as_missing_after_a_closure`.
