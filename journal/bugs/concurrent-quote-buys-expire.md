# Concurrent buys by `quoteOrderQty` expired

- **Found by:** an independent model tester (interfaces), as concurrent-quote-buys-expire.
- **Symptom:** All but the first executed nothing. A single buy stopped at 1,000 levels.
- **Cause:** Each was capped from the same view of the book, which had 1,000 levels.
- **Fix:** Such an order reads the book after the earlier orders' acks. Beyond 1,000 levels, it is sized at the slippage cap.
- **Cost:** Such orders take a round trip each, and later calls wait behind them.
- **Test:** `test_buys_by_quote_quantity_reach_every_level_that_they_need`.
