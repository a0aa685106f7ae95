# Leaders from the matchers' region

## Problem

With regional rows and [roots](regional-roots.md), a block from Virginia is final there after 149 ms of propagation, and one from Frankfurt after 188. A distant leader
also receives each batch up to 107 ms late. Only 28% of the leaders were near the matchers. But the near members can all be Byzantine within the fault model, or share one outage.
They must not be able to censor a withdrawal, let a fill expire or run out the 10 s ledger lease.

## Choice

Each block's `consensus_data` names the region of the next term. [The manual](../docs/consensus.md#near-leaders) has the rules.

| Question | Choice | Rejected, by reasoning unless stated |
|---|---|---|
| Who says where the matchers are? | The proposer, from its ledger. Voters refuse a near block that names another region. | The epoch's topology cannot follow a failover: after the loss of a region, a validator change may never reach its threshold. |
| When does the full order lead? | After two nullified views in a row | A term each minute lets a fill wait a minute. One every 3 s puts 8% of the fills into distant blocks, which then set the p99. |
| How do voters cause that? | They refuse a block that omits something, as they refuse an invalid one. | A new complaint vote needs its own certificate and routing. |
| What is evidence for a batch? | The voter has held it for 1 s. It checks the certificate only then. | The age of the oldest unsettled batch: a voter that lags, or any stall, would blame the leader. |
| For a transaction? | A report through the grid, after 0.75 s | Sending every transaction to every validator costs 5 million signature checks a second at the target load. |
| For what voters cannot see, such as a withheld checkpoint root? | A block of the full order after 128 near terms | |

**Timestamps are content too.** Settlement accepts a timestamp that lags, because a term could advance the ledger clock by at most 32 steps. Leaders that keep the lead could hold
the clock for an hour, and then advance it past any receipt's deadline within one omission. So a near block's timestamp may lag by 3 s at most. That also lets a near term last its 2 s at 40 blocks a second.

## Gain

Simulator, 100 validators in five regions, 4 matchers, seeds 0 to 2 with 30 s each, in ms. The second row includes the pacer's change: a wide-area leader never waits for its parent's finality.

| | Certified to proposed, mean | Proposed to final | Final to a matcher | Order to final, p50 / p99 |
|---|--:|--:|--:|--:|
| Regional roots (`cbeb2334`) | 103 | 164 | 17 | 298 / 480 |
| Near leaders (`c7acc0f8`, before its last rebase) | 51 | 160 | 2 | 232 / 283 |

A change of term does not show: a block takes 160 ms at p50 and 161 at p99. The successor is in the same region, and receives each batch from its row's relay.

## Colluding leaders

In the simulator, all 7 near validators of 25 drop every batch, or every transaction. With pipelining, over eight seeds before the last change of the rules and three after it:

| Omitted | From submission or certification to finality |
|---|---|
| A withdrawal that is submitted in another region | 1.8 to 3.4 s, or under 0.6 s if the full order already leads |
| Batches, for 30 s: the slowest of each run | 2.4 to 2.9 s. No order met an expired lease. |

Before pipelining, one withdrawal in 11 took 4.1 s. When only a third of the voters refuse a block, the others wait for its votes, and a leader that repeats its proposal gets three timeouts.
Colluders that include everything just in time can keep the latency near 2 s for ever, or near 5 s with half-full blocks. A Byzantine validator can also send a report to only a third of the voters. About five of those then repeat it toward the leader, and
none does once in 200 reports, which costs two views and 10 s of the full order.

The loss of the whole near region costs two views and 1.2 s in the consensus harness, once.

## What went wrong first

- **Honest voters refused honest blocks, and 1,000 validators stalled for 5 s without a fault, and for 19 s with Frankfurt cut off.** I measured a batch's age at the block's verification, which on a quarter core can be a second
  after it was built. I also let no backlog excuse a near block, expecting that to cost two views. But a third of the voters refused and the others accepted, so the view lasted until a timeout of 6.7 s, and the backlog grew.
  The simulator had shown none of this, because its batches are tiny and its jobs fast. Ages now count up to the block's timestamp, and a half-full block may omit batches for 4 s. Without that limit, slow full blocks could run
  out the lease. An honest leader never meets it, because it names no region once its backlog is 2 s old.
- **The fallback went to the next member of the full order,** which was in the lost or colluding region 28% of the time. Losing the region then cost up to five views and 3.6 s. It now skips that region.
- **Wrong guess.** I blamed a 5.7 s withdrawal on a colluder's term in the full order, and extended the refusals to the later blocks of such terms. The figure did not move: the trace showed a split vote under the old timeouts.
  The extension stays, because it shortens any omitting leader's term from 2 s to one block.
- **New leaders named a lost region again.** A region without votes counts as distant, not as absent, until a root has received sums for 500 ms. That cost two views every 12 s. A near successor now needs a vote in the last 32 views.
- **The first version refused a block for any transaction in a voter's pool.** A review showed that a client's flood above a block's capacity would then cost honest leaders their views.
  Reports now have their own slots outside the pool, and a leader proposes them first. A second review added a budget of signature checks for each neighbor, which can invent 60 origins.
- **A distant validator dialed each new leader to forward a transaction.** From Singapore, that takes a quarter of a term. It now forwards through its column.

## Honest leaders that were still refused

The test with slow jobs and partitions saw a refusal in 25 of 96 seeds. I traced each batch and report at the leader and at the first voter that refused.

| Cause | Seeds | Response |
|---|--:|---|
| The leader lacked a report or a batch that the voter had received, around a partition. Typically, the report never left Frankfurt. | 14 | None is possible: an omitting leader sends the same block. |
| The partition delayed the proposal by 4 to 6 s. It then resembles a backdated one. | 7 | None. Trusting the timestamp would let colluders censor for as long as they backdate. |
| No partition: the leader checked the report just after its build. Builds overtake the executor's tasks, while voters count from a report's arrival. | 2 | A leader checks reports as commands, in order with its builds. Its neighbors' signature budgets bound that work. |
| The leader dropped a report as not executable, and later built on a state in which it was, after a reverted block. | 1 | A report is kept if its transaction succeeded in a speculative block, which proves its signature. |
| A transaction became executable again 7 s after its report. The leader's entry had apparently expired, and the voter's had not. | 1 | Not fixed. It costs one view at most. |

So the test demanded too much, and [now permits](changed-tests.md#refusals-across-a-partition) refusals between two sides of a partition. It passes in seeds 0 to 95, of which five fail without the two fixes (6, 35, 38, 61 and 87). Seeds 35 and 87 may pass only because the timing changed.
**It still fails in 5 of the next 96 seeds** (117, 123, 167, 171 and 191): during or after the second partition, a voter refuses a leader of its own region. In four, a few voters refuse for a transaction. In seed 191, all 24 refuse for a batch: their leader had been cut off, and its block held only 22 batches of a longer backlog. I have not traced them further.

With 1,000 real validators, 676 refused one block at start-up for an overdue batch. A leader that lacks a batch explains that, but I did not reproduce it.

The colluders' test exceeds its 3.5 s in 5 of 96 seeds, with up to 4.2 s, both before and after these changes. In seed 4, the voters split on the first refused block,
the second view waited 0.6 s for its timeout, and the first leader of the full order lost its view too, because its proposal was verified by only 8 voters in time. [A later entry](stalls-across-regions.md#lost-views) has the causes of both.

## Details moved from the manual

[`docs/consensus.md`](../docs/consensus.md) gives the model. These are the details at the time of the move.

### Near leaders

If the validators declare several regions, each block names the region of the next term, and an honest leader names the matchers'.
That region's members lead in their own order, for up to 2 s each. They may all be Byzantine, so a voter refuses their block if:

- It leaves out a certified batch that the voter had held for 1 s when the block was built, or 4 s if it is half full of batches. A leader whose backlog is 2 s old names no region, and one with a gap in its batches also ends its term.
- It leaves out a transaction that was *reported* 1 s before. A validator reports up to 16 transactions a second that have
  waited 0.75 s, or one every 4 s while blocks are full, to all others through the grid. A leader proposes those first.
- Its timestamp lags the voter's clock by `clock_tolerance_us` and 1 s.
- It names a region other than the matchers'.

After two nullified views in a row, the next member of the full order outside that region leads. So an omission ends within about 3 s, or 4.5 s if the voters split or that view fails too.
Honest leaders then mark the region's members as absent for 10 s, and they name no region whose next leader is absent.
Such a member also leads at least one block after every 128 near terms. In a term of the full order, the first
two rules apply to each block between the first and the last, unless it is half full.

A voter cannot tell an omission from an honest leader that lacks the content, or whose block arrives seconds late. So a partition or a start-up can cost an honest leader its term.
