# The baseline, and a first comparison with it

- Baseline (tag `baseline`): `b77bb4975043961739d2fcb2976f5b757e94434c`
- Candidate: `754ebcd58b41beb0a7a891c8aa1fdadef80862ae`. Later commits are not measured here.
- Hardware: a 32-core AMD EPYC virtual machine that ran nothing else. Its host had other tenants.
  All nodes and the load generator shared its cores and its disk.

## Method

Each commit was built with `cargo build --release --package bexley` and ran its own
`scripts/benchmark PROFILE`. The commits alternated, the baseline first, in the order of the tables.
Every run has a new seed, 5 s of warm-up, 60 s of measurement, 12 matchers and 300 markets.
**All 18 audits passed**, no request was invalid, and no run was repeated or omitted.

| Run | Profile | `BENCH_RATE` | `BENCH_VALIDATORS` | `BENCH_ACCOUNTS` |
|---|---|--:|--:|--:|
| 1 | `fill-heavy` | 20,000 | 16 | 2,000,000 |
| 2 | `quote-heavy` | 20,000 | 16 | 2,000,000 |
| 3 | `fill-heavy` | 1,000 | 100 | 50,000 |
| 4 | `quote-heavy` | 1,000 | 100 | 50,000 |
| 5, 6, 7 | `fill-heavy` | 60,000 | 16 | 2,000,000 |
| 8 | `quote-heavy` | 60,000 | 16 | 2,000,000 |
| 9 | `fill-heavy` | 5,000 | 1,000 | 50,000 |

## Results

Times are in milliseconds, and latencies are p50 / p99 / p999. "Miss" means that all three
percentiles fall on actions that were refused or had no answer within 10 s.

| Run | Commit | Actions/s | Fills/s | Ack | Final | Longest final gap |
|---|---|--:|--:|--:|--:|--:|
| 1 | baseline | 19,978 | 20,003 | 65 / 696 / 922 | 134 / 1,012 / 1,253 | 546 |
| 1 | candidate | 20,032 | 20,053 | 46 / 272 / 352 | 95 / 467 / 561 | 163 |
| 2 | baseline | 19,972 | 289 | 48 / 213 / 256 | 107 / 358 / 424 | 111 |
| 2 | candidate | 19,982 | 284 | 38 / 285 / 363 | 84 / 565 / 688 | 208 |
| 3 | baseline | 996 | 979 | 19 / 42 / 217 | 103 / 148 / 326 | 213 |
| 3 | candidate | 1,002 | 985 | 16 / 36 / 77 | 93 / 130 / 196 | 110 |
| 4 | baseline | 994 | 13 | 9 / 29 / 237 | 59 / 121 / 123 | 1,080 |
| 4 | candidate | 996 | 14 | 9 / 27 / 63 | 49 / 106 / 145 | 758 |
| 5 | baseline | 7,463 | 27,212 | miss | miss | 738 |
| 5 | candidate | 58,841 | 59,498 | 573 / 1,917 / 4,112 | 733 / 2,114 / 4,293 | 586 |
| 6 | baseline | 5,578 | 22,719 | miss | miss | 4,255 |
| 6 | candidate | 15,656 | 30,693 | miss | miss | 1,488 |
| 7 | baseline | 4,299 | 25,464 | miss | miss | 710 |
| 7 | candidate | 5,045 | 25,454 | miss | miss | 743 |
| 8 | baseline | 8,147 | 235 | miss | miss | 2,833 |
| 8 | candidate | 5,268 | 180 | miss | miss | 1,729 |
| 9 | baseline | 4,888 | 4,915 | 1,065 / 7,700 / 8,225 | 2,458 / 8,028 / 8,454 | 4,716 |
| 9 | candidate | 4,996 | 5,007 | 223 / 1,466 / 1,982 | 897 / 2,507 / 3,031 | 1,543 |

Counts include the warm-up. "Final misses" are acked orders that did not settle within 10 s. The worst
seconds count from the start of the warm-up, and rank by misses, then by final p99 (in parentheses).

| Run | Commit | Seed | Actions | Refused | Timeouts | Final misses | Worst three seconds |
|---|---|--:|--:|--:|--:|--:|---|
| 1 | baseline | 396921850 | 1,299,644 | 0 | 0 | 0 | 54 (1,327), 55 (1,294), 56 (877) |
| 1 | candidate | 3861451153 | 1,302,449 | 0 | 0 | 0 | 57 (606), 56 (532), 58 (477) |
| 2 | baseline | 991699263 | 1,299,279 | 0 | 0 | 0 | 56 (449), 57 (393), 58 (379) |
| 2 | candidate | 932146894 | 1,299,501 | 0 | 0 | 0 | 56 (709), 57 (619), 58 (453) |
| 3 | baseline | 1288000265 | 64,810 | 0 | 0 | 0 | 58 (360), 8 (157), 9 (157) |
| 3 | candidate | 629097015 | 65,068 | 0 | 0 | 0 | 58 (225), 16 (135), 26 (133) |
| 4 | baseline | 4031657115 | 64,628 | 0 | 0 | 0 | 7 (123), 22 (123), 47 (121) |
| 4 | candidate | 398230527 | 64,765 | 0 | 0 | 0 | 58 (145), 38 (117), 51 (106) |
| 5 | baseline | 3586086716 | 3,899,996 | 21,821 | 3,053,775 | 21,637 | 60, 54, 31 (miss) |
| 5 | candidate | 385548446 | 3,899,932 | 0 | 0 | 0 | 59 (4,719), 60 (4,719), 10 (4,260) |
| 6 | baseline | 3449272598 | 3,898,837 | 10,013 | 3,195,364 | 16,957 | 18, 14, 15 (miss) |
| 6 | candidate | 433416655 | 3,903,491 | 23,175 | 2,491,314 | 14,978 | 26, 30, 43 (miss) |
| 7 | baseline | 3203295833 | 3,903,520 | 7,122 | 3,292,682 | 16,122 | 44, 40, 58 (miss) |
| 7 | candidate | 751874873 | 3,898,962 | 11,135 | 3,233,534 | 28,839 | 48, 25, 15 (miss) |
| 8 | baseline | 3319408610 | 3,897,520 | 19,185 | 3,004,165 | 21 | 41, 17, 35 (miss) |
| 8 | candidate | 1943769360 | 3,899,011 | 18,025 | 3,211,088 | 252 | 38, 18, 57 (miss) |
| 9 | baseline | 442087288 | 324,436 | 0 | 0 | 0 | 48 (8,507), 46 (8,273), 49 (8,225) |
| 9 | candidate | 1633808603 | 325,865 | 0 | 0 | 0 | 43 (3,077), 44 (2,949), 45 (1,942) |

CPU is a role's mean per node, and memory is its mean / maximum at the end. "Host wait" is the total
time for which the virtual CPUs waited for the host's during the script.

| Run | Commit | Matcher cores | Matcher MiB | Validator cores | Validator MiB | Bench cores | Host wait (s) |
|---|---|--:|--:|--:|--:|--:|--:|
| 1 | baseline | 1.73 | 947 / 985 | 0.31 | 387 / 395 | 1.11 | 2.7 |
| 1 | candidate | 1.77 | 1,123 / 1,134 | 0.27 | 362 / 363 | 1.12 | 2.4 |
| 2 | baseline | 1.75 | 768 / 778 | 0.28 | 304 / 308 | 1.12 | 1.9 |
| 2 | candidate | 1.77 | 1,113 / 1,134 | 0.26 | 343 / 347 | 1.11 | 1.1 |
| 3 | baseline | 0.72 | 105 / 115 | 0.14 | 23 / 24 | 0.20 | 0.6 |
| 3 | candidate | 0.75 | 265 / 304 | 0.13 | 26 / 26 | 0.20 | 0.7 |
| 4 | baseline | 0.79 | 98 / 110 | 0.05 | 22 / 23 | 0.17 | 0.7 |
| 4 | candidate | 0.81 | 229 / 336 | 0.05 | 25 / 25 | 0.17 | 0.8 |
| 5 | baseline | 1.69 | 1,078 / 1,358 | 0.16 | 371 / 378 | 2.89 | 1.1 |
| 5 | candidate | 2.27 | 1,662 / 1,774 | 0.10 | 417 / 431 | 2.42 | 1.1 |
| 6 | baseline | 1.48 | 957 / 1,109 | 0.16 | 355 / 361 | 2.97 | 2.9 |
| 6 | candidate | 1.75 | 1,626 / 2,478 | 0.13 | 401 / 415 | 2.86 | 2.5 |
| 7 | baseline | 1.64 | 1,072 / 1,261 | 0.16 | 372 / 381 | 2.94 | 1.4 |
| 7 | candidate | 1.62 | 1,506 / 1,710 | 0.15 | 396 / 405 | 3.00 | 3.3 |
| 8 | baseline | 1.72 | 897 / 1,301 | 0.09 | 306 / 309 | 3.00 | 7.9 |
| 8 | candidate | 1.79 | 1,414 / 1,710 | 0.08 | 342 / 345 | 3.12 | 77.2 |
| 9 | baseline | 0.47 | 270 / 310 | 0.02 | 41 / 44 | 0.28 | 44.1 |
| 9 | candidate | 0.44 | 595 / 654 | 0.02 | 43 / 47 | 0.25 | 37.5 |

## What the runs show

- **Both commits miss both one-machine targets**: a final p99 of 200 ms at 60,000 actions/s, and of
  2 s with 1,000 validators.
- At 60,000/s the candidate sustained the load in one run of four, using 31 of the 32 cores, and the
  baseline in none. In the other seven runs, 64% to 84% of the actions timed out. Fills/s exceeds
  actions/s in the `fill-heavy` ones, so orders executed after their clients' timeout.
- In those seven runs the nodes and the load generator used only 23 to 26 cores, and `fill-heavy`
  settled 38% to 51% of the offered rate. Throughput falls under overload;
  [matcher-throughput.md](matcher-throughput.md) later found the causes.
- Only runs 5 to 7 repeat a configuration. Every other comparison is one pair with different seeds,
  so it establishes no gain. The candidate's final p50 is lower in all five such pairs with a result,
  and its p99 in four; run 2 is worse.
- At 20,000/s the worst seconds are 54 to 58, about when the 60 s checkpoint is due.
- The candidate's matchers use 130 to 670 MiB more memory, on average per node.
