# The gateway's order history

[Tables](order-history-tables.md) have since replaced the storage that this entry describes.

## The problem

The engine forgets a closed order after `result_retention_us`. A gateway kept the last 524,288 order changes in memory, four seconds at peak load and nothing after a restart.
So a filled order read as absent, or as "cancelled, 0 filled" once an unfilled `ioc` had reused its ID. The adapter and the page each guessed at outcomes from fills, and each guessed wrongly in some case.

## Options

| Option | Why not |
|---|---|
| Keep closed orders in the engine | Every matcher would pay memory and snapshot time for a read feature, and it would be a rule. |
| Rebuild from the archives, like the fill index | Settlement blocks have fills only. Order log blocks would have to be executed again from an old snapshot, at the cost of the matching itself. |
| Add it to the fill index's database | That index follows the settlement chain and can be deleted and rebuilt. This one follows the order log and cannot. A slow write here would also delay final fills. |
| Prune by age with a compaction filter | Space returns only when a compaction reaches the key, so the size has no bound. Orders outnumber fills several times. |
| **An own database, with eight size-bounded segments** | Chosen. Deleting a segment is one call, and a read visits at most nine keyspaces. |

## Decisions

- **Gaps are part of every answer.** A history that cannot be rebuilt will have holes: a state sync, a slow disk, a damaged file, the size limit. Reporting them lets a client tell absent from unknown, and lets the
  writer drop blocks instead of holding up the follower.
- **A restart leaves no gap.** The follower executes its stored blocks again at a start, and now publishes their events. The node subscribes before its replica runs.
- **No write-back cache.** The first design merged a dirty map into every read. Writing one batch for each 20 ms and reading from a snapshot needs none of that code. Its cost is two more keys for an order
  that lives longer than one batch. It [keeps up](cost-of-rules-version-4.md) with 60,000 orders/s; higher rates are not measured.
- **Open orders are checked after a gap,** against the follower. An answer of height H is applied with the first block from H on, and only if no event has touched the order since the gap.
- **The identity of an order across a gap is a guess without a session.** Snapshots hold no order ID. An order counts as the same if its market, side, time in force, self-trade mode and session match, and its
  fills have not decreased. Quantities always come from the engine and are never summed, so a wrong guess seemed to misstate only `order_id` and `created_us`. That was wrong: see below.
- **A resumed stream gets its stored changes as one update.** The first version sent each order's latest state at the height of its last change. The fault test's `gateway_books` then showed
  states that never existed: an order that was placed at one height and cancelled at a later one was missing in between. The history has no earlier states, so only the end of the range is exact.
  Above 50,000 changes the stream sends a snapshot, which bounds the message.
- **A forced closure gives a null status,** not "cancelled": the gateway cannot know that it saw the old log's last block.

## Wrong answers around gaps

A run with two gateways, one killed for 110 s while an account reused client order IDs, gave four wrong answers on that gateway. Two more needed only a lagging gateway or a forced closure.
Kills, pauses, a rotation and an activation under load with unique IDs gave none, and no gap.

| Answer | Cause | Fix |
|---|---|---|
| A filled order was "resting" or "cancelled, 0 filled" under its true `order_id` | The check after a gap compared no session, and took the ID's next order for the same one. | The check also reads the sessions. Without that proof, the record loses `created_us`, which marks its `order_id` as local. |
| A lookup returned the ID's order from before the gap, although a later one had filled in it | Nothing compared the record with the gaps. | Such a record is no answer. |
| A lookup returned a rejected repeat of an order that filled in the gap | The same | The same |
| A resumed stream ended with "cancelled" for a resting order | An order from the gap got a local ID above that of its replacement in the same block. | Local IDs are of the previous height. |
| Backward pages skipped orders after a change of gateways | `before` was not compared with the history's height. | The read waits, and then gets `unknown_cursor`. |
| A settled order was absent since 27 s before its placement | `absent_after_us` ignored that a lookup covers one book generation. | It is at least the generation's start. |

Closing every unproven order as unknown would be exact too, but would report a resting order without a session as closed. Returning the earlier order with a flag would
leave every client that ignores the flag with a wrong answer. The price of the fix is that a lookup answers "unknown" for orders before a gap even if their IDs are unique.

## A cursor that passes a gap

A tester followed `updated_after` across two gateways while it killed them, and ended with 261 of 1,626 records outdated. Each page was right, and listed its gateway's gaps. But the cursor is a height, so a page from one gateway moved it past
blocks that only the other had, and nobody sent those changes again.

| Option | Verdict |
|---|---|
| Tell clients to compare each page's `gaps` with their cursor | That was the state. The tester had read the manual and still missed it. |
| End a page where the gap starts, and refuse only a cursor inside it | Wrong. After a gap, a gateway checks each open order and stores it at a new height. A page that ends before the gap omits that order, and the next gateway has it below the cursor. |
| **Refuse any cursor below the end of the last gap**, with `history_gap` | Chosen. It is the rule of the `orders:` stream. A client asks another gateway, or lists again. |

The adapter passes `skip_gaps=true`, because it looks up each of its open orders after a gap anyway.

## Fills that a forced closure voids

An order kept `filled` after its fills had become void. The order log cannot say which those are: only the settlement chain shows where a closed generation ended.

| Option, compared on paper | Verdict |
|---|---|
| Rewrite the records at the closure | Tables are immutable, and the writer would have to store every unsettled fill. A gateway that was down during the closure would need the same search anyway. |
| Compare a record's time with the last final batch's | One batch holds several blocks, so an ID that was reused within it would get the earlier order's fills. |
| **Store each order's first and last fill sequence, and correct the record in each read** | Chosen. A market's void fills follow all of its final ones, so one comparison clears almost every record. It costs about 4 bytes for each order with a fill. |

For an order with both kinds, the read sums the account's final fills from the closure backward, through at most 16 pages for each market. Beyond that, after pruning, or if the order filled in a gap, `filled_lots` is a lower bound
and `filled_quote` is null. The status is null, as for every order that a closure ended. A closure is always a gap, so a client that follows changes lists again and sees the correction.
