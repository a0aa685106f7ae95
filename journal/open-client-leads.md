# Leads about the clients that led to no fix

Model testers named these without running them.

- **`ExpiryTooFar` could reorder a key's requests.** It was read, not reproduced. The SDK treats it like an invalid key, and ends a request that
  failed in the log once its successor has an ack. A reorder needs a block that is dated before the request's admission, a lifetime within that
  difference of 60 s, and a matcher that then fails before it answers. The clients sign for 10 s.
- **The adapter prices a `MARKET` order from one matcher's book.** It was read, not reproduced, since it needs a matcher that lies. A false book
  can move the cap as far as the price band, and enlarge a sell by `quoteOrderQty`. f + 1 matchers rarely agree on a busy book, so requiring
  that would refuse ordinary orders.
