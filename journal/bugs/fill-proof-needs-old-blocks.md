# The proof of a new fill needed the history store

- **Found by:** a model developer, in the test of a store outage, which then stopped fetching proofs.
- **Symptom:** With the store down, `proof fill` for a new fill timed out in three of five runs.
- **Cause:** The backward search read the last 64 blocks oldest first, and waited for the first of them.
- **Fix:** If a window's blocks do not arrive, the search starts again from the newest unread block with a window of one.
- **Cost:** One `attempt_timeout` for each such window.
- **Test:** `finds_a_recent_fill_while_older_blocks_are_unavailable`;
  `trades_and_keeps_its_blocks_while_the_server_is_down_or_paused` fetches proofs again.
