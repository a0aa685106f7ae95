# Reads closed an order-entry WebSocket

- **Found by** an independent model tester of the interfaces.
- **Symptom:** while an address exceeded its read budget, its next keep-alive ping closed the socket.
- **Cause:** pings were charged as reads.
- **Fix:** pings have their own budget.
- **Cost and limits:** none.
- **Test:** `reads_beyond_the_rate_limit_do_not_close_a_socket_at_its_ping`.
