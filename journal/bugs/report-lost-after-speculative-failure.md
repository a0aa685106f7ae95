# Voters refused an honest leader that had dropped a report

- **Found by:** the simulator's `no_block_of_an_honest_leader_is_refused_for_slow_voters_or_a_stall`, when a change of the timers moved its schedule.
- **Symptom:** After a partition, voters on the leader's own side refused its second block for omitting an overdue transaction.
- **Cause:** The report arrived while the leader held that transaction in a speculative block. It kept such a report only if the transaction had succeeded, but a failure uses the nonce too. The block was then reverted.
- **Fix:** It also keeps the report after a failure, if the signature is valid.
- **Cost:** One signature check, which the report's budget already covers.
- **Test:** Replica `a_report_that_arrives_after_its_speculative_failure_outlasts_the_reversion`.
