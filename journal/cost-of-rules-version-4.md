# The cost of rules version 4

## The question

Signed sessions, the ledger lease, keyed payments and the gateway's [order history](order-history.md) were written for correctness, on a machine too busy to time them.
This entry compares release builds of `58cf1de` ("before") and `89c85c08` ("after"). It measures the changes together, not each by itself.

## Method

Every process ran on one otherwise idle 32-core AMD EPYC virtual machine with one disk, on a host with other tenants. The two builds alternated three times, with a new seed for each pair, and
each used its own `bench`. Every run passed its audit. A cell lists the three runs in order, and latencies are in ms. Measurements 1 and 3 shared one machine, without AVX-512 IFMA, and 2 and 4 another.

```sh
# 1, seeds 7101 to 7103
BENCH_RATE=2000 BENCH_WARMUP_SECONDS=3 BENCH_SECONDS=12 BENCH_MATCHERS=4 BENCH_VALIDATORS=4 BENCH_ACCOUNTS=200000 \
  BENCH_MARKETS=10 BENCH_OPTIONS="--transactions-per-second 20000" scripts/benchmark
# 2, seeds 7301 to 7303
scripts/benchmark fill-heavy
# 3, seeds 7201 to 7203
scripts/order-history-benchmark "$BEXLEY"
# 4, seeds 7401 to 7403
scripts/order-history-benchmark "$BEXLEY" --matchers 4 --seconds 25
```

## 1. Transfers

One process offers 20,000 transfers/s beside 2,000 orders/s, for 15 s. It must complete 10,000 a second.

| | Before | After |
|---|--:|--:|
| Transfers/s | 406; 301; 255 | 13,440; 14,965; 15,934 |
| Failed, of 300,000 | 293,894; 292,610; 294,186 | 81,182; 60,237; 48,693 |
| Of those, timeouts; the others were never sent | All | 2,567; 18; 706 |
| Transfer final p50 | A miss | 4,325; 3,719; 3,867 |
| Orders refused or timed out, of 30,000 | 14,983; 14,465; 10,547 | 0; 0; 0 |
| Order ack p50 | A miss; a miss; 11,010 | 9.4; 8.3; 7.7 |
| Order ack p99 | A miss | 55; 17; 16 |
| Order final p99 | A miss | 125; 77; 74 |
| `bench`, cores | 2.5; 2.7; 2.6 | 10.6; 6.5; 4.7 |

The [backoff](transaction-backoff.md) meets the requirement, but does not complete all 20,000. These runs are short, and have no control without transfers: they show that no order failed, not that none was slower.
`bench` signs transfers with nonces, so keyed payments are not timed here.

## 2. Orders, without a gateway

60,000 actions/s of `fill-heavy` for 60 s, with 12 matchers and 16 validators. Each run settled 59,868 to 60,049 fills/s, with no miss.

| | Before | After |
|---|--:|--:|
| Ack p50 | 41; 44; 58 | 65; 46; 45 |
| Ack p99 | 95; 207; 420 | 285; 165; 147 |
| Final p50 | 101; 105; 124 | 129; 106; 105 |
| Final p99 | 172; 346; 561 | 500; 285; 272 |
| A matcher, cores | 1.86; 1.85; 1.81 | 1.82; 1.87; 1.86 |
| A matcher, MiB | 1,637; 1,661; 1,670 | 1,770; 1,753; 1,775 |
| A matcher's download, MB/s | 7.3; 7.2; 7.2 | 8.1; 8.1; 8.1 |
| A validator, cores | 0.19; 0.20; 0.19 | 0.19; 0.19; 0.19 |
| `bench`, cores | 0.91; 0.91; 0.89 | 0.84; 0.91; 0.91 |

A matcher has 7% more memory and downloads 12% more. Latency and CPU time differ less between the builds than between the runs of one. Each build had one slow run, with about 50 order log blocks a second instead
of 73 to 81. The p99 comes mostly from a few seconds near the end, when a checkpoint is due. No run of either build reached the final p99 of 149 ms that `58cf1de` had on another machine.
An earlier commit had a final p50 of 299, 143 and 113 and a p99 of 532, 241 and 171 by this method, while its host's contention fell; 0.1.0, run before each, had a p99 of 758, 293 and 189.
A saturated matcher forms larger blocks, so equal CPU time here does not prove an equal cost per order.

## 3 and 4. Orders, with one gateway

60,100 actions/s, 4 validators, and a gateway without clients. Each run settled over 60,000 fills/s, with no miss. **The order history had no gap in any of the six runs,** and answered within 0.5 s after the last order.

| | 12 matchers, 60 s: before | After | 4 matchers, 25 s: before | After |
|---|--:|--:|--:|--:|
| Ack p50 | 38; 39; 37 | **66; 56; 68** | 12.2; 13.1; 12.5 | 13.8; 13.3; 14.6 |
| Ack p99 | 117; 208; 188 | **408; 623; 676** | 20; 22; 21 | **37; 38; 45** |
| Final p50 | 94; 96; 93 | **130; 117; 131** | 46; 47; 46 | 48; 48; 49 |
| Final p99 | 218; 358; 328 | **618; 868; 975** | 63; 66; 65 | **78; 81; 83** |
| A matcher, cores | 1.96; 1.95; 1.96 | 1.85; 1.86; 1.82 | 2.05; 2.20; 2.09 | 2.20; 2.13; 2.24 |
| `bench`, cores | 0.95; 0.95; 0.96 | 0.86; 0.88; 0.85 | 0.78; 0.85; 0.79 | 0.85; 0.81; 0.89 |
| Gateway, cores | 1.06; 1.06; 1.06 | 2.29; 2.23; 2.22 | 1.06; 1.17; 1.09 | 2.35; 2.26; 2.46 |
| Its `gateway-history` thread | | 0.65; 0.62; 0.61 | | 0.59; 0.57; 0.63 |
| Its `fjall` workers | 0.08 | 0.60; 0.59; 0.63 | 0.03 | 0.49; 0.47; 0.48 |
| Gateway, MiB | 1,848; 1,881; 1,913 | 2,585; 2,585; 2,521 | 1,753 | 2,009; 1,945; 2,169 |
| History on disk, bytes per order | | 254; 275; 275 | | 510; 326; 500 |
| Fill index, bytes per order | 112 | 111 | 99; 98; 99 | 85 |

**With a gateway on the matchers' machine, the new build is slower in every pair.** My first guess was that sessions had slowed the matchers. Measurement 2 does not support that, so the likely cause is the gateway.
With 12 matchers the nodes use 26 of the 32 cores, and the host also delayed the new build's runs more (13 to 47 s of CPU wait, against 4). With 4 matchers, more than half of the cores are idle, and
the ack p99 still nearly doubles. That suggests the disk: the history's flushes and compactions share it with the matchers' syncs.

To test that, I repeated measurement 4 with the gateway's `data` directory linked to a RAM disk. This third machine was slower, and its host was busy (9 to 60 s of CPU wait per run), which could hide a small difference.

| Gateway on a RAM disk | Before | After |
|---|--:|--:|
| Ack p50 | 22; 22; 17 | 23; 19; 18 |
| Ack p99 | 43; 42; 29 | 47; 35; 34 |
| Final p50 | 62; 61; 52 | 63; 57; 55 |
| Final p99 | 93; 92; 77 | 96; 83; 82 |
| A matcher, cores | 2.50; 2.49; 2.51 | 2.56; 2.56; 2.58 |
| Gateway, cores | 1.48; 1.46; 1.42 | 2.88; 2.80; 2.84 |
| Its `gateway-history` thread | | 0.80; 0.79; 0.79 |

The latency difference is gone, which supports the disk as the cause, and there was again no miss and no gap. A matcher uses 3% more CPU time. The run with 12 matchers was not repeated this way.

The history's single writer thread uses 10 to 13 µs per order, so by extrapolation it saturates at 75,000 to 100,000 orders/s, and a higher sustained rate would leave gaps. At 270 bytes per order, journal included, the
history grows by 58 GB an hour, so at this load the default limit of 16 GiB holds minutes, not hours.

## Not measured

The highest rate of each build, the SDK's `submission` benchmark, the engine's benchmark, separate machines, and a run long enough for the history to reach its size limit.
