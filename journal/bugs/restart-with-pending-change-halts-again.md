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
- **Limit:** A last block that was notarized before the outage still ends the epoch, and the next epoch needs its own restart.
  `a_restart_does_not_extend_to_the_epoch_after_its_notarized_last_block` checks that the first one stops there, and that the second works.
  Two fixes were rejected without being built, because each can fork the chain. With one survivor's finalize vote, the lost members may have finalized
  the block, so it cannot be dropped. They may then have voted in the next epoch, for whose other members the operators' count of survivors does not hold.
  No node can decide that by itself. Compare two histories: in one, nobody has voted in the next epoch; in the other, the lost members and members that have since been wiped have
  finalized a block there, which one slow member holds. The nodes that answer have the same disks in both, so a rule that resumes in the first also resumes in the second, and forks.
  Only the operators' statement about that set's survivors tells them apart, and the second restart is that statement. It takes more than f lost disks, which is outside the fault model.
- **Cost:** One more round of reports, and about three nullified views after a restart.
- **Test:** Ledger `reports_from_before_an_outage_do_not_end_the_epoch` and `reports_in_slow_blocks_end_the_epoch_in_a_later_round`.
  Simulator `reports_from_before_a_third_outage_do_not_end_the_epoch`, which failed on 10 of 10 seeds and now passes on 50 of 50.
