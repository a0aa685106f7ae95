# What the fixes of 0.3.0 to 0.3.3 cost

Each bug's entry has its own cost in availability or format. This one compares the whole release with `4b35992` on the order path.

Method: `BENCH_SECONDS=30 scripts/benchmark fill-heavy`, with 12 matchers, 16 validators and 2,000,000 accounts on one idle 32-core AMD
EPYC machine. The commits ran alternately, and every audit passed.

| Commit | Actions/s | Final p99 of each run, ms | Host CPU time of each run, s |
|---|--:|---|---|
| `4b35992` | 60,000 | 207.9, 158.7, 155.6 | 1,297, 1,141, 1,159 |
| `d09fb2f` | 60,000 | 154.6, 161.8, 145.4 | 1,130, 1,150, 1,134 |

The first run of `4b35992` waited more for its virtual CPUs. The other differences are within the variation between runs.

For capacity, the same machine ran `BENCH_RATE=120000 BENCH_SECONDS=15`, which overloads it with either commit. Of about 1,800,000
measured actions, `4b35992` left 253,103, 243,075 and 175,059 without an ack, and `d09fb2f` left 90,803, 50,000 and 520. So no loss of
capacity shows here. The capacity with a machine for each matcher was not measured again.

The first comparison was repeated with `c49cac5`, which has the later fixes, on a contended host: each run waited 193 to 374 s for its
virtual CPUs. Final p99 was a miss, 512 and 432 ms for `4b35992`, and 1,114, 496 and 639 ms for `c49cac5`. Host CPU time was 1,046 to 1,092 s,
and 979 to 1,050 s. That noise is too large to show or exclude a cost in latency.

The first method then compared 0.3.1 (`ce5aab1`) with 0.3.0 (`3bbe460`) on a quiet host. Final p99 was 161.8, 141.3 and 147.5 ms against
148.5, 150.5 and 145.4 ms, and every audit passed. So no cost in latency shows. Capacity and memory were not measured again.

A draft of 0.3.2 (`3e3e207`) had a final p99 of 192.5, 274.4 and 197.6 ms, against 185.3, 185.3 and 203.8 ms for `4b35992`. The slow run waited 100 s for
its virtual CPUs, and the others 30 to 52 s. The draft's median is 7% higher, and within the range of `4b35992`.

In the overload above, a later draft (`7cab7c3`) acked 107,519, 113,039 and 105,116 actions a second, against 94,054, 101,561 and 98,997 for `4b35992`. It refuses less
and queues more: its final p50 was 705 to 856 ms, against 430 to 494 ms.

0.3.3 (`3ac45a0`) was compared with `4b35992` by both methods. Its median final p99 is **17% higher, above the range of `4b35992`**. Its two slow runs waited
longer for their virtual CPUs, so three runs do not separate that from a real cost. In the overload it again acks 9% more, and **its median final p50 is over twice as high**.

| Commit | Final p99, ms | Wait for virtual CPUs, s | Overload: acks a second | Overload: final p50, ms |
|---|---|---|---|---|
| `4b35992` | 198.7, 178.2, 167.9 | 71, 21, 15 | 86,585; 89,237; 96,329 | 688, 494, 541 |
| `3ac45a0` | 232.4, 171.0, 207.9 | 77, 18, 51 | 93,132; 101,859; 97,251 | 1,221; 1,212; 778 |
