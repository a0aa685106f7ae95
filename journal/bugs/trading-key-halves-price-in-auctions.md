# A stolen trading key could halve a price in each auction

- **Found by:** the model that built auctions, by reading. A model tester of the permissions showed it, as known-trading-key-halves-price-in-auctions.
- **Symptom:** In three auctions of 3 s, a trading key with a band of 10% sold at 50,001, 25,001 and 12,501, from 100,000.
- **Cause:** An auction widened every band, and moved the reference price, by a factor of two whatever its duration.
- **Fix:** Under `limits_auctions_to_drift`, both move by the drift of the auction's duration. The breaker still follows the auction's price.
- **Cost:** After a crash, a trading key sells at most 40% below the reference price in a new market's auction, instead of 100%; see [the options](../stops-and-auctions-in-version-5.md#an-auctions-band).
- **Test:** `auction_moves_a_trading_keys_band_no_faster_than_the_drift`.
