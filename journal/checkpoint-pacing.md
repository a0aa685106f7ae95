# Making a checkpoint invisible

## Problem

Once a minute every node captures its state at the same height. With 8 validators per two-core virtual machine,
final p99 then rose from about 350 ms to 0.6 to 1.4 s for seconds ([latency-under-load.md](latency-under-load.md)).
Validators used 470 to 506 MiB of their 512, and one reached 1,000 MiB.

Everything below was measured on one shared 32-core virtual machine at a load average of 35 to 200, where a fresh
huge page takes about 6 ms. Fault counts, memory and thread CPU time are usable; wall times mostly are not. Most
rows are one run, and none is from the reference deployment.

## The cause

`examples/settlement` with a third argument applies 6,000 fills every 100 ms, and captures every 30 s. Eight copies
ran on two cores. It does not include a node's heap settings. The ranges cover 16 captures, with mimalloc's default
purging.

| | Before | Paced, with a cheaper capture |
|---|--:|--:|
| CPU time of the capture | 0.9 to 9.2 ms | 0.05 to 0.09 ms |
| CPU time of a median block in the next 3 s | 2.6 to 3.4 ms | 2.3 to 3.3 ms |
| CPU time of the slowest such block | 3.7 to 37 ms | 11 to 33 ms |
| Its wall time | 5 to 188 ms | 32 to 162 ms |

- **Wrong guess: page copies of the ledger.** Locked amounts already had per-account overlays.
- **Wrong guess: pacing is the cure.** It removes the CPU burst, but left the slow blocks as they were.
- **They are first touches of about five huge pages**, in every process at once. The first block allocated a
  32 KiB index and a block for each of 123 segments.

A matcher did copy pages: 80 MB of timers and all its order pages. It also copied and sorted its orders in one step.

## What changed

| Change | Its effect |
|---|---|
| Scans run in 512 KiB jobs, with jitter, over 80% of `checkpoint_delay_us` | About 0.4 ms of hashing per job, by the totals below |
| All account tables are in segments, and the scan reverts speculative blocks | The capture, above |
| Timers and orders use the same overlays; order slots are replicated state, so no sort is needed | A matcher's heap grew 160 to 220 MiB around its first checkpoint at 30,000 actions/s; before, 420 to 460 at 50,000. No run compares equal loads. |
| A direct encoder for accounts | Encoding and hashing 240 MiB: 240, 229, 211 ms before and 189, 169, 221 after |
| Overlay indexes are preallocated and reused; overlay rows get a prefetch stage | A fill during a stalled scan: 516, 400, 426, 592 ns without the stage and 466, 429, 346, 506 with it; about 300 with no scan |
| Snapshot writes bypass the page cache, 256 to 512 KiB at a time | Not measured: the clusters used a RAM disk |
| A replay drops a captured state once it is published | Not measured. No job runs during a replay, so the overlay would grow until its end. |

Before and after all of them, alternately, twice, with purging off as in a node:

| CPU time of the slowest block in the 3 s after a capture, 16 copies | Before | After |
|---|--:|--:|
| First checkpoint | 10 to 37 ms | 4 to 22 ms |
| Second checkpoint | 3.5 to 30 ms, median 21 | 3.2 to 4.4 ms |

The first checkpoint still grows the heap by about 8 MiB. A node maps that memory ahead of time, as follows.

## Heap growth

Validators of one cluster, with different settings: 45,000 fills/s, and 11.8 million amounts growing to 15 million.

| After loading | MiB at 120 s | At 460 s | Faults of the execution thread in the 20 s of the second checkpoint's start |
|---|--:|--:|--:|
| Huge pages, as before | 476 | 530 | 7 of 2 MiB |
| 4 KiB pages | 436 | 480 | 3,624 |
| The same, and a thread that keeps 4 MiB of small blocks mapped (chosen) | 447 | 495 | 794 |
| The same, and 8 MiB of medium blocks | 487 | 546 | 103 |

The last row was on main for 18 minutes. It covered the overlay indexes, which are now preallocated instead. With
that, the execution thread usually had under 100 small faults per 20 s, but up to 2,300, with or without a
checkpoint. I suspect backlogs and a starved prefault thread on the overloaded machine.

- **No huge pages at all** gave 338 MiB against 406 in another cluster. The tables' random accesses would lose them
  too; that cost was not measured.
- **Failed: purging during the load.** It recovered 10 of the 37 MiB that huge pages add at start.
- **Failed: sharing empty pages of available amounts.** Every test account has one. It was removed again.
- **A matcher** keeps huge pages, and maps twice its loaded size, up to 1 GiB, at start. At 45,000 actions/s, four
  matchers had 1,895 to 2,023 MiB at 200 s and 2,059 to 2,159 at 520 s, while their two ledgers gained about 2 million
  amounts each. After the first 40 s, the sampled execution thread had at most 4 faults per 20 s. No run lasted 15 minutes.

## State sync

One of six validators lost its disk, at an offered 50,000 fills/s, with 8.7 million amounts. The machine was
saturated in the first four runs, which missed 43%, 8%, 69% and 51% of their orders. The last, at a load average of
120, was cut short before its report.

| | Its peak | The others' peak | Ready and voting after |
|---|--:|--:|--:|
| Before | 808 MiB | 424 to 446 | 35 s |
| The old ledger is freed first | 489 MiB | 413 to 427 | 19 s |
| Chunks also go to disk as they arrive | 435 MiB | 420 to 441 | Not within 53 s, when the run ended |
| The download and the restore run on the read threads | 446 MiB | 424 to 444 | Not within 44 s, when the run ended |
| The same again | 449 MiB | 408 to 421 | 17.3 s |

In the third run, 25 s went to the download and the restore, which both waited for the background thread at nice 15.
On the read threads they took 7 s in both runs. The fourth then spent 36 s replaying, beside processes of a higher
priority; I did not confirm starvation as the cause. The fifth replayed 557 blocks in 7.4 s. In two earlier runs that kept up with their load, at 30,000 and 45,000 fills/s,
the validator voted after 6.0 and 5.6 s; a third, at 30,000, took 17.7 s. A syncing node also asks peers that
supplied nothing last, because three validators in four store no snapshot; only the simulator has run that.

## Roofline, and what was not built

A scan costs about 200 ms of CPU time, against 50 ms for hashing 240 MiB in one piece. A chunk of 31 KB fills BLAKE3's
16 lanes only once, and larger chunks would enlarge every balance proof. Spread over 14 s, it is 1.4% of a core.

- **Pre-images instead of overlays** would remove the 100 to 200 ns that a fill pays while its segment is shared. The
  scan would then read live rows, which needs a lock that a low-priority thread can hold against execution, or a scan
  on the execution thread.
- **A longer delay** lowers the scan's share further, but lengthens the overlays' life and a state sync's replay.
- **Skipping a matcher's settlement snapshots** would save under half of its scan, and end its balance proofs.

The goal of 384 MiB is missed. A validator starts at 348 MiB: 124 of lock rows, 92 of credentials, 36 of available
amounts, 20 of owner index, 14 of code, 8 of overlay indexes, and about 35 that the allocator maps but does not use.
Memory is not flat while buyers gain new balances, at about 0.4 million a minute in these traces.

## Many nodes on one disk

`scripts/benchmark fill-heavy` puts 28 nodes on one disk. They wrote 40 snapshots of over 200 MB at each checkpoint,
and vote syncs waited behind them ([matcher-throughput.md](matcher-throughput.md)). A longer delay had not helped.

A chain now has `snapshot_stride` and `snapshot_phase`, and `cluster init` sets a stride of up to 4 on such a disk.
That leaves 12 or 13 of the 40 snapshots. A checkpoint's phase is its timestamp divided by the interval, modulo the
stride. The counter that large validator sets used started at a random value, so it could not assure two nodes per checkpoint.
It has since been [removed](executor-ownership.md#components).

Alternately, on a 32-core AMD EPYC virtual machine that ran nothing else, in ms. Every audit passed, and nothing timed out.

| Snapshots | Seed | Actions/s | Refused | Ack p50 / p99 | Final p50 / p99 |
|---|--:|--:|--:|--:|--:|
| All | 1502311133 | 59,783 | 11,105 | 49 / 1,229 | 115 / 2,179 |
| Staggered | 1135844832 | 59,962 | 0 | 49 / 92 | 114 / 171 |
| All | 3572647747 | 58,928 | 14,662 | 48 / 1,286 | 114 / 2,097 |
| Staggered | 1374023891 | 59,934 | 0 | 44 / 126 | 108 / 262 |
| All | 1250533385 | 58,875 | 0 | 41 / 502 | 105 / 844 |
| Staggered | 488725520 | 59,891 | 0 | 190 / 438 | 301 / 627 |

The median p99 fell from 2,097 to 262, so **the target of 200 is still missed in two runs of three**. In the last run
the virtual CPUs waited 261 s for the host, against under 2 s in the others. The slowest seconds still follow the
checkpoint's start. Each run ends before that checkpoint is published, and none reaches the second.

- **The cost:** a restart replays up to four intervals instead of one, and a node retains their blocks. I did not
  measure that restart at 60,000/s. A balance proof may try four validators. While all the nodes of one phase are
  down, state sync and balance proofs wait for one of them or for the next checkpoint.
- **Order log archives store every checkpoint of that chain.** After a forced closure they may be its only source,
  and no later checkpoint comes. Gateways do too, because their balance proofs have no failover.
- **Not tried:** a stride of 6 or 8, which would lengthen restarts further.

A cluster of 28 processes, with 700,000 accounts, 500 actions/s and a 5 s interval, stored and deleted the expected
snapshots, served five balance proofs, and passed its audit after a validator and a matcher lost their disks and all
nodes were killed. The matcher downloaded both snapshots; the validator replayed blocks.

The simulator's seeds then kept the default; [a third now set a stride](executor-ownership.md#components). In a scratch build with strides of 2 for settlement and 4 for the order
log, which leaves fewer nodes per phase than `init` would, 9 of 300 seeds failed `Agreement`: it requires that some node
has stored a checkpoint when it is published. A quorum that only hashed it can publish it, so a stride gives up that
property. With the checker comparing only the roots that were stored, 2,000 seeds passed.
