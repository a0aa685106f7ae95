# Ten million accounts in a validator

## Problem

A validator with 10 million accounts needed 1,625 MiB, and an archive 270 more. The target is 1,100 MiB, with a goal of 900.
An account of a generated cluster has a 32-byte key, a lock, a nonce and four amounts. It took 48 bytes of credentials, a 64-byte row, about 17 in a table of available amounts, 9 in the owner index,
and 4 in overlay indexes. The key cannot shrink, so 305 MiB is the floor while keys stay in memory.

## What accounts hold

From a `peak` trace of 360 s with 10 million accounts and 10,000 markets, if every buy order filled, which is an upper bound:

| Amounts | Up to 4 | 5 | 6 to 8 | 9 to 64 | More |
|---|--:|--:|--:|--:|--:|
| Accounts, thousands | 7,460 | 1,704 | 588 | 231 | 17 |
| Their amounts, millions | 29.8 | 8.5 | 3.8 | 3.9 | 4.3 |

So a fifth inline amount saves 1.7 million allocations, and the rest is a long tail up to 10,000.

## Options

Only the last was built. The other sizes are arithmetic.

| Layout | Bytes | Verdict |
|---|--:|---|
| One 64-byte row, and keys in memory | 104 | 992 MiB before any growth |
| The same, with keys in a file and a 12-byte fingerprint | 81 | A checkpoint's root, and so a vote, would depend on reading that file. The ledger does no I/O today. |
| Variable-length rows in shared pages | 80 | A write during a snapshot copies a page, which [failed before](state-machine-tuning.md), and growing pages fragment the heap. |
| Compressed cold pages and a table of hot rows | 76 | It could reach the goal. But about a quarter of a fill's accounts are cold, and each would cost a decoding and a write-back. |
| 40-byte rows with four amounts | 79 | No space for a nonce, which flatters accounts that have never locked anything |
| **48-byte rows with five amounts** | **87** | Chosen: 32 for the key, 48, 5 for the owner index, and 2 for the overlay index |

An amount is one word: 17 bits for its kind and asset, and 47 for its value. The deadline, the generation and the nonce share another. A row with any larger value or a sixth amount has a hash table, with two words
per slot if an amount needs them. So unusual values cost memory and never an answer.

The table replaces a sorted array, whose bitmap covered only 256 assets. Its slot follows from the row alone, so one prefetch suffices, and an insertion moves nothing. It takes about 11 bytes an amount instead of 10,
and a snapshot sorts it. The hash is unseeded: by my estimate, an owner who chooses 5,000 of 10,000 assets to collide lengthens its own probes to about 1 µs, less than the old insertion's 100 kB copy.

Keys are in pages that only a change of a key writes. A nonce used to be stored beside its key, so each transaction left an overlay entry in a matcher's key directory for ever.

## The allocator padded everything

**Wrong guess: my arithmetic gave 880 MiB, and a validator started at 1,266.** Allocating 256 MiB of one size showed why:

| Block | 48 B | 80 B | 8 KiB | 32 KiB | 512 KiB | 1 MiB |
|---|--:|--:|--:|--:|--:|--:|
| Resident over requested, `mimalloc` crate | 1.34 | 1.20 | 1.34 | 1.34 | | 1.09 |
| `bexley-allocator` | 1.00 | 1.00 | | 1.00 | 1.00 | 1.07 |

The crate calls `mi_malloc_aligned` for every request, and mimalloc 3 then adds `align - 1` bytes unless the size class is a small power of two. A size that was tuned to fill its class thus took the next.
Calling `mi_malloc` for default alignments helps every role. Blocks above 512 KiB get another 64 KiB, so the rows' segments are now 512 KiB.

## Each step

`examples/settlement --accounts 10000000 --markets 10000`, one run each on a 32-core machine at a load of 40 to 60, without LTO. Times vary by 30%.

| | MiB after 1.8 million fills | ns a fill | Restore, s | Scan, s |
|---|--:|--:|--:|--:|
| Before, `eafb5992` | 1,540 | 859; 1,056 | 3.2; 5.7 | 0.90; 0.94 |
| The rows | 1,085 | 694 | 1.9 | 1.26 |
| The allocator and the segments, `f27064d0` | 900 | 466 | 2.5 | 0.90 |

With 2 million accounts and 300 markets, the rows took 347 ns a fill against 344, both at once, and 219 MiB against 321.
A profile of that case is flat: 90 ns move the amounts, 56 prefetch, 49 decode, 40 grow tables, and 11 hash. Growing a table without a temporary list (`bbda9710`) changed nothing that I could measure.

**Restore.** The rows, the keys and the owner index each decode every chunk on a thread of their own, beside the caller's reads. Decoding three times is cheaper than handing over decoded records, and each thread takes its
own page faults. Alternating, at a load of 64: 4.3 and 2.9 s on one thread, 2.1 and 1.4 on three. The index first kept 8 bytes per account while it looked for duplicates, and now compares the keys themselves, which I did not time.
I expected 90 MiB from that, but with it and the threads a validator started only 15 MiB lower. The example suggests that the threads leave up to 57 MiB in the heap (933 against 990 MiB, twice).

**Snapshots.** A scan over 2 s under load adds 30 MiB, and one that stalls for 20 s another 41, as before. A fill costs about 1.4 times as much while a scan shares its rows. Pre-images instead of overlays would end that, and were not built.

**Archives.** An object of 96 MiB grew by doubling and was then shifted behind its index. Its frames now stay separate, and a settlement object holds 33 MiB of blocks (`931527a1`). Smaller objects would each cost a catalog entry for ever,
and a temporary file would stop the moves when the disk is full, which is when they are needed.

## On a cluster

4 matchers and 4 validators, three of them archives, on one shared 32-core machine: 10 million accounts, 10,000 markets, and the first 100 s of `peak` at 150,000 actions/s with 5,000 transfers/s. One run each.

| Validator's resident MiB | At the start | At the end | Archives at the end | Traffic |
|---|--:|--:|--:|---|
| The rows, before the allocator | 1,266 | 1,335 | 1,362 to 1,390 | All of it executed; final p99 101 ms |
| With the allocator | 972 | 1,063 | 1,052 to 1,062 | Other work took the load average above 200, and 96% was refused |
| With three threads and the smaller index | 957 to 968 | 1,077 | 1,103 to 1,108; 1,122 at most | At a load of 100, 75% was refused |

**So 1,100 MiB is not shown.** The only run that kept up added 69 MiB, and up to 124 in an archive, which would now give 1,030 and 1,090. In the other two, backlogs added more than the fills. Six minutes of `peak` add
more balances, and keyed transactions 93 MiB. The next gains, in order: the 75 MiB by which a node's start exceeds its tables, the backlogs of a stall, narrower idempotency records, and then 190 MiB from keys outside memory or 110 from cold pages.

## Long runs

To separate leaks from new balances, a cluster of 4 matchers and 4 validators ran for 25 minutes with 20,000 accounts and 4 markets, at 5,000 fills and 1,000 transfers a second (one run).
A validator that is no archive grew from 35 to 49 MiB in the first 8 minutes. Other work then raised the machine's load average to 260, and the three rose to 131, 161 and 155 MiB in a few steps; the archive reached 200.
In the last 6 minutes none grew by over 2 MiB. So I found no leak for each block or transaction, but a stall's backlog stays in a heap that never shrinks. I did not identify which queues made those steps,
and no run lasted an hour.
