# The engine at 10 million accounts and 10,000 markets

## Problem

A matcher must carry 450,000 `quote-heavy` and 300,000 `fill-heavy` actions a second, with goals of 640,000 and 450,000, and `peak` at 300,000. [The last
measurement](execution-thread.md) had no sessions, 2 million accounts and 300 markets. Its benchmark held the whole log in memory, so it could not grow.

## Method

`crates/workload/examples/engine_replay` (`3c401ffb`) streams a trace through the engine as a matcher's execution thread runs it. Each request has a session and a random ID, and
comes from another thread. Each block of 10 ms is speculative first, every third embeds the settlement of the log's own fills, and another thread scans a snapshot for 6 s of every 20.
It reports thread CPU time, and a digest of all results and receipt batches. **That digest was equal for every build below.**

Steps were compared on a 32-core Zen 5 virtual machine at a load average of 45 to 80, without link-time optimization: the builds ran at the same time, once. One build varied by up to 30%
between such runs, so compare only within a cell, and treat less than 10% as noise. The machine has no performance counters. Instruction counts are callgrind's, for 600,000 actions of `peak`
with 200,000 accounts and 2,000 markets, from step 3 on.

## Roofline

A C loop over guest huge pages on that machine, in ns per random cache line:

| Memory | Dependent loads | Prefetched in groups of 64 | One prefetch in each 19 ns of other work, with that work |
|--:|--:|--:|--:|
| 32 MiB | 159 | 5.5 | 19 |
| 1 GiB | 286 | 8.9 | 31 |
| 4 GiB | 329 | 22 | 97 |

The cost grows long after the caches are exceeded, so I infer that the host maps small pages, and that each line also misses the translation cache. Spreading the prefetches through
the execution would therefore lose against bursts, and was not built.

By reading the code, an action of `peak` touches about 20 lines at random: 0.44 µs. It took **8,000 instructions** after step 3, and 7,200 after the last step: 0.7 to 0.8 µs at an assumed 3 a
cycle and 3 to 3.5 GHz. A burst of prefetches overlaps with no other work, so this code's limit is their sum, **about 1.2 µs**.

## Steps

In ns per action, before and after each step. `peak` ran for 40 s at 300,000/s without its busy interval, and ended with 1.5 million orders. The others had 2 million accounts and 300 markets.

| Step | Commit | `peak` | `fill-heavy` | `quote-heavy` |
|---|---|--:|--:|--:|
| 1. Prefetchable price trees, buckets of whole cache lines, and an account's first list in its summary | `d011b1a0` | 3,000; 2,528 | 2,392; 2,260 | 1,470; 1,188 |
| 2. [Compact records](retained-records.md), and session marks with overlays | `cd497416` | 2,467; 2,333 | 1,864; 1,824 | 1,535; 1,435 |
| 3. Fills encoded once, debits kept, and no loop over markets in a block | `cc286f29` | 2,333; 2,213 | 1,824; 1,784 | 1,435; 1,580 |
| 4. SIMD tag matching, and inline getters | `52fbb8c2` | 2,081; 1,796 | 1,948; 1,824 | 1,229; 1,247 |

Steps 1 to 3 were measured before a rebase over the [compact ledger](compact-accounts.md), which removed an unprefetched binary search that took 7% of `peak`.

- **Price levels took 14% of `peak`.** In a thin book most orders create or remove a level, and a `BTreeMap` cannot be searched one node at a time. Each side now has a B+ tree in a shared arena, and
  a group's searches advance in rounds. That also replaced the hash table of levels. On paper I rejected a bitmap for each 64 ticks, because a quarter of the insertions into a thin book would still create a
  word, and one sorted vector, whose insertion is linear in a depth that traders choose.
- **A linear probe ran past its prefetched line,** at about 7% of `peak`. A bucket is now one or two whole lines. About half of that cost remains, I believe from full buckets.
- **Wrong guess: the compiler vectorizes the tag comparison.** It did not. Step 4 removed 800 instructions.
- **Wrong guess: Serde was the records' cost.** Hand-written varints gained little. The index's cache miss and the branches remained.

## Result

An idle 32-core AMD EPYC virtual machine without AVX-512, the release profile with link-time optimization, and the three profiles at once. `79be5620` alternated with the same commit and the engine of
`3c401ffb`. `peak` ran for 60 s at 250,000/s with a busy interval of 5 s, and ended with 3 million orders. `fill-heavy` ran for 30 s at 450,000/s, and `quote-heavy` at 640,000/s.

| | Before | After |
|---|--:|--:|
| `peak`, ns per action | 2,132; 2,169; 2,232 | 1,885; 1,764; 1,800 |
| Its blocks' p99, ms | 13.4; 15.5; 14.5 | 9.4; 9.4; 8.8 |
| Its longest block, ms | 22; 23; 27 | 24; 15; 12 |
| `fill-heavy`, ns per action | 1,869; 2,009; 1,912 | 1,781; 1,666; 1,756 |
| `quote-heavy`, ns per action | 1,163; 1,206; 1,196 | 1,098; 1,084; 1,173 |

**The gains are 17, 8 and 8%, far below the 25 to 40% that I expected from the loaded machine.** There, cache misses cost more, and the missing link-time optimization made inlining look like a gain. One thread now
carries 555,000, 570,000 and 910,000 actions a second. That is 54% of it for `peak`, and 79 and 70% at the two goals. These runs ended before the retry record reached its full 100 s.
A busy matcher needed almost twice as long, so [some work moved to a second thread](engine-pipeline.md).

The books alone, which `benchmarks/matching-peers` runs without prefetching, did not get slower. In million actions a second on the loaded machine, each the median of five replays: `fill-heavy` had 3.35, 3.12 and 2.76 before, and 3.55, 3.38 and 3.73 after.
`quote-heavy` had 2.26, 2.20 and 3.07, and then 1.59, 2.58 and 2.76. That was unclear, so I repeated it with both builds sharing one core: 1.50, 1.77 and 1.47 before, and 1.56, 1.89 and 1.51 after. `orderbook-rs` was not run again.

## What no longer grows with the markets

| Work | Before | Now |
|---|---|---|
| A speculative block | Copied every market's receipt cursor | Logs those that it changes |
| A settlement block; each payload | Listed the halted markets; searched them | Only after a proposal; only those with an order |
| The reference prices' step, each second | Read the best order of every side | Reads the best prices from one array. While removals are due, it prefetches the orders. |
| An account's markets | Probed a 32nd of all markets for each bit of a filter | A sparse bitmap, with a hashed word for each 64 markets |
| An order after many markets reopen | Visited each of them | Visits them or the account's markets, whichever are fewer |

The step still takes two loads for an idle market each second. For an account's markets I rejected a linked list of its heads, which adds dependent misses to most orders, and a sorted vector, which needs a pointer in
10 million summaries. A summary grew from 8 to 16 bytes, and an account with orders in one market needs no hash entry.

`engine_replay --cancel-all` after that `peak` trace, at `79be5620` on the loaded machine, one run each, in ms before and after:

| The account's orders | `GetTradingAccount` | The block of its `cancel_all` | The deferred removals |
|--:|--:|--:|--:|
| 1 | 0.096; 0.017 | 0.039; 0.041 | |
| 100 | 1.0; 0.07 | 0.64; 0.10 | |
| 5,937 | 6.1; 0.9 | 4.4; 1.7 | 8.0; 2.2 |
| 94,182 | 49.5; 5.8 | 4.7; 4.1 | 140; 40 |

A read follows 32 of the account's lists at once. **It still runs on the execution thread,** for 60 ns an order. Another thread would need a clone of the slots, which copies a running snapshot's overlays, and a scan of all
orders. Pages in the protocol would bound it, and were not built.

A million accounts that each place a first order within 20 s, in random markets, took 2,740 ns each before and 1,403 after, in one run each. A block's p99 fell from 7.5 to 1.2 ms, and the longest from 15.9 to 6.9.

## Snapshots

A capture takes 0.2 to 0.4 ms. But the session marks were 1,024 copy-on-write shards, so the next block copied all of them: 70 MB or more. They are now a vector with overlays and a derived index, and each new session checks four
entries for expiry. During a scan, an action of `peak` still costs 19% more, and one of `fill-heavy` 4%, in one run each. Single blocks take 7 ms longer at any time, which matches the first write to a huge page.

## Order IDs

[A gateway that missed a placement](engine-stages.md) could not tell that order from an earlier one with its `client_order_id`. From rules version 4 a resting order stores its placement's height and index (`a9bc6bd4`): 8 more bytes
in memory, because the index fills padding, and 12 in a snapshot. Its cost was not measured by itself. A closed order's record does not have it.
