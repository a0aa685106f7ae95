# A large auction cleared at two prices

- **Found by:** a model tester of the limits, as large-auction-clears-at-two-prices.
- **Symptom:** Of 551,000 crossed orders whose only valid price was 1,100, 265,000 lots settled at 1,000.
- **Cause:** The price search ended after 2^19 visits, without the marginal orders. When no order accepted its price any more, a second search chose another.
- **Fix:** Under `uncrosses_in_one_block`, the search has no limit.
- **Cost:** See [limits on work](../limits-on-work.md#auctions).
- **Test:** `auction_of_any_size_has_one_price`.
