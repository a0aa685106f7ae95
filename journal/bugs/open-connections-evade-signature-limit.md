# Many connections of one address evaded its limit on invalid signatures

- **Found by:** an independent model tester.
- **Symptom:** With 6,000 connections that each sent 256 invalid requests every 8.5 s, a matcher refused 87 of 95 other orders as
  `Overloaded`. Cancels still executed.
- **Cause:** Only a connection that is charged pauses, and for at most 8 s, so each got one burst in that time.
- **Fix:** While an address has a backlog of invalid signatures, each of its connections may have one pending request, and one more for each of its acks.
  An invalid signature takes one back. With 4,000 connections, a real matcher then checked 10,144 invalid requests instead of 577,020, and refused
  none of 162 other orders instead of 20 of 59.
- **Regression:** Each waiting request also waited out its connection's pause. Three retries of a neighbor thus delayed its cancel by 22 s
  (refusals-delay-cancel-beside-flood, from a model tester). Only a connection with an invalid signature now pauses within one socket read:
  `only_an_invalid_signature_pauses_the_requests_that_are_already_read`.
- **Later bug:** That mark was never cleared, so one old invalid signature delayed a connection by 8 s in any later flood of a neighbor. It now lasts 10 s
  (`an_old_invalid_signature_pauses_no_request_in_a_neighbors_flood`). A model found it by reading. In one run each on real processes, a cancel behind three retries expired after 11.4 s before the fix, and executed after 4.3 s with it.
- **Rejected:** Pausing every connection of the address would let one client stop its neighbors' cancels. A longer pause, or closing the
  connection, leaves each new connection its first burst.
- **Cost:** Beside such a flood, a connection without acks needs a few round trips to fill its pipeline. Each request takes two more uncontended locks.
- **Limit:** What the node reads before it has found the first 32 invalid signatures is not limited.
- **Tests:** Node `many_connections_of_one_address_share_its_limit`, `acks_raise_a_connections_limit_until_its_address_recovers` and
  `an_address_with_invalid_signatures_gets_one_request_per_connection_until_an_ack`.
