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

## Traps

- `Session::add_header` raises an expiry that has passed to the sequence. That would execute an order after its `recvWindow`, so the adapter rejects such a request itself.
- A superseded schedule is not a refusal: a later one has executed. It counts as an unknown outcome, and is renewed.
- An unanswered countdown is resolved by reading the switch. Assuming either outcome can take a countdown for fired that never was armed.

## What could not be deleted

`requires_switch` makes the wait for the switch's ack unnecessary, but networks on rules version 3 still need it, so both use the one path. With a session, the
poll of the account's schedule is gone: one gateway call a second instead of two.
