# Slow leaders set the ack's tail

## Problem

On separate machines, an ack at 60,000 actions/s had a p99 of two to four times its median, and one machine had never reproduced that. I expected slow origins to be the cause.

**Question for the cluster.** Which batches are in the tail: those of certain origins, or those of certain views? Twelve eight-core virtual machines without AVX-512 ran `b056157d8` with the matchers' trace logs, one run for each load.
The hosts took 44% and 29% of two machines' time, about 15% of two more, and under 5% of the others'. A request's time is its batch's, from the middle of its wait for the batch until its result.

| p50 / p99, ms | `fill-heavy`, 60,000/s | `peak`, at 150,000/s | `bursty` |
|---|--:|--:|--:|
| All requests | 27 / 121 | 42 / 167 | 40 / 152 |
| Without the three slowest machines' own clients | 27 / 116 | 42 / 162 | 40 / 151 |
| **And without the views in and just after their terms** | **27 / 51** | **40 / 67** | 39 / 141 |

Steering had already moved most accounts away from the slow origins. But each machine still led once in every rotation. A slow leader ends its term after nine blocks, and one term of 15 views at a median of 52 ms held 1.7% of the
first run's requests. The others' views took 9 to 11 ms. Bursts have [another cause](burst-window.md).

## Choice

A leader already lists absent members in its block, and the schedule skips them. In a mesh it now also lists the members whose notarize votes are late: on average by over an eighth of a view, in the last 128 views or so.

- **Lateness is a time, and not a rank.** The grid counts how often a member is among the first voters. In a mesh with equal delays, the same three members can be last by microseconds.
- **Only notarize votes count.** A matcher whose execution lags stops sending those, and still sends finalize votes. So it counted as present, and then took up to 170 ms for its first block.
- **Late and absent members together are at most f.** The skip credit then always suffices, so no late member's skip makes an absent one lead.
- No voting rule changes, since any mask was valid. The price is that Byzantine members can lead three of nine terms instead of three of twelve without marking anyone themselves.

A leader that ends its term after fewer slow blocks was not built. A burst also makes views slow, and the first view of a term was often the slowest in one.
