# Lock model and account layout

## Problem

Funds must be locked before matching, and settled or refunded, never both. Two million locks may expire
in one block. Two million accounts with 6 million balances must fit a validator's 384 MiB, also during a
snapshot, and a fill should cost about 0.5 µs.

## Locks

| Option | Result |
|---|---|
| A lock per order | Not built. Each lock is a signed transaction, so 60,000 orders a second would cost every validator as many signature checks, and each order would wait for a settlement round. |
| A lock per account, refunded by a sweep | Not built. A sweep either stalls one block or delays refunds, and needs an index by deadline. |
| A lock per account, refunded lazily | Chosen. The block in which 2 million locks expire takes 0.1 ms or less, since it writes no account. |

The obvious lazy refund increments `lock_generation` when it moves the funds. That is wrong: a withdrawal
moves the funds but leaves the deadline in the past, so the next reader counts the same expiry again. The
ledger instead shows `stored + (clock > deadline)`, and stores that value only when the deadline is
renewed. Moving the funds is then idempotent, and needs no flag.

The race test runs 1,920 schedules of a settlement against an owner's transaction, and accounts for each
atom after each block. It catches a refund that is one microsecond early, and a missing refund before a
new lock.

## Layout

Estimated, not built: a heap allocation per account needs about 320 MB, and inline balances in a cache
line about 290 MB, before any copy for a snapshot.

The ledger keeps two tables of 32-account pages. Each page has one packed array of 10-byte amounts. Fills
write only the table of locks, so a snapshot never duplicates owner keys or available funds, except the
fee account's page. The owner index is 4,096 sorted shards of (hash, ID): 8 bytes an account, and no
global rehash.

The first version cost 1.2 to 1.8 µs a fill, three times the estimate. The figures below are medians with
one fill per receipt and Zipf accounts, on a shared AMD EPYC virtual machine. Runs differ by up to 50%
with the machine's load, so each column's variants ran at the same time, once. Rows marked + accumulate.

| Change | Round 1, ns | Round 2, ns | Kept |
|---|--:|--:|---|
| First version | 1,235 | 1,818 | |
| + Search only up to index `asset`, last entry first | 1,051 | 1,382 | Yes |
| That, with `unsafe` in place of the atomic write in `Arc::make_mut` | 1,094 | | No |
| The last, with 16-account pages (clone 3.2 ms, from 2.0) | 1,114 | | No |
| The last, with 256-account pages (clone 0.6 ms) | 1,443 | | No |
| + Spare entries for large accounts | | 1,385 | Yes |
| + Reuse the undo log and write buffers | | 950 | Yes |
| + Prefetch the lines that the search reads | | 875 | Yes |
| The last, with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | | 653 | A process setting |

A third round used the final workload, with 600-fill batches grouped by market:

| Variant | Grouped, ns | One fill per receipt, ns |
|---|--:|--:|
| No prefetch | 1,167 | 1,343 |
| Prefetch 32 receipts at a time | 569 | 794 |
| Prefetch 6 at a time (kept) | 546 | 745 |
| 32 at a time, with huge pages | 471 | |

Wrong guesses:

- The atomic write in `Arc::make_mut` was expected to matter. The samples were on cache misses in the
  binary search, so that `unsafe` was removed. The prefetch instruction is the only one left.
- Spare entries showed no gain by themselves, and cost 8 MiB. They stay because they bound the cost of
  insertions into a page of accounts with hundreds of assets, and let a removal move one account only.
- 1.8 million fills raised resident memory by 85 MiB, far above the size of the new entries. The likely
  cause was the blocks that growing arrays leave between long-lived pages. Allocating the arrays of 256
  pages side by side cut the growth to 43 MiB, for 9 MiB more at the start.

## Result

Three runs: 0.49, 0.57 and 0.64 µs a fill; 285 MiB after a restore, 327 MiB after 30 s of peak traffic,
and 332 MiB after a snapshot that takes 2 s. A snapshot that stalls for 20 s at peak duplicates nearly
the whole lock table and reaches 428 MiB, above the goal. Huge pages are the largest gain left.

The table of locks has since become one row per account; see `state-machine-tuning.md`.

## Details moved from the manual

[`docs/scenarios.md`](../docs/scenarios.md) gives the model. These are the details at the time of the move.

### `refund`

- All accounts that do not trade are refunded in one block. Final p99 in that window may be at most 20%
  above the median of five windows around it.
- All validators are down for 1.25 times `receipt_ttl`, and no receipt expires.
- While batches are held, orders get a retryable refusal and a cancel works.
- Traders whose deadlines are a block or less apart race their receipts against a refund, a withdrawal, a
  new lock, an extended deadline and a certified unlock.
- With every matcher dead, a withdrawal fails in each block up to the deadline and succeeds after it. Each
  of those traders can withdraw exactly what its settled receipts left, and not one atom more.
