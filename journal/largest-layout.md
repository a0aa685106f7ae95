# A rehearsal of the largest layout

The target is the `peak` with 10 million accounts, 10,000 markets and 5,000 transactions a second, on 1,000 validators in five regions, with no refusal and a final p99 of 800 ms. One run takes about 120 core-hours. So I first ran its twelve
matchers alone, and then with 4% of its validators. **Both failed, and a run of the whole layout would be wasted until they pass.**

## Twelve matchers for a whole minute

Commit `e4e78ca4`, one run each, on 8-core machines with AVX-512 IFMA, and two load machines. Every audit passed, without `--rematch`.

| | `bursty` | `peak`, 120 s | `quote-heavy`, 450,000/s | `fill-heavy`, 300,000/s |
|---|--:|--:|--:|--:|
| Refused | 0 | 21,246 of 27.8 million | 31% | 25% |
| Acked a second | 64,000 | 224,000 | 280,000 | 218,000 |
| Cancel ack, p50 / p99 ms | 70 / 216 | 86 / 379 | 213 / miss | |
| Final, p50 / p99 ms | 154 / 664 | 143 / 1,106 | miss | 643 / miss |
| Mean `order_log` stage, ms | 32 | 63 | 162 | 108 |
| Order log blocks a second | 98 | 49 | 17 | 22 |
| A matcher's cores, mean | 1.4 | 2.8 | 3.1 | 2.6 |
| Matchers whose host took over 30% | not sampled | 3, up to 62% | 4, up to 55% | 4, up to 56% |

An hour earlier, on other machines, 27 s runs of `94aad131` had acked 444,000 and 320,000 a second. **These runs cannot separate three causes:**

1. The hosts. A quorum is 9 of 12, so a fourth slow matcher is in every quorum. That fits the `peak`, which nearly passed with three.
2. A rule in the SDK that shrank a link's window after a late ack. `7dc1ed40` removed it. But the rehearsal below ran without it, and still had 4.8 million `Overloaded` refusals.
3. The limit on a sudden burst, `10b124be`, and the run's length. That limit halved a cancel's p99 only in a model.

The matchers' cores were mostly idle or stolen, so the admission window refuses long before the CPU does. My guess is that it is sized for a faster log round than 160 ms. Next time: read each machine's steal in the first 10 s, replace the bad
ones, and alternate with `94aad131` on the same machines.

In the `peak`, the refusals came within 8 s of the step to 300,000, and the first 5 s had acks of 2 to 3 s. A checkpoint's seconds were the other bad ones, with a final p99 of 1.8 s against a median second's 0.25.

## With 41 validators in four regions

Commit `7dc1ed40`, 150 s, on the same matchers. Five 3-core machines with 12 GiB held eight validators each, and a single-core machine held an archive. The audit passed.

| | Calm, 150,000/s | Whole run |
|---|--:|--:|
| A second's final p99 | 570 to 1,100 ms | a miss in 77 seconds |
| Refused | 0 | 4.8 million `Overloaded`, and 1.8 million `SettlementBacklog` |
| Transactions that succeeded | | 412,345 of 775,000, with a median of 7.5 s |
| Longest gap between final fills | | 10.8 s |
| Skipped settlement views | | 15, with the warning "the leader omits an overdue transaction" |

**The machines fit, but only just.** A validator's peak memory was 1,145 to 1,362 MiB, against a target of 1,100, and the fullest machine had 957 MiB left. Without transactions, it was 1,051 to 1,076. A matcher used 5.5 GiB. Eight validators wrote about 7 GB,
and a matcher up to 8 GB, of about 22 GB free. `bench` needs 100 s from the start to its first request, and the audit 80 s.

**The validators' cores do not fit.** Their machines were 1% to 22% idle, at 0.26 core for each validator. An execution thread ran for 19 to 27 s, and waited for a core for 93 to 118 s. Once transactions are late, validators refuse the blocks of
honest leaders that omit them, which costs more views. The `history` thread took 11 to 31 s on the two validators that I sampled, as much as execution. That sample includes the audit, so I do not know how much of it served `bench`, which
downloads whole blocks to see its transactions.

In order of likely gain:

1. Serve clients their transactions' outcomes without the blocks' batches, and measure the `history` thread again.
2. Cut a transaction's cost on the execution thread, about 25 µs by the counters, and stop [the SDK's window](transaction-bundles.md) from collapsing after timeouts.
3. Let a leader that is merely behind keep its view.
4. Size the admission window by the log's measured round.

## The three causes, separated

**Question for the cluster.** With the SDK's rule removed, and with no machine whose host takes over 25% at the start, do twelve matchers still refuse orders in a whole minute? One machine has too few cores for them. It takes the same 15 machines.

They do. These are single runs of `a0badca9` with IFMA, and each audit passed. With five busy loops, no host took over 7%; under the real load, they took 1% to 41%, and the worst machines changed from run to run.

| | `fill-heavy`, 300,000/s | `quote-heavy`, 450,000/s | The same, with another load machine | `peak`, one of two shards |
|---|--:|--:|--:|--:|
| Refused | 1.6% | 23% | 20% | 0 |
| Mean `order_log` stage, ms | 70 | 154 | 136 | |
| Cancel ack, p50 / p99 ms | | 215 / miss | 200 / 4,162 | 78 / 201 |

I replaced the `peak`'s first load machine before I had checked that its report was fetched, so that half is lost. `fill-heavy` had a final p99 of about 300 ms for 40 s, and refused orders in its first 8 s and its last 18.

**In `quote-heavy`, three matchers had fallen behind for good.** They sent under 9 MB/s and had idle cores, but received 102 to 180 MB/s against the others' 51. Six peers uploaded 90 to 114 MB/s instead of 64. So a lagging matcher
downloads each batch two or three times, and the nine others are in every quorum. The first load machine was saturated too.

**Question for the cluster.** Three causes have fixes now: the admission window follows a slow log, a lagging matcher keeps its live batches, and a leader publishes a checkpoint only once a quorum has its root. Which refusals remain on twelve machines?
`quote-heavy` gets a third load machine.

None. These are single runs of `6420d8b7` with IFMA, on new machines, and each audit passed. The hosts were also quieter in the first, so the runs do not separate the fixes; [the models](order-path-model.md) do.

| | `fill-heavy`, 300,000/s | `quote-heavy`, 450,000/s | `peak`, 120 s |
|---|--:|--:|--:|
| Refused | 0 | 0 | 0 |
| Final, p50 / p99 ms | 71 / 242 | 100 / 1,589 | 100 / 1,892 |
| Ack | 37 / 79 | 50 / 203 | 41 / 213 |
| Cancel ack | | 52 / 130 | 52 / 157 |
| Matchers whose host took over 25% | 0 | 3 | 4 |

The two bad final p99s come from 14 and 22 seconds in which the acks and every stage of the nodes were fast. So a client learned of finality late.

**Question for the cluster.** Does the rehearsal pass now, for the whole five minutes, and do the disks hold them? In the first one, six ordinary validators were archives by my mistake, which explains the `history` thread. This one has a single archive.

The orders do, and the disks keep 12 GB free. This is one run of `342bce89`, with 300 s of `peak`, and its audit passed in 127 s.

| | First rehearsal | Now |
|---|--:|--:|
| Refused actions | 20% | 0 of 54.7 million |
| Failed transactions | 47% | 2.2% |
| Cancel ack, p50 / p99 ms | 164 / 512 | 32 / 84 |
| Final, p50 / p99 ms | miss | 449 / 4,391 |
| Skipped settlement views | 15 | 7 |

Most seconds had a final p99 of 450 to 700 ms. **One machine in Virginia ran out of memory** in the peak: its validators grew from 1,140 to 1,500 MiB, finality stopped for 5.3 s, and the kernel killed one. The other machines' validators ended near 1,250 MiB.
Virginia's two machines hold every near leader here, and were 1% to 4% idle.

## The whole layout

**Question for the cluster.** The rehearsal's stall came from memory, and a validator now needs 180 MiB less. With 1,000 validators, only two of a machine's eight store each checkpoint. Does the final code meet the target on the whole layout? And does it
lose no acked fill, and recover within 30 s, when Frankfurt is cut off and three matchers die in the peak? Only the layout itself, with 494 cores, answers that.

**It does neither.** These are two runs of `1d76991b`, with one trace, on one set of machines with IFMA. Each has 300 s, of which seconds 163 to 223 are at 300,000 actions a second. Both audits passed, without `--rematch`.

| | No fault | With the faults from second 182 to 202 |
|---|--:|--:|
| Before the peak, the median second's final p50 / p99, ms | 635 / 844 | 635 / 831 |
| Refused, of 54.7 million actions | 2.5%, all in seconds 177 to 225 | 23%, and 1% timed out |
| Failed transactions, of 1.5 million | 12% | 6% |
| Cancel ack, p50 / p99 ms | 81 / 586 | 59 / miss |
| Longest gap between final fills | 3.7 s | 52 s |
| Settlement blocks a second; skipped views | 5.4; 4 | 5.7; 3 |
| A validator's cores; memory at the median and at most, MiB | 0.22; 1,030 and 1,394 | 0.21; 1,009 and 1,203 |

- **The refusals came from the matchers,** whose hosts took 32% to 55% of three and about 20% of two more. The rehearsal had refused nothing with three such hosts, but it had 41 validators and a wider admission window, so the cause is not separated.
- **Settlement is too slow even before the peak.** `finalize` took 478 ms, against 265 with a third of the load and no transactions. At 5.4 blocks of 1,024 transactions, the chain carries only 10% more than it is offered, so any stall fails some.
- **The faults lost no acked fill.** No receipt expired or was rejected, every matcher ended with no unresolved receipt, and the 1,000 validators agreed. 1,070 acked orders became final only after `bench`'s 10 s.
- **Latency returned 37 s after the heal, not within 30.** The three killed matchers were drawn at random, and restarted at the heal. [A fourth was already far behind](stall-with-nine-matchers.md), so the order log had no quorum until they had replayed their blocks.

Sending the 475 MB archive to 146 machines took 135 s, and a load machine needs 150 s until its first request. I allowed less in both runs, and started `bench` again by hand on the idle cluster.

While the second audit ran, the idle validators' machines ran [simulator seeds](simulator-findings.md). 46 of them finished their 800 in time, and two of those 36,800 seeds failed. The others printed no failure, but also no count.

## Twelve matchers with the final code

**Question for the cluster.** The SDK now leaves a late source of blocks, which only a mock has shown, and two constants of the admission changed. Do `quote-heavy`, `bursty` and the `peak` pass on the twelve machines?

Only the `peak`'s refusals and finality do. These are single runs of `1d76991b` with IFMA, on new machines, and each audit passed.

| | `quote-heavy`, 450,000/s | `peak`, 120 s | `bursty` |
|---|--:|--:|--:|
| Refused | 4.4% | 0 | 0 |
| Final, p50 / p99 ms | miss | 228 / 557 | 235 / 541 |
| Cancel ack | 123 / 1,663 | 71 / 173 | 52 / 130 |
| Mean `order_log` stage | 121 | 54 | 25 |
| Matchers whose host took over 15% | 4 | 5 | 7 |

The `peak` has no second above 770 ms now, although the validators' host took 62%, so the late source of blocks seems fixed. **`quote-heavy` refused orders again.** Its log round was almost three times that of `6420d8b7` on other machines. Either these
machines were slower, or the admission's two new constants, which were chosen for cancels in an overload, cost capacity. I did not run both builds on one set of machines.
