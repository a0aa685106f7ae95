# A clock that pauses with the validators

This entry was written after release 0.1.0, from the code and its tests. The alternatives were rejected by reasoning, and not built.

## Problem

Two deadlines make locked funds safe. A receipt settles only until its deadline, and a lock is refunded only after its own, which
is never earlier. A trader can thus leave without any matcher, and no atom is both settled and refunded.

Both need a clock on which all validators agree. But a trader acts on a certified fill before it settles. If the validators are
down for longer than the receipt TTL of 10 minutes, that alone must not cancel the fills that wait for them.

## Options

| Clock | Result |
|---|---|
| The block's timestamp | The first block after a long outage expires every waiting receipt, and refunds the locks behind them. One wrong timestamp does the same, and neither can be undone. |
| The block's height | It pauses in an outage, but a deadline's real length follows the block rate. Blocks are 25 ms apart under load and 200 ms when idle, and leaders choose when to propose. |
| The timestamp, and governance extends deadlines after an outage | The extension must be in the first block after the outage, so the restart waits for the governors. |
| **The sum of the steps between timestamps, each capped at `max_clock_step_us`** | Chosen. It follows real time while blocks are less than 1 s apart, and an outage of any length adds 1 s. |

An idle chain makes empty blocks, so the clock runs without traffic. A leader cannot run it fast, because voters refuse a timestamp
that is ahead of their own clocks.

## Evidence

The `refund` scenario stops all validators for 1.25 times the TTL, and requires that no receipt expires. With the cap removed, 391
receipts expired at its small size ([epoch-seal.md](epoch-seal.md)). The ledger test
`validator_outage_longer_than_the_ttl_voids_no_fill` checks the same rule.

## Costs

- **There are two clocks, and that was underestimated.** In release 0.1.0, Python and the JSON API gave both as plain integers in
  microseconds. A Unix time used as a lock deadline locked the funds for 57 years. The clocks now have different types and field
  names, and validators refuse a deadline more than 20 years ahead.
- A refund takes longer in real time by the length of each outage. No withdrawal could execute during one anyway.
- The clock keeps running if the validators work but the matchers cannot reach them, so receipts do expire in a long partition
  between the two. The ledger cannot tell that from dead matchers, for which the refund exists.

[clock-errors.md](clock-errors.md) covers system clocks that are wrong.
