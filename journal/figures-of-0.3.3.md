# The figures of release 0.3.3, with their comparisons

This was the manual's page on performance. It compares each figure with release 0.1.0 and with that time's targets, which the manual no longer does.

Bold figures miss their target. A figure marked ‡ is that of release 0.1.0, and has not been measured again. Other figures
from separate machines are those of commit `085d113`, unless they name another. The later changes to [matching](execution-thread.md) and to
[validators](validator-cost-per-block.md) have been measured on one machine only. The journal lists
the runs of [that commit](runs-against-0.1.0.md) and of [0.1.0](release-0.1.0-runs.md).

1. [Method](#method)
2. [Steady load](#steady-load)
3. [Under stress](#under-stress)
4. [Interfaces](#interfaces)
5. [Components](#components)

## Method

`bexley bench` sends each action at its scheduled time, whether or not earlier ones have been answered. Every action has
its own signature, and encryption, disk syncs and all signature checks are on. Latency starts at the scheduled time:

| Latency | Ends when |
|---|---|
| Ack | The client has the matchers' result. |
| Final | The client has also verified the settlement block with the order's last fill. |

In the `fill-heavy` profile nearly every order causes a fill. In `quote-heavy`, most orders rest or are cancelled.
[Benchmarking](../docs/benchmarking.md) defines the profiles and each reported field.

Unless a section names other hardware, a figure is from this *reference deployment*:

| Role | Machines |
|---|---|
| 12 matchers | One 4-core virtual machine each |
| 993 validators | 125 two-core virtual machines, up to 8 each |
| 7 archive validators | One single-core virtual machine each |
| `bench` | One 8-core virtual machine |

All are AMD EPYC guests on shared hosts, 2 ms apart. Their traffic crosses a user-space tunnel that uses their
own cores, and a busy machine is paused for part of each 100 ms. Processor speed differs by up to a factor of 2 between
them. The ledger has 2,000,000 accounts and 300 markets. Each run has a new seed and 5 s of warm-up, and spans a checkpoint.

The *matcher deployment* has 12 matchers with 8 cores each, and 4 validators on one further machine.

These machines drift by 30% within minutes. So a ratio to 0.1.0 compares the medians of three runs each, which alternate on
the same machines and traces.

[`scripts/stress-test`](../docs/benchmarking.md#stress-tests-on-several-machines) automates a run. To repeat one by hand, list
your machines in a [hosts file](../docs/clusters.md#several-machines) and run these commands. After the
second, copy `net` to each machine and run `bexley cluster start --directory net --host NAME` there.

```sh
bexley workload generate --profile fill-heavy --seed 31 --rate 60100 --seconds 65 \
  --accounts 2000000 --markets 300 --output trace.csv
bexley cluster init --directory net --validators 1000 --accounts 2000000 --markets 300 \
  --gateways 0 --hosts hosts.txt --trace trace.csv
bexley cluster start --directory net
bexley bench --directory net --trace trace.csv --warmup-seconds 5
bexley audit --directory net
```

## Steady load

### Latency

At 60,000 actions/s, no action was refused or timed out. Each cell is the median and range of three runs of 60 s, in ms.

| Load | Deployment | Measure | Current | 0.1.0 | Ratio | Target ratio |
|---|---|---|--:|--:|--:|--:|
| `fill-heavy` | Reference | Final p50 | 196 (187 to 199) | 196 (189 to 199) | **1.00** | 0.8 |
| | | Final p99 | 406 (336 to 438) | 369 (336 to 471) | **1.10** | 0.75 |
| | | Ack p50 | 31 (30 to 31) | 44 (42 to 45) | 0.70 | |
| | | Ack p99 | 57 (54 to 62) | 105 (83 to 193) | 0.54 | |
| `quote-heavy` | Matcher | Ack p50 | 21 (20 to 24) | 31 (31 to 37) | 0.67 | 0.75 |
| | | Ack p99 | 37 (37 to 52) | 100 (69 to 142) | 0.37 | 0.8 |
| | | Final p99 | 80 (77 to 89) | 117 (93 to 147) | 0.68 | |

Acks are faster than in 0.1.0, but finality with 1,000 validators is not. The mean duration of each
[stage](../docs/architecture.md#the-path-of-an-order) in one `fill-heavy` run, in ms:

| Ingress | Order log, with matching | Certify | Wait for a proposal | Finalize | Batch interval, transit and client verification |
|--:|--:|--:|--:|--:|--:|
| 7 | 24 | 9 | 47 | 81 | The remainder |

| Other conditions, one run each | Final p50 | Final p99 | Target p99 |
|---|--:|--:|--:|
| 15 minutes of `fill-heavy`, over about twice as many balances ‡ | 218 | **672** | 400 |
| 250 validators in three regions, at round trips of 30, 70 and 100 ms, with the matchers in one ‡ | 594 | **930** | 744 |
| 10,032 connections and 100 ledger transactions/s ‡ | 270 | **975** | 1.3 times that of 12 connections |

### Resources

| At 60,000 actions/s of `fill-heavy` | Target | Measured |
|---|--:|---|
| Validator CPU | 0.1 core | **0.11 to 0.12**, and 0.15 at most |
| Validator download; upload | 3 MB/s | 1.1; 1.0, and 1.8 at most |
| Validator memory, one minute | 512 MiB | About 425, and 441 at most |
| Validator memory, 15 minutes ‡ | 512 MiB | **604**, and 656 at most |
| Matcher memory | | About 2.0 GiB |
| Disk of a validator; of a matcher (not archives) ‡ | | About 0.5 GB; 1.6 GB |
| From a proposal until the slowest validator has applied it, p99 | 500 ms | 250 ms at the median validator, but **48 to 65 validators exceed the target, and the slowest takes 1.6 to 4 s**. |

A validator's CPU goes to three pairings per block (40%), execution (18%), signing (7%), and sockets, hashing and
disk ‡. [The journal](latency-under-load.md) has the profile and each experiment.

### Capacity

The highest rate with no refusal and a final p99 within 500 ms, on the matcher deployment. Each figure is one run of 25 to 30 s.
The matchers' [single execution thread](matcher-capacity.md) is the limit.

| Profile | Target | Passes | Fails |
|---|--:|--:|---|
| `quote-heavy` | 400,000/s | **320,000/s** | 400,000/s, with 5% refused |
| `fill-heavy` | 240,000/s | **180,000/s** | 240,000/s, with 1.3% refused |

### One machine

`scripts/benchmark` runs every node on one otherwise idle 32-core AMD EPYC (Zen 3) virtual machine with one disk. There
are 12 matchers, and each figure is one run, in ms. The second row is of `89c85c08`, on an EPYC whose generation was not recorded. `58cf1de`, run
before each, had a p99 of 172, 346 and 561.

| Validators | Accounts | Load | Final p50 | Final p99 | Target p99 |
|--:|--:|---|--:|--:|--:|
| 16 | 2,000,000 | 60,000/s `quote-heavy` ‡ | 97, 99 | 145, 141 | 200 |
| 16 | 2,000,000 | 60,000/s `fill-heavy` | 129, 106, 105 | **500**, **285**, **272** | 200 |
| 1,000 | 50,000 | 5,000/s `fill-heavy` ‡ | 823, 799, 807 | 1,991, **2,195**, **2,195** | 2,000 |

At 60,000/s, the slowest `fill-heavy` orders are those during the checkpoint, when the nodes write snapshots to one disk.
That row has [staggered snapshots](../docs/clusters.md#sizing). In the `quote-heavy` row, every node stored each one.

A gateway on the matchers' machine and disk raises the final p99 to **618 to 975 ms**, with 4 validators. It uses 2.2 cores, and its order history has no gap.
One process that offers 20,000 transfers/s to 4 matchers and 4 validators completes 13,400 to 15,900 a second, and none of its orders fails.
[The journal](cost-of-rules-version-4.md) has the commands and each run.

## Under stress

### Bursts and overload

Each row is one run. The first two had no refusal.

| Load | Target | Measured |
|---|---|---|
| `crash` | Final p99 of 800 ms | **2,040 ms**, with one gap of 1.2 s between final fills. With 250 validators, 504 ms. |
| `bursty` | Final p99 of 500 ms; cancel ack p99 of 100 ms | **991 ms; 590 ms** |
| 480,000/s offered to the matcher deployment | Cancel ack p99 of 150 ms | **Over 1% of the cancels missed**, and p50 was 848 ms. 197,000/s were acked, and a matcher used 2.1 GiB. |

These ran on one 32-core machine without IFMA: release builds, 4 matchers pinned by `scripts/pin-cluster`, 4 validators, 2 million accounts and 300 markets.
"After" is `391d718`, and "before" lacks its [changes to the queues](cancels-under-overload.md). Each is one run of 15 to 25 s, without an audit. Both cancel targets are missed.

| Load | Before | After |
|---|---|---|
| `fill-heavy` with 5% cancels at 240,000/s; 2 cores per matcher; from the tenth second | 87,000/s acked. Cancel ack p50 410 ms; 2,752 missed. | 108,000/s acked. Cancel ack p50 130 ms, **p99 285 ms**; none missed. 1.6 GiB per matcher. |
| `bursty`; 4 cores per matcher | | Cancel ack p99 **289 ms**; final p99 **565 ms**; no refusal |
| `fill-heavy` at 150,000/s; 4 cores per matcher, 90% busy | No refusal; ack p99 81 ms | No refusal; ack p99 118 ms |

### Faults

These ran at 60,000 actions/s, once each.

| Fault | Target | Measured |
|---|---|---|
| 296 validators silent for 18 s, and 3 matchers killed | Final p99 of 1 s in the worst second | 696 ms |
| Settlement leader killed or paused, five times | No gap in final fills above 700 ms | 406 ms at most |
| Order log leader killed or paused, five times, with 250 validators | The same | At most 248 ms |
| A matcher restarts, on the matcher deployment | It votes within 10 s | **25 s** |
| A rotation's backlog of 202,000 receipts, with 250 validators | It settles within 5 s | **11.6 and 12.5 s** in two runs, which also left 9% and 4% of the orders without an ack |
| That rotation's pause in trading ‡ | 1 s | 473 ms |
| A validator restarts on an empty disk ‡ | It votes within 60 s | 20, 24 and 27 s |

### Failure scenarios

These are the [scenarios](../docs/scenarios.md) at `--size full` ‡. The target for `bad-receipts` and `refund` is a rise in final p99 of at
most 20%; neither was measured with 1,000 validators.

They ran on one 32-core AMD EPYC virtual machine that other work also loaded, with `TMPDIR` on a RAM disk.

| Scenario | Runs | Result |
|---|--:|---|
| `rotation` | 1 | 203,656 receipts unsettled at the seal. Trading paused for 142 ms, and the backlog settled in 4.7 s. |
| `forced-rotation` | 1 | 2,763 acked fills were void. |
| `bad-receipts` | 3 | Final p99 rose by 8 to 16%. A validator made 1.2 matcher certificate checks per block and used 0.27 cores; one check per receipt would take 5.7. |
| `replay` | 1 | No batch settled twice. |
| `refund` | 1 | Final p99 was 125 ms during 2,000,000 refunds, and 118 to 147 ms around them. |

`rotate-validators` replaced 30% of the validators twice in each run below, with 12 matchers and all nodes on one idle 32-core machine. The
target is no gap above 1 s between final fills at 1,000 validators and peak load. **One machine cannot show that**: there, 1,000 validators miss it without any change.

| Validators | Fills per second | Longest gap without a change | During each change | From proposal to the new set |
|--:|--:|--:|--:|--:|
| 100 | 20,000 | 341 ms | 359, 269 ms | 2.2 s |
| 250 | 5,000 | 254 ms | 439, 304 ms | 5 s |
| 1,000 | 1,000 | **1,395 ms** | **1,855, 2,525 ms** | 41 s |

### Floods

The target for [`flood`](../docs/scenarios.md#flood) is no refusal of an honest request, and an ack p99 of at most 1.5 times calm. **No honest call
failed or was refused in any flood. `colluding-orders` misses the latency target, and two more floods miss it narrowly where matchers have only 2 cores.**

In one run with an 8-core machine for each of 12 matchers (`f7d8f97`), 14 of the floods stayed between 0.9 and 1.4 times a calm p99 of 32 ms. The other five ran again
on one 32-core machine with `--size full --validators 4 --pin-nodes`. Each cell is one run: times calm, directly and through the gateway.

| Flood | 4 matchers with 6 cores each; calm p99 13 ms | 12 matchers with 2 cores each; calm p99 38 ms |
|---|--:|--:|
| `idle-iocs` | 1.15; 1.07 | 1.11; 1.05 |
| `account-views` | 1.21; 1.16 | 1.32; 1.25 |
| `invalid-signatures` | 1.08; 1.08 | **1.60; 1.64** |
| `mass-cancels` | 1.48; 1.39 | **1.60**; 1.44 |
| `colluding-orders` | **1.84; 1.52** | **3.71; 3.47** |

The first two rows are of `b6f5e08`. In the others, the left column is of `391d718`, beside other work, and the right one is a release build of nearly the same code, on a
busy host. The rest used the development profile. `account-views` reached 13 times calm when the flood shared the honest client's network link.
[The journal](flood-latency.md) has the causes, and the earlier runs.

## Interfaces

### Order entry

`scripts/interface-benchmark` times the ack of one request through each interface, beside 20,000 other actions a second on 4 matchers.
Each cell is p50, as the median of three runs on one 32-core machine.
[The journal](interface-latency.md) has the method.

| Orders | Rust SDK | REST | WebSocket | Python, REST | Python, WebSocket | Adapter, one call per order |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 8.6 ms | 8.5 ms | 8.5 ms | 9.2 ms | 9.4 ms | 10.5 ms |
| 256 | 8.0 ms | 9.8 ms | 10.3 ms | 16.0 ms | 16.7 ms | 68 ms |

About 30 ms of the adapter's 256 orders are the time that the benchmark's Python client needs for 256 HTTP calls.

### Gateway

These figures and the SDK's are those of 0.1.0 ‡.

`scripts/gateway-benchmark` measures the WebSocket feeds: 10,000 clients at 60,000 fills a second, on one 32-core virtual
machine that also runs the cluster and the clients. The gateway uses 6 cores, and its index grows by about 25 GB an hour.

| Feed | Books | Orders | Certified fills | Settled fills |
|---|--:|--:|--:|--:|
| Lag from the order log block's timestamp, p99 | 69 ms | 21 ms | 28 ms | 64 ms |

`cargo run --release -p bexley-gateway --example query_load` measures REST reads, and needs 6 GB. With 50 million indexed
fills, each of nine queries takes 0.2 to 1.5 ms at p50 and 0.4 to 3.9 ms at p99.

[The journal](gateway-index.md) has every run, including one on a contended host whose feed lag missed the
target of 200 ms.

### Rust SDK

One client submits 400,000 pre-signed requests a second with 1.6 to 2.2 cores, and 60,000 with 0.5
core, including TLS. This is against four mock matchers on a shared 32-core AMD EPYC virtual machine:
`cargo bench -p bexley-client --bench submission`. Signing adds about 8 µs per request.

## Components

All figures in this section, except the matching engine's, are those of 0.1.0 ‡.

### Matching engine

One core of a shared AMD EPYC virtual machine, 2,000,000 accounts, 300 markets, in million actions per
second of thread CPU time, over three runs. The engine's figure includes funds, the retry record, receipts, the undo log and the embedded
ledger, but no signature check. The benchmark checks that all three columns produce the same fills.

| Profile | `orderbook-rs` 0.15.3 | Books alone | Whole engine |
|---|--:|--:|--:|
| `fill-heavy` | 0.22 to 0.24 | 3.8 to 4.1 | 0.52 to 0.72 |
| `quote-heavy` | 0.049 to 0.053 | 1.9 to 2.6 | 0.91 to 1.21 |

```sh
cd benchmarks/matching-peers
MIMALLOC_PURGE_DELAY=-1 cargo run --release -- --profile fill-heavy --seed 11 --rate 400000 --seconds 3 \
    --accounts 2000000 --markets 300 --output /tmp/trace.csv --prefault-mib 2500
```

The `quote-heavy` row uses `--seed 12 --seconds 2`. [The journal](execution-thread.md) has the cost of each part.

### Ledger

Three runs each, on one core of a shared 32-core AMD EPYC virtual machine, with huge pages.

```sh
export MIMALLOC_PURGE_DELAY=-1   # as in a node
cargo run --release -p bexley-ledger --example settlement -- --seed 1
cargo run --release -p bexley-ledger --example replay_record
```

`settlement` starts with 2 million accounts and 6 million balances, each with both an available and a
locked amount. Accounts and markets are Zipf-distributed, and buyers gain new balances throughout. The
cost per fill includes decoding, the undo log and `state_digest`. It excludes signatures and the check
of a batch's Merkle root.

| Measure | Result |
|---|--:|
| Apply a fill, median block | 0.21 to 0.22 µs |
| The same, slowest block | 0.8 to 1.0 µs |
| The same, with one fill per receipt | 0.27 to 0.34 µs |
| The same, in the first second of a snapshot | 0.4 to 0.6 µs |
| Clone | Under 0.1 ms |
| Encode and hash a snapshot of 240 MiB | 0.15 to 0.24 s |
| Restore from cached files, with the owner index | 0.5 to 1.3 s |
| The block in which 2 million locks expire | 0.1 ms or less |
| Memory added by 1.8 million fills | 9 MiB |
| Memory added by a snapshot that takes 2 s under load; that stalls for 20 s | 10 to 12 MiB; 34 to 36 MiB more |

The example's total memory includes its genesis builder. A validator with 2 million accounts starts at
348 MiB, and peaked at 408 to 449 MiB in two minutes of trading with two checkpoints and a state sync.

| Replay record, 300 markets | First 100 million IDs | Last 100 million of 10 billion |
|---|--:|--:|
| Size | 2,452 bytes | 2,452 bytes |
| Accept a new ID | 1.3 to 2.1 ns | 1.4 to 1.8 ns |
| Refuse a consumed ID | 0.7 to 1.2 ns | 0.8 to 1.0 ns |

### Consensus

`cargo run --release -p bexley-consensus --example view_cost` measures CPU time per member, with real
signatures and without sockets or disk. The figures are the range of three runs at `opt-level = 2`
(without `--release`) on a shared AMD EPYC virtual machine.

| Committee | CPU per view | Pairings per view | Messages sent per view |
|---|--:|--:|--:|
| 12 matchers | 0.39 to 0.51 ms | 0 | 23 |
| 16 validators | 2.5 to 3.7 ms | 2 | 31 |

`cargo run --release --manifest-path benchmarks/consensus-peers/Cargo.toml` runs this core and
`commonware-consensus` 2026.10.0 in turn. All validators share one process, one Tokio runtime and the same
in-memory queues of encoded frames. They sign and verify for real, sync a vote log on a RAM disk, and
finalize empty blocks without faults. The result is the process's CPU time per validator and block, so it
includes leaders and relays, and excludes sockets and encryption.

The commonware column is its fastest signature scheme that needs no trusted setup. The ranges cover three alternating runs on
AMD EPYC virtual machines: a busy one for 100 and 250 validators and threshold BLS, and three idle ones for 1,000.

| Validators | Bexley | commonware | Ratio of medians | commonware, threshold BLS | Frames sent: Bexley, commonware |
|--:|--:|--:|--:|--:|--:|
| 100 | 2.2 to 3.0 ms | 4.6 ms (Ed25519) | 1.7 | 5.8 to 6.6 ms | 5.3, 396 |
| 250 | 2.5 to 3.3 ms | 7.6 to 8.5 ms (BLS) | 3.0 | 8.4 to 8.8 ms | 5.2, 996 |
| 1,000 | 3.4 to 3.8 ms | 17.2 to 23.4 ms (BLS) | 5.6 | 16.2 ms (one run) | 5.0, 3,996 |

### Disk

```sh
cargo run --release -p bexley-storage --example sync_benchmark -- DIRECTORY
```

On a busy 32-core virtual machine with a shared ext4 disk, a 4 KiB commit takes 0.36 to 0.48 ms at p50 and 1 to
8 ms at p99. Beside continuous snapshot writes, p99 is 9 to 12 ms.

### History

These are from a development build on a busy 32-core virtual machine, with `fill-heavy` at 30,000 actions a second. Each archive's
`history_moved_bytes_total` and `history_stored_bytes_total` give its own ratio.

| Item | Result |
|---|---|
| Compression of the order log; of settlement blocks; of a checkpoint | 1.53; 1.55; 2.6 |
| CPU time to move 100 MB of the order log | 1.4 s |
| `audit` of 2.7 million fills in 25,608 blocks, on 8 threads of a loaded machine; with `--rematch` | 19 s; 47 s |
| Rebuilding a gateway's index of 1.6 million fills | 7 to 10 s |

At 60,000 fills a second, an order log archive therefore stores about 0.6 TB a day. [The journal](history-store.md) has the runs.

### Cluster start

Measured on a shared 32-core machine, with 12 matchers, 300 markets and no load:

| Validators, accounts | `init` | `start` | `status` | Heap of a validator, a matcher |
|---|--:|--:|--:|--:|
| 16, 2,000,000 | 3 to 4.4 s | 3 s | | 350 MiB, 1,460 MiB |
| 1,000, 50,000 | 2 s | 8 to 14 s | 0.2 s | 15 MiB, 62 MiB |

### Test tools

On one core, a typical [simulator](../docs/simulator.md) seed takes about 0.1 s, and a seed with 1,000 validators one to two minutes.
Beside 60,000 actions/s, a minute of the [fault test's recorder](../docs/failure-testing.md#recording-another-cluster) takes 270 MB of
history, 700 MB of memory and 80 s of CPU.
