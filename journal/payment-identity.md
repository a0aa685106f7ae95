# One rule for repeating a payment

## Problem

The commands and the SDK each decided by their own rules whether a transaction in a block was "this payment". `submit_once` had grown to 150 lines with five
flags on the journal, and the two disagreed:

- After an unknown outcome, `find_transaction` cleared the `Trader`'s pending entry, so a retry of the same call paid again.
- A repeated lock in the SDK raised the deadline with whatever nonce was next, and so undid a shorter deadline that the owner had set since. The command did not.
- The command stored a lock whose deadline check had failed as executed, so its next repetition reported success.
- A deposit to an account signed its owner key, and credited a new account if that key was replaced meanwhile.

## Decision

`Client::execute_payment` holds the rule: sign, store, send; send the stored bytes again; sign anew only after a proof that they are dead. A `PaymentStore` has three methods.
The `Trader` implements it on its list, and the commands on their journal files, whose format gains only an optional `failure`.

A transaction uses *slots*: a nonce or `deposit_sequence`, an idempotency key, or both. The first transaction in a slot decides. If the caller named the slot,
`payments/terms.rs` compares that transaction with the request, in one place, whatever its form.

| Question | Options | Choice |
|---|---|---|
| Do today's calls still consume a nonce under version 4? | Without one, an account's payments run concurrently. But the manual says that each issuer command consumes `deposit_sequence`, and that a payment can be repeated by its nonce. A script that counts sequences would stall, and a repetition by nonce would pay twice. | They sign a key **and** the sequence. Only `Payment::new` omits it. |
| How long is a keyed transaction valid? | An hour, as today, makes every key long-lived, and the ledger allows an account 4,096 of those. A minute changes what a repetition after an outage does. | A minute, and a repetition signs anew within the hour. A deposit never expired, so it is signed anew at any age. |
| Which clock? | The local one is refused if it is an hour fast. The ledger's is old during an outage. | The local one, clamped to at most 120 s past the ledger's. |
| The ledger records a failure under its key, but a failed command leaves its `--idempotency-key` free. | Recording only successes lets kept bytes succeed after a reported failure. | The key is `hash(i, text)` for the least `i` without a failure. The 24 hours therefore count from the text's first use. |
| The journal promises any age, and the ledger keeps a key for minutes or a day. | Absence of a record proves nothing after `retain_until`. | The client then reads the blocks from `from_height` to the expiry. For a caller's key it reads to the newest block, since another machine may have used it later. |
| Can a block that a validator names decide a keyed command? | A Byzantine validator could name a use of the key whose retention has ended, and forward the new one. | Only if that use's `retain_until` covers our `expires_at`, or a block refused our own bytes for it. |

## Lookups

[A later model](payment-outcome-model.md) replaced this rule.

Two wrong answers pull against each other, because a keyless call cannot say whether it is a retry. If a lookup ends the pending entry, "unknown, find, retry" pays twice.
If it never does, "unknown, find, and an equal payment next week" reports success and pays nothing, although release 0.3.3 documents that sequence.

I first planned the second, with an explicit `forget_payment`, and found that an existing reproduction requires the payment. Now a lookup only notes that the
outcome was seen, and the entry ends when the same `Trader` starts a *different* operation afterwards. Two cases remain, and both need a key or a store:

- A monitor looks the outcome up, another task makes a different payment with the same `Trader`, and the first task then retries. It pays twice.
- A program looks the outcome up, and its very next payment is an equal one. It gets the first outcome, unless it calls `forget_payment`.

## Revocations

A revocation reported success at finality, while matchers that lacked the block kept trading. It now also waits for a quorum of them. Without one, it waits out the ledger lease
and 4 s for the clocks; under version 3 it fails. The suspension is sent in parallel, but its ack is not taken as the proof, because it is one matcher's claim.
A matcher that was cut off before the lease began, or was shortened, still has the older rule. So the client asks each matcher that it reaches for its lease, and takes the longest.

## Three defects that an independent test found

Each showed on a cluster of separate processes, and passed without its trigger.

| Defect | Cause | Options, and the choice |
|---|---|---|
| One `--idempotency-key` paid 18 atoms for 9, on two machines that each passed the next `--nonce`. | A chosen sequence selected the form without a key, so the ledger never saw the key. | Refusing the pair breaks scripts that pass a stored sequence and a key, which release 0.3.3 accepts. Only reading the key's record misses two calls that both choose a sequence. So the client signs both. The cost is that these bytes expire, and only a repetition renews them. |
| A journaled transfer that had executed paid again when it was resumed 25 hours later, after another machine had reused its key for a payment that failed. | The rule in the last row of the first table has one direction: that use shows that our bytes cannot execute afterwards, but not that they had not executed before. | A single block now decides only up to our own `retain_until`. A forward search from `from_height` keeps the weaker rule, since it has seen every earlier block. |
| After the commands' `deposit --account --deposit-sequence`, Python's equal deposit got `sequence_used`, which its manual treats as another payment. Release 0.3.3's Python got it for transfers and withdrawals too. Under rules version 3 all of them got the first outcome. | The forms of version 4 have other digests, and only `execute_payment` compared a deposit's owner key with an account. | Indexing the new forms under the old digests would change every client's proof check. Instead the gateway compares the terms before it answers `sequence_used`, and `submit_transaction` compares the recipient in Rust and Python. |

The recipient is compared through the account's current owner key. If the repeated key owns no account, it may have been replaced, so the outcome of a deposit with an equal reference is unknown.
Without a reference it counts as another payment, or a deposit that opens an account could never learn that it lost its sequence.

## Not deleted

`old_journals.rs` looks for issuer journals of releases that had no alias files. A one-time migration cannot replace it: such a file is named by a hash of the issuer key and
the idempotency key, and holds neither that key's text nor anything from which its alias follows. Refusing those files would block every later deposit, and ignoring them pays twice.

## Wrong guesses

- I planned to compare a used nonce with the request before signing. Comparing after the submission needs no second search, and keeps the error for an unknown outcome.
- A lock's duration need not be signed. The check after its execution needs only the block's clock, and works for locks of older rules too.

## A deposit's replaced owner key

A deposit to an account with a chosen sequence and no reference, repeated for the owner key after that key was replaced, got `sequence_used`. The issuer would then deposit again, and open another account for the retired key.
The clients compared only the account's current key. A key without an account is either a replaced one or a new customer's, whose equal deposit has lost the sequence, so neither fixed answer is right, and `outcome_unknown` would never end.

The gateway now indexes each successful `SetOwnerKey` under a digest of the account and the replaced key. The deposit is the same if that replacement is not before it. Python reads the same entry, and the Rust SDK, which has no index,
searches the blocks since the deposit. No backfill is needed, because deposits to an account start with rules version 4.
