# An admitted order fails for good if the lease ends on its way

- **Found by:** a model's run of the `replay` scenario with 1,000 validators on one machine, [whose cause was only guessed](../final-regressions.md).
- **Symptom:** After a restart of all nodes, the first order was acked with the result `SettlementBacklog`. No client retries an ack.
- **Wrong guess:** The recorded one was that the restart outlasted the lease, and that this is the documented refusal. A trace of every answer to that order, with 200 validators on six busy cores, showed otherwise:
  the matchers refused it for 11 s, the SDK retried, and it filled. A refusal at admission is harmless.
- **Cause:** Admission compared the lease with the time of arrival, and execution compares it with the block's timestamp. The matchers start sooner than 1,000 validators, so they trade for the rest of the old lease, while
  the starting validators starve them: in that trace the order log stalled for 1 to 5 s at a time. An order that is admitted before the lease's end and proposed after it fails. So did the last orders before the end in every outage of the validators.
- **Reproduction:** 4 matchers and 4 validators. Kill all; start the matchers and two validators after 3 s; pause two matchers and those validators 3.5 s later, and start the others; resume the matchers after 5 s and the validators 2 s
  later. `replay` failed with the same error in 4 of 4 runs. If the validators are not paused, it passes, because they renew the lease before the order is proposed. The failure with 1,000 validators was not traced itself.
- **Fix:** Admission closes one renewal interval (1 s) before the lease ends. While the lease is over, a leader leaves out a batch with orders that it had before the log passed the lease's end, and proposes it after the renewal. The batch's
  matcher gives it up after 1 s, as for a stale ledger, so cancels do not stay behind it. A batch that is offered later still enters the log: it is a requote, or a client wants a failure on record. The reproduction then passed in 4 of 4 runs.
- **Failed attempt:** The first version held the batches that had arrived before the lease's end by the leader's clock. It passed a simulated stall of the disks, and failed the reproduction in 4 of 4 runs: a paused leader reads the batch
  from its socket only afterwards. The first block beyond the lease is a later event than any such read.
- **Cost:** Matchers take new orders for 9 s without settlement instead of 10. A held order can execute as late as its `expires_at`, where it used to fail. No rule of execution or voting changed, so the fix applies under rules version 4 too.
- **Still possible:** A batch that one slow link delivers over a second late, while the log runs and the lease ends.
- **Tests:** `an_order_that_a_stall_delays_beyond_the_lease_executes_after_the_renewal` and `no_order_is_admitted_so_late_that_it_misses_the_lease`, in the simulator.
