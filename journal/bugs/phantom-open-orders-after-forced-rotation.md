# Orders of a closed generation stayed `NEW` in the adapter

- **Found by:** an independent model tester (connectors), as phantom-open-orders-after-forced-rotation.
- **Symptom:** After a forced rotation, `openOrders` listed orders that were in no book.
- **Cause:** The old matchers acked them after the gateway's only snapshot, and nothing compared their generation with the
  current one.
- **Fix:** Each poll ends the resting orders of earlier generations. An order is signed for the generation that its record
  holds.
- **Cost:** None.
- **Test:** `order_that_the_old_matchers_acked_ends_with_its_generation`.
