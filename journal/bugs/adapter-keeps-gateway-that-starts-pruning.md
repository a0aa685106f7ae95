# The adapter kept a gateway that began to delete fills

- **Found by:** an independent model tester (connectors), as adapter-keeps-gateway-that-starts-pruning.
- **Symptom:** `myTrades` silently omitted the deleted trades.
- **Cause:** Retention was checked only at selection, and while the account had no fill.
- **Fix:** Each poll checks it, and so does each history query after its last page.
- **Cost:** One more read for each history query.
- **Test:** `trades_are_refused_once_the_gateway_has_deleted_fills`.
