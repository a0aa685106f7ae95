# Matcher throughput and overload

## Problem

`scripts/benchmark` at 60,000 actions/s collapsed in seven of eight runs ([baseline.md](baseline.md)), and on
separate machines ack p99 was 150 to 190 ms against a target of 25.

Unless stated, a row below is **one** run of 10 to 12 s on an idle 32-core Zen 3 virtual machine, so differences
under about 15% mean nothing. "Shared" is 12 matchers and 16 validators on all cores. "Pinned" is 7 matchers on 4
cores each, and 4 validators. The load is `fill-heavy` at 60,000/s, and times are in ms.

## Why it collapsed

- **The benchmark machine has no AVX-512 IFMA**, unlike the one on which the code was written. The library's
  portable path took 30 to 46 µs per signature instead of 7: 21 of the 32 cores. Thread times showed it at once.
- **The SDK turned a small deficit into timeouts.** It queued without limit, visited every waiting request on each
  20 ms tick, and sent the oldest about 500 ms before its expiry.
- **Wrong guesses:** starved low-priority threads, and the cost of wake-ups and packets. Before the signature fix,
  short time slices, `SCHED_IDLE`, 8 ms blocks and a RAM disk each gave 43,000 to 50,000/s, against 46,000.

## Ed25519 without IFMA

The roofline is about 220 four-lane field multiplications per signature in a batch of 256, or 11 µs on a core
whose sibling is busy. `cargo bench -p bexley-crypto`, on a loaded Zen 5 machine, in µs per signature:

| Batch | 8 | 32 | 128 | 256 | 1,024 |
|---|--:|--:|--:|--:|--:|
| Library, IFMA | 11 to 17 | 8 | 7 | 8 | 5 to 7 |
| `ed25519-zebra` (the commit "Verify Ed25519 batches with ed25519-zebra", then removed) | 28 | 27 | 23 | 29 | 26 |
| Own AVX2 code | 55 | 27 | 20 | 16 | 16 |

The budget on one machine is 22 µs, so the library alternative was not enough. The own code only accepts: after a
failed batch, the library checks each signature. A dedicated doubling formula came later, and was not measured.

## Experiments

| # | Change | Shared: ack p50 / p99 | Pinned: ack p50 / p99 |
|--:|---|--:|--:|
| 1 | Start | 938 / 6,029 | 48 / 92 |
| 2 | Controlled delay in the SDK; batches leave with votes; no wait for the engine; the follower ledger on another thread | 46,000/s and 14% refused | 48 / 83 |
| 3 | 2, with 100 µs slices for I/O threads | 43,000/s | 44 / 72 |
| 4 | 2, with `SCHED_IDLE` for jobs | 47,000/s | 45 / 340 |
| 5 | 2, with AVX2 signatures and prefetching across batches | 88 / miss | 22 / 35 |
| 6 | 5, with execution at nice 0 | 84 / 1,196 | 21 / 34 |
| 7 | 6, with the slices | 99 / 369 | 19 / 35 |
| 8 | 6, with two signature threads | | 19 / 33 |
| 9 | 6, gathering signatures for 4 ms (pinned: 3) instead of 1 | 80 / 144 | 23 / 35, and 9% less CPU |
| 10 | 9, with 10 ms order log blocks | 96 / 639 | |
| 11 | 6, 7, two jobs unless a queue builds, 2 ms; acks before settlement; `bench` signs ahead; a looser window | 92 / 196 | 19 / 29 |
| 12 | 11, with 45 ms settlement blocks instead of 25 | 55 / 90 | |

Rows 2, 5 and 11 bundle changes that were not measured singly. The switches of rows 3 to 9 were in a scratch
build. Signing ahead cut `bench` from 1.9 cores to 0.8. On separate machines with 1,000 validators, row 11 took ack
p99 from 140 to 69, and left p50 at 42.

## Overload

The SDK queues a burst for up to 4 s, and then refuses what has waited 100 ms. A matcher limits its share of the
log's pipeline to its throughput times a target latency, and lets cancels pass the orders that it holds.

- **The first window hurt the busiest matcher below capacity** (the shared tails of rows 5 to 10, I believe): its
  base was the least latency ever seen. It now applies only from 2,048 actions in flight.
- **A smoothed base latency had a false equilibrium**, at 57% of capacity with a 100 ms round trip. A unit test
  found it. The base is now a period's mean.
- **One ingress check at a time made the window stop-and-wait.** Four matchers gave 171,000/s of `quote-heavy` and
  102,000/s of `fill-heavy` on 6 cores each. With batches of 256 checked in parallel, and unpinned, they carried
  200,000/s (final p99 84) and 163,000/s.

| `fill-heavy` with 1% cancels | Offered | Acked | Timeouts | Cancel ack p50 / p99 |
|---|--:|--:|--:|--:|
| 12 matchers, shared, as row 11 | 200,000/s | 89,000/s | 0 | 315 / 651 |
| 4 matchers, pinned; a cancel waits for the held order that it names | 400,000/s | 102,000/s | 0 | 58 / 465 |
| 4 matchers; it releases that order | 500,000/s | 162,000/s | 0 | 46 / 432 |
| The same, measured from 8 s instead of 5 | 500,000/s | 163,000/s | 0 | 45 / 240 |

Matchers stayed below 1.9 GiB. The cancel target of 100 ms is missed. I guessed that held orders caused the tail,
but releasing them did not remove it; its cause is unmeasured.

## Against the baseline

`scripts/benchmark fill-heavy` in full, alternately. The candidate is "Check a matcher's own requests in parallel",
before a rebase. Every audit passed.

| Commit | Seed | Actions/s | Refused | Timeouts | Ack p50 | Final p50 | Final p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| baseline | 1028790152 | 2,072 | 7,434 | 3,464,151 | miss | miss | miss |
| candidate | 3803139252 | 57,519 | 18,334 | 0 | 47 | 115 | 3,572 |
| baseline | 1129760365 | 47,833 | 30,867 | 222,684 | 786 | 971 | miss |
| candidate | 2670006592 | 58,990 | 0 | 0 | 43 | 108 | 844 |
| baseline | 3106893383 | 46,688 | 22,926 | 307,953 | 901 | 1,073 | miss |
| candidate | 4146713766 | 58,739 | 13,605 | 0 | 43 | 110 | 2,146 |

**The tail is the checkpoint on the one shared disk.** All the slowest seconds follow its start. With the data in
`/dev/shm`, one run gave 147 / 241 and no refusal, although its host was contended. Spreading the snapshots over
44 s instead of 16 (`--checkpoint-delay-ms 55000`, a 95 s run) only made the disturbance longer: 1.1% were refused.

With 1,000 validators, 50,000 accounts and 5,000/s, alternately, against `729cd87`. Every action was acked, and
every audit passed. An earlier single run of `555a908` gave 786 / 1,499.

| Baseline's seed | Final p50 / p99 | Candidate's seed | Final p50 / p99 |
|--:|--:|--:|--:|
| 2907874630 | 1,950 / 8,585 | 809129379 | 823 / 1,991 |
| 1095943068 | 2,163 / 6,357 | 1787121861 | 799 / 2,195 |
| 2132530526 | 1,606 / 6,455 | 357935438 | 807 / 2,195 |

The slowest seconds are 39 to 45 in each candidate run, probably the checkpoint again. `quote-heavy` at 60,000/s
ran twice on `729cd87`, without the baseline: 97 / 145 (seed 3600668333) and 99 / 141 (seed 1583890888), with no
refusal. Its checkpoint did not show, and I do not know why it differs so much from `fill-heavy`.

## Where an ack goes on separate machines

From consensus traces of 12 four-core matchers, whose views take 15 ms with tracing on: the leader builds for 1 ms
and syncs for 3, a hop takes about 1.5, a voter checks for 1 to 2 and syncs for 2, and the rest is the wait for the
ninth vote. So a batch takes about 12 ms to reach a proposal, 19 to become final, and 5 to execute.

## Not tried

Sending a proposal before the leader's sync; verifying BLS certificates only on the matchers that send the batch;
sending decompressed points with a batch. Storing fewer snapshots where nodes share a disk came later
([checkpoint-pacing.md](checkpoint-pacing.md#many-nodes-on-one-disk)).
