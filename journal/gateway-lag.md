# An overloaded gateway stayed ready

## Problem

A model's load test of release 0.3.3 pinned a gateway to one core at 120,000 fills a second (one run). Its order log fell 2.7 s behind and its
index 172 blocks, both still rising, and it reported `is_ready` throughout. Only [staleness](stale-data.md) cleared that flag, at 5 s, and
neither `/health` nor the log said which part was slow.

## Options

None of the rejected options was built.

| Option | Outcome |
|---|---|
| Lower the staleness limit | It refuses reads, and it takes a clock that is 2 s fast, or a slow chain, for a lag on every gateway at once. |
| Compare the executed block with the newest one known to be final | It needs no clock, but misses the blocks that wait in sockets, which is where a starved process keeps them. |
| **Compare each block's delay with the least delay seen** | Chosen. The monotonic clock measures it, so a constant clock offset cancels. |

## Design

A block is late if that delay and its age by the system clock both exceed 1 s plus four block intervals. The age excludes a step of the
chain's time, and the intervals exclude a chain whose finality has become slow for everyone. A follower is behind once all blocks of 2 s were late,
so the catch-up after a short pause does not count. The index and the books are compared with the follower's own heights.

Being behind refuses nothing. It only clears `is_ready`, because all gateways may be overloaded together.

A gateway that starts 3 s behind and stays there is ready: that cannot be told from a fast clock.

## Tests

`overloaded-gateway-stays-ready` gives a gateway a shrinking share of one core. In its first run, on a machine with a load average near 70, `/health` named
`order_log_behind` at a lag of 3.5 s. The system test of that design was a race, and now [delays the follower's thread](changed-tests.md#a-throttle-with-a-floor) instead.
The unit tests of `FollowerLag` cover clocks, pauses and slow chains.
