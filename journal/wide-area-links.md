# Batches over long links

**Problem.** A batch must reach a validator no later than the proposal that names it, and both take the same path, so TCP may add nothing. The mean one-way delay from the matchers to the
validators is 41.5 ms. With rows by region, the `disseminate` stage took 54 ms, and 160 at p99 against a longest path of 108.

## What TCP adds

`scripts/link-latency` sends a message every 10 ms over a round trip of 92 ms with an MTU of 1,500, through some links in rotation. Sizes are uniform within ±50% of the mean. One run of 25 s on a loaded
machine, whose scheduling explains a p99 of 8 ms. Each cell is the added time in ms, as p50 / p99.

| Message; loss | Algorithm | 1 link | 4 | 12 | 40 |
|---|---|--:|--:|--:|--:|
| 10 KB | BBR | 1 / 247 | 5 / 167 | 17 / 31 | 17 / 31 |
| | Reno | 1 / 8 | 0 / 8 | **1 / 8** | 0 / 94 |
| 20 KB | BBR | 1 / 147 | 5 / 223 | 19 / 41 | 28 / 46 |
| | Reno | 1 / 8 | 0 / 8 | **0 / 8** | 93 / 101 |
| 10 KB, and 40 KB in every fifth second | BBR | 1 / 137 | 2 / 142 | 6 / 40 | 8 / 49 |
| | Reno | 1 / 8 | 1 / 8 | **0 / 8** | 0 / 187 |
| 10 KB; 0.1% | BBR | 1 / 280 | 5 / 196 | 17 / 699 | 17 / 96 |
| | Reno | 9,116 / 17,592 | 0 / 469 | **0 / 93** | 0 / 94 |

CUBIC, most distributions' default, was within the noise of Reno in every case without loss, and a little better on 1 and 4 links with it.

- **Many links go cold.** A link that idles beyond its retransmission timeout (the round trip plus 200 ms) restarts at ten segments, so a batch over 14 KB takes another round trip. Four matchers and rows of ten made 40 links into a row; twelve and thirty make 360.
- **One link is too few.** At 0.1% loss, the Mathis formula gives Reno 0.6 MB/s over this distance, and the fills need 1 MB/s.
- **Wrong guess: BBR is the cure,** since it skips that restart. It was already this machine's default. It paces a burst at 2.9 times the last delivery rate, which on a rarely used link spreads a batch over a
  third of the round trip. On a busy link its p99 is worse, which fits its probe of the round trip every 10 s with a window of four segments. I did not trace that.

## Choice

Peer sockets select Reno, the one algorithm that every kernel allows without privileges. Each matcher keeps `ceil(12 / matchers)` relays in each row, so each row has 12 links, each used every 120 ms.
A relay is replaced once its link is down, or it is missing from four finality certificates that others of its row signed. A distant row signs none while nobody fails, so its relays depend on the link alone.

| `scripts/wide-area-benchmark`, 60 validators, 60,000 fills/s, one run each of 15 s on a loaded machine | `disseminate`: mean; p99 bucket, ms | Busiest validator's upload, MB/s |
|---|--:|--:|
| Rows by region, BBR (`5a2ed934`) | 54; 160 | 1.04 |
| And Reno (`67416ca6`) | 47; 160 | 1.04 |
| And stable relays (`8dec64f9`) | **41; 125** | 1.46 |
| Propagation | 41.5; 108 | |

The two later builds were made before a rebase, so they lack the regional roots that those commits' parents have.

**Costs.** With 1,000 validators, 12 of a row's 30 members relay everything: the busiest uploaded 2.8 MB/s, at an unchanged mean of 0.93. I suspected that this saturated some machines. It did not: with eight validators each, those with one relay used 64% of their cores, and those with six 66%.
A stable relay on a saturated machine does delay its whole row, until it drops out of the certificates or the row pulls.
With batches every 25 ms, as that cluster has, a link idles for 300 ms, which is about the limit. Its MTU of 60,000 hides any restart, so that case is not measured.

| Not built | Why |
|---|---|
| Padding that keeps every link warm | The window decays to what is in flight, so each idle link would need a batch's worth of padding in every round trip. |
| QUIC, with a window of our own | Every operator would have to open UDP, and TCP would remain as the fallback. The stage is at its floor without it. |
| One copy for each region, and a third hop to its rows | It would cut the bytes between regions from 25 to 4 MB/s at 1,000 validators, but adds a hop on busy cores, and loses the redundancy below. |
| Acknowledgements from relays | Certificates already show the live members of every row that a quorum needs. |

## Bulk transfers

**Reno alone was a mistake for catch-up.** With 0.1% loss and Frankfurt cut off for 20 s, 8 of its 18 validators were still syncing 25 s after their return. A link with 256 KiB queued behind a full socket now returns to the system's
default algorithm, and all 18 had then caught up. That is one run each on a loaded machine, the second with pipelined blocks, so their latencies do not compare. On a host whose default is CUBIC, I expect little gain.

The change is final for the connection. A socket that went from BBR back to Reno stayed paced, and added 11 ms to a 10 KB message instead of 0. That is also why Reno is selected before the connection opens.
Every validator of a returning region still fetches its own copy across the ocean; sharing one is the next step.

## A lost packet

At 0.1% loss, 0.7% of a row's batches wait for a retransmission, which happens every 1.4 s in each row. The nearest quorum is 73% of the validators, so it needs every Frankfurt row.
But each row has its own copy. So a validator that lacks a proposal's batch first asks a neighbor in another row of its region, after 3 ms plus 1 ms for each 2 KB of recent batches (`b886967c`).
In the simulator, with every link into one Frankfurt row stalled, the median from order to final stays at 197 ms, against 271 without these pulls. On saturated machines, a validator sent about one pull in 15 blocks.
A region with one row is sent two copies for that purpose. The older pulls, which may cross an ocean, keep their delays.

## A bug: a region that returned got no batches

A matcher passed over a relay whose link was down, and only a send redials a link. So after a partition of over 5 s, no matcher sent to that row again, until a member of it led and dialed the matchers.
The row pulled every block instead. The link to such a member is now persistent.

**That account may be wrong.** A later reader found that links to members were persistent already, so this redial is redundant, and could not make a test fail without it.
