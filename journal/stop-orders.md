# Stop orders, pairs, replacements and quote amounts

## Problem

A trader could not sell "if the price falls to 90" without keeping a program online, could not buy "for 100", and could not replace an order without a moment with none or both. A stop that the matchers hold must not be
fired cheaply by someone else, must work in a crash, and must cost nothing while it waits. Validators still settle plain receipts. [Trading rules](../docs/trading-rules.md#order-options) has the result.

## What fires a stop

The options were compared on paper, and only the last was built.

| Option | Result |
|---|---|
| The last trade | A print of one lot fires every stop. |
| The reference price alone | It follows a fall of 20% in 26 to 45 s. |
| The quotes or their middle, held for a time | One lot fires every stop in a book that an outage has emptied. |
| A least trade size from governance | No default is safe for every market. |
| The last trade, unless a bid is above the trigger | One lot blocks every stop. |
| Traded volume, lot for lot; or the reference price together with the quotes (chosen) | To fire N lots at once, somebody must trade N lots beyond the trigger. The second condition covers a market that falls without trades. |

The fills of stops count for nothing, so stops do not fire each other by volume.

A review by an independent model found two delays. One large stop at the head of the queue absorbed all volume, so volume now goes to the first of the next 16 stops that it completes. And a busy market could use every block's budget,
so the first market now rotates. Sixteen large, funded stops still delay the smaller ones behind them, at worst until the reference price arrives. That delay has unit tests, but was not measured in a crash.

## A count that outlived the price

The first version added a stop's lots up over its whole life. After 99 lots had traded at the trigger of a stop of 100, and the price had recovered, one lot fired it at any later time.
Reading the code for the fix showed a second hole. A block's fills were one sum with their furthest price, so one lot at 90 made 1,000 lots at 99 count for the stops at 91.

| Option, compared on paper | Result |
|---|---|
| Lots expire after some seconds | Within that time one lot still fires the stop, and a slow fall never completes a large one. |
| Lots on the safe side subtract, lot for lot | A price that recovers by quotes alone leaves the count. |
| Reset at the end of a block, by its last price | It misses a recovery inside the block, and leaves the second hole. |
| One sum for each price | Each of 16 candidates needs a range sum in each step. |
| **A queue of fills in their order (chosen)** | Each fill first restarts the counts of the triggers that it does not reach, and then counts at its own price. The best quote is such an entry, with 0 lots, once a second. |

Each entry and each restart costs one unit of the block's budget. A queue holds 1,024 prices; further fills merge into the last entry at the price that reaches fewer triggers, which can only delay a stop.

The price of the restart: while no ask rests at or below the trigger, a bid of one lot above it restarts the count, so only a single sweep of the stop's size fires it. Once one ask rests there, that bidder has to buy it first.
A stop that fires late in a spread that straddles its trigger is the smaller harm. Both holes have a test, and the comparison with the reference matcher catches the mutation `CountNeverRestarts`.

## Other decisions

| Question | Rejected | Chosen |
|---|---|---|
| The encoding | More `TimeInForce` variants do not combine. A second action that modifies the first can fail alone. | One action with options. The released actions keep their bytes. |
| Storage | A separate store would repeat cancel-all, expiry, halts and sessions. | An ordinary order slot, outside the price levels, with persistent indexes that a savepoint clones. |
| The price band | A check at placement refuses every useful stop-loss. Dropping the part outside the band fails in a gap. Waiting at the head of the queue blocks the others. | It applies at firing. The remainder waits as `triggered`, and [pulls the band](price-band-gaps.md), even after its key is revoked. |
| A pair's funds | The sum keeps a trader from protecting a whole position. | The larger amount. |
| A quote amount | The client sizes the order from a book that has changed. | The match loop limits the value. A sell needs funds for its cap, so the adapter still sizes its sells from the book. |
| The adapter's stops | In its session, they would be cancelled when it exits. | Outside the session. |

## Cost

All runs were release builds without link-time optimization, on a shared 32-core machine with a load average of 100 to 350, so times vary by a factor of three.

Traffic without options, before and after. The results' digests are equal.

| Measurement | Before | After | Change |
|---|--:|--:|--:|
| `action_mix` under callgrind, 3% takers, million instructions | 870 | 885 | 1.8% |
| The same with 40% takers | 1,060 | 1,082 | 2.1% |
| `engine_replay`, `quote-heavy`, ns per action: median (range) of 7 runs | 1,041 (975 to 1,096) | 1,082 (969 to 1,201) | 3.9% |
| The same with `fill-heavy` | 1,654 (1,539 to 1,872) | 1,715 (1,553 to 1,886) | 3.7% |

The replays had 3,000,000 actions, 1,000,000 accounts and 300 markets. The target was 3%. The instruction counts meet it, but later counts of one binary varied by 10% with the sequencer's thread, and the times' medians miss it by less than their spread.
The likely cause is size: an `Action` grew from 48 to 112 bytes, an order from 104 to 112, and a result from 40 to 56. Boxing the options would restore the first, but `Action` would no longer be `Copy`.

Three runs of `cargo run --release -p bexley-matching --example stops_and_auctions`:

| Measurement | Result |
|---|--:|
| 1,000 actions that all fill, in an otherwise empty book | 1.04, 2.51 and 3.75 ms |
| The same beside 1,000,000 idle stops | 1.10, 2.33 and 3.76 ms |
| The same beside 1,000,000 resting orders | 1.12, 2.44 and 3.87 ms |
| Placing 1,000 stops; 1,000 resting orders | 4.6 to 11.3 ms; 0.8 to 2.7 ms |
| A snapshot with 1,000,000 stops: capture; restore | 6 to 15 ms; 1.7 to 5.2 s |
| 100,000 stops that fire together | 195 blocks, with a median of 0.9 to 3.1 ms and a maximum of 7 to 30 ms |

Three runs of a Python script against a local cluster of 4 matchers and 4 validators, in the `dev` profile. The machine was busiest in each row's first run.

| Measurement | Result |
|---|--:|
| Median of 40 acks in Python: a plain order | 11.0, 4.5 and 4.6 ms |
| A stop, a paired order or a replacement | 9.3 to 12.3, 3.9 to 4.0, and 4.1 to 4.2 ms |
| The same through the adapter: a plain order | 21.7, 8.8 and 8.8 ms |
| A stop, a list or a replacement | 19.2 to 21.0, 8.2 to 9.0, and 8.0 to 9.4 ms |
| 100,000 stops of 50 accounts: from the triggering order until all have filled | 3.7, 0.93 and 0.84 s |
| The median ack in another market: before; meanwhile (20 to 43 samples) | 28, 7.3 and 6.3 ms; 52, 13 and 13 ms |

## The cost again, on an idle machine

The baseline is `f5edb03f7`, the last commit without stops, automatic locks, sub-accounts and auctions, with the two unrelated speedups `dc8220585` and `94aad1310` applied. The replays are those above, on an idle
32-core virtual machine without performance counters. All digests are equal.

Nine alternating runs **without** link-time optimization gave 854 (780 to 1,043) against 952 (836 to 1,056) ns for `quote-heavy`, and 1,386 (1,299 to 1,476) against 1,514 (1,397 to 1,691) for `fill-heavy`: 11% and 9%.
That is not the shipped build, which has thin link-time optimization. With it, four binaries ran side by side 20 times. The change is the geometric mean of each round's ratio, with its standard error.

| ns per action: median (range), and change | `quote-heavy` | `fill-heavy` |
|---|--:|--:|
| Baseline | 967 (863 to 1,371) | 1,423 (1,276 to 1,744) |
| With all features (kept) | 995 (885 to 1,348); 4.6 ± 2.0% | 1,435 (1,338 to 1,669); 0.2 ± 1.5% |
| "Prefetch the whole first action of a request, and copy none" | 1,022 (910 to 1,384); 7.0 ± 2.1% | 1,460 (1,321 to 1,670); 1.6 ± 1.4% |
| Also "Put an action's tag first, and prefetch no options" | 1,030 (903 to 1,152); 5.7 ± 2.0% | 1,467 (1,376 to 1,730); 2.9 ± 1.5% |

So `fill-heavy` is within 3%, and `quote-heavy` is probably not: its medians differ by 2.9%, and its paired ratios by 4.6%.

My guess was a cache miss: an action now spans two lines, and the engine prefetched only the first. Both variants remove that miss, neither gained anything, and the next commit removes them. A profile shows no single cause either.
Boxing the options and shrinking an order to 104 bytes were not tried. Telling 3% from 4.6% on this machine would take about 200 rounds.

## 100,000 stops in a crash

`scripts/stop-benchmark` replays `crash` for 30 s at 60,000 actions/s, which is 150,000 for its 10 s of selling. It had 4 matchers, 4 validators, a gateway, 200,000 accounts and 300 markets, on one shared 32-core machine at a raised priority,
without link-time optimization. Fifty accounts hold 100,000 stops of one lot, at one trigger in the busiest market. Each pair of runs has a new seed, and their order alternates.

| ms, three runs | Without stops | With them |
|---|--:|--:|
| Order to final, p99 | 89, 71, 66 | 80, 75, 85 |
| Order to final, p50 | 47, 46, 46 | 49, 49, 52 |
| Ack, p99 | 41, 30, 27 | 36, 37, 45 |
| From the first stop's fill to the last one's, for one account | | 925, 923, 983 |

Every stop fired, every action had an ack, and every audit passed. The budget spreads the stops over about 200 blocks, so nothing needed a fix. The run was not repeated with 1,000 validators.
