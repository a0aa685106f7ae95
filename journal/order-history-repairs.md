# Repairs of the order history

Model testers showed four ways in which [the order history](order-history-tables.md) of 0.4.0 lost or changed a record without an outage that explained it. Unless a figure is given, the options were compared on paper.

## Blocks of any size

A halt of 1.2 million orders overflowed the queue before the writer; one of 650,000 did not. An auction can also close any number of orders in one block.

| Option | Verdict |
|---|---|
| A larger limit | It moves the threshold. |
| Exempt the largest queued block | Two halts in a row still overflow it. |
| Make the follower wait for the writer | A slow disk then makes every read stale, and a follower that is far behind downloads a snapshot, which is a gap too. |
| **Weigh only placements, rejections and amends** | Chosen. An order fires and closes once, and each fill completes an order. So the books and the weighted events bound all other events, and the memory stays bounded. |

A disk that stays too slow for 2^21 actions still causes a gap.

## Orders from a gap

| Option | Verdict |
|---|---|
| Ask for each account's orders with the existing queries | Ten million queries at each start. |
| Add an account's orders when it is read | An order from before rules version 4 has no ID, so one must be stored, and the read must wait for a block. An account that nobody reads loses its orders at a forced closure. |
| Have the engine emit every order when it is restored | A gap from a slow disk restores no engine. |
| **One query that pages through all open orders** | Chosen. It replaces two queries per order and per account, whose answers could be of different heights. |

A page is applied with the first block at or above its height, except for the orders that had an event since it was read. Without that exception, a page would revive an order that has closed. After the last page, each record that is older than the gap is closed.

With 1.2 million resting orders in 120 accounts and a deleted history, the last account's orders were listed 7.9, 7.5 and 7.1 s after the gateway was ready, with the same IDs as before. That was the dev profile, on a busy 32-core machine.
A page of 8,192 orders waits for a block. Until then a list lacks the order, and a client that follows the changes gets it as one.

## Fills from a gap, after a forced closure

The index has the final fills by `client_order_id`, and does not say which order with that ID had them.

| Option | Verdict |
|---|---|
| Count the ID's final fills backward, up to the order's quantity | It needs no new field. But an earlier order with the ID would make void fills count as final, which is worse than a marked lower bound. |
| Compare times only, as before | It never clears the order of a market's last fill, or one that was open at the closure. |
| Encode the missed lots in the old range of sequences | Release 0.4.0 would decode it, and misread it. |
| **Store the missed lots with a bound on their sequences** | Chosen. The bound is the market's sequence at the page, or the one before the order's next fill. If it is not above the last final fill, all those lots are final. |

An order whose first fill was seen needs only a bound as the end of its range. An open record of 0.4.0 gets its bound at the first start. A closed one cannot, so it counts as final only if its last change precedes the market's last final batch,
or is in that batch's last block and the index has enough lots for it.

Two lower bounds remain. If a gap lasts until some fill of the market is void, nothing separates the order's final fills from those of an earlier order with its ID. And a read searches at most 16,000 of the account's fills, because anyone can repeat it.

## Damage

Setting a table aside, as for a damaged footer, would lose a million orders for one bit. Skipping the page loses about 250. The table's whole range of blocks is still the gap, because its pages are sorted by account.
Checking every page at a start would read 16 GiB. The read that finds the damage runs again, so that its own answer lists the gap, and `updated_after` gets `history_gap`.

## Not done

- **Rebuilding a gap.** It needs an engine snapshot from before the gap, and a second execution of the archived blocks. The manual now says to back the directory up, and to run a second gateway.
- **Syncing before each answer.** After a power loss, the follower records the last 250 ms again. They become part of a listed gap only if it must download a snapshot instead. Closing that window would put a sync into every poll.
