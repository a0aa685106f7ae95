# What each release changed

The [changelog](../CHANGELOG.md) has the upgrade steps, and the [bug reports](bugs/README.md) the causes.

## 0.3.3

### Fixed

**Nodes and archives**

- A faulty member can no longer abort the matchers with an answer to a tip request, or the order log's archives with a false ancestor.
- Peers whose host names do not resolve no longer delay the connections to other peers by minutes.
- Every node reads a block or an open segment again after `EIO`, so a chain whose members all had the error resumes without a restart.
- `bexley_pruning_blocked` is 1 while a matcher holds blocks of a closed order log. The runbook of a forced closure could release their only copy.
- A command reads a block from a second copy in a history store that is damaged in another frame.
- A state sync after a divergence also deletes the snapshots that a read error had unlisted.
- A request whose lifetime is near 60 s does not execute after a later one when a matcher's clock is ahead. It waits for about one more block, and a raw client can get the retryable `PredecessorMissing`.
- One old invalid signature does not delay a connection during a later flood from its address.

**Gateway, adapter and page**

- A gateway stops retrying a refused order once its WebSocket or HTTP call is closed, so the order does not execute after a cancel-all through another gateway.
- With `run_hummingbot.py`, Hummingbot keeps track of an order whose outcome was unknown, and reads the book again after a stream has closed.
- The page resends an order, a cancel or a command after the gateway's `rate_limited`, instead of reporting a failure for one that may execute.
- A gateway with a stale order log or ledger does not let one key's request block another key's cancel.
- A query of candles in nanoseconds gets `invalid_argument`.
- An index of an earlier release answers `fill_pruned` for the pruned receipts of an idle market.
- The adapter finds trades by time after more than 100 forced closures, and keeps an old trade under its order in a database that an earlier release upgraded. Its first start reads all stored orders once.
- A gateway whose index is behind its own blocks waits or answers `syncing`, instead of `not_found` for a final fill, receipt, transaction, withdrawal or block.
- A gateway lists no open orders for an account that the matchers do not know yet, instead of answering `not_found`.
- An account read with `min_height` waits for the matchers as soon as their ledger advances again.

**Clients and commands**

- A lagging gateway no longer makes Python pay a repeated payment again, or report an executed command as failed.
- Python's WebSockets no longer hang or crash over TLS 1.3.
- In both libraries, the lookup of a resting order waits for an unanswered cancel-all.
- A resumed `account lock` that executed late gets its whole duration, or fails and says so.
- A repeated `admin rotate-validators` starts no second change.
- A repeated `governance submit` reports its execution after the governors have changed, and an unknown outcome names no height after that execution.
- `export withdrawals` refuses an unlisted `--asset`.
- The SDK and gateways retry orders until their expiry while the matchers' ledger is stale after a stall, instead of dropping them as in an overload.
- Python's reads do not lose an order that `get_order` has found.
- Two overlapping runs of `admin rotate-matchers` or `admin rotate-validators` both report their change.
- `assemble-genesis` and `governance propose` refuse a record with an invalid address.
- `governance submit`, and `propose` without `--nonce`, refuse a change of the validators with an impossible epoch or an unknown `--remove` key.
- Python treats an HTTP ack with the wrong number of results as no answer, instead of raising `ValueError`.

## 0.3.2

### Fixed

**Nodes and archives**

- A chain resumes after read errors during the start of every member, also if they started over 512 blocks behind.
- A stalled node loads a snapshot that it skipped at its start, once its reads succeed.
- A scheduled validator joins even if every node in its genesis and configuration is down.
- After a stall, matchers wait up to 5 s for f + 1 validators instead of 2 s, so a revoked key does not trade while they reconnect, or beside an isolated minority.
- In a small committee, order log blocks that take over 3 s do not hold all orders while the validators answer.
- Thousands of connections of one address do not overload a matcher with invalid signatures.
- `bexley_unresolved_receipts` falls as receipts settle, and every counter of failures starts at 0.
- After a lost disk or a restore, an archive downloads a snapshot instead of replaying its whole history store. If it must replay, it handles its peers meanwhile.
- An archive fetches a closed generation's earlier epochs even if a later sealed block, or its parent, is lost.
- A follower on a slow link does not keep it congested, and a late response does not raise its timeouts.
- A slow history store does not delay an archive's account and ledger reads.
- With low disk space, an invalid request does not block the cancels behind marked orders. Empty request batches count toward a matcher's share of the log.

**Audit, exports and commands**

- A long `audit --genesis` or export reports no missing block that the archives hold, and survives a change of the validators.
- `--history-store` reads a damaged block from its replacement. An interrupted export keeps earlier proofs.
- An audit that lacks a block reports no wrong checkpoint.
- After a rotation of the matchers, a new client or a restarted gateway can cancel without validators.
- A deposit with `--deposit-sequence` and `--reference` reports its first success and digest under any idempotency key or issuer key.
- A reference with an invisible character fails before it is sent, also in Python.
- `init-node` and `assemble-genesis` can be repeated after a failure at their second file.
- Governance commands refuse an invalid asset symbol before it is signed. Errors in edited files name the field.

**SDK and Python**

- A repeated or looked-up request lets no later one pass another, also in a gateway.
- A repeated command with a nonce gets its first outcome, even if its arguments would now be refused. Python signs the same bytes for it, and
  reports an unknown outcome instead of `sequence_used` if an equal payment has used that nonce.
- After unknown outcomes, a lookup checks each attempt, amend and cancel. It reports neither an earlier order with the ID nor a rejected retry of a forgotten one.
- Python paces its resends, returns a resent request's ack even if another's lookup fails, and resends no request after a later one.
- The orders that waited through a matcher stall are not refused at the first `Overloaded`, and the SDK's window recovers within seconds.
- Python's `OrderStream` ends if its gateway's host stops answering, after about 4 s if there is another gateway. It keeps receiving while its send buffer is full.
  Its resends work with several accounts, and without validators.
- A revocation that is repeated after two unknown outcomes reports its success.
- An unanswered request for the next book generation holds back its key's later requests of that generation.
- The SDK leaves a node as soon as it is not ready. One restarted matcher does not end a requote in a settlement backlog.

**Gateway, adapter and page**

- A gateway or an adapter starts again after a failed sync of its database. 0.3.1 could fail with `EIO` until a remount.
- Silent archives do not block a gateway's old proofs.
- A gateway that has just lost the matchers does not deny an executed request in a lookup.
- Connections do not exhaust a gateway's file descriptors, which made it exit. One with an empty data directory relays sooner.
- Neither proposals with many approvals nor a trading key that is unlisted, or expires or is revoked in a failover, delay other keys' cancels.
- One matcher cannot change the size or the cap of the adapter's `MARKET` order.
- Candles and `avgPrice` include every fill while the chains are ahead of the gateway's clock.
- The adapter's trades and orders are right after a forced closure has set the log's time back, and after the upgrade of a 0.1.0 database.
  Another client's new order gets a new `orderId`. One socket can subscribe to hundreds of markets.
- The adapter's lock renewal overwrites no concurrent deadline of the owner, and stops while the matchers are cut off from the validators.
  `credentials.json` may start with a byte order mark.
- In a matcher outage, the page shows unknown orders and balances as unknown.

## 0.3.1

### Fixed

**Payments and keys**

- Python no longer takes an earlier payment for a new one, after `find_transaction` or from a gateway that reports a false rules version.
- One node can no longer hide a recent transaction from `find_transaction`. "Not found" waits for the next block.
- A repeated `revoke-key`, or a repeated addition of a key with a new `expires_at`, reports the first outcome.
- A refused `account unlock` ends once its request has expired.
- A revoked key no longer trades after a matcher stall on a very slow link.
- A joiner's record no longer passes `governance propose` with another validator's node key.

**Cancels and the order of requests**

- A cancel no longer passes an order with a new key, or one from a client with a fast clock.
- A cancel that follows its order on one connection is not refused for the allowance.
- A cancel no longer expires behind an unanswered order in a settlement backlog, above the allowance or with low disk space, nor in a requote.
- Fewer cancels miss their ack in an overload, and a full SDK queue still accepts them.
- Generated keys, or replayed requests, no longer block other users' cancels at a gateway.
- One partitioned matcher no longer fires a dead-man's switch of 1 or 2 s.
- Python: an `OrderStream` leaves a gateway that is stale or cannot relay, and resent requests keep their order. A status read no longer hides
  that a forced closure has discarded a scheduled cancel.
- After an unknown outcome, `get_order` returns no earlier order with the same ID. In Python it can wait for the request's expiry.

**Nodes**

- An archive detects a lost history store at once, and the runbooks' test for a refilled archive is correct.
- A node catches up on a slow link, and without validators it fetches settlement blocks from the matchers.
- A wiped order log archive catches up after the genesis validators are gone.
- After a restart with survivors, a pending validator change waits for new readiness reports.
- After a forced closure, checkpoints and pruning continue until a new set is activated.
- The leader pulls a withheld receipt batch, instead of waiting for its resend.
- An epoch's log does not end with more batches than its seal can list.
- A matcher refuses a request batch whose encoding is not canonical.
- A matcher proves balances of checkpoints that it did not store.
- Trading resumes without a further view timeout once the matchers' clocks are corrected.
- `is_ready` on a client port is false while a chain has stalled. A node with a hung disk reports that it does not vote, and raises the new alert
  `BexleyVoteLogHung`. A wiped node raises no `BexleyVoteLogRolledBack`.

**Gateway and adapter**

- The gateway's index bounds its memtables, answers repeated transactions without reading their blocks, and gives a first statement in one call.
- The adapter takes markets, key limits and the inputs of a lock renewal from f + 1 nodes, and waits for an unreachable gateway at its start.
- The adapter knows the name of a pending amend, and shows the quantity that another client has set.
- Its trade IDs keep ascending after a market is reopened, and a delayed lock renewal keeps a later deadline that the owner has set.
- Countdown calls no longer starve the adapter's switch, and a `quoteOrderQty` order no longer makes a cancel expire.

**Commands**

- `market`, `governance`, the `admin` rotations and `admin upgrade` take the ledger and the book from f + 1 nodes. `governance propose` works while the validators are down.
- A JSON file with a duplicate field is refused.
- An export to stdout no longer truncates a redirected file, and exports are synced. A failed write leaves no empty key file.
- `market fills` and `proof fill` name a block that no history store supplies, and new fills need no store.

## 0.3.0

### Fixed

**Security**

- An altered `genesis.snapshot` is refused, and so is one that overrides the header's governors or parameters.
- After a matcher stall or restart, orders wait for the current ledger, so a revoked key or a halted market does not trade.
- Under rules version 3, a fill ID settles at most once. Under older rules, readers report its first outcome.
- Nodes store no block that a sealed epoch's retired keys forged, with [two exceptions](../docs/guarantees.md#what-is-not-promised).
- `audit --rematch` detects a false embedded settlement block. `audit` and `export` refuse a chain that contradicts the anchor.
- One node can no longer obtain a transaction without an expiry from the SDK. Python verifies the order log's time, and keeps an anchor.
- A proposal, approval or member record with an unknown field is refused.
- `audit` and `export` verify signatures with reference libraries instead of the nodes' code, which about doubles an audit's time.
- One node can no longer hide an old transaction, a filled order, a fill's proof or a closed generation's last fills from the SDK.
  `find_transaction` links a block of retired validators to the current ones.
- A `Trader` executes a repeated revocation, key addition or deadline change again if it may have been overwritten.
- `governance propose` counts its expiry from the chain's time. Online, it and `submit` need f + 1 validators.

**Payments**

- Equal payments no longer merge, and a repeated one does not pay twice after `set-issuer`, `set-owner-key` or an upgrade.
- A repeated payment gets its outcome on a long chain, and after a change of the validators.
- `account unlock` no longer reports another unlock's receipt. Without an ack, its outcome can be unknown.
- A lock that is repeated by nonce with a duration over 60 s longer fails (in Python, with `LockDeadlineError`). A `Trader` that resends
  a lock raises the deadline.
- `account deposit --account` recognizes its repetition after a change of the owner key, and fails if it credited another account.
- The page withdraws the amount that was typed, once, and cancels the order that was clicked. Its tabs share one demo account.

**Stored data**

- A failed read deletes no block, snapshot or vote log. `EIO` in the vote log or `chain_id` fails the start; if it persists, delete
  the named path.
- Nodes prune only on recent confirmations, and every member keeps the blocks that the archives lack.
- An archive starts while its history store is down, checks all its objects in turn, and remembers damage across restarts.
- An archive finds empty history objects at its start. A node syncs the blocks that it has fetched when it starts to vote.
- After the activation of rules version 3, an older binary refuses the data directory instead of deleting its snapshots.
- A gateway or adapter refuses a damaged database, and survives a kill at its first start. A failed write exits with status 74.

**Halts and outages**

- A validator that has recovered from a lost disk votes in later epochs. Obsolete readiness reports hand over neither chain (for
  the validators, from rules version 3).
- A node that is behind changes between replay and snapshot when either stalls, and finishes on a slow link. Its peers keep up to
  two superseded snapshots for up to 15 minutes.
- A validator that missed the replacement of every node that it knows catches up. Clients find the archives on the ledger, and a
  retired archive can move. A validator without its BLS key follows the chain and warns; `has-erased-key` can be deleted.
- Withdrawals work without the matchers, and cancels and lookups without the validators, also after restarts.
- A cancel that removes an order, and the renewal of a scheduled cancel, are accepted at any allowance deficit.
- Certified fills no longer expire after large sweeps (rules version 3) or clock errors. A sealed set delivers its backlog after its
  successor is closed.
- One distant member no longer stalls a chain, and a failed log write no longer aborts a node.
- A repeated `admin create-member` creates the vote log, and under `sudo` it leaves the key and the log to the node's user. It
  refuses an address that nobody can dial.
- Under rules version 3, pruning resumes after a forced closure without a fill. Cancels execute while the matchers download a snapshot.
- The SDK also asks matchers for a balance proof. The adapter can use a gateway with `fill_retention_hours`, and ccxt.pro's user
  stream recovers from a refused subscription.
- An adapter whose start takes over 3 s serves cancels meanwhile; other calls get -1001. An SDK that lacks CPU time refuses orders, so
  that its cancels do not expire behind them.
- `proof fill` finds a recent fill while the history store is down. Floods of empty frames delay other clients less.

**Wrong answers**

- `audit` and `export` fail unless they read and verify the whole chain, and report an unreadable history store. `export statement`
  refuses a `--from` after the newest block. Exports write through a link or pipe at `--output`.
- A matcher refuses to serve books and orders once its log has not advanced for 5 s.
- A request whose key is not valid yet stays ahead of the later requests of its client or WebSocket, and delays no other key on
  another connection.
- A rotation command fails if governance has replaced its change. Repeating a `rotate-matchers` that was interrupted or timed out
  starts no second rotation within 10 minutes.
- A gateway refuses what its data cannot support, instead of answering `not_found`, a short page or a failure. Reposted bytes that
  executed get their first ack, or `outcome_unknown`. It has the new routes `/v1/time/proof` and `/v1/headers/{height}/proof`.
- The SDK and Python report no order as missing that may have executed. Their reads do not go back in time, and they follow a forced
  closure and leave a stale gateway. `market fills` skips no fill.
- The adapter derives each order's status from evidence, resolves an amend whose answer was lost, and keeps cancels in order. It
  trades a pair after a change of its tick, with trade IDs that are 2^48 higher.
- Under rules version 3, the adapter's amend cannot undo another client's. It leaves a gateway that follows force-closed matchers.
- A gateway's fill stream no longer omits `certified` messages when the block follows at once.
- The adapter's dead-man's switch and `schedule-cancel-all --renew` survive a forced closure. The adapter sends an order that can rest
  only after the matchers have confirmed its switch.
- The adapter waits for a syncing gateway, notices a silent one, repeats rate-limited reads, and accepts a trusted self-signed certificate.
- Queued proposals are checked again. Key and genesis files may start with a byte order mark.
- Three alerts cover dropped clients and the history store.

## 0.2.0

### Added

- Rules versions, which governance activates at a height. New networks start at version 2.
- [Changing the validators](../docs/validators.md) while the exchange trades (rules version 2): `governance propose
  schedule-validators`, or `admin rotate-validators` on a generated cluster. Clients follow the changes from genesis, and the
  commands keep them in `anchor-*.json`. The gateway serves them at `/v1/validators/handovers/{epoch}`.
- Changing every other key (rules version 2): `governance propose set-governors`, `set-issuer`, `freeze-issuer` and
  `set-fee-account`, and `account set-owner-key`. Also `delist-market`, `set-limits`, and `set-archives`, which lists the
  archives on the ledger.
- `bexley node --restart-with-survivors`, for a chain that stalled because more than `f` validators lost their disks.
- `bexley export withdrawals` and `bexley export statement`.
- [Allowances](../docs/limits.md) (rules version 2): an account may sustain 50 actions and 1 ledger transaction a second,
  and more if it pays fees or governance grants it. Cancelling resting orders needs no allowance.
- Amending an order by its total quantity (rules version 2), so that a reduction never trades more:
  `order amend --total-quantity-lots`, `Trader::amend_order_total` and Python's `Trader.amend_order`.
- Lookup of a transaction by digest: `bexley transaction show`, `find_transaction` and `GET /v1/transactions/{digest}`.
- Order entry over the gateway's WebSocket, and Python's `Client.open_order_stream`.
- Paging for the gateway's lists, `is_closed` on candles, and staleness and clock fields in `/v1/status`.
- In the adapter: microsecond times, a fractional `recvWindow`, the `NOTIONAL` and `MARKET_LOT_SIZE` filters, and renewal
  of the lock deadline if it has the owner key.
- `admin verify-genesis`, and `--max-supply` and `--external-decimals` for `list-asset`. Above 9 decimals, an asset needs a
  maximum supply.
- The alerts `BexleyClockStepped` and `BexleyVoteLogRolledBack`, the `job_seconds` priority `following`, and the metrics
  `batch_resends_total` and `batches_preexecuted_total`.
- The scenarios `flood`, `rotate-validators` and `upgrade`, and a `loaded` size of the fault test.
- `scripts/stress-test`, and the workload profiles `crash`, `bursty` and `mixed`.
- Issuers ([guide](../docs/issuers.md)): `GET /v1/withdrawals` and `export withdrawals` list the withdrawals that took effect, each with a proof that `proof verify` checks offline. Under rules version 2, `bexley withdrawal mark-paid` and `refund` resolve one at most once, and `account deposit --reference` records the issuer's own ID.
- Accountants: `GET /v1/accounts/{account}/statement` and `export statement` give an account's changes for a period, between opening and closing balances.
- History ([guide](../docs/history.md)): an archive moves its sealed blocks, compressed, to a directory or an S3-compatible bucket (`[history]`), and keeps serving them. An archive that is over five minutes behind starts from a snapshot, and one that lost its disk takes its blocks back from its store.
- `audit --from-height` starts from a checkpoint, as does `export statement --from`. The audit runs the ranges between stored checkpoints in parallel (`--jobs`), reads a store directly (`--history-store`), and reports `from_height`, `range_count` and `mismatched_refund_count`.
- A gateway rebuilds its index from four archives at a time, and skips the fills that `fill_retention_hours` would prune.
- Rules version 2: price bands, a minimum order value (`governance propose set-market-limits`, `set-reference-price`, `list-market --reference-price-ticks`, `cluster init --reference-price-ticks`), limits on a trading key's markets and sizes (`account add-key --limit`), maker rebates and fee tiers (`set-fee-tier`, `assign-fee-tier`). The gateway has `/markets/{market}/price-bands`, and statements have `rebate` rows.
- `bexley order schedule-cancel-all [--renew]`, the dead-man's switch.
- The adapter and the Python client fail over between several gateways, and the adapter accepts `https://`.
- The adapter has `order/amend/keepPriority`, `quoteOrderQty`, `avgPrice`, `referencePrice`, `listenKey`, fee queries, `countdownCancelAll`, and the `bookTicker`, `ticker`, `miniTicker` and `kline` streams. `clients/python/bots` connects freqtrade and Hummingbot.
- A member or an archive moves to a new address without governance: it announces a signed address record, which nodes and clients keep. New optional settings: `public_peer_address`, `public_client_address`.
- A stored anchor (`anchor-*.json`, `ClientOptions::anchor`) expires 30 days after its last use (`--max-anchor-age-days`). A client that has only `genesis.json` is unaffected.
- `scripts/scenario restart-network`, and `tests/faults/run --size governance`, which upgrades the rules and changes the validators under faults.
- The runbook uses `systemctl` and `/health`, and has tested backup and restore commands.
- Gateway: `GET /v1/members` tells which validators and matchers are down. Errors of actions and transactions carry their values in `details`.
- Web page: each demo visitor gets an account (the demo's `/v1/demo-key` is now its issuer's key, and still owns a funded account); lock, unlock and withdraw; fees, times and older fills; messages in the market's units; search and URLs for blocks, receipts, fills, accounts and transactions; receipts with amounts and deadline; the members that are down; a book that scrolls and marks your orders; rows that hold still; keyboard and phone layouts; TradingView Lightweight Charts.
- `scripts/restart-benchmark` times a matcher's restart under load. A scenario says why and when its orders got no ack.
- Owners' transactions expire after an hour (rules version 2), unless you choose their nonce. `GET /v1/rules` names the rules version.
- Python's `RequestOutcomeUnknownError` names the request's `client_order_ids`.

### Changed

- An account's requests through one client execute in the order of submission, or not at all. A cancel never passes an
  order that it would remove.
- Busy nodes serve accounts fairly, and refuse the heaviest first. A matcher absorbs bursts of 32,768 actions instead of
  4,096. Reads no longer delay trading.
- Nodes limit [calls that execute nothing](../docs/limits.md#calls-that-execute-nothing) by address. A gateway gives each
  account a share of its connections to the matchers.
- Acks arrive sooner, because a matcher executes a block while its votes travel. Validators execute batches before their
  proposal. Signature checks use AVX-512 IFMA where the processor has it.
- The Rust SDK moves accounts from slow matchers to faster ones, and ends refused orders after 100 ms in a sustained overload.
- `bench` chooses its default `--clients` by the trace's peak rate.
- `governance sign` only warns about a key that is not a governor of genesis. `governance submit` checks the approvals
  against the ledger's governors.
- A failed leader, or the silent loss of up to a third of the validators, interrupts trading for less time.
- `account deposit`, `withdraw`, `transfer`, `lock` and `unlock` are safe to repeat, and a resubmitted transaction returns
  its first outcome.
- Governance proposals expire after a week (`--valid-hours`, `--no-expiry`).
- Validators refuse a blank or unprintable withdrawal destination, a withdrawal or transfer of 0, a lock deadline over 20
  years ahead, and a second market of the same two assets unless the first is halted.
- From rules version 2, a failed transaction records an error code instead of text, and the search of a `fok` or
  `post_only` order is limited (`ScanLimitExceeded`). A request that was accepted before settlement fell behind is acked
  with `settlement_backlog` for each action; send those in a new request.
- Times on the ledger clock have their own names: `LedgerTime` in Python, and `lock_deadline_ledger_us` and
  `deadline_ledger_us` in JSON. `lock_deadline_us` and `deadline_us` remain, deprecated.
- `order amend --quantity-lots` is now called `--remaining-quantity-lots`. The old name still works.
- A gateway refuses unknown query parameters, checks signatures before it relays, and does not relay seals.
- The adapter gives another client's order an `orderId` below 2^53. Lookups by the native ID still work.
- `cluster init --trace` sets the market limits and allowances that the trace needs.
- The Python package uses `py-arkworks-bls12381` instead of `py-ecc`.
- Rules version 2 bounds what one block removes. A large `cancel_all` takes effect at once, but its orders leave the book's depth, and streams
  report them, over the following blocks. One order's sweep ends after 262,144 fills, or 32,768 cancelled or expired orders, in a block.
- Accounts above their allowance are paced: 30,000 units a second on one matcher, and less on each while several serve them.
- `scripts/scenario flood --pin-nodes` and `scripts/pin-cluster` measure on one machine with separate cores.
- The matching engine takes about 30% less CPU time per `fill-heavy` action, and about 20% less for `quote-heavy` and `crash`. Results and snapshots are unchanged.
- Ed25519 batch checks take 15 to 30% less time, with AVX-512 IFMA or AVX2.
- Matchers send each other request batches in a form that is about 29% shorter. Stored blocks are unchanged.
- The SDK moves an account to another matcher only while that matcher's newest ack is faster, so a burst spreads over all matchers.
- A matcher or gateway maps at most 640 MiB ahead of its growth, instead of 1 GiB.
- A restarted matcher votes sooner: it loads and replays both chains at once, and under load it stores up to three more order log snapshots a minute (not with a `snapshot_stride`). That takes disk space for two more snapshots.
- A validator syncs its vote while it executes the block, and checks a vote certificate about a fifth faster on processors with AVX-512 IFMA.
- Validators that are rarely among the first to vote are passed over as leaders, and one that is short of CPU applies blocks without voting until it has caught up.
- Under rules version 2, a receipt batch closes at 48 KiB instead of 256 KiB, which spreads a burst over more relays.
- `scripts/density-benchmark` runs the benchmark with eight validators on each pair of cores.
- The adapter needs a third of the processor time for a burst of orders.
- A gateway refuses a candle time in seconds or milliseconds. Validators refuse a withdrawal destination with an invisible character.

### Fixed

- **Security:** genesis proofs of possession were not checked, so one validator could forge finality.
- **Security:** one lying node could falsify a transaction's outcome, an owner key, a nonce or an order lookup, make a
  settled fill look void, or supply an old balance proof.
- **Security:** the trading page could put a secret key in the URL.
- A node with a rolled-back disk could sign a second block for a view after a peer had shown it a lost vote.
- A node with fewer `archives` than `required_archive_count` pruned blocks too early.
- A matcher that restarted under load could stay behind until the load ended.
- Faulty members could stall a chain by showing an old notarization to only one correct member.
- An order log archive that stopped between a forced closure and the next set's start could stay in the closed generation.
- A jump of the system clock stalled trading for the size of the jump, and view timeouts stayed long after a slow period.
- A rejected retry hid the executed order with the same client order ID (in the matchers' own lookup, from rules version 2).
- Gateways, the adapter and the page presented stale data as current. They now refuse or mark it. Ended candles no longer
  change, and a streamed book equals the REST one.
- The page refilled a cleared price, counted a double click twice, switched to the demo account on a reload, and reported a
  lost reply as a failure.
- The adapter checked `recvWindow` only on arrival, reported a fill before its proceeds could be spent, ignored a mismatch
  of `orderId` and `origClientOrderId`, and reported `canTrade` while the account could not trade.
- Many sessions of one address that sent malformed frames could keep a node from answering others.
- In a sustained overload the Rust SDK could stop reading answers, and a matcher's window could stay large, so that cancels took seconds or failed.
- The adapter's `maxNumOrders` follows `set-limits`, and `DELETE openOrders` reports the right orders while others are being placed. Concurrent `cancelReplace` calls no longer take one round trip each.
- Trading resumes when matchers restart right after a forced closure. Each now stores the new books' first state before it votes.
- An old matcher set signs its seal only once its disks hold the last block, so either set can deliver the backlog after a power loss.
- A final order log block can no longer be lost after a power loss on every matcher just after a validator change.
- A node that restarts exactly at its snapshot offers that snapshot to its peers.
- After the loss of many validators, a live next leader is no longer mistaken for an absent one, which could stop settlement for 1.6 s.
- The SDK and the commands could read a book or an order from a matcher that was cut off, and could report an order as missing before the
  log had passed its request's expiry. `ledger` and `account show` mark a stale ledger (`is_stale`).
- Two equal payments that were signed at once could execute as one, while both reported success.
- **Security:** a false gateway could make the Python client lock funds for years, or pass off an earlier payment's proof as a new one's.
- Repeating `Trader::lock_funds` after `WaitTimeout` locked twice.
- Python refuses a Unix time in nanoseconds, with which a scheduled cancel-all never fired.
- Trading continues in the SDK, the commands and Python after both committees' clocks were ahead, and for a client whose clock is behind (`get_log_time`).
