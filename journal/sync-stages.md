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
