# Why a lagging matcher downloaded everything twice

## Problem

In each of three loads on twelve machines (`a0badca9`), one to three matchers fell behind and stayed there. In about 20 s of `quote-heavy`, three received 2,022 to 2,341 MB from their peers, and the others 798 to 954. Serving them raised the others' upload, and every
remaining matcher was then part of each quorum, however slow. [Faster histories](history-pipelining.md) had not ended this.

Such a matcher still receives every batch and proposal. It discarded them, and then asked for them again:

| Cause | Change (`67d24f019`) |
|---|---|
| Its pool held 16 MiB of each origin, about half a second of a busy one. | 128 MiB while final blocks await their commit. A snapshot's installation trims that again, so that a leader does not propose the batches of skipped blocks. |
| It kept only 32 proposals, and marked as final only the next block. | A finalization marks the block and its ancestors. |
| A history's continuation ran to the tip, whatever was here already. | It ends at a block that is complete here. |
| It pulled a block's payloads after 3 ms, also while they were in its own decoder. A slow matcher made 759 pulls for 1,119 blocks, and received 68% more than the others. | The first pull waits up to 25 ms for the decoder. Retries, the pulls of a final block and history requests also wait 1 ms for each 50 KB of the last block. |

The first pull for an open proposal does not wait by size. An origin that withholds its batches from the voters could otherwise lengthen each view, and so the next block, and so the next wait.

## Measurement

4 matchers on one machine, `quote-heavy` at 150,000/s for 12 s. One matcher's execution thread was stopped for 3 s with `ptrace`, while its other threads ran. Two runs each; the four changes were not measured separately.

| | Before | After |
|---|--:|--:|
| That matcher received, MB | 240; 237 | 161; 157 |
| Another received | 106; 104 | 101; 102 |
| Until it had caught up, s | 0.7; 0.6 | 0.6; 0.6 |

Its clients leave it, so each batch once is about 150 MB. Loopback has no bandwidth limit, so the time does not change there.

On twelve machines (`6420d8b7`, other hosts, one run), two slow matchers in `quote-heavy` received 13% more than the others and kept up. A third, whose host took 57% of its time, committed 40% of the blocks and received 65% more.

## What remains

- A matcher that executes more slowly than the log runs falls behind whatever it downloads. Beyond the pool's few seconds it needs histories again, beside the live batches.
- The pool cost such a matcher about 1 GiB. When it later restored a snapshot of ten million accounts, it grew by another 3.7 GiB, to 10.9 against the others' 6.
- Pulls remain on slow hosts: about 300 for 1,190 blocks.
