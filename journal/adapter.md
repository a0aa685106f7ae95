# Orders in the Binance adapter

## Problem

A Binance client assumes that a fill is permanent, that an order has a server ID and a string client ID, and
that it can query any old order. Here a matched fill can still expire or be void, an order has one `u64` that
its client chose, and the matchers forget a closed order after 30 s.

## Options

Only the response types were built and measured side by side. The other alternatives were rejected on paper.

**Reporting fills.** Passing on the matchers' `filled_lots` would be fastest, but it can shrink. The adapter
sums settled fills instead, and keeps an order open until its matched lots are all final. The cost is the
settlement time, which `newOrderRespType=ACK` avoids. Median (maximum) milliseconds of 30 crossing orders, in
three alternating rounds, with 4 matchers, 4 validators and a debug build, at a load average of 85 on 32 cores:

| Path | 1 | 2 | 3 |
|---|--:|--:|--:|
| Python package, through the gateway | 17 (41) | 18 (70) | 23 (55) |
| ccxt, `ACK`, including one fsync | 19 (63) | 23 (77) | 28 (72) |
| ccxt, `RESULT` | 37 (92) | 60 (91) | 40 (93) |
| ccxt, `FULL` | 40 (118) | 52 (80) | 52 (101) |

**Order IDs.** A hash of `clientOrderId` needs no disk. But Binance lets a client reuse the string after the
order closes, which would merge two orders' fills, and a restart would lose the strings. The adapter uses
ascending microsecond times, and stores each order in `fjall` before it sends it.

**Reading fills.** The WebSocket saves a round trip, but catching up needs the REST pages too, and two writers
of one cursor can count a fill twice. A WebSocket message therefore only triggers a REST read.

**Knowing that no more fills will come.** Comparing final with matched lots fails in two cases: void fills are
in no block, and a forgotten order has no matched quantity. "The account has no pending debit" covers both, but
is never true for a market maker. Fills become final in match order, so a later final fill of the account is
equally good evidence. The adapter accepts either. The first is tested on a cluster through a forced rotation;
the second, and a void fill, are not.

**Depth gaps.** The adapter could keep each book and send the difference after a gateway restart. It closes the
client's connection instead, which Binance clients must handle anyway.

## Wrong guesses

- The SDK was expected to follow a forced rotation by itself. An idle client does not: the first order after
  one failed as "outcome unknown". The adapter now reads the ledger when the gateway shows a newer generation.
- The gateway's `subscribed` message has no cursor, so a disconnection before the first fill leaves a gap that
  the client cannot see. The Python package starts from the newest final fill.
- No gateway call showed when a lock or a key had reached the matchers; `/status` gained
  `log_settlement_height`.
- ccxt 4.6.1 uses no `listenKey` for spot, so the adapter has none. On a rejected user stream subscription it
  raises `KeyError` while handling its own `AuthenticationError`, so that test uses a raw WebSocket.

## Conformance

Fields and codes were compared with `rest-api.md`, `errors.md`, `user-data-stream.md` and
`web-socket-streams.md` of `binance/binance-spot-api-docs`, in versions from 2023 and 2024. Those versions have
neither code -1013 nor `userDataStream.subscribe.signature`; both are checked only against ccxt.

The Python package passed the protocol's vectors at its first run, with no change to `docs/protocol.md`. It
took 0.7 to 1.1 s per fill proof with `py_ecc`, on the same loaded machine. It has since moved to a native library
([client-trust.md](client-trust.md)). [adapter-conformance.md](adapter-conformance.md) has a second comparison with Binance's
documents, and the changes that followed.

## The WebSocket API

Binance's WebSocket methods mirror its REST calls, so each becomes a request to the REST router, with the other signed payload as an extension. A table of direct calls to the handlers would
have skipped the check for a starting adapter and the order count.

A handler reserves its position in the order of execution at its first poll. So the connection polls each call once, and then spawns it. Spawning at once lets the runtime reorder calls. Polling them all in the
connection's task would stop them, and every call behind their positions, while a client does not read. Both are by reasoning; the test pipelines 200 orders and checks the order of their fills.

A throwaway Python client alternated the two interfaces, on a machine with a load of 110 on 32 cores. The median ack of one order took 15.8, 16.7 and 17.3 ms over REST, with a connection for each call, and 14.3, 16.2 and 16.8 ms
over the socket. 256 orders at once took 161, 207 and 227 ms, against 104, 115 and 125 ms.

The partial depth streams use the gateway's topic of the best 20 levels, not the adapter's copy of the book, which would cost each connection a snapshot of 5,000.
