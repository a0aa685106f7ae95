# Receipt batches during an outage, a crash and a backlog

## Problem

With 1,000 validators, release 0.1.0 had a final p99 of 4,225 ms in the worst second after 296 validators were silently cut off,
and 2,556 ms in a market crash. A rotation's backlog of 200,000 receipts took 50 s to settle. No cause had been measured.

## Method

250 validators, eight on each two-core virtual machine, and 12 matchers on four-core ones, with 2,000,000 accounts and the `dev`
profile. A scratch patch logged each view's proposal, payload completion, vote and commit on every node, and each pull and resend.
Every figure is one run, so differences under about 15% mean nothing.

## Causes

| Observation | Cause |
|---|---|
| In the outage, 5% of the live validators waited over 220 ms for a block's payloads, in five blocks in a row. | Matchers chose dead relays until their links timed out after 5 s, so 30% of the rows lacked each batch. A pull asked one peer, which was dead or lacked the batch half of the time, and backed off at once. The quorum needs 95% of the live validators. |
| A dead leader then cost 1.7 s. | The view timeout is four rounds, and the pulls had made rounds ten times as long. |
| A leader received 3.5 direct copies of each batch instead of 2, also without any fault. | It checks a certificate only when it builds a block, and pulled its first unchecked batch every 10 ms until then. In a crash that was 3 MB/s on the busiest node, from the same allowance as the pulls that it needs. |
| Most seconds of a crash resent 70 to 230 KB through the grid. | A matcher compared the time of the *committed* block with the batches that the *executed* one left unresolved. So each slow block seemed to omit its own batches. |
| One matcher resent a whole backlog, with 32 copies of each batch at 1,000 validators. | By design. From reading the code: the leader's pulls also overtook the resend, which cancelled it, and every validator then pulled the block from the leader's side. |

**Wrong guesses.** We suspected 1 MiB blocks and a storm of pulls in the crash. The largest block had 617 KB, pulls added under
3% to the download, and the longest gap was 406 ms. The matchers were the first limit: they refused 82,000 of 1.5 million actions. Next came
execution in series: a view took 45 ms, 0.13 ms per KB for the leader's build, and 0.17 ms per KB for the voters. At 2 MB/s that
leaves little slack. Executing batches before their proposal addresses it.

## Options for dead relays

| Option | Result |
|---|---|
| Relays among the signers of the last finality certificate | Chosen. It needs no message and no timeout, and a slow machine relays less. |
| Heartbeats or acknowledgements from relays | Not built: each message costs host CPU, and the certificate already says who is live. |
| Two relays per row | Not built: it doubles every validator's download. |
| Pull along the proposal's route, from the vote relay and the leader | Not built: it loads the nodes that every vote passes through. |
| Retries without backoff, to two members of the own column | Measured, then changed. 10% of the validators still waited 343 ms in the first block. A batch of a killed matcher reached only the leader, and a column shares one holder in the leader's row, so a column whose holder was dead could not help itself. |
| Retries without backoff, to one member of the column and one of the row | Chosen. A matcher also passes over a peer whose link is down when it takes turns. |

A Byzantine leader can prefer Byzantine signers, who then drop batches. That costs each block of its term one pull.

## Results

`mixed` at 60,000 actions/s, with 72 validators cut off for 18 s and 3 matchers killed. The trace and the dead members are the same.

| Code | Worst second's final p99 | Seconds above 1,000 ms | Blocks in which 5% waited over 30 ms for payloads |
|---|--:|--:|--:|
| Before | 4,215 ms | 13 | 13 |
| Signers as relays, and the column retries | 1,106 ms | 2 | 3 |

The second row is `c13e9f1` with its parent `cc98d10`, without the row retries and the fix of the resend. The two commits were
not measured singly. Relay choice explains the last column, since no pull happened after the third block. What remained was dead leaders
([dead-leaders-and-relays.md](dead-leaders-and-relays.md)). The returning validators' catch-up raised p99 from 225 to 333 ms for one second.

With 1,000 validators and a release build of `137d8a4`, which also has that entry's changes, the worst second had 496 ms and the second of the heal
455. No view was lost in that one run, so the leader was among the survivors.

## The faster pulls made the crash worse

A batch in a crash holds up to 250 KB, and a relay needs 100 ms or more to send it to its row. The leader has it earlier, and once it executed batches
ahead, its proposals overtook them. Validators then pulled a batch that was on its way, from two peers, five times.

| `crash` | Validators | Pulled in the worst second | Wait for a proposal, p99 | Longest gap |
|---|--:|--:|--:|--:|
| Pulls without backoff (`c5e8d05`) | 250 | 127 MB | 250 ms | 342 ms |
| The delay grows by 1 ms per 2 KB of the largest recent payload (`44e3cf9`) | 250 | 0.3 MB | 200 ms | 331 ms |
| Pulls without backoff (`d6ae515`, release build) | 1,000 | Not traced | 4,000 ms | 1,083 ms |
| With the delay | 1,000 | 41 MB | 500 ms | 530 ms |

The third row had no trace, and it also had the pacer's short window ([pacing.md](pacing.md)). That the pulls caused it is an inference.
In all four runs the matchers refused requests, so none has a final p99.

## A backlog

`scripts/scenario rotation --size full --rate 60000` with 250 validators, and two matchers on each matcher machine. The 202,000 receipts
held 33 MB, about 1.8 million fills. They settled in 11.6 s, and in 12.5 s in a later run with execution ahead of the proposal. The release's 50 s
was with 1,000 validators, so the gain was not measured on equal terms.

In the second run, the resend took 2.5 s to reach full blocks. Validators then received and executed 3.4 MB/s, while another 1 MB/s of new batches
arrived. When they already held the batches, they executed 5.5 MB/s. At four validators per core, 5 s would need about half of the CPU time per fill.
Both runs failed the scenario's check that every order is acked, with 9% and 4% missing; the cause was not traced.

## The leader's build

With 1,000 validators, the next largest cost was a leader on a saturated machine. Its execution had the same priority as that of its seven
neighbors, so it lagged the batches. A leader now executes at the replica thread's priority. In the crash's 10 s, with the same trace:

| | Blocks | Builds that began over 200 ms before their proposal | Wait for a proposal: mean, p99 | Finalize: mean, p99 |
|---|--:|--:|--:|--:|
| Equal priority | 43 | 8 | 85, 500 ms | 96, 500 ms |
| The leader first | 59 | 4 | 62, 400 ms | 83, 400 ms |

The second run also had changes to the matchers and to the end of a slow leader's term, so it does not isolate this one. Each run lost one view to a
leader that never proposed. The matchers, whose machines were 11 to 29% idle, refused 77,000 and 18,000 requests, and ack p99 exceeded 2 s.
Settlement thus slows in proportion.

A release build of `137d8a4`, with faster matchers but without the leader's priority, refused nothing with 1,000 validators. Final p50 was 455 ms and p99
1,221, which misses the target of 800. Ack p99 was 259 ms, the wait for a proposal 800 and finalization 500, and one view was lost. Not tried: raising
the successor's priority too, counting the build in a leader's slowness, and splitting a large batch's rows among several matchers.
