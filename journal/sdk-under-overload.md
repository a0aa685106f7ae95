# Why the SDK delayed cancels in an overload

## Problem

At twice the capacity, cancel ack p99 was 823 ms against a target of 200, in the seconds in which the clients began to refuse orders. [The cause had not been found](overload-control.md#on-one-machine).

## Method

4 matchers, 4 validators and `bench` with 16 clients on one 32-core Zen 5 machine that also compiled and tested, with data on a RAM disk. `fill-heavy` with 5% cancels offered 800,000 actions/s for 9 s, of which about 330,000 were acked.
The matchers' trace logs showed batches of 55 / 95 ms in the log in every second, while cancels took seconds. So a scratch build logged each step of the SDK's task that took over 30 ms, and where each 64th cancel had waited.

One client had the busiest accounts and got about 200,000 requests a second. It held up to 850,000 in its intake and 520,000 in its backlogs.

| Step | Longest, ms | Cause |
|---|--:|---|
| Starting submissions | 605 | The search for cancels rebuilt the whole intake, and indexed every order in it. |
| A tick | 446 | Such a step timed a link out, and each failure rerouted every backlog. |
| Reading answers | 150, in all clients at once | Each call refused up to 1,024 orders for each link, and each outcome took one lock that all of `bench`'s clients shared. |

The scans were limited to a tenth of the task's time, by an assumed 0.1 µs for each entry. At that length they took 0.7, and a limit on their share says nothing about their length.

## Changes

| Cumulative; one run each, apart from the first two rows | Cancel ack p50 / p99, ms |
|---|--:|
| Before | 154 / 3,883; 140 / 2,572; 147 / 5,276; 117 / 2,490 |
| The intake examines each submission once. A backlog stays where it is after a link's failure. A late ack lowers the link's least window. | 139 / 1,090; 115 / 1,573 |
| 1,024 refusals for each call in all, and a list of outcomes for each of `bench`'s clients | 107 / 285 |

I did not separate the changes within a row. The machine's load average was 60 to 230, so these show the cause and not the figure.

- **A backlog is paced by its oldest request's current link**, and the oldest request of all backlogs goes first. So nothing needs to move. Before, an account that had moved after a refusal was still paced by its old link.

## On an idle machine

A 32-thread virtual machine without AVX-512, 4 matchers, 4 validators, 2 million accounts, a RAM disk and release builds without LTO. `936f8dee` and the build of `aad8cf37`'s changes alternated. That build also has the [window for bursts](burst-window.md),
`bench`'s clients with equal loads, and unrelated work on throughput. The same load ran for 12 s, without a checkpoint, and the last run of the new build passed `audit --rematch`.

| | Before | After |
|---|--:|--:|
| Cancel ack p50 / p99, ms | 860 / a miss; 295 / 5,308; 213 / 3,342 | 281 / 745; 158 / 496; 145 / 424 |
| Acked a second | 63,000; 90,000; 135,000 | 72,000; 110,000; 140,000 |
| `bench`'s send lag p99, ms | 1,868; 158; 362 | 582; 307; 253 |

**The target of 200 ms is not shown.** I had chosen the rate for a faster processor. Here it was over twice the capacity, and `bench` competed with the matchers for cores, so its own lag is over half of the p99. On the busy Zen 5 machine, where 800,000/s is about
twice the capacity, the last two runs gave 224 and 283 ms. [The model](order-path-model.md), which has no processor limit in the SDK, gives 135. The worst seconds are still those in which the clients refuse their backlogs.

`cascade` ran three times on that machine, with 10 million accounts and 10,000 markets, for 24 s of which 15 were busy. Cancel ack p99 was 446, 111 and 112 ms, and 623,196, 62,500 and 29,594 of 5.1 million actions were refused. The host delayed the first run most.
In the other two, the first five seconds were the slowest, at 139 to 196 ms and only 150,000/s, and the top of the cascade had 101 to 121. The load began right after the nodes' start. I did not record in which seconds the refusals fell, so the start, the
capacity without IFMA and the new window for bursts are all possible causes.

## Wrong guesses

- **A late ack lowered the link's least window from 1,024 to 128, and that is removed again.** Sixteen clients' least windows exceed a matcher's short queue, so I expected fewer refusals there. They continued.
  Then `crash` on twelve four-core matchers, whose hosts took 21% (`4543f693`), had 36,001 refusals. A median ack took 114 to 279 ms, and the matchers held a batch for only 11 ms on average before the log, so the orders waited in the SDK.
  At such a latency every ack is late, and at 200 ms a link then carries about 2,100 a second where 4,200 were needed. That is a calculation: neither that run nor this entry's runs of the new builds, which all had the rule, were repeated without it.
- I expected one quadratic function. The profile was flat, because one client in sixteen was affected, and its time went into cache misses.
- Yielding after each step changed nothing again: 2,834 ms against 2,490.
