# Orders executed on an old ledger after a matcher stall

Independent model testers of the money paths and of recovery found it (`revoked-key-trades-after-matcher-stall`,
`revoked-key-trades-after-matcher-outage`, `fills-expire-early-when-settlement-time-is-ahead`). When the matchers regained
their quorum, a revoked key traded, a halted market matched, and fills got deadlines that had passed.

A log block embeds at most 32 settlement blocks, and executes its requests first. Changing that order would break replay, so the
fix is a policy, under every rules version. A leader proposes only cancels while the parent lacks a settlement block that has
been final for 1 s and two block intervals. From twice that, voters refuse a proposal with orders, and ingress answers orders with `Overloaded`. A block's age
is the larger of the time since its arrival and its distance from the newest settlement timestamp, so no two clocks are compared.

A first version had fixed limits. With 1 s between the matchers, none of 30 simulated blocks then held an order. The interval is
now the shortest of the last four, up to 10 s, so a stall does not raise it.

The cost: orders wait for the catch-up, and are not proposed while every block takes over 21 s. A quorum that has not received the
newer blocks still trades, because it cannot tell that from a validator outage.
Tests: `no_order_executes_on_the_ledger_from_before_a_matcher_stall`, `orders_execute_while_every_view_of_the_matchers_is_slow`.

The first test and its variant with a backlog failed on about one seed in nine, because a block that was proposed before the pause
became final after it. They now exempt exactly the blocks whose timestamp, less the proposer's clock skew, precedes the pause, and pass
on 200 of 200 seeds.
- **Bound:** From rules version 4, [the ledger lease](../ledger-lease.md) replaces this estimate.
