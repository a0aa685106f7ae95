# A gateway with an empty data directory dialed only the addresses of genesis

- **Found by:** a model tester.
- **Symptom:** After the members had moved, a new or wiped gateway was ready, but relayed nothing for 30 s.
- **Cause:** Its client took the follower's anchor at the start, when that was empty. Only a new matcher set ended the attempt before its timeout.
- **Fix:** A new handover or address record ends it too, within 1 s. A relayed call waits 5 s for the connection.
- **Cost:** None.
- **Test:** `an_empty_gateway_relays_to_the_addresses_that_its_follower_learns`.
