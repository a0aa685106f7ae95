# A checkpoint's root waits for a quorum

## Problem

A checkpoint's seconds had a final p99 of [8 to 14 times the median second's](snapshot-disk-load.md#result), against a target of 2. Earlier entries blamed page faults, deletions and the disk, from averages over whole runs.

## Finding the mechanisms

I sampled each thread's running time, its wait for a core and its page faults, with the nodes' metrics and the disk's counters, once a second. `a0badca9` ran `peak` at 150,000 actions/s with 10 million accounts, on 4 matchers and
4 validators. Compilers at a low priority filled the rest of the 32 cores, and each row is part of one run.

| Seconds | Final p99 of a second, ms | What else happened |
|---|--:|---|
| RAM disk, no scan | 57 to 81 | |
| RAM disk, the first checkpoint's capture and scan | 59 to 95 | The execution thread ran 0.42 s a second instead of 0.36. It had at most two page faults a second. |
| RAM disk, the second checkpoint, while other work took every core | 93 to 158 | The background threads got 15 ms a second. |
| **The 8 s in which those late scans ended** | **279 to 692** | **7 skipped views,** the only ones of the run |
| One disk, a checkpoint at 460 to 620 MB/s, with syncs of 0.8 to 1.4 ms | 57 to 69 | |
| The same disk, a local snapshot at 450 MB/s, with syncs of 4 to 8 ms | 88 to 172 | |

**Wrong guess: the capture, the overlays or the hashing.** With a free core and a disk that keeps up, none of them shows. Two things do: [a disk that does not keep up](snapshot-disk-load.md#yielding-to-votes), and a late scan.

After `checkpoint_delay_us`, the first leader that has the root publishes it. A voter without the root withholds its vote. So if more than `f` scans are late, the view times out, and so does that of each later leader with the root.
The scan has the lowest priority, so this happens exactly when the machines are busy, and costs whole view timeouts.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Raise a late scan's priority | It takes the core from execution when none is free. An unprivileged thread also cannot lower its nice value again. |
| A longer delay | It lengthens every state sync's replay, and only moves the threshold. |
| A leader backs off after a failed publication | Each attempt still costs a view, and a leader does not know why a view failed. |
| Vote on `f + 1` signed roots | A new voting rule, for a problem of timing |
| Late members say so | No message in the usual case, but a paused or restarting member says nothing. |
| **Members that have the root say so** (`207b98ff1`) | One message to each neighbor per checkpoint, repeated each second once the root is overdue |

The leader publishes once at most a third of its neighbors lack the root. In a mesh that is exactly a quorum. In a grid, the row and the column are a sample, which spares 1,000 validators a route to each leader.
After three delays it publishes anyway, so lost reports cannot stop the pruning. No vote depends on a report: a false one causes at worst the old behavior. Older releases cannot decode the message, so it starts with rules version 4.

## Result

In `a_leader_publishes_a_root_only_after_a_quorum_has_scanned`, two of four scans are 4 and 8 s late, on either chain. No view is skipped, and the root follows the first of them.
Without the wait, its first case skips 18 views.

## The sample was wrong

With 1,000 validators in five regions and Frankfurt cut off, [settlement stalled for 5.7 and 11 s](bugs/checkpoint-stalls-settlement-without-a-region.md). The design above had three faults. A row lies in one region, so
the sample hardly shows a lost one. A report never expired, so a stopped member still counted. And after three delays every leader published anyway, so a scan that was slow enough stopped the chain.

| Option | Verdict |
|---|---|
| Give a node its root before it stores the snapshot | Not built. It ends the measured case, a slow sync, but not a starved scan. A published checkpoint would also have fewer copies. |
| Vote on `f + 1` signed roots | Not built. Only this also withstands a lying member, but it changes the header and a voting rule, and could not help rules version 4. |
| Two hops: each neighbor reports its own neighbors | Not built. With a share `d` down at random it sees `(1 - d)(1 - d²)` of the members, which is under a quorum from `d = 0.28`. It would never publish with a third down. |
| Gossip one growing set | Not built. A stopped member's bit circulates for ever. |
| **Gossip a set that restarts every 2 s of block time** | Chosen. The leader counts the last two rounds. A mesh needs no gossip, so there nobody can report for another. |

The deadline of three delays is gone: a quorum that can vote for the root can also report it. The reports can still be wrong, if a member stops within 4 s or lies. So a leader publishes only directly after a notarized view, and
not within 4 to 6 s of a failed attempt. Each proposer causes that pause once for a checkpoint, because a Byzantine one could otherwise repeat it in each term and prevent all pruning.

| Case | Before | After |
|---|--:|--:|
| 100 validators as processes, 30 down, 17 whose snapshot syncs take 22 s: longest gap between blocks. One run each, the first by a model tester. | 12.3 s | 0.5 s |
| Simulator, 4 validators, one late scan, one member stops after its report: nullifications that one member logged in about 20 s, three seeds | 7 to 9 | 1 to 2 |

**Cost.** From 2 s before a publication until it, a member sends each neighbor one report a second, and in a grid up to four bitmaps of 125 bytes a second. If a quorum never finishes its scans, the chain now runs on without pruning.

**What the tests showed besides.** My first regional test used sparse traffic, and failed in one of three seeds without any publication. An idle leader proposed 370 ms after its last block, and a validator in Singapore timed out 1.4 ms before the
proposal reached it. With exactly a quorum up, that costs a view and a second. The test now runs under a steady load, and that margin is an open lead.

`a_row_pulls_a_delayed_batch_from_its_own_region` then failed with a median of 212 ms against its limit of 210, while eleven other seeds gave 197 to 200. The extra reports had shifted the start-up, so the pacer still used 70 ms
between blocks when the fault began. The test now waits for a calm second first, and keeps its limit.

## Twelve separate matchers

A run of `a0badca9` at 300,000 `fill-heavy` actions a second refused orders from its 47th second on, and we first blamed the checkpoint. By the chain's start time, that scan ran in seconds 11 to 25, with a p99 of about 250 ms against 170.
Local snapshots ran in seconds 31 to 36, which were the run's best, and from 46 and 61. In the last 20 s, the hosts took 18 to 47% of the time of four and then of seven matchers. No view was skipped. So the hosts decided that run,
and a snapshot can at most have added to it.
