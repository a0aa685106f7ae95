# Blocks that every member lost to `EIO` halted a chain

- **Found by:** the simulator's read errors. A model developer then repeated it on 8 real nodes whose open segments returned `EIO` at a start.
  Those stayed at height 0 after the errors had ended, archives included.
- **Symptom:** The chain stayed at the block until an archive returned or the members restarted. For an open segment, only a restart helped.
- **Cause:** The store unlists such a block. Only an archive read it again, and only a start read an `.unread` segment.
- **Fix:** Every node reads both again in a background job, and resumes its replay. The job copies an `.unread` segment as a start does, in insertions,
  so the store has no new write path. It skips pruned heights, and the durable end passes the insertions once no unsynced block precedes them.
  A reload of snapshots follows, because one may have been skipped for lack of its block. With this, the 8 nodes resumed, traded and passed the audit.
- **Review:** Two other models found it safe for pruning, first votes and seal shares. By their reading, a commit from a peer during the replay unlists
  the copied blocks above it until a restart, which matters only if no peer has those. And a power loss just after an `.unread` file is deleted can lose a block that a peer had just supplied.
- **Cost:** Permanent damage is read again, with a warning: every 5 s while the chain is stalled, and otherwise at intervals that double up to 640 s.
- **Test:** Simulator `members_read_their_unlisted_blocks_again_without_an_archive`, `members_read_their_open_segments_again_without_an_archive` and
  `members_load_a_listed_snapshot_once_its_block_is_readable`; storage `a_running_node_recovers_an_open_segment_that_was_unreadable`. The simulated disk
  no longer lists blocks again by itself when its errors end.
