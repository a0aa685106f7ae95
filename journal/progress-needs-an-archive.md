# Two stalls that need an archive

The simulator found both. Neither loses data or answers wrongly, and neither was reproduced on real processes.

## The order log lacks settlement blocks that the validators have pruned

- **Symptom:** Every matcher is down for longer than the validators keep their blocks, and the settlement archives are down when the matchers return. The order log
  commits blocks again, but its ledger stays old until an archive returns, so the matchers take only cancels.
- **Cause:** The log embeds and executes every settlement block in order. Only the archives still hold the missing ones.
- **Why no fix is possible:** Either the log skips those blocks, or another node keeps them. Skipping changes how released rules execute a log block. A running matcher
  keeps them already. A validator would have to keep every block for as long as the matchers might return, so dead matchers would fill its disk and halt withdrawals.
  Any bound on that brings the stall back. A validator with enough disk can be an archive.
- **Test:** Simulator `the_order_log_embeds_pruned_settlement_blocks_without_an_archive` is an expected failure. It also checks that the log resumes with the archive.

## Every member lost a block to `EIO` before it had replayed it

- **Symptom:** The chain stays at that block after the errors have ended, until an archive returns or the members restart.
- **Cause:** The store unlists such a block. Only an archive reads it again, and only a start reads an open segment that an earlier start could not.
- **Why it stays:** No fix was attempted. Sealed blocks could be read again as on an archive. But a start's errors also hit the open segment, which has the newest
  blocks, and merging it into a log that is being appended to needs a new write path in the store. A restart does that merge safely.
- **Test:** Simulator `members_read_their_unlisted_blocks_again_without_an_archive` is an expected failure. It also checks that a restart resumes the chain.
