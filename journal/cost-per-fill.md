# A validator's cost per fill and per block, once more

## Problem

With 1,000 validators, eight on each pair of cores, the first seconds of `crash` bring about 290,000 fills a second. At 0.55 µs each, that is 1.3 of a machine's two cores. The steady load's blocks take 60 ms more than their propagation.
I looked for the largest part of both costs.

## Roofline

`perf` of release 0.4.0 on eight of 24 validators, pinned to two Zen 5 cores of a busy virtual machine: `fill-heavy` at 60,000 fills/s, 2 million accounts, 7 blocks a second, 25 s. It had no hardware counters. The floors are estimates.

| Per fill | ns | Floor | What sets it |
|---|--:|--:|---|
| Prefetching two rows and their amounts | 140 | 50 | Two thirds of the samples are at prefetch instructions. A cold line took 17 ns in a test program with huge pages, and 35 to 45 without. |
| Locks, fees, four writes and their logs | 133 | 50 | About 590 distinct instructions, and the misses that remain |
| Decoding seven varints | 45 | 25 | A chain of dependent loads |
| New balances: allocating and rehashing | 40 | 15 | |
| The state digest | 16 | 16 | BLAKE3 of 64 bytes |
| The replica thread's copies; the Merkle root; TLS | 31; 25; 5 | 15; 20; 5 | Five copies of 17 bytes into cold memory |
| Vote log; its new segments; block log | 54; 17; 28 | | With two syncs per block |
| Mapping heap ahead | 34 | 15 | |

| Per block | Share of the validator's CPU |
|---|--:|
| The notarization's check; the finalization's; the batch certificate's | 7.7%; 5.6%; about 6% |
| Two signatures | About 4% |
| Switching threads | About 7% |

No part is above three times its floor. The one large avoidable cost was in neither table, because a steady load does not have it: [page faults at the start of a burst](memory-for-a-burst.md).

## The settlement loop

`examples/block_replay` replays a real cluster's blocks on several ledgers in turn, and checks each state digest. All variants ran at once on the same core, as release builds, on three cores of a busy machine. The blocks are `crash`'s.

| Variant | ns to pre-execute a fill | Kept |
|---|---|:-:|
| The code before | 342, 333, 334 | |
| "Search amounts in a window, and prefetch in dense loops" | 341, 331, 331 | No |
| The same, prefetching into L2 | 357, 410, 354 | No |
| The same, with loads instead of prefetches | 367, 356, 358 | No |
| Another series: dropping a chunk's old entries at its reuse | 348, 303, 310 against 340, 297, 308; the block's end gains as much | No |
| With it, "Grow a full amount table by half" | 328, 291, 298 | No |
| A third series: no lock check and no supply total, as a bound | 256, 246, 290 against 288, 280, 326 | |

The other rows were local edits. The larger step of growth saves 18 ms in a crash's 1.5 million fills. But the replay then took 6,950 page faults instead of 6,470, which cancels about half of that, and memory is tight with 10 million accounts.

**Wrong guess: the prefetches are too far apart to overlap their page walks.** A test program supported it: 21 ns each in a dense loop, and 100 with 120 instructions between them. But it never read the lines. When it did, a dense loop of L1 prefetches
was slower than plain loads (34 against 17 ns), so I infer that the processor drops them. And the old code overlaps its misses with decoding, which the dense loop gives up.

Removing the checks altogether gains 11%, so I did not restructure the transfer to share its row lookups.

## Thread scheduling with 1,000 validators

[An earlier trial](block-cost-across-regions.md#experiments) found no gain on one machine. I expected one on separate machines, whose packets cross threads that wait behind the validators' execution. One traced run of `fill-heavy` changed every validator's
scheduling attributes each 3 s, for about 110 blocks of each variant. The cells are medians over blocks, in ms. The nearest quorum needs the 91st percentile of three regions.

| Variant | Proposal to verdict, p91 | Notarization to durable vote, p91 | Built to final at the leader: median; mean |
|---|--:|--:|--:|
| Default | 14.4 | 12.8 | 212; 214 |
| Slices of 10 ms for execution, deferred checks and scans, and 3 ms for urgent checks | 18.5 | 13.5 | 213; 232 |
| Those 10 ms, with 100 µs for the replica and the vote log, and urgent checks at nice 0 | 17.9 | 12.7 | 217; 235 |
| The same, with `SCHED_IDLE` instead of 10 ms | 22.0 | 11.3 | 213; 214 |
| The nice value of the replica, the vote log and the job threads raised by 8 | 16.3 | 13.3 | 209; 219 |

Nothing was kept.

## What stands in the way

In that run, a block took 212 ms where propagation needs 149. The two bursts of the voters are 27 ms of the difference, and the rest is eight hops through relays and roots. A notarization's check uses 0.53 ms of CPU, yet took 7.6 ms at p91 even
when execution yielded to it at once. So I infer that the hosts' pauses set those bursts, more than the validators' work: halving that work would gain about 10 ms.

The wait for a proposal is the other lever. On the same machines, the median second's p50 / p99 from order to final was 327 / 409 ms at a fixed interval of 100 ms, 349 / 469 at 150 and 354 / 470 at 60, over 12 s each.
