# How load is generated and measured

All figures are single runs on a shared 32-core machine with a load average of 19 to 108.

## One fill per order

The target is 60,000 fills/s from 60,000 actions/s, and the first plan asked for at least 1.0 fill
per action. That cannot be reached: every fill exhausts its maker or its taker, and an action adds
at most one order. The question became how close a trace can get when the matchers reorder accounts.

| Loss | Remedy in `fill-heavy` |
|---|---|
| An `ioc` that arrives before its maker | Every order is `gtc`, so the maker crosses it later |
| Self-trades, which Zipf accounts make common | An account keeps to one side of each market |
| One fill that exhausts both orders | Quantities from 1 to 10,000 lots |
| Orders that rest at the end | A side holds about 5 ms of its market's flow |

The alternatives were reasoned about, not built. Through the matching engine, with accounts delayed
by up to 5.5 ms, 3,598,920 actions gave 3,595,641 fills (0.9991) and left 2,907 orders resting. A
real cluster gave 59,982 fills/s from 59,989 actions/s after its warm-up. The cost of this design is
a constant mid price.

`quote-heavy`, in the same test: 0.029 fills per order, 50.0% places, 69.9% of the actions in one
market, 10.0% from one account, and 1,211,671 resting orders after 60 s.

## When an order is final

The block can arrive before the ack, but only the ack says which fill is the order's last. `bench`
takes the later of the two. That never flatters the result, and it needs one sequence per market
instead of a table of recent fills.

## The cost of the load generator

A signature took 18 µs and deriving an account's key another 18 µs, so keys are derived before the
run and 262,144 requests are signed ahead. Against mock matchers that ack at once, for 10 s:

| Rate | Cores | Send lag p99 | Ack p99 |
|--:|--:|--:|--:|
| 60,000/s | 1.17 | 0.65 ms | 1.4 ms |
| 400,000/s | 6.97 | 0.99 ms | 3.7 ms |

The first row understates a long run, because its last 4 s were signed ahead. Signing alone needs
1.1 cores at that rate. A 30 s run at 60,000/s against 4 real matchers used 1.20 cores.

## The cost of the audit

On 1,795,861 fills and 2,000,000 accounts, checking the chain took 1.5 s in one run and 2.4 s in
another, and `--rematch` 5.9 s more. That extrapolates to about 45 to 75 s, and 3 minutes more, for
54 million fills. Neither that size nor 1,000 validators was timed. `bench` has since signed as many requests ahead as fit
in an eighth of the memory ([matcher-throughput.md](matcher-throughput.md)).
