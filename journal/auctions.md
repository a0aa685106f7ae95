# Call auctions and the circuit breaker

## Problem

A market that opens, or reopens with empty books after a forced closure, gave its first fills to whoever was fastest, at any price. In a crash, nothing gave makers time to return.
[Trading rules](../docs/trading-rules.md#auctions) has the result.

## Decisions

The rejected options were compared on paper, except the event.

| Question | Rejected | Chosen |
|---|---|---|
| Where the phase is stored | A market status in the ledger makes a breaker wait for settlement. | In the engine. The ledger holds only the rules. |
| The collected orders | A second book would repeat every cancel path and feed. | The ordinary price levels, which may be crossed. |
| The price search | Level totals include orders that cannot trade, so an account could skew the price at no risk with its own crossed orders or closed ones. | A walk that mirrors execution. |
| When it ends | At the end of a block, its requests could move the price last. | At the start of a block, so no request falls between the search and the fills. |
| The breaker | A check after the fill lets the bad fill happen. | A check before it, against the reference price at the start of the window. |
| Price bands | The usual 10% keeps trading keys from finding a price after a crash. No band frees a stolen key. | A factor of two for orders, and for the reference price's move. |
| The gateway's indicative price | A book event was built first. It made the search a part of every block. | The gateway polls twice a second. A search of more than 4,096 orders is cached for a second. |
| The default | Without one, nobody is protected until governance acts. | A newly listed market gets rules. So a script that lists a market and trades at once must set `--duration-ms 0`. |

## What remains

- A block takes 32,768 steps of an uncross. A larger one keeps its price over several blocks, in which an account can cancel an order after it has seen the price.
- One lot can trip the breaker of a thin book.
- If nobody else joins, a stolen trading key can halve the price in each auction, against 139 s through the band's drift.

## Cost

The method and the machine's load are those of [stop orders](stop-orders.md#cost).

| Traffic without auctions, median (range) | Before | After |
|---|--:|--:|
| `engine_replay`, `quote-heavy`, ns per action, 7 runs | 948 (921 to 1,034) | 937 (905 to 1,016) |
| The same with `fill-heavy` | 1,449 (1,305 to 1,529) | 1,438 (1,309 to 1,554) |
| `action_mix`, 3% takers, million instructions, 5 runs | 869 (838 to 924) | 874 (843 to 931) |

| Crossed orders, in `stops_and_auctions` | Price search | Uncross |
|--:|--:|--:|
| 100,000 | 5 to 19 ms | One block of 29 to 117 ms |
| 1,000,000 | 68 to 212 ms | 9 blocks, with a median of 67 to 213 ms |

Those blocks delay every market's requests. Their effect on a cluster's latency was not measured.
