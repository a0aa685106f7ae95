# Overload control from the SDK to the order log

## Problem

At twice the capacity, cancel ack p99 was 0.4 to 2.4 s, and goodput fell. A 4 s pause of two of four matchers refused 98,267 orders at a quarter of the capacity.
A matcher with a fast disk among slow ones refused bursts. Cancels could keep a matcher's pipeline above the orders' window for good.

One run of `fill-heavy` at 700,000/s, with 4 matchers on a shared machine, showed the order of events. The SDK's window was 12,288 requests for each link and client, so the overload
first filled the matchers' queues. A refusal there makes the matcher refuse the account's later requests too, and the SDK resend them all. The busiest accounts were then always on hold, and the SDK
visited their thousands of requests five times in each tick. It used 8 cores while no matcher thread was above 65%, and goodput fell to 64,000/s in one second. Cancels waited 250 ms and then for a scan of the backlog, which ran once in
a second at that length.

## The design

The excess waits where a refusal is cheapest, and each later stage holds only what keeps it busy.

| Stage | Holds | Rule |
|---|---|---|
| The SDK's backlog | A burst or a stall | Refuses once it has grown for 4 s of served time; then at arrival |
| A link's unanswered requests | 120 ms of its acks, and 1,024 | `DelayWindow` |
| A matcher's fair queue | The sum of its clients' windows | Refuses at arrival, above four windows in a sustained overload |
| The log's pipeline | 60 ms above its latency without load | Cancels have two windows of their own, and leave the orders half of theirs |

- **A stall is no overload.** Both sides stop their overload clocks after 350 ms without an answer, and the SDK also while its backlog shrinks. That replaced the matcher's rule about its own
  disk's sync, and covers other matchers' disks and links too.
- **A cancel does not wait for its order in a congested client.** The client is congested with 1,024 pending requests and one that is 30 ms old. A smaller client's cancel still names its order, which
  the matcher takes past the queue, so both succeed.
- **The delay window applies only to a session's own orders.** Without a session, a cancel cannot pass its order in the client, so the burst waits better in the matcher. A relay's users must not wait for each other.
- **The SDK's scan skips requests that are younger than 500 ms**, unless they have had an answer or hold a schedule. An account's started requests are one list instead of entries in two B-trees.

I could delete no ordering code. Predecessors, the second chain and the marker of an unacked attempt all serve requests without a session, which released clients and pre-signed REST requests still send.

## The matcher's window

The development machine's load made real runs useless for choosing constants: the same build carried 104,000 and 175,000/s in two runs. So `overload_tests.rs` runs the real `ClientSession` and `Admission` around a model
of the log. A view takes 6 ms and half of its block's execution time, the capacity is 300,000/s, and every cancel removes nothing. Times are p99s of cancel acks in ms; each cell is one deterministic run.

| Window, with a target of 50 ms | Overload, 4 matchers | 12 matchers | A burst of 450,000/s, 4 matchers | 12 matchers | A stall of 200 ms |
|---|--:|--:|--:|--:|--:|
| The work completed in the last period | 163 | 187 | 125 | 142 | 251 |
| **A mean of the pipeline times target over latency** | 91 | 100 | 105 | 122 | 301 |

The first row's overload was twice the capacity for 8 s, and the second's 1.5 times for 3 s; the pipeline is full in both. A block's results arrive together, so the old estimate jumped between 600 and 9,600 units
from one sample to the next on real processes, and it left a factor of two as slack. The new one weighs each batch by its part of the pipeline. With 4 matchers it reached only 278,000/s, so the target is 60 ms.
It recovers more slowly from a stall, because one slow sample lowers it.

A stall enlarges the least window, so that a slow log takes a burst in one block. In the model at 40,000/s, that made the next block last over 350 ms, which counted as another stall, and so on. It now applies
only if the pipeline was small at the last result (`f174803f`).

The separate target of 25 ms in a sustained overload is gone. It lowered the throughput, and so prolonged the overload.

## What the first design missed

With all of the above, an idle machine still lost most of its goodput in the fifth second of an overload, and cancel ack p99 was 1,507 ms. Counters in a scratch build showed two causes.

- **Honest resends looked like a replay flood.** Above 1,000 unexecuted actions a second, every matcher has the engine inspect every request. One client that left one matcher exceeded that. Inspections ran at about
  25,000 a second, so further attempts timed out, and their resends kept the mode on. The tolerance is now a quarter of the executed rate more (`005f2aee`), and a task takes 2,048 small requests instead of 800.
  An attacker can therefore add a quarter to the log's load without an allowance, within its address's limit.
- **Fifteen clients' least windows exceeded a matcher's short queue**, so its refusals and the resends returned. A link's least window is now 128 for 3 s after a refusal (`ba8d6b10`).

The short queue also needed another victim. Its last flow is the newest, so one maker could displace every other account. It now refuses the longest flow (`c4c015cf`).

Wrong guesses:

- I first compared each link's backlog with its own earlier length. After a stall, the busiest link's grows until the others are empty, so the model refused 44,524 orders. The sum counts now, over 1 s.
- I lowered the priority of `bench`'s signing threads. Beside other processes they then starved, and requests left 18 s late. That was not kept.

## On separate machines

12 eight-core Zen 3 matchers without IFMA and two load machines, at `705f9de1`; one audited run each. **The cancel targets were missed.**

| Load | Acked a second | Cancel ack p99, ms |
|---|--:|---|
| `bursty` | All | 201 |
| `peak` at 300,000/s | 270,000 | 300 to 650 in most seconds |
| `quote-heavy` at 450,000/s | 257,000 | 14% of the cancels were refused or timed out |

Two changes followed, and have not run on separate machines. Their causes come from reading the code beside those reports, and were not traced.

- **A large maker's cancels may exceed their window.** From the fourth second of `quote-heavy`, a tenth of the cancels failed, which is one account's share. At a latency of 300 ms, two least windows carry only 13,000 cancels a second.
  The rest waited in the account's flow, which a full queue refuses first. A session's cancel now has 16,384 units more, if its account's allowance could pay for all cancels in the pipeline. Fresh accounts cannot, so a flood gains nothing.
- **The SDK removes a started request in constant time.** My list for each account moved every earlier entry, and a busy account's cancels end behind thousands of waiting orders.

## On one machine

An idle 32-thread Zen 3 virtual machine without IFMA, 4 matchers, 4 validators, 2 million accounts, release builds without LTO, and data on a RAM disk except in the first two rows. Each row is one run of 7 to 19 s, so none spans a
checkpoint. Only `peak` was audited, with `--rematch`. The first two rows are of `b03f8a81`'s code, and the others have both changes above.

| Load | Refused | Cancel ack p50 / p99, ms |
|---|--:|--:|
| Two matchers pause for 4 s at 60,000/s | 0 | |
| `bursty` | 0 | 21 / 95 |
| `peak` at 300,000/s, 300 markets | 0 | 38 / 65 |
| `quote-heavy` at 500,000/s; about 365,000/s acked, and no cancel lost | 27% | 138 / 373 |
| `fill-heavy` at 600,000/s with 5% cancels | 62% | 104 / 823 |

**The last row misses its target of 200 ms, in the two seconds in which the burst becomes a sustained overload.** Those have a p99 of 979 and 778, and the six others 139 to 212. Each client then refuses a backlog of about
100,000 orders. That this work delays the cancels is likely, but I did not find how. A shorter burst limit, or refusing the backlog more slowly, are the next things to try.

## What failed

Each is a commit that a later one removes.

- **"Send clients away from a matcher that stays six blocks behind".** At the execution limit, the slowest matchers fall 16 blocks behind before they answer `Syncing`. With one of four matchers confined to two cores, `peak` at
  300,000/s had an ack p50 of 27 ms, a cancel p99 of 283 and no refusal. With the earlier limit it had 434, 362 and 29,192 refusals. That is one pair; each departure makes the clients resend their windows.
- **"Yield the SDK's submission task every millisecond".** I guessed that a busy task starves the connection tasks that it wakes on its thread. In three alternating pairs of the last row's load, on a contended host, cancel p99 was
  1,606, 860 and 705 ms without the yield, and 877, 823 and 840 with it.

## 100 colluding accounts

`scripts/scenario flood --size full --validators 4 --pin-nodes --floods colluding-orders` on that machine. Each figure is one run: the honest ack p99 over calm. **The target of 1.5 is missed.**

| | 12 matchers | 4 matchers |
|---|--:|--:|
| An inspection may start before the next block's speculation | 2.67 | |
| **It starts after it** | 1.67 | 1.71 |
| And accounts above their allowance are paced 3.75 times slower; not kept | 1.74 | |

A waiting inspection prevents speculation, and the next one always started first, so the colluders' cancels could turn speculation off. Most of the first row's excess was in the flood's first second, so one run does not establish the gain.
The slower pace still admitted 760,000 units in 10 s, so I believe that most of the flood enters before its accounts are charged. Counting an account's unexecuted work against its allowance was not built.
