# Design journal

Each entry records one design decision: the problem, the options with their measurements, what failed, and the choice. The last
group lists what tests and reviews found instead, and single bugs have [their own index](bugs/README.md).

An entry describes the code and the figures of the time when it was written. The [manual](../README.md#documentation) describes the
present, [Performance](../docs/performance.md) has the current figures, and the [glossary](../docs/glossary.md) defines the terms.

## Funds and settlement

| Entry | Subject |
|---|---|
| [lock-model](lock-model.md) | Why funds are locked per account and refunded lazily, and how accounts are laid out |
| [price-bands](price-bands.md) | How a trading key is kept from giving funds away, without freezing a crash |
| [maker-rebates](maker-rebates.md) | Who pays a rebate, and how fee tiers fit in a receipt |
| [command-expiry](command-expiry.md) | Why an owner's command expires, and how a client learns that it has |
| [ledger-clock](ledger-clock.md) | Why deadlines use a clock that pauses with the validators |
| [automatic-locks](automatic-locks.md) | Locks that receipt batches renew, with one write for all accounts |
| [subaccounts](subaccounts.md) | Families under one owner key, and moves as receipts |
| [guardian](guardian.md) | One key that pauses markets, and the budget that bounds it |
| [replay-record](replay-record.md) | How 10 billion receipts are kept from settling twice |
| [bad-receipt-isolation](bad-receipt-isolation.md) | How one forged batch is kept from delaying the others |
| [state-commitment](state-commitment.md) | What a block header hashes, and why not a Merkle tree |
| [dissemination](dissemination.md) | Whole batches against chunks and erasure coding |
| [payload-under-stress](payload-under-stress.md) | How batches get around dead relays, and what a crash and a backlog cost |
| [hedged-dissemination](hedged-dissemination.md) | A second matcher sends a batch whose first sender is late |
| [relay-monitor](relay-monitor.md) | A third matcher relays a batch that reached the leader and missed the rows |
| [delivery-window](delivery-window.md) | One window for the batches that cross regions |
| [pacing](pacing.md) | How validators choose the block interval |
| [ledger-idempotency-keys](ledger-idempotency-keys.md) | How the ledger executes an idempotency key once |
| [open-withdrawals](open-withdrawals.md) | Why the ledger stores unresolved withdrawals |
| [private-destinations](private-destinations.md) | Encrypting a withdrawal's destination |
| [ledger-lease](ledger-lease.md) | How the age of the matchers' ledger is bounded |
| [safeguards-on-the-ledger](safeguards-on-the-ledger.md) | How suspensions and scheduled cancels survive a forced closure |
| [a-schedule-for-each-key](a-schedule-for-each-key.md) | Why each key has its own scheduled cancel-all |

## Matching

| Entry | Subject |
|---|---|
| [order-book](order-book.md) | The structure of the books, and a comparison with `orderbook-rs` |
| [speculative-matching](speculative-matching.md) | How a matcher executes a block before it is final |
| [retry-record](retry-record.md) | How a retry gets its first result |
| [account-order](account-order.md) | How an account's requests keep their order |
| [fair-admission](fair-admission.md) | Allowances, and who is refused under overload |
| [calls-that-execute-nothing](calls-that-execute-nothing.md) | Limiting refusals and replays, and shares of common queues |
| [bounded-removals](bounded-removals.md) | Bounding `cancel_all` and sweeps per block |
| [flood-latency](flood-latency.md) | Why five floods raised honest latency |
| [overload-control](overload-control.md) | Windows, stalls and refusals, from the SDK to the order log |
| [cancels-under-overload](cancels-under-overload.md) | The queues that delay a cancel |
| [sdk-under-overload](sdk-under-overload.md) | The SDK's long steps, which delayed cancels by seconds |
| [cancel-copies](cancel-copies.md) | A second matcher for a cancel while its own is slow |
| [burst-window](burst-window.md) | A small admission window for sudden bursts, so that cancels stay fast |
| [adaptive-delay-target](adaptive-delay-target.md) | Why a slow order log refused orders with idle cores, and a window that follows it |
| [lagging-matchers](lagging-matchers.md) | Why a matcher that fell behind downloaded every batch twice |
| [stall-with-nine-matchers](stall-with-nine-matchers.md) | Why the order log stalled for 45 s with a quorum alive |
| [backpressure](backpressure.md) | One rate limit for a slow matcher and for slow settlement |
| [slow-block-sources](slow-block-sources.md) | How a client leaves a node that sends final blocks late |
| [late-voters](late-voters.md) | Slow leaders set the ack's tail, and are now skipped |
| [order-path-model](order-path-model.md) | Twelve matchers and the SDK on simulated time, and the packet variants |
| [signed-sessions](signed-sessions.md) | How the engine keeps a client's order |
| [session-identity-and-clocks](session-identity-and-clocks.md) | Why a session belongs to one key, and its order across clocks and restarts |
| [engine-stages](engine-stages.md) | The engine's stages and its event stream |
| [deferred-closes](deferred-closes.md) | Closed orders that await removal |
| [price-band-gaps](price-band-gaps.md) | Market orders in a price gap |
| [stop-orders](stop-orders.md) | What fires a stop; pairs, replacements and quote amounts |
| [auctions](auctions.md) | Call auctions and the circuit breaker |
| [stops-and-auctions-in-version-5](stops-and-auctions-in-version-5.md) | Stops and auctions in an outage, in a family, and against a stolen key |
| [limits-on-work](limits-on-work.md) | How a limit on work is kept from changing a result |

## Consensus and cryptography

| Entry | Subject |
|---|---|
| [consensus-protocol](consensus-protocol.md) | Leader terms, the grid and recovery |
| [consensus-peers](consensus-peers.md) | CPU time against commonware Simplex |
| [vote-routing-and-pipelining](vote-routing-and-pipelining.md) | Two variants that were built and removed |
| [dead-leaders-and-relays](dead-leaders-and-relays.md) | How a round gets around failed leaders and relays |
| [pairings-per-view](pairings-per-view.md) | Why a validator still checks two certificates per view |
| [timeout-memory](timeout-memory.md) | How timeouts return to normal after a slow period |
| [sudden-slowdowns](sudden-slowdowns.md) | View timeouts in a sudden slowdown |
| [clock-errors](clock-errors.md) | What happens when system clocks jump |
| [rollback-evidence](rollback-evidence.md) | When a lost vote should stop a node; partly replaced by the next entry |
| [partial-rollback](partial-rollback.md) | A lost vote that is shown after the node has voted again |
| [signature-scheme](signature-scheme.md) | BLS for certificates, and Ed25519 for orders |
| [vector-pairing](vector-pairing.md) | A pairing with AVX-512 IFMA |
| [topology](topology.md) | One topology for each epoch |
| [wide-area-baseline](wide-area-baseline.md) | Five regions in simulated time, and where the time goes |
| [regions](regions.md) | Regions on the ledger, rows for uneven shares, and false regions |
| [wide-area-links](wide-area-links.md) | TCP over long links, stable batch relays, and lost packets |
| [split-votes](split-votes.md) | Ending a view in which some members refuse the block |
| [stalls-across-regions](stalls-across-regions.md) | Why overlapping faults halt the chain across regions, and five causes of lost views |
| [faults-across-regions](faults-across-regions.md) | What packet loss, a returning region and a crash cost, and why |
| [regional-roots](regional-roots.md) | Certificates that form in each region; relay delays, presence and faulty relays across regions |
| [near-leaders](near-leaders.md) | Leaders from the matchers' region, and how voters end an omission |
| [wide-area-failover](wide-area-failover.md) | What a failed leader costs across regions |
| [pipelined-blocks](pipelined-blocks.md) | Votes ahead of the notarization, their model checks, and the leaderless alternative |
| [finality-lag](finality-lag.md) | A limit on notarized blocks that are not final |
| [recovery-model-at-production-lookahead](recovery-model-at-production-lookahead.md) | How the recovery model became small enough for CI |
| [saturated-leaders](saturated-leaders.md) | Why validators on saturated cores refused honest leaders |
| [delay-based-pacing](delay-based-pacing.md) | The block interval across regions follows the committee's queueing delay |
| [packets-per-validator](packets-per-validator.md) | What a packet costs on shared machines, and idle links' keepalives |
| [block-cost-across-regions](block-cost-across-regions.md) | A block's CPU time on a quarter core, and the cuts that do not pay |
| [where-the-time-goes](where-the-time-goes.md) | Each phase with 1,000 validators in five regions, against the limit |
| [largest-layout](largest-layout.md) | Whole-minute runs of twelve matchers, and a rehearsal of the peak across regions, which failed |

## Changing a running network

| Entry | Subject |
|---|---|
| [epoch-seal](epoch-seal.md) | How the matchers rotate with receipts in flight |
| [retired-key-blocks](retired-key-blocks.md) | Order log blocks that retired keys forged |
| [fixed-validator-set](fixed-validator-set.md) | Why release 0.1.0 could not change its validators |
| [validator-changes](validator-changes.md) | How the validator set changes |
| [address-records](address-records.md) | How a node announces a new address |
| [restart](restart.md) | Restarting after more than f validators lose their disks |
| [book-start-durability](book-start-durability.md) | Why a matcher stores its first books, and a sealed block, before it signs |
| [rules-versions](rules-versions.md) | How the rules change on a running chain |
| [history-retention](history-retention.md) | How archives keep every block |
| [history-store](history-store.md) | Old blocks in an object store, and audits in ranges |
| [snapshot-sections](snapshot-sections.md) | Why snapshots have tagged sections |
| [dispensable-disks](dispensable-disks.md) | Which disks a rotation leaves dispensable |
| [evidence-for-a-complete-chain](evidence-for-a-complete-chain.md) | What shows that a tool has seen the whole chain |
| [settled-batches-as-trust-anchors](settled-batches-as-trust-anchors.md) | How an archive repairs a sealed epoch's blocks below a lost one |
| [omitted-proposal-options](omitted-proposal-options.md) | Why an omitted proposal option keeps its value |

## Inside a node

| Entry | Subject |
|---|---|
| [replica-design](replica-design.md) | One chain engine for matchers and validators |
| [committee-schedules](committee-schedules.md) | Why the two tiers share a committee type, and not a schedule |
| [executor-ownership](executor-ownership.md) | Which thread owns each chain's state |
| [consensus-components](consensus-components.md) | How the consensus core is divided |
| [storage-layout](storage-layout.md) | The vote log, block segments and disk syncs |
| [final-blocks-in-vote-logs](final-blocks-in-vote-logs.md) | Recovering the final blocks that only the vote logs hold |
| [transport](transport.md) | TLS connections between nodes |
| [client-service](client-service.md) | How responses leave the replica thread |
| [peer-budgets](peer-budgets.md) | Limits on the work that one peer or host can cause |
| [read-limits](read-limits.md) | How reads are kept from delaying trading |
| [sync-stages](sync-stages.md) | The stages of a sync |
| [node-environment](node-environment.md) | Signals, blocked logs and real object stores |
| [voting-obstacles](voting-obstacles.md) | How a member reports why it does not vote |

## Speed

| Entry | Subject |
|---|---|
| [benchmark-method](benchmark-method.md) | How load is generated and measured |
| [baseline](baseline.md) | The first working version, as a baseline |
| [latency-under-load](latency-under-load.md) | Order-to-final latency with 1,000 validators |
| [matcher-throughput](matcher-throughput.md) | Signature cost and overload on the matchers |
| [matcher-capacity](matcher-capacity.md) | What limits the matchers' throughput, bursts and restarts |
| [order-path-roofline](order-path-roofline.md) | The cost of each thread from request to ack, and the latency under load |
| [execution-thread](execution-thread.md) | The CPU time of an action on a matcher, and its roofline |
| [engine-memory-layout](engine-memory-layout.md) | The engine's trees and tables at 10 million accounts and 10,000 markets |
| [engine-pipeline](engine-pipeline.md) | Which of the engine's work runs on a second thread |
| [sequencer-thread](sequencer-thread.md) | Key, retry and session checks ahead of the books, on a second thread |
| [order-log-throughput](order-log-throughput.md) | Full blocks, the window and the replica thread, on 12 matchers |
| [retained-records](retained-records.md) | The size of results and closed orders, in memory and in snapshots |
| [parallel-restore](parallel-restore.md) | Restoring the engine on several threads |
| [request-batch-bytes](request-batch-bytes.md) | Shorter request batches, and steering in a burst |
| [ed25519-ifma](ed25519-ifma.md) | Batch signature checks with AVX-512 IFMA |
| [ed25519-fma](ed25519-fma.md) | Floating-point limbs for processors without AVX-512 |
| [order-path-latency](order-path-latency.md) | The time from an order to its ack |
| [client-steering](client-steering.md) | Moving accounts to faster matchers |
| [state-machine-tuning](state-machine-tuning.md) | CPU time of the ledger and the matching engine |
| [compact-accounts](compact-accounts.md) | An account in 87 bytes, the allocator's padding, and the restore on three threads |
| [ten-thousand-markets](ten-thousand-markets.md) | Split chunks, no cost for an idle market, paged reads and bulk listings |
| [transactions-at-the-peak](transactions-at-the-peak.md) | Batched admission, conflicts with pre-executed batches, and the limits across regions |
| [transaction-bundles](transaction-bundles.md) | 5,000 transactions a second across regions, without slowing the proposals |
| [transactions-on-busy-cores](transactions-on-busy-cores.md) | Why transactions failed on saturated validators: starved admission, empty first blocks and repeated copies |
| [transaction-headroom](transaction-headroom.md) | The pacer, the pool and the SDK's window at 5,000 transactions a second |
| [cost-per-transaction](cost-per-transaction.md) | What a transaction costs each validator |
| [checkpoint-pacing](checkpoint-pacing.md) | How checkpoints are kept from delaying trading |
| [checkpoint-publication](checkpoint-publication.md) | Why late scans cost views, and the reports that a leader now waits for |
| [owner-keys-on-disk](owner-keys-on-disk.md) | A validator's owner keys in a file, with fingerprints in memory |
| [settlement-ahead-of-the-proposal](settlement-ahead-of-the-proposal.md) | Executing batches before their block, and what did not shorten a view or a checkpoint |
| [validator-cost-per-block](validator-cost-per-block.md) | What a block costs a validator, and what was taken off it |
| [cost-per-fill](cost-per-fill.md) | What a fill costs a validator, and the attempts to reduce it |
| [memory-for-a-burst](memory-for-a-burst.md) | Page faults and pre-execution at the start of a burst |
| [slow-validators](slow-validators.md) | Why slow validators do not lead, and how they keep up |
| [matcher-restart](matcher-restart.md) | Where a restart spends its time, and why a rotation left orders without an ack |
| [history-pipelining](history-pipelining.md) | Why a matcher that was a second behind stayed behind |
| [recovery-at-ten-million-accounts](recovery-at-ten-million-accounts.md) | Killed and wiped nodes at 150,000 actions a second |
| [snapshot-disk-load](snapshot-disk-load.md) | Reusing and compressing snapshot files, and why checkpoints still show |
| [long-runs](long-runs.md) | An hour under load, and a validator's creeping heap |
| [catch-up-under-load](catch-up-under-load.md) | Why a restarted matcher stayed behind |
| [runs-against-0.1.0](runs-against-0.1.0.md) | Alternating runs against release 0.1.0, and under stress |
| [figures-of-0.3.3](figures-of-0.3.3.md) | The figures of release 0.3.3, against 0.1.0 and their targets |
| [release-0.1.0-runs](release-0.1.0-runs.md) | The runs behind the figures of release 0.1.0 |
| [peak-profiles](peak-profiles.md) | How the `peak` and `cascade` profiles fill their books |

## Clients and interfaces

| Entry | Subject |
|---|---|
| [client-failover](client-failover.md) | How the SDK leaves a silent matcher |
| [client-connections](client-connections.md) | 10,000 connections from one process |
| [verified-heights](verified-heights.md) | How a client verifies the matcher set and a node's height |
| [client-trust](client-trust.md) | What a client may take on one node's word |
| [repeatable-payments](repeatable-payments.md) | How commands that move funds are safe to repeat |
| [gateway-index](gateway-index.md) | The gateway's index and feeds |
| [interface-latency](interface-latency.md) | What REST, the WebSocket, Python and the adapter add to an ack |
| [stale-data](stale-data.md) | Stale reads, closed candles and streamed books |
| [adapter](adapter.md) | Orders and fills in the Binance adapter |
| [order-management](order-management.md) | Order management without Binance, and the code for old releases that stays |
| [adapter-conformance](adapter-conformance.md) | Where the adapter differed from Binance's documents |
| [adapter-market-making](adapter-market-making.md) | The dead-man's switch, failover between gateways, and requoting |
| [web-outcomes](web-outcomes.md) | What the trading page may claim |
| [page-payments](page-payments.md) | How the page ties a withdrawal to its unlock |
| [typescript-client](typescript-client.md) | The TypeScript client: its libraries, clocks and outcomes, and the page on top of it |
| [web-explorer](web-explorer.md) | Demo accounts, members that are down, and lists that hold still |
| [client-session](client-session.md) | The client's side of signed sessions |
| [payment-identity](payment-identity.md) | One rule for repeating a payment |
| [payment-outcome-model](payment-outcome-model.md) | One model of a payment's identity and outcome in every client |
| [transaction-backoff](transaction-backoff.md) | A client's transactions under pressure |
| [order-lookup-answers](order-lookup-answers.md) | Found, never executed and unknown |
| [default-anchor](default-anchor.md) | Why the SDK keeps an anchor by default |
| [order-history](order-history.md) | The gateway's order history |
| [order-history-tables](order-history-tables.md) | The order history at 300,000 actions a second |
| [order-history-repairs](order-history-repairs.md) | Keeping the order history whole through halts, gaps, closures and damage |
| [index-at-10000-markets](index-at-10000-markets.md) | The gateway's index and lists with 10,000 markets |
| [public-gateways](public-gateways.md) | Proxies, other origins and probes |
| [order-level-feed](order-level-feed.md) | The book by order, and the streams of balances and statuses |
| [relays](relays.md) | Relays for 100,000 subscribers |
| [height-cursors](height-cursors.md) | A fill topic's first cursor |
| [gateway-lag](gateway-lag.md) | How an overloaded gateway reports it |
| [gateway-overload](gateway-overload.md) | How a gateway reads ahead, and refuses what it has no time for |
| [python-sessions-and-payments](python-sessions-and-payments.md) | Sessions and payments in the Python client |
| [adapter-session-switch](adapter-session-switch.md) | Why the adapter's switch belongs to its session |
| [countdowns-and-stops](countdowns-and-stops.md) | How the adapter's countdown cancels its stops |
| [adapter-answers-from-records](adapter-answers-from-records.md) | How the adapter reads the gateway's records |
| [adapter-binance-forms](adapter-binance-forms.md) | The adapter's numbers, limits and cancels against Binance's specification |

## Testing and tooling

| Entry | Subject |
|---|---|
| [simulator-design](simulator-design.md) | The deterministic simulator |
| [fault-test-design](fault-test-design.md) | The black-box fault test |
| [system-test-harness](system-test-harness.md) | One harness for the system tests |
| [black-box-sessions](black-box-sessions.md) | Checking sessions from outside |
| [model-of-the-trading-rules](model-of-the-trading-rules.md) | Comparing a cluster with a model of the trading rules |
| [upgrade-under-load](upgrade-under-load.md) | Checking an upgrade under load |
| [final-regressions](final-regressions.md) | Regressions and upgrades on the final code |
| [fuzzing](fuzzing.md) | Fuzz targets, and what they found |
| [withdrawal-resolution](withdrawal-resolution.md) | Paying or refunding a withdrawal once, and statements |
| [defaults-and-formats](defaults-and-formats.md) | Safe defaults, and fixtures of released formats |
| [manual-by-reader](manual-by-reader.md) | Rewriting the manual, and why it is still long |
| [examples-and-deployment](examples-and-deployment.md) | Running the documented commands in tests |
| [cluster-tooling](cluster-tooling.md) | 1,000 node processes on one machine |
| [scenarios-at-full-size](scenarios-at-full-size.md) | The three scenarios on several hosts, at 60,000 fills a second |

## Findings and reviews

| Entry | Subject |
|---|---|
| [simulator-findings](simulator-findings.md) | Bugs that the simulator found or missed |
| [fault-findings](fault-findings.md) | Bugs that the black-box fault test found |
| [money-review](money-review.md) | Two model reviews of the code that guards money |
| [design-review](design-review.md) | A model review of layout, names and duplication |
| [feature-review](feature-review.md) | A model review of where the features after 0.1.0 meet |
| [reader-trial](reader-trial.md) | Models follow the bot and launch tutorials and add an order flag, and what stopped them |
| [unexplained-failures](unexplained-failures.md) | Attempts to repeat failures whose cause was unknown |
| [cost-of-rules-version-4](cost-of-rules-version-4.md) | What sessions and the order history cost, and what the transaction backoff gained |
| [cost-of-rules-version-5](cost-of-rules-version-5.md) | What rules version 5 costs plain traffic |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes of 0.3.0 cost on the order path |
| [releases](releases.md) | Every change and fix of releases 0.2.0 to 0.3.3 |
| [remaining-limits](remaining-limits.md) | Why each stated limit remains |
| [changed-tests](changed-tests.md) | Independent checks of changed tests |
| [promise-check](promise-check.md) | The independent check of every promise on the final code |
