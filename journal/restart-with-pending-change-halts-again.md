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
- **Second find:** Real outages double the limit too. After two of 23 s, the halt returned in 4 of 5 runs
  (earlier-outages-keep-stale-reports).
- **Second fix:** A validator that restarts with survivors neither proposes nor votes for an end of the epoch in the round of reports that
  was open then. Its blocks advance the ledger clock until the ledger discards those reports as old. A survivor does not know of the
  restart, and stops proposing the end once three such blocks have failed. Detecting outages from gaps between timestamps was rejected,
  because it cannot tell them from slow blocks.
- **Still open:** A last block that was notarized before the outage still ends the epoch, and the next epoch needs its own restart.
  `one_restart_resumes_a_chain_whose_notarized_block_ends_the_epoch` is an expected failure, and checks that the second restart works.
  Two fixes were rejected without being built, because each can fork the chain. With one survivor's finalize vote, the lost members may have finalized
  the block, so it cannot be dropped. They may then have voted in the next epoch, for whose other members the operators' count of survivors does not hold.
- **Cost:** One more round of reports, and about three nullified views after a restart.
- **Test:** Ledger `reports_from_before_an_outage_do_not_end_the_epoch` and `reports_in_slow_blocks_end_the_epoch_in_a_later_round`.
  Simulator `reports_from_before_a_third_outage_do_not_end_the_epoch`, which failed on 10 of 10 seeds and now passes on 50 of 50.
