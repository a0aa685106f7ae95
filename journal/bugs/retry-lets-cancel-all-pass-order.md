# A copy of an earlier request let a cancel-all pass an order

- **Found by:** a model tester's record of clients' requests.
- **Symptom:** In a failover, an order rested after the later cancel-all of its WebSocket. An earlier request had been posted again between the two.
- **Cause:** A request [names only its predecessor](../account-order.md), by ID. The matcher knew the copy's ID from the original, so it took the cancel-all
  although it had refused the order and the copy.
- **Fix:** A request also names the previous one of its own source that is no known copy. The SDK knows the IDs that are pending, and those of the last 4 to 8 s
  that did not fail. The source covers a copy whose original went through another gateway.
- **First attempt:** It also remembered rejected IDs, so every resend after a lookup counted as a copy (lookup-lets-copy-break-order-of-resends, from a model tester).
- **Rejected:** A matcher could forget the ID of each request that it refuses. The original can still be in its pipeline then, and another party could restore the ID.
- **Limit:** A source that repeats a request of another gateway, between newer unanswered ones of its own, still breaks its chain. The rule for resends forbids that order.
- **Cost:** One more map entry for each pending request, and 16 bytes in a hash set for each recent one.
- **Test:** Client `a_copy_of_an_earlier_request_lets_no_later_one_pass`.
