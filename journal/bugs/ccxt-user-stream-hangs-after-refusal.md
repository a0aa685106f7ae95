# ccxt's user stream hung after a refused subscription

- **Found by:** an independent model tester of the connectors.
- **Symptom:** After a gateway's restart or a forced closure, `watch_orders` never returned or failed again.
- **Cause:** The adapter refused the subscription while it was not synchronized, and kept the socket open. ccxt 4.6.1 then leaves
  a future unresolved, which every later call on that socket awaits.
- **Fix:** The adapter closes the socket after that refusal.
- **Cost:** None.
- **Test:** `test_user_stream_is_closed_without_a_gateway`.
