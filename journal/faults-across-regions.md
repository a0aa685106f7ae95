# A lost packet, a returning region and a crash

Three figures across regions were above their targets. Each had been one run on a noisy host, so the first job was to find out which of them the system causes.

## 0.1% packet loss

The simulator now stalls a link for TCP's retransmission timeout at each lost packet. With 36 validators, that takes order to final to 203 / 297 and 201 / 287 ms (p50 / p99, two seeds of 40 s). A block's p99 is 243 ms, which is the
time with Frankfurt cut off: Tokyo's votes replace those of a stalled row, so no retransmission is waited for.

`scripts/wide-area-benchmark --loss-percent 0.1` with 100 validators, in ms:

| Machine | Order to final, p50 / p99 | Ack p99 |
|---|---|--:|
| Shared, with IFMA, data in memory, and priority over the other work; two runs of 30 s | 232 / 309; 246 / 346 | 40; 48 |
| Idle, without IFMA, 70% busy, with steal; 35 s | 305 / 459 | 124 |
| The same without loss; 20 s | 317 / 500 | 193 |

The earlier 627 ms did not recur, and I changed nothing for it.

## The tail after Frankfurt returns

During the 20 s, each second's p99 is 400 to 450 ms. Then 30 validators fetch and execute 20 MB each at once, which takes them 4 to 20 s. On one machine, they do so on the matchers' cores and disk.

| 100 validators at 60,000 fills/s | Cores that the host took | The worst second's p99, ms |
|---|--:|---|
| Without IFMA, on disk | 2; 2; none | Refusals; refusals; 910 |
| The same with the data in memory | 2; none; none | Refusals; 600; 540 |
| With IFMA, in memory | None | 473 |
| The same with 0.1% packet loss | | 750, during the cut-off |

**The tail is in the ack,** which no validator takes part in, and it follows the host's steal. Without IFMA, the emulation needs 25 to 28 of its 32 cores, and the matchers then have no margin. I had suspected the validators' catch-up requests,
but the time from proposal to final hardly changes. One run with loss on that machine also had a gap of 2 s with one skipped view, which I did not trace. On separate machines, no such tail [has appeared](where-the-time-goes.md).

**Not built: a catch-up that shares one download in each region.** Every returning validator fetches its own copy across an ocean, and changes its peer after four responses on average, so it probably spends most of its time in TCP's slow start.

## A crash

At 120,000 fills/s and 7 blocks a second, a block holds 0.3 MB of its 1 MiB, so its limits do not matter. With spare cores, a crash costs little: 210 / 309 ms with 40 validators. So I pinned those 40 to five cores, which the crash saturates.
Fills then take about half of the CPU time, and the profile is flat.

**Pre-execution stopped when it was needed most.** It allowed 2 MiB of batches that were not final, for a block and its child. With five blocks in flight and a second of latency, a crash exceeds that, and the execution moves behind the proposal.

| `crash`, 40 validators on five cores, one trace, in turn | Order to final p99, ms |
|---|---|
| 2 MiB | 1,036; 1,253; 1,073; 942 |
| **6 MiB** | **795; 717; 901** |
| 6 MiB, and an interval of up to 150% of the base latency while blocks queue for longer (a local edit) | 868; 963 |

**With 1,000 validators, the matchers are the first limit.** In a run before this change, their four cores lost 21% to the host. The ack's p99 reached 2.9 s within three seconds of the crash, and 36,001 requests were refused, so there is no final p99. The slowest
blocks were committed after 0.9 s. The change has not run there.

**What settlement adds to a crash.** These are two unaudited runs of 35 s with 100 validators, at 60,000 actions a second before the crash, on a shared machine with IFMA. The pacer's ratio was 5.

| Validators' cores | Order to final, p50 / p99 ms | A second's final p99, less its ack p99: calm; in the crash | p99 of the `finalize` stage |
|---|---|---|--:|
| Any of 32 | 295 / 473 | 215; 260 to 315, and 404 in its first second | 315 |
| 12, which matchers could also use | The matchers refused 168,870 orders | 240; 510 to 540 | 500 |

So settlement adds 50 to 100 ms with spare cores, and about 300 without them. The first second is probably the worst because the pacer needs ten blocks to slow down. The seconds of delay were again in the ack. I changed nothing for this.

## Frankfurt's return, with the slower pacer

Two audited runs of 45 s after `85c6b0fc`, on 20 cores of a shared machine with IFMA and with the data in memory, refused no order. The worst second's p99 was 705 and 520 ms, both after the return. The machine without IFMA, where
orders had been refused, did not run this again, so the refusals are not shown to be fixed.
