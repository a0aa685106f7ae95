# A node that lost its snapshot discarded unarchived blocks

- **Found by:** an independent model tester (recovery), as damaged-snapshot-discards-unarchived-blocks.
- **Symptom:** A matcher with a damaged snapshot committed block 1 again, and deleted about 1,300 later blocks that an archive lacked.
- **Cause:** An append discards the blocks above it, and only archives avoided that. The simulator checked pruning, but not appends.
- **Fix:** No node appends below its stored blocks, except in place of a different block. A first attempt also wrote the refetched
  blocks in the background; it was dropped, because such a write could follow a later append and override it. The simulator now
  refuses any append that discards a durable block.
- **Cost:** A node that is no archive does not store a refetched block below its last one.
- **Test:** Simulator `a_matcher_without_snapshots_discards_no_block_above_a_gap`.
