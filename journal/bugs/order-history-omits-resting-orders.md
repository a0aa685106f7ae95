# The order history omitted resting orders that were placed in a gap

- **Found by:** a model tester of the operator's tools.
- **Symptom:** An order that rested through the upgrade from 0.3.3 was in `/orders` and not in `/order-history`.
- **Cause:** After a gap, the gateway checked only the open orders that it knew. It added another at that order's next event.
- **Fix:** After each gap and each start, it pages through its follower's open orders and adds those that it lacks. That also completes a history of 0.4.0. See [the design entry](../order-history-repairs.md).
- **Cost:** A query that only a gateway's own process may use. A start with an earlier gap reads every open order once.
- **Test:** `a_new_history_lists_the_orders_that_rest_at_its_start`, `a_page_of_open_orders_revives_no_order_that_closes_later`. Two tests of gaps expected the omission, and now expect the orders.
