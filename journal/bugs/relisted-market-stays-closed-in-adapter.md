# The adapter could not trade a pair after a tick change

- **Found by:** an independent model tester (reports), as relisted-market-stays-closed-in-adapter.
- **Symptom:** After governance halted a market and listed the pair again, the symbol stayed `HALT`.
- **Cause:** The symbol always named the pair's first market.
- **Fix:** It names the first that is not halted. Queries of orders and trades cover every market of the pair, and each later
  market's trade IDs start 2^48 higher.
- **Cost:** Market streams close when a symbol moves, and klines and tickers cover only its current market.
- **Test:** `test_symbol_moves_to_the_relisted_market`.
