# A restarted matcher must gain on the log

## Problem

At `a800f50`, a matcher that was killed under load could stay behind until the load ended. The method here: 12
matchers, 4 validators, 200,000 accounts, `fill-heavy` at 10,000 actions/s, 3 ms blocks, one matcher killed for 25 s,
on a 32-core machine that other work kept at a load average of 90 to 240. The matcher first gained 120 blocks a
second. After 30 s it stayed 400 blocks behind, until the load ended 48 s after its restart. With an outage of 10 s
it recovered in 6 to 12 s, because the busy machine made fewer than 100 blocks a second.

A lagging node still receives every live request batch, so its pools grow with the time that it has been behind.
`perf` on that node, 9 s after the restart, as shares of the process:

| Cost | Share | Fix |
|---|--:|---|
| Signature jobs for live batches, on which it cannot vote, with the other critical jobs | 35% | No check while it is over 16 blocks behind, unless a vote needs it |
| `record_commit` scanned the whole request pool for each block | 19%, and much of 12% in `memcmp` | Arrival order and the check queue are maps by sequence |
| Each payload of a fetched block was searched in every pooled block | 5% | An index by payload digest, and no search for a block that came complete |
| Each arriving batch visited every pooled block | 2% | The same index |
| Each poll looked up 256 settlement heights | Not seen | One range scan |

## Result

Seconds from the restart until the node votes and is within 30 blocks of the log. The runs alternated, with
development builds of `47e1779` and of that commit with all the fixes; the fixes were not timed separately.

| Run | Before | After |
|---|--:|--:|
| 1 | 21.3 | 8.7 |
| 2 | 17.5 | 10.4 |
| 3 | 34.1 | 6.4 |

## Not done

- Dropping live batches while behind. Near the tip, each block would then need a round trip for its payloads.
- Fetching the next 256 blocks while the previous ones execute. That cost per block does not grow with the lag.
- Each commit still visits the pooled blocks and proofs, of which there are at most about 512.
