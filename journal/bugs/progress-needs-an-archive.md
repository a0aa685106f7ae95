# The order log lacks settlement blocks that the validators have pruned

The simulator found it. It neither loses data nor answers wrongly, and was not reproduced on real processes.

- **Symptom:** Every matcher is down for longer than the validators keep their blocks, and the settlement archives are down when the matchers return. The order log
  commits blocks again, but its ledger stays old until an archive returns, so the matchers take only cancels.
- **Cause:** The log embeds and executes every settlement block in order. Only the archives still hold the missing ones.
- **Why no fix is possible:** Either the log skips those blocks, or another node keeps them. Skipping changes how released rules execute a log block. A running matcher
  keeps them already. A validator would have to keep every block for as long as the matchers might return, so dead matchers would fill its disk and halt withdrawals.
  Any bound on that brings the stall back. A validator with enough disk can be an archive.
- **Test:** Simulator `the_order_log_embeds_pruned_settlement_blocks_without_an_archive` is an expected failure. It also checks that the log resumes with the archive.

## The fix in rules version 4

That argument missed two things. The [lease](../ledger-lease.md) makes even an idle log issue batches, and a batch's deadline is the clock of the log's ledger plus
`receipt_ttl_us`. So a validator learns how far the log has embedded, with no new message, and keeps only the blocks above that: normally a second's worth. And the bound on the disk
need not be a time: a validator prunes as before while its disk space is low, or once governance has closed the epoch.

Keeping blocks from genesis on was wrong. A network of validators alone never pruned, so it now starts with the first settled batch.

The stall remains under older rules, after low disk space, and if every holder is replaced during the outage. The test is now
`the_order_log_embeds_the_settlement_blocks_of_its_outage_without_an_archive`. Every seed checks each pruning, and catches the planted bug `prune-unembedded-blocks`.
