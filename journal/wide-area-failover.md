# A failed leader in five regions

## Problem

A paused settlement leader stopped finality for 1.8 to 2.3 s. Each timer was a multiple of the round: a wait of two rounds, and two thirds of a timeout of four.
Those margins suit a round that is mostly queueing. Across regions, it is mostly propagation, which does not vary.

The least gap is the leader's allowed wait of 100 ms, the time to notice, a nullify round of 92 ms and the next block's 149 ms, less the 57 ms by which the last finalization follows its notarization.

## Steps

The longest gap between finalizations, in the consensus harness with 100 members and dials of 300 ms. Each row includes the earlier ones.

| Step | Commit | Gap, ms |
|---|---|--:|
| Shuffled rows | `16ec4f7b` | 1,800 to 2,300 |
| Regional rows and near leaders, three seeds | `c7acc0f8`, without the regional roots | 706 to 865 |
| Regional roots; three rounds per timeout and one per wait, three seeds | `193d4f4f` | 613 to 670 |
| Pipelining, twelve seeds | Not committed by itself | **1,028 to 2,052** |
| A node asks another region for a late notarization, twelve seeds, and one more phase | `cf2ad185` | 530 to 669, and 762 |
| A late notarization gives the leader no more time, eight seeds | `abe62925` | 456 to 652 |

**What a distant voter observes.** Singapore receives a proposal after 107 ms and its notarization 7 ms later, so its own round says nothing. A sample is now at least half of the time
from the proposal to the finalization, which is 92 to 149 ms in every region. `min_view_timeout_us` covers the rest.

**The short wait for a leader that did not vote was too short.** After a split vote, the successor is often missing from the nullification, and a distant root forms that. The certificate and the proposal then each cross an ocean,
and a sixth of a timeout lost the second view. It is now at least `min_view_timeout_us`, so a second dead leader in a row costs 250 ms more than in one site.

**Pipelining made it worse at first.** The other regions certify a dead leader's last four blocks, but the leader is its own region's root. That region, with the successor in it, timed out four views behind the others.
Its nullify request got certificates instead of sums, so it took every relay for dead, dialed substitutes, and lost its own view. A second root in the leader's region would cost every relay a fifth more sums for each block.
Instead, a node asks one neighbor in another region once a notarization is half a round late.

## Real processes

`scripts/wide-area-benchmark --leader-faults 7` with 48 validators at 10,000 actions/s hit the leader five times, and the longest gap between final fills was 1,088 ms. That machine's load average was over 150, and a
fill took 549 ms instead of 196 at p50, so the figure shows only that each fault costs one view. No run on an idle machine was made for this entry.

## What stands in the way

- A root asks for nullify votes only after its own timeout. Asking earlier would save one crossing, 46 ms.
- The allowed wait is a round and 100 ms, although a busy leader proposes every 25 ms. The voters do not know that batches are waiting.
