# The order-level feed, and streams of state

A maker could not compute its queue position: the book was totals by level, every 50 ms. An app had to poll for balances, and no stream announced a halt.

## The book by order

| Option | Cost | Verdict |
|---|---|---|
| A second copy of every order in the gateway, as for levels | About 200 MB for 3 million orders, and a tree update for each action at 300,000 a second, with or without subscribers | No |
| A copy of only the subscribed markets | A third state, loading, between the publisher and each subscription | No |
| **No copy.** A snapshot is a read of the follower's engine, and the level events carry the order. | The follower executes nothing while it copies, so a snapshot weighs 1 per 100 orders, and has a limit of 500,000. A client that reconnects always gets a snapshot. | Chosen |

A subscription registers before it reads its snapshot, and skips the updates up to the snapshot's height. So the feed needs no history.

**An order's identity is its `priority`,** the engine's counter that orders a level. It is replicated state, so every gateway agrees, and one number gives both the identity and the queue position. An `order_id` would not do: an amend keeps
it and loses the position, and orders from before rules version 4 have none.

**The checksum is a sum,** so that the engine updates it with six multiplications for each change. A CRC over the best levels, as other venues send, needs a walk after each block and misses deep errors. The snapshot's checksum is
computed from its orders and the updates' from the events, so a client's comparison also tests the two against each other. It detects mistakes, and not a lying gateway.

Orders that a mass cancel has closed stay in their levels until a later block removes them. The event stream already reports them at the close, and the snapshot filters them by the same rule.

## Lag

One run of `fill-heavy` at 60,000 a second, with 200,000 accounts, 300 markets, 4 matchers, 4 validators and a gateway, on a 32-core machine that builds kept busy at a lower priority. A Python client recorded the arrival of each update for 18 s.
The matchers' trace logs gave the median time at which they committed that block, which I found by its timestamp.

| ms after the commit | Updates | Mean bytes | p50 | p90 | p99 |
|---|--:|--:|--:|--:|--:|
| The busiest market | 4,934 | 3,918 | 2.9 | 4.9 | 7.8 |
| The 41st | 2,729 | 338 | 3.0 | 5.1 | 7.8 |

I did not measure the peak, many subscribers, or the other two streams.

## Balances

The first design sent the answer of `/accounts/N`. That joins the settlement ledger and the matchers' state at two heights, so two different answers can have one log height, and the later one would be skipped as a repeat. Each message
now comes from the matchers' own ledger alone. It is a function of the log height, and no atom shows twice.

The publisher reads an account again when it has an order event, appears in a settlement block that the log has applied, or passes its lock's deadline. Two changes had no event: an unlock's claim, and the release of funds when a
mass-cancelled order is finally removed. They now have `ClaimChanged`, and the random test of events asserts that no claim changes without one. Polling every subscribed account was rejected on paper: a read visits all of an account's
orders, and a relay can subscribe to 100,000 accounts.

## Market statuses

Polling is right here, since all statuses are 10 kB. But a subscriber's own snapshot could see a status that ends before the next poll, and would then keep it. So snapshots come from the poller's copy.
