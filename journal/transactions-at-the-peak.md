# 5,000 ledger transactions a second

## Problem

The target is 5,000 transactions a second beside trading, and one process should complete all of 20,000. With 4 validators, 5,000 already worked: 500,000 of 500,000 transfers were final beside `peak` at 150,000 actions/s
with 10 million accounts, at 29 / 70 ms (p50 / p99; one run of 100 s). At 20,000 a second they waited for seconds. A profile showed single signature checks at the top of the execution thread: admission
passed 32 transactions to it at a time, and checked each by itself, at several times the cost of a check in a batch.

## Admission in three steps

The executor checks a group of up to 1,024 against the ledger and the pool, a worker checks the signatures of those that pass in batches of 64, and the executor adds them. Groups start at least 4 ms apart, so that they are worth a batch.

- Checking signatures first would save a step, but a duplicate or an unauthorized transaction would then cost a check. Peers repeat their whole pools each second.
- Batches of 64, not 1,024, bound what a connection with invalid signatures gets checked before it is charged. It was five signatures.
- The same commit stopped forwarding from scanning the pool, and made the cache of verified digests a hash set. They were not timed singly.

`bench --transactions-per-second 20000` beside 17,000 actions/s, 4 matchers and 4 validators, 20 s, on a 32-core machine at a load of 40 to 60:

| | Final | Transfer p50 / p99, ms | Order final p99, ms | A validator's cores |
|---|--:|--:|--:|--:|
| Before, two runs | All | 606 / 2,310; 1,237 / 4,194 | 59; 72 | 1.18; 1.06 |
| After, with the next section; one run | All | 33 / 113 | 55 | 0.72 |

The client used 3.5 cores. Its largest cost is the check of each transaction's own signature before it sends it, which a gateway needs for its users' transactions.

## Pre-executed batches

A block reverted every pre-executed batch from the first that named an account of any transaction. With 500 transfers in a block, and 8,000 of 10 million accounts in its batches, that is over half of all blocks by arithmetic,
and all of them if the senders trade.

| Option | Verdict |
|---|---|
| Execute transactions after receipts | It changes closures, statements and the audit, and batches that carry over to the next block would still conflict. |
| **Conflicts by account, kind and asset** | Chosen. Fills write locked amounts, and payments available ones. No refund can run, because a kept batch's accounts are not expired. |

A `Lock` of an asset that the account has just traded still reverts. **A case that the differential test lacked:** a deposit to an owner key that an earlier transaction of the block sets reaches an account that the ledger cannot know beforehand.
So `SetOwnerKey` conflicts with its whole account. The tests catch seven of eight mutations of these rules; the eighth is equivalent, since an unlock also writes the locked amount.

## What stands in the way with 1,000 validators

None of this was measured across regions.

- **A block holds 1,024 transactions**, and released clients refuse more. 5,000 a second needs 5 blocks a second, and 1,000 validators in five regions made 4 to 11 in this period. A larger limit would fail those clients on every full block.
- **Every validator checks every signature**: 0.095 core at 19 µs each, the cost on those machines without AVX-512, and 10 ms of each block's latency. That check stays on the execution thread, in one batch. The block's fills have been
  pre-executed, so another thread would have nothing to overlap it with, and those validators have no idle core.
- **Proposals carry the transactions**: 139 bytes each, so 70 kB at 10 blocks a second, and 22 MB/s for a relay with 31 peers. Only disseminating them ahead of the proposal would remove this and the previous latency.
- The pool is still scanned for each block. It did not show in the profile at 20,000 a second.
- Retained idempotency keys take 160 bytes each, 93 MiB at 5,000 keyed transactions a second. `bench` sends transfers with nonces, so its memory figures omit them.
