# After a lost disk, an archive replayed its whole history store

- **Found by:** an independent model tester, in 10 of 10 starts after a lost disk or a restore.
- **Symptom:** The archive executed every stored block before it voted, which took up to 22 s for seven minutes of trading.
- **Cause:** The first listing added every object to the catalog, and a node replays all the blocks that it holds after its snapshot.
- **Fix:** A listing defers each object that ends over 4,096 blocks above the newest local snapshot. The node therefore syncs like any
  other, and the next snapshot starts another listing.
- **Second fix:** The replay's own snapshots raised that limit (replay-advances-adoption-limit, from a model tester). Only a snapshot above it does now.
- **Third fix:** A running node replayed the adopted store in one call, and handled no input meanwhile, not even a peer's snapshot. It now replays 256 blocks per poll.
  That was reproduced on a replica with an in-memory store, not on a cluster: `a_running_node_replays_a_long_history_in_several_polls`.
- **Rejected:** Never replaying moved blocks. If no peer has a snapshot, they are the only way back to the state.
- **Cost:** Without a snapshot, the deferral lasts five minutes. The node can then replay the store, at the latest at its next start.
- **Test:** `adopts_a_long_history_only_after_a_snapshot`, `adopts_a_long_history_if_no_snapshot_arrives`,
  `a_snapshot_of_replayed_blocks_lets_no_further_object_be_adopted`.
