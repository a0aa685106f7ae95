# `--renew` left a new generation without a schedule

- **Found by:** independent model testers (clients, money), as renew-lost-at-forced-closure and
  scheduled-cancel-lost-in-forced-rotation.
- **Symptom:** After a forced closure, orders outlived the process that should have protected them.
- **Cause:** A closure trusts no engine state, so it discards schedules, which no document said. The command renewed only by
  time.
- **Fix:** It also renews when it sees a new generation, and 250 ms after a failure. A failed write of its warning no longer
  aborts it.
- **Cost:** The client polls for a closure each second, so a gap of that length remains.
- **Test:** `renews_a_schedule_and_stores_the_anchor_while_a_command_runs`.
