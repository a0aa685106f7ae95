# A limit on notarized blocks that are not final

## Problem

A model's design review found by reading that nothing limited them. One nullify vote withholds five finalize votes, so blocks are notarized and none becomes final if over `f` voters time out in every fifth view.
Undo frames then grow linearly, and finality proofs quadratically.

Reproducing it showed a worse case. The leader and the finalizing root are both in the matchers' region, which may be all Byzantine. They need only form no finalization: no view times out, so they keep the lead for 128 terms.

| Consensus harness | Before | After |
|---|--:|--:|
| 12 matchers, every finalize vote dropped for 10 s: greatest depth | 3,126 | 25 |
| 36 validators in five regions, no finalize sum reaches Virginia: greatest depth in 30 s | 1,209 | 21 |
| The same: longest gap between finalizations | 256 s | 2.0 s |

## Options

Only the last was built, in "Bound the notarized blocks that are not final".

| Option | Verdict |
|---|---|
| Empty blocks beyond 16, as the review proposed | It bounds the payloads, but neither the proofs nor the stall, and a Byzantine leader ignores it. |
| No block at all beyond a limit | A deadlock: a tip that nullify votes cover can never be finalized, so finality needs a new block. |
| Back off whenever a view times out and is then notarized | Byzantine leaders [compound it](sudden-slowdowns.md), and it does nothing if no view times out. |
| **Beyond a limit, a block must follow a nullification** | Chosen. No earlier nullify vote covers that block's view. |

A leader stops at a lag of 16 notarized blocks, and a voter at 32, because a finalization can reach it much later. From 24 a leader names no region, and from 32 a voter requires that. A node with a lag of 16 asks its peers for certificates.

The depth is thus at most 32, the four views ahead, and one block for each nullified view. A strict bound is impossible without synchrony, but each such view multiplies the timeout by 1.5, up to 30 s.

**Safety.** A node only withholds proposals and votes. The models already let a member omit any vote, and `VotingRules` did not change. No message changed, and a 0.4.0 leader that passes the voters' limit loses its view.

**Cost.** None below the limit. After a restart of all nodes with over 16 blocks that nobody knows to be final, the first view times out.
