# Stops and auctions in rules version 5

## Problem

Model testers made stops sell at 500 and 600 where their controls sold at 950 and 900, lost a stop-loss to a bid of one lot, and halved a price in each auction with a trading key. Each case has an entry in `bugs/`.
These are the decisions that had a real alternative. The rejected options were compared on paper.

## An auction's time in an outage

| Option | Result |
|---|---|
| Restart the auction when settlement returns | Settlement that falls behind once a minute would keep a market closed for ever. |
| Move each auction's end in each block | A forced closure starts an auction in up to 65,535 markets, and starts behind. |
| Count from the moment at which the lease expired | Only the lease has such a moment, and a stall of the matchers would use up ten seconds. |
| **One sum of paused time, to which each block that starts behind adds its interval (chosen)** | Constant time, and exact to one block. |

I first let a stall of the matchers within the lease count, because the log could not tell it from an idle period. A tester then sold a stop at 500 with a stall of 6.5 s. Now the engine asks for a block twice a second
during an auction, so a longer interval is a stall, and only one second of it counts.

## Refusals that the log lacks

Low disk space and a stale ledger refuse orders at admission, which no block showed.

| Option | Result |
|---|---|
| Withhold the lease's renewals, so that settlement falls behind | It takes the lease's 10 s to act, and batches are chained, so it also delays real receipts. |
| A field in the block's header, or a new kind of payload | Every verifier, client and archive would need a new format. |
| **An empty request batch as a marker (chosen)** | Every program already decodes it, and every matcher knows it without a download. |

Voters do not check the marker, because their own reports of disk space differ. A faulty leader can therefore delay auctions and stops for its term, as it can delay requests. An honest leader never proposes another member's marker.
`Overloaded` and an exhausted allowance refuse only some orders, and mark nothing.

## An auction's band

The band lets a trading key reach 10% plus 0.5% a second. An auction gave 100% at once, and then moved the reference price as far.

| Option | Result |
|---|---|
| No wider band in an auction | After a fall of 20%, no trading key could offer at the market's price, so the auction would lack its sellers. |
| A band that widens with the elapsed time | Nothing fills before the end, so it protects no more, and makers would have to repeat their orders. |
| Keep the jump of the reference price, and give the bands a slower price | Clients compute caps from the published reference price, so it must be the bands'. |
| **Widen the band, and move the reference price, by the drift of the duration (chosen)** | 40% and 30% for a new market. The sum is below the compounded drift: 1.1 × 1.005^60 is 1.48. |

My first version of this left the breaker around the slower reference price. After an auction of 3 s at half the price, every fill at that price would have started another auction, until the reference price arrived.
So the next window spans both prices. It then also contains the reference price, which would otherwise trip it.

The cost: a real fall of more than a factor of 2.4 takes more auctions than before, because each moves the reference price by 30% instead of 100%. Owner keys trade at any price in each of them.

## A stop against its family

Two promises conflict when a stop reaches a sub-account's quote: the stop protects its position, and members do not cancel each other's orders.

| Option | Result |
|---|---|
| The stop waits as `triggered` | A quoting member is always at the best price, so it waits for ever. |
| It passes over the order | A remainder cannot rest across that order, so one of them still gives way. A retry could no longer judge a queue by its first stop, because liquidity would depend on the family. |
| It passes over the order, and the remainder retries each second | Ten thousand such stops would search the book each second, at no cost to their account. |
| **It cancels the order, as it does its own account's by default (chosen)** | The guarantee gets an exception. The stop removes only orders that it would have matched, within its band, which anyone can also remove by trading with them. |

Against its own account's orders, a stop keeps the mode that its sender chose.

## Tests that changed

`auction_trades_the_most_volume_at_one_price` expects the reference price 102 instead of 104. `crash_trips_the_breaker_and_stops_fire_after_its_auction` sets a drift that permits its factor of two.
`market_stop_that_trips_the_breaker_waits_for_the_auction` runs under both versions, and the uncross that spans blocks under version 4 only. All of them let an auction's time pass in the blocks that the engine asks for.
`many_stops_fire_within_a_budget_and_do_not_delay_another_market` expects the two stops that its fills now pay for, and `a_late_cancel_all_never_cancels_a_newer_order` a refusal where it expected 9,000 cancelled orders.
The reference matcher and the fault test's model follow the manual's new rules. That model now retries `triggered` stops by cap, as the manual says, under version 4 too.
