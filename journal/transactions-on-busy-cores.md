# Transactions on saturated cores

## Problem

In [the first rehearsal of the largest layout](largest-layout.md), 47% of 5,000 transactions a second failed, and [with 1,000 validators](transaction-bundles.md) 72%. The validators' cores were saturated. The suspects were
the blocks that clients download, a transaction's CPU cost, and the SDK's window. **Most of the loss was none of these, but waiting and repetition on the way to the leader.**

The `history` thread, which had seemed to serve clients, is an archive's mover. Clients' reads run on the `client` threads.

## Roofline

`perf` over 21 of 24 validators in five emulated regions: `a0badca9` with LTO, Zen 5 with IFMA, `peak` at 150,000 actions/s, 2 million accounts, 10,000 markets, 5,000 transfers/s, one run of 15 s. A validator that served no client used 0.13 core,
and the others up to 0.25. The shares are sums of symbols.

| Part | Cores | Floor |
|---|--:|---|
| 50,000 fills a second | 0.023 | Cache misses. No symbol grows with the count of markets. |
| Transactions' signatures | 0.013 | 0.016 at [3.2 µs](ed25519-ifma.md) each, so the sampled symbols are at that floor. [Without AVX-512](ed25519-fma.md), 0.028 in batches of 1,024 and 0.038 in batches of 128; Zen 3 machines take about twice that. |
| Their digests, caches, copies and execution | About 0.015 | Flat; no symbol above 0.003 |
| Switching and waking threads | 0.018 | |
| A bundle's packets through a tunnel, by arithmetic | 0.02 | 39 frames a second in and out, with their acknowledgements, at 125 µs |

So a transaction costs every validator about 6 µs here, and by estimate 20 µs on Zen 3, or 0.1 core, most of it the signature. Only fewer checks could halve that. Sampling cannot: a third of the voters plus the faulty ones make a quorum, so each
voter would still have to check about two thirds. **The cost fell little; the path to the leader is what changed.**

## Method

`scripts/wide-area-benchmark` with 24 validators pinned to three cores, 15,000 actions and 5,000 transfers a second from 16 clients for 30 s, and an MTU of 60,000. The builds had no LTO, which saturates those cores. Four clusters
ran at once on a shared 32-core machine, and the variants took turns on its cores. Some builds logged each group of transactions, or each step of one account in 251. Each row includes the earlier ones.

| Change | Commit | Failed of 150,000, each run | Median, s |
|---|---|---|--:|
| Before | | 21,721; 22,527; 32,271 | 2.5 to 4.0 |
| SDK: blocks without batches; a timeout keeps the window, and follows the latency | `806c157fa` | 835; 4,394; 5,867; 6,513; 8,382; 9,122; 10,537; 16,501; 24,541; 31,861 | 1.7 to 5.6 |
| The signature job at the replica's priority, and one wait for three steps | Part of the next | 2,332; 8,289; 8,763; 11,050 | 1.2 to 3.9 |
| Only a transaction's first validator repeats it, a second after its last copy; a queue of 8,192 | `04399e6b8` | 3,896; 5,497; 26,005; 33,162 † | 2.4 to 4.7 |
| Bundles of up to 256; fewer copies | `e419bb1b7` | 0; 2,258; 3,529; 8,154 | 0.9 to 2.4 |
| **The steps queue like blocks; a leader passes its pool on** | `0e6f8a446` | 0; 0; 0; 14; 2,058; 2,315; 43,507 † | 0.7 to 1.1; 6.2 † |
| SDK: a slow download is finished | `52d344833` | 0; 0; 876 | 0.8 to 1.4 |
| SDK: one refusal leads to the block | `95fa7349c` | 0; 0; 4,040 | 0.7 to 2.1 |

† The matchers refused orders too, and the validators got only 2.6 to 2.85 cores, so other work on the machine probably interfered.

The runs vary too much to give each row its own gain, and the fourth shows none. The orders' final p99 was 590 to 670 ms before, and 550 to 810 after. In between it reached 1.3 s.
With LTO, the same cores were 85% to 94% busy, and the rows did not differ: 0, 0 and 2,075 failures before, none in three runs of `0e6f8a446`, and 0, 464 and 2,472 with the next row's client.

On separate machines, the second rehearsal included `0e6f8a446`, but not the last two rows. There 2.2% failed, with a median of 1.0 s. Its archives were also placed differently.

## What the traces showed

- **The leader checked all signatures at nice 10.** With 16 validators on two cores, that priority alone took the failures from 58,000 and 66,000 to 17,000 and 29,000. [An earlier test](transaction-bundles.md) of it had shown no gain,
  probably because the window collapsed.
- **Blocks starved admission.** A busy executor always has a command queued, and commands overtook requests. Letting admission overtake pre-execution, part of `04399e6b8`, did not help, and `0e6f8a446` removed it.
- **Each term began with half a second of nearly empty blocks**, while the lagging first validators found their transactions again. A term lasts 1 to 2 s, and 7 blocks a second hold only 7,168 transactions, so the backlog never drained.
- **Copies filled the leader's queue.** Relays and former leaders repeated their pools too. A leader received up to 21,000 a second and dropped 15,000.

| Mean, ms, two runs each | `e419bb1b7` | `0e6f8a446` |
|---|--:|--:|
| From the client's call until its validator forwards it | 278; 387 | 74; 78 |
| Until it reaches the leader that proposes it | 285; 420 | 91; 77 |
| Until that leader's pool | 72; 91 | 24; 19 |
| Until the block | 110; 153 | 72; 71 |

## The SDK

- **Wrong guess: keeping the window would help by itself.** With 16 validators on two cores it seemed to do harm, but I had compared a build with LTO to one without. The first two rows above are a fair comparison. More transactions in flight also meant more copies.
- One timeout covered both the wait for a connection's download and the call's own. After one slow download, each waiting call started another just before its timeout, so none finished, and all failed over.
- After a failover, an executed transaction collected `SequenceUsed` from up to 16 validators, about a second each, and each refusal moved the whole client to another validator. Tests with mock nodes show both fixes. I did not find why a
  download is slow in a run's first seconds, where most remaining failures are.

## Memory

With 2 million accounts, one run each, a validator peaked at 272 to 293 MiB without transactions. With them, one that served no client peaked at 284 to 300, and the others at up to 336. Before `e419bb1b7`, which trims decoded lists and counts transactions among the
recent blocks' bytes, that was 283 to 341, so it gained nothing measurable.

**The rehearsals' growth is not the transactions'.** In the second, all eight validators of one machine grew together, by 50 to 150 MiB at each checkpoint, and little in between. That machine was 0% to 2% idle, and a validator's background jobs took 214 s there, against 87 s
on a machine with idle time. I infer that the starved scan keeps its captured state for most of each minute.

## What stands in the way

- A block holds 1,024 transactions, so the chain needs well over five blocks a second, and the pacer slows it on saturated cores.
- A client's window ends at 4,096, so at a latency of 2 s one client completes about 2,000 a second.
- A voter compares each pre-executed write with a block's transactions in a hash set. That is 1% to 2% of its time, which a bitmap of accounts could save. It was not built.
