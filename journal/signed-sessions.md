# Signed sessions

## Problem

In release 0.3.3, [unsigned predecessors](account-order.md) kept an account's requests in order, with help from the SDK, the gateway, the Python client and
the adapter. Each fix there exposed another race: in an independent record of clients under stalls, 46 of 715 resent orders executed after their cancel-all. A
Byzantine matcher could reorder at will, and a cancel had to wait behind an order without an answer. The engine knew no order, and could not end a copy.

## The rule

A request signs `(session_id, sequence, floor)`. The sequence is a timestamp, so a client stores nothing, and the engine can forget.

| Option | Result |
|---|---|
| One high-water mark | Place, cancel, place, logged as 1, 3, 2, drops the cancel. A cancel that passes an unrelated order supersedes it without any fault. |
| The same, and cancels are exempt | An order rests after its cancel, and a late cancel removes a newer order. |
| Hold early requests in the engine | It needs a replicated buffer, and results in a later block than their batch. Not built. |
| A floor, a tombstone for each cancel, and cancels that spare newer orders | Chosen. |

The first two rows are from a prototype's Python model of one session and two order IDs, over all scripts of up to five requests in every order and subset. A second
prototype model showed that retention must count from the sequence: from `expires_at` or from log time, an older order can outlive its session's state.

`session_model.rs` repeats the check on the real engine: 9 request types, scripts of 4, every ordered subset followed by duplicates, 419,904 deliveries for each
of two client policies, in about 4 s. It executes each as a speculative block and reverts it, so it also checks the undo logs. It passed at the first run, and
it refutes these changes to the engine:

| Change | Counterexample |
|---|---|
| A tombstone is overwritten instead of raised | Place, cancel, place, cancel, logged as 1, 4, 2, 3: the second order rests. |
| A late request spares nothing | Cancel, place, logged as 2, 1: the newer order is removed. An amend changes it likewise. |
| No floor | Two orders execute in reverse. |

On real processes, the scenario `reordered-requests` has four matchers that all reorder, and 20,000 orders. One run each:

| Rules version | Executed | Superseded | Executed after their cancel or a later order | Resting in the end |
|--:|--:|--:|--:|--:|
| 3 | 19,037 | 0 | 12,223 | 5,065 |
| 4 | 6,436 | 12,560 | 0 | 0 |

So a faulty matcher can still cost a client its orders, but it gets a definite answer for each. Predecessors stay for that reason, as an optimization.

## Encoding

| Option | Result |
|---|---|
| A field of `Request` | Every program with a `Request` literal stops compiling. |
| A tag in the position of the action count | It hides meaning in an invalid value, and still needs the field. |
| The first action | It shifts the index of every result. |
| The last action, without a result | Chosen. Code that zips actions with results stays right. Code that counts actions must call `get_actions`. |

The header takes 30 bytes when signed and stored, and 8 in a compact batch.

## Tombstones

The first design kept at most 256 in each session, and raised the floor when it evicted one. But 300 unrelated cancels can pass one queued order without a fault, and
would have superseded it. A larger limit needs two ordered maps for each session. Instead a tombstone is a record in a `RetentionLog`, like a result: it has no limit but its
60 s, and the undo log and the snapshot exist already. A cancel whose `floor` equals its `sequence` needs none, and only a late order looks one up.

The record's key has 64 bits, so it is a fixed mix of session, market and order ID. A collision stays within one account, and can only supersede an order.

## Cost

One thread executed 500 speculative blocks of 2,000 requests, alternately places and their cancels, from 100,000 accounts with one session each, at `e353a0d4`. It was
a development build (`opt-level = 2`) on a machine with a load of 30. The times are the medians of five alternating runs.

| Requests | ns per request | Snapshot bytes per request |
|---|--:|--:|
| Without a session | 672 to 747 | 54.3 |
| With a session, and no tombstone | 846 to 977 | 58.7: 44 more for each session |
| With a tombstone for each cancel | 928 to 1,058 | 74.7, or 32 for each tombstone |

An earlier three runs were noisier: 750 to 862, 1,023 to 1,287, and 1,069 to 1,434. I guessed that the atomic operations in `Arc::make_mut` caused much of the
180 ns. An `Arc` without them gave 845 to 931, which is no gain, so it was not kept. A resting order also grows by 16 bytes.

These are estimates for 450,000 single-action requests a second, with a lifetime of 10 s:

- A result takes about 50 bytes with its index entry. [Keeping it 60 s longer](#a-copy-with-a-later-expiry) raises their total from 0.9 to 2.3 GB.
- If half of the requests are cancels with a tombstone, those take 0.6 GB. A busy client nearly always has an unanswered order, so that is the likely case. Keeping
  a session's last two tombstones in its own entry, until the floor passes them, would avoid most.

## A copy with a later expiry

Rules version 3 extended a result's retention when a later copy reached the log. If the matchers stalled until the retention had ended, that copy executed. The engine cannot
know when a request without a session was signed, so it must remember the ID for one more lifetime. Remembering only the ID would save about a third of the bytes, but the
client would get an error instead of its first result.

## Switches

- **Finding a session's orders.** A list for each session would cost every order two more cache misses. A switch rarely fires, so it searches the account's orders
  instead, within the block's expiry budget. Until then `find_close_reason` keeps them from matching.
- **Telling closed orders from later ones.** Firing raises the floor above the session's highest sequence, so that one number separates them, and a renewal revives none.
- **A late cancel-all** cannot use the constant-time closure, because its spared orders are mixed with others. It searches under the `fok` budget, and beyond that cancels
  everything. Leaving an older order would break the more important promise.
- **A forced closure.** The first idea was a ledger flag that refuses resting orders until the account has a trigger again. That gives released clients an error that they cannot
  decode, and fails orders that work today. So the ledger stores a timeout, and the new generation's first block schedules the cancel itself.

## Key suspension

"Until the ledger changes that key" is unsafe: the matchers' ledger is stale exactly when a suspension matters, and an older renewal that arrives afterwards would end it.
Comparing the two chains' clocks is inexact. So the action names the account's next nonce, and only an addition at or above it ends the suspension.

## Not built: an expiry for each attempt

An unsigned `attempt_expires_at` would let a client without a session abandon an attempt early. It needs a second batch format, and deadlines that grow on retries. It would delete
nothing in the matcher: released SDKs send predecessors and the open-copy marker, and any client does under rules version 3, so both stay.

## A surprise

Once a cancel could pass an unanswered order, a test of a settlement stall timed out. The backlog refused the order's retries, so its client never learned that it was superseded. A
backlog now admits a request that the log can only supersede.

## Cancels in a matcher's chain of batches

A matcher's batches enter the log in order, so a cancel waited up to 2 s behind orders that a stale ledger held. Now a session's cancel without predecessors gets a batch outside the chain once
orders are 500 ms overdue. Doing so always would let an order pass the cancel that frees its ID or its funds, without any fault. My first version used 200 ms, and refused that cancel's
successors; across regions that would have been the normal case. Neither limit was measured.
