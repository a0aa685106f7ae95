# Memory and pre-execution at the start of a burst

## Problem

With 1,000 validators in five regions, `crash` had a final p99 of 1,589 ms in one traced run of `8aa070b9`. Its first second was the worst, and the backlog drained over five. Fetching was not the cause: the median validator had the payloads of the p99 block
after 79 ms, and its verdict after 196.

| View | ms since the previous proposal | Batches | Payloads to verdict, median / p91 validator, ms |
|---|--:|--:|--:|
| 467, before the crash | 135 | 6 | 3 / 10 |
| 470 | 148 | 8 | 130 / 316 |
| 471 | 396 | 9 | 54 / 157 |
| 472 | 614 | 14 | 16 / 65 |
| 473 | 502 | 24 | 173 / 312 |
| 474 | 384 | 23 | 18 / 143 |
| 475 | 414 | 22 | 70 / 178 |
| 476 | 120 | 23 | 184 / 331 |

A full block is about 35 ms of CPU time, yet the leader proposed views 471, 473 and 474 only 270 to 480 ms after consensus had asked for them. The block interval explains at most 150 of that. I found three causes.

1. **Page faults.** On three sampled machines, 34% to 38% of the execution threads' time was in the kernel, over half of it in clearing new pages. The host must map each one, and all its guests ask at once. In the emulation, a validator's execution thread took 6,000 faults,
   5,400 of them in the first three seconds. They were all in the logs of speculative writes, which take 128 bytes for a fill of 15. 3,700 were in `memmove`, which I attribute to their doubling.
2. **One pre-execution at a time.** The next one waited for the replica's thread, which the leader's trace shows pausing for up to 110 ms. So a backlog stayed unexecuted until its block.
3. **A batch beyond the ledger's limit used up its only attempt.** After a full block, the next one then had no pre-executed batch. I found that by reading; the alternating times in the table fit it.

## Options for the logs

| Option | Outcome |
|---|---|
| More headroom in the heap | [Failed twice before](settlement-ahead-of-the-proposal.md#what-failed): the allocator gives large blocks other pages. |
| Vectors of a full block's size, mapped at the start | Not built. Six undo logs and two encodings would take 36 MB. |
| No undo log for fills, since their batch can be applied backward | Not built. It would halve the memory, but each query of an account would decode every speculative batch. |
| **Chunks of 16 KiB from one pool, of which a validator maps 15 MiB at its start** | Chosen. Nothing is copied as a log grows, or as a block takes over a batch. A ledger of under 2 million accounts maps 8 bytes for each. |

Attempts now queue in the executor, up to one block beyond the newest. That also removed the executor's switch for waking the replica's thread after a background task.

A block's transactions are now compared with the pre-executed writes through a bitmap of their accounts. The hash lookups that it replaces were 3.5% of a validator's time at 5,000 transactions a second. I did not time the bitmap.

## Result

`scripts/wide-area-benchmark --profile crash` with 48 validators, 12 on each pair of cores, 2 million accounts, a least interval of 100 ms and 10 + 14 s. The release builds of `e67b0422` and `37090cf7` took turns on an idle 32-core machine, with new seeds. No order was refused, and
every audit passed.

| Each run | Before | After |
|---|---|---|
| Order to final, p99 ms | 453, 487, 475 | **414, 432, 453** |
| p50 | 293, 322, 313 | 293, 307, 297 |
| Page faults of an execution thread | 4,030, 4,770, 4,370 | 250, 220, 210 |
| Its CPU time, ms | 892, 935, 925 | 905, 926, 902 |
| Those of the thread that maps the heap ahead | 8,700, 7,900, 8,300 | 9,300, 9,300, 8,800 |
| A validator's memory at the end, MiB | 263, 264, 263 | 268, 267, 268 |

The two changes were not timed singly. The faults are the chunks' alone. That machine's host does not take memory back, so its faults are cheap, and it shows little of what they cost.

**The cost.** Before any burst, a validator has 254 MiB instead of 236, in one emulated run each. The state digest copies its input once more, which adds 9 to 12 ns for each fill to a block's validation in `examples/block_replay`.

## What remains

- A crash's new balances map about 23 MB in each validator. The thread that maps the heap ahead has the lowest priority, so on a saturated machine those faults fall on execution.
- At 290,000 fills a second, eight validators need 1.3 of their two cores for the fills alone, and [a fill got no cheaper](cost-per-fill.md).
- In the trace, the leader received each batch three times.
