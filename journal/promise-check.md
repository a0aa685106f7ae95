# The independent check of the promises

## Problem

No fault test on real processes covered stops, auctions, sub-accounts, the guardian, the new streams or relays. None had packet loss, slow disks, power loss or a forging matcher beside its other faults.
A model that had not written the product extended [`tests/faults`](../docs/failure-testing.md) with those, and ran it on the final code.

## Method

The test records what its clients send and receive, and the two chains. It then replays the order log through its own models, and compares every ack, fill, view and stream message at its height.

| Question | Rejected | Chosen |
|---|---|---|
| The base | An older external checker had packet loss and slow disks, but took its rules from the engine's source, and was not part of the project. | `tests/faults`. Only the library that delays syncs comes from the other. |
| Stops and auctions | Bounds, such as "no stop fires before its trigger", need no exact rules, but miss a stop that is lost or fires in the wrong order. | An exact model. One wrong guess then spoils the rest of a generation, so the first difference is the one to read. |
| The order of an action's checks | Copy it from the engine. | The manual gives none, so a rejection may be any error that applies. |
| A breaker's later windows | Four guesses at when one starts each matched for 10 to 60 s, and then differed. | A window of an hour, so only an auction starts one. |

The models were written from the manual. The engine's source and its reference matcher were not read.

### Where the manual was not enough

The first model differed within a second of trading. It took over twenty corrections, the last of them after a run on the final code, so a further run may meet another unstated rule.
None of the differences was a bug of the product: some were the model's, and most were rules that the manual lacked.
They were inferred from recorded answers, except the three that the engine's author stated (*). So for these rules the test shows that all nodes agree through all faults, and not that the rule is the intended one.

| Rule | Now in [the manual](../docs/trading-rules.md) |
|---|---|
| "Once a second" is before the requests of a second's first block. Band, breaker and drift round toward the reference price. | Yes |
| The drift stops in a market that has auction rules and is not open. | Yes |
| When a new stop gets `trigger_already_reached` (*) | Yes |
| The order in which stops of different conditions fire (*), and that an auction discards the uncounted fills (*) | Yes |
| An amend to a total that has filled is acked as an order of 0 lots. | Yes |
| An auction does not end while settlement is behind. At the breaker only an `ioc` stop waits. | Yes |
| The ordinary drift precedes the pull across a gap. A `triggered` stop cannot join a pair. | Yes |
| `triggered` stops retry by trigger price. The drift trips the breaker a second after it has left the range. The quote condition is checked only in a second that starts with the reference price at a trigger. A buy with a quote amount needs no more than the lots that the amount can buy, at its cap. | No |

The test also found that a forging `bexley-scenario` matcher panicked on an empty batch, which is fixed. The `bexley` binary has none of that code.

## The promises

These are the rows of [the guarantees](../docs/guarantees.md), and the features' pages. *Others* means that this check did not test it, and only the tests that the guarantees name do.

| Promise | Checkers |
|---|---|
| A final fill never reverts, and honest validators have equal state. | `agreement`, `hash_chain`, `payloads`, `finality` |
| A settled fill is in one receipt that its epoch's quorum certified. It settles once, also after crashes, restores and pruning, and its ID has one outcome. | `batch_certificates`, `at_most_once`, `gateway_statuses` |
| Supply is conserved, and a receipt applies whole or not at all. | `supply`, `balances`, `statements` |
| A forged batch settles nothing and delays no genuine one for good. | The same and `liveness`, with `--byzantine`. Its cost in views and latency: others |
| An idempotency key executes once, and a repetition names its block. | `transactions`, `repetitions` |
| A locked atom is settled or refunded, never both. A late receipt expires for both sides. Neither a trader nor an outage of the validators voids a fill. | `receipt_outcomes`, `balances`, `fills` |
| A trader can leave within `receipt_ttl`, also from an automatic lock and with dead matchers. Automatic locks renew, and receive payments. | `balances`, `account_settings` |
| Moves stay within a family, and a family does not trade with itself. | `acks`, `fills`, `balances` |
| Each market's fills are in match order, and follow from signed requests and the rules: stops, pairs, replacements, quote amounts, bands, auctions, breakers, halts and funds. | `fills`, `acks`, `book_views`, `trading_views`, `auction_views`, `stream_order`, `extracts` |
| A request executes at most once, and a retry gets the first result, also across a rotation. `Expired` and `NeverExecuted` are definite. | `acks`, `expiry`, `request_statuses`, `gateway_requests` |
| A session's orders execute in order and never after its cancel, against resends and Byzantine matchers. Switches and fences cancel what they should. | `session_order`, `session_answers`, `session_views`, `acks` |
| A suspended key executes nothing after the ack. A revoked key or a halted market executes nothing after the lease. | `acks`, `session_views`, `freshness` |
| A book holds no order that cannot match. | `book_views`, `gateway_books`, `order_feed`, `snapshot_streams` |
| The guardian only makes open markets cancel-only, within its budget, and each pause ends. | `transactions`, `market_controls`, `status_stream` |
| Cancels work while settlement is stalled. Without a quorum, nothing settles wrongly. | `acks`, `fills`, `liveness` |
| An account within its allowance is not refused. | `allowances` |
| A confirmed transaction is in the named block. Reads respect `min_height`, and a restarted node shows no old state. | `transactions`, `monotonic_reads`, `catch_up` |
| Gateways and relays resume streams with no gap or duplicate, and report void fills. | `gateway_streams`, `gateway_pages`, `gateway_void_fills`, `order_streams`, `aggregated_trades` |
| The order history has one record for each order outside its gaps, and counts no void fill. | `order_history` |
| The adapter lists each order once with its own fills, and its trade IDs ascend. | `adapter_*` |
| Receipts in flight settle across a rotation, orders keep their positions, and a handover survives crashes. After a forced closure, each fill is final or void, and scheduled cancels are restored. | `batch_certificates`, `fills`, `closures`, `outcome_unknown`, `trading_views`, `liveness` |
| A validator epoch ends only for the scheduled set, and loses no block. | `validator_epochs`, `rules_versions` |
| No block is pruned before the archives hold it, and archives repair damage. | `archives` |
| No node or relay exits by itself. | `exits` |
| Withdrawal resolutions and private destinations; the end of the automatic locks' period; the cost of refunds; a copy that is signed again during the retention | Others |
| What the command line, the SDK, Python, TypeScript and the page promise about payments, proofs, revocations and lying nodes; the adapter's switch | Others |
| Forgeries with retired keys; replacing a set that does not come up; restarts from survivors; `check-disks`; history stores | Others |

## Runs

All ran on one shared 32-core machine, at load averages of 100 to 1,100. *Faults* counts the schedule's entries, most of which hit several nodes. Checkpoints were 3 s apart, so nodes pruned throughout.
*Views* are reads of nodes, and *messages* those of WebSockets. *Replayed* means that the model of that time differed, and that the same record passes with the corrected one.

On the final code, `1d76991b`, **no run lost data or gave a wrong answer. Four missed a liveness deadline.**

| Size and options; seed | Faults | Acks | Fills | Views | Messages | Result |
|---|--:|--:|--:|--:|--:|---|
| `full --features --byzantine`; 5204 | 30 | 48,029 | 19,582 | 38,648 | 81,936 | Passed, replayed |
| `features --power-loss`, 12 of its faults; 5207 | 13 | 15,164 | 5,112 | 11,337 | 22,617 | Passed |
| `features --byzantine --degrade`, 10 of its faults; 5205 | 11 | 8,047 | 3,113 | 8,682 | 14,071 | Passed, replayed |
| `regional --features --degrade`, 5 of its faults; 5202 | 6 | 21,324 | 7,755 | 20,225 | 31,180 | Passed |
| `governance --power-loss`; 5208 | 10 | 4,400 | 1,634 | 10,365 | 7,866 | Passed |
| `sessions`; 5206 | 40 | 6,545 | 8,759 | 6,694 | 29,516 | Passed, with 20,315 resent orders |
| `small`; 5212 | 15 | 9,011 | 4,374 | 5,366 | 17,056 | Passed |
| `features --byzantine --degrade`; 5205 | 16 | 16,707 | 6,321 | 31,038 | 27,162 | **Missed:** the gateways' indexes were not rebuilt in 120 s. The other checks pass, replayed. |
| `regional --features --degrade`; 5202 | 18 | 22,056 | 8,731 | 29,193 | 35,016 | **Missed:** the last 12 requests, sent in turn, did not all get acks in 120 s. The other checks pass. |
| `features --power-loss`; 5207 | 0 | | | | | **Missed** during the setup, before any fault |
| The control without session headers; 5209 | 0 | | | | | The same |

All four deadlines passed between 12:28 and 12:31, while builds and CI held the machine's I/O pressure at 96 to 98%. In that period `cluster init` took three minutes, and validators logged `vote_log_hung`.
That this caused them is inferred. The rows with fewer faults repeat those runs' options and seeds on a memory file system, with no limit changed; no time was left for the whole schedules.
Two more runs with `--power-loss` ended in an error of the test, whose own descriptor blocked an `umount`. The test now also sends its last 12 requests at once.

Earlier in the day, on the disk:

| Commit | Runs | Result |
|---|---|---|
| `a0badca9` | `small`, `small --degrade`, `regional`, `governance`, and seven further faults on `small` | Passed |
| `6420d8b7` | `small`, `small --power-loss`, and `features --byzantine` with four forced closures | Passed |
| `6420d8b7` | `regional --features`, and `features --byzantine` with its whole schedule | Passed, replayed |
| `6420d8b7` | `features --degrade`, `features --byzantine --degrade` and `full --features --byzantine`, with their whole schedules | Every deadline was met. The model differed. After its correction, the first two had equal acks, fills, books and auctions; the third was not replayed. |

## Planted violations

- **Mutations.** The test changes one thing in a passing record, and requires the matching checker to report it. On the final code, the 62 mutations of `small` and the 21 of the new workload were all reported. The new ones include
  a move out of a family, a lost stop, an overlong pause, an auction that ends early, a skipped queue update, a void fill in the order history, and `NeverExecuted` for an executed request.
- **A real control.** With `--no-session-headers`, `session_order` reported 1,422 orders that executed after their cancel.
- **A real difference.** Records of `a0badca9`, whose stops counted volume by an older rule, differed from the model of the new rule within four seconds of trading.

## Not covered

- **Byzantine validators, including those that relay votes in the grid,** and matchers that equivocate. No program does that on real processes; the simulator does. The Byzantine matchers here reorder, repeat and falsely refuse requests, and forge, withhold and flood batches.
- **A lying stream relay.** The manual promises nothing against one. Relays were paused and killed, and lost their gateways.
- **Scale.** The largest cluster had 25 validators and 12 matchers on one machine. The new workload stays far below the limits on work, so no uncross, cancel or firing spans blocks.
- Clock skew, fee changes and tiers, key limits, owner key changes, a market without a stated reference price, and a breaker's later windows.
- The new actions through a gateway, the adapter or a shipped client. The workload sends them to the matchers directly, and reads their effects through gateways and relays.
- Latency. Each liveness wait allows 120 s.
