# A validator's cost per block

## Problem

Eight validators share two cores in the reference deployment, and do each step at the same moment. A millisecond of one
validator's critical path thus costs about four. They used 0.11 to 0.12 core each, against a target of 0.10.

## Roofline

`perf` over 16 of 24 validators on a loaded AMD EPYC (Zen 5) virtual machine, at 60,000 fills/s and 12 blocks a second, gave the same
0.11 core: 9 ms per block.

| Part | Share | Floor |
|---|--:|---|
| Three certificate checks | 27% | 700,000 vector multiplications each. This processor does one per cycle, not the two that [I assumed](vector-pairing.md), so that is 230 of 525 µs. |
| Fills | 28% | 0.5 µs each. A third is spent in prefetch instructions, which I attribute to nested page walks. |
| Two signatures | 6% | 141 µs each, in blst |
| Switching threads, about 35 times per block | 12% | |
| Frames, Merkle roots, logs and polling | 27% | Flat; no symbol above 1.5% |

No part is far above its floor, so the target needs several small gains, and half of it would need fewer certificates.

## Changes

| Change | Commit | Gain by itself |
|---|---|---|
| A check reuses the hash of the message that the node has just signed. | `7ac9521` | 480 to 432 µs for 700 of 1,000 signers |
| The Miller loop evaluates its lines in idle lanes, and the generator's lines have a constant term of 1. | `ada40f7` | 390 to 362 µs for a batch certificate |
| Subset sums of six keys instead of four, for 1.3 MB more | `e623e4e` | With the previous row, 432 to 372 µs; about half of that is its own |
| The notarize vote is logged and synced while the block executes, and withheld until the verdict. | `4d3fa43` | One sync off the notarize round. Syncs averaged 1.1 to 1.5 ms on the reference machines. |
| The leader announces a final block to the matchers before it broadcasts the certificate. | `5ad0c50` | 31 sends off the client's path; not timed |
| The end of a pre-execution wakes no thread. | `6d03fc7` | 4 to 5 wake-ups per block |
| Under rules version 2, a batch closes at 48 KiB instead of 256. | `ff93158` | Not measured. In `crash` with 1,000 validators, one matcher and each relay sent 31 copies of up to 250 KB, and dissemination took 55 to 68 ms instead of 11. |
| Block log writeback starts at a random offset, and a new vote log segment is filled at three times the log's rate. | `0318439` | Not measured. All nodes had written back at the same block, and filled up to 16 MiB at once when the load rose. |

The check times are the minimum of 3,000 calls, with old and new running at once on a loaded machine.

All changes together, with [those for slow validators](slow-validators.md), ran in `scripts/density-benchmark`: `693d7ec` against `3ec3d4e`,
alternately on an idle 32-core machine with a RAM disk. It had 120 validators, 12 on each pair of cores, and a busy loop on two of the ten pairs.
Each run measured 22 s of `fill-heavy` without a checkpoint, and passed its audit. **That processor lacked IFMA**, so the two vector
changes had no effect, and the RAM disk hid the syncs.

| | Final p50, ms | Final p99 | Finalize, mean | Deliver, mean | Validator cores | Blocks/s |
|---|---|---|---|---|--:|---|
| Before | 142, 135, 126 | 213, 208, 198 | 44.3, 42.9, 40.1 | 3.5, 3.4, 3.4 | 0.10 | 8.5, 8.5, 9.0 |
| After | 126, 126, 126 | 199, 196, 199 | 37.7, 37.5, 37.1 | 4.8, 4.8, 4.2 | 0.09 | 8.6, 8.8, 8.6 |

The announcement now bears the time of the poll that forms the certificate, which probably moved 1.3 ms from finalize to deliver.
The [pacer](pacing.md), not the rounds, set the interval of 115 ms there.

**Wrong guess.** I expected the sync of a block's payloads to take 10 ms, because that much of a loaded notarize round was unexplained.
It was the [tail of the voters](slow-validators.md). The traces also show no significant period of 1 MiB, so the last row rests on
reading the code. It is one candidate for the gap of 1.2 s in [`crash`](runs-against-0.1.0.md); the start of a checkpoint is another.

## Logging the vote early

Logging only the block early would need a third sync per view. Logging the vote with it needs none, and changes no voting rule:
to the rules, a withheld vote is one whose message is lost. A restart must not send it, so a mark precedes it in the log. My first version
withheld only the marked view. A crash between the next view's mark and its vote would then have released the earlier one, so the mark
covers all earlier views. The simulator catches the planted bug `send-unverified-vote` at seed 61.

The change shifted the random schedule of the consensus test that cuts off 74 of 250 validators, which then failed twice. Over 40 seeds, the old
code had the same weakness.

| Cause | Fix | That seed's gap |
|---|---|---|
| Another root's nullification lacked the next leader. Voters behind its dead relays took it for absent, the rest notarized, and neither side had a quorum. | Every root asks the next leader directly (`4d47ea3`). Adopting the leader's first answering relays had no effect. | 1,629 to 558 ms |
| That leader then proposed through its dead relays. | It replaces them by signers of the nullification (`e5fffc3`). | 625 ms to under 600 |

Three of the 40 seeds still take 885 to 900 ms. A view whose votes split still lasts three timeouts, as one seed of another schedule showed.

## What failed

A checkpoint's overlays cause page faults on every validator at once. The commit "Keep a reserve of mapped memory for a validator's checkpoint"
mapped 24 MiB ahead and refilled it slowly. In one run each on a loaded machine, a validator took about 5,300 faults during the scan without it
and 5,500 with it, and ended at 430 MiB instead of 404. The reserve never stopped growing, so I infer that mimalloc does not reuse those pages first. It was removed.

## Not built

| Option | Why not |
|---|---|
| A finalize vote without checking the notarization | Safe for a node that voted for the block, but a forged notarization would stop the chain for good. Binding the vote to the certificate would double every finality proof. |
| Checking the batch certificate after the notarize vote | A notarized block could then be invalid, which every rule about parents excludes. |
| Checking every second or third finalization | 5 to 6% of the CPU time, but gateways and applied blocks would be up to two views later. |
| Compressed cyclotomic squaring; a witness instead of the final exponentiation | About 4% of a check after the inversions; the witness costs the leader more than it saves. |
| A faster checkpoint scan | It takes 175 ms alone and 330 ms in a node that also stores it, against about 100 for reading and hashing 240 MiB. Overlays add a third as much. Only a snapshot format that separates keys from amounts would halve it. |
| Sending a batch's payload before its certificate | Payloads delayed voters by 1 ms at the median in `fill-heavy`. It may pay in a crash. |
