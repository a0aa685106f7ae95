# A validator with slow scans never pruned its blocks

- **Found by:** the project's `replay` scenario with 1,000 validators, at 60,000 fills/s and a checkpoint every 15 s. A model found the cause by reading the code.
- **Symptom:** Four minutes after a restart, three validators of one slow machine still held block 1. Such a node fills its disk, and keeps each old snapshot too.
- **Cause:** A pruning round, about every 5 s, asked only whether the node stored the checkpoint that its newest header publishes. A scan that ended after the next publication, or after the last round before it, never counted. For the same reason its root was never compared, and since late scans that only hash are cancelled, such a node never checked its state at all. The machine's logs show stalls of execution but no scan times, so the link to those three validators is an inference.
- **Fix:** A node remembers the published roots from its newest stored checkpoint on. It prunes below the newest one that it stores with that root, and compares each finished scan with its own publication.
- **Cost:** None measured. The node keeps one digest for each checkpoint since the last that it stored.
- **Test:** `a_snapshot_that_is_stored_after_the_next_publication_allows_pruning` and `a_snapshot_that_is_stored_after_the_next_publication_is_compared_with_its_own`.
