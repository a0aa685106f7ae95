# After a tick change is undone, the adapter's trade IDs go back

- **Found by:** an independent model tester.
- **Symptom:** Governance halts a market, lists a second for the pair, and later reopens the first instead. The symbol's trade IDs
  run 1, 2^48 + 1, 2. Polls by `fromId` or `limit` then miss the new trades.
- **Cause:** An ID is the market's fill sequence plus an offset for its position among the pair's markets.
- **Open.** No fix was implemented. An offset for each period of use needs the history of the halts, which neither the ledger nor
  a gateway serves. Offsets that one adapter stores would change with a lost state directory, or with a change while it is stopped.
  Keeping the symbol on the halted market would stop trading. Governance can list a third market instead of reopening the first.
- **Test:** `test_trade_ids_ascend_after_a_market_is_reopened`, an expected failure.
