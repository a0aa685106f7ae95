# A withheld batch without a successor waits for its resend (open)

- **Found by:** a model's measurement of [bad-receipt isolation](bad-receipt-isolation.md).
- **Symptom:** If neither of its two senders reaches the leader, and no later batch does, a batch settles about 450 ms late.
- **Cause:** The leader pulls a batch only once it holds a later one.
- **Attempt:** A leader without the next batch asked a matcher for it every 50 ms. The test then passed on 30 of 30 seeds, against none.
  The new messages change every simulated schedule, and four other scripted tests failed. Three of them assume a particular schedule.
  In the fourth, `trading_resumes_once_matchers_that_started_with_a_wrong_clock_are_corrected`, a trade took 4.5 s instead of under 4 s.
  That happens on 4 of 200 seeds with the change and on 3 without it. Its cause is unknown; accepting the proposal of a leader that
  adopts the corrected clock first did not help. The change was therefore not merged.
- **Test:** Simulator `the_leader_pulls_a_withheld_batch_that_has_no_successor`, as an expected failure.
