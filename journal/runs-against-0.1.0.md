# Runs against release 0.1.0

Release builds of `085d113` and of `a800f50` (0.1.0) ran alternately on the same machines, through `scripts/stress-test`. Each pair
shares a trace. Every run measured 60 s after 5 s of warm-up, refused nothing, and passed its audit. Times are in ms. Four catch-up
fixes landed afterwards, and are not in these builds.

## Steady load

| Deployment, load | Build, in run order | Ack p50 / p99 | Final p50 / p99 | Validators over the apply target | Matcher MiB |
|---|---|--:|--:|--:|--:|
| Reference, `fill-heavy` | 0.1.0 | 44 / 193 | 189 / 471 | 33 | 1,788 |
| | `085d113` | 31 / 62 | 187 / 336 | 59 | 2,002 |
| | 0.1.0 | 42 / 105 | 196 / 369 | 33 | 1,775 |
| | `085d113` | 30 / 54 | 199 / 406 | 48 | 2,003 |
| | 0.1.0 | 45 / 83 | 199 / 336 | 35 | 1,776 |
| | `085d113` | 31 / 57 | 196 / 438 | 65 | 1,991 |
| Matcher, `quote-heavy` | `085d113` | 21 / 37 | 53 / 77 | | 1,945 |
| | 0.1.0 | 31 / 69 | 61 / 93 | | 1,747 |
| | `085d113` | 20 / 37 | 56 / 80 | | 1,959 |
| | 0.1.0 | 31 / 100 | 68 / 117 | | 1,756 |
| | `085d113` | 24 / 52 | 59 / 89 | | 1,956 |
| | 0.1.0 | 37 / 142 | 72 / 147 | | 1,734 |

Acks gained 13 ms at p50 with 1,000 validators, but finality gained nothing. The finalize stage averaged 81, 89 and 90 ms, against
76, 82 and 80, and more validators applied blocks late. I did not find the cause. Matchers use about 12% more memory.

## Stress

One run each of `085d113`, on the reference deployment.

| Run | Final p50 / p99 | Worst second's p99 | Cancel ack p99 | Longest gap |
|---|--:|--:|--:|--:|
| `crash` | 532 / 2,040 | 2,163 | 215 | 1,219 |
| `bursty` | 287 / 991 | 1,188 | 590 | 285 |
| `mixed` with `outage` | 164 / 322 | 696 | 58 | 546 |
| `mixed` with `settlement-leader` | 141 / 385 | 541 | 50 | 406 |

In `crash`, the first six seconds had a p99 of 570 to 850 ms. Settlement then stopped for 1.2 s with no skipped view, and took four
seconds to drain. An earlier 30 s run, of `137d8a4`, had a p99 of 1,221 ms and a gap of 626 ms. The cause of the gap is unknown.
In `bursty`, acks alone reach 696 ms at p99, so [the matchers](matcher-capacity.md) are the limit.
