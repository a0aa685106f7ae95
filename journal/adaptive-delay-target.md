# A delay target that follows a slow log

## Problem

On twelve machines with three or four slow hosts, the matchers [refused 25% to 31% of the load](largest-layout.md) while their cores were mostly idle. A repetition on `a0badca9` refused 310,064 actions of `fill-heavy` at 300,000/s, and 20% and 23% of `quote-heavy` at 450,000/s.

A matcher's window is its throughput times a target latency `T`, plus 512. So it serves a demand `D` only while the log's latency `L` is below `T + 512 / D`. `T` was 60 ms above the latency without load, about 85 ms. At `L` = 130 ms, a matcher then carries 11,000 actions a
second, and one of `peak`'s eight makers sends 20,000. The reports showed that: the median ack stayed near 160 ms while the p99 was a refusal.

A view takes `a + b × n` for `n` actions, so the throughput reaches a part `u` of the capacity `1 / b` at a view of `a / (1 − u)`. Shared hosts raise `a`, and most of all under load. A fixed target therefore caps `u` where `a` is large.

## Decision

**The target rises, up to 320 ms, while orders have waited for 0.5 s and this matcher's own processors are under 75% busy.** Busy means that the executor has a block, or that batches wait for a signature job. A matcher that is slow itself keeps 60 ms, and its clients leave.
Three full blocks take about 320 ms at 300,000/s, so more would add nothing. Four smaller changes came with it:

- The [limit on a sudden burst](burst-window.md) ends after the same 0.5 s. Before, a load that started from nothing had acks of 2 to 3 s for five seconds.
- The SDK's window covers four block intervals, from the heights in its acks, if that exceeds 120 ms. Its own latency would not do, because that includes the queue which the window causes.
- An origin's share of a block follows the demand of rank f + 1. The median matcher may have no maker, and then the share of 2,048 actions binds once a view takes 50 ms. The price is a larger share for a Byzantine matcher, still at most three times an honest one's demand.
- After 250 ms, an origin resent all its pending batches to the leader, also those that only awaited its own execution. It now omits the committed ones, and waits longer while the target is raised.

The last two come from reading the code, and were not measured by themselves.

## Each change in the queue model

`5920d898b` has a switch for each, a cap of 260 ms, a threshold of 90% and six block intervals in the SDK. The model is that of `overload_tests.rs`, with 12 matchers, eight makers, a capacity of 400,000/s, and a step from 150,000 to 300,000/s. An empty view takes 10 to 70 ms at random. The overload has
4 matchers, views of 6 ms, and twice the capacity. Each cell is one deterministic run.

| | Refused of 2.85 million | p99 of the first 3 s, ms | Cancel p99, ms | Cancel p99 in the overload |
|---|--:|--:|--:|--:|
| Before | 556,245 | 3,181 | 252 | 106 |
| Only the SDK's window | 519,477 | 4,505 | 271 | 106 |
| Only the rising target | 0 | 1,770 | 359 | 106 |
| The target, and the burst limit's end | 0 | 819 | 355 | 112 |
| **All three** | **0** | **665** | 322 | 112 |
| All three, whatever the utilization | 0 | 645 | 321 | **375** |

So the target is the gain, and the SDK's window adds little. Ending the burst limit raised the cancel p99 of two bursts from 41 to 50 ms. With empty views of 4 to 10 ms, the step's figures did not change.

[The model of twelve machines](order-path-model.md) ran the same step with the same commit. With three machines that lose 55% of their time, refusals fell from 990,478 to 11,134 of 3.45 million, and cancel p99 rose from 241 to 354 ms. With four that lose 40%, they fell from
1,273,978 to 347,751, and it rose from 323 to 433. **A slow log now costs its cancels latency, where it cost orders before.**

## The threshold

I chose 90% first, and the queue model agreed. Real processes did not: 4 matchers, 4 validators and `bench` on one 32-core machine with IFMA that also compiled, a RAM disk, and `fill-heavy` with 5% cancels at 700,000/s for 9 s. `ee9b0ca90` has the switch. Each figure is one run, without an audit.

| Builds without LTO | Cancel ack p99, ms | Acked of 6.3 million |
|---|--:|--:|
| Before these changes | 220; 256 | 2.70; 2.71 |
| A threshold of 90% | 346; 537 | 4.12; 3.51 |
| 80% | 272 | 3.21 |
| 70% | 154 | 3.78 |
| 75% (`f345fa756`) | 332; 223; 211; 272; 244 | 2.86; 3.08; 3.05; 2.92; 3.57 |
| **75%, and four block intervals in the SDK** (`416548321`) | 233; 303; 213 | 3.12; 3.04; 3.41 |

The machine's load varied between the runs, and only the first and the last row alternated. **The target of 200 ms is not met in these builds.** A threshold of 90% buys throughput with the cancels' latency. On separate machines, a fast matcher's executor is 40% to 70% busy at 300,000/s, so a lower threshold than 75% could stop the rise where it is needed.

With six block intervals, the clients overfilled the matchers' queues: one matcher refused 31,000 and 34,000 attempts, against 12,000 to 21,000 with four.

I first compared these builds with an LTO build of `a0badca9`, which acked 3.8 to 4.3 million at 216 to 274 ms, and so believed that I had lost a quarter of the throughput. An LTO build with the threshold of 90% (`342bce89`) acked 5.49 million at 188 ms, once.

The LTO builds of `a0badca9` and `1d76991b` then alternated three times at 900,000/s, while other work raised the machine's load average to 800. Cancel p99 was 8,290, 516 and 639 ms before, and 6,160, 326 and 4,162 after. `bench`'s own send lag p99 was 0.1 to 8.2 s, so **these runs show nothing**.

`cascade` with ten million accounts and 10,000 markets ran once with each of them, for 24 s of which 15 were busy, without a checkpoint or an audit. Neither refused an action, and cancel p99 was 26 ms before and 24 after. [Its earlier refusals](sdk-under-overload.md) were on a machine without IFMA, where I did not repeat it.

## On twelve machines

Eight-core virtual machines with IFMA, one run each. The later commits also have [the change for lagging matchers](lagging-matchers.md), a threshold of 90% and six block intervals, and **ran on other hosts**, which took less from `fill-heavy`. So these runs do not separate the causes.

| Refused; cancel ack p50 / p99, ms | `a0badca9` | `6420d8b7` |
|---|--:|--:|
| `fill-heavy`, 300,000/s | 310,064 | 0 |
| `quote-heavy`, 450,000/s; two load machines before, and three after | 5.9 million; 200 / 4,162 | 0; 52 / 130 |
| `peak`, 120 s; one of two load machines' reports before | 0; 78 / 201 | 0; 52 / 157 |

Five minutes of `peak` on `342bce89` refused nothing, with 32 / 84 ms. **The target of 80 ms is missed.** In the 120 s run, a second's cancel p99 was 60 to 80 ms while three hosts were slow, and 130 to 280 once a fourth was. A quorum of nine then includes a slow machine, and no window changes that.

## What failed, and what was not built

- **A longer executor queue** (`ee9b0ca90`). A matcher stops voting with four unexecuted blocks, so I expected twelve to hide slow machines' stalls. In the model with four of them, cancel p99 fell from 264 to 228 ms, and refusals rose from 0 to 24,713. On one machine it was 299 against 272.
- **A multiple of the latency without load** as the target. A matcher that is busy from its start knows only its lowest sample, and that is the same on quiet and noisy hosts.
- **Voting without signature checks once f + 1 others have voted.** It would spare a slow matcher about 40% of its work. But four Byzantine matchers could then pass a forged order, which takes nine today.
- A log whose empty views take 5 to 130 ms still refuses 12% at half of its capacity in the queue model, with the cap of 260 ms. With 5 to 90 ms it refuses nothing, and that is the test.
