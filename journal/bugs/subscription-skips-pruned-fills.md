# A subscription skipped pruned fills without an error

- **Found by:** a model tester of the clients.
- **Symptom:** Two clients subscribed to an account without a fill, and were suspended for six hours, with a retention of four. They delivered only the later of two fills.
- **Cause:** They resumed from `start`, which meant the oldest fill that was retained by then.
- **Fix:** They start from [a height](../height-cursors.md), which gets `fill_pruned` once a later block is pruned. They then ask each other gateway.
- **Cost:** A subscription that gets no fill for the whole retention, and then reconnects, gets that error although it missed nothing. The gateway cannot tell the two cases apart.
- **Test:** `the_current_cursor_of_a_fill_topic_neither_repeats_nor_skips_a_fill`, and one test of each client's first cursor and its failover after `fill_pruned`.
