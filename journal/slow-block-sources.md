# A block stream leaves a late node

## Problem

On twelve machines (`6420d8b7`), `peak` had a final p99 of 1,892 ms with an ack p99 of 213, and no node's stage exceeded 200. `quote-heavy` had 1,589. Each time, only one load machine was affected: for 20 s, its median was 0.6 to 2.1 s, and the other's 60 to 220 ms.

A client reads final blocks from one node, and left it only after an error or 2 s without a block. A matcher whose host took over half of its time kept sending, ever later. The reports do not name the source, so that cause is from the code and those figures.

## Decision

A block is *late* if its age on arrival exceeds the stream's lowest by 100 ms, which needs no synchronized clock. The client then asks another matcher for its newest header. It moves there if that header is two blocks and 100 ms ahead, and its own node has no block ready (`66d0544bb`).

- **The header is verified.** With a claimed height, a Byzantine matcher could draw every client whose blocks vary across regions, and then delay them.
- **Only time spent waiting counts** toward the next comparison, 100 ms at first and up to 1.6 s. So a slow reader does not move, and a replay of old blocks has no late block.
- **Two subscriptions at once** would hide a slow node entirely, and double every client's download. That was not built.

A test with mock nodes shows the move. I did not measure it on a cluster. A node that is late by a constant time from a stream's first block is not detected. The subscription to certified receipts and the other languages' clients did not change.
