# Pacing by the committee's queueing delay

## Problem

Across regions, a leader derived the block interval from [its own certificate checks](pipelined-blocks.md#the-interval-and-the-depth). With 1,000 validators, that gave 10.4 blocks a second and 460 ms at p50,
where a fixed interval of 140 ms gave 399. Leaders are chosen among the faster machines, but the nearest quorum needs 91% of three regions, so the slowest tenth sets the latency. Two tuned constants had already failed.

A fill waits half an interval `I` for a proposal, and then `F` for the finalization. If one server needs `s` for a block, the queueing delay is about `Q = s² / (I - s)`. The sum `I/2 + Q` is least at
`I = 2.4 s`, which is 3.4 `Q`.

## Signals

| Signal | Outcome |
|---|---|
| Each leader's checks, with a floor from the chain's recent intervals | Not built. It still maps a check's time to an interval by a constant of one processor type. |
| Load reports in the votes | Not built. They need a new message, and a third of them may lie. |
| A search for the least `I/2 + F` | Not built. `F` varies more between leaders than between intervals, so it needs minutes. |
| **`F`, less its 5th percentile over 256 blocks** | Chosen. Every member sees each proposal and its finalization arrive, so all have the same estimate without any message. |

The interval moves toward `3 Q`, by at most 3% for an ordinary block. I had rejected such a feedback before, because a pause fakes a minimum and an expiring minimum creeps up under load. A percentile ignores the former.
The latter leaves the spread of `F` as the signal, and that also grows with the load. Faulty members can raise `Q`, but the interval stays below three quarters of the base latency, so they can only turn pipelining off.

## The first version, with 1,000 validators

`194c00ee9` started at one round, and capped only its target. These are traced runs of 30 s on machines with IFMA, whose hosts took 3.7%. A cell gives the mean `F` in ms, and the count of blocks.

| Interval before the block, ms | Default | At least 140 ms | Default, with batches of 40 ms |
|---|--:|--:|--:|
| Below 40: a term's first block | 230 (15) | 208 (13) | 229 (13) |
| 40 to 70 | | | 252 (14) |
| 70 to 90 | 232 (6) | | 216 (57) |
| 90 to 110 | 230 (48) | | 213 (60) |
| 110 to 130 | 221 (39) | | 213 (27) |
| 130 to 150 | 212 (32) | 205 (145) | 200 (27) |
| Above 180 | 210 (46) | 197 (9) | 198 (36) |
| Wait and `F` together, p50 / p99 | 290 / 449 | 277 / 389 | 273 / 415 |

The optimum is flat from 85 to 140 ms, and the controller ended at about 105. It had three faults.

- **The load's first blocks were slow, and set 240 ms,** which took 15 s to decay. The simulator's tests showed the same after a partition; I had landed the change without running them.
- **A term's first block was not paced,** in any version. It followed its parent by 20 ms, and both shared the voters' cores.
- A leader forms its own finalizations, so it measured nothing during its term.

## The second version

`34d950c4f` paces a term's first block from its parent's arrival, and counts the leader's own blocks. Each block in a row without a delay, or with one above the interval, doubles the step, so the
interval crosses its range in ten blocks. It starts at the lower limit, and each epoch starts anew. Starting at one round instead kept the simulator's median above 210 ms for two seconds after a validator change.

## Result

These are single audited runs of `4543f693`, which also has [the hedge](hedged-dissemination.md) and [fewer keepalives](packets-per-validator.md). The three changes were not measured singly with 1,000 validators, and
the earlier figures are from other machines.

| | Order to final, p50 / p99, ms | Blocks/s | Wait; finalize, ms | A validator's cores | Slowest apply lag p99, ms |
|---|--:|--:|--:|--:|--:|
| 1,000 validators, `31e799b4`, two runs | 463 / 864; 459 / 733 | 10.4 | 55; 364 | 0.11 | 8,000 |
| 1,000 validators | **385 / 569** | 7.5 | 70; 255 | 0.09 | 2,000 |
| The emulation with 100, `5e7b12436`, 22 s beside other work | 227 / 276 | 31.4 | 16; 174 | 0.14 | 400 |

**What stands in the way.** The interval is near its upper limit there, so the machines' load sets both terms. On calmer hosts, a block took 45 ms more than its propagation, in seven parts of 2 to 11 ms: the
leader's and the relays' sends, the voters' two bursts, two roots, and the notarization's way down. [More redundancy](regional-roots.md#hosts-that-pause) gained nothing. A third of the members could notarize a block
before they execute it, since every quorum would still hold an honest member that has. That might save 10 ms, for a new voting rule and a thinner margin beyond the fault model, and was not built.

## Proposing at a batch's arrival

A fill waits 10 ms for its batch to close, and then half an interval. A proposal that follows a batch at once would save the former, and in the traces a block's latency did not depend on its last batch's age.
"Propose at the arrival of a batch across regions" moved each proposal by up to 12 ms. It ran in the emulation with 48 validators, 16 on each pair of cores, and batches of 20 ms, alternately and beside other work:

| ms | Wait for a proposal | Finalize | Order to final, p50 / p99 | Ack p50 |
|---|--:|--:|--:|--:|
| `5e7b12436` | 24.8; 27.2 | 191.7; 196.6 | 242 / 303; 256 / 326 | 9; 17 |
| Aligned | 19.3; 20.3 | 194.4; 195.6 | 243 / 301; 247 / 305 | 14; 16 |

It gains about 5 ms. But every block then races its last batch, and in the simulator all validators pulled one although no node was faulty. A margin for that would leave about 2 ms, so it was removed.
It may pay together with [batches of 40 ms](packets-per-validator.md), whose wait it would cancel.
