# Overlapping the transfer and the verification of histories

## Problem

On 12 separate machines at 270,000 to 450,000 actions a second, a matcher that fell a second behind [never returned](order-log-throughput.md), in three runs. History came at about 65 MB/s, and 450,000 actions a second are 77 MB/s.

A node asked for the next 2 MiB only after it had verified the last. With transfer time `T`, verification time `V` and execution time `E` for one response, a cycle took `max(T + V, E)`. The floor with one request at a time is `max(T, E)`.

## Method

`scripts/restart-benchmark --profile quote-heavy --rate 300000 --seconds 18 --accounts 200000 --markets 300 --faults 6:pause:matcher-3 --outage-seconds 3 --no-audit`, with 4 matchers, 4 validators and `bench` on one
otherwise idle 32-core AMD EPYC virtual machine without IFMA or LTO. The variants ran in turn, three times each. One binary selected them by the environment, so the first column is a reconstruction of the old
rule. The rates are those of the full responses, from the debug log lines `history received` and `history verified`. A response held about 2.5 MB.

| | Serial | Pipelined (`46bcdfa83`) | Also without pulls (`ed7e32b07`) |
|---|--:|--:|--:|
| History, MB/s | 82, 110, 111 | **134, 150, 132** | 141, 141, 144 |
| Until it votes within 0.5 s of the tip, s | 4.9, 3.1, 3.2 | **2.4, 2.4, 2.9** | 2.4, 2.4, 2.5 |
| Mean `T`, ms | 14.0, 9.4, 9.8 | 10.2, 12.8, 11.0 | 9.9, 9.0, 9.3 |
| Mean `V`, ms | 14.9, 11.0, 11.1 | 11.7, 11.3, 13.2 | 11.8, 12.9, 12.1 |

The first serial run also refused 47,934 actions, and no other run refused one. Its host was slow, as was that of the third pipelined run.

## Decision

**The next request leaves when a response arrives.** The heights that the peer claims only select that request. A block still enters the backlog only with a verified proof, and a failed verification cancels the
read-ahead and the preference for that peer. No request leaves while three histories wait, or more than 256 blocks ahead, since the backlog keeps 512 proofs.

A cycle now takes about 18 ms, which is well above `T`. So the transfer is no longer the limit on one machine. I believe that execution is, at about 800,000 actions a second, but did not profile it.

## What failed, and wrong guesses

- **Stopping a lagging member's pulls.** Its pool is full, so by the code it pulls each new proposal's payloads, which a history brings again. I expected that to slow the histories. The third column lies within the second's range,
  so `121b16331` removed it again. Loopback has no bandwidth limit, and it may yet matter on a full link.
- **One machine does not reproduce the failure.** Its serial rate is twice the load's 51 MB/s. The test `catches_up_although_transfer_and_verification_together_are_slower_than_the_chain` does, on simulated time,
  with `T` = 20 ms, `V` = 15 ms and a chain that makes one response's blocks in 28 ms.
- I expected the transfer to take two thirds of the cycle. On loopback, the verification was the larger half.

## What remains

**Separate machines were not measured again.** Their 65 MB/s are a cycle of 38 ms. With `V` = 12 ms, `T` is 26 ms, so I estimate 95 MB/s now, against 77. At that margin each second of lag takes four to recover.

More needs concurrent requests to several peers. A response is limited in bytes, so the second request's height is unknown until the first response arrives. That needs a request for a range of heights, which is a new message.

A killed matcher with ten million accounts was not timed again. [Its execution thread is the limit](recovery-at-ten-million-accounts.md), so I expect little gain there.
