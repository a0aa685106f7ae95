# A gateway read some WebSocket frames without any limit

- **Found by:** a model tester of the limits, as a lead: 4 GB of empty continuation frames raised another client's median ack from 4 to 23 ms.
- **Cause:** Only subscriptions, submissions and pings had a weight.
- **Fix:** A connection is closed once its framing exceeds its messages by 256 KiB. Pongs, `unsubscribe` and malformed messages are paced like
  an address's refused requests, at 10,000 a second by default.
- **Test:** `a_flood_of_empty_fragments_closes_the_socket`. The pacing has none.
