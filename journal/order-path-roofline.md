# The order path's threads, and what delays an ack under load

## Problem

The targets for 12 eight-core matchers are 450,000 actions/s of `quote-heavy` and 300,000 of `fill-heavy`, with a cancel ack p99 of 80 ms at 300,000/s of `peak`. They assume AVX-512 IFMA, which
none of the machines below had. "One machine" is an idle 32-thread AMD Zen 3 virtual machine with 4 matchers, 4 validators and `bench`, 2 million accounts, and a release build without LTO. Its runs last 6 to 14 s and span no checkpoint.

## Roofline

Thread time on that machine, with `b03f8a81`'s code, one run each. The limit is the thread count over the cost.

| Thread | `quote-heavy`, about 370,000/s | `fill-heavy`, 300,000/s | Limit, actions/s |
|---|--:|--:|--:|
| Signatures, 6 threads, AVX2 | 8.7 µs | 10.9 µs | 690,000; 550,000 |
| Execution | 1.4 | 2.7 | 740,000; 375,000 |
| Replica, with a quarter of the clients | 1.8 | 2.1 | 570,000; 480,000 |
| Client connections, for each own request | 5 | 5.7 | Over 2 million with 12 matchers |
| The SDK and `bench` | 7 to 8 | 10.5 | About 110,000 for one client's task |
| An origin's upload: 11 copies of 100 bytes | | | 90,000 for each origin at 100 MB/s |

`fill-heavy` passed there at 300,000/s, with a final p99 of 301 ms. `quote-heavy` stopped near 370,000/s with 26 of the 32 hardware threads busy.

On 12 separate eight-core machines of that kind (`705f9de1`, one audited run each), **execution is the limit, and the targets are missed**. `peak` at the full size carried 270,000 of 300,000/s, and `fill-heavy` 257,000 of 300,000.
In the first, execution was 86% busy, signatures took 2.2 cores and the replica thread 0.5, and the machines were 27% idle. At 150,000/s, cancel ack p99 was about 85 ms, and at 300,000/s it was 300 to 650.

## Less work on the replica thread

`b03f8a81` made these changes together, and I measured none by itself. The thread's cost stayed near the earlier 1.7 to 1.8 µs, which was measured on a faster processor, so no gain is established.

- A batch's action count, its cancel-only flag and its rules version are computed once. They were recomputed from cold memory at each proposal and vote.
- The decoder checks the compact form while it reads, instead of encoding the batch again.
- A block's two encodings are allocated at their final length.
- The set of batched request IDs is a hash table. Its B-tree was dropped whole every 2 s, on this thread.
- A node that is not the leader starts a second signature job only for 256 signatures, unless a vote waits. There are six such jobs instead of four.

## Not built

- **Checking each batch on 7 of 12 matchers**, chosen by its digest. Every quorum then has an honest checker, and signatures cost 42% less. But 4 faulty matchers could forge an order, where 9 are needed now.
- **Sending the points' x coordinates.** It would remove about half of an AVX2 check, and add 45% to the upload, which the busiest origin cannot spare.
- **Decoding a batch in its signature job.** It moves about 0.1 µs, and a lagging node, which skips the checks, would pay that on its execution thread.
- **Logging batches on arrival**, so that a vote's sync is small. It changes the vote log's format.

## Latency

12 matchers on the one machine, so about 2.5 hardware threads each, and `fill-heavy` at 60,000/s with 200,000 accounts. Figures are ack p50 / p99 in ms, in two alternating pairs of 6 s runs.

| A voter | First pair | Second pair |
|---|--:|--:|
| Syncs its vote after the block's signature checks | 28 / 46 | 27 / 44 |
| **Syncs it during them** | 27 / 47 | 26 / 43 |

The gain is about 1 ms, because a leader proposes only batches that it has checked, and most voters have checked those too by then. An earlier scratch build showed 36 / 63 against 30 / 54, but a mistake in it made the replica thread
spin. In that build, proposing unchecked batches as well gave 31 / 54, and a leader that waits 4 ms for checks instead of 1.5 gave 36 / 61. Neither was kept.

With 4 matchers on that machine, an ack takes 13 / 22 ms. So the p99 is 1.7 times the median with either count, and I did not reproduce the factor of three that separate machines have shown.
