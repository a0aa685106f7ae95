# Closed orders that await removal

## Problem

A block removes a [bounded number of orders](bounded-removals.md). The rest never matched, but stayed in the depth and in the feeds. After a `cancel_all`
of 9,000 orders, 6,952 of them showed as liquidity, and the last left 14 blocks later. An order history had the same problem: at its removal, an order's
closure holds only `Cancelled` or `Expired`, and neither the cause nor the time.

Execution and snapshots of rules versions 1 to 3 cannot change, and every gateway must report the same, whichever snapshot it started from.

## Options

They were compared on paper. Only the chosen ones were built.

| Question | Option | Result |
|---|---|---|
| The reason and time | Store them in the closure | Only from rules version 4, and the depth stays wrong. |
| | Keep them in memory until the removal | A gateway that restarts in between reports something else. |
| | Report each order in the block that closes it (chosen) | Nothing to store. Only an engine that records events walks the orders, once each. |
| Which orders the feed has reported | Search the books after each block | Quadratic: a million orders take 2,000 blocks to leave. |
| | Report at each cause: a mass cancel, the timers that the block passed, a settlement block's clock and transactions (chosen) | The reported set always equals the resting orders that cannot match, so a restore or a revert rebuilds it. |
| Depth reads | Keep each level's open total on every node | A mass cancel is linear again on the matchers, which the budget exists to prevent. |
| | Sum the open orders of the levels that are read, only while the market may hold closed ones (chosen) | No cost in execution. |

## Cost

`examples/deep_level.rs` reads the depth while one level holds only expired orders: 16 µs with 3,000 of them, 0.46 ms with 48,000, and 9.9 ms with 498,000
(medians of five, on a loaded machine). That is 5 to 20 ns an order, and counts against a matcher's time budget for reads. While timers are overdue, reads of every market
take this path, because the timers are not indexed by market. Gateways answer from their copy of the feed, and pay it only when they load their books.

## What remains inexact

Lookups now show such an order as closed too, but its funds stay in `reserved` until its removal. If a `cancel_all` covers an expired order that awaits removal, the
retained status becomes `Cancelled`, as it always did, because it is replicated state. The events keep the first reason.
