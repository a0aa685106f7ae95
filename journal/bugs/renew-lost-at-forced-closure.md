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

## Why no client can close the window

Take two runs. In one, `--renew` sets a schedule, and its machine fails together with the matchers. In the other, the account never had a schedule.
In both, governance closes the epoch, and a program on another machine sends the same `gtc` order. The order must be cancelled in the first run, and
rest in the second. But the schedule existed only in the closed order log, and a forced closure must work without that. The new matchers and the other
program see the same ledger and the same request in both runs, so they do the same.

| Considered | Why it fails |
|---|---|
| Sign a schedule for the next generation ahead | A request lives 60 s. Nobody who survives holds it, and the next set is not known yet. |
| Record the schedule in a file that `order place` reads | It would pass the reproduction, but covers no other machine or client. |
| Copy schedules from the closed log | No copy need exist, and a compromised set could cancel any account's new orders. |

A fix must put the schedule on the ledger, which is a new rules version. Until then, the program that places orders can put a
`schedule_cancel_all` action in the same request, or give each order an expiry.

Fixed since for rules version 4: with the owner key, `--renew` also sets `SetCancelAfterClosure` on the ledger.
