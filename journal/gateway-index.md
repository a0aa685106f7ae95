# The gateway's index and feeds

A gateway must index 60,000 fills a second by market and by account, answer in 10 ms at p99 with 50 million
stored, and feed 10,000 WebSocket clients within 200 ms at p99.

Every run shared 32 cores with other work, at load averages of 60 to 400, unless it is called quiet or idle.
CPU times and medians say something about the gateway; the tails mostly measure the run queue. The first three
sections describe the first design, which missed both targets. [The second design](#the-second-design) is the
current one, and [the last section](#on-an-idle-machine) measures it without other load.

## The store

3 million fills in blocks of 1,500, with Zipf-distributed markets (300) and accounts (2 million). A page is
an account's newest 100 records. One run each, all at once, at a load of about 120. The program is
`benchmarks/index-engines` in commit 80d8fd4.

| Store | CPU µs per fill | Fills/s | Page p50, p99 (ms) | Disk (MB) |
|---|---|---|---|---|
| redb 5.0, one durable commit per 40 blocks | 21.0 | 25,000 | 0.10, 0.79 | 978 |
| fjall 3.1 | 13.3 | 48,000 | 0.32, 9.2 | 479 |
| fjall, account keys sorted in each block | 11.5 | 80,000 | 0.29, 12.5 | 477 |
| fjall, no Bloom filter on account keys | 12.5 | 59,000 | 0.31, 36.9 | 465 |
| fjall, 16 MiB memtables | 16.1 | 51,000 | 0.27, 7.6 | 458 |
| One append-only file, with record numbers in memory | 0.5 | 6,700,000 | 0.05, 0.23 | 298 |

redb's single writer needs 1.3 cores at peak, so it cannot keep up. The plain file is by far the fastest,
but that version is not a complete index: its lists grow by 12 bytes of memory per fill, or 2.6 GB an hour,
and a restart reads the whole file. Lists on disk need skip pointers, checkpoints and their own crash
recovery, which I did not build. I chose fjall with sorted keys. Smaller memtables were a wrong guess.

The first real index took 57,000 fills/s and 266 bytes per fill, journal included, at 5 million fills. Then
came three changes, measured only together: sorted account keys, one receipt entry per market and block
instead of one per receipt, and Postcard values instead of Borsh. At 50 million fills it holds 104 bytes per
fill. Filling it took 8 µs of CPU per fill in the writer, generation included, and 17 µs in the two
compaction threads, and ran at 59,800 fills/s at a load of 60 to 220. So peak load costs 1.5 cores at that
size, and **the margin is thin**: compaction grows with the index, and a rebuild under peak load gains
slowly. The append-only design is the next step.

Open candles live in memory and are checkpointed once a second with the height. That avoids rewriting five
candles per market in every block. Replaying from the checkpoint writes the same values again.

## Queries

`examples/query_load.rs`: 50 million fills over two days, two HTTP clients, and a writer paced at 60,000
fills/s. The follower is an in-process matching engine. Two rounds of 15 s, at a load of about 100. The
writer did not hold its pace: one 5 s sample gave 41,000 fills/s. I paused a third round, and discarded it.

| Query | p50 (ms) | p99 (ms) |
|---|---|---|
| One fill | 1.1, 1.4 | 39, 20 |
| 100 trades at a cursor | 1.9, 2.2 | 46, 20 |
| 100 fills of a busy account | 3.8, 5.4 | 170, 65 |
| 100 fills of any account | 2.6, 3.6 | 38, 62 |
| 500 candles | 1.9, 2.3 | 24, 22 |
| One ticker | 1.0, 1.1 | 26, 17 |
| All 300 tickers | 1.7, 2.4 | 44, 19 |

A cached ticker does almost no work, so its 17 to 26 ms is the machine's floor. An account's page is above
that floor, since it makes 100 point reads, and may miss 10 ms on an idle machine too. All tickers took
27 ms at p50 (with 5 million fills) until the closed part of each market's day was cached.

One later run, at a load of 10 to 35, indexed 103,000 fills/s. Its p99 was 1.0 to 4.4 ms for seven queries,
and 10.05 and 10.11 ms for an account's 100 fills, just over the target.

## Feeds

One message per order log block would be over 3 million socket writes a second for 10,000 clients, so a
book's changes are merged every 50 ms, encoded once and shared. A client is dropped when a message is 5 s
old, not at a byte limit, because one 40,000-fill sweep would exceed any reasonable limit for a healthy client.

`scripts/gateway-benchmark`: 4 matchers, 4 validators, 2 million accounts, 20 s, and 10,000 clients that
include the busiest accounts. Lag starts at log time, so it includes consensus. Values are p50, p99 in ms.

| Version | Load | Fills/s | Cluster's ack | Book | Orders | Certified | Settled |
|---|---|---|---|---|---|---|---|
| One thread indexes and publishes | 150 | 4,700 | missed | 815, 4,063 | 750, 4,031 | 3,326, 4,719 | 3,654, 5,341 |
| The same | 70 | 59,867 | 44, 270 | 175, 729 | 119, 631 | 1,630, 4,915 | 1,778, 5,014 |
| A separate publisher | 95 | 9,100 | missed | 494, 2,089 | 360, 1,966 | 340, 1,712 | 553, 1,884 |
| The same | 95 | 11,300 | missed | 101, 1,622 | 46, 1,262 | 50, 1,286 | 105, 5,046 |
| The same | 80 to 125 | 60,059 | 23, 129 | 116, 469 | 60, 401 | 59, 266 | 113, 375 |
| The same | 75 | 17,700 | missed | 228, 1,901 | 144, 1,688 | 173, 1,401 | 262, 1,917 |

Only two runs had enough CPU for the cluster itself. The first of them showed a real fault: the index's
thread also encoded 100,000 fill messages a second, and fell seconds behind. Publishing now has its own
task, and certified fills no longer wait for the index. With that, the gateway kept up with 60,059 fills/s
and sent 339,000 messages a second on 4.8 cores and 1.7 GiB, with an index that started empty. In every run
the client that never read was dropped, and no other was.

One later run on an idle machine gave these p50 and p99 lags, in ms: book 81 and 159, orders 25 and 104,
certified fills 33 and 129, settled fills 73 and 356. The first three meet the target. The last includes
settlement, whose own p99 was 305 ms in that run, with its worst seconds near a checkpoint.

## The second design

### A fill log under the LSM tree

An account's page made 100 point reads through every level. Copying each fill under both accounts would make
that one scan, but would about double the disk and the compaction, so I did not build it. Fills now go to an
append-only file per hour. The tree holds one list of offsets per account or market and block, so a page is
one scan and 100 `pread` calls. Bloom filters are off, since almost no read can use them.

50 million fills, three rounds of 10 s, at `nice -n -10` and a load of 165 to 400. Both versions started
together, and the old one reached its queries two minutes later. Values are milliseconds.

| | First design | Fill log |
|---|---|---|
| Fills indexed per second | 95,000 | 125,000 |
| Size, with journals | 5,080 MiB | 5,479 MiB |
| Busy account: p50; p99 | 2.1 to 2.5; 18 to 23 | 0.9 to 1.0; 5.6 to 9.3 |
| Any account: p50; p99 | 2.1 to 2.5; 14 to 22 | 0.6 to 0.7; 5.9 to 8.0 |
| Account and market: p50; p99 | 2.0 to 2.3; 9.0 to 11.7 | 1.0 to 1.1; 7.2 to 8.3 |
| Worst other query, p99 | 12.0 | 11.7 |
| One cached ticker, p99 (the machine's floor) | 5.4 to 8.9 | 6.1 to 8.3 |

The account queries are now at the floor. In an earlier run at a load of about 110, all nine queries had a p99
of 5.4 to 8.3 ms in both rounds. The files were in the page cache; a cold disk and an idle machine are not
measured.

Hourly files also make pruning cheap: delete a file, raise the first height, and let a compaction filter drop
the keys. Tombstones would have doubled the writes.

### Feed lag

`feed_load` now also subscribes to all eight voting nodes. The gateway's **own lag** starts when the first of
them delivers the final block, which omits that one delivery. **End to end** starts at log time. A book
update's lag is that of its oldest change, so it includes the 50 ms interval. The load generator went from 4
to 8 threads for all of these runs.

Each row is one run at 60,000 fills/s with 10,000 clients, at `nice -n -10`, with the nodes' data on a RAM
disk. Each cell is own lag p50 and p99, and then end-to-end p99, in ms. Changes are cumulative, and the
cluster's code also improved between versions, so its own final p99 is shown.

| Version | Seconds | Load | Final p99 | Book | Orders | Certified | Settled |
|---|--:|---|--:|---|---|---|---|
| First design | 60 | 160 to 190 | 249 | 82, 737; 749 | 29, 684; 696 | 37, 145; 165 | 47, 425; 485 |
| | 60 | 150 to 400 | 233 | 83, 195; 221 | 30, 138; 160 | 38, 129; 142 | 45, 255; 313 |
| | 60 | 170 to 190 | 2,966 | 80, 1,204; 1,318 | 26, 1,064; 1,179 | 34, 252; 337 | 44, 360; 589 |
| Staged blocks, book phases | 20 | 100 to 120 | 253 | 76, 387; 425 | 27, 339; 382 | 31, 151; 173 | 27, 197; 303 |
| Publisher threads | 30 | 85 | 416 | 61, 149; 176 | 14, 94; 123 | 22, 104; 137 | 18, 203; 278 |
| | 25 | 80 to 160 | 93 | 59, 90; 98 | 12, 42; 50 | 19, 44; 52 | 15, 50; 95 |
| The same, on a faster cluster | 60 | 140 to 190 | 248 | 175, 3,309; 3,309 | 110, 3,244; 3,260 | 25, 280; 288 | 71, 1,212; 1,245 |
| | 60 | 155 | 89 | 62, 187; 194 | 14, 141; 148 | 18, 76; 83 | 17, 117; 153 |
| | 60 | 170 to 400 | 114 | 63, 860; 864 | 15, 819; 823 | 18, 315; 321 | 19, 684; 753 |
| Short time slices (current) | 60 | 180 to 210 | 94 | 56, 103; 115 | 8, 48; 59 | 14, 50; 66 | 13, 107; 156 |
| | 60 | 180 to 230 | 91 | 57, 94; 102 | 10, 44; 53 | 15, 39; 49 | 14, 56; 102 |
| | 60 | 135 to 240 | 96 | 58, 117; 126 | 10, 61; 73 | 15, 45; 60 | 15, 105; 177 |

- **Staged blocks.** A settled fill waited for its block's write. Publishing first would let a poll show
  `certified` after the stream showed `settled`, so reads merge the unwritten blocks from memory instead.
- **Book phases.** All 300 markets published on one tick, a burst of 10,000 writes. Each market now has one of
  ten phases. It was measured only together with staging, and its gain is small.
- **Publisher threads.** A publisher shared the run queue with the connections that it woke. Its own thread
  halved the median of order updates.
- **Short time slices.** In the 860 ms run, the follower's replica thread ran for 8% of the time, waited 60 to
  68% in the run queue, and fell 200 log blocks behind. I had suspected its execution thread. It now gets a
  matcher's 100 µs slice, and the connection threads keep the default.

The gateway uses 5.4 cores, mostly in socket writes.

### Void fills

Storing void fills helps only on a gateway that saw them certified. The chain alone decides it: a fill is void
if its generation has ended and its sequence is above that generation's last final one. The checkpoint keeps
those last sequences, which also tells a pruned fill from a void one.

### Bugs that the black-box test found

- A rebuilding index counted as synced within 200 blocks of the follower, and answered 404 for settled fills.
  It must now reach the follower first.
- The adapter took "no pending debit" to mean that every fill was indexed, but waited for the wrong height. A
  gateway whose order log was ahead of its settlement chain made it report a filled order as expired.
- One run found an executed order that the adapter called unknown. Its history was not kept, but it was placed
  5 s before a forced closure, and the code had such a path: a lookup in the new generation counted as proof
  that an order without an ack never executed. That order is now expired.

## On an idle machine

Commit 68dade8, one benchmark at a time, at default priority, on the 32-core virtual machine. The disk is its
virtual block device with ext4.

### Queries

One run of `query_load` on the disk, at a load of 3. It indexed 50 million fills at 172,000 a second into
5,577 MiB, with a build running for the first 100 s. The writer then held 60,000 fills/s through three rounds
of 20 s. The files were in the page cache; a cold disk is still not measured.

| Query | p50 by round (ms) | p99 by round (ms) |
|---|---|---|
| One fill | 0.29, 0.66, 0.75 | 0.53, 2.17, 2.33 |
| Newest 100 trades | 0.54, 0.99, 1.08 | 0.83, 2.45, 2.96 |
| 100 trades at a cursor | 0.73, 1.41, 1.53 | 1.12, 3.21, 3.92 |
| 100 fills, busy account | 0.61, 1.09, 1.18 | 1.03, 2.85, 3.09 |
| 100 fills, any account | 0.35, 0.77, 0.86 | 0.92, 2.35, 2.90 |
| 100 fills, account and market | 0.56, 1.10, 1.19 | 1.49, 2.90, 3.23 |
| 500 candles | 0.83, 1.39, 1.50 | 1.22, 3.33, 3.63 |
| Ticker | 0.20, 0.47, 0.54 | 0.43, 1.86, 2.25 |
| All 300 tickers | 0.78, 1.39, 1.50 | 1.33, 3.54, 3.66 |

Every query meets 10 ms. All of them, the cached ticker included, were slower after the first round. I did not
find the cause.

### Feed lag

Three runs of `scripts/gateway-benchmark`, 60 s each, in this order. Each cell is own lag p50 and p99, and then
end-to-end p99, in ms. Steal time is the range of `vmstat`'s 5 s samples during the replay.

| Nodes' data | Steal time | Fills/s | Final p99 | Gateway cores | Book | Orders | Certified | Settled |
|---|--:|--:|--:|--:|---|---|---|---|
| Disk | 23 to 37% | 51,657 | missed | 4.2 | 83, 370; 528 | 40, 266; 421 | 71, 374; 557 | 127, 2,293; 2,572 |
| Disk | 0 to 12% | 60,085 | 75 | 6.0 | 50, 58; 69 | 1, 10; 21 | 6, 17; 28 | 7, 15; 64 |
| RAM disk | 0 to 1% | 60,047 | 57 | 5.8 | 49, 55; 60 | 1, 6; 11 | 5, 13; 17 | 6, 12; 45 |

**The first run missed 200 ms on every feed**, and the matchers refused 467,897 of 3,906,224 requests as
overloaded. The hypervisor took about a third of the CPU time, which is the likely cause. The run queue also
reached 269 in its second half, and I did not record the processes, so other work in the guest is not ruled
out. In every run the client that never read was dropped, and no other was.
