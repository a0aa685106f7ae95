# The cost of each interface

## Problem

On 0.1.0, an ack through a gateway took 4 to 13 ms longer at p50 than through the SDK, and a gateway took orders only over HTTP.
Concurrent HTTP calls arrive in any order, so a client that needed its order kept could send one request per round trip.

## Method

`scripts/interface-benchmark` sends the same request through each interface in turn, with a random pause, beside 20,000 other
actions a second on 4 matchers. A time includes building and signing the request and decoding its ack. The first three rows run in one
process and the others later in another, so compare rows within each group.

The table has p50 in ms, for three alternating runs of 60 requests per row, in the development profile, on an otherwise idle 32-core
AMD EPYC virtual machine. "Before" is `429f9fb`, which already has the WebSocket, and "after" is `9ddd826`.

| Interface | 1 order, before | 1 order, after | 256 orders, before | 256 orders, after |
|---|---|---|---|---|
| Rust SDK | 11.4, 10.6, 10.2 | 10.3, 11.4, 11.2 | 11.2, 11.4, 10.9 | 11.2, 12.3, 11.4 |
| REST | 12.4, 11.6, 10.9 | 10.6, 11.9, 11.6 | 12.8, 12.8, 12.3 | 12.7, 14.2, 12.8 |
| WebSocket | 11.8, 10.5, 11.4 | 10.4, 11.7, 11.3 | 12.1, 12.6, 12.1 | 12.8, 14.4, 12.8 |
| Python, REST | 12.3, 12.6, 12.4 | 12.1, 13.4, 13.0 | 40.2, 39.1, 40.6 | 19.8, 20.1, 20.4 |
| Python, WebSocket | 11.9, 12.0, 11.1 | 12.2, 13.9, 13.2 | 40.3, 41.6, 39.6 | 19.7, 20.1, 20.4 |
| Adapter, one call per order | 13.3, 13.3, 13.0 | 13.5, 15.1, 14.2 | 170, 169, 175 | 101, 104, 107 |

The gateway adds at most 1.2 ms to one order here, and about 1.5 ms to 256. The 4 to 13 ms did not reproduce, so nothing was
changed for it. Those runs may have included a new connection per call, a network hop or a busy gateway; this one has none of them, and
0.1.0 was not run. The WebSocket's gain is order and pipelining, not the time of one ack.

## Each change by itself

The worst gaps were the adapter's and Python's batches. The adapter's figures are for 256 orders, in three runs on a machine that
other work overloaded.

| Change | Commit | Before | After |
|---|---|---|---|
| Python builds one encoder and one JSON converter per schema, instead of inspecting the annotations for each value | `39046ac` | Encoding 256 orders: 6.0, 3.5, 4.1 ms. Decoding their ack: 6.0, 3.5, 5.6 | 0.53, 0.53, 0.89 ms; 0.55, 0.57, 0.93 |
| Concurrent adapter orders share a disk sync | `bcb25e7` | 581, 641, 198 ms | 97, 146, 160 ms |
| The adapter wakes only the next waiting call, not all | `d89fdbe` | 97, 146, 160 ms | 92, 124, 164 ms: no measurable gain. It stays because the old cost was quadratic in up to 4,096 calls. |
| The adapter's listen backlog is 4,096, not 128 | `dcee4dc` | The slowest batch took 1.1 s, a retransmitted SYN, in two of the three idle runs | 165 to 167 ms in all three |

That left 0.35 ms per order. A profile then showed that the adapter used 142 to 186 ms of processor time for 256 orders, led by
context switches and wake-ups: its runtime had a thread for each of 32 cores, and one account's calls share a lock and are sent in
sequence. The Python program that drives it needs 31 ms, which is this benchmark's floor. In two alternating runs on a loaded machine:

| Threads | 32 | 4 | 2 | 1 |
|---|---|---|---|---|
| Processor time, ms | 157, 142 | 81, 84 | 54, 55 | 46, 43 |
| p50, ms | 132, 119 | 80, 81 | 45, 59 | 61, 55 |

The adapter now has two, so that one long read does not hold up every order. On the idle machine, in three alternating runs of 20
requests in the release profile, 256 orders took 101, 101 and 89 ms with 32 threads, and 68, 68 and 56 ms with two. One order took 10 to 12 ms
with both. Joining waiting orders into one signed request was not built: each has its own `recvWindow`, and one refusal would fail them all.

Python's `submit_request` stays on HTTP. A shared socket would not survive a `fork`, which a released program may do, and it
would save under 1 ms on loopback.
