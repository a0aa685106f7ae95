# Obsolete readiness reports handed the chain to a set that was gone

- **Found by:** an independent model tester (operator), as stale-readiness-halts-chain.
- **Symptom:** Two members reported, then stopped or replaced their disks. A third report ended the epoch, and no block followed.
- **Cause:** A report never expired, and could not be replaced.
- **Fix:** Under rules version 3, the block that would end the epoch discards all reports instead if the first is old. The next
  round signs another nonce, so nobody can replay the report of a stopped member. Expiry of each report by itself was rejected: a
  change can be pending for days, and 1,000 members would report throughout. Version 2 cannot change; its operators schedule the
  change again.
- **Cost:** A change whose members start more than 10 s apart takes one more round of reports. A member that stops within that
  time still counts.
- **Test:** Ledger `old_reports_do_not_end_the_epoch_and_cannot_be_replayed`.
