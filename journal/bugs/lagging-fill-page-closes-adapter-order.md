# A lagging gateway's fill page closed an adapter's order early

- **Found by:** a review of the adapter's tracker.
- **Symptom:** Behind a load balancer, an order that the matchers had forgotten became `EXPIRED` without its last fills.
- **Cause:** The adapter took one gateway's `indexed_height` as proof that another's fill page was complete.
- **Fix:** A fill page states its own `indexed_height`. The adapter closes such an order, and assigns the trades of `myTrades` to
  orders, only after a page of sufficient height. A `min_height` parameter was rejected, because released gateways refuse it.
- **Cost:** One more field in a fill page. With a gateway of an earlier release, the bug remains.
- **Test:** `test_fill_page_of_a_lagging_gateway_does_not_close_an_order`.
