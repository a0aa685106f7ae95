# One isolated validator ended the wait after a matcher stall

- **Found by:** a model developer, in a simulated test for [another fix](slow-syncs-refuse-orders.md).
- **Symptom:** The matchers stalled for 20 s, cut off together with one of four validators. The others became reachable 3 s after the stall. On 18 of 40 seeds,
  orders executed before then, on a ledger that was 20 s old. A key that was revoked meanwhile could have traded.
- **Cause:** Any validator's answer shortened [the wait of 5 s](revoked-key-trades-after-matcher-pause.md) to 2 s, even with a tip as old as the matcher's.
- **Fix:** That takes answers from f + 1 validators, of which one is in every quorum.
- **First attempt:** It required at most 4 answers, as a sample. But only reachable validators answer. On a real cluster, a model tester isolated 10 of 31, and 20 of 20
  orders of a revoked key settled (revoked-key-trades-beside-isolated-minority).
- **Regression:** With three of four validators down, a stall of 6.5 s then let cancel-alls expire [behind a held order](open-copy-blocks-cancels.md)
  (cancel-all-expires-beside-one-validator). One answer is therefore still enough if the log had advanced for 5 s without a settlement block before the stall,
  since the matchers [traded on that ledger](tier-partition-refuses-orders.md) anyway.
- **Cost:** Unless a recent settlement block arrives, orders resume 5 s instead of 2 s after a stall while at most f validators answer, and such cancel-alls can expire.
  A restart forgets that the validators were down: with three of four down, orders resumed 10.5 s instead of 7.3 s after two matchers had restarted, and 8 of 8 cancel-alls
  expired (cancel-all-expires-after-matcher-restart, from a model tester). The wait stays, because a revoked key that trades is worse.
  Requests leave one at a time, so a large committee always takes the 5 s then.
- **Tests:** Simulator `no_order_executes_after_a_stall_in_which_only_an_isolated_validator_answered`,
  `no_order_executes_after_a_stall_in_which_only_f_of_31_validators_answered` and `one_validators_answer_ends_the_wait_if_the_others_were_down_before_the_stall`.
