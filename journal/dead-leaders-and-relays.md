# Getting around dead leaders and relays

## Problem

With 296 of 1,000 validators silently cut off, the worst second's final p99 was 4,225 ms, and a killed or paused
leader cost up to 1,109 ms. A quorum then needs 667 of the 704 that remain, so a round must reach nearly every row.

## Method

`tests/consensus/failover.rs` runs consensus alone on simulated time: 250 validators, hops of 1 to 10 ms, syncs of
5 ms and dials of 20 ms, which gives the 35 ms rounds of shared cores. It cuts off 74 validators, over 12 seeds. That
reproduced stalls of over 5 s without any payload, from three causes:

- A member counted as present for 64 views. Each new leader in that time tried dead relays again, and dead members were
  chosen to lead.
- A root replaced a dead relay by one member per step, which was itself dead three times in ten.
- Each dead leader cost the idle interval and a timeout, and multiplied the next timeout by 1.5.

## Experiments

Each row adds one commit, named by its subject, to the row above. Figures are the longest gap between finalizations in
ms, as the median and the worst of the seeds. "Later" is the 4 s after the first four blocks.

| Commit | Leader lives | Leader is cut off too | Later |
|---|---|---|---|
| "Measure failovers in the consensus harness" | 164, 238 | 686, 5,865 | 190, 5,194 |
| "Take members that miss two views as absent while few vote" | 164, 230 | 683, 5,546 | **80, 86** |
| "Replace silent relays once half of the rows have answered" | **110, 196** | 611, 5,284 | 81, 88 |
| "Let the upcoming leaders collect nullify votes, and keep their routes" | 110, 196 | 580, 4,784 | 81, 84 |
| "Skip a leader that is missing from the previous nullification" | 110, 196 | 580, **1,108** | 80, 86 |
| "Expect a proposal sooner after a payload or a nullified view" | 110, 196 | **460**, 1,108 | 80, 86 |
| "Let no nullify root wait for a successor that did not vote", **reverted** | 110, 196 | 463, 1,262 | 80, 86 |

The worst seed has five dead leaders in a row. A paused leader alone cost 12 matchers 290 ms before the sixth row and
190 after it; with 100 validators, the worst seed fell from 577 to 392.

"Extend a view while its leader repeats the proposal" serves voters that suddenly need 500 ms for a block, as when its
payload went through dead relays. That cost two views and 1,255 ms, and now costs none and 550 ms. Extending by one
timeout instead of two was worse than nothing in one seed (1,611 ms): the timer expired just before the leader's next
repeat, and blocks were notarized but not finalized.

Costs: a sudden eightfold slowdown now loses the matchers two views in 12 seeds, where it lost none, and the early
replacement of relays adds 6 to 9% to the messages of a slowed grid.

A mistake: the wait for a proposal was allowed two rounds, but a round was still measured from the idle interval at the
latest. Each longer wait then counted as a slower round. A trace of an idle cluster showed its blocks growing from 0.3 to
1 s apart. A round now starts at the end of the allowed wait at the latest.

## Saturation

When each of 250 voters suddenly needs 100 to 500 ms for a block, nobody is at fault, but the root widened as if relays
were dead, up to dialing every member. Each leader also found itself slower than the last 64 blocks and ended its term.
Over 24 blocks, in two seeds:

| Commit | Terms | Dials |
|---|---|---|
| Before | 6, 6 | 280, 271 |
| "Keep a leader's term when the whole committee is slow" | 5, 5 | 281, 271 |
| "Stop widening while votes are still arriving" | 5, 5 | 124, 127 |

Dials are free of CPU in the harness, so the gaps stayed at 470 ms. Neither change was measured by itself on real machines.
The first saved one change of leader and let a slow leader that follows another keep its term, so it was **reverted**.

## Three regions

The same harness with members 1, 35 and 75 ms apart, one way, showed two costs of the changes above, in three seeds of
60 blocks. Both are fixed by the commit "Fit timeouts and relay replacement to distant members".

- **Twelve matchers lost 5, 4 and 1 views.** A member far from the leader receives the proposal together with its votes, so
  it measured rounds of 1 ms while views took 150. Counting a late proposal as part of the round did not help (5, 4 and 2),
  because the allowed wait grew with it and hid the lateness. Counting the finalize round did: none is lost.
- **250 validators dialed 80, 198 and 74 links,** against 0 to 6, because distant relays looked silent. Early replacement now
  also waits for 1.25 median rounds, which leaves 35 to 55. Median latency was 301 to 317 ms, against 299 to 317 without it.

A paused leader costs 0.5 to 0.9 s among those matchers, and 1.2 to 1.8 s among those validators.

## Real machines

250 validators, eight on each two-core machine, 12 matchers, `mixed` at 60,000 actions/s, development builds, one run each.

| Fault | Before | These changes | With the changes to payload relays and pulls too |
|---|---|---|---|
| Five settlement leaders paused or killed: gaps between final fills, ms | 547, 554, 511, 505, 595 | 387, 412, 453, 380, 455 | |
| 74 validators cut off and 3 matchers killed: final p99 of the worst second, ms | 1,499 | 1,695 | 630 |
| The same: seconds with a final p99 above 500 ms | 12 | 8 | 1 |

The middle column lacks the extension of a view, and the last has it. Consensus alone did not improve the worst second.
Three views were lost in it or soon after, probably because voters waited for payload. In the last run the leader was among
those cut off: its view timed out after 260 ms, the nullify round took 55 ms, and the next block was final 155 ms later.

Five order log leaders, paused or killed, left gaps of at most 248 ms between final fills. After each pause, that second's
ack p99 was still 500 to 565 ms, probably from clients that waited for the paused matcher.

Lowering settlement's `min_view_timeout_us` from 250 to 140 ms was **not kept**. In one `fill-heavy` run, five leader faults
left gaps of 289, 389, 316, 523 and 620 ms, and seven views were skipped instead of five. There was no control run with
that profile. Under load, four slow rounds exceed either floor, so the lower one helps only the cases that are already good.

## Rejected without a trial

| Option | Reason |
|---|---|
| Relays report that the leader's link has closed | Byzantine relays could then end any view, and it does nothing for a pause. |
| Choose the next leader from the signers of the nullification | Nodes hold different certificates for one view, so they would disagree. |
| Probe the column with pings | Certificates carry the same information for free, one round later. |
