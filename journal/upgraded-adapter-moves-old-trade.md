# On a database of 0.1.0, the adapter moved an old trade to a later order

- **Found by:** a model tester.
- **Symptom:** After another client reused an ID above 2^53, `myTrades` listed the earlier order's trade under the new `orderId`.
- **Cause:** The upgrade renumbered that order without an index of its trades, which then went to the newest order with the ID.
- **Fix:** The upgrade stores each new `orderId`, for the trades without an index entry.
- **Limit:** A database that an earlier release has upgraded lacks those entries.
- **Cost:** One small entry for each such order.
- **Test:** Adapter `format_1_is_upgraded`.
