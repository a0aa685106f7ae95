# One matcher could enlarge the adapter's `MARKET` order

- **Found by:** a model tester's reading of the code, and reproduced with a proxy that forges one matcher's answers.
- **Symptom:** That matcher halved the bids, and a sell by `quoteOrderQty` traded twice the amount. It could also move the cap as far as the price band.
- **Cause:** The cap and the quantity came from one matcher's book. f + 1 matchers rarely agree on a busy one, so requiring that would refuse ordinary orders.
- **Fix:** Without such agreement, the adapter takes the median depth of 2f + 1 books at each price, which lies between two honest ones.
- **Cost:** A `MARKET` order takes one more round trip, and reads the book from every matcher.
- **Tests:** `adapter_sizes_a_market_order_despite_one_false_book`, `the_median_depth_lies_between_those_of_two_honest_books`.
