# Why a member does not vote

## Problem

A validator without its key followed the chain, answered 200 on `/health`, and raised no alert, although it counted against f. A new network on empty data directories made no block and
logged no warning. Only `is_voting` showed either, and no alert could use it, because a standby, a retired member and a gateway report 0 too.

## Decision

The replica knows both whether it is a member and what stops it, so it reports one `VotingObstacle`. The node shows that value in `/health`, the log and the metric that the alert reads.

Rejected without a build:

- **503 on `/health`.** Load balancers route clients by it, and a member that does not vote still serves them correctly.
- **A field of `NodeStatus`.** That would change a wire format that released clients decode.
- **A special case for a new network.** A node cannot tell an empty directory of a new network from a lost disk, which is why it may not vote. It names the incomplete vote log, and both explanations.

Every start passes through an obstacle, so the log waits 5 s and the alert a minute. `process_start_time_seconds` and `BexleyNodeRestarting` cover a node that exits before either.
