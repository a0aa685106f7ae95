# Keeping slow validators off the critical path

## Problem

With 1,000 validators, eight on each two-core virtual machine, a block took 81 to 90 ms to finalize, against 50 ms for an
almost empty one. From 48 to 65 validators applied blocks late, the slowest by 1.6 to 4 s. The machines differ in speed by a factor of two.

## Evidence

No separate machines were available for these changes. The evidence is a new analysis of earlier traces, which logged each validator's
steps in each view: two runs of `crash` with 1,000 validators, and five runs with 250. Each clock was aligned by its median offset
in calm views. Times are medians of one of the large runs, in ms after the proposal.

| Block | Views | Verified by 67%; 80%; 85% | Notarized | Finalize round |
|---|--:|---|--:|--:|
| 2 KB | 233 | 14; 17; 18 | 24 | 24 |
| 150 KB | 20 | 22; 34; 43 | 47 | 34 |
| 300 KB | 26 | 30; 42; 60 | 75 | 49 |

Under load the tail is long, and the same validators are in it: a tenth were among the first two thirds in under 40% of the views.
I scored each leader by that share over the previous 16 views, and compared its blocks with the median of the run and phase.

| Leader's share | Terms | Time to finalize, relative | Terms above 1.4 |
|---|--:|--:|--:|
| Below 0.6 | 71 | 1.20 | 10 |
| 0.6 to 0.8 | 90 | 1.09 | 6 |
| From 0.8 | 81 | 0.99 | 2 |

## Changes

| Change | Commit | Expected gain |
|---|---|---|
| A proposer marks as absent the members that sign under 80% of the mean share of certificates. They take at most half of the skip credit. | `f8adefd`, `ab6b7e3` | About 4% of a view, and half of the slow terms, from the table above |
| A validator with two unapplied final blocks verifies no proposal, and one that is still verifying postpones the notarization's check. | `7b8cd21` | A late validator checks one certificate per block instead of three, and signs and syncs nothing. |

A late validator's votes arrived after the quorum anyway. If a quorum needs its finalize vote, it comes at most 83 ms later. The
bound is fixed, because a bound from measured rounds would feed on its own delay.

The first change has a cost: a fast Byzantine member leads more often, within the existing skip budget, and a distant member less often.

Neither gain is measured by itself. Simulated time shows that late members stop leading and skip their checks. The
[runs on one machine](validator-cost-per-block.md#changes) had no lagging validator before or after, so they did not reproduce that problem.

## Rejected by replaying the traces

A relay sends its sum at 70%, 85% and 100% of its row, so I suspected that the root waits for the 80th percentile. Replaying the
verification times over random rows refuted that: the current thresholds lose 4 ms against an ideal root under load, and 1.5 ms in calm.
Thresholds of 55, 65, 75 and 85% regained 1.4 ms for 15 to 45% more sums, which [cost the root](latency-under-load.md) more than that.
Choosing relays by their share was not built either: the slowest fifth received a proposal only 4 ms after the fastest.

## Details moved from the manual

[`docs/consensus.md`](../docs/consensus.md) gives the model. These are the details at the time of the move.

### Leaders

Members lead in a shuffled order that is fixed for the epoch, each for a *term* of consecutive views. Every node computes
a view's leader from the parent block's `consensus_data` and the number of nullified views since that block.

- A term ends after 2 seconds of block time, after 32 settlement blocks or 256 order log blocks, or
  at its first nullified view. A failed leader therefore costs one view.
- In a grid, a leader also ends its term once its blocks take longer to finalize, on average, than
  the median of the last 64 blocks of others and than three quarters of the block interval. In a
  mesh, it does so once the median of its views, at least 8, is a quarter above that of the last 64 of others.
- Each block marks which of the next 32 members are disconnected from its proposer or are *absent*,
  and they are skipped. A member is absent if it has not voted in 16 views. While the voters of the last
  two views barely form a quorum, every other member is absent. In a grid, a slow member is marked too: one that signs under
  four fifths as many of the recent certificates as the average member. A certificate holds only the first votes.
  In a mesh within one region, the members whose notarize votes are late by over an eighth of a view count as absent, up to `f` in all.
- A Byzantine proposer could mark honest members, so skipping has a budget: each term adds one skip to it, up to `min(f, 8)`.
  Slow members take at most half of it. Byzantine members can shorten the wait for their turn, by marks or by voting first, but about half of the members or more lead in each pass through the order.
- Nodes disagree about the leader only while their highest notarized blocks differ. Nodes that are stuck, or
  have seen three nullified views in a row, exchange certificates, which ends that.
