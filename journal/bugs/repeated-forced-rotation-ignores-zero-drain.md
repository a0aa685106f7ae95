# A repeated forced rotation ignored its drain period

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After an interrupted `rotate-matchers --force`, a run with `--drain-period-ms 0` exited with 0. A fill of the old set settled 8 s after it had started.
- **Cause:** The record of a rotation had no drain period, and the command silently skipped the closure of an epoch that was not active.
- **Fix:** The record holds the period, and is written before the closure. The command fails if an epoch drains under another or an unknown period, or if the recorded rotation completed under another. The ledger still cannot shorten a drain: that would be a new governance operation.
- **Cost:** After a closure by proposal, the command must omit `--force` during the drain.
- **Test:** `a_forced_rotation_refuses_a_drain_period_that_cannot_apply`, `a_forced_rotation_does_not_report_one_with_another_drain_period_as_its_success`.
