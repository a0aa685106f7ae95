# Pacing settlement blocks without knowing the machines

## Problem

Each block costs every validator about 5 ms of CPU, whatever it holds. Four validators on a core can afford 12 blocks a second, and one
with its own core over 30. `cluster init` chose 80 or 25 ms from a `cores` key in the hosts file, which a network of independent operators
does not have. Three regions also waited 100 ms per view for a finalization that needed longer.

## Options

| Signal | Result |
|---|---|
| A multiple of the round time | Not built. Distance lengthens a round as much as contention does, and a distant committee has idle cores. |
| The process's CPU time | Not built. It does not show the neighbors' load, and the replica reads no clock of its own. |
| The elapsed time of a certificate check | Chosen. The work is fixed, all validators do it at the same moment, and it includes the wait for a core. |

With eight validators on each two-core machine, a check took 1.1 ms at p10 and 3.6 to 3.9 ms at the median, both idle and under load. Twenty times
that is the 80 ms that earlier experiments had chosen by hand ([latency-under-load.md](latency-under-load.md)). An uncontended check gives less than the
25 ms minimum.

## Experiments

250 validators on those machines, 12 matchers, the `dev` profile, and a minimum interval of 25 ms. Each row is one run of 20 or 25 s of
`fill-heavy` at 60,000 actions/s. The machines drift, so only the intervals compare well.

| Variant | Validators' intervals: p10, median, p90 | Blocks/s | Final p50 / p99 | Validator cores |
|---|---|--:|--:|--:|
| A fixed 80 ms, in another engineer's run | 80 | | 184 / 268 | |
| Each leader's own median of 128 checks (`c13e9f1`) | 53, 77, 114 | 12.7 | 175 / 283 | 0.11 |
| At most a tenth above the chain's recent intervals (`4dcfb6a`), with 10 ms receipt batches instead of 20 | 54, 82, 90 | 12.1 | 184 / 352 | 0.12 |

- **One machine is a noisy sample.** A leader on a slow machine made 7 blocks a second for its whole term. The limit by the chain's
  recent intervals makes the committee converge on its median member's estimate.
- **A short window remembered slow periods.** A checkpoint's scan slowed the checks for 8 s, and the chain made 7 or 8 blocks a second until 10 s
  after its end. Load needs no pacing, because a leader already waits for finality. The window is now 1,024 checks (`c5e8d05`). In a 10 s crash
  the median interval then moved from 70 to at most 80 ms.
- **Receipt batches still need the hint.** With 10 ms batches, finalization took 75 ms instead of 62. That run also cut the wait for the parent's
  finality to half an interval, which was not kept, so it does not isolate either. The batch interval is a chain parameter, and `cores` still sets it.

## Overlap

A leader stops waiting for its parent's finality when finalize rounds take longer than its own interval. Such a round waits for the network. On shared cores a
finalize round takes about 7 checks, far from the 20 that would start the overlap. Only a unit test covers this rule; it was not measured between regions.

## What remains with `cluster init`

Validators cannot tell what a matcher on their machine needs, and a committee of up to 20 checks no certificate in a job. So a host with a
matcher keeps the minimum interval from its core count, and one machine behaves as before.
