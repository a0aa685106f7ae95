# A large halt removed other markets' orders from the order history

- **Found by:** a model tester of the limits.
- **Symptom:** A halt of a market with 1.2 million resting orders made the gateway drop some seconds of blocks, on a RAM disk. 258 to 800 of another account's 3,000 acked orders were missing.
- **Cause:** The queue weighed a block by all its events, also the level events that the history ignores. The halt's block took every permit, and the next block started an overload.
- **Fix:** The queue holds only order events, weighs only placements, rejections and amends, and admits a block of any size while it is below its limit. See [the design entry](../order-history-repairs.md). The same run then had all 3,000 orders.
- **Cost:** One copy of each order event. A queue behind a slow disk can hold two to three times as many events as before.
- **Test:** `only_a_backlog_of_actions_makes_the_queue_drop_blocks`.
