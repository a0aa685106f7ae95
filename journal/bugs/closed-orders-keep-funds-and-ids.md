# Orders that a halt, an expiry or a switch had closed kept their funds

- **Found by:** a model tester of the matching engine, as halted-orders-keep-funds-and-ids.
- **Symptom:** For 53 to 158 ms after the halt of a market with 120,000 orders, another market refused their IDs and funds. A cancel-all also counted such orders, and turned `Expired` into `Cancelled`.
- **Cause:** An action freed only the orders of a deferred cancel.
- **Fix:** Under `frees_all_closed_orders`, a failing check or a cancel-all first moves the account's halted orders to a deferred cancel, and searches for expired ones while any await removal.
- **Cost:** That search visits the account's orders. A failing check pays for it from its allowance.
- **Test:** `closed_orders_give_up_their_ids_and_funds`, `cancel_all_neither_counts_closed_orders_nor_changes_their_status`.
