# Choosing a client's matchers

## Problem

An account's matcher was its number modulo 12. On 12 equal-sized machines at 60,000 actions/s, the matchers' mean times
from a batch to its results ranged from 17 to 27 ms, so the slowest ones set the tail. Across regions, two thirds of the
accounts would send every order to another region first.

## Options

| Option | Result |
|---|---|
| Four fixed matchers, or the leader | No steady gain, and up to 6 ms worse: [order-path-latency.md](order-path-latency.md#what-failed) |
| The lowest status round trip | Not built. A Byzantine matcher can answer probes at once and delay orders. It would serve clients with one account, though. |
| The lowest ack latency, keeping more than f matchers | Chosen |

## Choice

The rule: an account's *home* matcher is its number modulo the size of the set. A client that has recent acks from more than f matchers compares their mean latencies.
A matcher is *slow* if it takes an eighth longer than the (f + 1)-th fastest. Its accounts then use the others, as long as those have under 1,024 of this client's requests and their newest ack was faster.
An account that always has a request pending moves only to save a third of its latency, and pauses for one ack to do so. A client with few accounts stays with their home matchers.

- The reference is the (f + 1)-th fastest matcher, so three Byzantine ones can neither set it nor draw all accounts.
- Steering stops at 1,024 unanswered requests on a link. That is half of the least share that a leader gives an origin,
  so one client's steering does not run into that share or the admission window, and under overload all 12 are used.
- A busy account is never idle, so it drains before it moves. It may itself be the load that slows its matcher, and
  would then move forever, so the interval between its moves doubles.

## Measurement

On one site, steering of idle accounts, switched on and off within a run, changed nothing beyond the noise: ack p50
was 31.5 against 30.4 ms, and in another pair 29.2 against 29.8.

On one overloaded machine, three of 12 matchers were paused for 100 ms of every 120, at 2,000 actions/s. The results
disagree, so the gain is not established. Figures are ack p99 in ms.

| Comparison | Without | With |
|---|---|---|
| Steering switched off or on, in clusters that ran at the same time | 1,343, 1,688, 983, 831 | 418, 643, 627, 344 |
| The same, together with shorter terms for slow leaders | 2,163, 942, 155 | 1,098, 578, 189 |
| Builds from before and after both changes, one after the other | 99, 106, 163 | 169, 227, 383 |

Steering across regions, where it should gain most, was not measured.
