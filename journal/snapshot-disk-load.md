# What snapshots cost a disk

## Problem

The worst second's final p99 should be at most twice the median second's. With 10 million accounts, a ledger's snapshot has 1.05 GB, and a matcher's order log snapshot 2.2 GB. Eight nodes on one disk then write about 210 MB/s of
snapshots, beside 160 of logs. In the first of [three runs](recovery-at-ten-million-accounts.md#three-runs), quiet seconds had a p99 of 75 to 80 ms. During scans and downloads it was 150 to 840, and a probe's slowest `fdatasync` of each second took 30 to 70 ms.

## Deleting

A thread wrote 16 KiB and synced every 3 ms on the idle machine (ext4 with `discard`, no journal), beside these:

| Beside it | p99 of the sync, ms |
|---|--:|
| Nothing | 1.6 |
| Writing a new file at 500 MB/s | 2.5 |
| Overwriting that file | 1.4 |
| Deleting 1.5 GB, twice | 29; 21 |
| Deleting 5 GB, twice, for 2.4 s each | 133; 218 |
| Truncating 1.5 GB by 8 MiB every 20 ms, twice | 1.3; 1.2 |

On a busy machine, new blocks also fell to 130 to 220 MB/s after the first gigabyte, while overwrites kept 1,070 or more. So **a deleted snapshot's file is renamed, and the next snapshot overwrites it** (`77eaaf2d2`). Stepwise truncation needs a timer, and still allocates.
Both would damage a backup that has the file open or linked, so the store reuses a file only if it has one link and the kernel grants a write lease. The peak disk usage is the same, but permanent.

## Compression

Chunks of 26 KB, one busy core, from a generated ledger of 10 million accounts and from two parts of a `fill-heavy` order log snapshot. Generated amounts are round, which flatters the first column.

| Size; MB/s | Accounts | Accounts with many balances | Retained records |
|---|--:|--:|--:|
| LZ4 | 0.50; 998 | 0.67; 594 | 0.80; 504 |
| Zstandard -5 | 0.49; 1,036 | 0.61; 460 | 0.81; 577 |
| **Zstandard -1** | 0.40; 766 | 0.54; 380 | 0.71; 358 |
| Zstandard 1 | 0.40; 578 | 0.51; 308 | 0.66; 300 |

With `f642d8d84`, in the third run, the files had 0.45 and 0.90 GB. Digests and downloads still use the raw chunks. A node compresses only once its `chain_id` file makes older releases refuse the directory.

**It costs CPU time:** an order log snapshot took about 7 s of the background thread instead of about 3, with writes to a RAM disk included. Three local snapshots a minute then kept that thread half busy, and finished too late to bring `A` below 38 s.
So a local scan now takes a second for each 150 MB, up to a quarter of the interval, and the next starts after twice that time. A state of 2.2 GB gets one. That rule (`a1934edd4`) came after the runs. It later became two.

## Yielding to votes

[Samples of each second](checkpoint-publication.md#finding-the-mechanisms) showed that the bytes alone do no harm: at 620 MB/s the p99 was 59 ms, and at 450 MB/s on the same disk it was 172. What differed was the duration of a sync.
A fixed lower rate would lengthen every restart, and `ioprio` does not reach a virtual disk's host. So a node now times its vote log's syncs (`0668ad225`). While their moving average exceeds twice its recent minimum by 2 ms, a stored
scan runs at a third of its rate, and no local snapshot starts. A checkpoint then takes up to 48 s, which is harmless only because [its leader waits](checkpoint-publication.md). A pause instead of a slowdown would end in a burst.

A scan's slices were also at most 50 ms apart, so a state of 20 MiB was scanned within 2 s. With 100 validators on one machine, the 4 s after a capture then had a final p99 of 490 ms against 330. The limit is now 400 ms. I did not
measure that layout again.

## Result

**The target is missed, and no run isolates a change's gain in latency.**

| Run | Worst second over the median, before any fault | The limit |
|---|---|---|
| 1 | 8, from second 70 on | The disk. Before that, `bench` signed ahead on every core, and 65% of the actions were refused. The script now gives it 8 threads. |
| 2, with reused files and one local snapshot | 13.6 | The disk: syncs of 30 to 150 ms during each scan |
| 3, with compression and three matchers in RAM | Refusals in half of the seconds | The cores, with a contended host: no sync took over 25 ms. In the last 40 s, after `bench` had signed everything, the p99 was 68 to 128 ms; no checkpoint started then. |

**Wrong guess: deletion was the cause.** Reuse removed it, and the second run was worse, with more bytes. [Later runs](recovery-at-ten-million-accounts.md#three-later-runs) reached 3.1.

Eight validators on three cores need about 15 core-seconds for a checkpoint, by arithmetic, within 16 s and at nice 15. In run 1, a starved scan took 45 s. A voter without the root withholds its vote, so such machines need a quarter of their time idle,
or a longer `checkpoint_delay_us`.
