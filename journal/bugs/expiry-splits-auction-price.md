# An order that expired during a long uncross split the auction's price

- **Found by:** a model tester of the core, as expiry-splits-auction-price.
- **Symptom:** 114,000 lots settled at 1,000, and 1,000 at 1,050, without a fault or a cancel.
- **Cause:** The price counted an order that expired before the last block of the uncross, which then searched again.
- **Fix:** Under `uncrosses_in_one_block`, nothing closes between the search and the fills.
- **Cost:** See [limits on work](../limits-on-work.md#auctions).
- **Test:** `no_cancel_falls_between_an_auctions_price_and_its_fills`.
