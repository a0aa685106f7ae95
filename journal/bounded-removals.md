# Bounding the orders that one block removes

## Problem

A `cancel_all` removed all its orders while it executed. In `scripts/scenario flood`, 450 accounts each cancel 2,000 orders at once.
With a machine for each of 12 matchers, other accounts' ack p99 was 5.3 times calm for 2 to 3 s (`f7d8f97`). Admission paced such
requests, but per matcher, so 12 matchers put 48,000 removals in one block. Three other paths had no bound at all: an order's sweep,
a request that follows its account's scheduled cancel, and the renewal of a lock that had lapsed.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| One admission window for all matchers | A maker's cancel would wait seconds behind other makers' in a crash, while its orders fill. It does not bind a Byzantine matcher. |
| Remove some orders, and let the client repeat | Existing programs take the ack to mean that every order is gone. |
| Set a flag in each order, and remove it later | Still one dependent cache miss per order. |
| Remove later, and reject the account's new orders meanwhile | Others could then make a maker's cancel-and-replace fail. |
| Record one priority per account and market, and remove later | Chosen. |

[An earlier decision](calls-that-execute-nothing.md#no-rule-bounds-removals-per-block) rejected deferred removal for two reasons.

- *The funds stay reserved.* An action that lacks funds, or exceeds the limit on open orders, now removes its account's closed orders
  until it passes. So replacing quotes costs one removal per new order, and an account never holds more orders than the limit.
- *A bounded sweep must drop its remainder.* That is still true. But it takes 32,768 orders in one block, each of which cost a unit of
  allowance to place, and it affects only long sweeps in that block. Without the bound, the same orders stall every market.

The first version counted fills against the same 32,768 (`328826b`). That cut short the benchmark's own sweep of 40,000 fills, so fills
have a budget of their own, of 262,144.

The ack's `order_count` needs each list's length, so a list's head now holds it, and every removal looks the head up.

Admission's window for large removals, its set of large accounts, and the inspection of their `cancel_all`s are gone.

## Check

Rules version 1 still removes at once, so it is the reference: 288,000 random actions give the same results and open orders under both
versions, and the same state after a restore or a reverted block. [Flood latency](flood-latency.md) has the measurements.

Closed orders that await removal [no longer count in the depth or the feeds](deferred-closes.md).
