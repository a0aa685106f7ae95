# The gateway's index and feeds

A gateway must index 60,000 fills a second by market and by account, answer in 10 ms at p99 with 50 million
stored, and feed 10,000 WebSocket clients within 200 ms at p99.

**Neither p99 target is met in full**; each section ends with its one quiet run. Every other run shared 32 cores with other work, at load averages of
60 to 220. CPU times and medians say something about the gateway; the tails mostly measure the run queue.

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
