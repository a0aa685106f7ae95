# 10,000 client connections from one process

## Problem

`bench` had to spread 60,000 requests a second over 10,000 connections, with ledger transactions beside them.
Reading the code showed four obstacles. None was measured by itself, before or after its fix.

- Each SDK client decoded the validators' keys, and read and verified the ledger every 5 s.
- While any request was pending, a client probed each quiet connection every 50 ms. At 6 requests a second per
  connection, that allows up to 200,000 probes a second.
- `bench` chose the client by `account % clients`, and the SDK the matcher by `account % 12`. With 834 clients,
  only one connection in six would carry requests.
- Each transaction that became final in a new block verified that block's header by itself.

## Options and choice

- Bare connections in `bench` would be cheapest, but would have no failover or retries. Not built.
- Clients share one verifier and ledger view, and each has its own queue and connections. Chosen.
- A connection is probed once it has owed an answer for 50 ms, so detecting a silent matcher takes as long as
  before. All connections are probed once a request has waited half of `silence_timeout`. Two silent matchers in
  a row can therefore cost 200 ms more. A long stall still causes the full probe rate.
- `bench` chooses the client by `account / matchers`, and counts the connections that answered a request.
- Concurrent calls to one node wait for one verification of its header.

## Measurements

One run each, with 12 matchers and `--clients 834`, on a 32-core virtual machine that other work overloaded.
The latencies therefore say little about the system.

| Validators | Load average | Actions/s, transactions/s | Connections used | Misses | `bench` |
|--:|--:|--:|--:|---|---|
| 7 | 228 | 8,000, 1,000 | 9,981 | 494 orders refused in a 3 s stall of the order log | 1.6 cores, 0.7 GB |
| 4 | 68 | 60,000, 2,000 | 10,008 | None | 3.8 cores, 1.0 GB |
| 1,000 | 100 to 420 | 2,000, 100 | 4,972 of 10,008, for lack of active accounts | None | 0.8 core, 0.5 GB |

At 60,000/s the profile is flat, and led by the kernel's wake-ups and context switches (17%), because few requests share a
packet. 100,000 connections were not tried: the machine allows 20,000 descriptors per process.

## Probes that follow the latency

On 0.1.0, 10,032 connections raised ack p99 from 62 to 786 ms. I expected the matchers' client threads to be the limit, but at
60,000 requests a second they used 0.2 to 0.35 of a core in all. The limit was packets. Each request on its own connection takes
its own packets, and the load machine's network tunnel, which is one thread, was saturated.

The probes above made that a collapse. Once acks took over 50 ms, every request added probes, and once one took 250 ms, its client
probed all 12 matchers every 50 ms: up to 200,000 probes a second, which made acks later still.

`dbe4082` probes a connection once its answer is three times later than the client's average, between 50 and 250 ms, and idle
connections every 250 ms when a failover is likely. Detecting a silent matcher takes up to 200 ms longer, and only for a client whose
acks already take over 17 ms. Sharing liveness among a process's clients would help only the benchmark, and was not built.

With 12 eight-core matchers and 4 validators on separate machines, one load machine, 30,000 `fill-heavy` actions and 100 transactions
a second, and 834 clients, one run each of 20 s:

| Probes | Ack p50, p99 | Final p50, p99 | Transactions that timed out | Retransmitted segments |
|---|---|---|--:|--:|
| Every 50 ms | 188, 1,999 ms | 432, 2,130 ms | 59 | 333,000 |
| By latency | 42, 203 ms | 89, 236 ms | 0 | 4,600 |

The tunnel was still 78% busy, so 60,000 a second needs several load machines, and was not repeated. The run with 12 connections
at this rate was void, because two load generators ran at once.

Without a tunnel, on one idle 32-core machine with 12 matchers, 4 validators, 40,000 actions and 100 transactions a second, in three
alternating runs of 15 s in the development profile:

| Commit | Final p99, 12 connections | Final p99, 10,008 | Ratio | Ack p99, 10,008 |
|---|---|---|---|---|
| `429f9fb` | 110, 111, 109 | 130, 135, 126 | 1.19, 1.22, 1.17 | 55, 60, 53 |
| `9ddd826` | 109, 110, 112 | 123, 124, 125 | 1.13, 1.13, 1.11 | 49, 49, 53 |

One amplifier remains. The SDK verifies a transaction by subscribing to whole blocks from its height, so a client that is late
also receives the later blocks until its unsubscription arrives.

## At 60,000 actions a second on one machine

`scripts/benchmark` with 12 matchers, 16 validators and 200,000 accounts, on one otherwise idle 32-core machine, in three alternating
runs of 20 s in the release profile. Only the runs with 10,008 connections had the 100 transactions a second. No request or transaction failed.

| Connections | Ack p99 | Final p50 | Final p99 | Ratio of final p99 |
|--:|---|---|---|---|
| 12 | 144, 82, 68 | 134, 111, 102 | 232, 158, 144 | |
| 10,008 | 218, 156, 169 | 205, 158, 167 | 305, 236, 253 | 1.31, 1.49, 1.75 |

That misses the target of 1.3. The load generator shared its cores with all 28 nodes.

A second series pinned the load generator to 6 cores and the nodes to the other 26, with 4 validators. The host took cores away from
the machine in three of its six runs, so it does not decide the target.

| Connections | Final p99 | Seconds that the cores waited for the host | Matchers' client threads, cores | Generator's network threads, cores | TCP segments/s |
|--:|---|---|---|---|---|
| 12 | 139, 264, 276 | 2, 27, 80 | 0.6 to 1.1 | 0.7 to 1.0 | 29,000 to 66,000 |
| 10,008 | 171, 737, 191 | 0, 104, 3 | 2.8 to 3.2 | 3.2 to 4.0 | 180,000 to 189,000 |

The undisturbed runs give 1.23 and 1.38. The connections cost three packets a request, and so about 2 cores on the 12 matchers together
and 2.5 in the generator, on a machine where signature checks without AVX-512 IFMA already took 12. Nothing was changed for that.
