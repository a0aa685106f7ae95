# Relaying a batch that missed the rows

## Problem

One forging matcher [raised the final p99 by 8 to 16%](bad-receipt-isolation.md) with 16 validators, and the cause was a guess. The simulator confirms it, and shows that it is far worse across regions. With 36 validators, one of four
matchers sent its batches to the leader and to no relay. A forged copy has the same effect, since it serves no proposal.

| 3 s each, seed 0 | Calm: median; longest, ms | Withheld | Payload pulls, calm; withheld |
|---|--:|--:|--:|
| One site | 53; 78 | 118; 175 | 0; 2,458 |
| Five regions | 197; 251 | **860; 1,118** | 0; 5,655 |

The faulty matcher still notifies [the second sender](hedged-dissemination.md), which therefore sends only to the leader. The leader proposes the batch, and it spreads by pulls, a round trip for each hop. Nearly every block has such a batch.
With 19 validator processes on a shared machine and 3,000 fills/s, `bad-receipts` failed its limit of 1.2 with a ratio of 1.54.

## Options

Only the last was built.

| Option | Fault |
|---|---|
| Both senders always send to the rows | Every validator downloads everything twice. |
| Distrust a matcher whose batches were pulled | It does not help when each matcher corrupts 1% of its copies, which is enough to set the p99. |
| Each relay checks the certificate, and pulls after a failure | It misses a withheld batch, and a distant relay needs a round trip. |
| The leader proposes only what its own row has relayed | Every fill waits for the relay, and a withheld batch stalls all later ones. |
| The leader sends the batch to the rows | Its machine is the busiest, and those bytes would bypass the matchers' [window](delivery-window.md). |
| **The leader asks a third matcher to send it to the rows** | Chosen |

The leader is a member of a row, and is usually near the matchers. So it is an early sample of what the rows get, and a batch mostly waits for a block for longer than the repair takes.

- It asks 10 ms after its own copy, and 1 ms later for each 2 KB, and only if a later or a different batch has been relayed. Slow relays alone thus cause no repetition.
- Two matchers that agree on a relayed copy end the matter, so a third's forgeries at the leader cause no request.
- It asks at most three matchers, and prefers those that have sent no copy.
- Matchers obey only the leader and its successor, for 1 MiB/s in total, and charge the window. That bounds what a Byzantine leader or a false alarm can cost.
- The request is a `GetBatches` that names one sequence twice. Release 0.4.0 answers it as a pull.

## Gain

| Withheld; median and longest latency, ms | One site | Five regions |
|---|--:|--:|
| Before, seed 0 | 118; 175 | 860; 1,118 |
| "Relay a batch again that reached the leader but not the rows", seeds 0 to 3 | 53 to 55; 82 to 102 | 197 to 199; 359, 231, 222, 377 |
| "Keep watching the relays across a change of leader", seeds 0 to 3 | 52 to 55; 81 to 91 | 196 to 198; 224 to 229 |
| Calm, with the last | 51 to 53; 77 to 82 | 195 to 196; 215 to 219 |

The first row precedes the delivery window. I first let a validator record copies only while it led. The two slow seeds then each had a few late blocks; in the one that I traced, they were at changes of leader.

On real processes, `bad-receipts --size full` ran with 4 matchers on a shared 32-core machine at a load average of 50 to 100. Every run is listed.

| Setting | Ratio of the p99 in stage 1; in stage 2 |
|---|--:|
| 19 validators on loopback, 3,000 fills/s, before | 1.54; [no fills](bugs/compromised-quorum-scenario-loses-its-lease.md) |
| The same, after | 1.09; 1.07 |
| 36 validators in five emulated regions, 10,000 fills/s, after | 1.05; 1.04 |
| The same on a later commit, "Document the relay monitor and the scenarios at full size" | **1.42**; 1.11 |
| Stage 1 of that build again, to find the cause: twice; with `--no-floods` | **1.35**, 1.13; 1.17 |

**So across regions the scenario still fails in some runs.** The faulty windows' p99 is about 40 to 100 ms higher, and I did not find why. In the run of 1.13 the leaders made 1,337 requests, which is far more than the flooder's quarter of the
batches: its forged direct copy also looks unrelayed when it is the second sender. Validators still pulled 2,174 times, 53 of them across regions. Not tried: ignoring the copies of a matcher whose certificate has failed, and leaving a batch out
of a proposal while its request is under way.

Across regions the flooding client waits for its slowest validator, so it sent 1,100 forgeries instead of 20,000.

## Limits

- A matcher that serves the leader's row and no other still causes pulls. A leader sees only its own row, and a Byzantine relay in it can hide a gap too.
- In the first seconds of a simulated cluster in five regions, the leader made up to 94 requests without a fault. In the 3 s after that it made none.
