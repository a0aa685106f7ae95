# The adapter denied the order of a trade that it listed

- **Found by:** an independent model tester (connectors), as a lead.
- **Symptom:** Another client traded while the adapter was stopped, and a forced rotation followed. `myTrades` listed the trade, but
  its `orderId` got -2013, which tells a program that the order never executed.
- **Cause:** The adapter knew the order only by its fills, and answered as for an order that was rejected.
- **Fix:** Such an order gets Binance's -2026 (archived), and `myTrades` lists its trades. The order itself cannot be reported:
  fills state neither its quantity nor its limit price, so `FILLED`, `CANCELED` or `EXPIRED` would be a guess.
- **Cost:** None. `allOrders` still omits such an order.
- **Test:** `test_order_that_only_its_fills_show_is_not_reported_as_absent`.
