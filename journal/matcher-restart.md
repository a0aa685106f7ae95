# Where a matcher's restart spends its time

## Problem

A matcher that was killed for 10 s at 60,000 actions/s, with 2,000,000 accounts, voted again 25 s after its start on separate machines. It
counts against `f` until then. The limit is 10 s, and the goal 3 s.

`perf` of a development build of `3081e7f`, with 4 matchers on one machine and a kill after 20 s of `fill-heavy`, accounted for 17.6 s:

| Phase | Seconds | Thread |
|---|--:|---|
| Read the vote log | 0.6 | Main |
| Load two snapshots, and replay settlement | 4.6 | Replica. A third of it was the kernel zeroing new pages. |
| Decode and replay the order log | 5.4 | Replica |
| Connect, and catch up with settlement | About 1 | Several |
| Execute what it had missed | 6 | Execution, which was busy throughout |

Signatures were not the cause: a replay checks none, and the catch-up checks them on other threads. The engine needed about 0.22 s
for each second of the log. With that cost `c`, a load time `L`, a snapshot of age `A` and an outage `D`, a restart takes at least
`(L + c(A + D)) / (1 - c)`. A checkpoint starts every 60 s and is stored 16 s later, so `A` reaches 76 s.

## Options

| Option | Result |
|---|---|
| Load both snapshots at once, and replay each chain on its executor while the replica thread decodes (`52e6638`, chosen) | See below. |
| Local snapshots between checkpoints (`8037d56`, chosen) | They bound `A` at about 26 s under load, and write up to three more snapshots a minute. |
| Vote before executing | Not built. The node would vote within about 2 s, but could sign no receipt batch, so it would still count against `f` for fills. |
| Ask `f + 1` peers for a fresh snapshot | Not built. Their scan, the transfer and the load add up to an estimated 11 to 15 s, and burden the healthy members. |

No local snapshot is taken while a checkpoint awaits its publication. A node that restarted from a later snapshot could not compute
that root, and would withhold its vote.

## Result

`scripts/restart-benchmark --kill-at 28 70 --keep-strides`, with development builds on an idle 32-core machine without AVX-512 IFMA. The two
clusters ran at the same time on 16 cores each, with the same trace, three times. "Before" is `f4d985a` with both changes reverted, so both
have the faster engine, whose `c` was about 0.15. Seconds from the start:

| Killed at | | Replayed | Voting |
|---|---|---|---|
| 28 s | Before | 4.2, 4.3, 4.1 | 8.3, 7.9, 7.4 |
| | Parallel start | 3.2, 3.0, 3.0 | 7.1, 6.3, 6.5 |
| 70 s, just before a checkpoint is stored | Before | 15.1, 15.1, 14.0 | 21.9, 21.2, 19.8 |
| | Parallel start | 11.7, 10.8, 10.5 | 17.1, 15.7, 15.1 |

Both snapshots now load in 1.2 to 1.4 s. No request was refused or timed out.

I had meant these runs to include local snapshots. But `cluster init` had given the matchers a settlement stride for their shared disk, which
turns them off, and I noticed only from the replay times. The script now removes the strides. Local snapshots were then
measured on another machine, with the data in memory, one run after the other and a load average of 7 to 22:

| Killed at 70 s | Loaded | Replayed | Voting | Final p99 of the run |
|---|--:|--:|--:|--:|
| With strides, so no local snapshot; one run | 2.3 | 12.0 | 16.7 | 55 ms |
| With local snapshots; two runs | 2.8, 3.4 | 7.3, 7.3 | 10.9, 10.8 | 50, 74 ms |

The second of those runs also had a kill at 28 s, and voted after 6.7 s. A further run at a load average of 60 missed a third of its requests,
and does not count. **The worst case thus still misses the limit by a second,** and the cost of the extra writes on a real disk is not measured. A snapshot
with a minute of results takes twice as long to load, which the estimate had omitted.

The goal of 3 s is out of this design's reach: the load and the 10 s outage alone take that long.

## What it broke

Replayed commits now run up to 32 blocks ahead of their execution. The validator tracker kept only the proof of the last committed epoch end, and
so paired the first of two close handovers with the second's proof. The [simulator](simulator-findings.md) found it. A replay now waits for the
execution of an epoch's last block.

## A rotation's orders without an ack

Two rotations at 60,000 fills/s on separate machines had left 9% and 4% of the orders without an ack. The scenario now reports each error by
second. A cluster from the documented `cluster init` command, at 20,000 fills/s on a busy machine, left 1,498 of 1.6 million, all refused with
`AllowanceExceeded` while the backlog settled. The scenario's temporary clusters had 1,000 times the default allowance, but that one did not, and an
account above its allowance gets only spare capacity. The logs of the first two runs are gone, so that they had the same cause is an inference.

The scenario now sets that allowance itself. One run at 60,000 fills/s on the idle machine, with 4 + 4 matchers and 16 validators, acked all 1,352,669
orders through four rotations. Its backlog of 201,969 receipts settled in 2.1 s. That backlog built up in under 19 s, and so held fewer fills than the
1.8 million that took [12 s with 250 validators](payload-under-stress.md#a-backlog) at four per core. That case was not measured again.
