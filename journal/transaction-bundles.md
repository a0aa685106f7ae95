# 5,000 transactions a second across regions

## Problem

[In one site](transactions-at-the-peak.md), 5,000 transactions a second cost the orders nothing. In five regions, they took order to final from 192 / 212 ms (p50 / p99) to 469 / 2,736, cost four views in 15 s, and 1.3% of them
failed. With 100 validators on saturated cores, 20% failed.

A block holds 1,024 transactions, and they travelled in its proposal. At 7 blocks a second, that is 714 of 139 bytes:

| For each block, by arithmetic | |
|---|---|
| 100 KB from the leader to each relay, and then to its row | 3.1 MB in a burst at each hop, with 1,000 validators |
| The same on a link that a new leader has not used | TCP starts at 14 KB and doubles, so three round trips instead of half of one |
| Every validator checks 714 signatures before it votes | 7 to 14 ms, and four times that where eight share two cores |
| Capacity | 7,168 a second, which a change of leader or a slower pace uses up |

A slow proposal looks like a busy committee to [the pacer](pacing.md), so blocks became rarer and larger still.

## Options

| Option | Verdict |
|---|---|
| A larger limit | Released clients refuse such a block, and proposals would be slower yet. |
| Transactions as payloads | A new block format for every client, the audit and the history. |
| Each validator broadcasts its clients' transactions | Up to 5,000 frames a second for every validator. |
| **The leader streams them, and the proposal refers to them** | Chosen. Only the encoding between validators changes, and each byte still crosses each link once. |

The leader sends each 128 verified transactions as a *bundle* along its proposals' routes. A receiver checks their signatures between blocks, which fills the cache that the block's check reads. A reference takes about
5 bytes with its outcome. A bundle is named by its digest, so the next leader can refer to its predecessor's. A validator that lacks one pulls the block from its sender, and a leader's repeats are whole blocks.

Waste is bounded: only leaders and a validator's own row may send bundles, each within a rate, and each final transaction pays for two early checks.

## Results

`scripts/wide-area-benchmark` with 40 validators, 10,000 actions and 5,000 transfers a second for 15 s, at an MTU of 1,500. The machine was shared, but the runs had priority. One build had a switch for each step, and
each row includes the earlier ones.

| ms | Order to final, p50 / p99 | Failed transfers | Blocks/s |
|---|---|--:|--:|
| Without transactions | 192 / 212 | | 38 |
| Before | 469 / 2,736 | 1,292 | 9 |
| A full block halves the next interval, and a validator forwards nothing that a speculative block holds | 307 / 1,163 | 225 | 11 |
| Bundles, four runs | 259 / 444; 262 / 453; 268 / 444; 276 / 457 | 0 | 10 to 15 |
| **The successor opens its congestion windows**, three runs | **198 / 220; 202 / 283; 218 / 408** | 0; 0; 205 | 21 to 40 |

I did not separate the two changes of the third row.

**I expected the signatures to matter most, but here it was TCP.** With an MTU of 60,000, which hides the slow start, the third row gave 202 / 299 and the fourth 198 / 281. These cores had time to spare, so the signatures' part
needs the quarter cores of a run on separate machines. Each term starts on idle links, so from 1.5 s into a term, the next leader repeats each bundle to its distant relays, which drop it. That adds a fifth to the first hop's bytes.

## With 1,000 validators, it is not enough

One run on separate machines, with eight validators on two cores, 60,000 fills/s, trace logs, and hosts that took 8%: **order to final was 975 / 2,212 ms,** against 385 / 569 without transactions, and **only 90,013 of 325,000 transfers
succeeded** at the client. Most of the others never left its window, which shrinks after timeouts.

- The median machine was 74% busy, and the busiest 97% to 99%. An execution thread ran for 6.5% of the time, twice as long as without transactions, and waited for a core for 36%.
- Proposals still arrived in time: half of the validators had one after 61 ms, against 50. The loss was in validation and in the certificates' rounds.
- The chain made 4.6 blocks a second, which hold 4,750 transactions. Leaders often left 300 to 580 ms between two blocks, beyond any pace. I did not trace that; their executors also check every forwarded copy.
- A client downloads whole blocks, with their batches, from its validator, and fails over after 2 s. Each failover adds a validator that forwards and reports the same transactions.

The next steps are to measure a leader's executor under such a backlog, to serve clients blocks without their payloads, and to rotate the bundles' relays, each of which sends 22 MB/s for a whole term.

**A smaller reproduction.** With 40 validators pinned to seven cores, at 60,000 fills/s and an MTU of 60,000, the orders stay near 320 / 550 ms, but about a fifth of the transfers fail, although most blocks are not full. Each row is a local edit, and one or two runs.

| Guess | Result |
|---|---|
| The signature job waits for a core, at the `Deferred` priority. | No gain at the executor's priority. At `Critical`, a leader admitted each group within 30 ms, and transfers still failed. |
| The leader's queue of 4,096 forwarded transactions overflows. | No gain with 16,384. |

The leader receives bursts, and less than the offered rate. A saturated validator answers after 0.5 to 2 s, so some attempts time out. That halves the SDK's window, down to 256, and it regains one slot for eight outcomes. Sixteen such
clients with a latency of 1 s send about 4,000 a second, which fits the failures, but I have not confirmed it by a change.
