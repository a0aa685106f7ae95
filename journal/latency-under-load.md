# Order-to-final latency with 1,000 validators

## Setting

12 matchers on 4-core virtual machines, 993 validators on 125 two-core ones, 7 archives, 2,000,000
accounts, `fill-heavy` at 60,000 actions/s. Every row is **one** run of 12 to 60 measured seconds on
shared hosts, so differences under about 15% mean nothing. Rows 1 to 9 span no checkpoint under load.
Other engineers' changes to the ledger and BLS arrived between rows 4 and 5
([state-machine-tuning.md](state-machine-tuning.md)), so row 5 does not isolate its own change.

## Runs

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
checkpoint's start, the second at the cluster's ninth. What makes the views fail is the open question.

## Roofline

| Part | Floor here | Measured |
|---|--:|--:|
| Two vote rounds, idle, empty blocks | 50 ms | 118 to 120 ms under load |
| A view's CPU at 4 validators per core: 0.1 core × 115 ms × 4 | 46 ms | Spent in bursts, on the path |
| Ack: 5 one-way trips, 3 syncs of 0.6 ms, one execution | about 10 ms | 39 to 45 ms at p50 |

A matcher's host is 72% busy. Ed25519 takes 1.0 of its 4 cores at 15 µs per signature, twice the cost on an
idle machine. The tunnel between the machines takes 0.4, execution 0.4 and the replica thread 0.45.

## Not tried

Executing batches as they arrive, before the proposal; checking the receipt and
notarization certificates in one multi-pairing; chunked or erasure-coded dissemination;
prefaulting a validator's heap; aggregating BLS shares only on the matchers that send the batch.
