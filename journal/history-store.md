# The history store

## Problem

At 60,000 fills a second, each order log archive wrote 0.9 TB a day to its own disk, and each settlement archive 0.1 TB. An archive
that lost its disk replayed every block before it could vote, and `audit` could start only at genesis, on one ledger.

Commit 6534361 has the store and the ranged audit. Every figure below is from a development build (optimization level 2), on a
32-core virtual machine that other work kept at a load of 65 to 160. The clusters had 4 matchers and 4 validators.

## Compression

One run of `fill-heavy`: 30,000 actions a second for 50 s, 2 million accounts, 300 markets. The first two rows are `zstd -b` on one
stored segment of each chain, in frames of 4 MiB.

| Data | Level 1 | Level 3 (chosen) | Level 9 |
|---|---|---|---|
| Order log | 1.48 at 205 MB/s | 1.53 at 118 MB/s | 1.58 at 30 MB/s |
| Settlement | 1.36 at 287 MB/s | 1.56 at 101 MB/s | 1.63 at 24 MB/s |
| Snapshot of 208 MB | | 2.6 | |

Compression alone does not make history cheap: a request's signature and public key are 96 random bytes of about 175. The order log
still takes 0.6 TB a day. The gain is that those bytes can be on an object store instead of a disk that must sync votes. Replacing
each public key with a reference to its account could save up to 32 more bytes, but a frame would then not decode alone. I did not build that.

The mover's thread took 3.6 s of CPU for 261 MB of order log, with the write and the read back. At peak that is about 0.15 cores,
at nice 15. **Its effect on ack latency was not measured.**

## Decisions

These were made by reasoning, without building the alternatives.

| Decision | Why |
|---|---|
| Objects hold ranges of heights, and are not copies of files | Repairs are small files that shadow a segment. Reading by height moves both kinds, and skips damaged blocks. |
| A local catalog | With only a listing, an archive that starts while its store is down would see a gap, and refill its disk from its peers. |
| A keyed tag in each name | To take back an object after a lost disk, the archive must know that it is genuine. Verifying the blocks would download all of history. |
| The local store is written without `object_store` | The library writes and syncs a whole object at once. The vote log's sync would wait behind 44 MB, so objects are written like segments, 512 KiB at a time. Reads and listings use the library. |
| A read waits at most 2 s, and then reads fail at once for 5 s | Reads share two threads with peers that catch up. |
| Every local sealed block is uploaded, even if the catalog lists it | The listed object may be the damaged one that this block repairs, and damage is remembered only in memory. |
| The store is scrubbed by sampling | A pass over a year would read 200 TB. |
| A checkpoint after four times its size of blocks | It bounds the checkpoints at a quarter of the settlement blocks, and an idle chain stores almost none. |

MinIO finds a flipped bit itself, and answers with a server error instead of wrong bytes. So an object also counts as damaged if its
read fails while the server answers another request. A false verdict costs only a fetch from a peer, or lasts until the next check.

The proof of an old fill needs a working store or another archive. That of a new fill [does not](bugs/fill-proof-needs-old-blocks.md).

## Audit

1,626,452 fills, 100,000 accounts, and 7 ranges of unequal length, from a stopped cluster. Three alternating runs:

| `--jobs` | Seconds | Fills a second |
|---|---|---|
| 1 | 5.1, 5.0, 5.6 | 290,000 to 330,000 |
| 8 | 2.1, 2.6, 3.4 | 480,000 to 770,000 |

Both used 6.6 to 7.0 s of user time. The ranges are so short that their start dominates. With 2 million accounts, one audit of
1,491,701 fills in 3 ranges took 9.1 s. Long ranges were not measured.

An archive answers its clients at about 50 MB/s in all, so the audit reads a store directly when it can.

A snapshot has no fill sequences, so a range cannot check its first fill in each market. The ranges therefore return those fills, and
the merge checks them. Each forgery test of the audit also runs split at every height, and must report the same checks.

## The gateway's index

A rebuild reads stripes of 128 blocks from four archives. For the same chain, in three alternating runs, the time until the first fill
was served fell from 10.7, 13.2 and 8.9 s to 10.0, 9.2 and 7.3 s. The index's one writer limits a busy chain. With
`fill_retention_hours`, a rebuild also skips the fills that it would prune (commit 0137fee), which was not timed.

Starting an empty index at a ledger checkpoint was rejected: a checkpoint has no candles, no count of the withdrawals of rules version 1,
and no fill sequences, so the gateway would call an old settled fill void. The index has no object store, and is bounded only by
`fill_retention_hours`. That is off by default, because the adapter refuses a gateway that has pruned.

## Not done

An archive without its store still fetches old blocks from one peer at a time. `audit --rematch` and `export withdrawals` start at genesis.
