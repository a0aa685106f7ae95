# What limits the order log while cores are idle

## Problem

On 12 eight-core matchers, `quote-heavy` was [refused above 366,000 actions a second](where-the-time-goes.md) with a third of the cores idle and no thread saturated. Reading the code gave four candidates: the block's size, an origin's share of a block,
the four concurrent checks of an origin's own requests, and the admission window. One machine cannot tell them apart, because 12 matchers at that rate need over 50 cores.

## Method

A scratch build of `936f8dee` counted, for each proposal, the actions that it took and the valid and unchecked ones that it left, and read each limit from the environment. It ran on 12 eight-core Zen 3 virtual machines without IFMA, with trace logs, for 27 s.
Each column is one run, without an audit. One or two matchers were on slow hosts, and fell behind in each.

| | `quote-heavy`, 450,000/s | The same, with larger limits | `fill-heavy`, 330,000/s, with them |
|---|--:|--:|--:|
| Acked each second | 269,000 | 303,000 | 191,000 |
| A leader's mean block, KiB | 1,500 to **2,067** | 2,000 to 3,600 | 1,350 to 1,600 |
| Valid actions that it left out | Up to **23,000** | Up to 1,100 | 200 |
| Blocks a second | 24 | 21 | 28 |
| Signatures; replica thread; execution, in cores | 3.7; 0.6; 0.5 | 4.1; 0.6; 0.55 | 3.0; 0.55; 0.7 |
| Machines idle, % | 21 | 15 | 28 |

The larger limits were 6 MB for a block, 16,384 actions for a share, and 16 checks. In the first run, under one batch a second was denied a share, and an own batch took 15 ms to check with either count. So the gain is the block's.

## Findings

- **Blocks were full.** 2 MiB hold 12,300 of these requests, since a session's header made each one longer, and 30 such blocks a second are the earlier 366,000. Rules version 4 allows 6 MiB, which the limit of 32,768 actions about matches.
- **The window stops at about three quarters of the processors' limit.** In the last column nothing was full. The log took 90 ms, or 2.6 views, and the window allows 60 ms above an idle log's 25. A queue's delay reaches that multiple near 75% of its capacity.
- **The replica thread took 2 to 2.8 µs an action,** so it would saturate before 450,000. About a third of that was the decoding of batches. They arrive with the votes, so the leader did it between a notarization and its next proposal, which were 12 ms apart.
  A thread of its own now decodes frames of 8 KiB or more. With 4 matchers at 150,000/s on a loaded machine, it took 0.12 of a core, and left 0.55 to the replica thread, which there also serves a quarter of the clients.
- **Without IFMA, signatures take 13 µs,** and fill the cores near 300,000/s.
- A matcher that falls behind downloads each block beside the live batches, 100 MB/s instead of 36. It does not return while the others run at their own limit.

## Result

`94aad131` has the larger blocks, the decoding thread and [the sequencer's](sequencer-thread.md), so their gains are not separate here. It ran once each for 27 s on 12 eight-core Zen 5 machines with IFMA, which are **faster than those above**. Their hosts took 0 to 32% of their time,
and up to 46% of a load machine's. The audit of `quote-heavy` passed without `--rematch`, and the other did not finish.

| | `quote-heavy`, 450,000/s | `fill-heavy`, 320,000/s |
|---|--:|--:|
| Refused | 58,135, mostly in the first 6 s | 0 |
| Final p50 / p99, ms | 104 / a miss | 73 / 152 |
| Order log, mean / p99, ms | 30 / 100 | 21 / 63 |
| Execution thread, % of a core | 40 to 67 | 48 to 76 |
| Replica; decoding; sequencer; signatures, in cores | 0.5; 0.2; 0.2; 1.4 | 0.5; 0.16; 0.14; 1.1 |

At 90 blocks a second, a mean block was under 1 MiB, so this run does not show the larger limit's gain. **`quote-heavy` still misses.** Its acks took over 1 s at p99 in nine of the seconds, while the matchers' stages stayed near 100 ms, so I believe that the tail waits in the SDK. That was not traced.

One matcher, whose host took 23%, fell behind at the start and never returned, with its execution thread a third busy. Its pool drops live batches after about half a second, so it needs the history, at 77 MB/s. That came at about 65 MB/s, here and in the first run.
The next request leaves only after the last response is verified, and the live batches that the node discards share its link. **So I estimate that above 350,000 actions a second, a matcher that is a second behind stays behind.** The cause is from the code and those rates, and [a later change](history-pipelining.md) overlaps the two steps.

## Not built

- **Omitting the keys that every matcher's ledger has.** They are about 23 of a request's 125 bytes between matchers. But a client could change its key while its request travels. Matchers that are ahead could then not decode the batch, which would delay 255 other requests.
- **Decoding in the signature job.** A proposal names batches by digest, so the vote's sync would wait for the checks again.
- **Faster signatures.** By the profile of the IFMA code at 600 signatures a job, the buckets take 45%, the square roots 18% and the buckets' sums 16%. A separate window width for the keys' upper halves would save an estimated 4%, and a cache of keys 3%, since a job already merges a busy account's.
