# One isolated validator ended the wait after a matcher stall

- **Found by:** a model developer, in a simulated test for [another fix](slow-syncs-refuse-orders.md). It was not run on a real cluster.
- **Symptom:** The matchers stalled for 20 s, cut off together with one of four validators. The others became reachable 3 s after the stall. On 18 of 40 seeds,
  orders executed before then, on a ledger that was 20 s old. A key that was revoked meanwhile could have traded.
- **Cause:** Any validator's answer shortened [the wait of 5 s](revoked-key-trades-after-matcher-pause.md) to 2 s, even with a tip as old as the matcher's.
- **Fix:** That takes answers from f + 1 validators, of which one is in every quorum. Requests leave one at a time, so the count is at most 4. Above 12 validators
  it is therefore a random sample, which each matcher draws for itself.
- **Cost:** While fewer validators are reachable, orders resume 5 s after a stall, as they do with none.
- **Test:** Simulator `no_order_executes_after_a_stall_in_which_only_an_isolated_validator_answered`.
