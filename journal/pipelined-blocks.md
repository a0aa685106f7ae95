# Several blocks in flight

## Problem

A proposal needed its parent's notarization, so across five regions the block interval was a round of 98 ms. A batch waited 51 ms for a proposal on average, and 99 at p99.
Nothing else in the path was as far from its limit: the two vote rounds took 160 ms, of which 149 are propagation.

## The rule

A member may notarize up to `k` views above its current one, each time a child of the block that it notarized in the view before. Finalize votes and proofs do not change.

**Safety.** A notarization has at least `n - 2f` honest signers. Each of them either held the parent's notarization, or voted for the parent. So the parent, and by induction each ancestor, has that many honest votes,
which every quorum intersects. No other block is notarized in an ancestor's view, and that many honest members have verified and stored it. Simplex's proof needs no more.

The difficulty is the votes for a failed leader's blocks. Those members cannot vote again in views `v + 1` to `v + k`.

| Option | Outcome |
|---|---|
| Nullify each of those views | `k` more rounds, and a Byzantine leader could cost its next `k` successors their terms. |
| A second notarize vote in a view whose parent was nullified | Two notarized blocks in one view. One can be finalized while the other is extended. |
| Fixed groups of views, with one nullify vote for the rest of a group | The pipeline drains at each boundary, which sets the p99. With a group as long as a term, a restarted node waits for its end. |
| **A nullify vote covers the next `k` views too** | One round. Chosen. |

Its price: a member that nullifies a view which is then notarized casts no finalize vote for `k` more views. The recovery floor becomes `c + 2 + 2k`. And `k` is a safety constant for the epoch, so it follows from the
epoch's regions, which the ledger fixes before its first block. The next leader is known from the parent's header, so it continues the pipeline without a pause.

## Model checks

Both models run the production `VotingRules`, with three honest members and one Byzantine member.

| Model | `k` | Cases | States |
|---|--:|---|--:|
| No fork | 1; 2; 3; 4 | 4, 4, 5 and 6 views | 2,468,386; 22,098; 122,252; 620,782 |
| No conflicting votes | 1 | A restart with an intact or empty disk; a rollback; an operator's restart | 152,386; 1,883,268; 209,494 |
| | 1 | Two restarts of one member; one each of two members (ignored test) | 646,409; 20,681,351 |
| | 2 | The first three cases (ignored test) | 1,121,243; 32,040,882; 1,579,126 |
| | 4 | The first and the third case (ignored test) | 18,724,513; 26,965,822 |

| Planted error | States until found |
|---|--:|
| A vote ahead takes any parent | 47 |
| A member finalizes a covered view | 74 |
| A nullification covers one view more than its votes | 627 |
| The floor is one view lower | 75,496 |
| An empty log is trusted; a vote leaves before its sync | 75; 94 |
| Any higher notarize vote shows a gap, as without pipelining | 6,978 |
| A restart does not wait for the survivors' nullify votes | 14,856 |
| A recovering node answers as voting; a vote is logged without its certificate (ignored test) | 20,886,722; 27,442,272 |

The tests read the production `k` of 4 from `ProtocolConfig`. Only the rollback is beyond them: by the growth from 1 to 2, it has billions of states. With five views, I stopped `k` = 1 after 16 minutes and `k` = 2 after 10, without a result.
My first versions did not finish in four minutes. Letting a member take any view as its current one, and dropping the states in which the selected block can no longer be finalized, fixed that.
One of my planted errors was none: two honest finalize votes for a block that each has notarized imply that it can be notarized.

## What else assumed one block at a time

- A later vote discarded a logged vote whose block was still being verified. The finalize vote of an older view would now have discarded most of them.
- The transaction pool trusted a failed check after 8 commits. With more speculative blocks, it would have refused a transaction that was about to be final.
- A notarize vote or a proposal showed that its sender was in that view, and started a synchronization.

## Gain

Simulator, 100 validators in five regions, seeds 0 to 2 with 30 s each, in ms:

| | Blocks/s | Certified to proposed: mean, p99 | Order to final, p50 / p99 |
|---|--:|--:|--:|
| Near leaders (`193d4f4f`) | 10.1 | 51, 99 | 232 / 283 |
| Pipelined, 20 checks per interval (`cf2ad185`) | 25.1 | 22, 44 | 203 / 229 |
| **Pipelined, 10 checks per interval** (`abe62925`) | 37.4 | 16, 30 | **196 / 215** |

## The interval and the depth

The [pacer](pacing.md) still sets the interval from the elapsed time of a certificate check, and the depth follows: a round divided by the interval. With eight validators on two cores, a check took 8 to 10 ms,
because all eight run it at once, and the chain made 4 blocks a second at 20 checks per interval. A block costs each validator 6 to 8 ms of CPU there, on top of 0.8 core per machine, so 12 blocks a second
fill three quarters of a machine and 20 saturate it. So I chose 10 checks.

**That was wrong.** With 1,000 validators at 60,000 fills/s, one run each on the same machines, which lost 7% to steal:

| | Blocks/s | Notarization; finalization received, ms | Order to final, p50 / p99 |
|---|--:|--:|--:|
| Near leaders without pipelining | 5.3 | 172; 284 | 457 / 897 |
| Pipelined, 10 checks (`9b374bb6`) | 11.2 | 222; 386 | 590 / 1,028 |

The machines were 71% busy on average, but a quarter were above 80%, and a quorum needs 86% of the nearest three regions. Halving the interval saved about 50 ms of waiting, and cost 100 in the rounds.
I then made the interval the square of a check's time over 0.2 ms, between 10 checks and one round. A core with time to spare then has four blocks in flight, and a quarter core about one.

**That did not back off on faster processors.** In the next run (`1c0f5d28`, 8% steal), the validators' median checks were 2.8 to 8.8 ms from p10 to p90. The chain made 12 blocks a second, and order to final was 449 / 881.
Its leaders' intervals differed, so its first 23 terms show the trade-off. These are rough means of each term's median:

| A term's interval, ms | Proposal to finalization in Virginia | With half an interval |
|---|--:|--:|
| 52 to 71 | 350 | 385 |
| 79 to 91 | 305 | 345 |
| 97 to 109 | 300 | 350 |
| 125 to 159 | 290 | 360 |

The optimum is flat above 80 ms, and the leaders on the fastest machines are below it. So the unit is now 0.125 ms instead of 0.2. **That last change is not measured with 1,000 validators.**
Two more runs on those machines, without trace logs, gave 463 / 758 with the unit of 0.2 ms, and 399 / 643 with a fixed interval of 140 ms, which is about one round.
On a quarter core, pipelining thus has no measured gain, as the model had predicted. One machine's checks remain a poor estimate of the whole committee's spare time.

I rejected a feedback on the round's excess over its propagation time, because one false sample after a pause would spoil the least round for good. It [has since replaced](delay-based-pacing.md) the square.

One site does not pipeline. Its round is CPU time, where [overlapping rounds was slower](latency-under-load.md), and with spare cores the round is shorter than the least interval.

## The alternative: two leaderless vote rounds on each batch

Not built. It has the same two rounds of propagation, and the same two signatures and two certificate checks for each decision, so it is paced by the same CPU time. It can save only the stage from a certified batch to its proposal, less
its own wait for the next vote. A discrete-event model of 1,000 validators, written before this work, gave 230 / 259 ms for it with a whole core each, against 241 / 320 for pipelining. That p99 came from a pause at each change of leader, which
the built design does not have. With a quarter core, that model gave it 321 / 603, against 346 / 531 for near leaders alone. So it would gain about 10 ms, for a new proof in every client, a new recovery rule, and a lock between batches and blocks.
