# The adapter omitted orders that closed while it reconnected

- **Found by:** a model tester of the gateway and the adapter.
- **Symptom:** With 60 resets of the gateway connection, `allOrders` lacked 28 of another client's 15,954 orders for good.
- **Cause:** A second subscription discarded the first one's undelivered updates. Its snapshot had only open orders, and moved the stored cursor past the others. A snapshot after a late resume or a reset did the same.
- **Fix:** Before it applies any snapshot, the adapter reads the order history from its cursor to the snapshot's height. The same run then lacked none of 13,388.
- **Cost:** One more page of the history for each connection. Orders that 0.4.0 has already omitted stay omitted.
- **Test:** `test_snapshot_hides_no_order_that_closed_since_the_cursor`.
