# Five regions in simulated time: the baseline

**Problem.** With validators in five regions, an order takes about 0.9 s to become final, against 0.14 s in one site. Each change to
the routing needs its own figure, and a real run needs an idle 32-core machine or 300 cores. The simulator had one latency for every link.
The consensus harness had three equal regions by `index % 3`.

**Decision.** One delay matrix with uneven shares, `crates/simulator/src/regions.rs`, which the harness includes by path. A crate for 40 lines of test data
was not worth it. [The simulator's page](../docs/simulator.md#regions-and-latency) has the matrix and the options. No node code changed.
The regions come from their own generator, so other seeds do what they did: the trace hash of seeds 0 to 39 was `d06fd25caa14c928` before and after.

## Method

Commit `16ec4f7b`, with `--five-regions --no-faults --measure-latency SECONDS --validators N --matchers M --seed S`. The production replicas run with
default settings. One fill every 10 ms closes a batch in each interval, as a full load would, but each batch is tiny. A fill's time runs from its taker's
send to the final block at the first matcher. The figures were taken before the commit's last rebase, so a later run may differ as another seed would.

The two measured rows are from outside the project: release `58cf1de`, `fill-heavy` at 60,000 actions/s, open loop, until the client has verified the proof.
One used 100 validators on one 32-core machine with emulated delays. The other used 1,000 on 125 machines, with an MTU of 60,000.

## Results

Times are in ms, as p50 / p99. About 100 to 200 blocks make a block's p99 its slowest or third slowest.

| Validators; matchers | Seed | Seconds | Blocks/s | Skipped views | Proposal to final | Order to final |
|---|--:|--:|--:|--:|--:|--:|
| 100; 4 | 0 | 60 | 3.33 | 0 | 531 / 760 | 820 / 1,229 |
| | 1 | 60 | 3.35 | 0 | 564 / 738 | 819 / 1,171 |
| | 2 | 60 | 3.73 | 0 | 486 / 703 | 722 / 1,111 |
| 100; 4, **measured** | | | | | | 815 to 836 / 1,171 to 1,286 |
| 1,000; 12 | 0 | 30 | 3.37 | 0 | 576 / 678 | 810 / 1,116 |
| | 1 | 30 | 3.47 | 0 | 541 / 628 | 789 / 1,152 |
| 1,000; 12, **measured** | | | 3.2 | | mean 582 | 881 / 1,278 |
| 100; 4, one site | 0 | 20 | 24.9 | 0 | 11 / 11 | 53 / 78 |

At 1,000 validators the simulation is 8 to 13% below the measurement. The assignment of regions alone moves the p50 of 100 validators by 100 ms,
so compare two commits on the same seeds, and on several. A seed took 35 s of one core for 100 validators, and under 5 minutes for 1,000, in a development build.

The consensus harness, without batches or matchers, agrees. Over 100 blocks, with 100 (three seeds), 250 and 1,000 members, it has a block every 264 to 304 ms,
a median of 492 to 586 ms from building a block to its finalization, and no skipped view.

## Where the time goes

| Mean per fill, ms | One site, 100 | Five regions, 100 | Five regions, 1,000 | Measured, 1,000 |
|---|--:|--:|--:|--:|
| Order to certified batch | 17 | 18 | 18 | 37 |
| To the proposal | 22 | 175 to 204 | 188 | 101 to disseminate, and 167 of waiting |
| To the first finalization | 11 | 510 to 570 | 549 to 567 | 582 |
| To a matcher | 2 | 36 to 43 | 36 to 40 | 39 |
| Total | 53 | 740 to 835 | 797 to 811 | 926 |

A round of votes takes 256 to 287 ms. The block interval is about one round, since a proposal needs its parent's notarization. So a fill costs two rounds,
two thirds of one to reach a proposal, and 60 ms. The number of validators hardly matters.

These bounds follow from the matrix alone, as the time until 67% of the votes arrive:

| Route | One round | Two rounds |
|---|--:|--:|
| All to all, from Virginia back to Virginia | 92 | 149 |
| Directly between a root in Virginia and each voter | 92 | 184 |
| The same, with a root chosen by the shares | 131 | 262 |
| Through a relay in a random region, as today, with a root chosen by the shares | 243 | 485 |

So propagation along today's routes explains about 87% of a round. The rest holds the relays' thresholds and delay, the syncs and the jobs, which I did not separate.
Shuffled rows cost 112 ms a round, and distant leaders 39 more. A leader's region hardly matters while rows are shuffled: the round is 234 to 239 ms from four
regions, and 297 from Singapore. Near leaders therefore gain little until the rows follow the regions. Order to final is over five times the 149 ms floor.

## Faults

With `--five-regions`, seeds 0 to 699, and seeds 0 to 29 with 25 validators, broke no promise. Most of those 700 have 4 to 7 validators, which use no grid.

**A paused leader stops finalization for 1.8 to 2.3 s** in the harness (the five runs above), which is about four times a block's latency.

## What it cannot show

- The stages before the proposal are about 100 ms shorter than measured. The simulator has no batch sizes, TCP or CPU queues, and I did not find which of them
  accounts for it. That is 12% of today's total, and would be much more of a faster one. The one-site figures are far too low: 1,000 real validators measured 137 / 264.
- A design that trades crossings for certificate checks looks free here, because jobs do not compete for a core. The harness charges pairings to one core per node.
- A dial's two round trips are an assumption.

**A wrong first run.** It counted 17,587 fills instead of 18,000, because the clients send some requests to a matcher that is no member. Measured orders now go to members only,
and a test checks the count.
