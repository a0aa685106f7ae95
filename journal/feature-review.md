# Model review of where the new features meet

Rebates, fee tiers, deferred removals, issuer refunds, expiring commands, statements, the ranged audit and the history store were
written separately after release 0.1.0, and each commit was reviewed alone. A language model that wrote none of them then read
them together, once, in about 20 minutes. It looked for wrong answers, lost or created money, and panics on a peer's or a client's
input. This is not an audit.

It found no way to mint, lose or overdraw funds. The serious findings were again about what a reader takes on trust.

## Fixed

Each fix has a test that failed before it.

| # | Who | Effect | Fix |
|--:|---|---|---|
| 1 | One archive, or its history store | A snapshot at height 0 was taken as the genesis state. Its "root" was the genesis header's, without any hash of the snapshot, so `export statement` wrote forged opening and closing balances. In the test it reported 1,000,000,001 atoms for 2,000,000,000. | Snapshots at height 0 are ignored. Only the genesis snapshot, which is hashed, supplies that state. |
| 2 | The same | `audit --from-height H` took its checkpoint from an unverified copy of block H. A forged H that named a checkpoint after itself was never audited, and the audit passed. | The function that restores a published state verifies the blocks from that state to H, H's finality, and that H publishes the root. |
| 3 | A quorum of validators | A range of the audit compared only the height of a checkpoint that was published before its start. A later header could change that root, which balance proofs use. One range found this, and two did not. | It compares the whole checkpoint. |
| 4 | An account with thousands of orders | While its expired orders awaited removal, a `cancel_all` reported 0 orders and changed their status to `cancelled`. | A call that closes no order changes no status. |
| 5 | An issuer that uses Python | `find_transaction` gave no account for a deposit with a reference. It also took an `unknown_asset` copy of one, which consumes no sequence, as final. | It follows the Rust SDK. |

For finding 2, the function's comment had told its callers to verify. The statement did and the audit did not. Adding the check to
the audit would have written it twice, so it moved into the function. That reads the blocks between the checkpoint and H a second
time, without executing them.

## Found and left

- A closed order stays in its price level until its removal, so it can pull a market's reference price by a step each second
  meanwhile. Any crossing order removes it, and a live order at that price would do the same.
- An account's closed orders in one market share one status. If an owner renews an expired lock, places orders and cancels all
  while the expired ones still await removal, those become `cancelled` too. Quantities and funds are unaffected. A status for each
  closure would need a list of them in the books and in the snapshot.
- `export fills` and `export actions` verify no certificate, as in 0.1.0. `audit` covers their blocks.

## Checked by running

- Release 0.1.0 ran 4 matchers and 4 validators through 95,665 actions, 1,428 fills and 240 transfers. The current build's
  `audit --rematch` passed on those disks, so it reproduced all 612 receipts under rules version 1.
- An S3 credentials file, two `--history-store` files and an anchor file were each rewritten in 22 to 26 ways, such as with CRLF, a
  byte order mark or a missing key. Each gave the same result or an error. The check of the credentials saw only the access key ID.
- A search for repeated runs of six lines listed 183 pairs in the code since 0.1.0, of which 12 are literal. Five of those were
  opened. They are signatures of delegating functions and a handler's first lines, so nothing was merged. A search for public functions
  that nothing names found only `Trader::unlock_funds`, which is part of the SDK.

## Read

The matching engine's actions, funds, closures, limits, speculation and snapshots; the ledger's transactions, receipts, payouts,
governance and pre-execution; the fee arithmetic in the ledger, the audit, statements, the adapter and the web page; the audit
crate except its rematch checker; the history crate and an archive's repair; the gateway's statements, withdrawals and
transaction lookups; transaction submission in the SDK, the commands and Python; the transaction pool; address records; the adapter's
trading calls and order tracking; and the
latest changes to BLS key sums and Ed25519 scalars.

## Not read

The consensus core, the vote log, the transport and its use of TLS, the replicas' validator handover, matcher admission, the vectorized field
arithmetic, the gateway's feeds, the adapter's database and streams, and the rest of the web page. Nothing was compared with the
documentation of `blst`, and no released Python client was run.
