# On a database of 0.1.0, the adapter moved an old trade to a later order

- **Found by:** a model tester.
- **Symptom:** After another client reused an ID above 2^53, `myTrades` listed the earlier order's trade under the new `orderId`.
- **Cause:** The upgrade renumbered that order without an index of its trades, which then went to the newest order with the ID.
- **Fix:** The upgrade stores each new `orderId`, for the trades without an index entry.
- **Later bug:** A database that an earlier release had upgraded lacked those entries. One start now reads all its orders, and adds an entry for each whose first trade has no index entry.
- **Cost:** One small entry for each such order.
- **Test:** Adapter `format_1_is_upgraded` and `an_order_that_an_earlier_release_renumbered_keeps_its_trades`.
