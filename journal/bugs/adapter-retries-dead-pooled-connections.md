# The adapter spent 8 s on each dead pooled connection

- **Found by:** an independent model tester (interfaces), as adapter-retries-dead-pooled-connections.
- **Symptom:** After a firewall lost its state, the adapter stayed unsynchronized although new connections worked.
- **Cause:** A timeout discarded only the connection that it had used.
- **Fix:** A timeout, and each selection of a gateway, discards the whole pool.
- **Cost:** New connections after each failure.
- **Test:** `selection_opens_new_connections`.
