# Trading resumed a view timeout after the matchers' clocks were corrected

- **Found by:** a model that ran `trading_resumes_once_matchers_that_started_with_a_wrong_clock_are_corrected` on 200 seeds.
- **Symptom:** On 2 to 4 of them, the first trade after the correction took up to 6.5 s.
- **Cause:** The next settlement block confirms a corrected clock. The leader committed it first and proposed at once. Two voters got the
  proposal just before that commit, and refused its timestamp as lagging. Neither side had a quorum, and the view timeout had grown to 8 s
  while the log was held.
- **Fix:** A voter leaves such a proposal pending while its system clock agrees with it, and judges it again once the step is confirmed.
  It still accepts no timestamp by an unconfirmed clock.
- **Cost:** During an unconfirmed backward step, a voter waits for its timeout instead of refusing a lagging proposal.
- **Test:** `a_lagging_proposal_is_pending_while_the_system_clock_agrees_with_it`. The simulator's test passes on 200 of 200 seeds.
