# The cost of an action on a matcher

## Problem

With 8-core matchers, `fill-heavy` failed at 240,000 actions/s with the execution thread 85 to 99% busy, and 4-core
matchers ran out of cores in a burst ([matcher-capacity.md](matcher-capacity.md)). A profile of a 4-matcher cluster on one
loaded Zen 5 machine gave 14 µs per action and matcher: signatures 5.5, execution 3.7, the replica thread 2.4 and client
connections 1.2. So both the one thread and the total had to shrink.

## Roofline

A C loop over 1 GiB of huge pages on that virtual machine, in ns per random cache line:

| Dependent loads | Prefetched in groups of 4 | Of 16 | Of 64 | Independent loads |
|--:|--:|--:|--:|--:|
| 302 | 101 | 34 | 20 | 14 |

Even 4 MiB cost 132 ns, so only the L2 cache helps. By reading the code, a `fill-heavy` action touches about 30 lines,
which is 0.4 µs at best. I guessed as much again for its instructions, and aimed at 1 µs. **That guess was wrong.** Decoding
one fill, which misses no cache, took about 60 ns. On these shared cores the engine is bound by instructions and
mispredicted branches as much as by memory. They have no performance counters, so I could not count either.

## Method

`benchmarks/matching-peers` now runs the engine as a matcher does, and prints a digest of all results and of the final
snapshot (`10291ff`). The digest was the same for the first six rows below, and on the other two profiles.

Builds that ran side by side on different cores varied by 40%, and hid every gain. So the processes of a comparison **share
one core**, and report thread CPU time. Drift then affects all alike, and the three rounds agree on each ratio within 6%. The
switches between them evict the caches, so the absolute times are high. The trace has 900,000 actions at 300,000/s, 2 million
accounts and 300 markets.

## The engine

`fill-heavy`, in µs per action. Each row includes those above it.

| Change | Commit | Three rounds | Gain |
|---|---|---|--:|
| None | `10291ff` | 2.33, 2.36, 3.16 | |
| Prefetch for 48 actions at once, with one loop for each link of each chain | `ac7bdeb` | 2.01, 2.02, 2.60 | 16% |
| Append varints without `memcpy` | `f9efb30` | 1.96, 1.98, 2.61 | 1% |
| Allocate nothing for each request or receipt | `47cb11d` | 1.91, 1.95, 2.48 | 3% |
| One claimed amount for each balance, which a maker's fill leaves unchanged | `7e7359d` | 1.83, 1.87, 2.33 | 5% |
| The embedded ledger has its own lock table | `a73cb6c` | 1.70, 1.74, 2.04 | 9% |

These builds preceded a rebase over the price bands and the bounded removals. Together the changes took `quote-heavy` from
1.82 to 1.49 µs, and `crash` from 3.18 to 2.51. In a later comparison, one code generation unit (`02722b2`) and packed timers
(`31fab29`) together gained 4%; that pair also differed in the size limit of a receipt batch. Fat link-time optimization with one unit for every crate gained 8%, but took seven minutes of CPU
for this small benchmark alone, and was not kept.

- **The lock table was an accident.** From genesis, the embedded ledger is a clone of the followed one. Both therefore wrote
  every row through an overlay, for as long as the process ran. The old benchmark had no clone, and missed it.
- **Wrong guess: `memcpy`.** It had 8% of the samples, but they moved into the encoder. I believe that the cost is the mispredicted
  length of each varint.

## Signatures

One thread, with Zipf keys. Each figure is the median ratio of three pairs that shared a core.

| Change | Commit | IFMA, groups of 256; 1,792 | AVX2, the same |
|---|---|--:|--:|
| Scalars summed as integers and reduced once, 127-bit coefficients, and new window widths | `1e3e6e8`, `969315a` | 0.85; 0.80 | 0.96; 0.90 |
| Two square roots at once, in place | `8c4651a` | | 0.86; 0.79 |

A signature now takes 1.7 to 2.8 µs with IFMA in a group of 1,792, and 2.4 to 3.9 in one of 256. With AVX2 it takes 6 to 11 and
10 to 12. A job takes up to 1,792 instead of 1,024 when a queue builds; a signature cost about 7% less at 1,792 than at 896. Batch certificates would wait behind
such jobs, so they have their own thread (`8f165b8`); that was not measured by itself. A cache of decompressed keys would save about 7%
by the profile, and was not built.

## In a cluster

An idle 32-core machine **without IFMA**, with data on a RAM disk and 4 validators. `de40e84` alternated with the first
table's changes and `1e3e6e8`. The runs lasted 7 to 15 s, spanned no checkpoint, and were not audited. The host delayed the third pair.

| Matchers | Load | Measure | Before | After |
|---|---|---|---|---|
| 4, on 6 cores each | `fill-heavy`, 300,000/s | Refused | 166,120; 85,950; 19,971 | 0; 0; 152,944 |
| | | Final p99, ms | Three misses | 252; 250; miss |
| | | Execution, µs | 3.20, 2.90, 3.01 | 2.22, 2.22, 2.68 |
| | `quote-heavy`, 450,000/s | Refused | 839,206; 706,141; 956,183 | 483,106; 632,469; 688,778 |
| | | Execution, µs | 1.63, 1.55, 1.74 | 1.28, 1.39, 1.43 |
| 6, on 4 cores each | `bursty` | Final p99, ms | 627, 590, 578 | 514, 504, 492 |
| | | Cancel ack p99, ms | 469, 369, 375 | 315, 270, 332 |

Signatures took 12 to 14 µs there, so they filled the cores, and execution did not.

| Resource | Cost of an action | Limit |
|---|--:|--:|
| Execution thread, `fill-heavy`; `quote-heavy` | 2.2; 1.4 µs | 450,000; 700,000/s |
| Replica thread, with a quarter of the clients | 1.6 to 1.9 µs | 550,000/s |
| All threads, with AVX2 signatures: 8 cores; 4 cores | 17 µs | 470,000; 235,000/s |
| The same with IFMA, estimated from a signature at 3 µs | 8 µs | 1,000,000; 500,000/s |

## Not built

- **Settlement on another thread.** It is 18% of the execution thread for `fill-heavy`, and 1% for `quote-heavy`. The next block's
  orders read its result, so only its computation could move. The writes, about half of it, would stay. Receipt encoding and
  hashing are 5%. Neither move would save any CPU in total.
- **Sharding.** One thread now carries the required rates with a margin. It is still the first limit for `fill-heavy` at 500,000/s
  on 8 cores with IFMA.
- **Receipt shares with the finalize vote.** It gained 4 ms of about 196 ([order-path-latency.md](order-path-latency.md)), and needs a
  second kind of stored proof. Signing a share early and holding it would save only the signature's time.

## Memory

An idle matcher's 1.7 GiB was about 0.7 of state and 1 GiB mapped ahead of its growth. The lock table now exists from the start, timers take
32 MB less, and the mapped headroom is 640 MiB (`f84301e`). After 10 s at 100,000/s, the peak was 1,522, 1,496 and 1,588 MiB, against 1,847,
1,829 and 1,943 at `90ccad6`. A longer run outgrows the headroom sooner, and was not compared.

## Details moved from the manual

[`docs/replica.md`](../docs/replica.md) gives the model. These are the details at the time of the move.

### Inside a replica

This page is for contributors, and follows [Architecture](../docs/architecture.md). A replica is a node's logic without I/O. It takes inputs (frames, traders' requests, queries, completed syncs and jobs)
and returns outputs (frames, writes, jobs, events). A *job* is a function that the node runs on another
thread. The replica's own thread decodes and routes messages, apart from request batches of 8 KiB or more, runs consensus, signs votes and receipt
batches, and admits orders. Three kinds of signature check also run on that thread: consensus messages in a small
committee, groups of up to 64 of its own clients' requests, and one batch certificate per settlement proposal.

### Executors

Each chain's state, the ledger or the matching engine, belongs to an *executor*. The replica queues
commands, and the executor runs them in order on its own thread. After each, it publishes an immutable
*view*: a small summary that the replica reads without waiting.

| | Settlement chain | Order log |
|---|---|---|
| The executor owns | The ledger, and the transactions that wait for a block | The matching engine |
| Commands | Execute a branch speculatively, reverting any other; build a block; finalize a block | Execute a block's requests, speculatively or finally; apply the settlement blocks that it embeds |
| The view holds | The ledger without its accounts, both finalized and after the newest block | The log position, and the rule for admitting requests |
| Requests | Account reads; checks of new transactions; pre-execution of one batch | Order, book and account reads; checks of requests that the views do not admit |

Here a *request* is not a trader's, but any work of the replica that needs more than the view. It runs when no command is queued, so it sees every
block committed before it, and a block waits for at most one request. Status, ledger, header and balance
proof queries do not go through an executor. To admit orders, a matcher keeps a copy of the accounts'
keys, which each settlement block updates.

A matcher *speculates* on the committed block's child once it has voted for it: the engine executes the
child's requests with an undo log, and keeps the results until the child is final. If another block
becomes final, the engine reverts first. Requests see only final state. They wait up to 25 ms for the
outcome, and then the engine reverts for them.

Up to four committed blocks may await execution; beyond that the node stops voting until its executor
catches up. Only a validator's start and the installation of a snapshot run commands on the replica's thread. A starting
matcher replays both chains at once, each on its executor's thread. The node answers `syncing` meanwhile.
