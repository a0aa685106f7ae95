# A withheld batch without a successor waited for its resend

- **Found by:** a model's measurement of [bad-receipt isolation](../bad-receipt-isolation.md).
- **Symptom:** If neither of its two senders reached the leader, and no later batch did, a batch settled about 450 ms late.
- **Cause:** The leader pulled a batch only once it held a later one.
- **Fix:** A leader without the next batch asks one matcher for it and its successors every 50 ms.
- **First attempt:** The same change moved every simulated schedule, and scripted tests failed. They had found
  [a split vote](split-vote-after-clock-correction.md), [a needless resend](no-resend-while-validator-clocks-lag.md), and
  [a wrong assumption in two tests](revoked-key-trades-after-matcher-stall.md).
- **A regression:** At first the leader asked for one batch. Each one that settled restarted the matchers' resend timeout, so a backlog settled
  one batch a block. In the `refund` scenario, every raced receipt then expired, in 3 of 4 runs. A matcher now sends a backlog of up to 32 batches
  whole, and leaves a longer one to the resend.
- **Cost:** An idle leader sends 20 small requests a second, which get no response. A withheld batch still waits 50 ms for each
  matcher that is asked.
- **Test:** Simulator `the_leader_pulls_a_withheld_batch_that_has_no_successor` and `a_backlog_without_a_successor_settles_in_a_few_blocks`.
