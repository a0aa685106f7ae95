# The time from an order to its ack

## Problem

With 12 eight-core matchers, 4 validators and `quote-heavy` at 60,000/s, an ack took 34 ms at p50 and 60 at p99
(`f5cbdba`, development profile). The release had taken 29 and 52 on other machines of the same kind. Consensus traces
of two matchers gave these medians, in ms:

| Step | Time |
|---|--:|
| Wait for a vote to carry the batch, and its signature check | 2.5 |
| The batch reaches the leader, is checked, and waits for a proposal | 9 |
| Notarization to proposal sent, on the leader | 2.1 |
| Proposal sent to ninth notarize vote, with a sync of 1.4 | 6.8 |
| To finalization, with a sync of 1.1 | 4.3 |
| Execution | 1.9 |
| Both client hops and the sender's 0.3, as the remainder | 5 |

A view took 9 ms under load and 4.6 without. These machines send through a single-threaded tunnel, with a round trip
of 1.1 to 1.7 ms when idle and 3 under load, so packets and bytes cost more than on a real network.

## Method

The machines drifted by 25% within 15 minutes. So one build held every variant, each node and `bench` chose the
variant from the wall clock, and a run of 45 to 50 s cycled through them. Runs 1 and 2 used slots of 1.1 s, which see
only three or four leaders each, so differences under 2 ms mean little. Later runs used 330 ms. Figures are ack
p50 / p99 in ms. The commit "Add time-switched variants of the order path for measurement" has the switches of runs 4
and 5. The earlier runs used such switches on the code before these changes, in commits that were not kept.

## Each change by itself

| Change | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| None | 31.8 / 55 | 40.9 / 70 | 40.5 / 80 |
| [Match before finality](speculative-matching.md) | | | 38.4 / 86 |
| Send the proposal during the leader's sync | 31.1 / 49 | | |
| Propose batches before their check | 30.9 / 48 | | |
| Check batches at once, in small jobs | | 39.9 / 67 | |
| Send each vote to the leader first | | 37.6 / 67 | |
| Build before the finalize vote's sync starts | | 38.3 / 76 | |
| Send receipt shares at once to only two members | | 38.2 / 81 | |
| The client writes at most every 1 to 2 ms | | 36.5 / 70 | |
| One batch per view, with the notarize vote | | 41.5 / 71 | |
| One batch per view, with the finalize vote | | 43.1 / 72 | |
| Clients use 4 fixed matchers | 37.3 / 61 | | |

Run 3 also started from a combination: speculation, leader first, early build, shares to two members, one batch with the
notarize vote, checks at once on the leader and after 1 ms elsewhere, and a leader that waits for running checks.

| Variant of that combination | Run 3 |
|---|--:|
| Unchanged | 37.0 / 79 |
| Two batches per view | 39.6 / 124 |
| Shares to everyone at once | 40.4 / 84 |
| Votes in member order | 39.4 / 77 |
| The leader does not wait for checks | 39.2 / 79 |
| It proposes unchecked batches instead | 36.1 / 79 |
| Every node checks at once | 35.5 / 74 |
| The proposal leaves during the sync | 34.8 / 71 |
| The same, with unchecked batches | 33.6 / 75 |
| Several checks during the sync, for a fresher batch | 39.1 / 105 |
| The client writes at most every 1 to 2 ms | 38.6 / 79 |
| Clients use 4 fixed matchers | 42.8 / 90 |

Runs 4 (`quote-heavy`) and 5 (`fill-heavy`) started from the kept changes, at `a336fc1`. Other tenants loaded the hosts,
and p99 varied from 50 to 207 without relation to the variant, so these are p50 only.

| Variant | Run 4: ack | Run 5: ack | Run 5: final |
|---|--:|--:|--:|
| Unchanged | 30.4 | 29.8 | 68.5 |
| No speculation | 33.4 | 34.5 | 74.0 |
| The proposal waits for its sync | 32.9 | | |
| Unchecked batches | 30.3 | | |
| Up to 160 signatures on the replica thread, not 64 | 29.8 | 32.2 | 71.6 |
| Clients use 4 fixed matchers | 29.4 | 33.7 | 73.0 |
| Receipt shares with the finalize vote | | 30.4 | 64.9 |
| A receipt batch every 5 ms, not 10 | | 31.9 | 66.5 |
| Both of these | | 32.2 | 66.0 |

## Result

Alternating 20 s runs of `quote-heavy`, development profile, each build with one seed. The later build also has
[steering](client-steering.md), shorter terms for slow leaders, and unrelated work such as faster Ed25519 batches.

| Build | Ack | Final | Blocks/s | Matcher cores |
|---|--:|--:|--:|--:|
| `f5cbdba` | 36.6 / 60 | 70 / 93 | 95 | 1.89 |
| `f278798` | 22.1 / 47 | 55 / 82 | 155 | 1.88 |
| `f5cbdba` | 34.8 / 55 | 69 / 92 | 102 | 1.92 |
| `f278798` | 25.5 / 42 | 58 / 82 | 143 | 1.86 |

Two earlier single runs gave 24.6 / 116 at `a336fc1`, and 28.3 / 49 with steering and the shorter terms. Half of the
starting time was not reached. An order still takes six hops and two syncs, and waits about half a view twice.

## What failed

- **Shorter batching timers.** A batch every 1 ms took run 1 from 30.2 to 39.6, and the view from 10 ms to 15. A batch
  is useful only if it reaches the leader by the ninth notarize vote, so the notarize vote is its best carrier.
- **Fewer origins**, which gave 0.84 times in a prototype with simulated signatures. That prototype sent batches on a
  timer, so fewer origins meant fewer packets. Here batches already share the votes' packets, and each remaining origin
  must upload three times the bytes. Four origins won twice, by about 1 ms, and lost three times, by 4 to 6. Sending every client
  to the leader took run 1 from 30.2 to 33.7.
- **An unsigned early copy of the proposal** was not built. A voter's own record still needs a sync after the signed
  one arrives, and a sync with the block took only 0.2 ms longer than one without.

## Choices

- **The leader waits up to 1.5 ms for running checks.** Proposing unchecked batches is 1 ms faster, but lets any
  matcher make an honest leader's block invalid.
- **The signed proposal leaves early**, under rules 9 and 10 of `simplex/rules.rs`. Without them, a leader that crashed
  before its sync could propose twice in a view. That is safe for consensus, but it would end the rule that an
  honest node signs no conflict. The price is one view timeout if the leader resumes from its log after a stall.
- **The client's write delay was dropped.** It helped only while the other packets congested the tunnels.
- **A slow leader ends its term.** In run 4, views took 12 to 14 ms throughout some terms, and 6 to 7 in most. The
  rule compares medians with a margin, because honest leaders that ended terms on jitter would give Byzantine ones more
  of the time. Its gain was not measured by itself.
- **Receipts are still certified after finality.** Sending the share with the finalize vote takes about 4 ms off
  `final`, and is safe for funds. But six honest shares and three Byzantine ones could then settle a batch whose block
  no honest node has committed. After a forced closure, no archive would hold that block, and `audit --rematch` could not
  check the batch. Closing that gap needs a second kind of finality proof in the stored format. A 5 ms receipt interval
  shortened the time from ack to final as much, and the two together gained under 1 ms more.
- **No 11-of-12 fast path.** The eleventh notarize vote followed the ninth by a median of 1.9, 3.3 and 2.5 ms in runs 1,
  3 and 4, and the ninth finalize vote by 3.9, 4.8 and 3.6. So it could gain 1 to 2 ms, or 5%, and nothing with two
  matchers down. That does not pay for a second voting rule and the margin for lost disks that it spends.
