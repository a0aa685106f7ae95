# The ledger executes an idempotency key once

## Problem

A nonce makes signed bytes execute once, but does not say whether two payments are the same. After a lost reply, each client guessed: six digest functions
ignored one field or another, a lock matched another within 60 s, and a lookup could change what a retry did. A nonce also serializes an account, and makes
its processes collide. The [first attempt](repeatable-payments.md) had rejected a key in the ledger as unbounded state.

## The window

At 5,000 transactions a second, a fixed window of 24 hours is 432 million records, and one of 10 minutes is too short for a caller's key.

| Option | Verdict |
|---|---|
| One fixed window | Too large or too short. |
| The last N keys of each account | Evicts early exactly when an account is busy. |
| Keep a key until its command's `expires_at` | After the expiry, a client could not tell "never executed" from "forgotten". |
| **The command signs `retain_until`** | Chosen. A drawn key needs 2 minutes, which is 600,000 records, and only a caller's key needs a day. |

Keys of up to 5 minutes have no shared limit, because blocks bound their rate. So filling the shared table of long-lived keys blocks no ordinary payment.
Above half of that table, only senders with under 16 keys add one, so a few accounts cannot exclude the others.

## Decisions

- **A failure is recorded.** Otherwise a transfer that failed for lack of funds could execute later, after the client had reported the failure.
- **A repetition is an error in a block**, not a copy of the first success. Every reader of blocks counts `Ok` as money moved, and would have counted it twice.
- **The ledger computes the intent digest**, without deadlines and ciphertexts, and the client adds a `detail_digest` for those. A digest from the client
  alone would let a buggy one call two different payments equal. A hash of the plain destination would be open to a dictionary attack.
- **The key is checked before the signer and the sequence**, so a repeated change of the owner key, or a deposit after an issuer's rotation, finds its outcome.
- **Payments need no nonce; settings do.** The first draft exempted `Lock`, because it only raises the deadline. A review saw that a delayed lock would then undo a
  later `SetLockDeadline`.
- **A late repetition extends the record.** The first draft answered every repetition without a block. But a copy that is signed in the window's last minute is
  valid for longer than the record, so it would be reported as a repetition, and anybody could execute it a minute later. Refusing it would not help, since
  its bytes stay valid. The extension is a whole day, so that such blocks, which use no allowance, are rare.
- **Ages count on the ledger clock.** With timestamps, the first block after an outage would remove the records that clients then need most.

## The table

The example `idempotency_keys` applies 500 transfers a block, between a million accounts, with 600,000 retained keys, and removes as many keys as it adds. The times
are a follower's for one transfer, without a signature check. They are from the development profile (`opt-level = 2`) on a loaded shared machine, so only the ratios count.

| Table | Without a key, µs | With a key, µs | Resident MiB |
|---|--:|--:|--:|
| Three persistent B-trees among the globals (`imbl`), at `bb96c600`; two runs | 0.8, 0.9 | 16.8, 18.4 | 170 |
| **Stacks by deadline and hash indexes, in place with an undo log**; three runs | 0.9 to 1.3 | 3.6 to 3.7 | 97 |

Persistent maps gave reverts, finalized reads and snapshots for free, and I had guessed 5 µs. But each block clones the globals, so every write with a random key copies
its path, and touches the reference count of each child of each copied node. The small maps, and the unresolved withdrawals, still use them.

A record takes 80 bytes, and the two indexes and the allocator take as much again. A matcher holds two ledgers. The next gains are a narrower record and no count for
senders of few keys; neither changes a rule. One block still holds at most 1,024 transactions, which bounds transfers before this table does.

## Details moved from the manual

[`docs/ledger.md`](../docs/ledger.md) gives the model. These are the details at the time of the move.

### Idempotency keys

From rules version 4 on, an owner or issuer can sign any operation with a 16-byte key. The first valid command with that key executes, and the
ledger records its height, its outcome, even a failure, and a digest of its intent. Any later command with the key moves nothing. It gets
`AlreadyExecuted` if its intent is the same and `IdempotencyKeyConflict` otherwise, with the height of the first outcome. A key belongs to the
account or the asset, so it outlasts a change of the signing key.

The command signs two times. `expires_at` is the last moment at which these bytes can execute, and `retain_until` is how long the ledger must keep
the key. **A client may sign again with the same key as often as it likes, while the new `expires_at` is not after the earliest `retain_until`
that it has signed.** At most one copy executes. The shipped clients retain a key that they draw for 2 minutes, and their caller's for 24 hours.
A record's age is counted on the ledger clock, so an outage does not end it. A repetition whose `expires_at` is after the record's end enters a block
and extends the record by 24 hours, since it could otherwise be reported as a repetition and execute later.

Transfers, withdrawals, deposits and resolutions need no sequence, so any number of one sender's can be in flight, and they execute in any order.
An operation that changes a setting, such as a key or a lock's deadline, also needs the next nonce or `deposit_sequence`, so that a delayed one
cannot undo a later one.

A record is never removed early. At a [limit](../docs/ledger.md#limits), a new key gets `IdempotencyKeyLimitReached` and records nothing. Transactions without a key still work then.
