# What rules version 5 and its fixes cost

## Question

Version 5 adds 8 bytes to each order, a hash to each tombstone, and checks to the stops' paths. Nodes also log one more certificate for each block. Does plain traffic pay for that?

## Method

Release builds of `dd07ba7f` (0.4.0) and `d971a617`, each under its newest rules, alternated three times on an otherwise idle 32-core AMD EPYC virtual machine. The seeds were new.

- `scripts/benchmark` with `BENCH_SECONDS=20` and seed 90128: 12 matchers, 16 validators, 2,000,000 accounts and 60,000 actions a second. Every audit passed. So short a run spans no checkpoint.
- The example `engine_replay`, on 10 s of 400,000 actions a second with seed 90127.

## Result

| In run order | 0.4.0 | With the fixes | Medians |
|---|--:|--:|--:|
| `fill-heavy`: engine, ns per action | 1,218; 1,160; 1,086 | 1,321; 1,217; 1,198 | +5% |
| Ack p50, ms | 33.3; 32.4; 31.9 | 35.1; 36.6; 34.6 | +8% |
| Final p99, ms | 132; 129; 126 | 133; 135; 132 | +4% |
| `quote-heavy`: engine, ns per action | 820; 798; 714 | 823; 727; 816 | +2% |
| Ack p50, ms | 28.9; 36.1; 26.6 | 27.3; 27.5; 30.3 | -5% |
| Final p99, ms | 120; 139; 116 | 116; 117; 130 | -2% |

`fill-heavy` was slower in each of the three pairs, so that cost is probably real, although the engine's ranges overlap. `quote-heavy` shows no difference beyond its noise.

## Not measured

The changes were measured only together, so the share of each is unknown. Neither trace has stops, auctions or scheduled cancels, each of which now costs more. Nothing ran with more than 16 validators, or with transactions.
