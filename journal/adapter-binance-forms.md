# The adapter's numbers, limits and cancels against Binance's specification

The reference is `binance/binance-spot-api-docs` at `0bdd70b`. Each test in `test_adapter_specification.py` fails on the previous code.

## Numbers

`quotePrecision` was the quote asset's decimals. With a tick of 0.00000001, a bot that formats 0.00001249 to six digits sells 3.9% too low. It now covers the tick.
`quoteOrderQty` then arrives with digits below an atom, and they are dropped, so the order never spends more.

A whole step gave `"100"`, from which `rstrip("0")` makes 1. Such numbers now have eight zeros. Padding every number to eight digits was rejected: programs
that follow the manual compare today's strings, and a fine tick needs more.

## Depth

A `limit` of 7,500 was cut to 5,000 in silence. Serving 7,500 levels from a snapshot would leave stale levels in a client's book, because the gateway's stream covers 5,000.
Raising both would change that stream for every existing client. So the call fails, but only if a side really has 5,000 levels.

## A cancel waited for the disk

With 3 s syncs, a cancel that writes nothing left the book after 2.3 s instead of 0.1 s (an outside tester's `strace` injection). There were two causes:

1. fjall holds its journal lock during `fdatasync`. Commits then block the adapter's two threads. The sync now uses its own descriptor of the newest journal,
   which suffices because fjall syncs a journal before it starts the next.
2. A cancel waited for each earlier order, which waits for its sync. After 250 ms it now passes them. `DELETE openOrders` then sends two requests, one on each side of them.

A write-behind overlay would also cover a `write` that blocks in the kernel, and fjall's own sync when it rotates a journal. It was not built.

## Descriptors

1,500 connections at a limit of 1,024 left the database no descriptor, and the adapter exited. Refusing connections would refuse cancels, so they wait in the backlog.
That alone lets idle keep-alive connections starve them, so above half of the limit each response closes its connection.
The first version of the test passed on the old code, because its client closed each connection after the response.

## Pongs and silent addresses

A client that sends no pong for a minute is disconnected, as on Binance. Without that, a half-open connection on a quiet stream keeps its descriptor until TCP gives up.

The addresses of a gateway's host name share the connect timeout. The test resolves a name to a listener with a full backlog, which answers no SYN, and then to a working one.

## A cancel that needs no fill

`cancelRestrictions=ONLY_NEW` was first refused, because a check in the adapter would race with a fill. No sequence of existing actions helps: `AmendTotal` cancels when much has filled, which is the opposite condition.
So rules version 4 has `CancelUnfilled`. It can leave its order open, so it neither supersedes that order nor skips the allowance, as a cancel does. It is sequenced and charged as an amend, which needed no change in admission.

## Left out

- `allOrderList` needs an index of lists, or else scans every order of every market. `listStatus` repeats what the two orders' reports say with their `orderListId`. Neither was built.
- A symbol's countdown was [fixed later](adapter-session-switch.md#a-countdown-for-one-symbol).
