# An hour under load

## Problem

No role's memory had levelled off after 12 minutes, and [no run had lasted an hour](compact-accounts.md#long-runs).

## The run

`936f8dee`, with 4 matchers, 4 validators, 1 million accounts and 20 markets, so that new balances stay few. One hour of `fill-heavy` at 60,000 actions/s was replayed in 60 contiguous parts. There was no gateway and no audit,
because old history objects were emptied to save space. Other work kept the machine's load at 50 to 170, so **only 117 of 216 million actions were acked, and the latency means nothing.**

| Minute | 10 | 20 | 30 | 40 | 50 | 60 |
|---|--:|--:|--:|--:|--:|--:|
| Acked a second in the 10 minutes before, thousands | 39 | 53 | 26 | 26 | 26 | 25 |
| Ledger snapshot, MiB | 158 | 172 | 178 | 182 | 185 | 188 |
| Validator, MiB | 320 | 346 | 355 | 378 | 384 | 399 |
| Archive validator, MiB | 384 | 471 | 482 | 484 | 486 | 487 |
| Matcher, MiB | 1,749 | 1,845 | 1,909 | 1,909 | 1,909 | 1,909 |
| Execution thread of a matcher, µs per acked action | 2.3 | 2.5 | 2.1 | 2.2 | 2.2 | 2.3 |
| The same of a validator | 0.53 | 0.59 | 0.50 | 0.51 | 0.53 | 0.49 |

CPU time, descriptors and the disks of nodes that are no archives were level. So was a matcher's memory, though the falling rate helped it. A validator gained 79 MiB for 30 MiB of snapshot, and an archive was up to 127 MiB above it.

## The heap crept

Nothing leaked: a purge returns the excess. With purging off, the resident size is every page that the heap has ever used, and I infer that mimalloc gives new threads and other size classes different free pages.

| Option | Verdict |
|---|---|
| mimalloc's timed purge | It would return a checkpoint's overlays each minute, and [their page faults](checkpoint-pacing.md#the-cause) delayed blocks. |
| Smaller or streamed history objects | Not built. They would lower an archive's peak by an estimated 10 to 20 MiB, and not end the creep. |
| **Purge when the resident size is 12 MiB above the largest purged heap, at most every 5 s** | Chosen (`8deef99ff`). Purges become rare once the live data has had its peak. |

Two old and two new validators in one cluster, for 35 minutes at an offered 40,000 actions/s, of which half were acked; one run:

| MiB | Minute 10 | Minute 20 | Minute 35 | Peak |
|---|--:|--:|--:|--:|
| Validator, before | 269 | 302 | 308 | 308 |
| After | 245 | 255 | 266 | 267 |
| Archive, before | 314 | 341 | 383 | 383 |
| After | 270 | 281 | 314 | 329 |

From minute 10 on, the new validator's 21 MiB match the snapshot's growth of 17. The archive still varies with its history moves. The purges' effect on latency was not measured.

## A second attempt

`a0badca9` ran the same load on the same kind of machine, at a load average of 400. I stopped it after 12 minutes, because 30% of the actions had no ack. **A valid hour needs a machine of its own, and has not run.**

## With 10 million accounts

In the [three runs](recovery-at-ten-million-accounts.md#three-runs) of `peak` at 150,000 actions/s, the peak resident MiB were:

| | After about 130 s: validator; archives | At the end, after 290 to 330 s and the faults |
|---|--:|--:|
| 1, without purges | 1,049; 1,067 to 1,103 | 1,137; 1,150 to 1,205 |
| 2 | 1,044; 1,048 to 1,057 | 1,119; 1,151 to 1,186 |
| 3 | 1,041; 1,038 to 1,062 | 1,103; 1,119 to 1,148 |

**So 1,100 MiB holds for two minutes of `peak`, and not for five.** A ledger that was just restored after four minutes takes about 1,050 by itself, because buyers keep gaining balances. Only the 305 MiB of owner keys
could make room, and [later did](owner-keys-on-disk.md). A matcher needs 5.4 to 5.9 GiB, and 6.5 after a state sync, which keeps the old state until the new one is loaded.
