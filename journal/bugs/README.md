# Bug reports

| Entry | Bug |
|---|---|
| [account-read-omits-new-asset](account-read-omits-new-asset.md) | An account read omitted a new asset |
| [adapter-accepts-client-certificate](adapter-accepts-client-certificate.md) | The adapter accepted a client's certificate from a gateway |
| [adapter-amend-restores-price](adapter-amend-restores-price.md) | An adapter's amend could undo another client's amend |
| [adapter-cancel-overtakes-order](adapter-cancel-overtakes-order.md) | The adapter's cancel overtook an earlier order |
| [adapter-denies-order-of-listed-trade](adapter-denies-order-of-listed-trade.md) | The adapter denied the order of a trade that it listed |
| [adapter-exits-while-gateway-restarts](adapter-exits-while-gateway-restarts.md) | The adapter exited if its only gateway restarted during its start |
| [adapter-fuzz-target-fails-on-closed-stream](adapter-fuzz-target-fails-on-closed-stream.md) | The adapter's fuzz target failed on a stream that was closed by design |
| [adapter-interrupted-recovery-loses-switch](adapter-interrupted-recovery-loses-switch.md) | An interrupted recovery left orders without their switch |
| [adapter-keeps-gateway-that-starts-pruning](adapter-keeps-gateway-that-starts-pruning.md) | The adapter kept a gateway that began to delete fills |
| [adapter-klines-fail-on-pruned-gateway](adapter-klines-fail-on-pruned-gateway.md) | Every klines call failed on a gateway that had deleted fills |
| [adapter-known-issues](adapter-known-issues.md) | Three known limits of the adapter |
| [adapter-loses-orders-at-reconnection](adapter-loses-orders-at-reconnection.md) | The adapter omitted orders that closed while it reconnected |
| [adapter-never-recovers-from-full-disk](adapter-never-recovers-from-full-disk.md) | After a full disk, the adapter neither exited nor recovered |
| [adapter-overload-refuses-cancels](adapter-overload-refuses-cancels.md) | An overloaded adapter refused cancels, and its clients' reads had no bound |
| [adapter-rate-limits-itself](adapter-rate-limits-itself.md) | The adapter exceeded its gateway's read limit, and then refused orders |
| [adapter-refuses-pruned-gateway](adapter-refuses-pruned-gateway.md) | The adapter refused every gateway that had deleted a fill |
| [adapter-refuses-self-signed-certificate](adapter-refuses-self-signed-certificate.md) | The adapter refused a trusted self-signed certificate |
| [adapter-reports-unexecuted-order-as-new](adapter-reports-unexecuted-order-as-new.md) | An order that never executed read `NEW` after a forced rotation |
| [adapter-reselects-closed-generation-gateway](adapter-reselects-closed-generation-gateway.md) | The adapter never moved to a healthy gateway that had deleted fills |
| [adapter-retries-dead-pooled-connections](adapter-retries-dead-pooled-connections.md) | The adapter spent 8 s on each dead pooled connection |
| [adapter-sizes-market-order-from-one-book](adapter-sizes-market-order-from-one-book.md) | One matcher could enlarge the adapter's `MARKET` order |
| [adapter-start-fails-on-stale-first-gateway](adapter-start-fails-on-stale-first-gateway.md) | The adapter exited if its first gateway was stale or syncing |
| [adapter-trusts-one-ledger](adapter-trusts-one-ledger.md) | The adapter trusted one node's ledger |
| [alerts-omit-drops-and-history-store](alerts-omit-drops-and-history-store.md) | No alert covered dropped clients or the history store |
| [altered-genesis-snapshot-accepted](altered-genesis-snapshot-accepted.md) | An altered genesis snapshot was accepted |
| [amend-ack-overwrites-later-quantity](amend-ack-overwrites-later-quantity.md) | An amend's ack overwrote another client's later amend |
| [amend-exceeds-key-limit](amend-exceeds-key-limit.md) | An amend passed a trading key's size limit |
| [amend-retry-refused-forever](amend-retry-refused-forever.md) | An amend without an answer was never resolved |
| [amend-total-zero-does-not-cancel](amend-total-zero-does-not-cancel.md) | An amend to a total of 0 left the order filling |
| [archive-refill-check-misses-oldest-blocks](archive-refill-check-misses-oldest-blocks.md) | The runbooks' check of a refilled archive could miss its oldest blocks |
| [archive-refill-test-is-wrong](archive-refill-test-is-wrong.md) | The runbooks' test for a complete archive was wrong |
| [archive-stop-fails-audit-after-closure](archive-stop-fails-audit-after-closure.md) | An archive that stopped during an audit failed it |
| [auction-elapses-while-orders-are-refused](auction-elapses-while-orders-are-refused.md) | An auction's time ran while every order was refused |
| [auction-rejection-blocks-previous-release-client](auction-rejection-blocks-previous-release-client.md) | One rejection in an auction cost a 0.3.3 client all its acks |
| [audit-blames-checkpoint-after-missing-block](audit-blames-checkpoint-after-missing-block.md) | An audit that lacked a block also reported a wrong checkpoint |
| [audit-fails-on-restarting-archive](audit-fails-on-restarting-archive.md) | The audit reported a hole in an intact archive |
| [audit-fails-on-stale-catalog](audit-fails-on-stale-catalog.md) | The audit reported a block that the archive held |
| [audit-ignores-anchor](audit-ignores-anchor.md) | Audit and exports accepted a chain that retired keys extended |
| [audit-of-stopped-disks-needs-anchor](audit-of-stopped-disks-needs-anchor.md) | An audit of stopped disks failed after a validator rotation |
| [audit-passes-unreadable-store](audit-passes-unreadable-store.md) | The audit passed an archive that it could not read |
| [audit-shares-signature-code](audit-shares-signature-code.md) | The audit verified signatures with the nodes' own code |
| [backward-page-skips-on-lagging-gateway](backward-page-skips-on-lagging-gateway.md) | Backward pages skipped items after a failover |
| [balance-proof-waits-for-checkpoint-holder](balance-proof-waits-for-checkpoint-holder.md) | Balance proofs waited for the validators that stored the checkpoint |
| [batch-burst-ends-order-stream](batch-burst-ends-order-stream.md) | A burst of large requests deadlocked Python's order stream |
| [busy-stream-lookups-expire-resends](busy-stream-lookups-expire-resends.md) | Python's order stream detected a hung gateway too late, or never |
| [byte-order-mark-refused](byte-order-mark-refused.md) | A key or genesis file with a byte order mark was refused |
| [cancel-after-renaming-amend-is-unknown](cancel-after-renaming-amend-is-unknown.md) | Calls behind an unanswered amend did not see its new name |
| [cancel-all-command-spares-order-after-stale-time](cancel-all-command-spares-order-after-stale-time.md) | `order cancel-all` succeeded and left an acked order |
| [cancel-all-expires-behind-refused-order](cancel-all-expires-behind-refused-order.md) | In a settlement stall, one hung matcher blocked an account's cancels |
| [cancel-all-needs-validators](cancel-all-needs-validators.md) | A cancel needed the validators |
| [cancel-between-auction-price-and-fills](cancel-between-auction-price-and-fills.md) | An account could cancel after it had seen an auction's price |
| [cancel-blocked-without-validators](cancel-blocked-without-validators.md) | Matchers that restarted without validators answered no read |
| [cancel-needs-validators-after-rotation](cancel-needs-validators-after-rotation.md) | After a rotation, a new client could not cancel without validators |
| [cancel-refused-for-allowance](cancel-refused-for-allowance.md) | Admission refused requests that protect an account |
| [candles-empty-for-nanosecond-times](candles-empty-for-nanosecond-times.md) | A query of candles in nanoseconds was empty |
| [catching-up-gateway-denies-final-items](catching-up-gateway-denies-final-items.md) | A gateway that was catching up denied final items |
| [ccxt-user-stream-hangs-after-refusal](ccxt-user-stream-hangs-after-refusal.md) | ccxt's user stream hung after a refused subscription |
| [certified-fill-absent-after-gateway-restart](certified-fill-absent-after-gateway-restart.md) | A restarted gateway denied a certified fill |
| [check-disks-takes-stale-archive-as-current](check-disks-takes-stale-archive-as-current.md) | `check-disks` took a cut-off archive's height as the chain's end |
| [check-disks-trusts-cached-blocks](check-disks-trusts-cached-blocks.md) | `check-disks` trusted the cache of an archive that had lost its history store |
| [check-disks-trusts-lost-history-store](check-disks-trusts-lost-history-store.md) | `check-disks` called the only copy of final blocks dispensable |
| [checkpoint-stalls-settlement-without-a-region](checkpoint-stalls-settlement-without-a-region.md) | A checkpoint stalled settlement while a region was down |
| [chunked-order-weighs-161](chunked-order-weighs-161.md) | A chunked order had the weight of 161 |
| [closed-generation-denies-adapter-order](closed-generation-denies-adapter-order.md) | The adapter denied an order that rested in a new generation |
| [closed-klines-omit-fills-when-chain-is-ahead](closed-klines-omit-fills-when-chain-is-ahead.md) | Closed klines omitted fills while the chains were ahead of the gateway's clock |
| [closed-orders-awaiting-removal](closed-orders-awaiting-removal.md) | Orders that awaited removal changed their status, and moved the reference price |
| [closed-orders-hide-best-price](closed-orders-hide-best-price.md) | Closed orders hid the best price |
| [closed-orders-keep-funds-and-ids](closed-orders-keep-funds-and-ids.md) | Orders that a halt, an expiry or a switch had closed kept their funds |
| [closed-orders-start-breaker-window](closed-orders-start-breaker-window.md) | A breaker's window depended on whether a market stored an order |
| [closure-after-power-loss-loses-order-log](closure-after-power-loss-loses-order-log.md) | A forced closure after a power loss lost final order log blocks |
| [closure-cancel-table-is-first-come](closure-cancel-table-is-first-come.md) | Early accounts could deny `SetCancelAfterClosure` to the others |
| [closure-discards-scheduled-cancel](closure-discards-scheduled-cancel.md) | A forced closure discarded a scheduled cancel by default |
| [closure-ends-key-suspension](closure-ends-key-suspension.md) | A forced closure ended a key's suspension |
| [closure-erases-settled-lots](closure-erases-settled-lots.md) | A forced closure rewrote a settled order as unfilled |
| [closure-runbook-passes-early](closure-runbook-passes-early.md) | The runbook of a forced closure released a matcher that held unarchived blocks |
| [closure-timeout-replaced-by-any-key](closure-timeout-replaced-by-any-key.md) | Any trading key removed the timeout of `SetCancelAfterClosure` |
| [command-order-gets-past-order-id](command-order-gets-past-order-id.md) | Another client's new order could get an `orderId` in the past |
| [commands-trust-one-ledger](commands-trust-one-ledger.md) | One node could mislead `market` and `admin` commands |
| [compact-batch-is-not-canonical](compact-batch-is-not-canonical.md) | A compact request batch had several encodings |
| [compromised-quorum-scenario-loses-its-lease](compromised-quorum-scenario-loses-its-lease.md) | `bad-receipts` cannot pass at full size under the lease |
| [concurrent-payments-fail-under-automatic-lock](concurrent-payments-fail-under-automatic-lock.md) | Small payments made a funded large one fail under an automatic lock |
| [concurrent-quote-buys-expire](concurrent-quote-buys-expire.md) | Concurrent buys by `quoteOrderQty` expired |
| [countdown-calls-starve-adapter-switch](countdown-calls-starve-adapter-switch.md) | Overlapping countdown calls let the adapter's own switch fire |
| [countdown-ends-early-after-restart](countdown-ends-early-after-restart.md) | After a restart, a short countdown cancelled at half its time |
| [countdown-ignores-recovered-stops](countdown-ignores-recovered-stops.md) | After a lost directory, countdowns ignored the adapter's stops |
| [countdown-lost-in-forced-rotation](countdown-lost-in-forced-rotation.md) | A countdown never fired after a forced rotation |
| [countdown-spares-quotes-of-earlier-key](countdown-spares-quotes-of-earlier-key.md) | A countdown spared the quotes of the adapter's earlier key |
| [countdown-spares-stops-and-lists](countdown-spares-stops-and-lists.md) | The adapter's countdown spared stops and lists |
| [create-member-retry-lacks-vote-log](create-member-retry-lacks-vote-log.md) | A repeated `create-member` left no vote log |
| [credited-deposit-reported-as-key-conflict](credited-deposit-reported-as-key-conflict.md) | Python and TypeScript reported a credited deposit as a conflict |
| [damaged-adapter-journal-drops-orders](damaged-adapter-journal-drops-orders.md) | A damaged sector made the adapter forget later orders |
| [damaged-frame-hides-other-copy](damaged-frame-hides-other-copy.md) | One damaged frame disqualified a whole copy in a history store |
| [damaged-gateway-journal-loses-history](damaged-gateway-journal-loses-history.md) | A damaged journal silently removed history |
| [damaged-order-history-page](damaged-order-history-page.md) | A damaged page of the order history failed reads for good |
| [damaged-snapshot-discards-unarchived-blocks](damaged-snapshot-discards-unarchived-blocks.md) | A node that lost its snapshot discarded unarchived blocks |
| [deep-sweep-skips-stops](deep-sweep-skips-stops.md) | A sweep of over 1,024 levels did not fire the deeper stops |
| [deferred-block-stops-relisting](deferred-block-stops-relisting.md) | A deferred block kept a matcher from reading its segment again |
| [deposit-ignores-account-when-owner-is-set](deposit-ignores-account-when-owner-is-set.md) | `account deposit` ignored `--account` beside `--owner` |
| [deposit-races-owner-key-change](deposit-races-owner-key-change.md) | A deposit that credited another account reported success |
| [deposit-repeat-after-issuer-rotation-credits-twice](deposit-repeat-after-issuer-rotation-credits-twice.md) | A deposit that was repeated after an issuer key change was credited twice |
| [deposit-sequence-repeat-fails-after-owner-key-change](deposit-sequence-repeat-fails-after-owner-key-change.md) | A repeated deposit counted as another after an owner key change |
| [directory-ignores-set-archives](directory-ignores-set-archives.md) | `--directory` read only the retired archives |
| [distant-finalization-halts-chain](distant-finalization-halts-chain.md) | A chain halted after every member had started over 512 blocks behind |
| [distant-pulls-ask-one-peer](distant-pulls-ask-one-peer.md) | Half of a batch group pulls only from one distant peer |
| [down-joiners-starve-name-lookups](down-joiners-starve-name-lookups.md) | Names that did not resolve delayed the dials of every other peer |
| [dropped-finalization](dropped-finalization.md) | A validator dropped a finalization while it checked another |
| [duplicate-json-field-accepted](duplicate-json-field-accepted.md) | A signed file could hold one field twice |
| [duplicate-market-by-queued-proposals](duplicate-market-by-queued-proposals.md) | Queued proposals listed a duplicate market |
| [edited-files-get-unclear-errors](edited-files-get-unclear-errors.md) | Three edited files got no error, or an unclear one |
| [edited-member-address-accepted](edited-member-address-accepted.md) | Genesis and proposals accepted an invalid member address |
| [empty-batches-bypass-share](empty-batches-bypass-share.md) | Empty request batches did not count toward a matcher's share |
| [empty-first-batch-delays-orders](empty-first-batch-delays-orders.md) | The empty first batch of a late set counts as a backlog |
| [empty-frames-delay-other-clients](empty-frames-delay-other-clients.md) | Empty frames on many connections delayed other clients |
| [empty-gateway-dials-genesis-addresses](empty-gateway-dials-genesis-addresses.md) | A gateway with an empty data directory dialed only the addresses of genesis |
| [empty-history-objects](empty-history-objects.md) | Empty history objects stayed unnoticed, and hid their replacements |
| [equal-deposits-merge](equal-deposits-merge.md) | Two equal deposits were credited once |
| [equal-deposits-with-one-sequence-credit-once](equal-deposits-with-one-sequence-credit-once.md) | Two successful deposits with one sequence credited once |
| [equal-payments-merge-under-rules-1](equal-payments-merge-under-rules-1.md) | Equal payments of two clients merge under rules version 1 |
| [executed-v1-withdrawal-reported-failed](executed-v1-withdrawal-reported-failed.md) | A repeated command could fail for an argument with which it had executed |
| [expiring-key-blocks-owner-cancels](expiring-key-blocks-owner-cancels.md) | A trading key that became invalid in a failover blocked the owner's cancels |
| [expiry-splits-auction-price](expiry-splits-auction-price.md) | An order that expired during a long uncross split the auction's price |
| [export-accepts-unlisted-asset](export-accepts-unlisted-asset.md) | `export withdrawals` accepted an unlisted asset |
| [export-actions-skips-generation](export-actions-skips-generation.md) | `export actions` omitted a closed generation |
| [export-ends-at-stale-archive](export-ends-at-stale-archive.md) | Audit and exports ended at a stale archive |
| [export-fails-beside-many-silent-nodes](export-fails-beside-many-silent-nodes.md) | An export failed on a healthy chain if hundreds of listed nodes were silent |
| [export-fails-while-archive-syncs](export-fails-while-archive-syncs.md) | An export failed while the archive waited for a quorum |
| [export-omits-last-block-after-power-loss](export-omits-last-block-after-power-loss.md) | An export of stopped disks omitted a final withdrawal after a power loss |
| [export-replaces-link-or-device](export-replaces-link-or-device.md) | An export replaced a link or a pipe |
| [export-to-stdout-appends-summary](export-to-stdout-appends-summary.md) | An export to stdout ended with its summary |
| [export-to-stdout-replaces-redirected-file](export-to-stdout-replaces-redirected-file.md) | An export to stdout discarded the file's earlier rows |
| [exports-succeed-on-stale-archive](exports-succeed-on-stale-archive.md) | Exports and the audit succeeded on a cut-off archive's part of the chain |
| [failed-export-empties-earlier-proof](failed-export-empties-earlier-proof.md) | An interrupted export emptied a proof of an earlier export |
| [failed-rotation-repeats-after-output-error](failed-rotation-repeats-after-output-error.md) | A rotation that could not print its report was repeated |
| [failed-sync-damages-block-log](failed-sync-damages-block-log.md) | A restart after a failed sync sealed blocks that were not on the disk |
| [failed-sync-damages-gateway-index](failed-sync-damages-gateway-index.md) | A gateway refused its index after a failed sync |
| [failed-write-at-start-exits-1](failed-write-at-start-exits-1.md) | A failed write at startup exited with status 1 |
| [failure-counters-absent](failure-counters-absent.md) | Three counters of failures were absent until their first event |
| [false-publisher-delays-follower](false-publisher-delays-follower.md) | A follower kept a publisher whose announcements were all invalid |
| [fast-clock-gateway-refuses-reads](fast-clock-gateway-refuses-reads.md) | A gateway whose clock was fast refused books and orders |
| [fast-gateway-clock-reorders-cancel](fast-gateway-clock-reorders-cancel.md) | A fast local clock let a cancel pass its order |
| [fatal-storage-message-is-split](fatal-storage-message-is-split.md) | Another thread's output split the message of a fatal storage error |
| [fill-burst-collapses-settlement](fill-burst-collapses-settlement.md) | A burst of fills on a limited link collapsed settlement across regions |
| [fill-commands-hang-without-stores](fill-commands-hang-without-stores.md) | Fill commands hung while every history store was down |
| [fill-dated-after-matcher-stall](fill-dated-after-matcher-stall.md) | A fill before a matcher stall got the time of the stall's end |
| [fill-proof-needs-old-blocks](fill-proof-needs-old-blocks.md) | The proof of a new fill needed the history store |
| [filled-order-reported-expired](filled-order-reported-expired.md) | The adapter reported a filled order as `EXPIRED` |
| [fills-expire-early-when-settlement-time-is-ahead](fills-expire-early-when-settlement-time-is-ahead.md) | Fills expired at once while settlement time was ahead |
| [find-transaction-drops-next-payment](find-transaction-drops-next-payment.md) | A payment after `find_transaction` moved nothing |
| [first-statement-answers-syncing](first-statement-answers-syncing.md) | A busy account's first statement answered `syncing` |
| [fixed-session-cannot-cancel-after-clock-correction](fixed-session-cannot-cancel-after-clock-correction.md) | A fixed session could not cancel its order after a clock correction |
| [follower-congests-its-link](follower-congests-its-link.md) | A follower kept its own slow link congested |
| [foreign-file-fails-directory-store-listing](foreign-file-fails-directory-store-listing.md) | One foreign name failed every listing of a history store |
| [foreign-key-order-blocks-owner-cancel](foreign-key-order-blocks-owner-cancel.md) | An order with a foreign key made the owner's cancel expire |
| [forged-blocks-of-sealed-epochs](forged-blocks-of-sealed-epochs.md) | Nodes stored blocks that a sealed epoch's keys had forged |
| [forged-proposed-block-outlives-catch-up](forged-proposed-block-outlives-catch-up.md) | A matcher kept a forged settlement block after it had the true one |
| [forged-row-copy-delays-blocks](forged-row-copy-delays-blocks.md) | One forging matcher delays every block |
| [full-block-ends-preexecution](full-block-ends-preexecution.md) | The block after a full one was not pre-executed |
| [full-disk-leaves-empty-key-file](full-disk-leaves-empty-key-file.md) | A full disk left empty files that blocked a repetition |
| [full-disk-makes-later-deposits-pay-nothing](full-disk-makes-later-deposits-pay-nothing.md) | On a full disk, later daily deposits succeeded and paid nothing |
| [full-websocket-stops-reading](full-websocket-stops-reading.md) | A WebSocket with 4,096 unanswered requests stopped reading |
| [funded-payment-refused-after-64-failures](funded-payment-refused-after-64-failures.md) | A funded payment was refused after 64 failures of its key |
| [future-batch-time-freezes-candles](future-batch-time-freezes-candles.md) | A batch with a future time stopped the candles |
| [future-generation-timeout-reorders-requests](future-generation-timeout-reorders-requests.md) | A request of a future generation could execute after later ones |
| [future-nonces-load-gateway](future-nonces-load-gateway.md) | A gateway relayed any number of commands with future nonces |
| [fuzz-target-ends-silently](fuzz-target-ends-silently.md) | A fuzz target ended without a message |
| [gateway-call-deadline](gateway-call-deadline.md) | Gateway calls ended up to 11 s after their expiry |
| [gateway-full-index-disk-exits-1](gateway-full-index-disk-exits-1.md) | A full disk was reported as a damaged index |
| [gateway-health-ok-while-syncing](gateway-health-ok-while-syncing.md) | A rebuilding gateway reported itself healthy |
| [gateway-memory-grows-for-hours](gateway-memory-grows-for-hours.md) | A gateway's memory kept growing under a light load |
| [gateway-reads-unweighted-frames](gateway-reads-unweighted-frames.md) | A gateway read some WebSocket frames without any limit |
| [gateway-rollback-skips-reindexing](gateway-rollback-skips-reindexing.md) | A gateway skipped the reindexing after a rollback |
| [gateway-stays-on-slow-publisher](gateway-stays-on-slow-publisher.md) | A gateway stayed subscribed to one slow matcher |
| [gateway-tests-stall](gateway-tests-stall.md) | A fill stream lost `certified` messages, which hung a test |
| [genesis-snapshot-hides-governors](genesis-snapshot-hides-governors.md) | The assembler of a genesis could hide governors in its snapshot |
| [halt-and-reopen-in-one-block](halt-and-reopen-in-one-block.md) | A short halt cancelled no order, or all of them in one block |
| [halted-orders-block-new-orders](halted-orders-block-new-orders.md) | Orders that a halt had cancelled counted against an account's limit |
| [handover-stops-cancels-without-validators](handover-stops-cancels-without-validators.md) | A handover that started during a validator outage stopped all cancels |
| [height-cursor-fails-on-old-gateway](height-cursor-fails-on-old-gateway.md) | A fill subscription did not fail over to a gateway of release 0.4.0 |
| [history-store-checks](history-store-checks.md) | The checks of the history store had gaps |
| [http-connections-exhaust-descriptors](http-connections-exhaust-descriptors.md) | HTTP connections made a gateway exit |
| [hummingbot-abandons-order-with-unknown-outcome](hummingbot-abandons-order-with-unknown-outcome.md) | Hummingbot forgot an order with an unknown outcome, and kept a stale book |
| [hung-disk-raises-no-alert](hung-disk-raises-no-alert.md) | A hung disk raised no alert |
| [hung-store-blocks-start](hung-store-blocks-start.md) | A history directory that did not answer blocked the start |
| [idempotency-key-issuer-rotation](idempotency-key-issuer-rotation.md) | A repeated deposit credited twice after a key change |
| [idempotency-key-with-carriage-return-pays-twice](idempotency-key-with-carriage-return-pays-twice.md) | An idempotency key with a carriage return paid twice |
| [idle-generation-pauses-pruning](idle-generation-pauses-pruning.md) | Pruning paused after a forced closure until the first fill |
| [idle-leader-misses-distant-timeout](idle-leader-misses-distant-timeout.md) | An idle leader's proposal missed a distant voter's timeout |
| [impossible-validator-change-uses-nonce](impossible-validator-change-uses-nonce.md) | An impossible change of the validators used its nonce |
| [invalid-key-request-executes-late](invalid-key-request-executes-late.md) | A request with a key that was not valid yet could execute after a later one |
| [invisible-reference-stays-outcome-unknown](invisible-reference-stays-outcome-unknown.md) | A reference with an invisible character left a payment unknown for good |
| [invisible-withdrawal-destination](invisible-withdrawal-destination.md) | A withdrawal destination could hold invisible characters |
| [joining-validator-knows-no-peer](joining-validator-knows-no-peer.md) | A joining validator that knew no running node never joined |
| [joining-validator-skips-unarchived-blocks](joining-validator-skips-unarchived-blocks.md) | Replacing members during an archive outage lost final blocks |
| [json-output-rounds-order-ids](json-output-rounds-order-ids.md) | jq and JavaScript rounded the order IDs of `--json` |
| [key-stays-unknown-after-last-minute-retry](key-stays-unknown-after-last-minute-retry.md) | A repetition in a failure's last minute left its key unknown for a day |
| [keyless-payment-after-lookup-pays-nothing](keyless-payment-after-lookup-pays-nothing.md) | An equal keyless payment after a lookup succeeded and paid nothing |
| [keyless-payment-after-other-clients-lookup](keyless-payment-after-other-clients-lookup.md) | An equal keyless payment paid nothing after another client's lookup (partly open) |
| [keyless-retry-pays-twice-after-lookup](keyless-retry-pays-twice-after-lookup.md) | A keyless retry paid twice after a lookup |
| [kill-at-first-start-blocks-restart](kill-at-first-start-blocks-restart.md) | A kill during the creation of a database blocked every start |
| [klines-reset-after-gateway-restart](klines-reset-after-gateway-restart.md) | A restart reopened every candle |
| [lagging-fill-page-closes-adapter-order](lagging-fill-page-closes-adapter-order.md) | A lagging gateway's fill page closed an adapter's order early |
| [lagging-gateway-blocks-adapter-without-validators](lagging-gateway-blocks-adapter-without-validators.md) | Without validators, a lagging gateway kept a restarted adapter from taking cancels |
| [lagging-gateway-refuses-executed-request](lagging-gateway-refuses-executed-request.md) | A lagging gateway refused a request that had executed |
| [large-auction-clears-at-two-prices](large-auction-clears-at-two-prices.md) | A large auction cleared at two prices |
| [large-auction-skips-stops](large-auction-skips-stops.md) | An uncross that spanned blocks did not fire the stops that its fills reached |
| [large-halt-loses-order-history](large-halt-loses-order-history.md) | A large halt removed other markets' orders from the order history |
| [large-snapshot-loops-relay-link](large-snapshot-loops-relay-link.md) | A large snapshot made a relay reconnect in a loop |
| [large-stops-hide-small-ones](large-stops-hide-small-ones.md) | Sixteen large stops kept a small one from firing |
| [last-ack-blocks-withdrawal-without-matchers](last-ack-blocks-withdrawal-without-matchers.md) | Python's last ack blocked a withdrawal |
| [late-cancel-all-cancels-newer-orders](late-cancel-all-cancels-newer-orders.md) | A late cancel-all cancelled newer orders beyond its search limit |
| [late-order-update-loses-native-fills](late-order-update-loses-native-fills.md) | A late order update lost another client's fill |
| [late-probe-answers-throttle-settlement](late-probe-answers-throttle-settlement.md) | Relays that answer probes late throttle settlement |
| [late-response-raises-timeouts](late-response-raises-timeouts.md) | One late response raised the timeouts of a catch-up |
| [late-retry-hides-refusal](late-retry-hides-refusal.md) | A retry just before the deadline turned a refusal into an unknown outcome |
| [late-scan-holds-captured-state](late-scan-holds-captured-state.md) | A starved checkpoint scan kept its captured state |
| [late-snapshot-never-prunes](late-snapshot-never-prunes.md) | A validator with slow scans never pruned its blocks |
| [lease-is-the-only-brake](lease-is-the-only-brake.md) | Only the lease slowed orders for a slow settlement chain |
| [list-cancel-is-refused-at-start-without-gateway](list-cancel-is-refused-at-start-without-gateway.md) | A restarted adapter without a gateway refused `DELETE orderList` |
| [lock-nonce-repeat-locks-twice](lock-nonce-repeat-locks-twice.md) | A lock that was repeated by its nonce locked twice |
| [lock-renewal-lowers-owners-deadline](lock-renewal-lowers-owners-deadline.md) | The adapter's renewal lowered the owner's new lock deadline |
| [lock-renewal-overrides-exit-in-tier-partition](lock-renewal-overrides-exit-in-tier-partition.md) | The adapter renewed the lock while the matchers were cut off from the validators |
| [lock-with-other-duration-reported-executed](lock-with-other-duration-reported-executed.md) | A lock with another duration was reported as applied |
| [log-write-failure-aborts-node](log-write-failure-aborts-node.md) | A failed log write aborted the node |
| [long-audit-fails-on-pruned-last-block](long-audit-fails-on-pruned-last-block.md) | A long audit reported a block as missing that every archive held |
| [long-running-command-keeps-no-anchor](long-running-command-keeps-no-anchor.md) | A long-running command stored no anchor |
| [lookup-denies-settled-order-after-forced-rotation](lookup-denies-settled-order-after-forced-rotation.md) | Python denied a settled order after a forced closure |
| [lookup-forgets-fills-after-repeated-ioc](lookup-forgets-fills-after-repeated-ioc.md) | A repeated `ioc` hid a filled order |
| [lookup-hides-filled-order-after-retry](lookup-hides-filled-order-after-retry.md) | A lookup reported no order for one that had filled |
| [lookup-ignores-unanswered-amend](lookup-ignores-unanswered-amend.md) | Python's lookup did not wait for an unanswered amend |
| [lookup-ignores-unanswered-cancel-all](lookup-ignores-unanswered-cancel-all.md) | A lookup did not wait for an unanswered cancel-all |
| [lookup-on-cut-off-gateway-denies-executed-request](lookup-on-cut-off-gateway-denies-executed-request.md) | A gateway that was just cut off denied an executed request |
| [lookup-returns-earlier-order-with-reused-id](lookup-returns-earlier-order-with-reused-id.md) | After an unknown outcome, a lookup returned an earlier order with the same ID |
| [lookup-trusts-retired-block](lookup-trusts-retired-block.md) | A lookup by digest trusted a block of retired validators |
| [lost-directory-forgets-order-list](lost-directory-forgets-order-list.md) | After the loss of its directory, the adapter denied a live order list |
| [lost-disk-raises-rollback-alert](lost-disk-raises-rollback-alert.md) | The lost-disk runbook raised a permanent critical alert |
| [lost-history-store-reports-refilled](lost-history-store-reports-refilled.md) | An archive that had lost its history store looked complete |
| [lost-sealed-block-stops-refill](lost-sealed-block-stops-refill.md) | One lost sealed block kept an archive from fetching any earlier epoch |
| [low-disk-uses-up-auction](low-disk-uses-up-auction.md) | An auction ran and ended while low disk space refused every order |
| [lower-snapshot-trips-assertion](lower-snapshot-trips-assertion.md) | A read before the installation of a lower snapshot could abort a node |
| [lying-matcher-withholds-fill-proof](lying-matcher-withholds-fill-proof.md) | One matcher could withhold the proof of a market's newest fill |
| [lying-validator-denies-filled-order](lying-validator-denies-filled-order.md) | One validator could deny a filled order after a forced closure |
| [lying-validator-hides-final-transaction](lying-validator-hides-final-transaction.md) | One validator could hide a final transaction |
| [malformed-request-exhausts-open-copy-budget](malformed-request-exhausts-open-copy-budget.md) | An invalid request used up the limit on marked orders |
| [many-asset-account-stalls-gateway-reads](many-asset-account-stalls-gateway-reads.md) | Reading an account took time quadratic in its assets |
| [many-market-streams-close-adapter-socket](many-market-streams-close-adapter-socket.md) | The adapter closed a socket that subscribed to many markets |
| [market-runs-after-rollback](market-runs-after-rollback.md) | After a gateway's rollback, its adapter omitted settled trades |
| [market-sell-refused-above-min-notional](market-sell-refused-above-min-notional.md) | `MARKET` orders were valued at their slippage cap |
| [matcher-outage-uses-up-auction](matcher-outage-uses-up-auction.md) | An auction's time passed while the matchers had no quorum |
| [member-address-accepts-url](member-address-accepts-url.md) | A member record took an address that nobody can dial |
| [member-record-claims-another-node-key](member-record-claims-another-node-key.md) | A joiner's record could replace another validator |
| [members-reports-cut-off-node-voting](members-reports-cut-off-node-voting.md) | A cut-off member was listed as voting |
| [min-height-read-skips-resumed-matchers](min-height-read-skips-resumed-matchers.md) | A read with `min_height` did not wait for matchers that had resumed |
| [missed-block-test-races-feed-start](missed-block-test-races-feed-start.md) | A test of the order-level feed raced with that feed's start |
| [missed-cancels](missed-cancels.md) | Cancels without an ack in an overload |
| [my-trades-fails-for-busy-account](my-trades-fails-for-busy-account.md) | `myTrades` failed after 200,000 fills in other markets |
| [new-key-order-executes-after-its-cancel](new-key-order-executes-after-its-cancel.md) | An order with a new key executed after its cancel |
| [no-resend-while-validator-clocks-lag](no-resend-while-validator-clocks-lag.md) | Matchers resent nothing while the validators' clocks were behind |
| [notarized-blocks-without-a-bound](notarized-blocks-without-a-bound.md) | Notarized blocks that were not final had no bound |
| [old-binary-deletes-snapshots](old-binary-deletes-snapshots.md) | An older binary deleted the snapshots of newer rules |
| [old-gateway-places-resent-order-after-cancel-all](old-gateway-places-resent-order-after-cancel-all.md) | An old gateway placed a resent order after the cancel-all that followed it |
| [old-payment-never-resolves](old-payment-never-resolves.md) | Searches of old blocks could not finish |
| [old-rotation-record-skips-rotation](old-rotation-record-skips-rotation.md) | An old record made a new rotation report success without rotating |
| [old-rules-alert-fires-before-nodes-are-upgraded](old-rules-alert-fires-before-nodes-are-upgraded.md) | `BexleyOldRules` advised the activation after one node's upgrade |
| [one-distant-matcher-stalls-order-log](one-distant-matcher-stalls-order-log.md) | One dead and one distant member stalled a chain again and again |
| [open-client-leads](open-client-leads.md) | Leads about the clients that led to no fix |
| [open-connections-evade-signature-limit](open-connections-evade-signature-limit.md) | Many connections of one address evaded its limit on invalid signatures |
| [open-copy-blocks-cancels](open-copy-blocks-cancels.md) | A refused order that a hung matcher held blocked its account's cancels |
| [order-after-countdown-has-no-switch](order-after-countdown-has-no-switch.md) | An order just after a countdown had no switch |
| [order-fails-when-lease-ends-on-its-way](order-fails-when-lease-ends-on-its-way.md) | An admitted order fails for good if the lease ends on its way |
| [order-history-omits-resting-orders](order-history-omits-resting-orders.md) | The order history omitted resting orders that were placed in a gap |
| [order-log-archive-never-syncs](order-log-archive-never-syncs.md) | A wiped order log archive never synchronized after a forced closure |
| [order-log-deadlocks-without-settlement-archive](order-log-deadlocks-without-settlement-archive.md) | The order log deadlocked without a settlement archive |
| [order-log-halts-during-settlement-download](order-log-halts-during-settlement-download.md) | The order log halted while matchers downloaded a settlement snapshot |
| [order-outlives-expired-switch-request](order-outlives-expired-switch-request.md) | Orders rested without a dead-man's switch |
| [order-stream-blocks-on-dead-gateway](order-stream-blocks-on-dead-gateway.md) | Python's order stream blocked when its gateway's host stopped answering |
| [order-stream-stays-on-gateway-without-relay](order-stream-stays-on-gateway-without-relay.md) | Python's `OrderStream` stayed on a gateway that could not relay |
| [order-stream-stays-on-stale-gateway](order-stream-stays-on-stale-gateway.md) | Python's `OrderStream` stayed on a stale gateway |
| [order-test-skips-filters](order-test-skips-filters.md) | `order/test` passed orders that violate filters |
| [order-waits-for-length-of-outage](order-waits-for-length-of-outage.md) | An order waited for as long as the matchers had been down |
| [other-key-defeats-late-cancel-all](other-key-defeats-late-cancel-all.md) | Another key's searches made a late cancel-all cancel nothing |
| [outcome-unknown-after-validator-change](outcome-unknown-after-validator-change.md) | A payment's outcome stayed unknown after a validator change |
| [owner-key-change-suspends-nothing-without-validators](owner-key-change-suspends-nothing-without-validators.md) | Without validators, replacing the owner key suspended no trading key |
| [owner-stop-blocked-behind-banded-stop](owner-stop-blocked-behind-banded-stop.md) | An owner key's stop waited for a trading key's band |
| [page-faults](page-faults.md) | Faults of the trading page |
| [page-forgets-withdrawal-after-unlock](page-forgets-withdrawal-after-unlock.md) | A reload between an unlock and its withdrawal lost the withdrawal |
| [page-has-no-exit-without-matchers](page-has-no-exit-without-matchers.md) | Without the matchers, the page's withdrawal never ended |
| [page-pays-withdrawal-twice-from-two-tabs](page-pays-withdrawal-twice-from-two-tabs.md) | Two tabs paid one withdrawal twice under the automatic lock |
| [page-reports-executed-withdrawal-as-rate-limited](page-reports-executed-withdrawal-as-rate-limited.md) | The page reported an executed withdrawal as rate limited |
| [page-shows-no-orders-in-matcher-outage](page-shows-no-orders-in-matcher-outage.md) | In a matcher outage, the page showed no open orders |
| [page-stores-plain-destination](page-stores-plain-destination.md) | The page stored a withdrawal's plain destination |
| [paid-key-is-reported-as-unfunded](paid-key-is-reported-as-unfunded.md) | A paid key was reported as unfunded |
| [partitioned-gateway-reports-healthy](partitioned-gateway-reports-healthy.md) | A gateway that was cut off from the validators reported itself healthy |
| [partitioned-node-serves-old-reads](partitioned-node-serves-old-reads.md) | A node in a minority partition served old reads |
| [pause-discards-delayed-stops](pause-discards-delayed-stops.md) | A pause or a breaker discarded the stops that a limit had delayed |
| [pause-succeeds-while-market-matches](pause-succeeds-while-market-matches.md) | `governance pause` succeeded while the market still matched |
| [payment-store-accepts-another-payment](payment-store-accepts-another-payment.md) | A reused Rust store reported an unpaid invoice as paid |
| [phantom-open-orders-after-forced-rotation](phantom-open-orders-after-forced-rotation.md) | Orders of a closed generation stayed `NEW` in the adapter |
| [pipelined-calls-outlast-their-deadline](pipelined-calls-outlast-their-deadline.md) | Pipelined requests were answered 22 s after their expiry |
| [pipelined-cancel-refused-for-allowance](pipelined-cancel-refused-for-allowance.md) | In a burst past the allowance, an order executed and its cancel was refused |
| [power-loss-blocks-cancels-without-validators](power-loss-blocks-cancels-without-validators.md) | After a power loss, no command could cancel until the validators returned |
| [power-loss-changes-order-id](power-loss-changes-order-id.md) | A power loss changed the `orderId` of another client's order |
| [power-loss-empties-finished-export](power-loss-empties-finished-export.md) | A power loss emptied a finished export |
| [power-loss-forgets-acked-order](power-loss-forgets-acked-order.md) | After a power loss, the adapter denied an acked order |
| [power-loss-halts-intact-quorum](power-loss-halts-intact-quorum.md) | After a power loss, a quorum with intact disks made no block |
| [progress-needs-an-archive](progress-needs-an-archive.md) | The order log lacks settlement blocks that the validators have pruned |
| [proof-fill-needs-two-nodes](proof-fill-needs-two-nodes.md) | Old fills needed more than one archive |
| [proof-json-numbers-break-jq](proof-json-numbers-break-jq.md) | jq and JavaScript made a valid proof fail |
| [proof-verify-ignores-account](proof-verify-ignores-account.md) | `proof verify` ignored `--account` |
| [proposal-approvals-stall-gateway](proposal-approvals-stall-gateway.md) | Proposals with 1,700 approvals stalled a gateway |
| [proposal-expires-by-local-clock](proposal-expires-by-local-clock.md) | A proposal's expiry came from the local clock |
| [proposal-typo-changes-operation](proposal-typo-changes-operation.md) | A misspelled field changed a proposal's operation |
| [pruned-receipt-not-found](pruned-receipt-not-found.md) | A pruned receipt was not found |
| [python-account-read-omits-acked-order](python-account-read-omits-acked-order.md) | Python's account read omitted its own acked order |
| [python-ack-with-wrong-result-count](python-ack-with-wrong-result-count.md) | An ack with the wrong number of results raised `ValueError` |
| [python-clock-behind-expired](python-clock-behind-expired.md) | Python's requests expired if its clock was behind |
| [python-closure-drops-switch-silently](python-closure-drops-switch-silently.md) | A status read hid a forced closure from a Python program |
| [python-deposit-stuck-on-slow-clock](python-deposit-stuck-on-slow-clock.md) | A keyed Python deposit never got an outcome on a slow clock |
| [python-expired-command-stays-unknown](python-expired-command-stays-unknown.md) | Python reported a stored command that expired unsent as unknown for ever |
| [python-false-rules-version-across-clients](python-false-rules-version-across-clients.md) | A new Python `Client` believed a false rules version |
| [python-find-transaction-reuses-deposit-sequence](python-find-transaction-reuses-deposit-sequence.md) | Python reused a `deposit_sequence` that a lookup had shown as used |
| [python-forgets-unanswered-attempts](python-forgets-unanswered-attempts.md) | Python forgot a request's unanswered attempts |
| [python-key-addition-fails-forever](python-key-addition-fails-forever.md) | Python could not add a key whose pending command had lost its nonce |
| [python-keyless-payment-unknown-after-own-next-payment](python-keyless-payment-unknown-after-own-next-payment.md) | A keyless Python payment stayed unknown once another took its nonce |
| [python-lagging-lookup-drops-executed-payment](python-lagging-lookup-drops-executed-payment.md) | Python dropped a pending payment that had executed |
| [python-lookup-forgets-unanswered-amend](python-lookup-forgets-unanswered-amend.md) | A lookup denied an order that an unanswered amend had filled |
| [python-next-nonce-merges-equal-payments](python-next-nonce-merges-equal-payments.md) | Python took another payment for its own |
| [python-nonce-repeat-gets-expiry](python-nonce-repeat-gets-expiry.md) | Python confused a payment by nonce with an equal pending one |
| [python-old-failure-frees-used-key](python-old-failure-frees-used-key.md) | A false gateway could make Python pay twice for one idempotency key |
| [python-omits-session-while-gateway-lacks-validators](python-omits-session-while-gateway-lacks-validators.md) | Python signed without a session while its gateway lacked the validators |
| [python-order-stream-stale-generation](python-order-stream-stale-generation.md) | Python's order stream stayed in an ended generation |
| [python-order-survives-later-cancel](python-order-survives-later-cancel.md) | A Python order executed after a cancel-all that was called a second later |
| [python-own-withdrawal-without-commitment](python-own-withdrawal-without-commitment.md) | A Python call did not recognize its own withdrawal without a commitment |
| [python-proxy-json-error-hides-order](python-proxy-json-error-hides-order.md) | Python took a proxy's error for the gateway's |
| [python-read-goes-back-after-get-order](python-read-goes-back-after-get-order.md) | Python's reads lost an order that its lookup had found |
| [python-refuses-new-owner-key](python-refuses-new-owner-key.md) | Python refused a new owner key |
| [python-repeated-nonce-pays-twice](python-repeated-nonce-pays-twice.md) | Python could sign other bytes for a repeated call with a nonce |
| [python-repeated-revocation-reports-failure](python-repeated-revocation-reports-failure.md) | An executed revocation was reported as failed after two unknown outcomes |
| [python-resend-reports-executed-order-as-refused](python-resend-reports-executed-order-as-refused.md) | Python failed the resend of an order whose ack it had found |
| [python-resends-exceed-rate-limit](python-resends-exceed-rate-limit.md) | Python's resends exceeded the gateway's rate limit |
| [python-retry-interval-ignores-failed-calls](python-retry-interval-ignores-failed-calls.md) | A Python retry loop through a long outage ended as ambiguous |
| [python-signs-part-of-an-iterator](python-signs-part-of-an-iterator.md) | Python signed part of an iterator, and shared a key's list of limits |
| [python-single-gateway-no-resend](python-single-gateway-no-resend.md) | Python did not resend to its only gateway |
| [python-stays-on-stale-gateway](python-stays-on-stale-gateway.md) | Python stayed on a stale gateway |
| [python-stored-nonce-gets-expiry-in-another-trader](python-stored-nonce-gets-expiry-in-another-trader.md) | Python advised paying again for a stored nonce that had paid |
| [python-subscription-failover-unknown-cursor](python-subscription-failover-unknown-cursor.md) | A failover ended Python's subscription |
| [python-subscription-hangs-on-large-snapshot](python-subscription-hangs-on-large-snapshot.md) | Python's subscription hung on a large snapshot |
| [python-tests-exhaust-markets](python-tests-exhaust-markets.md) | Python tests failed when one worker ran several modules |
| [python-unverified-time-and-validators](python-unverified-time-and-validators.md) | The Python client verified less than the SDK |
| [python-wss-handshake-hangs-or-crashes](python-wss-handshake-hangs-or-crashes.md) | Python's WebSockets hung or crashed over TLS 1.3 |
| [quote-market-order-blocks-cancels-in-backlog](quote-market-order-blocks-cancels-in-backlog.md) | A market order by `quoteOrderQty` made later cancels expire |
| [raised-order-reports-overfill](raised-order-reports-overfill.md) | An order that another client raised showed more executed than ordered |
| [read-error-deletes-open-segment](read-error-deletes-open-segment.md) | A read error at a start deleted the open segment |
| [read-errors-at-start-halt-chain](read-errors-at-start-halt-chain.md) | Read errors during the start of every member halted a chain |
| [reads-close-order-stream](reads-close-order-stream.md) | Reads closed an order-entry WebSocket |
| [recovered-validator-cannot-join-next-epoch](recovered-validator-cannot-join-next-epoch.md) | A recovered validator distrusted its vote log in each later epoch |
| [refetched-blocks-not-durable](refetched-blocks-not-durable.md) | A final block was lost after disk losses in turn and a power loss |
| [refilled-gateway-reports-ready](refilled-gateway-reports-ready.md) | A gateway without validators reported that it was ready |
| [refused-countdown-executes](refused-countdown-executes.md) | A refused countdown executed later |
| [refused-rules-activation-stops-network](refused-rules-activation-stops-network.md) | A refused `activate-rules` executed, and stopped the network |
| [refused-unlock-blocks-repetition](refused-unlock-blocks-repetition.md) | A refused unlock blocked its repetition for minutes |
| [rejected-retry-hides-forgotten-fill](rejected-retry-hides-forgotten-fill.md) | After a rejected retry, a lookup reported a filled order as rejected |
| [relisted-market-stays-closed-in-adapter](relisted-market-stays-closed-in-adapter.md) | The adapter could not trade a pair after a tick change |
| [rematch-trusts-embedded-settlement](rematch-trusts-embedded-settlement.md) | `audit --rematch` passed fills that no trader signed |
| [renew-fires-when-one-matcher-is-partitioned](renew-fires-when-one-matcher-is-partitioned.md) | One partitioned matcher fired a short dead-man's switch |
| [renew-lost-at-forced-closure](renew-lost-at-forced-closure.md) | `--renew` left a new generation without a schedule |
| [renewal-ends-requote-in-backlog](renewal-ends-requote-in-backlog.md) | In a settlement backlog, a later cancel ended a requote |
| [reopened-market-reverses-trade-ids](reopened-market-reverses-trade-ids.md) | After a tick change is undone, the adapter's trade IDs went back |
| [repeated-command-reports-paid-key-as-failed](repeated-command-reports-paid-key-as-failed.md) | A repeated command reported a paid withdrawal as failed |
| [repeated-deposit-fails-under-another-key](repeated-deposit-fails-under-another-key.md) | A repeated deposit failed under another idempotency key |
| [repeated-deposit-prints-unknown-digest](repeated-deposit-prints-unknown-digest.md) | A deposit that was repeated under a new issuer key printed a digest that no block held |
| [repeated-forced-rotation-discards-books](repeated-forced-rotation-discards-books.md) | Repeating an interrupted forced rotation discarded the books again |
| [repeated-forced-rotation-ignores-zero-drain](repeated-forced-rotation-ignores-zero-drain.md) | A repeated forced rotation ignored its drain period |
| [repeated-key-commands-report-failure](repeated-key-commands-report-failure.md) | A repeated key command denied a change that had succeeded |
| [repeated-revocation-leaves-key-valid](repeated-revocation-leaves-key-valid.md) | A repeated revocation left the key valid |
| [repeated-rotate-validators-changes-again](repeated-rotate-validators-changes-again.md) | A repeated `rotate-validators` made a second change |
| [repeated-set-governors-reports-refusal](repeated-set-governors-reports-refusal.md) | A repeated proposal reported a refusal after the governors had changed |
| [replay-scenario-closed-connection](replay-scenario-closed-connection.md) | The replay scenario timed out on a validator that had pruned |
| [replayed-request-blocks-owner-key](replayed-request-blocks-owner-key.md) | A replayed request made a gateway refuse the owner's key |
| [replays-stall-gateway](replays-stall-gateway.md) | Replays of many accounts' requests made other users' cancels through a gateway expire |
| [report-lost-after-speculative-failure](report-lost-after-speculative-failure.md) | Voters refused an honest leader that had dropped a report |
| [reported-repetition-executes-after-freeze](reported-repetition-executes-after-freeze.md) | A command that was reported as a repetition executed later |
| [reposted-request-refused-after-executing](reposted-request-refused-after-executing.md) | A gateway refused a request that had executed |
| [reposted-transactions-time-out](reposted-transactions-time-out.md) | A burst of executed transactions got `outcome_unknown` |
| [request-at-expiry-limit-executes-after-its-cancel](request-at-expiry-limit-executes-after-its-cancel.md) | An order with a lifetime of 60 s executed after its cancel |
| [requote-cancel-expires-in-backlog](requote-cancel-expires-in-backlog.md) | In a settlement backlog, a requote's cancel expired |
| [resend-cancels-newer-order](resend-cancels-newer-order.md) | The repair of a resent order cancelled a newer one |
| [resend-lookups-expire-cancel](resend-lookups-expire-cancel.md) | Python's lookups let resent requests expire |
| [resend-waits-for-hung-gateway-in-validator-outage](resend-waits-for-hung-gateway-in-validator-outage.md) | In a validator outage, Python's resend waited for a hung gateway |
| [resent-amend-overwrites-later-amend](resent-amend-overwrites-later-amend.md) | A resent amend overwrote a later one |
| [resent-order-executes-after-its-cancel](resent-order-executes-after-its-cancel.md) | A resent order rested after its cancel |
| [restart-hangs-on-unstored-checkpoint](restart-hangs-on-unstored-checkpoint.md) | A restart hung on a checkpoint that no peer had stored |
| [restart-hangs-without-archive-history](restart-hangs-without-archive-history.md) | A lagging archive refused a snapshot, and halted the chain |
| [restart-in-a-retired-epoch](restart-in-a-retired-epoch.md) | The restart option also applied to retired epochs |
| [restart-with-pending-change-halts-again](restart-with-pending-change-halts-again.md) | A restart with a pending validator change halted again |
| [restarted-follower-needs-matchers](restarted-follower-needs-matchers.md) | A follower that restarted without matchers served no settlement block |
| [restarted-gateway-is-briefly-ready](restarted-gateway-is-briefly-ready.md) | A gateway that restarted without validators was briefly ready |
| [restarted-gateway-needs-matchers](restarted-gateway-needs-matchers.md) | A gateway that restarted without a matcher quorum served no account |
| [restored-archive-replays-whole-store](restored-archive-replays-whole-store.md) | After a lost disk, an archive replayed its whole history store |
| [restored-key-trusts-recreated-log](restored-key-trusts-recreated-log.md) | A restored key trusted the vote log of a recreated key |
| [resumed-lock-keeps-old-deadline](resumed-lock-keeps-old-deadline.md) | A resumed `account lock` ended too early |
| [retired-archive-cannot-move](retired-archive-cannot-move.md) | A default archive could not move once it had left its committee |
| [retired-archive-refuses-start](retired-archive-refuses-start.md) | A retired archive did not start without its old key |
| [retired-order-log-archive-never-resyncs](retired-order-log-archive-never-resyncs.md) | A wiped order log archive that was no member never caught up |
| [retry-hides-fill-after-retention](retry-hides-fill-after-retention.md) | A retry made a forgotten fill read as no order |
| [retry-lets-cancel-all-pass-order](retry-lets-cancel-all-pass-order.md) | A copy of an earlier request let a cancel-all pass an order |
| [retry-pays-twice-after-day-old-failure](retry-pays-twice-after-day-old-failure.md) | A keyed payment paid twice a day after its key had failed |
| [retry-pays-twice-after-four-failures](retry-pays-twice-after-four-failures.md) | A keyed payment paid twice after four failures |
| [reused-native-id-rewrites-cancelled-order](reused-native-id-rewrites-cancelled-order.md) | An ID reused within one block rewrote the cancelled order |
| [reused-request-id-executes-later](reused-request-id-executes-later.md) | A request that was answered as a retry could execute later |
| [revoked-key-blocks-owner-cancels](revoked-key-blocks-owner-cancels.md) | A revoked key's requests blocked the owner's cancels |
| [revoked-key-blocks-owner-sessions](revoked-key-blocks-owner-sessions.md) | A revoked key's session state refused the owner's orders and switches |
| [revoked-key-trades-after-matcher-pause](revoked-key-trades-after-matcher-pause.md) | A revoked key traded when all matchers resumed from a pause |
| [revoked-key-trades-after-matcher-stall](revoked-key-trades-after-matcher-stall.md) | Orders executed on an old ledger after a matcher stall |
| [revoked-key-trades-beside-isolated-validator](revoked-key-trades-beside-isolated-validator.md) | One isolated validator ended the wait after a matcher stall |
| [revoked-key-trades-during-slow-replay](revoked-key-trades-during-slow-replay.md) | A revoked key traded while matchers awaited their first history |
| [revoked-key-trades-during-slow-state-sync](revoked-key-trades-during-slow-state-sync.md) | A revoked key traded during a slow state sync |
| [rolling-restart-loop-gets-401](rolling-restart-loop-gets-401.md) | The rolling restart's wait never ended on a metrics address other than loopback |
| [rotate-reports-replaced-change](rotate-reports-replaced-change.md) | A rotation command reported a change that governance had replaced |
| [runbook-deletes-irreplaceable-directories](runbook-deletes-irreplaceable-directories.md) | The runbook deleted directories that cannot be rebuilt |
| [saturated-gateway-relays-nothing](saturated-gateway-relays-nothing.md) | A gateway with saturated cores acked nothing, and recovered late |
| [scheduled-cancel-outlasts-revocation](scheduled-cancel-outlasts-revocation.md) | A trading key's scheduled cancel outlasts its revocation |
| [scheduled-outdated-matchers-exit](scheduled-outdated-matchers-exit.md) | The check before `activate-rules` ignored a scheduled set |
| [sdk-get-order-none-for-filled-order](sdk-get-order-none-for-filled-order.md) | `get_order` returned `None` for an order that had filled |
| [sdk-ignores-ledger-archives](sdk-ignores-ledger-archives.md) | Clients ignored the archives on the ledger |
| [sdk-read-goes-back-after-get-order](sdk-read-goes-back-after-get-order.md) | The SDK read older state than it had seen |
| [sdk-requests-expire-while-one-matcher-is-cut-off](sdk-requests-expire-while-one-matcher-is-cut-off.md) | One isolated matcher stopped SDK clients with slow clocks |
| [seal-and-schedule-exceed-limits](seal-and-schedule-exceed-limits.md) | A seal could exceed a block |
| [sealed-set-keeps-its-backlog](sealed-set-keeps-its-backlog.md) | A sealed set did not deliver its backlog after its successor was closed |
| [second-disconnect-drops-resent-cancels](second-disconnect-drops-resent-cancels.md) | After two lost streams, Python resent only the last request |
| [second-key-cancel-expires-in-backlog](second-key-cancel-expires-in-backlog.md) | In a settlement backlog, a cancel expired behind another key's order |
| [self-trade-retry-misleads-lookup](self-trade-retry-misleads-lookup.md) | A retry that self-trade prevention cancelled misled the lookup |
| [session-switch-stalls-gateway](session-switch-stalls-gateway.md) | A session's switch took quadratic time, and made the gateway stale |
| [set-governors-keeps-signed-proposals](set-governors-keeps-signed-proposals.md) | A proposal that was signed before `set-governors` still executed |
| [set-owner-key-repeat-says-failed](set-owner-key-repeat-says-failed.md) | A repeated `set-owner-key` reported a failure |
| [set-scheduled-after-activation-lacks-rules](set-scheduled-after-activation-lacks-rules.md) | A set that was scheduled after an activation was not checked for the rules |
| [settled-fill-announced-void](settled-fill-announced-void.md) | A restarted gateway could announce a settled fill as void |
| [settled-fill-replayed-in-new-receipt](settled-fill-replayed-in-new-receipt.md) | A matcher quorum could settle one fill ID twice |
| [silent-archive-blocks-gateway-history](silent-archive-blocks-gateway-history.md) | A gateway waited for the same silent archives on every old block |
| [silent-gateway-stream-unnoticed](silent-gateway-stream-unnoticed.md) | The adapter did not notice a silent gateway stream for 60 s |
| [silent-market-omitted-receipt](silent-market-omitted-receipt.md) | A node could hide a market's last fills from a stream |
| [simulated-catch-up-faults](simulated-catch-up-faults.md) | Random seeds with read errors, slow links and lost archives |
| [simultaneous-python-deposits-both-succeed](simultaneous-python-deposits-both-succeed.md) | Two simultaneous Python deposits both succeeded, and credited once |
| [skipped-snapshots-halt-chain](skipped-snapshots-halt-chain.md) | Snapshots that every member skipped at its start halted a chain |
| [slow-history-store-delays-current-reads](slow-history-store-delays-current-reads.md) | A slow history store delayed every read of its archive |
| [slow-matcher-uses-up-a-fault](slow-matcher-uses-up-a-fault.md) | A slow matcher silently used up a tolerated fault |
| [slow-syncs-refuse-orders](slow-syncs-refuse-orders.md) | Orders got `Overloaded` for as long as syncs were slow |
| [slow-syncs-stall-finality](slow-syncs-stall-finality.md) | A sudden slowdown stalled finality although a quorum was connected |
| [split-vote-after-clock-correction](split-vote-after-clock-correction.md) | Trading resumed a view timeout after the matchers' clocks were corrected |
| [stale-confirmation-allows-pruning](stale-confirmation-allows-pruning.md) | Nodes pruned on confirmations of any age |
| [stale-gateway-fails-executed-transaction](stale-gateway-fails-executed-transaction.md) | A lagging gateway failed an executed transaction |
| [stale-gateway-lets-revoked-key-block-cancels](stale-gateway-lets-revoked-key-block-cancels.md) | A gateway that could not check two keys blocked cancels |
| [stale-ledger-blocks-cancels](stale-ledger-blocks-cancels.md) | Held orders blocked cancels, and a state sync let orders through |
| [stale-ledger-looks-like-overload](stale-ledger-looks-like-overload.md) | After a stall, the SDK dropped orders as in an overload |
| [stale-matcher-reports-end-the-log](stale-matcher-reports-end-the-log.md) | The old matchers ended their log for a set that had stopped |
| [stale-readiness-halts-chain](stale-readiness-halts-chain.md) | Obsolete readiness reports handed the chain to a set that was gone |
| [stalled-connection-refused-as-overload](stalled-connection-refused-as-overload.md) | A gateway at an ordinary load could refuse a stalled connection's cancel as `overloaded` |
| [stalled-download-blocks-replay](stalled-download-blocks-replay.md) | A stalled snapshot download kept a node from replaying blocks |
| [stalled-index-served-as-current](stalled-index-served-as-current.md) | A stalled index was served as current |
| [state-sync-livelocks-on-busy-chain](state-sync-livelocks-on-busy-chain.md) | A node did not catch up with a busy chain on a very slow link |
| [state-sync-never-ends-on-slow-link](state-sync-never-ends-on-slow-link.md) | A state sync never ended on a slow link |
| [statement-csv-repeats-fill-id](statement-csv-repeats-fill-id.md) | CSV files gave two fills one identifier |
| [statement-empty-for-millisecond-times](statement-empty-for-millisecond-times.md) | A statement in the wrong unit was empty |
| [statement-fails-during-validator-change](statement-fails-during-validator-change.md) | An export failed if the validators changed while it ran |
| [stop-executes-after-its-cancel](stop-executes-after-its-cancel.md) | The adapter's stop was placed after its cancel |
| [stop-fills-in-auction-fire-other-stops](stop-fills-in-auction-fire-other-stops.md) | A stop's fill in a breaker's auction fired other stops |
| [stop-loss-cancelled-by-sibling-bid](stop-loss-cancelled-by-sibling-bid.md) | A sub-account's bid of one lot cancelled its parent's stop-loss |
| [stopped-matchers-truncate-order-log](stopped-matchers-truncate-order-log.md) | The order log ended at its archives while the other matchers were stopped |
| [store-outage-at-start-hides-blocks](store-outage-at-start-hides-blocks.md) | An outage of the history store hid blocks until the next restart |
| [subscribe-confirms-deleted-listen-key](subscribe-confirms-deleted-listen-key.md) | `SUBSCRIBE` confirmed a `listenKey` that had ended |
| [subscription-replays-old-fills](subscription-replays-old-fills.md) | A failover delivered old fills as new ones |
| [subscription-skips-pruned-fills](subscription-skips-pruned-fills.md) | A subscription skipped pruned fills without an error |
| [sudo-creates-unwritable-vote-log](sudo-creates-unwritable-vote-log.md) | A command under `sudo` created a vote log that the node could not write |
| [sudo-leaves-unreadable-files](sudo-leaves-unreadable-files.md) | A command under `sudo` left a key and an anchor that others could not read |
| [survivor-restart-halts-after-power-loss](survivor-restart-halts-after-power-loss.md) | A restart with survivors never resumed if the survivors had lost power |
| [suspend-key-stalls-matching](suspend-key-stalls-matching.md) | `SuspendKey` from an account with many assets delayed every order |
| [sweep-expires-certified-fills](sweep-expires-certified-fills.md) | One taker's sweeps made certified fills expire |
| [sweep-limit-cancels-stop](sweep-limit-cancels-stop.md) | Another account's cancelled orders cancelled a stop |
| [switch-fires-late-on-fast-clock](switch-fires-late-on-fast-clock.md) | A 5 s dead-man's switch fired after 45 s on a fast clock |
| [switch-late-after-gateway-hangs](switch-late-after-gateway-hangs.md) | The switch fired 9 s late after the gateway hung |
| [switch-lost-with-state-directory](switch-lost-with-state-directory.md) | Recovered orders lost their switch |
| [symbol-countdown-cancels-every-symbol](symbol-countdown-cancels-every-symbol.md) | One symbol's countdown cancelled every symbol during a short loss of the gateway |
| [ticker-omits-trades-after-open-time](ticker-omits-trades-after-open-time.md) | `ticker/24hr` omitted trades after its `openTime` |
| [tier-partition-hides-final-withdrawal](tier-partition-hides-final-withdrawal.md) | A gateway denied what the validators had finalized |
| [tier-partition-refuses-orders](tier-partition-refuses-orders.md) | Matchers refused orders throughout a partition between the tiers |
| [timed-out-forced-rotation-discards-books](timed-out-forced-rotation-discards-books.md) | Repeating a forced rotation that had timed out discarded the books again |
| [tip-response-with-block-aborts-matchers](tip-response-with-block-aborts-matchers.md) | One malformed answer aborted a matcher, or an order log archive |
| [trade-queries-omit-fills-after-log-time-reset](trade-queries-omit-fills-after-log-time-reset.md) | The adapter omitted trades after a forced closure had set the log's time back |
| [trading-key-disarms-adapter-switch](trading-key-disarms-adapter-switch.md) | Another trading key removed the adapter's switch |
| [trading-key-halves-price-in-auctions](trading-key-halves-price-in-auctions.md) | A stolen trading key could halve a price in each auction |
| [trading-key-orders-survive-owner-cancels](trading-key-orders-survive-owner-cancels.md) | A revoked key's order survived the owner's cancel, cancel-all and fence |
| [trading-key-removes-scheduled-cancel](trading-key-removes-scheduled-cancel.md) | A trading key removes another key's scheduled cancel |
| [trading-key-takes-payment-unlock-id](trading-key-takes-payment-unlock-id.md) | A trading key took the `request_id` of a payment's unlock |
| [transactions-fail-at-the-peak](transactions-fail-at-the-peak.md) | 5,000 transactions a second failed without a fault |
| [transient-eio-deletes-blocks](transient-eio-deletes-blocks.md) | One failed read let pruning delete an intact block |
| [truncated-fill-log-served-as-ready](truncated-fill-log-served-as-ready.md) | A gateway was ready with a truncated fill log |
| [truncated-object-hangs-mover](truncated-object-hangs-mover.md) | An object that was truncated during a read stopped the mover |
| [two-adapters-share-one-switch](two-adapters-share-one-switch.md) | A dead adapter's orders stayed while an equally configured one ran |
| [typescript-key-has-no-outcome-after-validator-change](typescript-key-has-no-outcome-after-validator-change.md) | After a change of the validators, TypeScript got no outcome for a recent payment |
| [typescript-keys-with-lone-surrogates-collide](typescript-keys-with-lone-surrogates-collide.md) | Idempotency keys with lone surrogates were one key |
| [typescript-order-survives-later-cancel](typescript-order-survives-later-cancel.md) | A TypeScript order executed after its later cancel |
| [typescript-repeated-deposit-stays-unknown](typescript-repeated-deposit-stays-unknown.md) | A repeated TypeScript deposit stayed unknown |
| [typescript-reused-key-hides-other-lock-deadline](typescript-reused-key-hides-other-lock-deadline.md) | A reused TypeScript key reported another lock deadline as set |
| [typescript-signs-arguments-after-call-returns](typescript-signs-arguments-after-call-returns.md) | TypeScript signed what its arguments held later |
| [typescript-time-wrong-after-clock-correction](typescript-time-wrong-after-clock-correction.md) | TypeScript's `getTime()` was an hour off after a clock correction |
| [unauthorized-keys-stall-gateway](unauthorized-keys-stall-gateway.md) | Generated keys made other users' cancels through a gateway expire |
| [unknown-outcome-names-later-height](unknown-outcome-names-later-height.md) | An unknown outcome named a height after the transaction's block |
| [unlisted-blocks-halt-chain](unlisted-blocks-halt-chain.md) | Blocks that every member lost to `EIO` halted a chain |
| [unlisted-diverged-snapshot-stays](unlisted-diverged-snapshot-stays.md) | A state sync left an unlisted snapshot of the diverged state |
| [unlock-claims-other-receipt](unlock-claims-other-receipt.md) | An unlock reported another unlock's receipt |
| [unread-answers-grow-gateway](unread-answers-grow-gateway.md) | WebSocket requests and their unread answers had no bound on their memory |
| [unread-pongs-grow-adapter](unread-pongs-grow-adapter.md) | Unread pongs grew the adapter's memory without a limit |
| [unresolved-receipts-metric-stays-high](unresolved-receipts-metric-stays-high.md) | `bexley_unresolved_receipts` stayed high after everything had settled |
| [upgraded-adapter-moves-old-trade](upgraded-adapter-moves-old-trade.md) | On a database of 0.1.0, the adapter moved an old trade to a later order |
| [used-sequence-advice-pays-twice](used-sequence-advice-pays-twice.md) | The advice after `sequence_used` paid twice |
| [user-stream-stays-open-while-stale](user-stream-stays-open-while-stale.md) | The user data stream stayed open without a gateway |
| [validator-stranded-after-missed-change](validator-stranded-after-missed-change.md) | A validator that knew only retired nodes never caught up |
| [validators-skip-the-previous-set](validators-skip-the-previous-set.md) | Validators that were behind asked only the newest set |
| [vote-before-handover-is-durable](vote-before-handover-is-durable.md) | A new validator voted before its disk held the previous epoch's last block |
| [waiting-stop-drags-band-during-outage](waiting-stop-drags-band-during-outage.md) | A waiting stop dragged the price band during an outage |
| [wildcard-listener-announces-nothing](wildcard-listener-announces-nothing.md) | A moved node that listened on 0.0.0.0 announced no address |
| [wiped-matcher-asks-silent-archives](wiped-matcher-asks-silent-archives.md) | A wiped matcher kept asking silent archives |
| [withdrawal-blocked-in-tier-partition](withdrawal-blocked-in-tier-partition.md) | An account read still waited for unreachable matchers |
| [withdrawal-blocked-without-matchers](withdrawal-blocked-without-matchers.md) | A second withdrawal needed the matchers |
| [withheld-batch-waits-for-resend](withheld-batch-waits-for-resend.md) | A withheld batch without a successor waited for its resend |

The [design journal](../README.md) has the design decisions.
