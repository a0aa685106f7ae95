# The ledger lease

## Problem

The engine reads keys, halts and limits from the ledger that the order log embeds. Under rules version 3 it refused orders only once that ledger
looked half of `receipt_ttl_us` old, which is five minutes. Below that, the replica guessed from silence and from the pace of arriving blocks whether it
was behind. Six fixes each closed one case: a pause, a slow replay, a slow state sync, an isolated validator and so on. Two simulator tests stayed
expected failures, because a matcher cannot tell a partition from an outage of the validators. A revoked key could trade for those five minutes.

No rule gives zero exposure without asking the validators about each order. So the aim is a bound that needs no guess.

## Options

| Option | Outcome |
|---|---|
| Tighten version 3's estimate of the ledger's age to 10 s | It takes a catch-up at 1.5 to 2.5 times real time for a clock error. A design review ported it to Python: a 60 s backlog that arrived at twice real time counted as current while 55 s old. Not built. |
| Compare the settlement block's timestamp with log time | Validators whose clocks are ahead would extend the bound by their error, and ones that are behind would stop all trading. Not built. |
| Renew whenever a block or a batch is embedded | An old block that arrives late renews it. It is the planted bug `lease-from-embedding`, and 10 of the first 400 simulator seeds caught it. |
| **Count from the log time of the newest batch that has come back** | Chosen. The batch did not exist before that time, so its block follows every block that was final then. Batch headers already carry the time, and only log times are compared. |

## Details that needed a decision

| Question | Decision |
|---|---|
| An idle exchange | It closes an empty batch after a second, or a tenth of a shorter lease. |
| One renewal at a time, or several | With one, the ledger's age peaks at two round trips, so a round trip of 5 s would stop orders. Up to ten overlap, and a round trip of 8 s refuses no order in the engine's test. An outage of any length leaves ten empty batches. |
| The first lease | At genesis it counts from the genesis time. At the activation it takes over version 3's estimate, because waiting for a round trip would fail the orders in flight. That one value depends on the validators' clocks. |
| A forced closure | The new set cannot know how long ago it was activated, so it waits for its first batch. [That delay](bugs/empty-first-batch-delays-orders.md) was a known issue, and is now the rule. |
| The old log after a closure | Its ledger passes the same batch sequences with another log's batches, so a renewal compares digests. |
| A Byzantine leader | It cannot forge a round trip. It can date a batch ahead and an order behind, each by `clock_tolerance_us`. |
| The replica's guesses | `StallRecovery` no longer runs, so a stall of a few seconds holds no order. The hold for blocks that are known to be missing stays. |
| A log that is ahead of the clocks | After a restart it continues from its last timestamp, so an outage of any length leaves the lease valid. The guesses run in that case only. |

## What went wrong

The renewal's time was first part of `get_next_due_time`. Tests execute blocks until that returns `None`, which it then never did, and one used up its
memory. The replica now combines the two times.

I expected the replica's explicit states to be exactly equivalent, and the simulator's trace hash over 150 seeds was. One boundary had moved by a microsecond
all the same, and only a test with a stepped clock noticed.

## Cost

Orders stop after 10 s without settlement instead of five minutes. An order that was already in a batch then fails for good, with `SettlementBacklog`.

An idle cluster of 4 matchers and 4 validators, with the optimized development build on a loaded machine. Each figure is the mean of a role's nodes over 30 s, and
the range covers three runs of each version, all at once, on `e7e309d8`:

| Per second | Version 3 | Version 4 |
|---|--:|--:|
| Settlement blocks | 4.8 to 4.9 | 6.0 |
| A validator's batch certificate checks | 0 | 1.0 |
| CPU time of a matcher, ms | 27.2 to 27.3 | 32.7 to 32.9 |
| CPU time of a validator, ms | 14.1 to 14.3 | 17.7 to 18.3 |
| Bytes that a matcher sends | 14,100 to 14,200 | 17,400 |

Under load, no batch is added. `scripts/scenario rotation --default-lease` at the small size paused fills for 95 ms with 121 receipts in flight. With `--rate 5`, which
holds the batches until the lease has expired, three runs paused for 924, 998 and 1,008 ms. The full size has not been run with the lease.

## Checks

The simulator's `Freshness` check reads no batch: it records the log's time at which each settlement block became final. The scripted tests in `lease.rs` measure the bound
in true time. The black-box test's `freshness` checker uses only the recorder's clock.
