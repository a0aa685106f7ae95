# Five floods that raised honest latency

## Problem

With a machine for each matcher, five floods of `scripts/scenario flood` raised other accounts' ack p99 above 1.5 times calm
([the runs](calls-that-execute-nothing.md#results)). Only the cause of `mass-cancels` was known.

## Method

`--size full --validators 4 --pin-nodes` on one 32-core virtual machine. 12 matchers then have 2 cores each and are about two thirds busy
in calm, so any processor time shows. 4 matchers have 6 cores each. A new `control` sends almost nothing, and the scenario prints each
second's slowest ack. Each figure is one run: the direct path's p99 over the calm one.

| | 12 matchers, `b6f5e08` | 4 matchers, `b6f5e08` | 12 matchers, after all changes, on a busy host |
|---|--:|--:|--:|
| Calm p99 | 33 to 38 ms | 13 ms | 38 ms |
| `control` | 1.00 | 1.19 | |
| `idle-iocs` | 1.11 | 1.15 | |
| `invalid-signatures` | 2.09 | 1.27 | 1.60 |
| `account-views` | 1.32 | 1.21 | |
| `colluding-orders` | 2.10 | 1.59 | 3.71 |
| `mass-cancels` | 1.52 | 1.58 | 1.60 |

`b6f5e08` has the first version of [bounded removals](bounded-removals.md), in the development profile. The last column is a release build whose cores waited
68 s for their host, against 4 s in the first, so it shows no gain and no loss. [Performance](../docs/performance.md#floods) has the latest run.

## Causes

- **`idle-iocs` and `invalid-signatures`: most likely the measurement.** Both were single stalls: 147 ms about 52 s into a run, 284 ms at about 104 s,
  and here 126 ms at about 52 s. The honest client kept its samples in a vector under a lock, which doubled at just those times. In a different
  position of the list, `idle-iocs` had no stall. The samples are now in a tree. I first suspected the release of paused connections, and checkpoints.
- **`account-views`: the shared link.** On loopback it passes with no change. Its 650 answers of 0.5 MB a second had shared the honest
  client's link. A node still sends one address up to 50 MB/s.
- **`mass-cancels`: removals in the ack's block.** Bounding them to 2,048 a block gave the first two columns. Later blocks now remove 512, and a
  large `cancel_all` gets no free removals.
- **`colluding-orders`: a steady delay, not fully explained.** The median ack rose from 21 to 35 ms with 12 matchers. Each matcher had a window of
  its own for accounts above their allowance, so together they added 118,000 units a second. Each now slows down by what it sees of the others'
  in the log. That gave 78,000 with 12 matchers, where the formula predicts 41,000, and 41,000 to 53,000 instead of 92,000 with 4. It also slows honest bulk: the scenario's 900,000 orders take about 34 s to place, where they took under 10. The median did not
  improve with 12, so refusing 7,000 calls a second may cost more than executing the rest. That was not measured.

One bucket for all matchers would be exact, but they would all release at the moment that it opens, in one block. It was not built.

## Many sessions of one address

`fuzz/probe-limits` now opens 3,000 sessions from one address, and each sends 16,384 empty frames.

| | Another address's answer | Peak memory |
|---|--:|--:|
| A connection paused only after its whole buffer | Over 20 s | |
| It pauses at its next frame | 0.01 s | 2,789 MiB of decoded frames |
| And it is closed if more than 512 frames wait | 0.05 s | 147 MiB |

## `colluding-orders`, again

One pinned run with 4 matchers at `936f8dee`, on a machine that also compiled, gave 1.88 times calm, and its `control` 1.34. The median rose only from 5.9 to 6.8 ms, and the slowest ack of seconds 2 to 10 was 14 to 22 ms, against 13 to 40 in the control.
The first second's was 63. So with cores of their own, the p99 is set by the flood's first tenth of a second, in which 400 connections open and each matcher admits a whole window of orders and two of cancels. Without pinning, the median rose from 8 to 21 ms.

Counting an account's unexecuted work against its allowance would not help, because 20 accounts with one full request each already fill those windows. The [smaller window for bursts](burst-window.md) lowers the orders' part with 12 matchers. That was not measured.

## Details moved from the manual

[`docs/scenarios.md`](../docs/scenarios.md) gives the model. These are the details at the time of the move.

### `flood`

| Flood | Sends |
|---|---|
| `control` | 10 requests a second, to show how much the percentiles vary without a flood |
| `missing-cancels`, `unlocks`, `idle-iocs` | Requests of 256 cancels of missing orders, one-atom unlocks, or `ioc` orders that cross nothing; 64 in flight on each matcher |
| `retries` | One such request, again and again |
| `pipelined` | 16,384 requests of 16 such orders in flight on each matcher, on 8 connections |
| `invalid-signatures` | A forged request on each of 16 connections to each matcher, which reconnect after every answer |
| `status-probes` | 1,024 status calls in flight on each matcher |
| `gateway-orders` | 1,000 requests of 256 such orders a second, through the gateway |
| `gateway-addresses` | 4,000 unlocks a second through the gateway, from 100 accounts at 100 addresses |
| `byzantine-matcher` | 245,000 such orders a second, which one matcher sends to the others without admitting them |
| `mass-cancels` | One `cancel_all` from each owner of the 900,000 levels below, all at once |
| `unfillable-foks` | 200 a second, against 900,000 levels (20,000 at `small`) |
| `unread-order-lists`, `order-lists` | Gateway calls for an account's 10,000 orders: 80 a second that are never read, or 240 that are |
| `account-views` | 256 concurrent reads of that account on each matcher |
| `history-subscribers` | 400 subscriptions to the order log from its start (40 at `small`) |
| `transfers` | One-atom transfers, 500 in flight |
| `colluding-orders`, `colluding-transfers` | A mix of such requests, or transfers, from 100 accounts |
