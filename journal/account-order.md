# Keeping an account's requests in order

## Problem

At `a800f50`, replaying the opening of a real trading day let cancels overtake their own orders 834 times, and
those orders then rested. Reading the path from the SDK to the log showed these sources of reordering:

1. A cancel skipped the client's backlog, whatever it cancelled.
2. A refused request was retried after a delay, on another matcher, while its successors went on.
3. In a failover, the new matcher could refuse one request and take the next, while the old one still held the first.
4. A matcher dropped its chain of batches when it refused everything, so old and new batches could interleave.
5. A request could fail in the log with a retryable error, and execute on a retry after its successor.
6. `Trader`'s methods were `async`, so the order was that of the first polls.

Parallel signature jobs were not a source: both the matcher and `bench` collect their results in order.

## Options

None but the last was built; the figures are estimates.

| Option | Why not |
|---|---|
| One request in flight per account | At 20 ms per ack, 50 requests a second. One maker sends 6,000. |
| Fix only the client | It cannot recall the successors that it sent before a refusal. After a failover it would have to send the 3,000 requests of a 500 ms silence one at a time. |
| A signed sequence, and a high-water mark per session in the engine | It also binds a Byzantine matcher. But it turns every gap into a refusal where a retry would do, adds a record per request to the replicated state, needs a second rule for cancels that run ahead, and covers neither pre-signed requests nor rules version 1. |
| A signed predecessor | One refused request would invalidate the signatures of all its successors. |
| Unsigned predecessors, checked by the matcher | Chosen. |

## Choice

Each attempt names the account's previous request without an outcome, and any cancels since. A matcher checks this
once, when it forms a batch, so admission may refuse what it likes. Each matcher's stream then holds every earlier
pending request before a later one, the engine executes a request at most once, and so any interleaving of streams
executes them in order. Moving an account to another matcher is only a resend of its pending requests.

After a refusal the client waits for the account's attempts to be answered, and resends from the oldest (go-back-N).
Resending at once would not converge: a busy account always has a doomed request in flight, which dooms the next.

For source 5, the client ends a failed request once its successor is acked. It cannot see that across a failover,
so rules version 2 records a request that meets a settlement backlog in the log.

## What remains

- A Byzantine matcher can reorder requests that it takes or proposes. [Signed sessions](signed-sessions.md) closed that in rules version 4.
- On a gateway, a request whose key is not valid yet can follow one of another key and another connection, for which no order is
  promised. See [invalid-key-request-executes-late](bugs/invalid-key-request-executes-late.md).

Rules version 4 has since added the signed sequence. See [the client's side](client-session.md).
