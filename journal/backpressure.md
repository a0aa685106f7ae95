# One rate limit for a slow matcher and for slow settlement

## Problem

The order log runs at the speed of its fastest quorum, and had no brake for its two other consumers. A slower matcher [fell behind for good](stall-with-nine-matchers.md), and three more faults then stopped final fills for 52 s.
A slower settlement chain met only the lease, which does nothing for 10 s and then refuses every order.

## Method

- **The model** is [`ack_model`](order-path-model.md) with 12 matchers and `peak`. One has `--slowdown 2`, and three others are killed in the peak. An action takes 2.3 µs to execute, so the slow one's limit is 217,000 of the peak's 300,000 a second.
  A run at that size takes 8 to 15 minutes here, so most runs have a quarter or a tenth of the rate and four or ten times the costs. Each figure is one run.
- **Real processes:** 4 matchers and 4 validators with `peak` at 300,000/s, on a 32-core machine with a load average of 50 to 130, which served about 160,000/s. One matcher was stopped for a part of every 10 ms, and another was killed after 20 s.
  `scripts/restart-benchmark --slow-matcher-speed` does the same.

## What a lagging matcher spends

I expected signature checks. But a matcher with a full executor already skips them, sends its clients away and does not speculate. In a profile of the throttled process, execution and its sequencer took 30% of the samples, the replica thread 20% and decoding 19%.
Once the log had stalled, its execution thread ran for 0.22 to 0.28 of the 0.3 s that it was given each second. **So one thread is the limit, and its backlog is the gap:** a batch needs nine signatures of matchers that have executed it.

## Options

| Option | Outcome |
|---|---|
| Vote on the order log ahead of execution | Not built. Acks and cancels would continue, but no fill is certified until the ninth matcher has executed, so the gap stays. |
| Also sign a batch that eight others have signed | Not built. It would end the gap at no cost in throughput, but eight keys could then forge a fill, where it takes nine. |
| A snapshot for the slow one | It is 20 to 80 s old. |
| Shrink the admission window | Not built. The least windows carry 300,000 actions/s at a latency of 20 ms, and a limited link can need a hundredth of that. |
| Slow the blocks | Not built. It would delay cancels as much as orders. |
| **Limit the rate of orders** | Chosen. |

## The limit

A consumer has a backlog of `W` units and a measured rate `C`, so it needs `D = W / C` to catch up. The limit is `C × (T / D)²`, with `T` = 2 s for a matcher and 40% of the lease for settlement. Each matcher scales its own recent share of the log by it.

- **`D`, and not the backlog's age.** The age reacts to a lower rate only once the consumer gets there, which is a dead time of several seconds. By calculation, a limit on the age overshoots into the lease when settlement has a quarter of the needed capacity.
- **`C` is too low when a burst begins,** so a backlog younger than `T / 2` causes no limit, and an older one permits its own mean rate times `(T / 2 age)²`.
- **A matcher's limit is at least 70% of `C`.** One that catches up after a pause is faster than the load, and so limits little.
- **It is also at least the rate at which this node's executor is 40% busy.** That needs no figure for the capacity, keeps a matcher of half the speed, and bounds a Byzantine one. A matcher that no such rate would help is ignored.
- **Matchers report their executed height** ten times a second. Batch shares would not do: a lagging matcher signs no batch that has already settled.

## Each change

| Longest gap between final fills, s | Model, full size | Model, a quarter | Real processes |
|---|--:|--:|--:|
| Before; the lag grows by 0.3 s in each second of the model's peak | 3.7, after only 8 s of peak | 13.3, after 29 s | At 30% speed, no block for the 18 s until the run ended |
| The limit with `T` = 3 s ("Slow the orders while a matcher or settlement falls behind", without its block interval) | | | 5.2, at 30% speed |
| And 25 ms between blocks (that commit) | 10.9 | 12.0 | 3.4, at 40% speed |
| And `T` = 2 s, and "Resend at most 128 KiB of request batches at a time" | **3.4** | 8.3, after 18 s | See below |

- **The full-size runs are too short to show the gain.** They show that the bounded lag costs 3.4 s. Without the limit, a minute of the peak would leave a lag of about 18 s.
- **Real processes, alternately:** with `scripts/restart-benchmark --profile peak --rate 160000 --accounts 200000 --seconds 26 --slow-matcher-speed 0.3 --faults 15:pause:matcher-2 --outage-seconds 11`, the gaps were 12.2 and 7.5 s before (`8aa070b9`, a release build),
  and **8.9** and 2.9 s after. Refusals rose from 0.9 and 1.2 million to 2.5 and 1.9. The load average was 70 to 110, and 30% is near the speed below which a matcher is ignored; I did not show that this explains the 8.9 s.
  No quiet machine was free. One other run, at 40% speed, passed its audit, but the busy machine kept the others as slow, so it met no limit.
- **The limit alone did little in the model,** although the lag stayed at 3 s. During the stall, each origin resent its whole window to the leader every 250 ms. A slow leader then refused a proposal as 2 s late. A fast matcher received 478 to 755 MiB, and 335 to 343 with the cap.
  The last row has two changes and each cell one run, and the run before any change had a milder form of this. That resend may be the 7 s that the first stall left unexplained, which I did not show.
- **The scaled model overstates the recovery,** because a full block of 32,768 actions takes four times as long in it.
- **A lower rate made the slow matcher slower.** Views became shorter, and their fixed cost grew. Matcher 0 then received 7 to 9 MB/s of batches from its peers, and 11 to 13 with blocks 25 ms apart. The slow one's speed differed between these two runs, so they do not isolate that.
  In the model at a tenth, the throughput fell to 13,000 of the slow one's 21,700 a second without the interval; at a quarter with it, the least second had 40,000 of 54,000.
- **Duplicate downloads.** Beyond 512 blocks, a matcher fetches histories beside the live batches: 42 to 62 MB/s against 35. The origins now omit it. With the limit, it stayed within 130 blocks, and received each batch once.

## The cost

A matcher that cannot execute the load now limits everyone. These are the model at a tenth, with three matchers that lose time to their hosts, and no kill:

| Time lost; µs per action at full size | Refused before | After | Their lag before; after |
|---|--:|--:|---|
| 30%; 2.3 | 0 | 0 | Under 0.5 s in both |
| 45%; 1.7 | 0 | 0 | Under 0.3 s in both |
| 50%; 1.6 | Not run | 0 | Under 0.6 s after |
| 50%; 2.3 | 0 | **20%** | 8.8 s and growing, with no spare voter; 2.3 s at most |

So a short gap and a peak without refusals exclude each other on such hosts, until execution is faster. A limit for only the eleventh-fastest matcher would not avoid that row, and would leave the gap behind a single slow one. The default keeps the fault tolerance,
and `ignored_slow_matcher_count` chooses otherwise. A Byzantine matcher can cause the same limit, down to 40% of the execution capacity, and the block interval with it.

## A burst must not meet the limit

With 1,000 validators and 4-core matchers whose hosts took 15% on average, `crash` had **120,726 refusals**, and none before this change. One matcher was 1 s behind about 2 s into the 10 s burst, and the acks slowed in the next second.
The median fill then took 1.0 to 1.5 s, which is too little for settlement's limit. The run has no samples of `orders_throttled`, so the cause is inferred from those times. I had modelled only a lasting peak, and taken such hosts for rare.

**A matcher now limits nothing until it has lagged for 10 s** ("Let a burst pass a slow matcher"). The limit may then fall to 70% of its rate instead of 85%, to remove the larger backlog. All figures above precede this.
In the model at a tenth, without a kill, the limit took effect after about 15 s of the peak, 2 s later than I calculated, which I did not explain. The lag reached 7.0 s and had fallen to 3.6 s at the end of the run.
So **a fault in about seconds 9 to 25 of a peak misses the 5 s,** with a gap of up to about 8.5 s by that lag. By calculation, a matcher with under about 60% of the needed speed passes 10 s of lag, and is given up.
A target of 4 s throughout would bound the gap at about 5.4 s, but whether a burst is refused would still depend on the slowest host.

## Nor must a stall of settlement

`rotation --default-lease` with 1,000 validators holds the batches for most of the lease. It had **353,288 refusals** as `Overloaded`, and no ack for 4 s, while its 286,269 receipts settled within 6 s of their release.
The backlog was several times the target, so the limit was near its minimum, although settlement was catching up. That is inferred from the error and the formula.
**A stalled settlement chain now causes no limit, and a running one none below 85% of its rate** ("Limit no order for a stall of settlement"). So only the lease acts on a complete stall, as before. The scenario was not repeated.

## What failed

- A report from a stalled matcher reset its estimate, so it never counted as stalled, and a pause of 6 s refused 7,496 orders in the queue model.
- An order that waited for the limit could reach the log after the lease's end. My first fix refused the queue whenever the lease was about to end, which refused bursts during slow syncs in 3 of 8 seeds. It now does so only under a limit.
  I had blamed the limit for those refusals, and added a least backlog of 16,384 units. That was not the cause, but it stays: at a low load, a gap would hold the next burst to the earlier rate.

## What remains

The gap is `T` and about 1.4 s, against a goal of 1 s. A matcher catches up at its execution capacity, which is under twice the peak. A lagging matcher still stores local snapshots.

## On twelve machines

**Question for the cluster.** With one matcher stopped for half of the time, how long do final fills stop when three others are killed 19 s into the peak? One machine lacks the cores for twelve matchers at 300,000 actions a second. It takes 15 machines.

**For 7.3 s, which misses the 5 s.** This is one run of `a8a5586b` with IFMA and 8 cores for each matcher: 125 s of `peak` with 10 million accounts, whose busy minute starts at second 43. The audit passed. The earlier 52 s had another layout and fault,
and the earlier build did not run here.

- The slow matcher was 1.0 s behind at second 32, 3.7 s at 42 and 5.8 s at 52. The gap is about its lag at the kill.
- **20% of the run's actions were refused,** 5.7 million. About 1.6 million of them came before the kill, at up to 210,000 a second, when the only fault was one slow matcher. So the limit costs much more than it should, and still hardly reduced the lag.
- The killed matchers voted 37 to 45 s after their restart. A cancel's ack p99 was 5.7 s.

A run without a fault was to show whether the limit harms an ordinary peak. It never started, because no matcher accepted requests for 300 s. I had reused the chain ID and keys, so new nodes may have met the old ones; I did not fetch their logs.
**So the default's cost in a peak without a fault is not measured.**
