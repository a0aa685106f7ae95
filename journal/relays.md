# Relays for 100,000 subscribers

## The problem

A gateway allowed 20,000 WebSockets, woke one task for each delivery, and unsubscribed in linear time under one lock. A second gateway repeats the matching. The target is 100,000 subscribers on one machine
(the goal 250,000), each with one 20-level book and its aggregated trades, at a lag p99 of 200 ms.

## The roofline

A subscriber needs at least one socket write per interval, and an interval above 100 ms leaves no room for consensus. So the target is a million writes a second, or 0.8 million when rare markets are idle.

I planned with 3.3 to 4.6 µs per write, a prototype's figure. **That was wrong by a factor of two to three.** A C program that only writes to 6,000 loopback sockets every 100 ms gave these
CPU times in µs, on a busy 32-core virtual machine. The size matters little: 300 and 1,800 bytes cost the same. BBR costs up to 15% more than Reno or CUBIC.

| Receiver | Send | Receive |
|---|--:|--:|
| Sleeps in `epoll_wait`, so that each write wakes it | 10.4 to 12.5 | 8.5 to 10.1 |
| Polls every 2 ms | 8.3 to 8.9 | 3.6 to 4.3 |

The floor is thus 7 to 9 cores for the relays, and 3 to 4 for the clients if they share the machine. On loopback, the sender also runs the receiver's TCP input.

## Decisions

- **A sweep writes directly.** A worker takes all waiting items, and makes one `send` per client, of frames that were built once. No task wakes. Under overload a sweep has more items and no more writes. A relay's profile is 80% kernel.
- **Depth is a snapshot,** not a difference: a busy market changes most of 20 levels in 100 ms, and a snapshot needs no history.
- **Aggregated trades are per settlement block.** Sums over a gateway's own interval would overlap after a failover, and count a fill twice. Sums over block time would hold the last trade until the next block.
  Summing by taker and price, as Binance does, only halves the busiest market's 67,000 fills a second. The gateway holds the messages until its market's book is due, so both share a write.
- **The WebSocket protocol did not change.** A relay needs a cursor before a topic's first item, and the end of a replay. One HTTP call gives both, and clients with equal cursors share it.
- **A client joins by height** once a gateway's page is complete. Joining by an equal cursor fails for a quiet account whose last fill is pruned.

## Measurements

`scripts/relay-benchmark` on an otherwise idle 32-core AMD EPYC virtual machine without AVX-512 IFMA, which also ran 4 matchers, 4 validators, the gateway, `bench` and the clients. There were 100,000 clients, 10,000 markets and
6 relays, because a process had 20,000 descriptors. Each row is one run of 16 to 60 s. Lag, in ms, starts at the log time of a message's oldest change.

| Version | Actions/s | Book p50, p99 | Trades p50, p99 | Cores: relays; clients | The cluster's ack p50 |
|---|--:|--:|--:|--:|--:|
| 4bb5cac9, with faster integers | 150,000 | 360, 755 | 358, 737 | 10.2; 6.2 | Overloaded |
| The same with a 50 ms interval | 150,000 | 349, 652 | 352, 658 | 12.2; 6.9 | Overloaded |
| The same at 100 ms, 250,000 clients, 14 relays | 150,000 | 558, 1,234 | 551, 1,220 | 15.1; 8.9 | Overloaded |
| Book and trades on one link; clients poll | 150,000 | 247, 506 | 248, 506 | 11.1; 7.6 | Overloaded |
| | 60,000 | 180, 376 | 185, 380 | 10.7; 8.4 | 54 |
| Clients parse in place; another machine, a newer cluster | 60,000 | **124, 171** | **120, 194** | 9.7; 7.3 | 26 |
| | 30,000 | **115, 152** | **108, 174** | 9.1; 7.0 | 16 |

**The target holds up to 60,000 actions a second, and was missed at 150,000.** There the machine lacks cores: the cluster alone needs about half of it. The last version was not run at that rate. I cannot say how much of the last
step is the clients' change and how much the machine. A relay takes 12 µs per write, 1.4 times the floor. 250,000 would need 24 cores for the relays alone.

**Capacity grows with the relays.** Each was pinned to one core, with 300 busy markets and 30,000 actions a second. The last run is of the first version, and the others of the second.

| Relays | Clients | Book p99 | Relays' cores |
|--:|--:|--:|--:|
| 1 | 7,000 | 148 | 0.76 |
| 4 | 28,000 | 183 | 3.14 |
| 2 | 28,000 | 433 | 2.00 |
| 1 | 12,000 | 395 | 1.00 |

**Faults,** with 100,000 clients. Each client's sum of fills was compared with the gateway's.

| Fault | Result |
|---|---|
| A gateway is killed, at 60,000 actions/s | No disconnection and no wrong sum, but trades waited up to 4.5 s, close to the 5 s that end a subscription. The gateway resumed one topic at a time. |
| The same with 256 topics at a time, at 10,000 actions/s | No disconnection and no wrong sum; at most 551 ms. The lower rate also helped. |
| One of 8 relays is killed, at 60,000 actions/s | No wrong sum. Its 12,500 clients all tried the same next relay, and needed up to 10 s. Six client processes had a p99 of 377 to 473 ms, against 326 to 632 in a run without a fault. |
| The same, earlier | 153 wrong sums. Those clients had started without a cursor, so they could not resume before their first trade. With a start cursor there was none. |

## A million subscribers

At 7,000 per core they need 145 cores, and at 11 kB/s each 90 Gbit/s. That is ten 16-core machines with 10 Gbit/s each, and two spares; 25 Gbit/s leaves room for a peak. With one process each, a gateway sends at most
10,000 × 10 books and 50,000 trade messages a second to each: about 100 MB/s, or 1 GB/s for ten. The gateway's connections took about 0.03 core per relay here. So three gateways with four relays each suffice, and no tree of relays is needed.

## What stands in the way

The kernel's TCP path, at 8.5 µs per write. `io_uring` would save the system call and the descriptor lookup, which are about 6% of the profile. A network card, in place of loopback, is not measured. A relay has no metrics beyond `/v1/status`.
