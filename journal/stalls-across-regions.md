# Stalls and lost views across regions

## Problem

With the regions' delays, the fault test's `mix_faults` stopped finality for 11 to 22 s, and failed the `catch_up` and `gateway_pages` checkers. In one site it passes. Two simulator tests
of [near leaders](near-leaders.md) also failed in 5 of 96 seeds each.

## The stalls are mostly the lack of a quorum

`tests/faults/run --size regional --fault mix_faults` gave gaps of 9 to 11 s in three runs. The simulator reproduced them once it had TCP's retransmission timeouts: with 36 validators and 30 rounds of faults,
a run's longest gap was 13 s on average, and 28 s at worst (48 seeds).

Each round restarts, pauses and cuts off up to a quarter of the nodes each, for up to 2 s. I expected a timer that had backed off too far. But counting the nodes that were up, reachable and voting showed:

| | |
|---|--:|
| Share of the time with a voting quorum | 36% |
| A run's longest time with a quorum and without a finalization: mean; worst | 2.1 s; 4.4 s |
| With real processes, from the last fault until every node votes | 1.4 to 2.2 s |

A restarted validator votes only ten views later, or after two stalled views, which take 1.4 s here. That wait is what protects a node with a rolled-back disk, so I left it. A link that was cut for 1.1 s also stays stalled until 2.4 s,
by TCP's backoff. One site probably passes because a quorum that lasts 20 ms suffices there.

So the chain does halt, for longer than the 7 s that two checkers allowed, and a node [may serve a halted chain's last state](../docs/replica.md#obtaining-blocks). The checkers [now know of halts](changed-tests.md#reads-of-a-halted-chain).

**Tried without a gain.** With a bare quorum, views were often notarized after a few voters had timed out. Their nullify votes cover five views, so nothing became final. Backing the timeout off after such a late notarization
gave a mean of 2.2 s and a worst of 5.5 s, against 2.1 and 4.4. It was a local edit of five lines. Capping TCP's timeout needs Linux 6.15, and saves at most a second after a short partition; I did not build it.

## Lost views

Each cause is from one seed's trace.

| Cause | Change |
|---|---|
| A leader that had restarted lacked old batches, and the voters refused its second block. | A leader that holds a certified batch beyond a gap ends its term and names no region. Voters accept such a block. |
| A source's next report replaced its last one. That restarted the age of a censored withdrawal at the voters, and hid other transactions from a leader. | A slot also keeps eight earlier transactions. |
| A leader in Singapore got the nullification 230 ms after Virginia, whose voters had given up by then: its vote is in no certificate, so it looked absent. | The root sends it the certificate directly, and a distant leader has 400 ms. |
| A view was both nullified and notarized. The next leader built on the older block, and the voters waited for their timeout. | They abandon such a view at once. |
| The test submitted its withdrawal to a validator that was still syncing. | The test waits until that validator is ready. |

| Failing seeds | Before | The first, third and fifth change | All |
|---|--:|--:|--:|
| A withdrawal is censored for over 3.5 s | 5 of 96, up to 4.2 s | 2 of 96, up to 3.7 s | 2 of 288, up to 3.7 s |
| A voter refuses an honest leader of its own side | 5 of 96 | 5 of 384 | 2 of 384 |

They did not shorten the stalls above.

## What remains

- Censorship exceeds 3.5 s when a refusal splits the voters twice in a row (seeds 98 and 102). Half of the time is the two fixed delays of 0.75 and 1 s. Shorter ones would refuse more honest leaders.
- A leader that has just been cut off or has just returned may hold no sign of what it lacks (seed 309), and a report that a partition interrupts can reach one row alone (seed 169). That costs at most a view.
