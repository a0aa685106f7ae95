# A second copy of a cancel

## Problem

A matcher acks only what it has executed itself. On twelve virtual machines at 300,000 actions/s of `peak`, one matcher's batches took 170 to 380 ms at the median while the others' took 100, and it still had 2% to 3% of the requests.
[Steering](client-steering.md) moves an idle account after 250 ms or more, and a busy one at doubling intervals. So one slow machine sets the cancels' p99.

## Options

| Option | Verdict |
|---|---|
| A copy after a timeout | Not built. It would end after the timeout and a whole further ack, which is 2.5 times the median. |
| Send the cancel only to a fast matcher | Not built. The account's next order names the cancel as its predecessor, so its own matcher must have batched it. |
| A slow matcher relays a fast one's result | Not built. An honest matcher would then pass on a Byzantine one's claim. |
| **A copy at once, while the account's link is slow** | Chosen |

The client times one cancel at a time on each link. Orders are no measure, because they also wait in the matcher's queue. A link is slow if its last cancel, or the one that it has not answered yet, took a quarter and 5 ms longer
than the median link's. The copies go to the faster half, which has more than f matchers. Only a session's cancel without predecessors is copied. The log executes it once, and both matchers give the same ack.

A client whose accounts use at most f matchers has nothing to compare, and sends no copies.

## Result

In [the model](order-path-model.md), with two slow matchers and `peak` at 300,000/s, cancel ack p50 / p99 went from 64 / 308 ms to 70 / 127, together with [skipping late voters](late-voters.md). With an earlier network model, the copies
by themselves took it from 90 / 249 to 112 / 177. The attempts exceeded the requests by about 1% with and without them.
