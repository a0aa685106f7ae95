# A test of the order-level feed raced with that feed's start

- **Found by:** a model's run of the gateway's tests on a busy machine. It failed in 2 of 2 runs there, and in none of 20 alone.
- **Symptom:** `a_missed_block_gives_a_new_snapshot_of_the_orders` read a second snapshot without the order.
- **Cause:** By reading: the feed's first block resets its subscriptions, and the harness waits only for the index. A late reset gave an extra empty snapshot, which is a right answer.
- **Fix:** The test first waits for another order's message, which cannot precede that reset.
- **Cost:** None.
- **Test:** The same one, with its assertion unchanged.
