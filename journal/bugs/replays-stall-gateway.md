# Replays of many accounts' requests made other users' cancels through a gateway expire

- **Found by:** an independent model tester, by reading the fix of [unauthorized-keys-stall-gateway](unauthorized-keys-stall-gateway.md).
- **Symptom:** One WebSocket replayed executed requests of 2,000 accounts, 1,500 a second with 256 actions each. Other users' cancels
  took a median of 9 s, and 32 of 120 orders stayed on the book.
- **Cause:** Keys that the ledger lists could exceed an address's share without a bound, as could all keys while the follower was
  syncing. The matchers counted the replays against the gateway's address, and throttled its connections.
- **Fix:** Those keys may exceed the share only by a second one. Requests of up to 3 actions are exempt, because the rate limit bounds them.
  All 120 cancels then executed, in a median of 0.02 s.
- **Rejected:** With a smaller second share, a few busy accounts behind a proxy would exhaust it for all.
- **Cost:** An address whose unanswered requests count about 10,900 gets `rate_limited` for larger requests, over all its accounts.
- **Test:** `replays_of_an_address_are_bounded_with_a_listed_key_and_with_a_syncing_follower`.
