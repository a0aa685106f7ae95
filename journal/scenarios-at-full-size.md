# The three failures at their full size

## Problem

With 1,000 validators, `rotation`, `bad-receipts` and `replay` had run only on one machine, at 100 fills a second. `replay` could not run on several hosts, and no rotation had 200,000 receipts in flight under the default lease.

## Restarts on other hosts

| Option | Outcome |
|---|---|
| The scenario runs commands on the hosts | Not built. It needs access to them, which the other scenarios do without. |
| Each host kills and restarts its nodes at fixed times | Not built. The checks and the pruning between two restarts take an unknown time, so every gap would need slack. |
| **The scenario prints a step, and confirms its effect** | Chosen. Each node reports when its process started, and whether its disk was empty. |

I first timed a restart from the first answer of a new process, and got 7 ms for loading all nodes: a validator answers only once it has loaded.

## 200,000 receipts within one lease

A batch has one receipt for each market that traded. At 60,000 fills/s in 300 markets, 200,000 took about 15 s to build up, so the lease of 10 s stopped orders first.

| Option | Outcome |
|---|---|
| More markets, or shorter batch intervals | Not built. Neither is the stated deployment. |
| Fill up with unlock receipts | Not built. Each counts as 50 actions at admission. |
| **Put the busiest 65,536 accounts in four fee tiers** | Chosen. A receipt ends where the fee rates change, so most fills get their own. |

## Results

Each ran once with 4 matchers and 4 standbys at 60,000 fills/s, on a shared 32-core machine at a load average of 50 to 100, in the optimized development build. All passed their audits.

| `rotation` | Validators | Receipts at the seal | They settled in, s | Pause, ms | Orders refused or failed |
|---|---|--:|--:|--:|--:|
| Default lease | 19 on loopback | 226,289 | 2.2 | 255 | 0 |
| Default lease | 36 in five emulated regions | 245,277 | 4.6 | 275 | 0 |
| Raised lease | 19 on loopback | 204,206; 204,118 in a second run | 1.7; 2.0 | 90; 89 | 0; 0 |
| Raised lease | 36 in five emulated regions | 217,763 | 8.7 | 404 | 0 |
| Default lease, at a load average of 130 | 4 on loopback | 213,962 | 1.3 | 591 | **69,072** of 529,555 |

The last row's orders were refused as `Overloaded`, during the first seconds of its load. [The earlier 9% and 4%](payload-under-stress.md#a-backlog) had two matchers on each matcher machine, and a standby executes every block. A shortage of cores
is therefore my guess for those too. I did not reproduce them otherwise, and changed nothing for them.

## The time of a restart

After a power loss of 1,000 validators, final fills took 32 s to return. One validator with 2 million accounts, restarted alone on two cores, loaded its state in 0.6 s and replayed 45 s of blocks in 0.9 s, with 2.2 s of CPU time in all. A matcher took 8 s.
In a large committee a validator stores one checkpoint in four, so it replays 20 to 260 s of blocks. With four validators on each core, that predicts about 20 s for the average one. This is an estimate; no log of that run was read.
A restart in 10 s needs every checkpoint stored, [whose writes delay votes](snapshot-disk-load.md), or a replay that is three times as fast. Neither was tried.

## With 1,000 validators

Each ran once in five regions, with 12 matchers, 2 million accounts and 60,000 fills/s.

| Scenario | Result |
|---|---|
| `bad-receipts` | Passed. The final p99 was 1.08 and 1.02 times the baseline in its two stages, and no view was lost. |
| `rotation --default-lease` | **Failed,** because 353,288 orders [were refused](backpressure.md#nor-must-a-stall-of-settlement). Its 286,269 receipts settled within 6.0 s, trading paused for 739 ms, and the audit passed. |
| `replay` | After a kill of all nodes, a new fill was final 27.9 s after the first start. It then **timed out** [waiting for a validator to prune](bugs/replay-scenario-closed-connection.md). |

Those runs were of `65c8bb8c`. After the fixes, `a8a5586b` ran each once more, on other machines.

| Scenario | Result |
|---|---|
| `rotation --default-lease` | No order was refused. Its 336,122 receipts settled within 7.5 s, and trading paused for 630 ms. |
| `replay` | Passed, with `audit --rematch`. A new fill was final 27.0 s after the first start that followed a kill of all nodes, and 28.5 s after a power loss. Nearly all of that is loading the state. |

`rotation` with its raised lease, forgeries and further rotations has not run at this size.
