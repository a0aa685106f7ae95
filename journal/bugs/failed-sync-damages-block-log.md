# A restart after a failed sync sealed blocks that were not on the disk

- **Found by:** not recorded. The fix came with that of [read errors](read-error-deletes-open-segment.md), and the test later.
- **Symptom:** Without the fix, an archive restarts after the repair, and after the next remount the audit reports that it lacks a block.
- **Cause:** The kernel caches the pages of a failed sync as clean ones. The start read the open segment from that cache, and sealed it.
- **Fix:** The start evicts the segment's pages first. Those that were not written are then zeros or unreadable, so the node fetches
  their blocks again.
- **Cost:** A start reads each open segment from the disk.
- **Test:** The reproduction `failed-sync-damages-block-log`, which failed all of 6 runs without the eviction.
