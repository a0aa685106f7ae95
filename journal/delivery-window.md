# One window for the batches that cross regions

## Problem

25 validators run in five emulated regions, with 12.5 Mbit/s and one drop-tail queue of 260 ms out of the matchers' region. A steady load uses 38% of that link, and one burst of 50,000 fills adds 2.8 s of its capacity.
The limit is a full link for 4.5 s, with final fills all the while. Release 0.4.0 stopped for 5.9 and 7.2 s, and the link was still full 30 s later. In one such run, a model reviewer counted 34 MB of batches to the rows,
59 MB for the leaders' pulls and 122 MB for the voters' pulls.

The copies of a batch take 12 TCP connections into each group, and each connection has its own congestion window. Together they overflow the queue at once, and votes and proposals are dropped from it. Each timeout then causes more copies.

## Choice

- **The matchers hold the backlog.** Each applies one window to all batches, whoever sends them. A resend is charged to it and limited by it, and a leader's pull gets only batches that it has admitted.
- **Probes acknowledge batches and measure the queue.** A probe is the existing `Ping`, to one relay of each group, and ends with the answers of a quorum's groups. Its delay is the distant relays' median excess over their
  base round trips, less the near relays'. The window doubles in a round trip without a queue, and shrinks above 60 ms. The ledger also acknowledges batches, so silent relays cannot close it.
- **All matchers follow the first that admits a batch.** It tells them with `GetBatches`, which release 0.4.0 ignores from a matcher.
- **One voter in 16 pulls from another region,** for 32 KiB, and again with twice the limit after each answer. Later attempts take one in 8, in turn, after 250, 500 and 1,000 ms. The others pull within their region.
  With 1,000 validators, that is about 45 first requests across regions instead of 720. This is by arithmetic, not measured.
- **A leader has one pull outstanding.** A distant one repeats it after 250 ms, not 10 or 50.

A leader can propose only what the window has admitted, and a voter holds nothing else. So the payload in flight has a limit, the omission rules agree with it, and no backlog at the leader moves the lead, all without a change to those rules.

## What was tried

The script above, on a machine whose load average was 25 to 145. Every run is listed. The gap is the longest time between two final fills.

| Commit | Gap, ms | Link full, s | Packets dropped |
|---|--:|--:|--:|
| `8aa070b9`, before | 5,493 | Over 30 | |
| "Try a delivery window of the best recent rate": that rate times the latency and 300 ms; at least 64 KiB | 1,846 | 16 | 1,880 |
| The same with 400 ms and 128 KiB | 4,125 | Over 30 | 5,614 |
| "Try a delay-based window on each matcher by itself", target 100 ms | 1,458 | 6 | 47 |
| The same, tripling in a round trip | 1,880 | 9 | 447 |
| "Make the matchers follow the first window that admits a batch", target 100 ms | 1,902 | 8 | 496 |
| The same, target 60 ms | 395 | 5 | 33 |
| "Hold the queue between regions near 60 ms" | 1,180; 352; 337 | 5, in the first | 8 and 153, in the others |
| The same, growing by half in a round trip | 310; 345; 1,490; 360 | | 3; 4; 336; 0 |
| That, starting at 48 KiB | 557; 1,032 | | 9; 10 |
| "Pull payloads from another region in small steps" | 462; 385; 1,653; 1,709 | | 18; 13; 185; 231 |
| The same, growing by half | 590; 1,188 | | 3; 0 |
| **"Count earlier uncertified batches against the delivery window"**, three runs at a time | **686; 1,270; 1,015; 1,350; 1,223; 850** | | 0; 31; 10; 117; 58; 21 |

Each run from the fourth row on recovered. The last six skipped at most one view each. I did not trace what remains of their gaps: the queue still reaches 250 ms or more when a burst starts, and a lost packet then waits for TCP's timeout.
A quiet machine was not available. The variants that name no commit were settings of a scratch build.

The window and the slower pulls came in one commit, so these runs do not separate them. The simulator does, with 36 validators and a FIFO uplink of 2 MB/s, when the window starts at 8 MiB instead:

| 50,000 fills | Longest queue, MB; gap, ms: pulls alone | With the window |
|---|--:|--:|
| Within 1 s | 3.1; 600 | 0.3; 250 |
| At once | 5.1; 1,450 | 0.4; 400 |

**Wrong guesses.**

- *A rate sample is a lower bound on the capacity.* The link's token bucket passed the first 256 KB at once, and a probe left before the copies of the matcher whose turn it was. The window came out at twice the router's queue.
- *Each matcher can run its window alone.* A probe acknowledges all earlier batches, so the matcher with the largest window could run ahead of batches that nobody had sent. I found that by reading, and the runs do not show a gain from following.
- *Batches are certified in order.* Four jobs finish in any order, and each batch found no earlier one in flight. Counting the earlier uncertified ones cut the simulator's gap for a burst at once from 1,075 to 400 ms.
- *Slower growth prevents the loss.* The runs do not differ beyond their noise, and it cost 26 ms more in the crash below.

| Not built | Why |
|---|---|
| A window that only the ledger acknowledges | It doubles every 400 ms instead of every 100. By arithmetic, it adds 0.5 s to the start of a crash on a fast link. Slow consensus would also shrink it. |
| A probe behind each batch, on its own connections | It would also see a fair queue. But at an MTU of 1,500, a cold connection takes three round trips for 48 KB, which looks like a queue. |
| A limit on a leader's payload in flight | The window limits it. A second limit would have to agree with the omission rules. |
| Two send queues for a peer, and `TCP_NOTSENT_LOWAT` | Batches cross regions on connections that carry no votes, so the votes waited in the router. A pull's answer does share their connection, and now starts at 32 KiB. A vote cannot pass a frame that has begun without a new wire format. |

## Costs and limits

- On an unlimited link, a step from a light load to 135,000 fills a second is final after a mean of 225 ms in the simulator, against 206 with an open window. The window keeps its size for later bursts.
- With 1,000 validators on real machines and a window that began at 64 KiB, a validator received 6, 14 and 18 batches in the first three quarter seconds of a crash, against about 12 in each without the window.
  So it held them for about 150 ms. That second's median fill took 1,475 ms against 930, one run each, with other changes and other machines. The window now starts at 1 KiB for each validator, if that is more.
  That is an assumption about large committees' links, and it is not measured: on a slow link, their first burst puts up to 1 MB for each group into the queue before the window shrinks.
- When one batch takes longer on the link than the target, batches go singly, and the link idles for a round trip between them. 50,000 fills at once took 3.8 s at 2 MB/s, against 2.9, before the last commit.
- **Probes pass a queue that serves connections in turn,** until a matcher's own connections have a backlog. Votes pass it too, but proposals overtake their batches. At 2 MB/s, the simulator's gap for a burst at once is 1,850 ms, and it recovers. A test expects that failure.
  Limiting the pulls' answers cut the bytes there from 31 to 15 MB, before the last commit. I expect the same of a router with a very short queue.
- A Byzantine matcher can open the others' windows, and one of release 0.4.0 has none. Either could also fill the link by itself.
- The stall at the start of a crash with 1,000 validators is **not** this loop, as I had assumed. In a traced run, two thirds of the validators had the p99 block's payloads 7 ms after its proposal.
