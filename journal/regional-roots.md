# A root in each region

## Problem

With rows by region, a finalize vote still waited for the leader's notarization, so the second round crossed each ocean twice. A distant leader added
a last crossing to the matchers. These bounds follow from [the delay matrix](../docs/simulator.md#regions-and-latency) alone, in ms from the proposal:

| Leader | Final in Virginia, through the leader | If each region forms the certificates |
|---|--:|--:|
| Virginia | 184 | 149 |
| Frankfurt | 330 | 188 |
| Tokyo | 365 | 165 |
| Virginia, with Frankfurt cut off | 430 | 221 |

The second round is cheap because a distant region receives the nearer regions' votes together with the proposal. From Virginia, the notarization is complete in
Virginia at 92, Frankfurt at 103, Singapore at 114, Oregon at 117 and Tokyo at 142.

## Options

Measured in the consensus harness with 1,000 members, two seeds and 80 blocks each. Hops take 0.5 to 5 ms, a block's verification 5 to 30 ms, a sync 2 ms and a
pairing 1.6 ms. A frame costs no CPU time there. Times are medians in ms, from building a block until half of Virginia has committed it.

| Who forms the certificates | Commit | Leader in Virginia | Frankfurt | Oregon | Messages per member and block |
|---|---|--:|--:|--:|--:|
| The leader | `104deecc`, without the routes | 252, 253 | 394, 394 | 375, 375 | 5.2 |
| **One relay in each region** | `104deecc` | 212, 213 | 250, 251 | 233, 233 | 6.2 |
| Every relay | "Let every distant relay form the certificates" | 207, 209 | 245, 246 | 227, 227 | 12.8 |

In the measured run of the last row, the relays of the leader's region were roots too. With hops of 1 ms and no verification time, the first two rows are 206 and 168 from Virginia.

**One root in each region stays.** Every relay as a root saves a local hop in each round, but a relay then handles about 230 more frames per view instead of 30, and an invalid
sum makes 34 nodes bisect instead of 5. Packets are what [the reference machines](where-the-time-goes.md) pay most for. A single root is no weak point, because the leader's path is only 35 ms slower.

**Finalize sums straight to the matchers were not built.** The root in their region has the same sums one local hop earlier. Matchers would need the header, the bisection and a
link to every relay, to save that hop and one check.

At first, every regional root also formed the finalization. From a leader in Virginia, Tokyo then committed after 184 ms and Singapore after 216, where the leader's certificate cannot arrive before 222 and 256.
No vote waits for that, so it was [given up for fewer frames](#the-roots-machines).

With 1,000 validators on separate machines, this step took the time from a proposal to its finalization [from 294 to 241 ms](where-the-time-goes.md), with leaders in any region.

## The roots' machines

With pipelining, the first run on separate machines was slower than before. The relays' trace logs showed why. A root received about 290 sums per block, and the leader handled about 600 frames, 11 times a second for its whole
term. Their logs had gaps of 30 to 90 ms, on machines that were 60% to 80% busy without that role. The harness had charged nothing for a frame.

| `7986ed80` | Removes |
|---|---|
| Up to four relays take turns as a region's root, one view each. | Three quarters of a root's extra frames. A stalled root delays one view, which the next one replaces. |
| Finalize sums go only to the leader and to the root near the matchers. | Half of the other roots' sums |
| A relay stops summing once it holds the certificate. | The stragglers' sums |
| The next leader prepares a relay for its own row, which dials the roots in advance. | A third of the leader's frames |

In the harness with 1,000 members, a block's frames fell from 465 to 308 at the leader, and from 376 to 224 at the busiest relay, with the same 204 ms to the finalization. I did not measure the four singly.
On separate machines, the first validators in Virginia then had the finalization after 296 ms instead of 391, at 12 and 11 blocks a second. Those are single runs (`1c0f5d28` and `9b374bb6`) on different noisy hosts,
with other changes between them, including those of the next section. Gaps of 20 to 55 ms remain in the logs of roots whose machines are under 65% busy. I did not find their cause; the [hosts' CPU quota](latency-under-load.md) would fit.

A root in the leader's own region (`fcc34066`) finalizes and announces the blocks in flight when the leader stalls.

**Not built:** a regional root that sends one sum for its region. It would save the roots another third, but every vote of a region would wait for one busy machine twice.

## The relay's delay

A relay sent a sum at 70%, 85% and 100% of its row, and otherwise after a third of the round, which is now over 30 ms. A quorum needs 86% of Frankfurt and Oregon, so a few rows that stop
short of 85% delayed it by that much. The delay now follows the time that the row itself has taken.

| Delay after the first sum (1,000 members, leader in Virginia, one seed) | Every vote arrives: median | 6% of the votes are lost: median, worst | Messages |
|---|--:|--:|--:|
| A third of the round | 214 | 234, 252 | 5.94 |
| A third of the row's time | 214 | 202, 219 | 5.97 |
| An eighth | 213 | 201, 215 | 6.12 |
| A thirtieth | 213 | 200, 216 | 6.31 |

The third column has verifications of 3 to 10 ms. My first measurement was only the second, and showed no gain: with evenly spread delays the thresholds suffice.

The harness's delays are far more even than real ones. So I replayed the recorded vote times of three runs with 1,000 validators, about 30 to 115 blocks each, through random rows. A cell gives the mean
ms by which the quorum reaches Virginia later than if each vote left at once, for notarize and finalize, and the sums per row and round.

| Thresholds, %; delay | Calm hosts | Hosts that steal 9% | The same, pipelined | Sums |
|---|---|---|---|--:|
| 70, 85; a third | 2.9, 2.3 | 9.2, 6.7 | 21.3, 12.2 | 3.6 to 4.3 |
| The same, but the whole time after two sums (`7986ed80`) | 3.1, 2.9 | 13.7, 11.7 | 25.7, 14.5 | 3.2 to 3.7 |
| 70, 85; an eighth | 1.8, 1.5 | 5.7, 4.0 | 17.6, 9.6 | 4.8 to 5.7 |
| **75, 85, 92; a half, also before the first sum** (`e8ceab83`) | 2.3, 1.5 | 7.7, 5.3 | 17.3, 9.5 | 4.1 to 4.6 |

The second row was a wrong guess: the stragglers whose sums I had delayed are the votes that complete the quorum.

The pipelined run also showed that 7.7% of the near validators were still verifying a block when its notarization arrived. They [postponed its check](slow-validators.md), and over half of them
never voted to finalize. The three nearest regions can spare 8.6%, so nobody postpones across regions now. That change's own gain is not measured.

## Hosts that pause

In traces of 1,000 validators, Frankfurt's root formed the notarization 8 to 16 ms after the votes could have reached it, and up to 63 ms. Relays on the slowest sixth of the hosts caused most delays of a row above 10 ms.
So I tried more redundancy in the ignored test `measure_latency_on_pausing_hosts`: 1,000 members on hosts of eight, which pause for 2% to 35% of the time, about 30 ms each. Its mean is within 4 ms of those traces'.

| 600 blocks of three seeds | Proposal to final: mean; p50, p90, p99, ms | Messages per block | Dials per seed |
|---|---|--:|--:|
| Unchanged | 201.9; 196, 222, 241 | 7,254 | 850 |
| "Give the largest other region a second root" | 200.8; 195, 220, 243 | 7,411 | 790 |
| A second root in the two largest | 200.9; 195, 220, 254 | 7,558 | 900 |
| A relay is slow below 90% of its region's share of the certificates, not 80% | 203.2; 196, 228, 252 | 7,262 | 1,730 |
| No member counts as slow | 204.3; 197, 227, 255 | 7,245 | 470 |
| A relay holds a share for a fifth of its row's time, not a half | 201.3; 195, 221, 250 | 7,318 | 890 |
| No leader ends its term early | 200.8; 195, 219, 241 | 7,256 | 750 |

None gains more than a millisecond, so none was kept. The rows without a commit changed one constant.

## Faults

Before pipelining, with 100 members, hops of 1 ms and dials of 300 ms; the leader is in Virginia, and a block normally takes 168 ms.

| Fault | Cost |
|---|---|
| Frankfurt is cut off | 241 ms for each block from the first one on, with no stall. Tokyo and Singapore were voting all along. |
| All of Frankfurt's relays die | 241 ms for 5 to 7 blocks, until the leader has replaced them |
| Regional roots withhold or forge their certificates | 204 to 207 ms |
| One member sends invalid shares | Up to 240 ms for one or two blocks of each term, until its relay has banned it |
| 0.5% of all messages are lost for good | 2 of 52 blocks took 206 and 249 ms |
| Three in ten members die at random | A gap of 1.0 to 3.8 s, with up to two lost views, then up to 0.7 s at each change of leader. Substitutes need a dial across an ocean. |

That last figure is from before the next leader opened its links in advance. It now chooses a standby for each row whose member in its column is absent or slow, and
that standby dials the likely regional roots. With five members of one Frankfurt row down, 14 of 171 blocks took 200 to 250 ms without this, and none of 210 with it. My first test of it
passed without the change, because its quorum needed Tokyo anyway, and so had rows to spare. The gain from avoiding slow relays is not measured.

With pipelining (`ea5cae26`, three seeds), a random three in ten dead cost a gap of 0.4 to 3.7 s, and later gaps of at most 0.3 s. When three in ten corrupt all their sums, the median block takes about 250 ms
and the worst 1.3 s, because each rejected relay's substitute needs a dial.

With 33 Byzantine members of 100, the median block took 247 ms when they corrupted their votes and sums, 163 when they relayed nothing, 206 when they sent sums to only some roots, and 339 when they forged
certificates. The longest gaps, of 1.1 to 8.8 s, include their own terms.

## What went wrong first

- **The leader's own row had a relay outside the column,** as it does in one site. That relay had no link to the regional roots. With 100 members, its row was missing from
  Frankfurt's quorum, and blocks took 201 ms instead of 168, with 104 dials in 150 blocks. The leader then relayed for its row, and still does if it has had no time to prepare a relay.
- **Certificates without Tokyo and Singapore looked like a barely sufficient quorum.** Every member that missed two views was then taken for dead, and new leaders dialed
  substitutes for live relays. Presence is now judged by region.
- **A slow leader ended its term before it knew of a lost region.** With Frankfurt cut off, every leader is slower than the recent median. One handed over after four blocks, with no marks,
  and two dead leaders followed. A leader now ends its term early only after 500 ms of sums.
- **The next leader prepared its standby too early.** A standby in its own row could still be in the previous view, and ignored the request. Its row then missed the first blocks of the term, which took
  450 ms with Frankfurt cut off. My first guess, a slow relay replaced in a region of one row, was wrong. The request now leaves one view later.
- **A regional root counts its own row's shares before it has sent their sum.** It could finalize, drop the task, and leave the other roots just short of a quorum. I found
  that by reading, and it now sends the pending sum first. For the same reason, a member answers a request for a vote that it no longer needs with its certificates.
- **Two rejected sums got a relay replaced.** Across an ocean, one invalid share spoils several sums before the relay hears of it, and the substitute knows nothing of that member.
  Rejections within 400 ms now count once. A relay's next sums are checked one by one instead, for twice as long after each failure.

## Details moved from the manual

[`docs/consensus.md`](../docs/consensus.md) gives the model. These are the details at the time of the move.

### Regional roots

When validators declare several regions, no vote waits for the leader's notarization. A proposal names its relays, and one of them in each of up to
eight regions as a *regional root*. Up to four relays take turns in that role.

- Each relay sends its notarize sums to the leader and to every regional root, which sends the notarization to its region's relays and to the leader.
- Finalize sums go to the leader and to the root in the matchers' region. Both announce the final block to the matchers.
- The leader still sends its certificates to every relay, so a faulty regional root only delays its region. A relay forwards the first certificate of a vote, and another one only if the first does not turn out to be the one that it verifies.
- The next leader dials a substitute for each absent or slow relay, and prepares one for its own row, before its term.
- A relay sends a sum at 75%, 85%, 92% and all of its row. Once half have voted, it holds a share for half the time that the row has taken.
- No validator postpones the check of a notarization, because the nearest quorum needs its finalize vote.
- A certificate holds no vote from a distant region. So members count as slow only against their own region, and only a root, which also sees late sums, finds a whole region absent.
