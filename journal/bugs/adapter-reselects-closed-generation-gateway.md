# The adapter never moved to a healthy gateway that had deleted fills

- **Found by:** a tester of [the support for such gateways](adapter-refuses-pruned-gateway.md).
- **Symptom:** One gateway retained every fill and was cut off with force-closed matchers. The other was healthy and had deleted fills.
  The adapter selected the first again every 500 ms, and orders got -1001.
- **Cause:** The selection preferred any gateway with every fill that passed its checks, which omit the book generation and the WebSocket.
- **Fix:** A gateway with which the tracker fails to synchronize, for any reason, is not preferred until the tracker has synchronized.
- **Cost:** After two consecutive faults of its connection, the adapter may stay on a gateway with less history until that one fails.
- **Test:** `selects_a_pruned_gateway_once_the_others_have_failed_to_synchronize`.
