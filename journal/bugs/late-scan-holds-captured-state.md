# A starved checkpoint scan kept its captured state

- **Found by:** the project's own runs with ten million accounts.
- **Symptom:** The validators of saturated machines grew by 50 to 150 MiB at each checkpoint, to 1,394 MiB, and the kernel killed one.
- **Cause:** By inference: the scan got little CPU time, and its captured state duplicated every account that changed meanwhile.
- **Fix:** A scan that would only hash [ends when its checkpoint is published](../transaction-headroom.md#memory). One that stores its snapshot still holds its state until it ends.
- **Cost:** A node whose scans are always late compares only the roots of the checkpoints that it stores.
- **Test:** `a_publication_releases_the_state_of_a_late_scan_unless_the_node_stores_it`.
