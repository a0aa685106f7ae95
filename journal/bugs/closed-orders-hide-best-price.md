# Closed orders hid the best price

- **Found by:** a model tester of the matching engine, as quote-amount-buy-shrinks-after-mass-cancel.
- **Symptom:** After a cancel of 3,000 asks, a buy for 101,000 atoms spent 50,500 and read `filled`. In the engine's tests, 300 expired bids also stopped the reference price's drift.
- **Cause:** The search for the best price gave up after 256 closed orders, and all seven callers read that as an empty side.
- **Fix:** Under `skips_all_closed_orders`, it is exact. An action first removes the closed orders in front, or fails with `ScanLimitExceeded`. A stop removes them within its budget, and the step of each second reads past them.
- **Cost:** That step visits each closed order in front of a best price.
- **Test:** `cancelled_orders_do_not_shrink_a_buy_for_a_quote_amount`, `expired_orders_do_not_stop_the_drift`.
