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

## Details moved from the manual

[`docs/benchmarking.md`](../docs/benchmarking.md) gives the model. These are the details at the time of the move.

### Benchmarking

`scripts/density-benchmark` is the same with 4 matchers and 80 validators, eight on each pair of cores. It reproduces the
[large deployments'](../docs/performance.md#method) contention for cores, but not its network or its 1,000 voters.

`scripts/order-history-benchmark BEXLEY` replays and audits `fill-heavy`, or another `--profile`, with 12 matchers, 4 validators and one gateway. It prints one JSON object:
the rate, the p50 and p99 latencies, each role's mean CPU and memory, the gateway's busiest threads, and the size and `gaps` of its
[order history](../docs/gateway.md#order-history). It also times ten reads. Disk sizes include the databases' journals, which dominate in a short run.

`scripts/relay-benchmark` replays `peak` on 4 matchers with a gateway and [relays](../docs/relay.md). Each client follows one 20-level book and its aggregated trades, in a Zipf-distributed market. It prints the lags' p50, p99
and maximum from the log time of a message's oldest change, the processor use, and `wrong_market_count`: the markets in which a client's sum of fills differs from the gateway's.
`--kill` ends a relay or a gateway halfway through.

### Stress tests on several machines

`scripts/phase-profile` shows where a settlement block's time goes. Prepare the run with `--trace-validators`, start `phase-profile record` beside `run` on
each machine that has a node, and give the files to `phase-profile summarize`. It corrects the machines' clocks against `--reference-host`, and prints
when 50%, 67%, 90% and all of the validators had finished each phase, what they waited for, which machines were last, and each thread's load.

`scripts/restart-benchmark BEXLEY` times recoveries on one machine, with 4 matchers and 4 validators. Each of `--faults`, such as `135:kill:matcher-3` or `188:wipe:validator-3`, stops a node at
that second of the load and starts it 10 s later; `pause` stops it by SIGSTOP. The script prints the seconds from that start to each phase, and until the node is `voting` within 0.5 s of the chain's tip. It also prints each node's
memory and disk space, and the slowest seconds before the first fault. Unless `--keep-strides` is given, the matchers store every snapshot, as on machines of their own.

### Traces

| `fill-heavy` | Only `gtc` orders, half of them marketable. Markets and accounts follow Zipf's law. It gives 0.999 fills per action, so use `--rate 60100` for 60,000 fills/s. No trace can average more than one, because every fill uses up an order. |
| `quote-heavy` | Half of the actions are cancels or amends, 70% are in one market, and 10% come from one account. 0.03 fills per order. The books gain one order per three actions, up to 2 million. |
| `mixed` | Quotes, cancels (25%) and `ioc` orders (12%) in Zipf markets, with 0.32 fills per action. |
| `crash` | Quotes at `--rate` build deep books. After 60% of the trace come 10 s at 2.5 times the rate, in which makers cancel and sellers sweep the bids, with over 2 fills for each action of a calm second: at least 120,000 fills/s at `--rate 60000`. |
| `bursty` | 25,000 actions/s at `--rate 60000`. Every 3 to 5 s, a burst of 0.2 to 0.8 s in three random markets takes its second to between 120,000 and 230,000 actions. |
| `peak` | One fill per three actions; 40% are cancels or amends. Eight market makers place half of the resting orders, in all markets. The other accounts and the markets follow Zipf's law. In the busy interval the rate doubles, and two thirds of the actions are in market 0. |
| `cascade` | `peak` with another busy interval. In its first third, selling spreads from market 0 to the 162 busiest, and the rate rises to twice `--rate`; in its last third, the rate returns. A falling market has 0.45 fills per action, its bids are depleted, and new ones end 10% lower. |

The busy interval of `peak` and `cascade` lasts `--peak-seconds` (60; 0 for none), and two thirds of the other seconds come before it.
The books start empty and gain about one order per five actions, until `--resting-orders` (3 million) rest. Until then, seven in eight of the cancels and amends
are amends. So `--rate 150000 --seconds 360` has full books after about 95 s, and 300,000 actions/s from second 200 to 260; a 65 s trace never fills them.
Cancels, amends and takers leave four orders on each side of a book, so with under about 100 resting orders per market, more of the actions are new orders.

`--burst-at-seconds T` multiplies the rate by 5 for one second. `--sweep-at-seconds T` adds one order
with `--sweep-fills` (40,000) fills; its makers arrive before `T/2`, in the last market. `--cancel-percent P`
turns about `P`% of the actions into cancels of orders from a second earlier, for `cancel_ack_ms` under overload.

### Bench

| Field | Meaning |
|---|---|
| `connection_count` | The client connections on which a matcher answered a request. |
| `ledger_transactions` | With `--transactions-per-second`: `count`, `final_count`, `failure_count`, `error_counts`, `transactions_per_s` and `final_ms`. |
| `error_counts` | Every rejection and refusal, by name. |

`--batch-window-us W` sends each account's actions of a window as one request at its end. Report such
a run separately; its `request_count` is below its `action_count`.

`--clients N` spreads the accounts over `N` SDK clients with about equal action counts, each with its own TLS connection to every matcher:
`--clients 834` opens 10,008 connections to 12 matchers. The clients share one verifier and one view of the
ledger. `ulimit -Hn` must exceed the connection count.

`--transactions-per-second RATE` adds signed transfers of one atom between test accounts, in each shard. One is
final when the client has verified the block in which it succeeded. An error or the timeout is a
failure, and a miss in `final_ms`.
