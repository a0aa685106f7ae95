# Leads about the clients that led to no fix

Model testers named these without running them.

- **`ExpiryTooFar` could reorder a key's requests.** It was read, not reproduced. The SDK treats it like an invalid key, and ends a request that
  failed in the log once its successor has an ack. A reorder needs a block that is dated before the request's admission, a lifetime within that
  difference of 60 s, and a matcher that then fails before it answers. The clients sign for 10 s.
- **The adapter prices a `MARKET` order from one matcher's book.** It was read, not reproduced, since it needs a matcher that lies. A false book
  can move the cap as far as the price band, and enlarge a sell by `quoteOrderQty`. f + 1 matchers rarely agree on a busy book, so requiring
  that would refuse ordinary orders.
- **A client that never reads could grow a gateway's memory.** One run had 32 such connections from one address, and the gateway closed all of
  them. Its resident memory grew by 4 MiB for pipelined HTTP reads, 32 MiB for repeated subscriptions, and not at all for pings. A flood of
  256-action submissions added 487 MiB in the 8 s until the connections closed.
  The documented rates account for that. An address may send 2,000 + 2,000 of weight a second that are relayed, and 10,000 that are refused.
  At 4 KiB of hexadecimal each, that is 55 MiB a second, or 492 MiB for 8 s and the initial burst. A refusal is ready within 7 s, a relayed
  request's answer at about its expiry, and a connection closes 5 s after its writes block. The bound is per address: there is none for all together.
