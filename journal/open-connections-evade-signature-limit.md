# Many connections of one address evade its limit on invalid signatures (open)

- **Found by:** an independent model tester.
- **Symptom:** With 6,000 connections that each sent 256 invalid requests every 8.5 s, a matcher refused 87 of 95 other orders as
  `Overloaded`. Cancels still executed.
- **Cause:** Only a connection that is charged pauses, and for at most 8 s, so each gets one burst in that time.
- **Why it is open:** Two fixes were rejected without being built. Pausing every connection of the address would let one client stop its
  neighbors' cancels, which `pauses_the_cause_and_its_reconnections_but_no_other_connection` forbids. A longer pause, or closing the
  connection, leaves each new connection its first burst. A lower `max_client_connections_per_address` bounds the rate.
- **Test:** `many_connections_of_one_address_share_its_limit` is an expected failure.
