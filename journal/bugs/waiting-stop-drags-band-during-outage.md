# A waiting stop dragged the price band during an outage

- **Found by:** a model tester of the matching engine, as waiting-stop-drags-band-during-outage.
- **Symptom:** While the validators were paused for 100 s, a `triggered` stop pulled the reference price from 944 to 659. It then sold at 600, although a bid at 900 had been refused throughout.
- **Cause:** The reference price moved while the orders that could stop it were refused.
- **Fix:** Under `pauses_reference_prices`, it stands still while settlement is behind or the market is not open.
- **Cost:** After an outage, a band follows a real move only from then on.
- **Test:** `reference_price_stands_still_while_orders_are_refused`.
