# The sequencer on a thread of its own

## Problem

On 12 eight-core matchers, the execution thread was 74 to 88% busy at 300,000 actions a second. [The last entry](engine-pipeline.md) bounded the gain of moving the retry record at 10%, and left it.

## Where the time went

`engine_replay` at `936f8dee`, sampled with `perf record --call-graph dwarf`, and each sample expanded to its inlined frames. Without that, a prefetch's stall cannot be charged to the structure that it loads.

| % of the thread | `fill-heavy` | `quote-heavy` |
|---|--:|--:|
| Retry record: prefetch, lookup and insertion | 9 | 13 |
| Session marks and tombstones | 6 | 9 |
| Key and envelope checks | 5 | 7 |
| Receipts, with their Merkle trees | 13 | Under 1 |
| Settlement | 16 | 1 |
| Risk checks, books and closed orders | 51 | 69 |

The first three rows read no book and no balance. So the unit to move is that whole stage, and not the retry record.

## Options

| Option | Verdict |
|---|---|
| A Bloom filter of request IDs, set by the signature jobs | Not built. Batches execute in another order than they are checked, so the promise of at most one execution would depend on a second mechanism. |
| Record results after the block, as for closed orders | Not built. The next block's lookups would wait for those insertions exactly when the thread is saturated. |
| **A pipeline inside each block** | Built. The state is back in the engine when the block ends, so reads, snapshots and reverts did not change. |

The earlier entry rejected a fork and a join in each block, for the scheduler's delay. That does not apply if the engine's thread takes every step that the worker has not begun: it then waits at most for one group of 256 requests.
A small block takes the same path without a thread, so the simulator and every test run the code that a busy matcher runs.

Three things flow back from execution, and admission waits for each: an earlier request of the block with the same ID, a `SuspendKey`, and a due switch. A client can therefore force the sequential speed, and nothing worse.
A test fails for each of the three if its wait is removed.

## Result

A 32-core Zen 5 virtual machine at a load average of 60, without link-time optimization; the builds ran at the same time, once. In ns of the execution thread per action, with equal digests of all results:

| | Before | After | Gain |
|---|--:|--:|--:|
| `fill-heavy` | 1,775 | 1,503 | 15% |
| `quote-heavy` | 1,138 | 853 | 25% |
| `peak`, 4 million accounts | 1,749 | 1,486 | 15% |

The worker takes about 310 ns per action, so the sum for `quote-heavy` is about unchanged. In blocks of 3,000 to 4,500 requests, the execution thread still spends 6 to 9% on the first and the last groups, and on waking the worker.

## Smaller steps

The execution threads of the compared builds shared one core, which raises the absolute times. One run, in ns per action. The later builds also have stop orders, which cost `quote-heavy` about 3%.

| Each row includes those above it | `fill-heavy` | `peak` | `quote-heavy` |
|---|--:|--:|--:|
| The sequencer's thread | 1,860 | 1,891 | 971 |
| A thread hashes each receipt batch that becomes full, and a market's cursor is logged once per receipt | 1,794 | 1,928 | 1,005 |
| An insertion into a hash table reuses a dead slot of its bucket | 1,747 | 1,923 | 1,013 |

Both gain only for `fill-heavy`, 4 and 3%. A block's last batch is still hashed at once, and a block of `peak` here has only that one. I expected the reuse to end the tables' resizes, which took 4%, but a bucket often has no dead slot, and a table of 1,000 live values still resized once in 700 insertions.

## On an idle machine

A 32-core Zen 3 virtual machine, without link-time optimization, and the three traces of 20 s at once. The builds alternated, with equal digests. The later one also has stop orders, automatic locks and sub-accounts. In ns of the execution thread per action:

| | `936f8dee` | `c1fb14e8` | Gain of the medians |
|---|--:|--:|--:|
| `fill-heavy`, 450,000/s | 1,668; 1,603; 1,884 | 1,402; 1,419; 1,310 | 16% |
| `quote-heavy`, 640,000/s | 1,085; 1,008; 1,137 | 861; 937; 828 | 21% |
| `peak`, 300,000/s, 10 million accounts | 1,784; 1,749; 2,075 | 1,728; 1,643; 1,567 | 8% |

Those features cost traffic that does not use them 0 to 3.5% for `quote-heavy` and about 2% for `peak`, in three comparisons on a shared core. Nearly all of it came with the stop orders; one build measured 8% once, and its successor 2% in the same run.

## What gained nothing

One scratch build changed its variant every third block, so that all six saw the same state and the same machine. That resolves about 2%, where two processes do not resolve 10%. In ns per action:

| | `fill-heavy` | `peak` | `quote-heavy` |
|---|--:|--:|--:|
| Unchanged, with prefetch groups of 64 | 1,360 | 1,692 | 809 |
| Groups of 32; of 128 | 1,384; 1,384 | 1,665; 1,772 | 843; 816 |
| Prefetching the ends of the undo logs and of the closed orders' list | 1,340 | 1,665 | 809 |
| Reading an account's timers only for its first order | 1,362 | 1,694 | 830 |
| No speculation, so no undo log | 1,333 | 1,674 | 792 |

The profile had charged 2 to 3% to each of several undo logs. **That was skid:** all of them together cost 2%.

## What stands in the way

`quote-heavy` is below the aim of 1 µs, and the other two are not. For `fill-heavy`, settlement is now a fifth of the thread, and the prefetch stalls are another fifth.

- **Applying the followed ledger's write set** would save only the decoding and the arithmetic, about 6% by the profile. The rows' misses stay.
- **Settlement beside the same block's requests** would save all of it. The rows are constant during a block's requests, so the sequencer could read each action's lock and locked amounts ahead, and then settle on its own thread. But every other read of
  a row by an action, a stop order or an automatic lock would need that treatment too. Not built.
- An account's summary and timers are on two pages, and so are an order's two links. Merging each pair would save an estimated 2 to 3%.
