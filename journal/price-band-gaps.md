# Market orders in a price gap

## Problem

The [reference price](price-bands.md) followed only a best ask below it or a best bid above it. With bids 20% down and no ask, there is neither. A trial sent 83 market sells,
capped at the band's edge as the manual advised, and none filled in 45 s. They never would have, because an `ioc` does not rest. A stop-loss is such an order.

The band exists so that a stolen trading key cannot sell to an accomplice at any price. A fix must not make pulling it cheaper or faster.

## Options

They were compared on paper. Only the chosen one was built.

| Option | Result |
|---|---|
| Follow the best bid down while there is no ask | An accomplice's bid of one tick drags every quiet market to zero, with no seller at all. One distant ask freezes it again. |
| Follow the middle of a wide spread | The same, with two distant orders. |
| Follow fills | Trading keys have none in a gap, and two accounts can print any price. |
| Rest a market order's remainder at the edge | The trader signed an `ioc`, and would hold an order that it does not know of. |
| Count orders that the band rejected | They pass no funds check, and a rejected action must change nothing. |
| Count every unfilled `ioc` as a resting order | An offer that nobody can take would pull the price all the way to the best bid, in a healthy market too. |
| Count an unfilled `ioc` only while the best opposite price is outside the band (chosen) | See below. |

## Why it is no weaker

The step is the same 0.5% a second, however many orders are sent, and each step needs a funded order in that second. A one-lot ask that rests across the second's boundary
already bought that step, and a bid had to be at the reference price to prevent it. Against an `ioc`, any bid inside the band prevents it, and the pull ends as soon as the band reaches the best bid.

With blocked orders on both sides, the price stays. Someone with an ask above the band can therefore hold it against market sells, by sending market buys. Preferring one side would let that person
move it instead, and a seller still wins by resting an order at the edge.

In `market_orders_move_the_band_across_a_gap_at_the_drift_rate`, a sell fills after 26 s under rules version 4, as a resting one would, and not within 45 s under version 3.

The state is a set of at most two entries a market, which each step empties. A `fok` does not count, because its rejection changes nothing.

## Reductions in a cancel-only market

`cancel_only` refused an amend that only lowers the quantity, although that is a partial cancel, and a trader could not place the smaller order after a full one. Version 4 accepts
it by the test that already exempts reductions from the bands. Such an amend keeps its queue position and never matches.

## Checks

On a cluster of 4 matchers and 4 validators, with one bid 20% down, a trading key's 46th market sell at the edge filled after 26 s. The reference matcher models the
reference price, and the comparison detects a model that ignores remainders. The instruction counts of [the engine's stages](engine-stages.md#cost) went from 833.4 and 1,072.2
million to 838.3 and 1,073.9. Other commits lie in between, so I did not isolate this rule.
