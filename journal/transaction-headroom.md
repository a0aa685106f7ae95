# Headroom for 5,000 transactions a second

## Problem

With 1,000 validators in five regions, [12% of 5,000 transactions a second failed](largest-layout.md#the-whole-layout) at the largest load. Beside `fill-heavy` at 60,000/s, with eight validators on two cores, `8aa070b9` failed 5%, at 5.9 blocks a second, although
those machines were 29% idle. A model's review suspected the pacer, by reading. I checked that first, and found a second limit behind it.

- **The pacer.** It counts all latency above the 5th percentile as queueing, and seven times the hosts' noise exceeds its upper limit. So it sat at 75% of the base latency, whatever the blocks held. In that run's traces, a leader that drained the last backlog proposed
  every 155 ms, and every 315 ms afterwards: a full block only halved the interval. That carries 6,600 transactions a second, and only while blocks are full.
- **The leader's pool.** An entry stays until its block is final and executed. So 8,192 entries at a latency of 1 s cap the throughput at 8,192 a second, and leave no room for a stall. The leader dropped the rest without a trace, until their next repetition.
- **The SDK's window** ended at 4,096, and grew by an eighth in a round trip. One client needs 14,000 for 5,000 a second through a stall of 2 s.

## Roofline

`perf` on validators without clients, among 24 in five emulated regions on a busy Zen 5 machine, at 50,000 fills and 5,000 transfers a second: Ed25519 batches took about 30% of a validator's time, the check of pre-executed batches against a block's transactions 3.5%, and
decoding a compact proposal, the meter and the pool 1% to 2% each. The transfers took a validator from 0.10 to 0.16 or 0.18 core there, and from about 0.09 to 0.12 on the real machines.

A block's fixed cost is [about 5 ms](validator-cost-per-block.md), and 1,024 transactions cost 6 to 15. Five blocks in flight at a notarization latency of 200 ms hold 25,000 transactions a second. So the limit of 1,024 is not what binds.

| Option | Verdict |
|---|---|
| A larger block limit under rules version 5 | Not built. Released Rust clients refuse such a block, also when they only follow fills, and the gateway's index stores `height * 1,024 + index`. It would save a part of the fixed cost, and only in a backlog. |
| Each validator skips a fixed third of the signatures | Not built. Every quorum would still hold one honest checker, and it saves 10% of a validator's time. But the 334th faulty member could then forge a payment. |
| Drop known digests before the admission group | Not built. A copy already skips the signature step. |
| **Cap the interval by the transactions' rate** | Chosen: at the rate of the last eight final blocks, an interval collects 640. After a full block it is at most 64 ms. Transactions never push it below that, so a flood gets 16,000 a second. |
| A pool and a queue of 16,384 | [Removed again](#with-1000-validators-it-collapsed). `forwarded_transactions_dropped_total` counts what is dropped. |
| **The SDK's window doubles in a round trip, up to 16,384** | Chosen, until its first refusal, and while outcomes take less than `attempt_timeout`. The limit of 4 s stays: it fails only what was never sent. |

## The first version made an overload worse

It had a pool of 32,768 and a window that always doubled (up to "Double the SDK's transaction window until its first refusal"). I had guessed that three cores would carry 24 validators. They were saturated in every run, so the runs show an overload instead.
`scripts/wide-area-benchmark` with 24 validators pinned to three or four virtual CPUs, 20,000 fills and 5,000 transfers a second, 140,000 in all, alternately on an idle machine that ran four such clusters at once. Every audit passed.

| Three runs each | Failed transfers, thousands | Fills' final p50, ms | Blocks/s |
|---|---|---|---|
| Three CPUs, before | 54; 24; 24 | 1,450; 1,155; 1,196 | 4.3; 5.7; 5.4 |
| Three CPUs, first version | 74; 62; 47 | 2,179; 1,786; 1,442 | 3.1; 3.7; 4.6 |
| The same, with 1,000 instead of 640 for an interval | 71; 58; 52 | 1,761; 1,761; 1,663 | 3.5; 3.7; 4.0 |
| Four CPUs and a stall of 2 s, before | 31; 8; 12 | 1,229; 856; 926 | 5.8; 6.7; 6.5 |
| The same, first version; its third run timed out | 28; 13 | 1,638; 1,253 | 4.6; 5.5 |

The third row clears the pacer. The small limits had been the overload's only brake, because by reading three costs grow with the backlog. A leader bundled everything that it admitted, so the bundles expired and every member got the transactions twice. Each block scans the pool.
And validators repeat their pools. "Bound what a backlog of transactions costs an overloaded committee" lets bundles lead their blocks by two, halves the pool, and stops the window's doubling behind a backlog. I did not time these three singly.

A validator that is behind executes final blocks without signature checks, but still checked their bundles afterwards. It now skips a bundle whose first and last transactions have executed.

## The second version in the emulation

The same method with 100,000 transfers, against `80d325c9`, three clusters at once. One run of the old build on three CPUs timed out. The others passed their audits.

| | Before | Second version |
|---|---|---|
| Six CPUs: fills' final p50 / p99, ms; no transfer failed | 471 / miss; 399 / 573; 449 / 705 | 362 / 537; 406 / 537; 414 / 606 |
| Eight CPUs, 40% of the validators paused for 2 s: failed transfers | 981; 1,434; 312 | 1,827; 3,537; 922 |
| Three CPUs: failed transfers, thousands | 22; 26 | 15; 22; 27 |

So the overload was no worse than before, but **a stall still failed transfers, and more of them**, mostly in the SDK's window. Each pause stopped finality for 2.7 to 4 s. I did not find which clients stay slow afterwards.

## With 1,000 validators, it collapsed

One run of the second version, with other changes to consensus and execution and on other machines, **failed 64% of the transfers instead of 5%**. Fills took 1,073 / 8,225 ms, at 4.6 blocks a second, on machines that were 28% idle.
Validators pulled 16,463 proposals instead of 62, leaders sent 667 bundles instead of 1,148, and 3.9 million forwarded copies were dropped. I suspect the limit on bundles: a term's last ones leave in a burst, the successor's
proposals overtake them, and inherited transactions travel inline. That is not confirmed. "Restore the pool of 8,192 and unlimited bundles" removes that limit and the larger pool, which needs it. The pacer's changes stay, and have not run there without them.

## The interval without transactions

A fill waited 77 ms for a proposal, because the interval sat at its limit. No model says what more blocks cost on real machines, so one run of "Sweep the settlement block interval by the wall clock" changed a fixed interval every 5 s, with 1,000 validators in five regions and `fill-heavy` at 60,000/s.
Each column has 12 seconds, on quiet hosts. The pacer gave 354 ms at p50 on the same machines, at 7.1 blocks a second, in a run that also varied thread priorities.

| Interval, ms | 60 | 80 | 100 | 125 | 150 | 190 |
|---|--:|--:|--:|--:|--:|--:|
| The median second's final p50 | 354 | 338 | **327** | 333 | 349 | 355 |
| Its p99 | 470 | 424 | **409** | 420 | 469 | 457 |
| The worst second's p99 | 737 | 709 | **465** | 557 | 522 | 500 |

So the upper limit is now 55% of the base latency, about 103 ms there. It also bounds how slow the chain stays after a large block. The controller still cannot tell noise from load, and still leaves its limit by only 1.6% a block while there is noise.

## Memory

A captured state duplicates each account that changes until the scan has passed it. On a saturated machine, the scan at nice 15 [took most of each minute](transactions-on-busy-cores.md#memory). A higher priority would take the time from votes. But three of a large committee's four scans only hash,
and once the root is published, no vote needs theirs. So such a scan now ends at the publication, which also leaves the background's share to the machine's stored scans. The cost is that such a node compares only every fourth root. **The gain at ten million accounts is not measured.**

## What stands in the way

- Signatures. A committee that is short of CPU time still fails transactions, and its fills then wait behind five full blocks.
- A payment with a caller's idempotency key reads four records from f + 1 validators and 60 from one, in the Rust client. With 1,000 validators, that is over 1,300 connections for each payment, by reading. `bench` sends transfers with nonces, so no figure here includes that.
