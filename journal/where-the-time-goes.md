# Where the time goes, with 1,000 validators in five regions

**Question for the cluster.** One machine holds 100 validators, with a third of a core each and no network between neighbors. Which phase of a block takes
the time with 1,000 validators on 132 machines, are those machines computing or waiting, and who is last? The smallest cluster that answers it is the target's own.

## Method

`scripts/stress-test --trace-validators` and `scripts/phase-profile`. There are 12 matchers with 4 cores each, 993 validators on 125 two-core machines, 7 single-core
archives, and one 8-core load machine. The regions, their shares and their round trips are [the emulation's](../docs/benchmarking.md#five-regions-on-one-machine), with 2 ms inside a
region and an MTU of 60,000. The load is `fill-heavy` at 60,100 actions/s, with 2,000,000 accounts and 300 markets, for 5 + 60 s, and the audit passes. The machines are virtual, on shared
hosts, and their packets cross a user-space tunnel that uses their own cores.

Each validator logs each consensus event. Times count from the moment at which the leader has built the block, on clocks corrected by the fastest of 20 round trips to one machine.
A cell gives the median block and the 99th percentile. A quorum is 67%.

**The limit is about 160 ms.** Two all-to-all vote rounds from Virginia back to Virginia take 149 ms: the quorum needs Virginia, Frankfurt and Oregon (73%), Frankfurt has it
after 103 ms and Oregon after 117, and their second votes arrive at 149. Add eight hops of 1 ms from the client through the matchers to the leader and back, and three syncs under 1 ms.
Computing adds little if it overlaps: a validator needs 4% of a core to apply the fills.

## Before any work on regions: `c16e4370`

One run. **Order to final: 954 ms at p50 and 1,401 at p99, which is 6.0 and 8.8 times the limit.** The ack takes 64 / 140 ms. No order was refused. None of the 145 machines had AVX-512.

| Stage of a fill | Mean, ms | Limit |
|---|--:|--:|
| Matchers: ingress 14, order log 52, match 6, certify 16 (they partly overlap) | 87 | 8 |
| To a validator, mean over all of them | 105 | 1, to a leader nearby |
| Wait for a proposal, at 3.0 blocks/s | 179 | 0 |
| Proposal to final | 612 | 149 |
| To the matchers | 41 | 1 |

| Validators that have finished, ms (107 blocks) | 50% | 67% | 90% | Last |
|---|--:|--:|--:|--:|
| Proposal received | 108 / 126 | 127 / 166 | 190 / 586 | 249 / 918 |
| Notarize vote durable | 129 / 200 | 153 / 219 | 197 / 590 | 313 / 934 |
| Block validated | 138 / 232 | 159 / 261 | 202 / 578 | 400 / 909 |
| Notarization received | 423 / 513 | 444 / 540 | 503 / 612 | 566 / 883 |
| Finalize vote durable | 431 / 526 | 456 / 550 | 510 / 625 | 616 / 961 |
| Finalization received | 714 / 852 | 734 / 874 | 795 / 921 | 861 / 1,120 |
| Block committed | 724 / 862 | 751 / 885 | 800 / 940 | 947 / 1,366 |

| A validator's time, until 90% have committed | Mean, ms | % |
|---|--:|--:|
| Waiting for the proposal | 117 | 15.9 |
| Validating the block, or waiting for its batches | 32 | 4.3 |
| Waiting for the notarization | 282 | 38.3 |
| Waiting for the finalization | 286 | 38.9 |
| Checking certificates, with the wait for a core | 16 | 2.2 |
| Disk syncs that nothing overlaps | 3 | 0.4 |

| % of the machines' cores | User | Kernel | Disk wait | Stolen by the host | Idle |
|---|--:|--:|--:|--:|--:|
| Matchers | 44 | 20 | 0.7 | 9.5 | 26 |
| Validators | 28 | 20 | 0.4 | 3.6 | 48 |

Sending is not timed by itself. A validator sends 0.95 MB/s, so the wire takes no time, but its CPU does: the nodes use 0.64 of a machine's 0.96 busy cores, and most of the rest must be the tunnel.

**The tail** from 90% to the last is 147 ms. It follows no region, since every row spans all of them. Three machines were last in 68% of the blocks. Their host
took 24% to 45% of their cores' time, against a mean of 3.6%; their processors were 1.1 to 1.2 times slower than the median. A quorum does not wait for them, unless one is a relay or the leader.

**Conclusions.**

- Validators wait for messages 93% of the time, so they must coordinate differently: rows by region, fewer crossings, and no round trip in the block interval.
- Their machines are already half busy at three blocks a second. Anything that multiplies the blocks must first cut the cost of one.
- The matchers are busy, and their 87 ms would be a quarter of the goal. Without AVX-512, signatures take 1.13 of a matcher's 4 cores, or 19 µs each, and those threads wait 0.88 s a second for a core. The order log makes
  only 54 blocks a second. They need less to do.

## With rows by region, and with regional roots

**Question for the cluster.** The simulator has no CPU queues, and gives 437 / 607 ms for rows by region and about 285 / 460 with a root in each region. Do those gains hold on a quarter core each, with 31 rows instead of 10?

One run each, on the same machines, again without AVX-512. They are another set than the first run's, and lost less time to their hosts. The second commit also has Reno on peer links and the faster AVX2 signatures.

| ms | Rows by region, `5a2ed934` | And regional roots, `9c1f4bac` |
|---|--:|--:|
| **Order to final, p50 / p99** | **506 / 844** | **490 / 750** |
| Ack, p50 / p99 | 49 / 85 | 45 / 80 |
| Means: to a validator; wait for a proposal; proposal to final; to the matchers | 50; 105; 295; 27 | 50; 128; 241; 9 |
| Blocks a second | 5.2 | 4.0 |
| Block validated by 50%; 90%; the last | 67; 120; 161 | 72; 130; 177 |
| Notarization received | 191; 251; 273 | 162; 188; 207 |
| Block committed | 336; 391; 472 | 266; 292; 367 |
| A validator's time: network; computing; disk | 89%; 10%; 0.7% | 86%; 13%; 0.9% |
| Validators' machines busy | 53% | 52% |

Rows halve the latency, as simulated. The roots take 54 ms from a block and 18 from its delivery, but **the chain then made fewer blocks**, which gave a third of that back; the simulator had not shown it. The last tenth is now
distant: Singapore and Tokyo are 93% of it with rows alone. A validator's threads wait for a core three times as long as they run, although the machines are half idle, because a machine's eight validators all get the same block at once.

## With near leaders, and with pipelining

**Question for the cluster.** The model says that pipelining is CPU-bound on a quarter core, and may lose to near leaders alone. Which wins with 1,000 validators? And where does the time go in a `crash`, and while Frankfurt is
cut off? On one machine with 25 validators, a crash shows no cost at all.

One run each, on a third set of machines. These had AVX-512 IFMA, but their hosts took 7% to 9% of the validators' time and up to 17% of the matchers', so the figures do not compare with those above. **My schedule stopped the nodes before
the audits of the pipelined run and of the cut-off run had finished**; the other two passed.

| ms | Near leaders, `193d4f4f` | And pipelining, `9b374bb6` | The same, `crash` |
|---|--:|--:|--:|
| **Order to final, p50 / p99** | **457 / 897** | **590 / 1,028** | **1,081 / 1,770** |
| Ack, p50 / p99 | 36 / 132 | 41 / 135 | 39 / 301 |
| Means: wait for a proposal; proposal to final | 109; 289 | 58; 506 | 112; 427 |
| Blocks a second | 5.3 | 11.2 | 13.4; 6.0 in the crash |
| Block validated by 50%; 90%; the last | 64; 123; 286 | 68; 139; 369 | 127; 297; 597 |
| Notarization received | 172; 197; 310 | 222; 265; 393 | 405; 471; 683 |
| Block committed | 292; 325; 582 | 431; 533; 1,446 | 677; 806; 4,503 |
| Validators' machines busy, with the stolen time | 61% | 71% | 78% |

**Pipelining lost, as the model had warned.** It saved 51 ms of waiting and added 217 to each block. Two thirds of the validators have validated a block after 90 ms either way, so the loss is in the relays and roots: each handled 500 to 600 frames per
block for a whole term, on a machine that it shares with seven others. The last machines were 98% to 100% busy, with up to 46% stolen. The pacer measured only certificate checks, and did not see that.

**With Frankfurt cut off, finality stopped for the whole 19 s,** and 766,000 orders were refused. It had also stopped for 5 s before the fault. Both times, honest voters refused an honest near leader's block for omitting an overdue batch. They measured the batch's age
when they verified the block, over a second after it was built, and a full block had no excuse, so each stall caused the next. About 290 refused and 404 accepted, so neither certificate formed until a timeout of 6.7 s. No simulation had shown it, and my review had
asked about transactions only.

## The matchers on their own machines

**Question for the cluster.** One machine holds four matchers, so each origin sends three copies over loopback. What limits twelve matchers with 8 cores each, at 300,000 to 450,000 actions a second, when each origin sends eleven over a
network? That takes 12 machines, one for four validators, and two for the load.

Commit `705f9de1`, one run each, on Zen 3 without AVX-512, whose hosts took 4% to 10%. Every audit passed, without `--rematch`. The `peak` has 10 million accounts and 10,000 markets, and 40 of its 180 s are at twice the rate. The others have
2 million and 300.

| | `peak`, at 150,000/s | at 300,000/s | `fill-heavy`, 300,000/s offered | `quote-heavy`, 450,000/s | `bursty` |
|---|--:|--:|--:|--:|--:|
| Acked each second | All | About 270,000 | 257,000 | 257,000 | All |
| Final p99, ms | About 135 in the median second | A miss | A miss | A miss | 537 |
| Cancel ack p99, ms | About 85 | 250 to 2,130 by second | | A miss | 201 |
| Execution thread, % of a core | | **86** | **88** | 62 | 19 |
| Signature threads | | 224 | 276 | **313**, and 87 waiting | 94 |
| Replica thread | | 51 | 50 | 51 | 58 |
| Machines idle, % | | 28 | 24 | 20 | 58 |

**The limit.** Signatures take 10 µs each on these processors, and the node's other threads and the kernel about 12 more, so eight fully used cores would carry about 350,000 a second. One thread executes an action in 3.2 to 3.4 µs, which
allows 300,000; it is the bottleneck wherever orders fill. The same code takes 1.75 µs in a replay on an otherwise idle Zen 5 core. **The last machines** were those whose hosts took 11% and 18%: their execution threads were saturated, and
they fell so far behind that they checked few or no signatures. With `quote-heavy`, 168,226 requests timed out, and the cancels' p99 was a miss throughout: the overload control failed for the account that sends a tenth of the load.

**A second question for these machines.** Do the fixes for that account's cancels hold with twelve matchers, and what rate passes?

They hold only in part. These are single runs of a build of about `10342021`, on machines with AVX-512 IFMA whose hosts took 12% to 13% of their time. Each audit passed, without `--rematch`.

| | `peak`: 180 s, with 40 s at 300,000/s | `fill-heavy`, 300,000/s offered | `quote-heavy`, 450,000/s |
|---|--:|--:|--:|
| Acked each second | **All** | 294,000 | 366,000 |
| Refused | **0** | 46,047 | 4.64 million, with no timeout |
| Final p50 / p99, ms | 104 / 414 | 261 / 2,089 | 25 orders missed |
| Cancel ack p50 / p99, ms | 62 / 251; 70 to 430 by second at the top | | 173 / 1,311 |
| Execution thread, % of a core | 71 | 74 | 62 |
| Machines idle, % | | 33 | 34 |

With 10 million accounts and 10,000 markets, a matcher had 5.6 GiB, and the validators, which were archives, 1,120 to 1,137 MiB. No run had transactions. `quote-heavy` was refused while a third of the cores were idle and
no thread was saturated, so its limit is probably the admission window or a stall, and not CPU. The runs do not find the highest passing rate.

## With a pacer that backs off, and fewer frames at the roots

**Question for the cluster.** Do the fixes for the last runs hold with 1,000 validators: no loss from pipelining, no stall while Frankfurt is cut off, and what is the figure without trace logging?

Commit `1c0f5d28`, one run each, on a fourth set of machines with AVX-512 IFMA. Their hosts took 6% to 10% of the validators' time, and 10% to 17% of the matchers'. No order was refused, and every audit passed.

| ms | Default | Without trace logs | The same, with a block every 140 ms | Frankfurt cut off for 20 s |
|---|--:|--:|--:|--:|
| **Order to final, p50 / p99** | **449 / 881** | **463 / 758** | **399 / 643** | 549 / 922 |
| The worst second's p99 | 1,171 | 1,004 | 819 | **1,139** |
| Ack, p50 / p99 | 39 / 214 | 35 / 100 | 34 / 112 | 37 / 153 |
| Means: wait for a proposal; proposal to final | 51; 361 | 52; 389 | 75; 257 | 52; 473 |
| Blocks a second | 12.0 | 11.8 | 7.0 | 12.1 |
| Block validated by 50%; 90%; the last | 67; 128; 266 | | | 58; 127; 336 |
| Notarization received | 192; 222; 317 | | | 287; 325; 417 |
| Block committed | 403; 475; 1,095 | | | |
| Validators' machines busy, with the stolen time | 70% | 69% | 59% | 56% |

The cut-off no longer stalls anything. Fewer frames took 145 ms from a pipelined block. But the pacer did not back off, because leaders on fast machines judged by their own checks. A fixed, longer interval won by 64 ms at p50:
at 12 blocks a second, each block waited 132 ms longer for cores, to save 23 ms of waiting for a proposal. Trace logs make no difference that these runs can show.

## With the pacer's final constant

**Question for the cluster.** The pacer now backs off sooner. Does the default reach what the fixed interval did, in alternating runs against the release, and is one site no worse?

It does not, and one site may be worse. These runs of `31e799b4` and the release followed each other on one set of machines with IFMA, whose hosts took 10% to 12%. No order was refused, and every audit passed.

| ms | One site | Five regions | Five regions, `58cf1de` | Five regions again |
|---|--:|--:|--:|--:|
| **Order to final, p50 / p99** | **189 / 803** | **463 / 864** | 991 / 1,393 | **459 / 733** |
| Ack, p50 / p99 | 41 / 126 | 35 / 101 | 31 / 71 | 32 / 64 |
| Means: disseminate; wait for a proposal; finalize; deliver | 13; 51; 77; 9 | 57; 55; 363; 12 | 106; 192; 653; 42 | 62; 54; 365; 14 |
| Blocks a second | 12.2 | 10.4 | 2.8 | 10.4 |
| A validator's cores; MiB | 0.12; 314 | 0.11; 332 | 0.07; 448 | 0.11; 332 |
| Apply lag p99 at the median validator; the slowest | 250; 2,500 | 800; 8,000 | 1,250; 2,000 | 800; not reported |

Two runs against one are short of a full comparison. The release did not run in one site on these machines; elsewhere it had 137 / 264. The p99 in one site comes from one gap of 1.1 s, in a run with one skipped view.
The median second's p99 was about 280 ms.

**What stands in the way.** With 100 validators on idle cores, finalizing takes 177 ms, which is near the 152 ms of propagation. With 1,000 it takes 365. A validator's execution thread runs for 4.7% of the time and waits for
a core for 31%, since eight validators share two cores and all receive a block at once. So the next gains are in CPU per block, and in pacing by the committee's load, which a leader's own checks do not show. The slowest
validators now lag more than in the release, and that is not diagnosed.

## Before and after, in the emulation

`scripts/wide-area-benchmark` ran `c16e4370` and `4a4ea389` alternately on one idle 32-core machine without IFMA. No order was refused, and every audit passed.

| ms | `c16e4370` | `4a4ea389` |
|---|--:|--:|
| Order to final, p50 / p99 | 840 / 1,262; 848 / 2,064; 877 / 1,262 | **255 / 332; 257 / 354; 274 / 2,179** |
| Ack p99 | 206; 1,229; 134 | 75; 88; 1,835 |
| Means in the first run: disseminate; wait for a proposal; finalize; deliver | 107; 160; 565; 41 | 43; 34; 177; 5 |
| Blocks a second | 3.1 to 3.3 | 14.4 to 15.4 |
| A validator's cores | 0.10 to 0.11 | 0.16 |
| With 0.1% packet loss, one run | | 274 / 627 |
| Longest gap in five leader faults | | 606 |
| Frankfurt cut off: the worst second's p99 | | 1,499 |

Each build had one run whose tail was already in the ack. The host made the machine wait far longer during the newer build's third run and its cut-off, which may be the cause; that is not shown. During the cut-off, each second's p99
was 344 to 387 ms. The tail came after the region returned, and had not ended with the run. One tester also saw `mix_faults` stop finality for 11 to 22 s in this emulation. Neither is diagnosed.

## One machine, against the release

`scripts/benchmark fill-heavy` ran alternately for 25 s each, which is too short to be sure of a checkpoint. Order to final at p50 / p99 was 86 / 121, 86 / 121 and 86 / 122 ms for `25513d7f`, and 113 / 161, 106 / 152 and
104 / 147 for `58cf1de`. The validators' CPU and bandwidth were equal. A matcher's bandwidth rose by 13% to 15%.

## Which limit refuses orders while the matchers have idle cores

**Question for the cluster.** Twelve matchers at 450,000 actions a second need about 54 cores, so one machine cannot show which of four limits refuses them: the block's size, an origin's share of it, the number of concurrent signature checks, or the
admission window. And in which queue does a cancel wait there? It takes 12 machines, one for the validators and two for the load.

One run each, near `b056157d`, on processors without AVX-512. At 60,000 a second, an ack took 32 / 135 ms at p50 / p99. `quote-heavy` at 450,000 had 269,000 acks a second, and 303,000 with blocks of 6 MB. `fill-heavy` at 330,000 had
191,000. A cancel's p99 was 183 ms in `bursty`, and 270 in the `peak`, which refused 137,000 orders. [The order log's throughput](order-log-throughput.md) has the analysis.

## What the machines add to a block

**Question for the cluster.** On one machine, validators that share two cores in groups of eight finalize a block in 165 ms at 10 blocks a second. Where do the other 100 to 200 ms go with 1,000 of them on virtual machines? Does pacing by
the measured delay find the best interval there? And which stage grows in a `crash`, and with 5,000 transactions a second? Only the target's own layout has those rows and links.

**These runs answered only half of it, by my mistakes.** My schedule ended each run before `bench` wrote its report, so there is no order-to-final figure and no audit. The run with transactions never started, because `bench` spent 89 s deriving
keys. The validators' traces of `194c00ee` survived. The chain made 7.1 blocks a second. Half of the validators had committed a block 275 ms after its proposal, and 90% after 332. The network took 88% of that: 50 ms for the proposal, 88 for
the notarization and 112 for the finalization. The validators' machines were 51% busy, and 21 points of that were the kernel, because the machines' tunnel costs about 125 µs a packet. So packets count there, more than bytes or signatures.

**A second question for twelve matchers.** Their traces showed slow leaders, and votes that queue behind data in the machines' tunnels. One machine has neither. Which of the fixes for them shorten the acks' tail there?

One run of 20 to 25 s each, on machines with IFMA, so none spans a checkpoint. With 200,000 accounts, the `peak` at 280,000 a second refused nothing, and a cancel took 31 / 55 ms. At 60,000 a second, an ack took 21 / 38 to 44. With 2 million
accounts and `94aad131`, `fill-heavy` at 320,000 refused nothing and was final in 73 / 152 ms, but the schedule cut its audit short. `quote-heavy` at 450,000 had 444,000 acks a second and 58,135 refusals, and passed its audit.

**Question for the cluster.** What is order to final now with 1,000 validators, after the new pacer, hedged batches and transaction bundles: calm, with 5,000 transactions a second, and in a `crash`? And is one site no worse than the
release on the same machines? One machine holds a tenth of those validators, without the cost of a packet.

One run each of `4543f693`, on machines with IFMA, in this order. Every audit passed. The last two ran with trace logs, and their hosts took 8% to 13% of the validators' time and 16% to 22% of the matchers'.

| ms | One site, `58cf1de` | One site | Five regions | With 5,000 transactions/s | `crash` |
|---|--:|--:|--:|--:|--:|
| **Order to final, p50 / p99** | 295 / 815 | **156 / 309** | **385 / 569** | **975 / 2,212** | **1,122 / miss** |
| Ack, p50 / p99 | 29 / 111 | 32 / 71 | 37 / 70 | 41 / 117 | 81 / 3,097 |
| Refused orders | 0 | 0 | 0 | 0 | 36,001 |
| Blocks a second | 12.8 | 13.3 | 7.5 | 4.6 | 7.5 |
| Mean `finalize` stage | 61 | 58 | 255 | 549 | 285 |
| A validator's cores | 0.12 | 0.12 | 0.09 | 0.12 | 0.08 |
| The median validator's apply lag, p99 | 200 | 200 | 630 | 1,600 | 1,250 |

The calm run meets its target of 420 / 600 for the first time, in one run. The release's run was the first on these machines, and its stages add up to only 169 ms, so its `final` probably includes a slow client or a slow proof server. That
column shows that one site is no worse, and not that it is twice as fast.

**Transactions do not work at this size.** Only 90,013 of 325,000 became final, and 219,884 were `Unavailable`, although 40 validators on one machine had carried them all. The validators' machines were 75% busy or stolen, and the last
validator was 23 s behind. In the `crash`, the four-core matchers fell 3 s behind.

**Question for the cluster.** With the final order path, do twelve matchers hold each of their targets for a whole minute, with an audit? And do the largest layout's machines fit: eight validators with 10 million accounts on three cores and
12 GiB, and an archive on one core, at the peak with transactions? The first takes 15 machines. The second adds five validator machines in four regions and an archive, which is 4% of that layout's validators.

[The next entry](largest-layout.md) has the answer.

## One machine got slower

Three alternating 60 s runs of each commit, with 100 validators in five emulated regions, on an idle 32-core machine without IFMA. Every audit passed.

| ms, p50 / p99 | `936f8dee` | `9dd2b211` |
|---|---|---|
| Order to final | 252 / 504; 256 / 432; 264 / miss, with 36,353 refusals | 291 / 827; 295 / 492; 293 / 741 |
| Ack | 21 / 182; 23 / 109; 28 / miss | 56 / 430; 55 / 157; 56 / 342 |
| Order log blocks a second | 118 to 157 | 72 to 80 |
| Settlement blocks a second | 15 to 16 | 19 to 21 |

**The median is 35 ms worse, and all of that is the ack.** No run meets 290 / 400. I have not found the cause. My guess is that the pacer, which sees only the validators' queueing delay, takes cores from the matchers that share this machine. The
order path's new threads are the other candidate. A run with a fixed settlement interval of 65 ms would tell them apart. [It was the pacer](delay-based-pacing.md#the-ratio-was-too-low-for-one-shared-machine).

## The final code with 1,000 validators

**Question for the cluster.** The pacer's ratio changed after the only run that met 420 / 600, and on one machine the new ratio both won and lost. Does the final code still meet it, more than once? And does `crash` still refuse orders, now that the
admission window follows a slow log? Only that layout has the validators' real queueing delay.

It does not meet it. These are four runs of `1d76991b` on one set of machines with IFMA, two for each trace. No order was refused, and every audit passed. The hosts took 7% to 8% of the validators' time.

| ms | `fill-heavy` | Again | `crash` | Again |
|---|--:|--:|--:|--:|
| **Order to final, p50 / p99** | **408 / 602** | **434 / 1,057** | **4,293 / 6,357** | **1,327 / 2,359** |
| Ack, p50 / p99 | 34 / 65 | 48 / 113 | 48 / 293 | 47 / 150 |
| Means: wait for a proposal; finalize | 77; 265 | 83; 263 | 770; 277 | 146; 268 |
| Blocks a second; skipped views | 6.5; 0 | 9.3; 2 | 7.2; 3 | 7.1; 1 |
| Longest gap between final fills | 326 | 680 | 5,295 | 993 |
| The most that a matcher's host took | 21% | 50% | 46% | 43% |

The first run is 23 / 33 ms slower than `4543f693` was on other machines, with one block a second less. That fits the pacer's higher ratio, but no run compared the two here. The second run's p99 comes from two seconds after a gap of 680 ms.

**`crash` no longer refuses orders, but settlement stalls at its start.** Most of its fills fall in those ten seconds, so the median shows it too. In the second run, no validator logged a refused proposal. So the skipped view was probably a timeout, on the first
full block after a quiet chain. I did not keep the first run's logs, and did not trace either. The release had a p99 of 1,655 ms on other machines, so this may be a regression.

## The emulation against the release

`scripts/wide-area-benchmark` of `f83732b8` ran the release `58cf1de` and `f83732b8` alternately, three times each, with no discarded run. The release needs `--no-regions`. Both are builds of the shipped release profile, with thin LTO.
The settings are the defaults: 100 validators, 4 matchers, 200,000 accounts, 300 markets, and `fill-heavy` at 60,000 actions/s with a new seed, for 10 + 60 s. The machine was an idle 32-core AMD EPYC without IFMA.
**No action was refused or timed out, and all six audits passed**, without `--rematch`, each with one checkpoint root.

| Each run, in order | `58cf1de` | `f83732b8` |
|---|---|---|
| **Order to final, p50 / p99 ms** | 848 / 1,245; 901 / 2,310; 848 / 1,516 | **266 / 342; 266 / 350; 268 / 356** |
| Ack, p50 / p99 ms | 16 / 86; 22 / 1,212; 15 / 477 | 38 / 94; 38 / 86; 41 / 100 |
| Settlement blocks a second | 3.2; 2.9; 3.1 | 18.4; 18.6; 18.9 |
| Order log blocks a second | 196; 136; 200 | 101; 103; 94 |
| A validator's cores | 0.10; 0.09; 0.10 | 0.18; 0.18; 0.18 |
| A matcher's cores | 2.24; 2.02; 2.23 | 1.67; 1.65; 1.64 |
| Steal time in `/proc/stat`, % | 0.14; 0.26; 0.11 | 0.16; 0.05; 0.15 |
| Seed | 3578081634; 2111324095; 1511140040 | 366814820; 1409972232; 3205951010 |

In the median run, order to final is 3.2 times faster at p50 and 4.3 times at p99. All three runs meet 290 / 400.

**The cost: the ack's p50 rose from 16 to 38 ms**, and a validator uses about 1.8 times the CPU. The 100 validators take 8 more of the cores that they share with the matchers, which
[probably explains the ack](delay-based-pacing.md#the-ratio-was-too-low-for-one-shared-machine); these runs do not isolate that. The worst seconds of the release's two slower runs were between the 49th and the 53rd, with a slow ack too. That is not diagnosed.

## Before the flow control: fetching or executing?

**Question for the cluster.** In a `crash`, does a validator wait for a large block's batches, or for their execution? Does the new publication of checkpoints hold with 1,000 validators while Frankfurt is cut off? And what do
5,000 transactions a second do to the pacer there? One machine has neither 720 remote voters nor the cost of a packet. The smallest cluster that answers it is the target's own, with 313 cores.

One run each of "Trace when a voter has a proposal's payloads", on one set of machines with IFMA. All seven archives were in Virginia. The hosts took 6% to 10% of the validators' time, and 11% to 16% of the matchers'.
No order was refused, no settlement view was skipped, and every audit passed. The limit is still about 160 ms.

| ms | `crash` | 5,000 transactions/s | Frankfurt cut off, 3 matchers killed |
|---|--:|--:|--:|
| **Order to final, p50 / p99** | **496 / 1,589** | **512 / 1,196** | **459 / 905** |
| Ack, p50 / p99 | 32 / 98 | 26 / 61 | 59 / 387 |
| Longest gap between final fills | 743 | 932 | **641** |
| Failed transactions | | **5.1%** | |
| Blocks a second | 7.4 | 5.9 | 6.9 |
| Means: wait for a proposal; finalize | 77; 235 | 116; 393 | 73; 282 |
| Validators' machines: user; kernel; idle, % | 21; 20; 49 | 42; 23; 29 | 27; 20; 46 |
| A validator's execution thread: running; waiting for a core, % | 2.1; 10.8 | 6.8; 31.8 | 2.7; 12.5 |

| `crash`: ms after the leader built the block; median / p99 block | 50% | 67% | 90% | Last |
|---|--:|--:|--:|--:|
| Proposal received | 51 / 76 | 58 / 91 | 110 / 133 | 374 / 1,902 |
| Payloads fetched | 51 / **79** | 59 / 98 | 109 / 161 | 211 / 1,595 |
| Block validated | 55 / **196** | 64 / 249 | 113 / 357 | 208 / 1,246 |
| Notarization received | 140 / 414 | 147 / 419 | 177 / 433 | 287 / 1,637 |
| Finalization received | 262 / 611 | 268 / 613 | 320 / 657 | 489 / 2,062 |
| Committed | 265 / 667 | 277 / 694 | 325 / 734 | 1,129 / 17,477 |

Until 90% had committed, a validator waited for messages for 92% of the time, computed for 7%, and waited for its disk for 1%. Singapore was 82% of the last tenth, and one machine there, whose host took 69%, was last in 89% of the blocks.

- **A large block waits for execution, not for its batches.** During the burst, the kernel took 39% of the execution threads' samples on one machine, mostly to clear new pages.
- **Half of the crash's p99 comes before the proposal.** The slowest blocks were committed after 667 ms, but the first second's fills took 1,696, and the backlog needed 5 s to drain.
- **The checkpoint no longer costs a vote.** One was hashed and due for publication during the cut, which had stopped finality for 5.7 and 11 s in the release.
- With nine matchers, the slowest is in every quorum: the ack's p50 rose to 150 to 240 ms in five seconds. After the heal, one validator served so many others that it uploaded 17 MB/s over the run, against a mean of 1.1.

**Question for the cluster.** Two choices depend on real contention for cores, and one machine has misled us on both before. Which fixed block interval gives the least latency today? And do other scheduling attributes of a validator's
threads shorten a block? Each run changes its setting every few seconds, so that all variants share the same machines and minutes.

These are two runs on quieter machines, without a refusal, and both audits passed. The first had a one-line patch that fixed the interval by the wall clock, for 5 s each. Each cell is the median of twelve seconds, without the first and last of each slot.

| Block interval, ms | 60 | 80 | 100 | 125 | 150 | 190 |
|---|--:|--:|--:|--:|--:|--:|
| A second's final p50 | 354 | 338 | **327** | 333 | 349 | 355 |
| Its p99 | 470 | 424 | **409** | 420 | 469 | 457 |

The optimum is flat, and worth about 25 ms against the pacer, which chose 140 ms in the second run, for 354 / 606 over the whole run.

## With the flow control

**Question for the cluster.** The delivery window, the pacer's new limits and the cheaper undo log have only run with at most 100 real validators. What do they gain or cost with 1,000: calm, in a `crash`, and with 5,000
transactions a second? And do `rotation`, `bad-receipts` and `replay` pass there at 60,000 fills a second? The validators alone need 90 cores for that rate. The rotation needs twelve more machines.

These are single runs with IFMA, and every audit passed. The matchers' signature threads needed 1.45 times as long as on the first machines for the same load, so these processors were slower.

| ms | `crash`, `65c8bb8c` | 5,000 transactions/s, `65c8bb8c` | The same, `cea98f48` |
|---|--:|--:|--:|
| Order to final, p50 / p99 | 1,475 / miss | 1,073 / 8,225 | 856 / 2,195 |
| Refused orders; failed transactions | **120,726** | 0; **64%** | 0; 46% |
| Skipped views; longest gap | 1; 886 | 8; 6,533 | 1; 1,636 |

One matcher fell a second behind in the crash, and the [new rate limit](backpressure.md) probably refused the orders. The second build restores the [smaller pool](transaction-headroom.md), and ran with 992 validators, because a copy to one machine failed.
That also kept the earlier build from starting, so I had no comparison, and took the failures for a regression. [The scenarios](scenarios-at-full-size.md#with-1000-validators) have their own entry.

**Question for the cluster.** Those runs were worse than the earlier build's, but on slower machines, and four changes followed them. On one set of machines, does the final code beat the earlier build with transactions, calm and in a `crash`? Does it
still survive the lost region, and does `replay` pass?

I gave back one cluster unused, because its machines could not all be reached. These are single runs on the next, with IFMA, in this order, and with trace logs. The three `fill-heavy` columns share one trace. The hosts took 2% to 4% of the validators'
time and 5% to 6% of the matchers' in the two profiled runs. No order was refused, and every audit passed.

| ms | 5,000 transactions/s, `a8a5586b` | The same, `5fc1e3de` | `crash` | Frankfurt cut off, 3 matchers killed | Calm |
|---|--:|--:|--:|--:|--:|
| **Order to final, p50 / p99** | 819 / 2,851 | 991 / 5,177 | **729 / 1,163** | **420 / 725** | **352 / 561** |
| Ack, p50 / p99 | 28 / 57 | 28 / 57 | 31 / 147 | 35 / 80 | 24 / 46 |
| Longest gap between final fills | 2,687 | 4,760 | 659 | **286** | 350 |
| Failed transactions | **52%** | **58%** | | | |
| Blocks a second; skipped views | 3.8; 1 | 5.2; 7 | 9.0; 0 | 8.7; 0 | 8.8; 0 |
| Means: wait for a proposal; finalize | 262; 615 | 525; 759 | 64; 256 | 58; 301 | 56; 251 |
| A validator's cores | 0.12 | 0.13 | 0.08 | 0.10 | 0.11 |

**The transactions' failures were no regression.** The earlier build failed 5% on the first machines and 58% on these, so a quarter of a core is at the edge of that load. By the nodes' start, a checkpoint was due for publication during the cut.

| ms after the leader built the block; median / p99 block | 50% | 67% | 90% | Last |
|---|--:|--:|--:|--:|
| Calm: proposal received | 50 / 73 | 57 / 86 | 109 / 132 | 128 / 333 |
| Block validated | 59 / 89 | 74 / 107 | 115 / 159 | 170 / 480 |
| Notarization received | 148 / 243 | 156 / 253 | 175 / 290 | 205 / 465 |
| Finalization received | 291 / 460 | 298 / 474 | 350 / 524 | 392 / 687 |
| Committed | 299 / 505 | 312 / 524 | 357 / 596 | 508 / 2,075 |
| `crash`: payloads fetched | 50 / 87 | 57 / 136 | 110 / **255** | 132 / 611 |
| Block validated | 55 / **102** | 64 / 143 | 113 / 282 | 151 / 538 |
| Finalization received | 268 / 598 | 274 / 601 | 328 / 628 | 351 / 850 |
| Committed | 272 / **880** | 284 / 900 | 331 / 952 | 420 / 8,724 |

The calm run is 2.2 times the limit of about 160 ms at p50, and 3.5 times at p99. Until 90% had committed, a validator waited for messages for 89% of the time, computed for 10%, and waited for its disk for 1%. Its machine was 39% idle.
Singapore was 79% of the last tenth, and one machine there, which was 90% busy, was last in half of the blocks.

**What stands in the way.**

- **Calm:** the second round of votes takes 133 ms against the first's 93, on machines whose eight validators work at once. More blocks only move the wait there, as the sweep showed.
- **`crash`:** a large block is now validated in 102 ms instead of 196, on slower machines, and the first second's p99 fell from 1,696 to 905 ms. But all ten seconds stay near 1,000, and the median is worse than the earlier build's 496 on faster machines.
  The slowest blocks are committed 280 ms after their finalization arrives, and distant voters get their payloads later than before (255 against 161 ms). Neither is traced, and the two builds did not run `crash` on the same machines.
- **Transactions:** one costs each validator [8 to 12 µs](cost-per-transaction.md), against an estimated 4.

The largest layout did not run, and neither did the bursts with 2,000 transactions a second.
