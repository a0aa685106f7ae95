# Limits on work must not change results

## Problem

Model testers found four limits that silently changed a result, among them an auction that settled at two prices. The comparison with the reference matcher had missed all four: its traffic has five accounts with eight orders each,
so it reached no limit. The rule since version 5 is that a limit may delay a result or refuse an action, and never changes a price, a quantity or a trigger.

## Every constant of the engine

| Constant | Under version 4 | Under version 5 |
|---|---|---|
| An auction's search, 524,288 visits | **Changed the price** | Gone |
| Uncross work, 32,768 a block, with 8 visits for 1 | **Let a cancel change the quantity** | Delays only the auctions that have not started to match, which stay open |
| Waiting fills, 1,024 a queue | **Changed triggers** | Gone |
| Stops that a fill can count toward, 16 | **Changed triggers** | Gone |
| Firing work, 1,024 a block | **Changed triggers**: a pause discarded the delayed fills, they merged with the next block's, and the turns restarted | Delays |
| Closed orders before a best price, 256 | **Changed a quantity, reference prices and triggers** | Gone; an action is refused beyond its sweep limit |
| Sweep of a stop, 64 each and 262,144 fills or 32,768 removals a block; settlement's capacity | **Cancelled the stop** | Delays |
| The same for a request's order | Refuses the remainder, which the ack shows | The same |
| Searches: 64, 1,024 and 16,384 visits | Refused a `fok` or `post_only`; **made a late cancel-all remove newer orders** | Refuses either |
| Removals of closed orders, 2,048 and 512 a block, with 16 visits for 1 | Refused actions needlessly; **changed a cancel-all's count, an order's status, a breaker's window and a band's pull** | Delays the release of `reserved` and of `oco_with` in reads |
| Indicative price, cached above 4,096 visits | A read is up to a second old | The same |
| Orders in one read of a book | Refuses the read | The same |
| Open orders, armed switches and suspended keys of an account; unresolved receipts and bytes; the lease and its 10 renewals; a clock's lead of 5 s | Refuse | The same |
| 512 fills a receipt, 48 KiB a batch | Split receipts only | The same |
| The provisional minute; an auction's factor of two; the windows of version 3's ledger age | Rules, not limits on work | |
| Visits and fees for each unit of an allowance | Reach no state | The same |
| Sizes of groups, prefetches, segments, tables, tree nodes and queues between threads; checks for each new session mark; segments freed in a call | Affect only time and memory | The same |

Three effects remain, and are delays or refusals. A delayed stop meets the book of a later block. A fill that reaches only a closed stop still refuses a new stop in its block with `trigger_already_reached`.
And a request's order that exhausts a sweep limit keeps its fills and loses its remainder. Refusing it whole would need a search before every match, on the hot path, and would fail a market order where it now fills in part.

## Auctions

The options were compared on paper.

| Option | Result |
|---|---|
| Limit the orders that an auction takes | One account could fill it and lock the makers out. One large order also crosses a book that was already deep. |
| Freeze the crossed orders over several blocks | Cancels, switches and expiry would have to fail or wait, and a lock's deadline or a halt can do neither. |
| Finish the uncross when a cancel needs it | Any account could ask for that, so the longest block is the same. |
| **One block (chosen)** | The block's length follows the crossed orders, each of which an allowance has paid for. |

The figures are from the example `stops_and_auctions` in the `dev` profile: three alternating runs, on a shared 32-core machine at a load average of 100 to 150. They compare `9c7eaed7` with "Keep limits on work and outages from changing prices and triggers".

| Auction | Before | After |
|---|--:|--:|
| 100,000 orders, 25,000 fills | One block of 66, 51 and 61 ms | One block of 90, 60 and 65 ms |
| 1,000,000 orders, 250,000 fills | 9 blocks, the longest 203, 149 and 137 ms | One block of 1,190, 927 and 801 ms |

So the work is the same, and every market waits for it at once. A block's sweeps could already have as many fills.

The fills can exceed the bound on unresolved bytes by the auction's size. That bound is half of what is sure to settle within a receipt's lifetime. With the default parameters, the other half holds over three million fills; a much shorter `receipt_ttl_us` could let some of a larger auction's expire.

## Stops

A fill goes to the first stop that it completes, or to the first that lacks the least. Without a limit, that is a search by trigger and by quantity, so the untriggered stops are now in a treap that stores each subtree's least missing quantity.

| The same runs | Before | After |
|---|--:|--:|
| Placing 1,000 of a million stops, median | 12.5, 11.1 and 8.0 ms | 14.4, 12.4 and 10.4 ms |
| A block in which 100,000 stops fire, median of 195 | 2.2, 1.8 and 1.9 ms | 2.3, 2.3 and 2.3 ms |
| Restoring a million stops | 2.5, 2.0 and 1.1 s | 8.2, 5.8 and 6.8 s |
| The same in later runs, after sorting them by trigger | 1.7, 1.3 and 5.2 s | 3.5, 3.7 and 4.8 s |

Plain traffic costs the same. `action_mix` under callgrind, one run each, took 1,025 million instructions before and 1,023 after with 3% takers, and 1,273 and 1,274 with 40%.

For a pause or a breaker, I first wanted to keep only the fills that the budget had delayed. But an engine without a budget would have discarded those if one of their stops had tripped the breaker, so the limit would still decide. Only counting every fill is independent of it.

## The comparison at small limits

The limits are now one structure, `WorkLimits`. `engine_with_limits_of_a_few_units_equals_reference_matcher` runs 60 seeds of 400 blocks with limits of 0 to 3, against the reference, which has none.
Closed orders stay stored over many blocks of requests. Stops take one fill or removal a block, auctions end one a block, and the engine restarts from its snapshot in between. Stops and auctions finish before the next requests,
because a delay legitimately changes the book that they meet. The sweeps of requests keep their usual limits.

It passed 150 seeds once. Its one mismatch was the test's own: it let stops fire directly after the settlement block that ended a backlog, before the next requests.
The defects in the table came from reading, so it found no further one. Each has a test in `work_limits.rs` that also shows version 4's result.
