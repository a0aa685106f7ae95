# Stale data, closed candles and streamed books

## Problem

Faults on a running 0.1.0 cluster showed three ways in which a gateway presented old or incomplete data as current.

- A node that had been cut off for 60 s answered `/health` with 200. Its `is_ready` flag only recorded that it had caught up once.
- With two of four validators stopped, fills matched and settled seconds later, into candles whose intervals had ended.
- Reading the code showed a third: a book snapshot held 5,000 levels, and updates never supplied the levels behind them.

## When a node is stale

| Option | Result |
|---|---|
| Time since the height last changed | Misses a node that advances a minute behind the chain. |
| Age of the last block's timestamp | Misses a stall after a block with a future timestamp. |
| The greater of the two (chosen) | A node whose clock is 5 s fast reports itself stale. That costs availability, never a wrong answer. |

A node cannot tell a halted chain from a minority partition. Refusing every read on a stale node would stop cancels during a
settlement halt, because a client reads its account first. So a gateway judges each chain by itself: an advancing order log that
includes no later settlement block shows that the ledger is current. A client port refuses reads only if the node also has no peer.
The `is_ready` flag on that port [followed later](bugs/partitioned-node-serves-old-reads.md).

The error is the existing `unavailable` with a new reason, since the released Python client retries that code and no new one.

## When a candle is closed

| Option | Result |
|---|---|
| Count a fill at its settlement block's time | Never changes, but reports a trade at the wrong time. |
| Count certified fills | Changes when one expires or becomes void. |
| An `is_closed` flag alone | A released client ignores it. |
| The flag, and withhold a candle that has ended and is not closed (chosen) | A read waits up to 1 s for the candle, so that it does not vanish for a moment at each boundary. |

## Books

Sending a new snapshot whenever a level leaves a truncated book would cost 10,000 levels per subscriber and update. Whole-book
snapshots let one account make every snapshot 20 MB. The gateway instead keeps its own copy of each book, and reports the levels
that enter or leave the best 5,000. REST answers come from the same copy, so the two views are equal by construction, and no book
or ticker call reaches the replica thread.
