# `myTrades` failed after 200,000 fills in other markets

- **Found by:** an independent model tester (connectors), as my-trades-fails-for-busy-account.
- **Symptom:** Every query of the quiet market got -1127.
- **Cause:** The scan saw its end only in a later fill of the same market, and was limited to 100 pages.
- **Fix:** It ends at the order's last trade, or at the settlement height of the range's last fill, and has no page limit.
- **Cost:** A query without bounds reads one page for each 2,000 fills of the account, until it has `limit` trades.
- **Test:** `trades_are_found_among_many_fills_of_other_markets`.
