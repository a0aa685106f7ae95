# Pipelined requests were answered 22 s after their expiry

- **Found by:** a model tester of the connectors.
- **Symptom:** A gateway restarted while it could not reach the cluster. Each of eight cancels on one WebSocket took 4 s longer than the previous one.
- **Cause:** The connection waited for the SDK before it read the next message, and a deadline starts at the read.
- **Fix:** The connection keeps reading and answering while a request waits. The wait counts from the arrival, and the call's deadline bounds
  the whole admission, over HTTP too.
- **Test:** `pipelined_requests_share_their_wait_for_the_cluster`.
