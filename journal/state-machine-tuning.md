# Tuning the validator and the matcher

## Problem

With 1,000 validators at four per core and 60,000 fills a second, CPU time is latency. A validator's
profile was 40% pairings, 32% ledger, 4% or more Merkle hashing, 3% Postcard, and 10% page faults and
copies. On those virtual machines a fresh huge page takes 6 to 8 ms to map.

All figures below come from a 32-core machine at a load average of 70 to 170. Old and new ran at the same
time, with new seeds for each round. Single figures vary by 30%, so only differences that held in every
pair count as gains.

## Page faults

A cluster of 4 matchers and 4 validators on 8 cores, with 2 million accounts, 30,000 actions a second for
45 s and a checkpoint every 15 s. One run each. The first fell behind the offered load, so it did less work.

| Allocator | Faults of a matcher, outside the prefault thread | Its peak memory | Faults of a validator |
|---|--:|--:|--:|
| mimalloc's default: purge after 1 s | 82,631 | 1,363 MiB | 2,661 |
| Never purge | 432 | 1,064 MiB | 94 |
| The same, with the prefault thread | about 160, on threads that the start does not use | 1,390 MiB | no thread |

Purging splits huge pages, and the same memory is then mapped again 4 KiB at a time. A longer delay would
not help: when it ends, mimalloc purges everything that is free at that moment.

The prefault thread finds the top of the heap by allocating and freeing 63 MiB, and populates up to there.
On the same threads, faults fell from about 440 to 160, for about 330 MiB, because each of mimalloc's
32 MiB units is mapped whole. Validators have a memory limit and a heap that barely grows, so they do not
run it. Nor does a process below 128 MiB. The thread later started at the bottom of the heap instead of at
its first probe; that was not measured.

## Ledger

`examples/settlement.rs` with mimalloc, purging off; the median block of each of three runs.

| | Before | After |
|---|--:|--:|
| ns per fill | 427, 471, 1,094 | 205, 212, 215 |
| The same, one fill per receipt | 464, 572, 1,120 | 274, 275, 338 |
| The same, with a snapshot stalled for 20 s | 429, 511, 562 | 420, 455, 1,047 |
| Memory that this snapshot adds | 104 to 108 MiB | 34 to 36 MiB |
| Encode and hash a snapshot | 431, 445, 671 ms | 176, 192, 376 ms |
| Clone | 1.2 to 2.4 ms | 0.6 to 1.5 ms |

Five changes went in together, and were not measured singly:

- **One 64-byte row per account** holds the lock and five amounts. Before, a fill followed a page pointer,
  four header lines and the amounts. A larger account keeps a bitmap of its assets in the row, so one
  prefetch finds the right amount.
- **Overlays replace page copies.** Zipf traffic touches almost every 32-account page within seconds, but
  few of its accounts.
- **No atomic instruction per write.** `Arc::make_mut` runs a compare-and-swap for the weak count.
- **A decoder without Serde or allocation**, which prefetches each fill's rows as it goes.
- **Fees are credited once per block**, not twice per receipt.

That step took a fill from 432 to 267 ns in one pair of runs, and the snapshot, now encoded in place, from
416 to 215 ms. Forcing the asset search inline gave the rest: 304, 336, 398 against 272, 335, 341 in a
later, noisier round, so it is uncertain.

**The cost is memory at rest.** `lock-model.md` had rejected inline rows for that reason. In the cluster
above, a validator starts at 325 MiB instead of 297, and peaks at 406 MiB instead of 431, although the old
run settled about a third of the fills. Growing overlays in blocks instead of doubling a vector lowered
the peak to 392 MiB. Blocks of 16 and of 64 rows were indistinguishable. The goal of 384 MiB is missed.

**Snapshot bytes are unchanged**, about 197 MB for that cluster, because balance proofs fix the account
chunk's encoding. Compressing the file was not tried.

## Merkle trees

BLAKE3 vectorizes only inside a long message, so each leaf and node was a serial compression. Hashing 16
messages at once, `examples/merkle_tree.rs` gives, in ns per receipt:

| Receipts per batch | 8 | 40 | 150 | 600 |
|---|--:|--:|--:|--:|
| Singly | 385 to 406 | 405 to 428 | 418 to 422 | 442 to 445 |
| In lanes | 237 to 241 | 160 to 185 | 133 to 138 | 140 to 159 |

The library's own `hash_many` takes only whole blocks, and a node has 65 bytes. The AVX2 build of the same
source was not run. Separately, the domain byte made the library hash a long input's first 16 KiB in
groups of 1, 1, 2, 4 and 8 chunks. Copying that prefix fixes it; its gain was within the noise.

## BLS verification

| µs | Before | After |
|---|--:|--:|
| 9 of 12 | 1,258, 1,330, 1,439 | 940, 944, 1,132 |
| The first 667 of 1,000 | 1,159, 1,242, 1,764 | 838, 850, 1,202 |
| 667 of 1,000, scattered | not measured | 932, 956, 1,468 |
| Load 1,000 keys | 27,000 to 38,000 | 40,000 to 51,000 |

The first row shows the pairing alone: one Miller loop for both pairs, with the generator's lines from a
table, saves about a quarter. Subset sums of four keys take 750 KB per 1,000 members, and cut 333 random
additions to about 200. Sums of eight would take 6 MB in each of 1,000 processes, and were not built. What
remains is field multiplication in blst.

## Engine

`benchmarks/matching-peers`, timed by thread CPU time; `fill-heavy` at 60,000 actions a second for 20 s, in
million actions per second. The four builds ran at once, twice each.

| Build | Rate |
|---|--:|
| Before | 0.447, 0.453 |
| The new ledger and Merkle hashing | 0.389, 0.436 |
| Timers read only while an account is due; one tree entry per 256 accounts; no atomics in pages | 0.465, 0.460 |
| The first two prefetch stages in groups of eight | 0.545, 0.646 |

Two more seeds gave 0.29 to 0.35 before and 0.35 to 0.47 after. At 400,000 actions a second, three seeds
gave 0.30 to 0.45 before and 0.40 to 0.55 after. `quote-heavy` did not change beyond the noise: 0.51 to
0.95 before, 0.66 to 1.03 after.

- **Wrong guess: a faster ledger speeds up the engine.** It did not measurably. The request path dominates.
- **Half of the prefetch pipeline's time was its own stall** on the pointer to a page of owner keys. One
  request's stages are too far apart for the CPU to overlap them with the next one's; a tight loop is not.
- **Failed: deleting claims when they reach zero**, to avoid resizes. It gave 0.36 to 0.43 against 0.35 to
  0.47, and was dropped.

An action still costs 1.5 to 2.9 µs here, against a goal of 1.2. The profile is flat: prefetching 25%,
the claims table about 20%, and nothing else above 6%.
