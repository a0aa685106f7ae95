# The adapter's switch belongs to its session

## Problem

An account has one scheduled cancel. The adapter's switch therefore cancelled other clients' orders, overwrote their schedule, and could be removed by
them. On the previous code, three tests in `test_adapter_session.py` fail for these faults.

## Which session ID

The options were analysed, not measured.

| Option | Fault |
|---|---|
| Random in each process | After a restart, the old switch cancels the resting orders. |
| Random, and stored | After a lost state directory it does too, although the manual promises their recovery. |
| A hash of the key | Two adapters with one key share a switch, and supersede each other's orders. |
| Adopt the session of recovered orders | Nothing tells a dead adapter's session from a running one's. |
| **A hash of the key, the host name and the directory's path, then stored** | Two hosts with one name, path and key collide, as would a copied directory. |

The directory's lock excludes a second adapter with the same path on one host. Storing the ID keeps it through a change of the key or a move.
A lost directory on a new host gets a new session, and the old switch fires, which is the safe failure.

## One trigger for two schedules

Orders from before the activation have no session, and only the account's schedule cancels them. Two independent state machines would make a countdown
succeed on one schedule and fail on the other. So there is one trigger, and one request sets it on each schedule that needs it. When the last
sessionless order is gone, the next request removes the account's schedule, once. Each record stores whether its order has a session.

The cost: a request with two schedules is not exempt from the allowance. An account above its allowance during the transition loses its orders to the switch.

## The countdown

Binance's countdown cancels the whole account, and so did the adapter's. Keeping that needs the account's schedule, with all three faults. So it now uses the
session's switch. A trigger that passes on its way to the matchers used to become a cancel-all; it now becomes one cancel for each of the adapter's orders.

## A countdown for one symbol

A symbol's countdown cancelled the adapter's orders in every symbol, because a session has one switch.

| Option, compared on paper | Verdict |
|---|---|
| A session for each symbol | An account has 16 switches. |
| A switch for each market in the matchers | Exact, but each needs its own order of schedules, its own bound on late orders, and its own recovery in the adapter. It differs only when the adapter is dead, and the adapter's own switch then cancels everything anyway. |
| The adapter cancels at the end, and the switch fires later | A countdown would end late whenever the adapter dies with the bot. |
| **The adapter cancels shortly before the end, and then postpones the switch** | Chosen. No order outlives its countdown. |

The lead is a quarter of the countdown, and at most 1 s. It must cover two round trips, because the switch may move only after the cancels' acks. If it does not, every symbol is cancelled, as before.
A bot that renews within the lead loses that symbol's orders early. So the adapter does nothing while it has no order in another symbol.

The first version removed the countdown with its early cancel, so an order in the last second outlived it; a tester found that. The symbol now refuses orders until the end or a renewal. Holding them instead would delay every
later order of other symbols. An order holds a read lock from that check until it is queued, so the cancels follow it. The refusal is stored, because the tester also restarted the adapter within that second.

## Traps

- `Session::add_header` raises an expiry that has passed to the sequence. That would execute an order after its `recvWindow`, so the adapter rejects such a request itself.
- A superseded schedule is not a refusal: a later one has executed. It counts as an unknown outcome, and is renewed.
- An unanswered countdown is resolved by reading the switch. Assuming either outcome can take a countdown for fired that never was armed.

## What could not be deleted

`requires_switch` makes the wait for the switch's ack unnecessary, but networks on rules version 3 still need it, so both use the one path. With a session, the
poll of the account's schedule is gone: one gateway call a second instead of two.
