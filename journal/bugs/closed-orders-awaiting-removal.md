# Orders that awaited removal changed their status, and moved the reference price

- **Found by:** a model's review of the features.
- **Symptom:** Expired orders read `cancelled` after a later `cancel_all`. A cancelled order could move the reference price a step
  each second.
- **Cause:** An account's closure in a market had one status, and the best price counted every order in a level.
- **Fix:** Rules version 3 keeps the earlier status by priority range, and takes the best price from open orders, within the first
  256 of a side. Depth still counts closed orders until their removal: to subtract them at once is the unbounded work that
  deferred removal avoids.
- **Cost:** One more snapshot chunk.
- **Test:** Matching `each_closed_order_keeps_its_first_status` and `cancelled_orders_do_not_move_the_reference_price`.
