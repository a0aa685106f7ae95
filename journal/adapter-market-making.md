# Market making through the adapter

## Problem

In a trial of release 0.1.0, a ccxt bot left 113 stale quotes when its gateway was killed, and requoting 120 orders took 359 ms
through the adapter against 40 through Python.

## The dead-man's switch

| Option | Result |
|---|---|
| The adapter cancels when it loses its gateway | Does nothing if the adapter or its machine fails. |
| A scheduled cancel, off by default | The trial would have ended the same way. |
| A scheduled cancel that is always set | Stopping an idle adapter would cancel its owner's other orders, and an idle adapter would add requests to the log. |
| Set while the adapter has orders that can rest (chosen) | It is sent before the first such order, so no quote is ever without it. It cancels the whole account, because the matchers have one schedule per account. |

## Failover

Retrying each failed read on the next gateway would hide a move from clients. But the tracker concludes that an order has all of its
fills from a status and then a page of fills, and a page from a gateway that is further behind would close the order too early. So all
calls use one gateway, only the tracker changes it, and it then starts its reads again. The Python client can move on each call, because
its reads name the heights that they need.

## Requoting

A `cancelReplace` held its position in the order of calls until its cancel was acknowledged, so 120 of them took 120 round trips. Now a
cancel may pass the places of earlier replacements, unless it names one of them. Giving the place a new position instead would have
let a later cancel-all overtake it. Also, each waiting call read its record again after a change to any order; it now waits for its own.

Medians in ms of three alternating runs, with 4 matchers, 4 validators and the development profile, on 32 cores with a load average
above 100. One Python process sends each call on a connection of its own. The old build ran 6 rounds, and the new one 30.

| 120 orders | Before (`a428054`) | After (`693d7ec`) |
|---|---|---|
| `cancelReplace` | 2,475, 2,104, 2,093 | 100, 118, 97 |
| `DELETE openOrders`, then new orders | 110, 97, 87 | 89, 84, 87 |
| The adapter's CPU time for one round of both | 288, 272, 295 | 69, 76, 74 |
| Python, in one request | | 13, 15, 14 |

The two changes were not measured apart. What remains is 120 HTTP calls and signatures, and two round trips to the matchers, against one
of each. A profile of the adapter shows a third in the kernel, a tenth in signing, and nothing else above 5%. Binance's spot API has no
batch call that an unmodified client would use.

## Bounding the database

An age limit bounds nothing at 1,000 orders a second, so the limit is a count. An index by closing time would add a write to every
order. A scan after each tenth of the limit needs no new table.
