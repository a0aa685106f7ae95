# An account could cancel after it had seen an auction's price

- **Found by:** the model that built auctions, by reading.
- **Symptom:** In an uncross of 40,000 fills, the seller saw the price in the first block, cancelled, and kept its remaining lots. The buyers could no longer react.
- **Cause:** A block took 32,768 steps of an uncross, and requests ran between the blocks.
- **Fix:** Under `uncrosses_in_one_block`, an auction that starts to match completes in that block. One that waits for the budget keeps taking orders.
- **Cost:** One long block instead of several; see [limits on work](../limits-on-work.md#auctions).
- **Test:** `no_cancel_falls_between_an_auctions_price_and_its_fills`, `auction_that_waits_for_another_still_takes_orders`.
