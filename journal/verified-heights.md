# Evidence for a client's matcher set and heights

## Problem

[A model review](money-review.md) found, by reading, that one node's `GetLedger` answer gave the SDK its matcher set, and that
any reported height became the minimum of later reads. One lying node could thus supply a false set, or block every read with
a false height.

## Options

The costs are estimates. Only the last option was built.

| Option | Verdict |
|---|---|
| f + 1 equal answers | 334 connections at 1,000 validators |
| A Merkle proof from the published checkpoint | Up to 80 s behind a rotation |
| A finality proof inside every response | Paid on every read, also when the height is known |
| **`matcher_sets_digest` in each header, and `GetFinalHeader` on demand** | 32 bytes a block; a round trip and one certificate check per new height |

## The height of a single ack

Single acks have no proof, and are too many to prove. A client cannot tell a false acked height from
matchers that are all behind it, so one of them has to give way: reads wait 4 s, then ignore that
matcher's heights until the log reaches them. The test that demanded a failure in this case now uses
`requires_ack_quorum`, and a second one demands it after a proven read.

**Model review of that test change** (a language model that did not write it): **the old test was not wrong,
and the new one is less strict.** The old one checked that a client with default options never reads a state
older than its own ack, and that guarantee was removed. With mock matchers at height 0 after an ack at height
77, `get_order` gave:

| `requires_ack_quorum` | Result, with an `operation_timeout` of 10 s |
|---|---|
| `false` (the default) | `Ok`, no order, at height 0, after 4.0 s |
| `true` | `Unavailable` with `Behind`, after 10 s |

The reason for the change holds: an ack is one matcher's claim, and a false height must not block every later
read. `docs/sdk.md` stated the weaker rule, and no funds depended on it. But the fallback was silent, and also
applied to an honest ack. `Trader::get_order` drops the position, so its caller cannot tell that an acked order
is missing only because the answer is old, and may place it again. An option that had not been tried keeps both
properties: fail the one read that times out with a typed error, and then ignore that matcher's heights as
now. A Byzantine matcher could then fail only the reads in progress, once per false height that the log reaches.

That option was then built: the first read that gives up on an acked height returns `AckNotReached`, where it had returned
the older state. A caller can no longer take "no such order" for an answer without being told.

## Old proofs

A proof can be old, so the client asks other nodes while its header is 5 s from its clock. The first
version treated a header from the future as recent; a test with a future genesis caught that.

A balance proof now carries chunk 0 of its checkpoint for the ledger clock. The publishing header's clock
would be wrong, because the lock may have been extended in between.

A second pass found two more ways in which a client stayed on a retired set:

| Finding | Fix | Rejected |
|---|---|---|
| An idle client noticed a forced rotation only at its ledger read every 5 s | A status probe each second | Signing again after `OutcomeUnknown`: only clocks could show that the first request cannot have settled. |
| Nodes that replay old headers kept a client on a retired set: it asked 4 nodes at connect, then one per 5 s, in a predictable order | 16 random validators and f + 1 matchers at once, while its header is old | Failing on an old header: cancels must work while the validators are down. Validators alone: an existing test, in which only matchers are honest, failed. |
