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
