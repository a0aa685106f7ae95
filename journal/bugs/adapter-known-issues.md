# Three known limits of the adapter

- **Found by:** Earlier reviews of the code.
- **Symptom:** It refused all orders while both chains were ahead of its clock. An order snapshot over 16 MiB blocked its
  synchronization. Closed orders stayed above their limit once trading stopped.
- **Cause:** It signed by its own clock, kept the WebSocket library's frame limit, and scanned for old orders only after new
  ones.
- **Fix:** Deadlines are converted to the SDK's log time. A frame may have 512 MiB. A scan that leaves excess orders repeats
  after ten minutes.
- **Cost:** None.
- **Test:** `deadline_follows_a_log_that_is_ahead`, `stream_accepts_a_large_frame`,
  `pruning_removes_the_oldest_closed_orders_with_their_index_entries`.

From rules version 4, the switch cancels only the adapter's orders; see [adapter-session-switch](../adapter-session-switch.md).
