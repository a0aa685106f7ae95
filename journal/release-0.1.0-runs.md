# The runs behind the figures of release 0.1.0

These runs used development builds shortly before release 0.1.0 (`a800f50`). Load is open-loop, every action has its own
signature, and encryption, fsync and all signature checks are on. [Performance](../docs/performance.md) has the commands
and the current figures.

## 1,000 validators on separate machines

| Role | Machines |
|---|---|
| 12 matchers | One 4-core virtual machine each |
| 993 validators | 125 two-core virtual machines, up to 8 each |
| 7 archive validators | One single-core virtual machine each |
| `bench` | One 8-core virtual machine |

All are AMD EPYC guests on shared hosts, 2 ms apart. Their traffic crosses a user-space tunnel that uses their
own cores, and a busy machine is paused for part of each 100 ms. Processor speed differs by up to a factor of 2 between
them. The ledger has 2,000,000 accounts and 300 markets. Each run has a new seed, 5 s of warm-up and a checkpoint.
Times are in ms.

| Run at 60,000 actions/s | Measured | Fills/s | Ack p50 | Ack p99 | Final p50 | Final p99 |
|---|--:|--:|--:|--:|--:|--:|
| `fill-heavy` 1, with 11 matchers running | 60 s | 60,117 | 33 | 62 | 187 | 418 |
| `fill-heavy` 2, while the twelfth caught up | 60 s | 60,045 | 33 | 62 | 184 | 338 |
| `fill-heavy` 3 | 60 s | 59,976 | 35 | 63 | 188 | 358 |
| `fill-heavy`, 15 minutes | 900 s | 60,086 | 35 | 93 | 218 | 672 |
| `quote-heavy` † | 60 s | 866 | 31 | 51 | 152 | 245 |
| `fill-heavy` on 10,032 connections, with 100 ledger transactions/s | 60 s | 59,751 | 76 | 786 | 270 | 975 |
| `fill-heavy` with a 5× burst for 1 s and one order of 40,000 fills † | 60 s | 64,712 | 35 | 971 | 212 | 1,581 |

† Measured without the rule that [a slow leader ends its term](../docs/consensus.md#leaders), which takes about 12 ms off p50.

No action was refused or timed out. In the 15-minute run, two machines failed, and the audit passed over the other
991 validators and 54 million fills. Its trace spreads over about twice as many balances, so checkpoints take more
work, and a validator's memory grew from 410 MiB to 604 (656 at most). Disk use stayed near 0.5 GB per validator and
1.6 GB per matcher, archives excepted, and a matcher's memory near 2.2 GiB.

![Final latency for each second of the 15-minute run](../docs/images/final-p99.svg)

Mean stage durations in `fill-heavy` 2:

| Ingress | Order log, with matching | Certify | Wait for a proposal | Finalize | Batch interval, transit and client verification |
|--:|--:|--:|--:|--:|--:|
| 4 | 26 | 6 | 47 | 79 | The remainder, about 25 |

A validator's CPU goes to three pairings per block (40%), execution (18%), signing (7%), and sockets, hashing and
disk. Four validators share each core, so a block's work arrives in bursts, and the leader's machine is often paused.
[latency-under-load.md](latency-under-load.md) has the profile and each experiment.

## Load, validator count and regions

![Final latency against load and against validator count](../docs/images/final-latency.svg)

Each point is one run, and that at 120,000/s has 8-core matchers. Those below 60,000/s and below 1,000 validators are as in †. The smaller sets also run 8
validators per two-core machine.

With 250 validators in three regions, at round trips of 30, 70 and 100 ms and with the matchers in one, default settings
settled 60,107 fills/s at a final p50 of 594 ms and a p99 of 930 (one run, †).

## Against the targets

| 1,000 validators, 60,000 actions/s | Target | Measured |
|---|--:|---|
| Order to final, p50 | 200 ms | Met in the one-minute runs; **missed** over 15 minutes |
| Order to final, p99 | 400 ms | Met in two of three one-minute runs; **missed** over 15 minutes |
| Ack, p99 | 25 ms | **Missed.** An ack takes two vote rounds and three syncs; at 10,000/s, p99 is still 39 ms. |
| Slowest validator applies a block, p99, from its proposal | 500 ms | **Missed** in `fill-heavy`: 200 to 250 ms at the median validator, but about 30 on the slowest machines exceed 500, by up to 6 s. 250 ms in `quote-heavy`. |
| `fill-heavy` capacity with final p99 under 1 s, on 8-core matchers | 120,000/s | **Missed:** 120,168 fills/s settled with no refusal, at p50 375 and p99 1,360 ms. Blocks took 166 ms. |
| `quote-heavy` capacity, likewise | 200,000/s | **Missed:** 197,761/s, with 1.2% refused, mostly in the first 20 s |
| Cancel ack p99, with 450,000 actions/s offered to those matchers | 100 ms | **Missed:** 1,352 ms (p50 123). 171,678/s were acked, and a matcher stayed below 2.7 GiB. |
| Burst, and the 40,000-fill order: final p99 | 1 s | **Missed** for the burst, during which acks queue for 1.3 s. The order's second had 489 ms. |
| Settlement leader killed or paused: longest gap | 1 s | 457, 616, 705, 867 and 1,109 ms: **missed** in one of five |
| Order log leader killed or paused: longest gap | 1 s | At most 336 ms in three |
| 3 matchers and 300 validators down: final p99 once stable | 1 s | 309 to 819 ms in each of 31 seconds |
| Rotation with 200,000 receipts in flight: trading pause | 1 s | 473 ms with 203,400 receipts, which took 50 s to settle. Its audit was not completed. |
| 1% forged batches, or 2 million refunds: rise in final p99 | 20% | Not measured at this size; see the [scenarios](../docs/scenarios.md) |
| Validator CPU; download and upload | 0.2 core; 3 MB/s | 0.12 (0.16 at most); 1.1 and 1.0 (2.1 at most) |
| Validator memory | 512 MiB | 425 to 458 (483 at most) in the one-minute runs; **missed** over 15 minutes |
| Validator with an empty disk votes again | 60 s | 20, 24 and 27 s |
| Client connections; ledger transactions | 10,000; 100/s | Met from four client machines, with the latency above |

The capacity and overload runs lacked the 8 validators of one failed machine, and had no audit. A restarted matcher needs 35 to 80 s to vote again at this load.

## One machine

`scripts/benchmark` on an otherwise idle 32-core AMD EPYC (Zen 3) virtual machine with one disk, and 12 matchers.
Each figure is one run, in ms, and every audit passed. Other entries have the seeds
([throughput](matcher-throughput.md), [checkpoints](checkpoint-pacing.md)).

| Validators | Accounts | Load | Final p50 | Final p99 | Target p99 | Baseline's p99 |
|--:|--:|---|--:|--:|--:|--:|
| 16 | 2,000,000 | 60,000/s `quote-heavy` | 97, 99 | 145, 141 | 200, met | Timeouts, in one earlier run |
| 16 | 2,000,000 | 60,000/s `fill-heavy` | 114, 108, 301 | 171, 262, 627 | 200, **missed** in two | Timeouts: 6 to 89% |
| 1,000 | 50,000 | 5,000/s `fill-heavy` | 823, 799, 807 | 1,991, 2,195, 2,195 | 2,000, **missed** in two | 8,585, 6,357, 6,455 |

At 60,000/s, the `fill-heavy` tail is the checkpoint, although the nodes [stagger their snapshots](../docs/clusters.md). No
action was refused or timed out. The host was contended in the third run. With every node storing each checkpoint,
p99 was 2,179, 2,097 and 844 ms; the `quote-heavy` row was measured that way.

With 4 matchers and 4 validators, in single runs of under 15 s, the machine carried 200,000/s `quote-heavy` at a
final p99 of 84 ms. Offered 500,000/s `fill-heavy`, it acked 163,000/s and refused the rest. Cancel ack p99 was then
240 and 432 ms in two runs, which **misses** the target of 100.
