# Attempts to repeat unexplained failures

Unless a section names another, a model developer ran the clusters on the release build of `d09fb2f`. Other work shared the 32 cores and the disk, at load averages of 90 to 520.
Nothing was changed as a result.

## A stall after a long pause

[Trading once stalled for 14 s](timeout-memory.md). Each of 40 trials paused a random `f + 1` members of both committees for 100 s, resumed
them, and paused a random `f` about 5 s later, under 20 orders a second. The clusters had 4, 7 or 12 matchers, and 4 or 7 validators.

| Trials | Longest ack | Longest final fill | Observation |
|--:|--:|--:|---|
| 27 | 0.9 s | 1.1 s | |
| 4 | 1.9 s | 2.6 s | They ran together, at the highest load. |
| 5 | 0.8 s | 2.6 to 6.7 s | Settlement skipped at most one view, and its p99 was at most 80 ms. The client probably read from paused validators. |
| 4 | 5 to at least 14 s | 5 to at least 11 s | They ran together, and were slow before the second pause. One refused 95 orders as `Overloaded`. |

The last four skipped one view between them, so no timeout had grown. Only the stages that sync a vote were slow, at 0.75 to 1.6 s on average,
against at most 14 ms for certification. That points to the shared disk, whose latency was not recorded. The 12 trials on tmpfs are all in the first
and third rows, but ran later. The original trial was on an overloaded machine too, and may have had the same cause.

## Cancels in overload

Four matchers shared two cores with each other and with other work. `fill-heavy` with 5% cancels ran for 25 s, on tmpfs. A cancel is missed after 10 s.

| Offered a second | Acked a second | Cancel ack p50; p99 | Missed cancels |
|--:|--:|--:|--:|
| 30,000 | 30,000 | 0.1; 0.6 s | 0 |
| 60,000 | 42,000 | 0.4; 3.6 s | 0 |
| 60,000 | 39,000 | 0.8; 4.0 s | 0 |
| 60,000 | 30,000 | 2.0; 7.7 s | 0 |
| 60,000 | 22,000 | 7.2 s; missed | 7,157 of 68,111 |
| 100,000 | 34,000 | 2.4; 7.1 s | 0 |

So **cancels can still be missed**, and their [latency target](cancels-under-overload.md) is far off on starved matchers. No action ended as `Syncing`.
The run with misses also had a gap of 4.4 s between final fills, with one skipped view. Its logs were not kept. [A starved client](bugs/missed-cancels.md) later repeated the symptoms.

## Short stalls, and a validator's memory

Four matchers and four validators settled 3,000 fills a second for 100,000 accounts, for 15 minutes on tmpfs. The longest gap between final
fills was 367 ms, and settlement skipped no view. That is a twentieth of the load at which the stalls were seen, so it does not exclude them.

Three validators' anonymous memory grew from 23 to 33 MiB, by 1 to 2 MiB in the last five minutes. The archive's rose from 35 to 146 MiB in the
minute of its first move to the history store, and stayed there. The growth to 604 MiB at peak load was not rerun.

## A gateway's memory under unread responses

1,000 unread responses once raised a gateway's memory from 112 to 969 MiB. That repeats on `332a956`, and is bounded. One account had 10,000 orders, a response
of 2.2 MB. Each connection asked for them once, with a receive buffer of 4 KiB, and read nothing for 14 s. The rows of each gateway ran in this order, at load averages of 240 to 650.

| Gateway | Connections | Addresses | Status 200 in each round | Resident MiB after each round |
|---|--:|--:|--:|---|
| First, from 123 MiB | 1,000 | 1 | 29 | 973, 1,009 |
| | 1,000, at 50 a second | 1 | 58 | 1,013 |
| | 4,000 | 1 | 29 | 1,051 |
| | 1,000 | 16 | 238 | 1,624, 1,652 |
| | 4,000 | 64 | 476 | 2,040, 2,068, 2,068 |
| Second, from 120 MiB | 3, then 10 | 1 | All | 502, 536 |
| | 1,000 | 1 | 29 | 590, 598 |

29 and 238 responses are the [limits](../docs/gateway.md#limits) of 64 MiB for an address and 512 MiB in all. Twice as many passed in a round that outlasted the first
ones' timeout. The others got 429 or 503, except up to 88 that had no answer yet. Another address was served at the end of each round, except in those with 64 addresses, where it got 503.

Most of the first step is [mapping ahead](../docs/clusters.md#sizing): when its peak first passes 128 MiB, a gateway maps twice that peak, up to 640 MiB. Three responses
triggered it on the second gateway, and the 1,000 then added 54 MiB. The limits count only the bodies, so allow about 2 GiB for a gateway that many addresses flood.

A control later confirmed that. It ran `5586fc5` beside a build in which a gateway maps nothing ahead, three times each, in the development profile at load averages near 200. Each connection
came from one address and left one list of 10,000 orders unread for 9 s. In every round 27 got status 200, and the rest 429.

| Resident MiB | Before | 1,000 connections | 1,000 again | 4,000 |
|---|--:|--:|--:|--:|
| Mapping ahead | 508, 508, 513 | 604, 632, 597 | 636, 632, 635 | 668, 698, 671 |
| No mapping ahead | 150, 144, 143 | 380, 388, 393 | 406, 394, 403 | 460, 452, 475 |

So the responses cost 230 to 250 MiB once, and not 800. The 64 MiB of retained bodies are part of that; the rest is probably the working memory of an address's 16 concurrent reads, which the
heap keeps. A repetition adds under 40 MiB, and a further connection about 20 KiB. Nothing was changed.

## A wiped validator on a saturated machine

[Two runs ended](checkpoint-pacing.md#state-sync) before a wiped validator voted, after 44 and 53 s. On `332a956`, one of six validators was wiped six times, with 2 million
accounts, 10,000 actions a second, data on tmpfs, and load averages of 350 to 450. It voted within 32 blocks of the others after 45, 22, 21, 15, 26 and 11 s.
The load had ended before the last of them did.

The slowest took 27 s to download and restore its snapshot, and 15 s to replay 1,734 blocks. So a saturated machine alone gives such times, and no trial hung.
The original load was five times as high, and was not rerun.

## A wiped matcher that reaches no archive

[With seed 3](fault-findings.md#mistakes-in-the-test) of `tests/faults/run --size small`, such a matcher did no state sync. That repeats on `332a956`, and the run passes: the matcher
stayed at height 0 for the fault's 8 s, and replayed the blocks once the archives returned.

It is slow, but does not hang. In a copy of the test that held the fault until the matcher was ready, six wipes took 5, 10, 14, 17, 18 and 26 s, each with a state sync.
The first download began after 2.5 to 10 s. Six wipes that could reach the archives took 1.1 to 1.9 s.

By the code, a syncing node sends every second history request to an archive and the others to a random peer, and waits 1.25 s for each that is silent.
Three of this cluster's four validators are archives, so one request in eight reaches the fourth. The order log then starts the same search.
The bug is [open](bugs/wiped-matcher-asks-silent-archives.md).

## Six simulator seeds

Seeds 1310016103, 1310028115, 1310037055, 1310001071, 1310046962 and 1310063872 [once failed](simulator-findings.md), and five were matched to a
fix only by their traces. All pass on current code, with and without `--rotate-validators`. That shows little, because any change to the
replicas moves a seed's schedule. So they were also run on `d2fb382`, with each fix applied alone:

| `d2fb382` with | The first three: an archive lacks a block | The last three: a rotation hangs |
|---|---|---|
| No fix | All fail `History` | All fail `Liveness` |
| The replay's fix, `c11fa5a` | All pass | All fail |
| The simulator's fix, `faae35b` | Two fail | All pass |

Each fix thus cures the seeds that were attributed to it. Seed 1310028115 passes with either, which shows that a moved schedule alone can hide a failure.

## Scenarios with many validators

These ran once each on one 32-core machine beside other work, with 12 matchers, on a release build of 0.3.0 before its last fixes to the SDK.

| Scenario and options | Result |
|---|---|
| `rotation`, `bad-receipts` and `replay`, each with `--size small --validators 1000` | Passed with their audits, in 121, 37 and 141 s. That size has 100 fills a second, and enforces no timing. |
| `rotation --size full --validators 250 --rate 5000` | **Failed one check.** 200,703 receipts were in flight at the seal, each settled once, and the audit passed. But 41,553 of 871,169 orders got no ack. |

All of those orders got `Overloaded`, in the 10 s in which all 250 validators restarted after a `kill -9`. No rotation lost an ack, and no
order exceeded its allowance. The same step at 100 fills a second lost no ack.

The cause is the shared machine. A second run, on 0.3.0 with extra logging, refused 136,676 orders in two periods. In one, 79% of the CPU time
was I/O wait, as 274 nodes wrote the released backlog to one disk. In the other, the restarting validators left no core idle. The matchers
stalled in both, and then held orders until their ledger was known to be current.

A third run, on 0.3.1 before its last fixes, had its data on tmpfs, and the matchers and the load at a priority 15 higher. The scenario was
unchanged, and **passed**: 200,582 receipts were in flight at the seal, and all 753,858 orders got an ack.

A fourth run, on 0.3.2 and an otherwise idle machine, had its data on the disk and no raised priority. It **failed** the same check: 75 of 861,081 orders got
`Overloaded`, all in one second. Every receipt settled once, and the audit passed. [A later run](bugs/stale-ledger-looks-like-overload.md) showed two causes.

A fifth run, on 0.3.3 with one of those causes fixed, repeated the fourth's conditions. It **passed**: all 811,697 orders got an ack. That is one run, and the other cause remains.
The three scenarios with 1,000 validators also passed once more on 0.3.3, with their audits, in 115, 35 and 157 s.
