# Found, never executed and unknown

## Problem

The matchers forget a closed order after 30 s. `Trader::get_order` then returned `None` for an order that had filled, as for one that never executed, and a bot could place it again.
Programs rely on that `None` after a `Timeout`, and after a restart, when the client knows nothing of the order.

## Options

| Option | Result |
|---|---|
| `None` only with a known unanswered request | Right, but a restarted program would never get `None`. It is the new `look_up_order`. |
| Remember every acked order | About 16 bytes and an insertion for each, without a bound. Any bound brings the wrong answer back. |
| A Bloom filter of the orders that rested or filled | Chosen for `get_order`, in `ed2aa7a3`. It has 4 MiB and forgets nothing, so its only error is "unknown" for an ID that was never used. |

By calculation, the filter matches about 1 in 1,000 other IDs after a million orders, and most after 20 million. A lookup after a `Timeout` does not use it.
An order that a lookup has found closed without a fill is exempt, so a program can still poll such an order until it reads `None`.

## What remains

A new process cannot know an order of an earlier one, so its `get_order` returns `None` for a forgotten fill. `look_up_order`, `order show` and `get_request_status` say unknown.
