# Limiting the calls that execute nothing

## Problem

[Allowances](fair-admission.md) bound what an account adds to the log, but a refusal or a replay costs none. A node answered
them as fast as it could, so a flooder with 64 requests in flight sent 11,000 to 17,000 requests of 256 actions a second.

Each flood ran for 10 s on an idle 8-core virtual machine: 4 matchers, 4 validators, a gateway and 10,000 honest actions a second
on six cores, and the flooder on two (`429f9fb`, development profile). Ack p99 in ms, in two runs:

| Flood | Calm | Flooded | Cause |
|---|--:|--:|---|
| Retries | 23; 42 | 1,380; 2,026 | While replays flood the log, every request is inspected. Connections took turns of one *request*, so an honest one got 16 inspections per task. The gateway's, which had fewer, took 171 and 122. |
| Missing cancels | 57; 50 | 147; 117 | Processor time: decoding, copying and inspecting 3 million actions a second, to refuse them |
| Unlocks | 55; 44 | 164; 64 | The same |
| 100 accounts' orders | 40; 56 | 248; 274 | The same, and the work that their allowances do permit |

## Options

| Option | Result |
|---|---|
| Stop reading a connection that causes refusals | Not built. A gateway's users share its connections, so one of them could stall the others. It also delays the flooder's own cancels. |
| Close it | Not built. A handshake costs more than a refusal. |
| Refuse at the gateway until `retry_after_us` | Not built. It does nothing for direct clients, and a retry must still get its result. |
| Delay only those answers, and stop reading only if that does not help | Chosen. A gateway bounds what its users have in flight, so delayed answers alone keep it below the second step. |

The count is per address, so a reconnection gets no new budget of invalid signatures. `Overloaded` for a request is not counted: honest
clients get it in a burst, and their cancels must not wait for it.

The first version counted 1 for each 16 actions. It changed nothing for 12 matchers, which together still refused 11,800 full requests a second,
about all that the flooder could sign. It now counts 1 for each 4.

Three shared queues had one limit for everybody: a node's pending queries, a matcher's deferred requests, and a gateway's SDK window. In
each, a source may now hold twice the free room. One alone gets two thirds, and many leave as much room as half of one's part.

## A wrong guess: that 32 cores are enough to measure it

With 12 matchers and 16 validators on one otherwise idle 32-core virtual machine, the calm p99 was already 61 to 167 ms. The
machine used 17 cores and waited for its host for 5 to 9 more. Any work that a flood added then raised the latency, whether or not
it was on an ack's path. The scenario now also runs with a machine for each matcher; see [Performance](../docs/performance.md#floods).

## Results

The changes were measured only together (`b8f3fa4` and `fa0d994`), with a machine for each matcher, so no figure here is a pair with the
first table's. Calm ack p99 was 32 ms. Retries took 42, missing cancels 40, and unlocks 43. Five of 19 floods missed 1.5 times calm:

| Flood | Times calm, in each run | What is known |
|---|---|---|
| Idle `ioc` | 3.05; 2.01; 2.63 | In the first run, the median rose from 19 to 22 ms. The p99 came from two stalls, of 105 ms at the flood's start and of 147 ms in its ninth second. |
| Invalid signatures | 7.25; 2.46; 5.25 | Only 2,150 calls were made in 10 s. In the first run, one stall of 284 ms in the seventh second set the p99, and transfers stalled too. Its cause was not found. |
| Account views | 13.10; 3.82 | 650 views of 10,000 orders a second came over the link that the honest client used. Transfers, which no matcher handles, slowed as much, so the link is the likely cause. A flooder on a machine of its own would settle it. |
| 100 accounts' orders | 1.52; 2.76 | Their allowances permit the 100,000 units a second that executed. |
| 450 `cancel_all`s of 2,000 orders | 5.32 | The window for large removals is per matcher, so 12 matchers admit 48,000 at once. A common window would delay makers' cancels in a crash instead. It was not built. |

## No rule bounds removals per block

A rule that stops an order's sweep over expired orders must cancel its remainder, or leave the book crossed. Whoever rests such orders at the
best price could then get other accounts' orders rejected, which is worse than a long block. A `cancel_all` that removes lazily leaves the
same orders in the way, and keeps their funds reserved. Neither was built.
