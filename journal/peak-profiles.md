# The `peak` and `cascade` profiles

The next capacity target is 150,000 actions/s with 60 s at 300,000, one fill per three actions, 40% cancels and amends, and 3 million resting
orders. No profile had that shape: `mixed` has the fills but no amends, `quote-heavy` has the amends but 0.03 fills per order, and `crash` hits all markets at once.

## Filling the books

A cluster starts with empty books, so the trace must build them. The options were compared by arithmetic; only the last was built.

| Option | Result |
|---|---|
| A first phase with only new orders | Full after 20 s, but that phase has no fills and no cancels, so a run needs a long warm-up. |
| Takers that remove whole orders, as in `mixed` | With a sixth of the actions as takers, 0.433 orders per action arrive and 0.333 fill. Even with no cancel, 3 million take 200 s. The steady state allows only 10% cancels. |
| **A taker's last fill is partial** | Only about 0.167 orders per action fill completely. With 5% cancels and 35% amends, the books are full after about 95 s, with the final fill rate from the start. Then 26% cancels and 14% amends hold the count. |

The generator switches between 5% and 40% cancels by whether its count of resting orders is below the target, so no share had to be tuned for the steady state.

## The cascade

The target names a cascade over correlated markets, and its two rates. The 162 markets are those of Hyperliquid's cascade in October 2025. The rest is
a choice, not fitted to market data: the ramps of a third each, 0.45 fills per action, 85% of the actions on the bids, and a fall of 10%. Asks do not follow the price down,
because the model assumes that new orders never cross. An earlier cascade measurement used another generator, so measure a new baseline with this one.

## Checks

The tests replay small traces on the engine, with each account delayed by up to 5.5 ms. At a high rate that delay reorders over 1,000 actions of one market, which could
have changed the shape. One replay with `--rate 150000`, 300 markets, 50,000 accounts and `--resting-orders 100000` showed that it does not:

| Interval | Fills per action | Cancels and amends | Actions that name no resting order | Market 0 |
|---|--:|--:|--:|--:|
| Sustained | 0.341 | 40.0% | 1.5% | 15.9% |
| `peak`, 300,000/s | 0.344 | 40.0% | 2.6% | 66.7% |
| `cascade`, 300,000/s | 0.441 | 40.0% | 0.8% | 17.3% |

With 10 million accounts, 10,000 markets and 360 s, `peak` has 63 million rows in 3.0 GB, and took 72 s of one core to generate. That trace has not been
replayed, because a cluster cannot list 10,000 markets yet. Thin books lower the fill rate: 2,000 resting orders in 200 markets gave 0.21 fills per action on a cluster.
