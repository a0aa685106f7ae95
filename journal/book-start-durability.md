# The state at a book start must survive a restart

## Problem

After a forced closure, the order log restarts from the ledger after one exact settlement block. A matcher kept that state in memory,
and treated it as an ordinary checkpoint: paced over 16 s, and only hashed if its `snapshot_stride` skipped it. Settlement checkpoints
resume with the generation's first batch. So a matcher could store a later ledger, delete the earlier one, restart, and be unable to
rebuild its books. Simulator seeds 1110008098 and 1110019168 did that to more than `f` members at `dcd1ecd`, and trading never resumed.

The traces showed two more defects than the one that I had inferred from the code:

- In the first seed, the stuck members had reported that they durably held the state for a handover. That test looked only at the last block.
- In the second, two members and the archive did hold a published snapshot. Each had restarted exactly at a snapshot's block, and such a
  node served no tip, so nobody learned which snapshot to download.

## Options

| Option | Result |
|---|---|
| Keep the earlier settlement snapshot and blocks until the order log has a snapshot | It does not help a node that downloads a later ledger, and it couples the two chains' pruning. |
| Never skip a book start, as on an archive | A wiped matcher would replay settlement from the genesis. |
| Store the state before voting (chosen) | Trading resumes one unpaced snapshot write later. |

A checkpoint is now stored at full speed whenever the node has no snapshot of that generation. A matcher votes, reports for a
handover or signs a seal only with one.

That alone leaves a window. `f` honest members may miss the start, the first batch may settle before `checkpoint_delay_us` has passed, and
`f` Byzantine members may then stop voting. The honest members that are needed have no published snapshot to download, and no block can publish one. So the
first block after a book start must publish its root, which every voter now has. No node of release 0.1.0 votes on such a block,
because that release shares no wire version with later ones.

A node that starts at its snapshot's block now reads that block from its log, and serves it as its tip.
