# A black-box fault test

## Problem

The simulator replaces sockets, disks and signatures, and shares its types with the product. A second test had to check what real
clients see while real processes fail, without sharing the product's mistakes. A model wrote it from the requirements and `docs/`
alone, and did not read `crates/`.

## Decisions

| Problem | Choice | Rejected |
|---|---|---|
| Knowing the right balances beside other load | List new assets and markets, and open new accounts | Genesis accounts: their balances depend on `--trace`, and their books mix with `bench` |
| Knowing what a request without an ack did | Replay the recorded order log through a model of the rules, backpressure included | Comparing acks with each other, which cannot see a lost or doubled execution |
| Partitions | A network namespace per node, and `ip rule ... blackhole` on the router between them | Port filters on loopback: a source port does not identify its node, and a killed test leaves rules behind |
| The codec | Parse the types from `docs/protocol.md` | A written copy, which would have broken at each of that morning's wire changes |

The first run without faults agreed with the product on every ack, fill, balance and certificate. So
`protocol.md`, `ledger.md` and `trading-rules.md` suffice for an independent client and model.

[fault-findings.md](fault-findings.md) lists what the test found.

## Details moved from the manual

[`docs/failure-testing.md`](../docs/failure-testing.md) gives the model. These are the details at the time of the move.

### Workload

| Client | Calls |
|---|---|
| 8 traders | Place, amend, cancel, cancel-all and unlock. Each request goes to 1 to 3 matchers at once, until it is acked or expired. Old requests are sent again. |
| Their owners | Deposit, withdraw, transfer and lock, often two operations with one nonce to different validators |
| 2 short-lock accounts | Buy across the deadline of a lock, and withdraw after the refund |
| 2 accounts with the default [allowance](../docs/limits.md#allowances) | One trades within it. The other exhausts it with unlocks, and keeps retrying. Every other account has 1,000 times as much. |
| Readers | Accounts, ledger, books, orders and status, also from partitioned and syncing nodes |
| 6 streams | Blocks, the order log, market extracts and certified receipts, each resuming on random nodes |
| A gateway client | Pages, fill lookups, books, accounts and requests on two gateways. Six WebSocket topics resume on either. |
| 6 [sessions](../docs/trading-rules.md#sessions) of 3 accounts | Orders and cancel-alls on WebSockets with 5 ms to 2 s of delay. About three times a second, each connects to either gateway and resends all that is unanswered. Half of the old connections still deliver for 3 s. |
| A Binance client | Orders, cancels, lookups, trades and both streams, through an adapter that is killed every 3 to 20 s |

### Faults

`governance` starts under rules version 1, and upgrades while a minority is down, just before all nodes are killed. It then
replaces two validators in each of `change_validators_and_kill_one`, `change_validators_and_kill_all`,
`change_validators_and_wipe_one`, `change_validators_in_partition` and `change_validators_during_pause`, between wipes,
rollbacks and a matcher rotation.

`regional` has the [five regions' delays](../docs/benchmarking.md#five-regions-on-one-machine), with the standby matchers in Frankfurt, and needs `rustc`. It mixes the faults of `full` and `governance` with
`partition_region` and `lose_matcher_region`, which kills the matchers' region and fails over to the other matchers.

`sessions` runs every matcher from `bexley-scenario`, which must be beside `$BEXLEY`, so that it reorders, repeats and falsely refuses requests. It pauses gateways,
minorities and majorities, and kills leaders, until 20,000 orders (`--resent-orders`) were resent. With `--no-session-headers`, `session_order` must fail.

`upgrade` starts a cluster of an earlier release, from its binary and its checkout. It restarts one node at a time on `$BEXLEY`, with kills and wipes at the halfway point,
activates the newest rules, injects further faults, and ends with `audit --rematch`. Both releases' commands and Python clients place orders and repeat payments throughout, and both
releases' `bench` send the background load. The adapter, and one user of the commands, change release after the activation. CI does not run it, because it needs a second build.

Every other schedule ends by wiping a matcher that can reach no archive, which starts a state sync. That seldom ends before the archives return.

### Promises

| Checker | Promise |
|---|---|
| `agreement` | All nodes, at all times, show the same block and state digest at a height. Nothing final reverts. |
| `hash_chain`, `payloads` | Each chain is one hash chain, and every copy of a block holds what its header commits to. |
| `finality` | Every block that a node serves has a valid quorum certificate of its epoch's members. |
| `validator_epochs` | The validators change only to the set that governance scheduled, in a block that names it, once enough of it is ready. |
| `rules_versions` | Every node changes its rules at the height that governance set. |
| `batch_certificates` | Every receipt is certified by its epoch's set. That epoch is active, or its seal lists the batch. |
| `at_most_once` | Batch, receipt and fill sequences advance by one: each receipt settles once, in match order. |
| `receipt_outcomes` | A receipt settles by its deadline and from a live lock, or expires after it. None is rejected. The ledger clock pauses in an outage. |
| `balances` | Every account view equals a model of [the ledger](../docs/ledger.md): receipts apply whole, and locked funds are settled or refunded, never both. |
| `supply` | An asset's supply equals its deposits minus its withdrawals, and the sum of its balances. |
| `transactions` | A nonce executes once, and a confirmed transaction is in the block that its response named. |
| `acks` | A request executes at most once. Every ack equals a model of [the trading rules](../docs/trading-rules.md), run on the order log. |
| `expiry` | `Expired` names a real log time, and is never the answer for a request with a retained result. |
| `fills` | The chain holds exactly the model's fills and unlocks, so no acked fill is lost. Of a closed generation, it holds a prefix. |
| `book_views` | Books and order lookups equal the model, also across a rotation. |
| `freshness` | An order that is first sent over one [lease](../docs/trading-rules.md#the-ledger-lease) and a second after a block is final executes on a ledger with that block. |
| `session_order` | No order executes after a later cancel-all of its session. It uses the client's own order and its acks, and no model. |
| `session_answers` | The ack of every resent copy equals the model, and nothing executes after `request_refused`. |
| `program_payments`, `program_orders` | In `upgrade`: a killed or repeated payment moves funds once, in the reported block, and never if it was reported as failed. An order's result equals the model. |
| `allowances` | No node refuses the account that stays within its allowance with `AllowanceExceeded`. The other one is refused before the faults start. |
| `stream_order`, `extracts` | Streams have no gap, duplicate or omission. Each receipt shown as certified reaches a block unchanged, or is void. |
| `archives` | Every archive serves every block of both chains and of every generation, after damage, wipes and rotations. |
| `closures` | Only a forced closure starts a book generation, at the end of its drain. Nothing older settles afterwards. |
| `outcome_unknown` | Only a request of an ended generation gets `OutcomeUnknown`. By `acks`, none executes later. |
| `gateway_streams` | Final fills and blocks continue from a cursor on any gateway, with no gap or duplicate. |
| `gateway_pages` | A page is the exact range of final fills at its cursor, and never comes from a partial index. Candles count settled fills. |
| `gateway_statuses` | A certified fill becomes final unchanged, or void in a closure. No indexed fill reads as absent. |
| `gateway_void_fills` | `fill_void` and `generation_started` identify every void fill, and no other. |
| `gateway_requests` | An ack equals the model. Only after `outcome_unknown` or `internal` can a failed request have executed. |
| `gateway_books`, `gateway_balances` | Books, resting orders and accounts equal the models, also after each stream update. |
| `adapter_trades` | Pages and streams hold settled fills only, with no gap or duplicate. `myTrades` ends with all of them. |
| `adapter_quantities` | `executedQty` counts settled fills only, and all of them in a closed order. |
| `adapter_orders` | An order executes at most once and resolves by its ID after any restart. A refused one never executes. |
| `monotonic_reads` | No view is below `min_height` or `min_log_height`. |
| `catch_up` | A restarted node shows no state more than 7 s older than its start, whatever its disk held, except the last state of a halted chain. |
| `exits` | No node or adapter exits by itself. SIGTERM gives status 0, and a full disk 74. |
| `liveness` | Trading continues with a faulty minority. After healing, every node catches up and votes while the background load continues, and every call gets an outcome. Each wait has 120 s; reading the archives back has at least that. |

After a passing run of the whole `small` or `full` schedule, the test checks its own checkers. It applies one *mutation* at a
time to the recorded history, such as a
fork, a replayed receipt or a minted atom. The run fails unless the matching checker reports each one. The other sizes but `loaded` do this for their own checkers.
