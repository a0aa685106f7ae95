# Cancels under overload and in bursts

## Problem

With 480,000 actions/s offered, cancel ack p50 was 848 ms and over 1% missed. On `bursty`, cancel ack p99 was 590 ms. The targets are p99s of
150 and 100 ms. **Neither is met.**

## A sustained overload

To see the queues without a large machine, a scratch build slept 20 µs per executed action, so 4 matchers carried about 37,000/s. `fill-heavy` with 5% cancels
offered 120,000/s. Both sides logged their queues. These are single runs on a loaded machine; the first row is without the sleep, on 2 cores per matcher at 240,000/s.

| | Acked a second | Cancel ack p50; p99 | Missed cancels |
|---|--:|--:|--:|
| Before | 8,000 | 8,978 ms; miss | 29,901 |
| The SDK's changes (`55288dd`) | 29,000 | 451; 2,048 | 0 |
| And a strict window, in its first form | 37,000 | 220; 397 | 0 |
| The strict window of `13bd907`, at a load average of 270 | 19,000 | 516; 7,307 | 0 |

1. **The SDK collapsed while the matchers were idle.** Once every link had timed out, its whole backlog became started requests, up to 540,000. Every
   tick and every change of a link visits those, so it stopped reading answers, and the links timed out again. New requests now stay in the backlog while 16,384 await a resend.
2. **The SDK forgot the overload** whenever its own refusals emptied a backlog, and then queued orders for another 4 s. A cancel waits for the order that it names.
3. **The window fed itself.** It was the work completed in the last 50 ms or so. A block's results arrive together, so one block of 300 ms counted as
   50 ms of throughput, and made the next block as large. The period now grows with the latency.
4. **The base latency only rose.** One slow period set it to 450 ms, and the window then kept the latency above that. It now rises in steps. Steps alone
   left a distant cluster's window too small, which an existing test showed; so it also rises toward the lowest sample.

## Bursts

In `bursty`'s bursts, of up to 450,000 actions/s, three quarters of the cancels follow their order within 1 ms. A cancel must take that order along, so about 70% of a burst has priority. An ideal
queue with no other latency gives these p99s on a 20 s trace, in ms:

| Service rate | In arrival order | Cancels first: cancels; all |
|--:|--:|--:|
| 200,000/s | 527 | 402; 746 |
| 250,000/s | 336 | 237; 554 |
| 350,000/s | 120 | 49; 361 |

So no order of service meets 100 ms below about 350,000/s.

## What failed

`13bd907` kept the pipeline at one window, and ranked a flow with a waiting cancel ahead in the queue instead. Its window followed the target exactly, and an overload stayed
sustained while any queue remained. One run each: release builds, 4 matchers on 4 cores each, no IFMA, on a host that withheld up to a quarter of the time.

| | Before | `13bd907` | With a 50 ms target |
|---|--:|--:|--:|
| `bursty`: cancel ack p99; final p99 | 434; 1,016 | 938; 1,319 | 655; 1,147 |
| `fill-heavy` at 150,000/s: refused | 0 | 200,243 | |

The heaviest accounts still ranked last, and they send more than 1% of the cancels. Near capacity, I believe that one stall started an overload which the smaller window then sustained. The next commit
keeps the old ranking and the old end of an overload, and shrinks the window only above twice its target. 600,000/s saturated the load generator, so that pair of runs showed nothing.
[Performance](../docs/performance.md#bursts-and-overload) has the result.
