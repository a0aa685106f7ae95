# The order log deadlocked without a settlement archive

- **Found by:** an independent model tester (recovery), as order-log-deadlocks-without-settlement-archive.
- **Symptom:** After two of four matchers returned from an outage, all four voted, but no block became final.
- **Cause:** The returning matchers had skipped settlement blocks by state sync, and dropped the copies in proposals as already committed.
  The others refused proposals without them. Matchers also pruned such blocks, and never read them from their own disks. The simulator
  restarts every archive before it checks liveness.
- **Fix:** A matcher verifies a proposed block at a committed height, within its epoch's heights. That bound now also applies to old
  blocks from a peer's history. A voter keeps the blocks that its log lacks, and reads them locally first.
- **Cost:** One pairing on the replica's thread for each such block. While the order log is halted, its voters prune no settlement block.
- **Test:** Simulator `matchers_accept_proposed_settlement_blocks_that_their_state_sync_skipped` and
  `matchers_keep_and_read_the_settlement_blocks_that_their_log_lacks`.
