# Order book

## Problem

One thread executes every action: up to 400,000 a second, with 2 million resting orders, 2 million accounts
and 300 markets. It is on the path of every ack, so it must not pause for a table resize, a mass expiry or a
snapshot, and a restored node must produce the same snapshot bytes as a live one.

All figures are from `benchmarks/matching-peers` on a shared 32-core EPYC virtual machine with a load average
of 9 to 41. The same binary varies by about 30% between runs, so only simultaneous runs are compared. A block
is 2 ms of the trace: 800 actions at 400,000 a second.

## Structure

These choices were reasoned, not measured against their alternatives.

- Orders are in a copy-on-write slab with 10 KiB pages. Queue and account links are in separate, unshared
  arrays, so a cancel dirties one shared page instead of five.
- A snapshot lists orders by priority and omits slots. Restore re-inserts them, and so rebuilds every index and
  reservation with the live code. The price is a sort in the snapshot job. Slots later became replicated state,
  which moved that sort to the restore: see [checkpoint-pacing.md](checkpoint-pacing.md).
- Hash tables are sharded, and resize one shard at a time with a growth factor that differs by shard.
- Each (account, market) pair has its own list, so `cancel_all` in one market does not walk a market maker's
  other orders.
- A block removes at most 2,048 due orders. The match loop checks each maker, so the rest cannot trade.

Rereading the first version found a bug in the last point: an account that renewed its lock while its orders
awaited removal got them back, after `get_order` had reported them expired. A renewal now closes them first.

## Experiments

Engine throughput in million actions per second:

| Change | `fill-heavy` | `quote-heavy` | Kept |
|---|--:|--:|---|
| First version: plain loads for groups of 16 requests, levels in a `BTreeMap` | 0.35, 0.41 | 0.44, 0.44 | |
| Four-stage pipeline of prefetch instructions (also with purging off, so not isolated) | 0.45, 0.40 | 0.55, 0.72 | yes |
| The same, with a prefaulted heap | 0.43, 0.36, 0.38 | 0.58, 0.64, 0.64 | |
| Levels found by hash, best level cached, first maker prefetched (simultaneous with the row above) | 0.39, 0.40, 0.39 | 0.92, 0.98, 0.85 | yes |
| The same, on another seed | 0.36, 0.40, 0.35 | 0.86, 0.71, 0.73 | |
| Prefetch two table slots instead of two cache lines (simultaneous with the row above) | 0.41, 0.43, 0.37 | 0.83, 0.72, 0.77 | yes, within noise |
| Stage distance 1 instead of 2 (simultaneous too) | 0.36, 0.42, 0.34 | 0.70, 0.73, 0.73 | no |

**Wrong guess:** that prefetching the first maker would speed up `fill-heavy`. It did not. That profile is flat:
the prefetch pipeline 18%, order entry 7%, and no other function above 3.2%.

**The 9 ms tail was not the engine.** The first version's `quote-heavy` blocks had p50 1.2 to 1.7 ms and p99 7 to
15 ms, and the kernel's page zeroing was 15% of the profile. A bare `mmap` test showed that the first touch of a
2 MiB huge page takes 6.1 ms at the median on this machine, against 1.1 ms for 2 MiB of small pages. Turning huge
pages off did not help (p99 11 to 14 ms), nor did turning mimalloc's purging off by itself (10 to 14 ms). With
purging off and the heap touched beforehand, p99 is 1.1 to 1.8 ms. A node whose heap is growing pays this cost.

## Results

| | `fill-heavy` | `quote-heavy` |
|---|--:|--:|
| `orderbook-rs` 0.15.3 | 0.180, 0.205, 0.224 | 0.047, 0.045, 0.048 |
| Books alone, without prefetching | 3.90, 3.14, 4.42 (15× to 22×) | 1.62, 1.67, 1.35 (28× to 37×) |
| Whole engine | 0.378, 0.354, 0.467 (1.7× to 2.1×) | 0.617, 0.627, 0.717 (13× to 15×) |

An earlier single run, with the first version, a higher load and no prefaulting, gave 9× and 22× for the books.
The fills were equal in every run. The peer's `CancelMaker` mode cancels own orders that the taker does not
reach, so the benchmark replaces each self-trade with an explicit cancel, for all three, and turns that mode off.

Longer engine runs, one each, with a snapshot in the middle:

| Trace | Rate | Block p50, p99, max | Snapshot | Capture, encode, restore |
|---|--:|--:|--:|--:|
| `quote-heavy`, 50 s at 400,000/s, 1.94 million resting orders | 0.70 | 1.1, 1.8, 9.4 ms | 1,110 MB | 1.9 ms, 1.0 s, 4.5 s |
| `fill-heavy`, 60 s at 60,000/s | 0.32 | 0.28, 1.4, 9.4 ms | 330 MB | 1.6 ms, 0.44 s, 0.97 s |

The cause of the two maxima was not traced; it is the size of one huge page fault.

The example `deep_level` puts good-till-time orders at one price. Median block time over three runs:

| Orders | 1,000 places | 1,000 cancels from the middle | 2,048 expiries |
|--:|--:|--:|--:|
| 10,000 | 0.8 to 0.9 ms | 0.8 to 0.9 ms | 0.6 to 0.9 ms |
| 100,000 | 0.8 to 1.0 ms | 1.4 to 1.5 ms | 1.0 to 1.7 ms |
| 1,000,000 | 0.8 to 1.1 ms | 1.7 to 2.8 ms | 1.2 to 2.0 ms |

No step walks the queue. A cancel still gets 2 to 3.6 times slower at 100 times the depth; the largest item in
that profile (17%) is the tree of expiry times, which only good-till-time orders use.

## What remains

- 400,000 actions a second take about 0.6 core for `quote-heavy`, but a whole core for `fill-heavy`. There, a
  block that settles 20 ms of fills in the embedded ledger takes about 7 ms.
- `cancel_all`, a request or lock renewal of an account with due orders, and the reopening of a half-emptied
  market remove all the orders concerned in one block, at about 1 µs each.
- A `fok` that the level totals admit, but that fails on own or due orders, walks the orders that it crosses.
  Rules version 2 limits that search ([fair-admission.md](fair-admission.md)).
