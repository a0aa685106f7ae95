# Matching before finality

## Problem

On 12 eight-core matchers with `quote-heavy` at 60,000/s, a final block took 2.9 ms on average to execute, of an ack
of 32 to 34 ms. The execution thread was idle for the 7 ms between the node's notarize vote and the finalization.
The engine had no undo, and a block for which a node voted can be dropped: a leader that crashes during its broadcast
is enough, and a Byzantine leader can do it in every term.

## Options

Only the last was built. The other costs are estimates from the engine's measured speed and size.

| Option | Common path | A dropped block |
|---|---|---|
| Restore the last checkpoint and replay | Nothing | Up to a minute of blocks, about 10 s. Three Byzantine members could stall certification with it. |
| A second engine that executes only final blocks | Twice the execution time, and about 1 GB more | Copy the whole state |
| Clone the engine for each block | The hash tables are not shared, so hundreds of MB a block | Nothing |
| Speculate only on notarized blocks | Hides 4 ms instead of 7 | Rarer, but it still needs one of these mechanisms |
| **An undo log** | One push per changed order, claim, timer and record, and a copy of the open receipts | About one execution of that block |

## Choice

The undo log is logical, and restores slot numbers and list positions exactly, because snapshots contain them. It
covers only requests. A block's settlement payloads are still applied after finality, so the ledger needs no undo,
and the depth is one block: the parent commits at about the time of the vote for the child.

- Expired retention segments used to be freed at the end of a block. A dropped block's timestamp could free records
  that its replacement still needs, so they are now freed at the next block's start, by the final time.
- Reads and inspections wait for the outcome instead of reverting at once, which would execute most blocks twice on
  a matcher that serves reads. A waiting request also prevents the next speculation, so it cannot starve.
- Nothing leaves the executor before the commit, so no rule for acks or signatures changed.

The simulator reverts a speculation in 385 of 500 seeds. The gain is in [order-path-latency.md](order-path-latency.md).
