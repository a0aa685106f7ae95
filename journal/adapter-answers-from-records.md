# The adapter reads the gateway's records

## Orders

After a stop, the adapter rebuilt missed orders from a snapshot, the fills, and lookups by client order ID. A lookup returns only the newest order with
an ID. So it omitted orders that had closed, and summed the fills of orders that reused an ID. `test_orders_with_one_id_from_while_no_adapter_ran_stay_apart` shows both.

| Option (analysed, not measured) | Verdict |
|---|---|
| Rely on the order stream's durable resume | Its messages have no venue order ID and no placement time, and a single gap turns it into a snapshot. |
| Poll only the history | Its writer gathers blocks for 20 ms, which every execution report would wait for. |
| Serve `allOrders` from the gateway | It knows neither `clientOrderId` nor which fills have settled. |
| **Read the history at each connection, then follow the stream** | Chosen. |

An entry's venue ID makes a repeated page harmless, and its placement time keeps an earlier order's fills from it. A fill names no venue ID, so it still goes to the oldest order
that has unresolved lots. The lookups stay, for the history's gaps and for a gateway of an earlier release.

Three traps:

- An entry of a forced closure has a height of the next generation, so the order takes the height of its placement.
- A closed order whose fills are deleted would stay open for ever, and block the synchronization. It is not imported.
- The adapter's own records took every later change with their ID. They are now superseded like any other.

## Order IDs

Another client's order kept an ID that looked like a past time, so a poll from the last `orderId` missed it. Keeping only the IDs of the adapter's session would not
help under rules version 3, or after a restore from a backup. Now an order keeps its ID only above the highest stored one, which needs no session.

## Trade IDs

The adapter searched fills and candles for the runs of a pair's markets. The IDs went back after 32 runs, and when two moves within one second were pruned.

| Option (analysed, not measured) | Verdict |
|---|---|
| Store the runs in the adapter | A lost directory, or a stop beyond the retention, loses them. |
| A gateway task that scans retained fills | A rebuilt gateway never stores the fills that it would prune. |
| Start a run at each status change | A fill can settle after the change that followed its match. |
| **The index's writer extends a table for each pair** | Chosen. It costs one map lookup for each settled fill, in a map that is usually empty. |

The first 32 runs keep their released offsets. Each later one continues after the previous run's last ID. An existing index fills its table once, from its
fills and, where those are pruned, from its candles by the released rule.

What remains:

- Two moves in one second that an earlier release has already pruned stay unknown to that gateway. A rebuild from the archives restores them.
- A history with more than 32 runs had fixed offsets, which did not ascend. Up to 4,096 runs, its trades get new IDs once.
- The adapter needs an upgraded gateway for the trades of a pair with several markets.

## A reproduction that no longer applied

The script for a power loss after an ack waited until the gateway had forgotten the order, which it now never does. Its replacement,
`tests/reproductions/connectors/power-loss-forgets-acked-order.py`, deletes the gateway's order history instead, and makes the same check.
