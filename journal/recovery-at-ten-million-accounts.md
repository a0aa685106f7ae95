# Recovery with ten million accounts

## Problem

With 10 million accounts, 10,000 markets and `peak` at 150,000 actions/s, a killed matcher must vote within 45 s, a wiped one within 90 s, and a wiped validator within 30 s. Only [estimates](parallel-restore.md) existed.
With load time `L`, execution load `c`, snapshot age `A` and outage `D`, the floor is [`(L + c(A + D)) / (1 - c)`](matcher-restart.md).

## Three runs

`scripts/restart-benchmark --profile peak --rate 150000 --accounts 10000000 --markets 10000`, with 4 matchers, 4 validators and `bench` on one otherwise idle 32-core AMD EPYC virtual machine, without LTO. Each ran once, on another
host, so **the columns compare hosts as much as builds.** Faults came just before a checkpoint is stored or published, and lasted 10 s. The second and third runs passed their audits; the first had none.

| | 1: `936f8dee` | 2: the changes below, and one local snapshot | 3: also compression, and up to three local snapshots |
|---|--:|--:|--:|
| Disks | One for all | One for all | Three matchers in RAM |
| Time that the virtual CPUs waited for the host, s | 47 | 80 | 309 |
| `c` while catching up | 0.35 | 0.5 | 0.41 |
| Killed matcher: `A`; loaded; replayed; voting, s | 65; 6.1; 29.5; **53** | 49; 7.0; 34.3; **68** | 38; 5.5; 24.7; **about 52** |
| Wiped matcher: downloads; restores; voting, s | 23; 10.9; **69** | 29; 8.1; **94** | 15; 8.1; **71** |
| Wiped validator: download; restore; voting, s | 19.3; 4.3; **29.6** | 9.6; 2.2; **18.5** | 10.0; 1.8; **22.3** |

In run 3 the wipe came 42 s after the restart, when the killed matcher was 15 s behind and gaining 1.4 s a second, so its 52 s are extrapolated. In run 2 the load ended 12 s before the wiped matcher voted.

**A killed matcher misses 45 s in all three.** Its execution thread is 80 to 100% busy from the load to the vote, so `c` decides. `prefetch_group` alone takes a quarter of that thread. With `c = 0.35`, `L = 5.5` and one
local snapshot (`A = 46`), the formula gives 39 s; no run had both. The goal of 15 s needs `A` below 10 s and `c` below 0.25.

In run 2's first minute, 1,021,163 accounts sent their first action. None was refused, and from the 30th second on, the worst second's final p99 was 610 ms, during a local snapshot, against 90 to 125. Their funds were locked at genesis,
so this says nothing about a million new locks.

## Changes

| Change | Its gain |
|---|---|
| A peer that has refused the snapshot, or has never answered, no longer reserves the chunks that it is asked for; and a request has 128 chunks instead of 64 (`3afb3d10c`) | The validator's download, 19.3 s to 9.6 and 10.0. With a stride, most peers lack the snapshot. Each held the lowest missing range for 50 ms and was then given it again, until the window of 1,024 chunks was full. |
| Three threads read and check chunks ahead of the restore, and four sort the owner index (`09d7a4203`) | A validator's restore, 4.3 s to 2.2 and 1.8; a matcher's order log, 8.7 s to 5.9 and 5.5. The two were not timed apart. A start's peak memory rose by 25 MiB. |
| One local snapshot for a matcher that shares its disk (`e2cb9ba4b`) | `A` fell from 65 to 49 s. **Removed again** by `488b57245`, because [that disk was already the limit](snapshot-disk-load.md). |

## Three later runs

A large state now gets two local snapshots in an interval instead of one, which lowers the worst `A` from 44 to 34 s while the disk keeps up. That became affordable with [scans that yield to votes](snapshot-disk-load.md#yielding-to-votes).
With `c = 0.42`, which a profile of a catch-up gave, the formula yields 40 s instead of 48. That profile was flat after `prefetch_group`, so I did not try to lower `c`.

These builds also have [the leader's wait](checkpoint-publication.md) and [the file of owner keys](owner-keys-on-disk.md), so no run isolates one change.

| | 4: `520b7586`, 300 s | 5: the same | 6: `9d016ffa`, 180 s |
|---|--:|--:|--:|
| Machine | Idle, one disk, no IFMA | The same, on another host | A load average of 700, data in RAM |
| Time that the virtual CPUs waited for the host, s | 4,891 | 66 | |
| Refused | 33% | **0** | 3.6% |
| Audit | Passed | Not run | Not run |
| Killed matcher: loaded; replayed; voting, s | 7.4; 50; not within 106 | 5.6; 14.1; **27.9** | 5.8; 9.1; 22.0 |
| Wiped validator votes, s | 33.1 | **20.3** | |
| Wiped matcher | Installed after 82 s; not voting when the load ended | | |
| Validators' resident MiB at the end; peak | 967 to 1,092; 1,225 | 942 to 1,061; **1,096** | 833 to 845; 985 |
| Final p99 before the faults: median second; worst, ms | Misses | 98; 299 | 288; misses |

**Only run 5 is valid, and its kill was not the worst case.** A local snapshot had just been stored, so `A` was about 23 s. Later in that run, a congested disk stretched a scan to 40 s and suppressed the local snapshots. `A` then exceeds 60 s, and the
formula gives over 55. So 45 s holds only while the disk keeps up. A seventh run, of a wiped matcher, exhausted the shared machine's memory. **Nothing was built for the wiped matcher, and it has no new valid figure.**

**The worst second is still 3.1 times the median one, against a target of 2.** That second, the 6th, came while `bench` was still signing ahead; from the 18th to the fault, the worst was 174 ms. After the faults, the scans caused seconds of 350 to 712 ms.
The disk alternated: for 15 to 30 s it took 600 to 690 MB/s with syncs of 1 ms and a p99 of 85 ms, and then about 430 MB/s with syncs of 6 to 16 ms, although the scans had slowed to under half. The logs alone write 245 MB/s.
So eight nodes exceed that disk, and the second local snapshot adds to it. What would end the conflict between the two targets is an incremental snapshot: owner keys and retained records that the previous one already holds are about two thirds of its bytes.

Before these, three runs of 100 s were to compare yielding scans with the old ones. The host took 4 to 13 cores, each second's p99 followed that, and 9 to 30% of the actions were refused. **So the gain of yielding is not measured.** `bench` also signed ahead on
every core for the first 20 s of the load, for which the script now leaves time.

## Not built

- **Downloading the ledger once.** An order log snapshot embeds a ledger, half of its 2.2 GB, and a wiped matcher first downloads another. That costs 4 to 9 s of its 70. The two are of different heights, and a matcher trusts the order log's
  root only once its settlement chain is current.
- **Changing to a newer checkpoint during a replay.** By the formula, it lowers a killed matcher's worst case from 53 to 41 s. But a start replays its own disk before it has peers.
- **Local snapshots without the ledger,** which the followed chain would supply. They would be half as large, and unusable whenever the settlement snapshot is the newer.
- **Overlapping a history's verification with the next request.** A wiped matcher spent 3 to 11 s on the settlement blocks, with one thread checking their proofs. The same serial loop limits order log histories to about 65 MB/s, so on separate
  machines a matcher that fell behind at 270,000 actions/s did not return. It was [built later](history-pipelining.md).
