# Order-to-final latency with 1,000 validators

## Setting

12 matchers on 4-core virtual machines, 993 validators on 125 two-core ones, 7 archives, 2,000,000
accounts, `fill-heavy` at 60,000 actions/s. Every row is **one** run of 12 to 60 measured seconds on
shared hosts, so differences under about 15% mean nothing. Rows 1 to 9 span no checkpoint under load.
Separate changes to the ledger and BLS arrived between rows 4 and 5
([state-machine-tuning.md](state-machine-tuning.md)), so row 5 does not isolate its own change.

## First series

| # | Change | Ack p50 | Final p50 | Final p99 | Wait for a proposal | Finalize |
|--:|---|--:|--:|--:|--:|--:|
| 1 | First run: one thread does everything, rounds overlap. An eighth of the orders were unfunded. | 78 | 377 | 967 | 77 | 174 |
| 2 | Block interval 90 ms, allocator purging off | 80 | 373 | 709 | 79 | 172 |
| 3 | Execution and certificate checks in jobs | 57 | 3,408 | 6,980 | 2,705 | 756 |
| 4 | Resends only after an omission; history evicted from the page cache | 62 | 414 | 2,736 | 372 | 198 |
| 5 | Compute threads at nice 3 and 5 with 20 ms slices; a lagging matcher sheds clients | 49 | 399 | 635 | 116 | 182 |
| 6 | Default slices, nice 14 and 16 | 47 | 422 | 647 | 145 | 174 |
| 7 | As 6, and the leader waits for the parent's finality | 48 | 338 | 631 | 131 | 124 |
| 8 | As 7, at nice 3 and 5 | 46 | 342 | 549 | 112 | 142 |
| 9 | As 7, with `SCHED_IDLE`, verifying every second finalization | 48 | 408 | 1,012 | 164 | 114 |
| 10 | As 8, with the leader's certificate check at proposal time, and 20 ms receipt batches | 39 | 253 | 1,028 | 66 | 120 |

Times are in ms; the last two columns are means. Row 10 spans a checkpoint. The variants of rows 6 and 9
were environment switches in a scratch build, and were not committed.

## What each step taught

- **Wrong guess: head-of-line blocking was the main cost.** Finalization took two whole views, and the
  replica thread was busy for 60 ms per block, so I moved execution to a job (row 3). The order log went
  from 37 to 63 blocks/s and ack p50 from 80 to 57 ms. Settlement did not improve at all.
- **Resends caused a congestion collapse.** Matchers resent 4 MiB through the grid whenever a batch was
  250 ms old. Once blocks took that long, validators downloaded up to 8.8 MB/s and blocks took seconds.
  Now only a final block that is newer than the batch and omits it causes a resend.
- **One slow matcher set ack p99.** In row 4 it executed 200 blocks behind the log and still took
  requests: ack p99 1,663 ms. Refusing above 16 blocks gave 117 ms in row 5.
- **Hops are expensive only while cores are busy.** A message trace of all 1,000 validators gave 23 ms for
  an idle notarization round and 27 ms for finalization. Under load, two thirds had voted after 37 ms, but
  the certificate came after 93 ms: each hop waited behind eight executions on two cores.
- **Thread priorities did not fix that.** Long slices made it worse at the root, which lost its core for
  up to 68 ms. Nice 14 and `SCHED_IDLE` shortened finalization a little and starved the rest.
- **Not overlapping the rounds did** (row 6 against 7: 84 ms off p50). Overlap remains as
  `max_finality_wait_us = 0`.
- **Batches missed a block.** They waited a whole view on average instead of half, because the leader's
  background certificate check lagged. One pairing at proposal time halved the wait (row 8 against 10), and
  ended the leader's continuous checks.
- **The checkpoint is the tail.** In row 10, all validators wrote a 200 MB snapshot at once, and p99 was
  0.6 to 1.4 s for five seconds. Each now stores one checkpoint in four. Later checkpoints still show, and
  one run stalled for 3.3 s, with three views lost, near its first checkpoint under load. I suspect first
  touches of fresh memory for copy-on-write pages, on all hosts at once, and have not confirmed it.

## One run with faults at peak

This run is flawed, and is no measurement of a target: it reused a trace on a used cluster, so a fifth of
the orders were rejected, and one machine was lost by itself at an unknown time.

| Fault | Worst final p99 of any second nearby |
|---|--:|
| Settlement leader killed | 926 ms |
| Order log leader paused for 4 s | 750 ms |
| Two successive order log leaders killed, 0.4 s apart | 4,489 ms |
| None known, in the first four seconds | 3,719 ms |

The script was meant to leave three matchers and 304 validators down, and left four matchers down. Trading
stalled with `NoQuorum`, as it must, and the audit passed over the 693 remaining validators. Stalls of 3 to
4 s have thus occurred three times, twice with no injected fault. Each lost view multiplies a timeout of
about 600 ms by 1.5, so three in a row explain the length. Both stalls without a fault were within about 8 s of a
checkpoint's start, the second at the cluster's ninth. A later trace showed why: after a checkpoint's start, each execution took 100 to
1,000 ms for 3 s, on first touches of fresh memory ([checkpoint-pacing.md](checkpoint-pacing.md)).

## Roofline

| Part | Floor here | Measured |
|---|--:|--:|
| Two vote rounds, idle, empty blocks | 50 ms | 118 to 120 ms under load |
| A view's CPU at 4 validators per core: 0.1 core × 115 ms × 4 | 46 ms | Spent in bursts, on the path |
| Ack: 5 one-way trips, 3 syncs of 0.6 ms, one execution | about 10 ms | 39 to 45 ms at p50 |

A matcher's host is 72% busy. Ed25519 takes 1.0 of its 4 cores at 15 µs per signature, twice the cost on an
idle machine. The tunnel between the machines takes 0.4, execution 0.4 and the replica thread 0.45.

## Second series: the leader's messages

Leaders change every 2 s and their machines differ, so a run's p50 varies by 30 ms or more. A scratch build
therefore switched variants every 2 s of wall time within one run. The figure below is the median, over a variant's
seconds, of final p50 minus ack p50. With 12 to 47 seconds per variant, differences under about 10 ms mean nothing.

### Finding the cause

The `trace` log level now records each consensus input and output. With 1,000 validators, two thirds had voted 22 ms
after they received a proposal, but the certificate took 51 ms. The leader's log had gaps of 15 to 49 ms, 24 ms per
view on average.

- **Wrong guess: the replica thread waited for a core.** With 250 validators, a view took 82 ms by default, 77 with
  jobs at nice 16 and 19 or `SCHED_IDLE`, 75 to 77 with a real-time replica thread, and 83 to 92 at nice 10 and 12.
  With 1,000, nice 19 gave 178 against 193 in one run and 175 against 174 in another. Nothing was kept.
- **The whole machine stopped.** In most gaps, the seven other validators on the leader's machine were silent too.
  A real-time thread that slept for 1 ms saw the same pauses on other busy machines, and on each machine they ended at
  one fixed phase of 100 ms. That is the signature of a CPU quota. Machines paused while their guests were only 60 to
  75% busy, so I infer that the quota also pays for the host's work on packets and syncs.
- The leader handled about 600 messages per view. Most were partial sums, which each relay sent every 3 ms.

### Experiments

| Change | Without | With | Kept |
|---|--:|--:|---|
| Sums at 70%, 85% and 100% of a row, else after a third of a round, and a relay for the leader's own row (not measured singly) | 174 | **143** | Yes |
| Sums at 80% and 100% only | 143 | 143 | No |
| Broadcasting one finalization in three, which saves 6% of a machine | 178; 143; 151 | 178; 142; 149 | No |
| Proposing 12 ms after the notarization, before the parent is final | 178 | 215 | No |
| Block intervals of 70, 85 and 100 ms, against none | 165 | 157, 171, 153 | 80 ms |
| 100 ms against 80 | 162 | 157 | No |
| 100 ms with fewer finalizations, fewer sums and one direct copy of each batch | 157 | 154 | No |
| 100 µs time slices for the replica thread | 151 | 151 | No |
| Terms of 4 blocks instead of 2 s (separate runs; final p99 561 against 326) | 169 | 184 | No |
| A slow leader ends its term (three runs each on the same machines) | 162, 169, 162 | **154, 151, 153** | Yes |

[dissemination.md](dissemination.md) and [vote-routing-and-pipelining.md](vote-routing-and-pipelining.md) have the
other variants. Those that multiply messages lost, for the same reason.

Three small changes were not measured singly. The announcement of a final block leaves before the next block's build.
Undo logs are reused. A validator that is three views behind checks finalizations urgently.

**A mistake.** With the last of those, validators stopped checking the signatures of notarized ancestors. It gained
nothing that I could measure, and a review showed that it turned an old gap in the parent check into forged deposits
([money-review.md](money-review.md)). Both are undone.

### A leader that fails during a broadcast

With 250 validators, 13 of 15 killed or paused settlement leaders cost 438 to 824 ms, and two cost 1,180 and 1,467. In
the trace of the second, the notarization had reached a third of the validators. The rest timed out, learned it, and
then waited a whole timeout for the same dead leader. They now wait half a timeout. With 1,000 validators, the gaps
were then 705, 1,109, 867, 457 and 616 ms. I have no trace of the one above a second.

### Every headline run

`fill-heavy`, 60 s each, as ack p50 / p99 and final p50 / p99.

| Code | Runs |
|---|---|
| `bba915a`, before slow leaders end their terms | 35 / 68, 197 / 371; 33 / 67, 202 / 375; 35 / 74, 197 / 436 |
| The code of `fd039e2`, with the scratch switches unset | 33 / 62, 187 / 418; 33 / 62, 184 / 338; 35 / 63, 188 / 358 |

In the second row, one matcher's machine had an old binary during the first run, so 11 matchers ran, and the twelfth
caught up during the second. [release-0.1.0-runs.md](release-0.1.0-runs.md) has the runs of the release build.

In the run with faults at 1,000 validators, I killed three matchers while an earlier victim was still catching up.
Trading stalled for 18 s, as it must with four down. A restarted matcher needed 35 and 53 s to vote at peak load,
probably because it fetches, verifies and executes history in turn. A later profile found other causes
([catch-up-under-load.md](catch-up-under-load.md)).

## Not tried

Executing batches as they arrive, which could save about 10 ms per view but needs transactions to run after batches;
one multi-pairing for two certificates; sending an order log proposal before the leader's sync; fetching history ahead of its
execution. An AVX-512 pairing, for which no released library was found, came later ([vector-pairing.md](vector-pairing.md)).
