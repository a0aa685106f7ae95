# A small window for bursts

## Problem

With [late voters skipped](late-voters.md) and [cancels copied](cancel-copies.md), `bursty` on twelve eight-core machines with AVX-512 IFMA had a cancel ack p99 of 129 ms in one run, against a target of 100. All of the tail was in one burst of about 500,000 actions/s.
Its batches spent 78 / 138 ms in the log, because each matcher's window allowed 60 ms above the base latency, and at least 2,048 units: 24,576 for twelve. A cancel passes a matcher's queue, but not what is already in the pipeline.

The log's latency is about its unloaded one over the idle part of its capacity. So a window that halves the cancels' wait also lowers the throughput, and no constant suits both a burst and a long peak.

## Options

Each cell is one run of [the model](order-path-model.md), at the commit "Add switched variants of the admission window for measurement". The bursts are the two hardest of one `bursty` trace, 620,000/s for 0.3 s and 340,000/s for 0.6 s, with costs
like those of the machines above. The step is `peak` from 150,000 to 300,000/s for 3 s, with the default costs, which is about their capacity. A target that rises does so from 0.75 to 1.75 s of backlog, up to 100 ms.

| Target in a burst; least window | Bursts: cancel p99; order p99, ms | Step: cancel p99; order p99 |
|---|--:|--:|
| 60 ms; 2,048, as before | 142; 317 | 120; 738 |
| 60 ms; 683 | 141; 325 | |
| 25 ms; 2,048 | 108; 370 | 106; 1,435 |
| 25 ms; 683 | 114; 343 | 103; 2,369 |
| 25 ms; 683, and cancels take three quarters of the orders' window | 95; 356 | |
| 15 ms; 2,048 | 107; 347 | 105; 2,138 |
| 15 ms; 683 | 91; 367 | 139; 2,291 |

So the small window must end soon, and must not return. I built two rules. Both have a least window of 8,192 units for all matchers together.

- **By the backlog's duration** ("Keep the admission window small in a burst"): a target of 15 ms, which rises to 60 between 0.5 and 0.9 s of backlog. It also held orders at a steady load, mostly on the slow matchers, because it returns whenever the backlog has gone.
- **By the recent use**, which is kept. The target stays at 60 ms, and orders get at most four times the pipeline's mean work of the last 2 s. A steady load never meets that limit, nor does one that doubles. A lasting one doubles it every half second.

| Cancel p99; order p99, ms | The whole `bursty` trace | A step to 300,000/s, with the faster costs | With the default costs |
|---|--:|--:|--:|
| Before | 134; 276 | 62; 220 | 120; 738 |
| By the backlog's duration | 85; 291 | 66; 710 | 130; 1,894 |
| Before, with a step after 2 s instead of 0.7 | | 61; 62 | 121; 229 |
| **By the recent use**, with that step | **69; 370** | 63; 72 | 97; 152 |

**The price is a third more for the orders of a burst.** A load that starts at the capacity from nothing also needs about 1.5 s to reach its window.

## Cancels pass the orders that await their checks

In an overload, a block's results release thousands of orders at once. The origin checks 1,024 every 3 ms, and a batch waited 16 / 60 ms for that. A session's cancel now passes them if they are at least 512.
In two alternating pairs on a busy machine, at 800,000/s with 4 matchers, cancel ack p50 / p99 was 110 / 403 and 104 / 266 ms without that, and 94 / 224 and 102 / 283 with it. So the gain in p99 is not established.

## What failed

- **A target of 100 ms for a lasting backlog.** With four matchers on one busy machine at 800,000/s, cancel p99 was 893 ms against 266, at the same goodput. Stopping the rise while a final block waited over 10 ms for execution gave 274 against 220, and 12% more goodput, which is within that machine's noise.
- **Steering by the wait in the SDK's backlog.** I expected it to move a busy account off a slow matcher sooner. The step's order p99 was 2,138 ms with it and 1,924 without.

## Not built

Cancels in batches of their own, which a leader takes first. In the traces, a cancel's time is about three views, and a view grows with all bytes and signatures under way, also those of the orders that a leader would leave out. Passing them saves at most the part of one view.
