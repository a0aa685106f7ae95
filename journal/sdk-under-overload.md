# Why the SDK delayed cancels in an overload

## Problem

At twice the capacity, cancel ack p99 was 823 ms against a target of 200, in the seconds in which the clients began to refuse orders. [The cause had not been found](overload-control.md#on-one-machine).

## Method

4 matchers, 4 validators and `bench` with 16 clients on one 32-core Zen 5 machine that also compiled and tested, with data on a RAM disk. `fill-heavy` with 5% cancels offered 800,000 actions/s for 9 s, of which about 330,000 were acked.
The matchers' trace logs showed batches of 55 / 95 ms in the log in every second, while cancels took seconds. So a scratch build logged each step of the SDK's task that took over 30 ms, and where each 64th cancel had waited.

One client had the busiest accounts and got about 200,000 requests a second. It held up to 850,000 in its intake and 520,000 in its backlogs.

| Step | Longest, ms | Cause |
|---|--:|---|
| Starting submissions | 605 | The search for cancels rebuilt the whole intake, and indexed every order in it. |
| A tick | 446 | Such a step timed a link out, and each failure rerouted every backlog. |
| Reading answers | 150, in all clients at once | Each call refused up to 1,024 orders for each link, and each outcome took one lock that all of `bench`'s clients shared. |

The scans were limited to a tenth of the task's time, by an assumed 0.1 µs for each entry. At that length they took 0.7, and a limit on their share says nothing about their length.

## Changes

| Cumulative; one run each, apart from the first two rows | Cancel ack p50 / p99, ms |
|---|--:|
| Before | 154 / 3,883; 140 / 2,572; 147 / 5,276; 117 / 2,490 |
| The intake examines each submission once. A backlog stays where it is after a link's failure. A late ack lowers the link's least window. | 139 / 1,090; 115 / 1,573 |
| 1,024 refusals for each call in all, and a list of outcomes for each of `bench`'s clients | 107 / 285 |

I did not separate the changes within a row. The machine's load average was 60 to 230, so these show the cause and not the figure.

- **A backlog is paced by its oldest request's current link**, and the oldest request of all backlogs goes first. So nothing needs to move. Before, an account that had moved after a refusal was still paced by its old link.
- **A late ack counts as an overload.** Sixteen least windows of 1,024 exceed a matcher's short queue, and one refusal there makes the client resend an account's whole window.

## Wrong guesses

- I expected one quadratic function. The profile was flat, because one client in sixteen was affected, and its time went into cache misses.
- Yielding after each step changed nothing again: 2,834 ms against 2,490.
