# The order history at 300,000 actions a second

This replaces the storage of [the first order history](order-history.md). Its gaps and its answers stay.

## The problem

That design wrote three to five LSM keys per order. It [took](cost-of-rules-version-4.md) 10 to 13 µs per order in one thread, as much again in compaction, and 270 bytes on disk. So it would have had gaps
from about 100,000 orders a second, 16 GiB held minutes, and its flushes delayed the syncs of matchers on the same disk.

## The roofline

`peak` at 150,000 actions a second has 200,000 order events and 90,000 closed orders a second, and 3 million open ones. An event needs one lookup among those, which is two or three cache misses (0.3 µs),
and about 30 bytes in a journal. A closed order never changes, and has about 25 bytes of information. So the floor is 0.1 core, and 8 GB an hour at rest.

## Options

| Option | Outcome |
|---|---|
| Several writer threads | Not built. It removes the gaps, and none of the processor time, the size or the disk load. |
| One LSM key per account and interval | Not built. With Zipf accounts, 10 s of orders still have a third as many accounts, and compaction rewrites the records. |
| The journal as the store, with an index of offsets | Not built. It keeps every version of an order: 28 GB an hour. |
| Tables that are merged in tiers | Not built. A busy account's part of a large table needs two more sort orders, by change and by `client_order_id`. |
| Persistent B-trees in memory, and immutable tables (bd275c4e) | 0.58 core in the writer and 0.15 in flushes, at a mean of 190,000 actions a second: 2.4 µs per event. I had guessed 1.2. It would saturate near the peak. |
| **Hash shards and sorted runs in memory, and the same tables** (7f80841f) | Chosen. See below. |

## The design

- **Open orders** are in 16,384 hash tables by account, with the encoded record inline. A reader or a snapshot shares a shard, and the writer copies it only if it changes meanwhile.
- **Closed orders** become a sorted run per block. Each million become a table, sorted by account and order ID, which is never merged. A run and a table are the same to a reader.
- **A table has one Bloom filter** for accounts and for (account, `client_order_id`, rank), of which a lookup reads 520 bytes. The rank is in the key because a maker that reuses one ID would otherwise make a search for
  a rejected order read its whole history. A page tightens its bound as it goes from table to table.
- **The journal** has one frame per block, and a snapshot of the open orders replaces it once it is twice as large. Every file is synced after each megabyte, or each 250 ms, so no sync is large.
- **There is no manifest.** Tables name their blocks, so a missing or damaged one becomes a gap, like one that the size limit deleted.

The price: a read may visit every table, about 500 at 16 GiB. So a resumed order stream now gives a snapshot beyond 500 rejected orders, each of which needs such a lookup.

## Measurements

`scripts/order-history-benchmark --matchers 4` on an otherwise idle 32-core AMD EPYC virtual machine. **Each column is one run.** The first two had one seed and the same disk for every node. The builds also differ in
the [index](index-at-10000-markets.md) and in the matchers.

| | 36200bd6, `fill-heavy` at 60,000/s | This design | This design, `peak` |
|---|--:|--:|--:|
| Writer, cores | 0.67 | 0.16 | 0.33 |
| Compaction or flushes, cores | 0.37, with the index's | 0.04 | 0.14 |
| Whole gateway, cores | 2.34 | 1.30 | 2.48 |
| History, bytes per action, with its journal | 262 | 44 | 23 |
| Ack p99; final p99, ms | 33; 78 | 26; 74 | Overloaded |
| Gaps | None | None | None |
| Busiest account, ms: newest page; oldest page; changes; an absent order | 2.3; 21; 37; 1.6 | 2.0; 2.5; 43; 19 | 86; 84; 139; 16 |
| A rare account's page, ms | 1.3 | 1.8 | 2.4 |

`peak` had 10,000 markets and 2 million accounts, and offered 150,000 actions a second for 30 s and 300,000 for 60 s, on a RAM disk. The matchers, without AVX-512 IFMA, had 3.6 million misses among those 22.5 million actions, so the
gateway got less than the full peak. The writer took about 1.5 µs per action, so by extrapolation 300,000 a second take under half of its thread. The disk's effect on 12 matchers was not measured again.

A table has 33 bytes per order, so 16 GiB hold about 90 minutes of `peak`. A gateway that was killed twice at 20,000 actions a second had no gap, and five accounts' orders and fills equalled a second gateway's.

A busy account's reads were slow because they decoded all its orders in memory, and sorted the open ones. They now compare IDs first and keep only a page, which is not timed yet.
The rest of the gap to the floor is spread over the shard's cache misses, two encodings of each record, and the merges of runs.

## An order's identity

The engine now stores each resting order's ID under rules version 4, so the guess across a gap is gone. It has no ID for a closed order. Reporting such an order's outcome could describe a later one with the same
`client_order_id`, so an order that closed in a gap is now always `unknown`. After a gap of over a minute, most were already.
