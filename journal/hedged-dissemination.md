# A second sender for a late batch

## Problem

Traces of 1,000 validators in five regions (`194c00ee9`, 580 blocks of three runs) gave a median of about 205 ms from a proposal to its finalization. The slowest blocks took 314, 327 and 371 ms.
In those, every region had the proposal on time, and then waited 50 to 150 ms for a batch.

Two matchers send each batch to the leader, but only the first sends it to the rows. The matchers' hosts took 7% to 13% of their time. When the first matcher paused, the leader proposed the second's copy,
and a pull found no holder outside the leader's row. These are the delays of 306 batches, in ms after the first validator had each, less the propagation:

| Percentile of the batches | 50 | 90 | 95 | 98 | 100 |
|---|--:|--:|--:|--:|--:|
| Virginia's median relay | 4 | 9 | 18 | 39 | 93 |
| 85% of Frankfurt | 10 | 18 | 27 | 46 | 110 |

The rows were late together with the relays, so the delay was at the source. A block's last two or three batches are exposed, and one late batch delays all of its fills.

## Options

| Option | Outcome |
|---|---|
| The leader proposes a batch only once its own row's relay has delivered it | Not built. Every fill would wait about 8 ms more, and a late batch's a whole interval. |
| The leader sends the batch with its proposal | Not built. It cannot tell a late sender from a slow relay, and its machine is the busiest. |
| Both matchers always send to the rows | Not built. They use different relays, whose links they keep warm, so every validator would receive each batch twice. |
| **The second sends after 8 ms, unless the first has notified it** | Chosen |

The notification is the batch's certificate, which matchers already accept from each other. It leaves before the 31 copies, which take about 5 ms, so it does not cover a pause among those.
The second matcher notifies the first in turn, which then sends nothing. A matcher that lags hedges nothing, because the first has signed a later batch by then.

**The cost.** A Byzantine second matcher can claim a batch that it has not sent, so three of twelve can now keep half of the batches from the rows instead of a quarter. Validators pull those as before, and nearly
every block held such a batch already. An earlier release sends no notification, so the hedge starts with rules version 4.

## Gain

Simulator, 36 validators in five regions, with one matcher paused for 100 of every 205 ms: the slowest block took 237 ms without the hedge, and under 180 with it. The median from order to final fell from 212 to 197.

With 1,000 validators, it was not measured by itself. In one site, a validator downloaded 1.15 MB/s against 1.06 for `58cf1de` on the same machines, one run each. I attribute that to batches that both matchers sent, which a
longer delay would make rarer. In five regions it downloaded 1.04 MB/s.
