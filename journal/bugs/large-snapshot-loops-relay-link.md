# A large snapshot made a relay reconnect in a loop

- **Found by:** a model tester of the limits.
- **Symptom:** With a `book_orders` snapshot of 40 MB and 20 MB/s per connection, a relay reconnected every 1.6 s. Other books on that link
  got at most 19 of 300 snapshots in 30 s.
- **Cause:** Only a complete message ended a gateway's silence, and no pong can pass a message.
- **Fix:** Any byte ends it. `book_orders` topics also have four links of their own, because a snapshot still occupies its link for seconds.
  The same case now gives 300 of 300 snapshots, and no reconnection.
- **Test:** `a_message_that_takes_seconds_is_no_silence_of_the_gateway`.
- **Cost:** Four more connections. A snapshot that needs over 3 s still gives its subscriber `unavailable`.
