# The engine's stages and its event stream

## Problem

One struct, `Clearing`, had 14 public fields and was the books' listener. Its callbacks changed funds, receipts, order records, usage and
feed events from inside the matching loop. None of that could move to another thread, and each new order type would have touched all of it. Its
events told a gateway an order's status, but not why or when it closed, nor what it had paid.

Blocks of rules versions 1 to 3 must replay exactly, snapshots included, and an action must not get slower.

## The check that came first

`tests/matching/golden.rs` hashes every block's snapshot, acks, usage, receipt batches and events under each released version. One profile has
few orders and most errors; the other has 5,000-order bursts, so removals are deferred. I ran it against the engine's source of release 0.3.3
before changing anything. The reference matcher alone would not have done: it knows neither slot numbers nor deferred removals.

## Options

They were compared on paper. Only the chosen ones were built.

| Question | Option | Result |
|---|---|---|
| How the books report | Keep callbacks, and split the listener in two | No copy, but no stream that a thread could take over. |
| | Append `MatchEvent`s to a buffer (chosen) | Each event copies its order. One event for each place, cancel or fill replaces two or three callbacks. |
| When it is consumed | Once a block | Impossible for the funds: a cancel releases what the next action checks. |
| | After each action, by both consumers (chosen) | Order records, usage and the feed have no feedback, and can lag once they have a thread. |
| What a market's `OrderBook` owns | Its orders too | Slot numbers and the vacant list are in every snapshot, an account's lists cross markets, and each idle market would hold an arena. |
| | Its sorted levels (chosen) | An empty book is two empty trees. Orders and levels stay in shared arenas. |
| An order's ID | Its priority | An amend changes it, and orders that never rest have none. |
| | A counter in the snapshot | Old snapshots cannot hold it, so gateways that started at different heights would disagree. |
| | The generation, the log height and the index among the block's `Place` actions (chosen) | No state. A gateway that did not execute an order's placement does not know its ID. |

Receipts are the one post-trade output with feedback. An ack holds fill and unlock sequences, and backpressure reads the bytes of unresolved batches
before each action. A pipeline must keep those counters on the matching thread, and move only the encoding and hashing.

## Cost

Instructions in `execute_block_requests` under callgrind, for the 200,000 actions of `examples/action_mix.rs`, with events not recorded. The crate was
built with `opt-level=3`, one codegen unit and no debug assertions, but its dependencies with the development profile and no LTO, so only the ratio counts.

| Build | 3% takers, millions | 40% takers, millions |
|---|--:|--:|
| Before (`459e9740`) | 848.0 | 1,083.0 |
| Stages (`b8da0eb4`) | 833.1 | 1,071.6 |

I had expected the buffer to cost a few percent. The same commit also computes settlement's capacity once per action instead of three or four times, and a
reservation once per change instead of twice; I did not measure those apart. Wall times on a loaded machine, three alternating runs each, did not separate the builds:
168 to 194 ms against 168 to 190, and 220 to 288 against 213 to 240.

## What still grows with the number of markets

The reference prices' step each second, the search for a halted market with orders in each payload, `refresh_from_ledger`, the savepoint's copy of the market
cursors, and `cancel_all`'s walk over markets. Only settlement and these loops visit an idle market; no event does.

## Details moved from the manual

[`docs/architecture.md`](../docs/architecture.md) gives the model. These are the details at the time of the move.

### The matching engine

The books append each change to one ordered stream of `MatchEvent`s. After each action, the risk stage updates its reservations from the stream,
and post-trade processing, which reads no book, derives everything else from it. Only the receipts' sequences and size flow back.
Each stage prefetches the memory of 64 actions at a time. In a large block, other threads run the sequencer, hash the receipt batches and record the closed orders, with the results of sequential execution. A restore from a snapshot uses several.

A block removes a [bounded number of orders](../docs/trading-rules.md#limits-on-work). Queries and events treat the others as closed at once, outside
replicated state. Every engine reports the same events for a block, whichever snapshot it started from.
