# Sessions and payments in the Python client

Rules version 4 added signed sessions, idempotency keys and encrypted destinations. The Python client had to use them by default, and
programs that follow the manual of release 0.3.3 had to keep working.

## When a request gets its session header

That manual sends orders as `stream.submit_request(trader.sign_actions(...))`, and resends the same object. So signing and submission are two calls.

| Option | Result |
|---|---|
| Add the header in `sign_actions` | One signature. But a cancel-all that is signed ahead spares every later order, and two orders that are submitted in the other order supersede each other. Not built. |
| Let `Client` sign again with its traders' keys | Two reproduction scripts submit one trader's requests through a second `Client`, which has no key. Their cancel-all would have no header, and would not cover the order. Not built. |
| Link the result of `sign_actions` to its session, and add the header at the first submission | Chosen. The request ID and the expiry stay, so the form without a header, which a program may have stored, is a retry of the same request. |

The cost is a second signature. These are the calling thread's median CPU times for `sign_actions` and `OrderStream.submit_request`, on a local cluster and a
machine with a load of 50 to 90 on 32 cores, in three alternating runs of each version:

| Version | 1 order (500 requests), µs | 100 orders (60 requests), µs |
|---|---|---|
| Release 0.3.3 | 273, 287, 286 | 1,135, 1,340, 825 |
| Encoding the request again for the second signature | 411, 417, 409 | 1,415, 1,748, 1,877 |
| Release 0.3.3, second series | 226, 252, 230 | 801, 824, 818 |
| Appending the header to the first encoding (kept) | 306, 338, 320 | 1,241, 1,031, 849 |

Deferring the first signature until a program reads it would remove most of the remaining 85 µs. It was not tried.

**Floors.** One `Client` can have several WebSockets and concurrent HTTP calls. With `floor = sequence` everywhere, they supersede each other without a fault:
`test_concurrent_calls_and_streams_supersede_nothing` fails with that rule. So each WebSocket and each HTTP call is a channel, and an order's floor stays at the oldest unanswered order of the other channels.
A forked process draws its own session ID for the same reason.

**The lookups before a resend stay** for older rules, and for a stream that has carried a request without a header, since no session covers that one. The pacing of resends stays too,
because a gateway's rate limit does not depend on sessions.

## A closed log

A gateway that is cut off with the old matchers has a growing order log, and gave a resend its ack. If a status has a stale settlement chain and a current log, the client now asks the other
gateways, and waits at most 250 ms for them. It first kept the highest generation for ever. The review showed that one false report would then disable the client,
so a report lasts until that gateway's next, or for 60 s.

## Payments

**Calls without a key keep the nonce form,** unlike the Rust SDK's. Programs read `sign_operation(...).command.nonce`, which a keyed command lacks, and the nonce already makes them execute at most once.
A call with `idempotency_key` stores nothing: it reads the ledger's record, verifies that transaction, and moves to the text's next key only after a verified failure whose retention covers the new command.

**Encryption broke the repetition by nonce.** The client found an earlier attempt by the digest of its operation, and HPKE's ephemeral key makes each attempt's bytes differ.

| Option | Result |
|---|---|
| Derive the ephemeral key, as the Rust SDK does | `cryptography` has no such parameter. It needs another dependency or HPKE written by hand, and still misses an attempt from before the asset's key was set or replaced. |
| Index such transactions by sender and sequence, and compare the terms | Chosen. It also finds the keyed commands of the SDK and the commands. A destination is compared by its commitment, and one that cannot be compared is an unknown outcome. |

One limit remains: a digest that one process has stored does not find the bytes that another process signed for the same withdrawal, unless the process that looks it up has signed them itself.

**"An invalid key may have executed."** My first guess was a key that is not on the curve, but a block rejects that, with a proof. The case was a signer that is not the owner or the issuer:
validators refuse it without a block, so the client waited 5 s for a proof and reported an unknown outcome. Trusting the refusal would let a false gateway execute a payment that it had reported
as failed. The client therefore checks the signer before the first submission, and sends nothing.

## The anchor's age

A file of release 0.3.3 has no time, and was rewritten only at a change of the validators. Its modification time or its last handover would refuse a program that runs every day,
so its age counts from the first time that this release opens it.
