# Replay record

## Problem

At 60,000 receipts a second, 10 billion IDs accumulate in two days. A replay of any of them, at any age
and after any crash, must be refused cheaply and exactly.

## Options

The first three were ruled out by arithmetic, and not built.

| Option | After 10 billion receipts | Fault |
|---|--:|---|
| A set of IDs | At least 100 GB | Unbounded, and a disk read per check |
| A Bloom filter at 10 bits an ID | 12.5 GB | A false positive voids a genuine fill |
| The IDs of one `receipt_ttl` | 36 million entries at peak | More than the ledger's memory budget |
| A counter per market, and the end of the header chain | 2,452 bytes | Batches must settle in order |

The counters were chosen. Clients must see each market's fills in match order anyway, so their one fault
costs nothing. They are part of the state, so a snapshot, the undo log and `state_digest` cover them
together with the balances.

A receipt with the expected sequence consumes it even if it is expired or rejected. Otherwise one
unpayable receipt would block its market for good. For the same reason the ID is decoded apart from the
body: a receipt with a malformed body still consumes its sequence.

## Measurement

`examples/replay_record.rs` passes 10 billion IDs through the production `ReplayRecord`, one at a time
from sequence 0, in 300 Zipf markets. After the first and the last 1%, it resubmits consumed IDs of every
age and asserts each refusal. It exercises the record alone, not batch decoding or balances.

| Run | Accept, start / end | Refuse, start / end | Size, start / end | Duration |
|---|--:|--:|--:|--:|
| 1 | 1.48 / 1.72 ns | 0.75 / 0.97 ns | 2,452 / 2,452 B | 17.7 s |
| 2 | 1.32 / 1.37 ns | 0.67 / 0.77 ns | the same | 15.7 s |
| 3 | 1.90 / 1.77 ns | 0.87 / 0.99 ns | the same | 17.6 s |
| 4 | 2.08 / 1.55 ns | 1.15 / 0.79 ns | the same | 17.6 s |

Run 1 by itself suggested a 16% rise. The other runs differ in both directions, so that was the shared
machine's load. The check is one comparison in an array of fixed length.

## Details moved from the manual

[`docs/ledger.md`](../docs/ledger.md) gives the model. These are the details at the time of the move.

### Receipts

The *replay record* is what keeps a receipt from settling twice. Receipts settle in order, so the ledger needs no list of
past ones: it stores the next `batch_sequence`, the last batch header's digest and each market's next receipt sequence. That is
52 bytes plus 8 per market. Rules version 3 adds 9 per market for the next `fill_sequence`, which restarts at 1 in each book generation.
Older snapshots lack that number, so in a market that traded before the upgrade, the first receipt after it sets the number.
