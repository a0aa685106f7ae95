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

## The ratio was too low for one shared machine

With this pacer, [the emulation got slower](where-the-time-goes.md#one-machine-got-slower), all of it in the ack. There, 100 validators and 4 matchers keep 27 of 32 cores busy. These runs on an idle machine without IFMA
last 48 s, span a checkpoint, and have no audit. They took turns within two series, whose variants were local edits of `a0badca9`. A star marks a run whose cores waited over 20 s in all for the host.

| ms, p50 / p99 | Order to final | Ack | Blocks/s |
|---|---|---|--:|
| A ratio of 3, as before | 305 / 483; 307 / 586; 317 / 700* | 60 / 173; 60 / 218; 64 / 367* | 15 to 17 |
| An interval of at least 65 ms | 279 / 418; 283 / 475 | 38 / 122; 41 / 157 | 14 |
| Batches of 20 ms instead of 10 | 287 / 410 | 36 / 109 | 16 |
| The validators' nice value raised by 5 | 289 / 426; 305 / 453* | 33 / 104; 38 / 102* | 13 to 14 |
| The same, with at least 45 ms | 295 / 1,319* | 37 / 901* | 14 |
| A ratio of 3, with the floor below | 305 / 498 | 63 / 183 | 18 |
| A ratio of 5, with the floor | 293 / 385; 311 / 643* | 54 / 116; 60 / 313* | 14 to 17 |
| **A ratio of 7, with the floor** | **274 / 373**; 295 / 465* | 37 / 95; 45 / 144* | 12 to 15 |

So the cause is the pacer, and not the order path's threads. Three starred runs also refused 15,000 to 148,000 orders, all in the warm-up: one each with the ratios 3, 5 and 7.

**The controller saw too little of the delay.** Under a lasting load, the 5th percentile was 171 ms, against about 163 for idle blocks on another machine, so it probably includes a part of the delay. And the matchers' wait for the same cores is in no signal. So the interval
wandered between 42 and 87 ms, and each visit to its low end saturated the machine. The cost of a longer interval is linear and small, and that of a shorter one is steep. In the one-server model, a ratio of 7 costs 3 ms, and an idle committee stays at the lower limit.

**Wrong guess.** I expected a limit cycle, in which a few undelayed blocks collapse the interval. So the interval now falls quickly only to *the floor*, the lower quartile of its recent values. In a model, that narrows its range from 25 to 127 ms to
64 to 85. On the machine, the floor alone gained nothing, and I did not run the ratio of 7 without it. A median as the floor, and the quartile of the 128 blocks that these runs used, both kept the simulator slow for too long after a partition. `85c6b0fc` uses 256.

A lower priority for the validators helps the ack as much, but only where they share a machine with matchers, so I did not adopt it.

**The p99 is the checkpoint's.** In most runs, the worst seconds are the two to four after its start: the ack's p99 rises from about 65 to 170 ms, and the machine needs one or two more cores. The paced scan lasts longer than that, so the cause is probably the copies after the capture.

**The cost.** A higher ratio also amplifies a delay that fewer blocks do not remove. These audited runs of 25 to 30 s took turns on a machine with IFMA and spare cores. They had priority there, but several hundred other threads were runnable.

| | Order to final, p50 / p99 ms | Mean wait for a proposal, ms | Blocks/s |
|---|---|---|---|
| `a0badca9`, a ratio of 3 | 238 / 287; 251 / 358 | 16; 18 | 31; 27 |
| `1d76991b`, a ratio of 7 | 317 / 434; 287 / 463; 248 / 348 | 54; 49; 28 | 10; 10; 19 |

So on a noisy machine, each fill waits 10 to 35 ms longer, with no gain. I saw this only after the code was final, and did not measure an idle machine with IFMA. The controller cannot tell that noise from its own load.
