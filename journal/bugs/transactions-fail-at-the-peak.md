# 5,000 transactions a second failed without a fault

- **Found by:** the project's own runs with 1,000 validators. A model's design review named the pacer.
- **Symptom:** 5% to 12% of the transfers ended with `Unavailable` or a timeout.
- **Cause:** The pacer ignored the block limit, and the leader's pool of 8,192 also held the transactions of unfinished blocks. The chain carried little more than it was offered, so no backlog drained.
- **Fix:** Partial. [The interval follows the transactions' rate, and the SDK's window grows faster](../transaction-headroom.md). A larger pool was removed again, and a stall still fails some.
- **Cost:** About eight blocks a second instead of six at that rate.
- **Test:** `transactions_shorten_a_long_interval_until_a_block_has_room`, and `the_window_doubles_with_each_round_trip_until_the_first_refusal`. `a_leader_drops_no_transfer_of_a_stall_and_drains_them_within_its_length` is expected to fail.
