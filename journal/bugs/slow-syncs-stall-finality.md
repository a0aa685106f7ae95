# A sudden slowdown stalled finality although a quorum was connected

- **Found by:** a model tester, once: 10.4 s under packet loss and slow syncs. The simulator then gave 8 to 12 s when every sync took 1 s.
- **Cause:** Voters timed out while their own votes waited for the disk. Each failed view took seconds, and raised the timeout by only half.
- **Fix:** The timer waits for the node's own votes, and [follows the last round at once](../sudden-slowdowns.md). The tester's run was not repeated.
- **Cost:** A member with a slow disk nullifies later, by up to a sync and a view timeout.
- **Tests:** Consensus `slow_syncs_at_every_member_cost_no_view` and `the_vote_timer_follows_a_sudden_latency`.
