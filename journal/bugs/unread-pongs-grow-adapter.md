# Unread pongs grew the adapter's memory without a limit

- **Found by:** a model tester of the limits.
- **Symptom:** One WebSocket that sent pings and read nothing took the adapter from 62 MiB to 3.5 GiB in 9 s.
- **Cause:** The library queues a pong for each ping, and the adapter kept reading.
- **Fix:** It flushes after each ping, under the timeout of its other writes. The same client now adds 1 MiB.
- **Test:** `stops_reading_the_pings_of_a_client_that_reads_no_pong`.
