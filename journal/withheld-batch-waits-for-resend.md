# A withheld batch without a successor waited for its resend

- **Found by:** a model's measurement of [bad-receipt isolation](bad-receipt-isolation.md).
- **Symptom:** If neither of its two senders reached the leader, and no later batch did, a batch settled about 450 ms late.
- **Cause:** The leader pulled a batch only once it held a later one.
- **Fix:** A leader without the next batch asks one matcher for it every 50 ms.
- **First attempt:** The same change moved every simulated schedule, and scripted tests failed. They had found
  [a split vote](split-vote-after-clock-correction.md), [a needless resend](no-resend-while-validator-clocks-lag.md), and
  [a wrong assumption in two tests](revoked-key-trades-after-matcher-stall.md).
- **Cost:** An idle leader sends 20 small requests a second, which get no response. A withheld batch still waits 50 ms for each
  matcher that is asked.
- **Test:** Simulator `the_leader_pulls_a_withheld_batch_that_has_no_successor`, which passes on 200 of 200 seeds.
