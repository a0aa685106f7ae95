# Withdrawals that are paid or refunded once, and statements

## Problem

An issuer had to scan every block and decode it by hand to find withdrawals, and nothing stopped it from both paying and
refunding one. An accountant had no statement.

## What the ledger stores

The options were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| A record for each unresolved withdrawal | The ledger could check a refund's account and amount. But traders choose how many there are: 2,000 withdrawals of one atom a second, at 22 bytes each, add 3.8 GB a day to every validator, and an issuer of release 0.1.0 never resolves any. A limit would let that traffic block real withdrawals. |
| Resolve strictly in order | One withdrawal under review would hold up all later ones. |
| An accumulator with a membership proof | A proof against a root that changes with each withdrawal is stale before it is final. |
| **A counter, and the runs of resolved numbers** | Chosen. Only the issuer can grow it, up to 1,024 runs. |

The cost is that a refund states its own account and amount. That gives an issuer no power that a deposit lacks, but it
lets a faulty program refund the wrong account. So the readers that have the history (the feed, the export and the audit)
compare the two, and report `mismatched_refund`.

There are two numbers. Runs need a number for each asset: with one number for all, an issuer that never resolves would
fragment the others' runs. And a node that started from a snapshot cannot count the withdrawals of rules version 1, so
the ledger could not continue a numbering from genesis. `payout_sequence` is the ledger's, and is in the transaction's
outcome, so a block header proves it. `withdrawal_sequence` is derived from the whole chain, and is only a cursor.

Resolutions consume the asset's `deposit_sequence`. With the withdrawal's number as their only replay protection, a
refund that failed on `max_supply` could be replayed by anyone after the supply had fallen.

## Opening balances on a gateway

| Option | Why not |
|---|---|
| Write each account's balance with each block | Up to four more keys for each fill, where the index writes three at most and costs 1.5 cores at peak. |
| Sum forward from genesis | It needs the genesis balances and every fill, so it fails once fills are pruned. |
| **Subtract backward from the follower's ledger** | Chosen. It adds nothing to a fill's write. |

A maker with a billion fills would make that search unbounded. One call reads at most 200,000 fills, stores the
balances after every 10,000, and answers `syncing`; the next call continues from there.

Such a statement adds up by construction, which proves nothing. The tests therefore compare its opening balances with the
ledger's at that height, and its rows with `export statement`, which replays the ledger forward.
