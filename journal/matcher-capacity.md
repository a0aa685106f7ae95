# The matchers' capacity, bursts and restarts

## Problem

At `a800f50`, the matchers carried 200,000 actions/s of `quote-heavy` or 120,000 of `fill-heavy` with most of their cores
idle, and a burst took a second to drain. The aims were twice that capacity at a final p99 of 500 ms, the same p99 for
`bursty`, a restart within 10 s, and a cancel ack p99 of 150 ms under overload. **None of the four is met.** `crash` no
longer causes refusals with 250 validators.

Each row below is **one** audited run of a release build on AMD Zen 5 virtual machines, with 2 million accounts and 300
markets, for 15 to 30 s after warm-up. Their hosts took 0 to 20% of a matcher's processor time, at times over 50%, and
other changes landed between the rows. So differences under 15% mean nothing. Times are in ms.

## Capacity

12 matchers with 8 cores, 4 validators, and one load machine with 8 cores. Any refusal is a miss.

| # | `quote-heavy` at 400,000/s, 8 million actions | Refused | Ack p50 | A matcher's cores |
|--:|---|--:|--:|--:|
| 1 | The SDK's cheaper timer and larger window (`f5f99e8`) | 846,660 | 330 | 4.0 |
| 2 | 1, with a queueing target of 100 ms instead of 25 | 140,825 | 167 | 4.5 |
| 3 | 2, with signature jobs of 1,024 instead of 256 | 231,259 | 156 | 4.0 |
| 4 | 2, with [own IFMA code](ed25519-ifma.md) (`fbc3dde`) | 94,751 | 169 | 3.3 |
| 5 | 4, with coalesced writes, and the faster of two matchers for each account | 18,252 | 95 | 3.5 |
| 6 | Coalesced writes, the larger jobs, and 100 ms but 25 in a sustained overload (`234635e`, `6f4542f`) | 393,618 | 135 | 3.5 |
| 7 | 6, with [steering](client-steering.md) (`137d8a4`); the load machine lost 28% of its time | 389,507 | 289 | 3.2 |
| 8 | 7, with 100 ms at all times (`ac9b498`, reverted) | 428,379 | 340 | |

Rows 2 to 5 were scratch builds, with the constants in environment variables. In row 5, an account without a pending
request left its home matcher for a second, fixed one whose acks were faster by a quarter and 10 ms. I dropped that for
steering without comparing them, and did not reach its result again. Steering moves no account to a link with 1,024
unanswered requests, which may be why. Rows 6 to 8 also include [speculation](order-path-latency.md).

| `137d8a4` | Refused | Ack p50 / p99 | Final p50 / p99 |
|---|--:|--:|--:|
| `quote-heavy`, 320,000/s | 0 | 46 / 182 | 92 / 473 |
| `fill-heavy`, 180,000/s | 0 | 43 / 360 | 87 / 403 |
| `fill-heavy`, 240,000/s | 63,914 | 338 / miss | 418 / miss |

What limited it, in the order in which I met the limits:

- **The admission window.** It is the throughput times a target latency, so it fell to its minimum whenever the log took
  25 ms longer than a calm one. Large blocks do: a view takes 22 ms at 300,000/s. Matchers refused orders with a third of
  their cores idle. The window now also exceeds that product by 512, so it shrinks gradually.
- **The SDK's timer.** Every 20 ms it visited each pending request three times, which was about 40% of the SDK's time.
- **The busiest matcher.** With a 10% account it originates 17% of the requests, and never sent more than about 100 MB/s.
- **Packets.** At 400,000/s on 72 connections, the load machine's network thread was 83 to 92% busy. With writes
  coalesced for 1 ms while acks take over 50 ms, it was 73%.
- **Execution.** `fill-heavy` keeps that thread 85 to 99% busy on most matchers at 240,000/s.

### Roofline

| Resource, for one action | Cost | Limit |
|---|--:|--:|
| Signature, on any of 6 threads | 4 µs | 1,500,000/s |
| Network and disk: 150 bytes in and out, and written twice | | About 650,000/s at 100 MB/s, if origins are even |
| Replica thread | 1.4 µs | 700,000/s |
| Execution thread, `quote-heavy` | 1.6 to 2.3 µs | 430,000 to 620,000/s |
| Execution thread, `fill-heavy` | 2.8 to 4 µs | 250,000 to 350,000/s |
| The SDK and `bench`, on the load machine | 11 µs | About 500,000/s |

The slower matchers decide, because their clients wait for them. So one execution thread is the limit, and neither
signatures nor the network. Its profile is flat, and mostly cache misses. Applying settlement blocks is about a sixth of it
for `fill-heavy`; that and receipt encoding are still on that thread. Sharding is the next step, and was not tried.

| Engine alone, on six machines; medians of nine alternating runs, in µs per action | `crash` | `fill-heavy` |
|---|--:|--:|
| Prefetching an order's first maker | 2.76 | 3.12 |
| Prefetching up to 16 (`137d8a4`); faster in 14 of the 18 pairs | 2.35 | 2.78 |

Larger groups and longer distances in the other prefetch stages changed nothing beyond the noise.

The replica thread still checks groups of up to 64 of its own clients' signatures, because a batch that misses its vote's
write waits for the next view.

## Bursts and a crash

12 matchers with 4 cores, and 250 validators, 8 on each 2-core machine. No row had a refusal.

| `bursty` | Ack p50 / p99 | Cancel ack p99 | Final p99 |
|---|--:|--:|--:|
| `f5cbdba` | 178 / 872 | 868 | 1,020 |
| Row 1, a 70 ms target, and three SDK clients instead of one | 186 / 831 | 852 | 963 |
| And the IFMA code | 122 / 893 | 958 | 1,008 |
| And row 5's changes, with eight clients; other bursts from here on | 99 / 705 | 737 | 836 |
| `137d8a4` | 111 / 709 | 631 | 958 |

I had suspected the SDK's limit in flight, but raising it gained nothing. A burst of up to 205,000 actions arrives in 0.2
to 0.8 s. Sampled by 100 ms, the matchers were 70 to 95% busy during one, and drained roughly 250,000/s; a p99 of 500 ms
needs about 400,000/s. Cancels are 35% of the actions, and I believe that most name an order that still waits, so
priority cannot help them. Their p99 is worse than the 247 ms reported for `a800f50`, which was on another generator's
traffic. `bench` now sizes its client pool by a trace's busiest 100 ms, because one SDK client's task carries about
150,000/s.

`crash` at `137d8a4` had no refusal, an ack p99 of 229 and a final p99 of 504. Development builds before the window's
change refused 82,000 to 153,000 actions; they also check signatures more slowly.

## Overload

`fill-heavy` with 5% cancels. One load machine cannot offer three times the capacity.

| | Offered | Acked | Cancel ack p50 / p99 | A matcher's memory |
|---|--:|--:|--:|--:|
| Before `234635e`; two matchers lost half of their time | 600,000/s | 136,000/s | 2,146 / 9,175 | 1.9 GiB |
| The SDK ends refused orders after 100 ms | 480,000/s | 197,000/s | 848 / miss | 2.1 GiB |

Before, the SDK kept each refused order for four attempts and 4 s, and scanning them saturated the load machine. After,
that machine was still 87% busy, the log took 153 ms on average, and the slower matchers fell behind until they answered
`Syncing`. I did not separate these causes. The window's base latency may rise during the overload, which would defeat
its shorter target.

## A restart

`fill-heavy` at 60,000/s. A matcher is killed 20 s after its snapshot, and restarted 10 s later.

| Seconds | Load and replay | Catch-up | Votes again |
|---|--:|--:|--:|
| Before, two runs | 11.6; 12.6 | 15; 17 | 27.1; 29.8 |
| The heap mapped by four threads (`052fb73`), and the next history fetched during execution (`2ef4b7e`) | 10.0 | 15 | 25.4 |

Page faults were 40% of the load. The executor was 50% busy during catch-up before, and up to 97% after, but 25 to 35% in
some seconds, probably when one of two slow peers served it. Execution sets the floor: 30 s of this load take 6 s, and
the log grows meanwhile, so about 10 s is the least. A snapshot can be 80 s old, which makes it about 25 s. Going below
needs more frequent snapshots, or votes before execution, which the rule that a node catches up first forbids. A wiped
matcher was not measured.
