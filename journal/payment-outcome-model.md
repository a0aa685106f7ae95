# One model of a payment's identity and outcome

## Problem

Release 0.4.0 had [one rule for repeating a payment](payment-identity.md), but three implementations of it, each tested only against itself. Model testers reproduced twenty faults on separate processes. Most had one of four causes:

1. A client guessed whether a call without a key was a retry.
2. A client took the outcome of *one attempt* for that of *the payment*.
3. Rust, Python and TypeScript compared terms differently.
4. Under an automatic lock, every payment failed first, unlocked its shortfall, and then raced the account's other payments for those funds.

## The model

A *payment* has one identity and any number of *attempts*, which are signed transactions. At most one attempt succeeds.

| Identity | Its attempts share |
|---|---|
| A caller's key | The ledger keys `hash(i, text)`. Key `i + 1` is signed only after key `i` has failed, and expires before that failure's record ends. |
| A chosen nonce; a chosen `deposit_sequence` with a reference | That number |
| A store | The stored attempt, which is replaced only once blocks show it dead |

| Answer | It requires |
|---|---|
| Succeeded | A block in which an attempt with this identity and these terms succeeded |
| Failed | This call's attempt is dead, and no later key has succeeded |
| Ambiguous | An equal payment succeeded, and nothing ties it to this call or separates the two. The call pays nothing. |
| Unknown | Anything else |

A failure leaves a key free, so a call that overlaps or follows a failed one may still pay. It pays under the same identity, and every later call reports that.

`tests/payment-cases.json` states this as cases. The tests of the commands, Rust, Python and TypeScript read it. The commands have no fault between storing and sending, TypeScript has no sequences or keyless calls,
and only Python and TypeScript change their clock in a test; each case names what it requires.

## A keyless call after a lookup

"Unknown, lookup, another payment, equal call" was the test of two bugs at once: one reproduction required the last call to pay, and another required it not to. No rule can pass both.

| Option | Verdict |
|---|---|
| The lookup ends the pending payment (0.3.3) | A retry pays twice. |
| The lookup and a different payment end it (0.4.0) | Both faults remain, in narrower forms. |
| A lookup is ignored | The success is reported twice, and a new payment is not made. |
| Refuse every equal call after an unknown outcome whose attempt has succeeded | It needs no knowledge of lookups, but the manual's retry loop would fail after each lost reply. |
| **Refuse once this client has returned that success** | Chosen. |

The argument is a count. Without a lookup, each success is returned once. If a second task takes the first's pending payment, the first's retry pays anew, and two successes are two payments.
Only a lookup can return a success a second time. So a lookup never changes what is paid; it only turns a doubtful success into an error. A lookup by *another* process is invisible, and after it the equal call is still the repetition, as the manual says.
A read leaves no trace, so the `Trader` has the same inputs in a retry and in that new payment. Only the fourth option refuses it, and that fails every retry loop too.

## A lookup elsewhere

So no rule can both answer every retry with its success and refuse every such new payment. What remains is a choice of the interval within which an equal call counts as a retry. Only the chosen one was built, and none was measured.

| Interval | Verdict |
|---|---|
| Unlimited | "Unknown, a check by an operator, and an equal payment next week" pays nothing. |
| Zero | The only complete fix. But the manual of every release says "repeat the call", and each such loop would get an error for a payment that succeeded, after one lost reply. A program that takes that error for a failure pays again by other means. |
| **5 minutes from the previous equal call** | Chosen. It is above a usual backoff, and a loop that runs through a long outage restarts it with each call. |

The interval only turns a success into an error, so it never pays twice. A late call whose payment has not executed is still the repetition, because nobody can have seen a success.
Setting `MAX_RETRY_INTERVAL` and `_MAX_RETRY_INTERVAL_S` to zero gives the second option. Within one process no interval is needed, so all of its clients share one record of lookups.

## Equal deposits with one sequence

[An earlier entry](bugs/equal-deposits-merge.md) proved that the second machine cannot tell a repetition from another deposit, and concluded that it must choose. It need not: a third answer says so.
To know that it is second, it must sign other bytes. A random reference would do that, but a released client would then read a repetition as another payment. A *drawn key* beside the sequence changes the bytes and not the terms.
Python's `submit_deposit` first kept its bytes and compared the outcome's height with that at its first call, so two simultaneous processes both succeeded. It now draws a key too, and compares heights only before rules version 4.

A chosen nonce stays an identity by itself. It belongs to one account, whose owner assigns it, and a transfer has no reference that could be the remedy.

## The automatic lock

Only the last option was built.

| Option | Verdict |
|---|---|
| The ledger reserves unlocked funds for a key, or a receipt carries the payment | The real tie, but new state or a new format in every verifier, and no help under version 4. |
| A mutex for each account | Commands are separate processes. |
| Unlock a growing margin after each failure | It converges, but leaves up to several times the amount unlocked, and locking that again takes a nonce and others' funds. |
| Always unlock the whole amount first | Nobody takes another's funds, but `unlock` and then `withdraw` unlocks twice, as does a repetition after a crash. |
| **Unlock first, and take only idle funds** | Chosen. |

Funds that another payment has unlocked are spent within a round trip. So available funds count as idle if eleven samples over 2 s are equal. That is a heuristic, but it decides only *which* funds are unlocked: a wrong guess makes one payment
fail with `insufficient_funds` and unlock its shortfall, as every payment did before, at most eight times. [The first design](automatic-locks.md) rejected unlocking first because a repetition would unlock again; the client now reads the key's record before it unlocks.

A funded payment normally has no failed attempt any more, which removed the patch by which one call completed another's unlock. The costs: one read of the account's settings for each transfer or withdrawal, and 2 s for a payment of an account
that has an automatic lock and available funds. A client of 0.4.0 still takes others' unlocked funds.

## The series of keys

Records end oldest first, so the success under key 1 outlived the failure under key 0 that led to it, and a repetition a day after the failure paid again.

| Option | Verdict |
|---|---|
| Under version 5, a failure frees its ledger key | Clients of 0.4.0 would pay under key 1 while new ones pay under key 0. |
| Extend the failure's record | The ledger extends a record only in its last two hours. |
| Read all 64 keys | 64 reads for every payment, or a new query that 0.4.0 nodes lack. |
| **Keep the series short, and read three keys past a gap** | Chosen first. From the third attempt on, an unfunded payment is refused without a transaction. |

That missed a success after four or more recorded failures, which a reviewer then [reproduced](bugs/retry-pays-twice-after-four-failures.md). Every record that precedes a success ends before it, so no marker can point to it: a client must read the whole series, or shorten it.

| Option | Verdict |
|---|---|
| Refuse a key after four failures | It refuses a funded payment for a day, and still misses a success of 0.4.0. |
| A validators' query for several keys | A new wire format, which nodes of 0.4.0 lack. Not built. |
| **Ask one server about all later keys** | Chosen. A gateway answers `later_keys` in one call. Rust sends 60 pipelined queries to one validator, and confirms a success with f + 1. |

Rust still reads the next three keys from f + 1 validators. Beyond those, the one validator can hide a success, as a gateway can for Python and TypeScript.

## Wrong guesses

- I planned to keep a stored attempt's failure and only look for a later success. Signing the next key is stronger: it is what a machine without the store does, and it competes with that machine's attempt for one key.
- The check of funds followed the read of the key, so [a payment in between was reported as failed](bugs/paid-key-is-reported-as-unfunded.md).
- I first meant to check a key's text first. That belongs after the lookup, or a key that 0.4.0 paid with a carriage return would be reported as failed.
- Padding a pending record *after* writing it would leave a resumable record on a full disk. The space is reserved first.
