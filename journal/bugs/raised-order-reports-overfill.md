# An order that another client raised showed more executed than ordered

- **Found by:** an independent model tester.
- **Symptom:** While the gateway was down, an order of 5 was raised to 20, filled by 8 and cancelled. The adapter reported `FILLED`, 8
  of 5.
- **Cause:** The missed fills were counted before the order was looked up, and closed it at its old quantity.
- **Fix:** The lookup comes first. If the matchers have forgotten the order, its quantity is raised to the settled one.
- **Cost:** None known; it was not measured.
- **Test:** `test_order_that_was_raised_unobserved_shows_its_quantity`.
