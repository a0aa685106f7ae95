# Python's order stream blocked when its gateway's host stopped answering

- **Found by:** an independent model tester.
- **Symptom:** At 50 requests a second, `submit_request` blocked for minutes, and no future failed, although a second gateway worked.
- **Cause:** A send to the full socket buffer held the WebSocket's lock, which the pings that detect a silent gateway also need.
- **Fix:** A thread shuts the socket down once a send has taken the timeout of an attempt, which is 3 s with several gateways.
- **Cost:** One more thread for each stream.
- **Test:** `test_order_stream_ends_if_its_gateway_stops_reading`.
