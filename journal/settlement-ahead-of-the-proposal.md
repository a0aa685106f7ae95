# Doing settlement work ahead of the proposal

## Problem

With four validators on each core, a view took 45 ms, plus 0.13 ms per KB of batches for the leader's build, plus
0.17 ms per KB for the voters' execution, one after the other. Yet in 85% of views, two thirds of the voters held the
batches before the proposal. Over 15 minutes of `fill-heavy`, release 0.1.0 also had a final p99 of 672 ms, and its
per-second figures rose during each checkpoint.

Unless stated, a figure is from **one** audited run: 12 matchers on 4-core virtual machines, 250 validators with eight
on each 2-core one, 2,000,000 accounts, 60,000 actions/s, and a development build (optimized, but with less inlining
than a release). Commits were rebased after they were measured. These machines drift by up to 30%.

## Pre-execution (`514a4a3`, kept)

| `fill-heavy`, 30 s, 80 ms interval, same trace | Ack p50 | Final p50 | Final p99 | Finalize, mean | Validator CPU | Memory | Download |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 47 ms | 184 ms | 268 ms | 62 ms | 0.11 core | 385 MiB | 1.05 MB/s |
| After | 47 ms | 163 ms | 237 ms | 51 ms | 0.11 core | 384 MiB | 1.05 MB/s |

A sampled validator pre-executed 461 of the 466 batches that it received. The slowest validator's apply lag p99 fell in
the histogram bucket of 250 ms before, and of 315 ms after.

A block runs its transactions before its batches, and credits fees once, after them. An earlier entry therefore assumed
that pre-execution needs a new order of execution. It does not, if a block may revert what does not commute.
[The ledger's page](../docs/ledger.md#pre-execution) lists those cases. The choices:

- **In place, with an undo log**, instead of in an overlay. An overlay would add a lookup to each write, and a merge
  to the critical path.
- **Later batches carry over to the child block.** A voter often holds a batch that arrived after the leader's cut.
  Reverting it would execute it twice. Its fees are then in no account, so the supply check adds them.
- **Only batches whose receipts all settle are kept.** Their undo log then names every account that they read, so
  finding a conflict needs no read set.
- **No certificate is checked.** That would take about 40 pairings a second on each validator, more than the blocks
  themselves. A forged batch can therefore cost one execution and its revert, which it did not before. That waste is
  limited to 64 KiB/s, an estimated 0.3% of a core, after a burst of up to 2 MiB. An attacker with many sources can use
  up the limit, and blocks then execute as they did before. No run measured latency under forged batches.

A differential test runs 8,000 random blocks with forgeries, conflicting transactions, expiries, closures, reverts and
invalid blocks. Each of 12 mutations of the safety conditions fails it. One survived at first, because the test's
market listing was refused as a duplicate. The simulator finds the planted bug `stale-preexecution` at seed 5.

## Where a validator's CPU goes

Release build, during the 10 s of `crash` at about 145,000 fills/s, as shares of a host's two cores:

| Part | Share |
|---|--:|
| Execution thread: settling 17, decoding 4, inserting new balances about 4, the state digest 1; the rest is pairings and the kernel | 39% |
| Replica thread | 17% |
| Vote certificates | 8% |
| The tunnel between the machines, and its kernel threads | 14% |
| Vote log and block log, with their kernel threads | 6% |
| Idle | 11% |

That is about 0.5 µs per fill, against 0.21 µs on an idle core, so execution alone would fill a core at 500,000 fills/s for its
four validators. Better instructions did not help, as below, so I infer that cache and TLB misses set the cost.

## What failed

| Variant | Result |
|---|---|
| The leader delays a due proposal until the next batch arrives (`269be18`). Batches came every 25 ms, so I expected 12 ms. | No gain. `87ab899` alternated it every ten blocks within a run of 120 s with 3,500,000 accounts. From a batch's log time to a matcher's commit, mean / p99 was 114 / 289 ms without it and 119 / 426 with it; outside checkpoints, 97 / 239 and 95 / 288. I suspect that the last batch is then neither pre-executed nor at every voter. |
| A large ledger postpones its checkpoint's publication, and scans at about 11 MiB/s (`f73fdb8`) | No gain. In that same run, a scan of about 33 s had per-second final p99s of up to 466 ms, and one of 831. One of 14 s had up to 442, for half as many seconds. The slow scan came first, so it also paid for first touches of memory. |
| Prefetching each fill's amounts six fills ahead, instead of for 64 fills at once (`d08865f`) | Slower. In `examples/settlement`, three copies of each on three shared cores: 2.7 to 3.1 ms per block against 2.5 to 2.9 after a capture, and 327 to 352 ns per fill against 309 to 334 before it. |
| Compiling that example for `x86-64-v3`, which has a population count | 303, 333 and 352 ns per fill, against 298, 350 and an outlier of 799. |
| Inlining the search for a locked amount (`e649764`) | Within the noise: a median of 305 ns against 284, over eight runs each on a loaded machine, and 277 against 315 over four earlier ones. Kept, because it also removes an allocation. |
| Mapping an eighth more heap at start (`a85860e`), and in four block sizes (`9c5b655`). Release builds, `crash`. | Page faults per validator during the crash: 11,700 before, 7,500 and 13,500 with them. Mean finalize: 62, 57 and 60 ms. Memory: 406, 418 and 424 MiB. The second variant freed each size before it mapped the next, which probably reused the same pages. |

## Why a checkpoint is the tail

Per validator, with 3,500,000 accounts and a scan spread over 33 s:

| | Execution thread | Scan | Host busy | Final p50 |
|---|--:|--:|--:|--:|
| Between checkpoints | 52 ms/s | 0 | 66% | about 170 ms |
| During the scan | about 70 ms/s, with fewer blocks | 19 ms/s | 78% | about 220 ms |

**Wrong guess: the scan's rate is the cause.** Execution loses as much as the scan uses. While a snapshot shares an
account's row, each access goes through an overlay, and the first write copies the row. A slower scan only prolongs
that. Each start also takes about 3,000 page faults. The slowest validator's apply lag p99 was in the buckets of 630 to
1,250 ms in runs with such checkpoints, above the target of 500. No run lasted 15 minutes.

## Not built

- **A scan on the execution thread, with pre-images instead of overlays.** It is the remaining way to make fills as
  cheap during a checkpoint as outside one. It changes how every snapshot is taken.
- **The leader's pairing and thread hop.** The pairing takes about 1 ms, and an executor job about 4 ms with its wait
  for a core. Removing the first needs a pairing per batch, and removing the second lets the replica thread run commands.

## Details moved from the manual

[`docs/ledger.md`](../docs/ledger.md) gives the model. These are the details at the time of the move.

### Blocks

Because transactions run first, a seal or a closure can invalidate a batch of its own block. The proposer then drops all of
that block's batches and executes it again. Those that are still valid enter a later block.

| Caller | Methods |
|---|---|
| Validator | `preexecute_batch` between blocks; `execute_block`, then `finalize_block` or `revert_block` |
| Follower | `apply_finalized_block` |
| Snapshot job | `clone`, then `into_chunks`; `LedgerRestorer` reads the chunks back |

Views and snapshots show finalized state only.

### Pre-execution

A validator settles each batch when it arrives, on top of its newest block, so that a proposal leaves little to
execute. That result is only a cache, of up to 64 batches and 1 MiB: a block has the same outcomes and state digest
without it, and its header and certificate checks always run. A block takes the pre-executed batches that it includes,
and leaves later ones to its child.

| Event | What is reverted |
|---|---|
| A receipt does not settle, or unlocks 0 atoms or the fee account's funds | Its batch, at once |
| The block has another batch with that sequence, its clock is past the batch's deadline, or a command uses an amount that the batch wrote, or sets the lock or the owner key of one of its accounts | That batch and the later ones |
| The block holds any other transaction, activates rules or is invalid; the newest block is reverted | All |
