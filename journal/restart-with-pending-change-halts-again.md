# A restart with a pending validator change halted again

- **Found by:** a model tester, in a random sequence of procedures.
- **Symptom:** Two members reported for a change and lost their disks. The first block after the restart with survivors ended the epoch
  on those reports, and the new set had no quorum.
- **Cause:** Reports aged by the ledger clock, which pauses in an outage.
- **Fix:** Under rules version 3, an outage longer than the reports' lifetime discards them. Ageing them by block timestamps was
  rejected, because a chain with slow blocks could then never collect enough reports.
- **First attempt:** With a fixed limit, a model tester showed that no change completes with
  blocks 12 s apart (slow-blocks-prevent-validator-change). Sparing the newest block's reports did not help, because reports
  span blocks. The limit now doubles in each round.
- **Still open:** Real outages double the limit too. After two of 23 s, the halt returned in 4 of 5 runs
  (earlier-outages-keep-stale-reports). Expected failure: `reports_from_before_a_third_outage_do_not_end_the_epoch`.
- **Cost:** One more round of reports.
- **Test:** Ledger `reports_from_before_an_outage_do_not_end_the_epoch` and `reports_in_slow_blocks_end_the_epoch_in_a_later_round`.
