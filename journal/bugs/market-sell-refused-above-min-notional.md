# `MARKET` orders were valued at their slippage cap

- **Found by:** an independent model tester (reports), as market-sell-refused-above-min-notional.
- **Symptom:** A sell above `minNotional` was refused, and a buy below it executed.
- **Cause:** The matchers value an order at its limit price.
- **Fix:** The adapter values it at the best price, and raises a sell's cap to the minimum.
- **Cost:** A buy by `quoteOrderQty` is still refused if no whole quantity and price lie between the minimum and that amount,
  because it must never spend more.
- **Test:** `test_market_order_is_valued_at_the_best_price`.
