# `--renew` left a new generation without a schedule

- **Found by:** independent model testers (clients, money), as renew-lost-at-forced-closure and
  scheduled-cancel-lost-in-forced-rotation.
- **Symptom:** After a forced closure, orders outlived the process that should have protected them.
- **Cause:** A closure trusts no engine state, so it discards schedules, which no document said. The command renewed only by
  time.
- **Fix:** It also renews when it sees a new generation, and 250 ms after a failure. A failed write of its warning no longer
  aborts it.
  It polls for a closure every 20 ms. In 8 closures of a local cluster with 4 matchers, a gateway showed the schedule 0 to 5 ms after
  the new generation's first block. With a poll each second, that took 297 to 699 ms.
- **Cost:** Up to 50 status queries a second for each such process.
- **Open:** Another program's order can still precede the renewal, and rests if the process ends first
  (order-precedes-renewal-after-closure, an expected failure). A schedule cannot be signed ahead, since matchers refuse a future
  generation, and the new ones cannot trust the closed set's state. Closing the window needs schedules on the ledger.
- **Test:** `renews_a_schedule_and_stores_the_anchor_while_a_command_runs`, `polls_for_a_forced_closure_at_the_status_interval`.
