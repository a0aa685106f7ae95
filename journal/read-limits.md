# Keeping reads from delaying trading

## Problem

On 0.1.0, with 4 matchers beside 1,000 actions a second, reads alone stopped the exchange for others:

- 256 concurrent views of an account with 10,000 orders raised ack p99 to 412 ms, and 400 history subscribers to 268 ms.
- The same account's order list, 240 times a second from a gateway, raised other clients' order p99 from 40 ms to 3.5 s.
- Never reading those answers grew the gateway from 2.4 to 12.2 GB.

The causes were the same on both kinds of port. A read had a fixed weight whatever its size, and shared a queue and its threads
with submissions.

## Options

| Option | Why it was or was not chosen |
|---|---|
| A rate limit per address on client ports | Many addresses add up, and a quiet node would refuse reads that it could serve. Not built. |
| A lower thread priority on client ports | A connection's reads and acks share one TLS session, and views run on the thread that executes blocks. Not built. |
| A node-wide share of processor time, with fair queueing | Chosen for client ports. The bound holds for any number of addresses. |
| Measured time as a read's cost | A preempted thread would overcharge honest subscribers exactly when the machine is busy. Costs are estimated from bytes. |
| One queue for history and new blocks | Clients learn of finality from new blocks, so those have their own. |
| Separate threads at a lower priority, and weights by size | Chosen for gateways, whose job is to read. The `governor` crate cannot charge after the work, so a small bucket with debt replaced it. |

Pacing is off after a second without trading, so an audit of a quiet cluster runs at full speed.

A WebSocket's write buffer keeps the size of its largest message, which would be 2 MB for each connection that once took a large
snapshot. Messages are therefore sent in fragments of 32 KiB.

## Measurements

`scripts/scenario flood --floods unread-order-lists,order-lists,account-views,history-subscribers` at the small size: 4 matchers,
500 honest actions a second, and 2 s per flood. "After" is `eba9815`, and "before" is that commit with `4aaeb05` reverted. They ran
alternately, in the development profile, on a 32-core machine with a load average near 90 from other work. Calm ack p99 was 43 to
157 ms, so only large differences mean something. Each cell is p99 in ms, for three runs.

| Flood | Path of the ack | Before | After |
|---|---|---|---|
| 256 account views on each matcher | Matcher | 278, 127, 521 | 53, 66, 53 |
| 40 history subscribers | Matcher | 87, 103, 145 | 46, 46, 50 |
| 240 order lists a second | Gateway | 1,242, 348, 992 | 47, 99, 76 |
| 80 unread order lists a second | Gateway | 162, 46, 65 | 52, 82, 80 |

Under the unread lists the gateway grew by 896, 1,036 and 980 MiB before, and by 510, 910 and 580 MiB after. The second set looked
like a failure of the 64 MiB budget. It is a single step, probably the heap prefaulting that starts once a process passes 128 MiB: in
a run with that flood twice, the first grew the gateway by 466 MiB and the second by 44.

At the full size with 4 validators (12 matchers, 10,000 honest actions a second, 400 history subscribers and 10 s per flood), the same
machine was saturated: its load average was 64 to 148, and calm ack p99 was 135 ms to 12 s. Both commits failed the limit of 1.5 times
calm in some row of every run, so those runs neither confirm nor refute it. No honest call failed. The large differences were:

| Flood | Figure | Before | After |
|---|---|---|---|
| Unread order lists | The gateway's growth, where 1,024 MiB ends the flood | 1,030, 1,032, 1,054 MiB | 146, 132, at most 62 MiB |
| Unread order lists | Ack p99 through the gateway | 2,776, 1,041, 2,793 ms | 472, 248, 141 ms |
| Order lists | Ack p99 through the gateway | 5,215, 5,504, 7,041 ms | 760, 160, 127 ms |

The same full-size runs on an idle 32-core machine, alternately, gave these ratios of ack p99 to the calm one of 29 to 43 ms. Each is
the worse of the two paths, direct and through the gateway. No honest call failed.

| Flood | Before | After |
|---|---|---|
| Unread order lists | 1.84, 2.18, 1.47 | 1.39, 0.96, **1.77** |
| Order lists | 4.34, 1.23, 1.23 | 1.23, 1.08, 1.06 |
| Account views | 2.85, 1.97, 1.23 | 1.25, 0.93, **1.52** |
| History subscribers | 1.06, 1.44, 1.31 | 1.07, 1.05, 1.17 |

The third run after the change missed the limit of 1.5 in two rows, and the cause was not found. Under the unread lists the gateway grew
by 84, 118 and 106 MiB, where before it passed 1,024 MiB in about 3 s.
