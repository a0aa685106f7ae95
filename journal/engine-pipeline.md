# Taking work off the execution thread

## Problem

Risk checks and matching must stay on one thread. The retry record, the closed orders, receipt hashing and settlement have little or no feedback, and could leave it.

I first made [the one thread cheaper](engine-memory-layout.md), to 1.7 to 1.8 µs an action, and decided against a second: signatures without IFMA seemed to fill 8 cores first. **That was wrong.** On 12 eight-core Zen 3 matchers at `705f9de1`,
one run each, `peak` at 300,000/s carried about 270,000 and `fill-heavy` 257,000. The execution thread was 86 and 88% busy, which is 3.2 and 3.4 µs an action, while a quarter of each machine was idle. So the benchmark underestimates a busy
matcher by almost half. I believe that a signature thread shares the core and the caches, but no profile was taken there.

## The bound

A scratch build of `0600aeb8` omitted the results' and the closed orders' insertions and the receipts' Merkle trees. It ran beside the full build on the loaded Zen 5 machine, in ns per action:

| | Full | Omitted | The same, without settlement | Bound on the gain |
|---|--:|--:|--:|--:|
| `fill-heavy` | 1,763; 1,648; 1,712 | 1,420; 1,279; 1,366 | 1,129; 1,013; 1,083 | 1.6 times |
| `peak` | 1,846; 1,772; 1,837 | 1,593; 1,508; 1,632 | 1,388; 1,310; 1,427 | 1.3 times |
| `quote-heavy`, one run | 1,157 | 1,030 | 1,020 | 1.1 times |

## Options

Only the first was built. The others' shares are estimates from profiles of `fill-heavy`.

| Stage | Share | Obstacle |
|---|--:|---|
| **Closed orders** | 11% | None, except for an engine with a feed. |
| Results | 10% | Each request first looks its ID up, in the line that its insertion then writes. A worker would have to probe a block's IDs before the block starts, so the executor must hand it the queued blocks early. |
| Receipt hashing | 5% | Each header holds its parent's digest. `ReceiptBatch` would have to be lazy, and the certifier would wait instead. |
| Settlement from the followed ledger's write set | 8 of 16% | The rows' cache misses and the claims stay. A replay and the audit still need full execution. |
| Settlement beside the block's requests | 16% | The requests read the rows that it writes, and a clone for each block would merge 900 overlays. |
| Skip the embedded ledger's `state_digest` | 2% | It is what detects that ledger's divergence. |

I also rejected a fork and a join in each block. With every core busy, the join would put the scheduler's delay on the path of an ack.

## Closed orders

A block appends its closed orders to a list. When the block is final, the list goes to a queue, and a thread records it. A revert clears the list, so there is no undo log. Every read and every snapshot first takes the log's lock and records
what is queued, so no answer depends on the thread. A list of under 512 orders is recorded at once, so the simulator and a quiet matcher start no thread. A gateway's feed must know at once whether a rejection is a repeat, so its engine records
synchronously. The matching tests compare that engine's answers and snapshots with the pipelined one's, with reverts between them.

The same commit prefetches the three tombstones that a late order looks up. In an overloaded local cluster, lookups of retained records took 12% of the execution thread, against 2% in the benchmark, whose orders are never late. Admission's
inspections, which are now prefetched too, also make such lookups. Neither prefetch was measured by itself.

`651b1a72` ran beside the build before it on the loaded machine, in ns per action on the execution thread:

| | Before | After |
|---|--:|--:|
| `fill-heavy` | 1,927; 1,847; 1,768 | 1,602; 1,753; 1,768 |
| `peak` | 1,869; 2,004; 1,774 | 1,844; 2,120; 1,686 |
| `quote-heavy`, one run | 1,287 | 1,347 |

**That is about 7% for `fill-heavy`, within this machine's noise, and nothing for the others.** Relative to each run's own settlement time, which the change does not touch, the requests took 8 to 14% less for `fill-heavy`, and 1 to 4% less for `peak`. The list's
88 bytes an order go to memory that the other core read last, which I suspect costs part of the gain.

## What stands in the way

For `peak`, three quarters of the time is risk checks, sessions and the books, and about 30% is the bursts of prefetches. The next steps, by expected gain:

1. Profile the execution thread on a busy 8-core matcher, and keep signature threads off its core's sibling. That gap is larger than every stage above.
2. Let the engine read the followed ledger at its own height, through that ledger's undo logs. It would remove the second execution and one copy of the rows. It also ends the pause for a large settlement block, which is an estimated 10 ms at five blocks a second.
3. Probe and record the results on a worker.
