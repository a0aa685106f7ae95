# A failover delivered old fills as new ones

- **Found by:** a model tester of the clients.
- **Symptom:** Python, TypeScript and a relay subscribed to an account whose fills their gateway had pruned. After a failover to one that retained them, each got all three.
- **Cause:** A topic without a retained fill got the cursor `start`, which means each gateway's own oldest fill. The newest fill is no better: on a gateway that has pruned it, a relay's quiet topic ended with `fill_pruned`.
- **Fix:** `/stream/page` without a cursor returns [one of the current height](../height-cursors.md), and both clients start from it. That call answers `syncing` during an index rebuild, when the clients used to take a low height from `/status` and replay old trades.
- **Cost:** A gateway of 0.4.0 cannot resume such a cursor, and one of 0.3.3 lacks the call.
- **Test:** `the_current_cursor_of_a_fill_topic_neither_repeats_nor_skips_a_fill`, and one test of each client's first cursor and its failover after `fill_pruned`.
