# The stages of a sync

## Problem

The synchronizer's state was an `Option<Download>` with the flags `is_stalled`, `is_restoring` and `is_replay_paused`. Eight places had to remember that a restoring
download may not be polled, replaced or abandoned. The catch-up compared four time fields with their durations at each use.

## Decision

`SyncStage` is `Replaying`, `Downloading` or `Restoring`, and has one method for each transition. `Restoring` holds only the checkpoint, so no code can request a chunk for it.
A download is `AwaitingManifest`, `Receiving` or `Stalled`. The catch-up's four deadlines are named timers in a `TimerTable`.

The simulator's trace hash over seeds 0 to 59 was `c156a9a40e7e0746` both before and after commit `b3d8cb4b`, so the nodes sent the same frames at the same times.

## What stayed, and why

None of these was built.

- **One table for the whole synchronizer.** The subscription and the download each have one deadline, and the download's must end with it. A shared table would be a parameter of
  a dozen methods, and each transition would have to stop the right timers.
- **The download's last progress as a timer.** Its timeout changes with the measured latency, so the start time is the state, not a deadline.
- **A stage for the bulk transfer, or for a paused replay.** Each holds or not independently of a download's stage, so the enum would be their product.

## Details moved from the manual

[`docs/replica.md`](../docs/replica.md) gives the model. These are the details at the time of the move.

### Checkpoints and state sync

Every node hashes every checkpoint, but one with a [`snapshot_stride`](../docs/configuration.md#settlement-and-order_log) of N
stores only every Nth. Unless a stride is configured, a member that is not an archive uses 2 in a committee of at least 50,
3 from 75, and 4 from 100. Its index in the committee selects which checkpoints it stores.

A restart replays every block after the newest snapshot. So a matcher or a gateway also stores *local snapshots* of a busy order
log, which no block publishes: up to three between one publication and the next checkpoint with the default interval, each after at
least a quarter of the interval and 64 MiB of payloads. A state of 2 GB gets one. It keeps the newest. A node with a stride on either chain stores none.

After a forced closure, the order log restarts with empty books. Each matcher stores that first state at full speed, whatever
its stride, and votes only afterwards. The first block publishes its root without the delay.
Settlement checkpoints pause from the new set's activation to its first batch, so that no snapshot skips that state. Between the closure and
the activation, they start at multiples of the interval, if a quorum of validators runs a release after 0.3.0.

In a *state sync*, a node downloads the published snapshot from four peers at a time, checks each chunk against the root, and
writes it to disk. A validator frees its old ledger before it loads the new one. An archive afterwards fetches the blocks that it skipped.

| Situation | What the node does |
|---|---|
| It is more than 90 s behind, or a peer has deleted its next block | It starts a state sync. An archive replays up to five minutes instead. |
| Its replay commits nothing for 5 s, although peers answer with later tips | It starts a state sync, also as an archive and on a halted chain. |
| No peer has supplied the snapshot yet, or none has sent a chunk for 5 s, or the chunks' rate needs over 90 s for the snapshot | It replays blocks meanwhile. |
| Its download has stalled: for 5 s, or up to 64 s if requests time out | It changes to any newer checkpoint. If neither that nor the replay helps, it tries the earlier checkpoints. A matcher or a gateway also asks the active matchers. |
| Its link is slow | It limits each response with blocks or chunks to what the link delivers in 3 s, from 16 KiB to 2 MiB. Its timeouts follow the latency, and late responses count. A peer keeps up to two superseded snapshots while they are read, each for at most 15 minutes. |
| A long download has left it behind again | It replays, unless it loses a further 90 s. If a peer has deleted its next block, it searches for that block as long as the download took, at most 5 s. |

A voting matcher prunes no settlement block that its order log has yet to include. From rules version 4, neither does a validator
with enough disk space; the deadlines of settled batches show it how far the log is. A matcher whose state sync skipped such a block
verifies the copy in the leader's proposal.

A retired matcher set could sign a false root. So a node accepts an order log snapshot only if the active set, or the
block that the last seal names, published it, and only while its own settlement chain is up to date.
