# Python's `OrderStream` stayed on a stale gateway

- **Found by:** an independent model tester (recorded load).
- **Symptom:** A gateway lost its nodes. Every request on its stream expired, while the client's reads used another gateway.
- **Cause:** A stream ended only with its connection, and a stale gateway answers pings.
- **Fix:** A stream ends once its gateway's order log is stale and another gateway's is not.
- **Cost:** With several gateways, each stream reads its gateway's status once a second.
- **Test:** `test_order_stream_ends_on_a_stale_gateway`.
