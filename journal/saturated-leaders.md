# Honest leaders on saturated cores

## Problem

In [the rehearsal of the largest layout](largest-layout.md), the validators' cores were saturated. They refused honest blocks for [an overdue transaction](near-leaders.md), which skipped 15 views and stopped finality for up to 10.8 s.
Each refusal reverts up to five blocks and makes every validator forward its pool again, so it adds to the load that caused it.

I reproduced it with `scripts/wide-area-benchmark`: 40 validators pinned to four or five cores, 40,000 fills and 5,000 transfers a second for 30 s, at an MTU of 60,000. A local edit logged each report's arrival and check at
every validator, and the transaction behind each refusal.

## Causes

A voter counts a report's age from its arrival. But a report is checked, and only then relayed, as an executor's request, and every block overtakes those. On saturated cores, a request waited for seconds.

| Seen in the logs | Change |
|---|---|
| The report had reached the next leader up to 4 s before its term, and was still unchecked at its build. Only reports that arrived during a term went ahead of builds. 24 and 35 of 40 voters refused. | A build first promotes every queued report. |
| A new leader's first build took 0.9 s. Its executor has a higher priority, but the jobs that were queued before the term held the lock at the lower one. | A change of priority replaces the queued jobs. |
| Up to 4.6 s passed between two terms' blocks. A quorum does not wait for the slowest third, so the next leader can be seconds behind. | The successor executes at the leader's priority. |
| The one relay of the leader's row took over 1.2 s for its check, while the other rows had the report. 13 voters refused, and finality stopped for 3.3 s. | A relay toward the leader or its successor checks ahead of other requests. The origin's row adds a second path, along their columns. |
| 19% of the reports exceeded a budget. A validator repeats others' reports toward the leader under its own name, so that neighbor also dropped its own. | It repeats at most two a second. None exceeded a budget in the next run on five cores. |
| Later reports had apparently evicted a transaction from its slot at the leader, but not at three to eleven voters. | A validator keeps 1,024 evicted transactions. It proposes them, and expects them of no leader. |

No voting rule changed.

## Results

One run for each row, with the logging, on a shared machine, and without an audit. I did not measure the changes singly. Half or more of the transfers failed in every run, for lack of CPU.

| Cores | Changes | Refusals | Skipped views | Longest gap, ms | Order to final, p50 / p99 ms | Blocks/s |
|--:|---|--:|--:|--:|--:|--:|
| 4 | None (`a0badca9`) | 70 | 4 | 4,473 | 5,177 / 9,372 | 0.8 |
| 4 | The first three and the fifth | 204 | 5 | 4,559 | 3,949 / 6,455 | 1.0 |
| 4 | **All** | **0** | **0** | **1,541** | **1,311 / 3,162** | 4.4 |
| 5 | None | 0 | 0 | 355 | 412 / 623 | 7.1 |
| 5 | The first three and the fifth | 15 | 2 | 3,302 | 639 / 3,703 | 6.1 |
| 5 | All, two runs | 0; 0 | 0; 0 | 304; 386 | 569 / 1,196; 471 / 729 | 7.3; 7.0 |

The changed builds also had a pacer with a ratio of 5. **My first guess, that the leader's own queue was the whole cause, was wrong:** fixing only that tripled the refusals, since the relays were as late and I had also
limited the repeats that bypass them. On five cores, the changes show no gain and may cost latency; the runs vary too much to tell.

`342bce89` has them all. With it and cheaper transactions, the next rehearsal's logs and counters show no refusal. In the simulator, near validators that execute 2 s late lose a view in 8 s without the successor's priority, and none with it.

## Not built

| Option | Why not |
|---|---|
| A longer limit while blocks are full or slow | Colluding leaders can cause both, so they could censor for longer. |
| A busy leader ends its term with each block, which voters accept | Every block would change leaders across an ocean, to one that is probably behind. |
| Relays forward a report unchecked | An origin's invalid seals would use up its honest relay's budget. |
| Rotating [the bundles'](transaction-bundles.md) relays | A bundle precedes its proposal because both take the same links. Other relays would cause pulls, on cold links, and the gain shows only with rows of 32. |

## What remains

- A withdrawal is censored for over 3.5 s in 3 of 192 simulator seeds: 3.5, 3.6 and 4.5 s, with a mean of 2.5 s. It was 2 of 288 before. In the slowest, the report left 1.4 s late, apparently because an expiring transaction of the same account preceded it.
- Around a partition, voters refuse an honest leader of their own side in 2 of 96 seeds, against 2 of 384 before. In seed 7, the leader followed 20 nullified views, and three voters held an old batch that its block omitted. I did not trace seed 82.
