# Independent checks of changed tests

A test that is changed after a failure could hide a bug. A model that wrote none of these changes read each, and accepted it.

| Commit | Change | Why the test is as strict |
|---|---|---|
| `5ae38d6` | A cancel may pass another order in `replays_audits_and_exports_a_trace`. | That is the SDK's documented rule. Every row must still execute once, and the checker has its own test. |
| `b85e44a` | The `rotation` scenario's allowance is 1,000 times the default. | Generated clusters already had that. The commit extends it to `--directory`. |
| `f756395` | `fuzz/probe-limits` tolerates that the node closes a flooding session. | The limit of 1 s is unchanged. |
| `71d4eec` | The adapter's test of proceeds | An unfilled answer before the documented 5 s still fails. |
| `8b1bc40` | The first order may be refused too in `slow_submission_task_refuses_the_overdue_orders_ahead_of_a_cancel`. | The original assertion is restored. The test repeats its setup if that was slow, before any order is sent. |
| `60f42d2` | `releases.rs` waits for the replay. | The exact count is still asserted. |
| `2a6a917` | Two tests of Python's lookup batches became tests of one round of lookups. | They were weaker, and the reader extended them. The old case of 22 requests over HTTP is restored. The bound of 10 calls cannot hold if every execution must be found, so each request must have exactly one lookup, pipelined on one WebSocket. The [delay](bugs/busy-stream-lookups-expire-resends.md) that this adds has its own fix. |
| `d53c547` | The simulator checks an ack or a batch share once some node stores the block that its sender had committed. | It was weaker, and the reader [tightened it](simulator-findings.md#model-review-of-that-change): it also waited for a voter's block. Now only a block that the sender committed while it did not vote may be stored later. |

`an_order_log_archive_that_knows_only_stopped_nodes_catches_up` meant to stop the matchers, but the simulated operator started them again at once. They now stay down, which is stricter.

After seed 2705014576, the simulator's check of a new epoch's first vote also accepts [a block that was damaged after its sync](simulator-findings.md#seeds-from-2705000000).
Another model developer read that change: it exempts only a block that was durable when a read found its damage. A new planted bug fails the same 33 of 150 seeds with it.
That was looser than needed, because it outlasted a restart and another append of the block. `afd8927` ends it at either, and two other models read that change.

The fuzz target `gateway_calls` hung once a timeout [awaited a current log](bugs/lookup-on-cut-off-gateway-denies-executed-request.md). Its backend compared the mock's fixed log with
the real clock, and was never stale. It now uses the mock's clock, as the gateway's tests do.

The suites also ran beside other work, at load averages of 100 to 200. Two tests failed. `flood_passes` coincided with a suspension of the virtual
machine, whose clock then stepped by 24 s: requests got `ExpiryTooFar` for as long, as [documented](../docs/consensus.md#clocks).
`restarts_every_node_under_load_with_no_failed_order` got `Overloaded` while each block took seconds.

In a later run at a load of 250, `runs_the_benchmarking_examples` failed in `scripts/stress-test run`, with no node left running. The test had discarded
that log. The likely cause is that another test took the free ports that `prepare` had chosen. It now uses its reserved ports, and prints the log.

CI runs only one of the planted bugs, because each needs its own build of the simulator.

## A second check

An audit found further changes with no recorded check. Another model, which wrote none of them, read each. It ran only the test that it tightened.

| Commit | Change | Verdict |
|---|---|---|
| `739c8c8` | Once the archives are being replaced, any honest one may hold a block before it is pruned, instead of the first. | Accepted. The ledger then lists twice as many archives as must confirm, and the guarantee names one honest archive. Seeds without a replacement keep the old check, and every archive must still end with every block. It was looser than needed after the old archives had retired. `6445f35c` names the first again then. |
| `7e1a5aa` | A wiped validator needs no floor in an epoch after that of its proof. | Accepted. The exemption applies only if the checker's own record has no lost vote of that epoch, so it cannot hide a double vote. It trusts the proof's record, as it does a readiness nonce: a false proof shows only when the node had voted. |
| `85198c5`, `338f288` | The fault test's model computes the ledger's age as rules version 3 does. | Needed for an exact comparison of acks, but **not independent**. The algorithm and its constants are copied from `LedgerAge`, and no document specifies them. The model detects a node that diverges, but not a wrong rule. Only the matching tests [of that rule](bugs/fills-expire-early-when-settlement-time-is-ahead.md) do. The copy has since been deleted, and a separate checker judges [the lease](ledger-lease.md). |
| `fe4a729` | An archive may lack the ancestors of a destroyed block in a sealed epoch. | Accepted [again](bugs/lost-sealed-block-stops-refill.md). It needs a forced closure and no honest copy, and ends at the epoch's start or a block that the archive holds. |
| `fa48c2e` | Two tests of a matcher stall exempt the blocks that were proposed before the pause. | Accepted. Their ledger was current when they were proposed. Voters refuse an old timestamp, so a later block cannot claim the exemption, and some later block must still hold an order. |
| `1f4ae15` | The ping test's limit is 2 a second instead of 100, and the gateway's tests use `/dev/shm`. | Accepted. A client that awaits each pong could not exceed 100 on a loaded machine. The same closure is asserted, now with a timeout. |
| `7c15af8` | `adapter_calls` reconnects its market stream. | The old target was wrong, but the new one is **looser than needed**. It reconnects after any error, even if no forged response was delivered. A message that closes the stream only after earlier subscriptions thus passes. One that closes every connection still fails. Since tightened: a closure needs a delivered forgery, and the connection's messages must then succeed without one. |
| `42b0700` | A mock's book restarts at fill 1 after a forced closure. | Accepted. A real book does, and no assertion changed. |
| `85198c5` | `no_order_survives_a_short_halt` runs under rules version 2. | It was weaker, and the reader **tightened it**: the test of version 3 did not check that the orders' funds are released. With a planted leak of those reservations, only the new assertion of that test fails. |
| `0d8a063` | Two tests assert the log height 0 instead of an empty store. | Stricter. A lagging node now commits blocks before it stores them, so an empty store no longer shows a refusal. |

## Tests of lost blocks

A model that wrote neither change read and accepted both.

| Test | Change |
|---|---|
| `an_archive_repairs_the_ancestors_of_a_lost_block_of_a_sealed_epoch` | It replaces an expected failure that demanded the lost block's parent, which [no rule can verify](settled-batches-as-trust-anchors.md). It damages 5 s of ancestors, and demands all that are older than 2 s. |
| `an_archive_obtains_a_block_from_a_member_that_was_stopped_during_a_rotation` | It no longer demands a copy from a stopped node. A test of [`admin check-disks`](dispensable-disks.md) checks that such a disk is reported. |

## Rules version 4

A model that wrote none of these changes read and accepted each.

| Commit | Change | Reason |
|---|---|---|
| `e997485b` | The fault test's model predicts a backlog from the lease, and no longer copies `LedgerAge`. | The manual specifies the lease. The new checker `freshness` judges it by the recorder's own times. |
| `b8da0eb4` | The engine's tests expect a deferred close to leave the depth and the lookups at once. | Showing those orders was a bug. |
| `937d1df5`, `9598e43d` | The tests that an equal payment pays again after a lookup now expect the first outcome. | They pinned a bug: a read changed what a retry does. |
| | Three tests of a result's retention expect 60 s more. | That is the new rule. |
| | `an_index_that_stays_behind_the_follower_is_not_served` expects the gateway to be not ready before it answers `syncing`. `post_during_lag` has one more clock read. | The gateway now reports its lag, and corrects its clock. |
| | Python's `test_resend_waits_for_no_hung_gateway` and `test_absence_is_unknown_after_the_retention_of_an_earlier_attempt` | They follow sessions and the order history. |

### Reproduction scripts

The suite chose its expected failures by parsing the README, and accepted a pass, a crash or a timeout for them. The list is now explicit, strict and empty. Python exits with 1 after an uncaught
exception too, so a verdict also needs its printed line. The strict check failed at once on `deferred-block-stops-relisting`, which passed in that run; it needed a race, and two deterministic tests have replaced it.

Correct changes removed the trigger of these scripts, or the format that they edit. A second model checked the first three replacements.

| Script | Why it no longer applied | Replacement |
|---|---|---|
| `altered-genesis-snapshot-accepted` | The issuer key is no longer in the first chunk. | It searches every chunk. |
| `scheduled-cancel-lost-in-forced-rotation` | A closure still discards a schedule, unless the owner has set `SetCancelAfterClosure`. **Without that setting, the original still fails.** | It sets it, and expects the cancel within one timeout of the order's ack. |
| `restarted-matchers-trade-but-refuse-lookups` | The lease refuses its order after 10 s without validators. | The same steps with a lease of 300 s |
| `power-loss-forgets-acked-order` | A gateway no longer forgets an order under load. | It deletes the gateway's order history, and has the same assertion. A second model checked it. |
| `countdown-lost-in-forced-rotation` | A forced rotation now drains for 60 s by default, which outlasts its countdown. | It passes the old default, 2 s. So does the fault `close_epoch_without_quorum`. |
| `phantom-open-orders-after-forced-rotation`, `sdk-get-order-none-after-closure` | That drain outlasts the first's timeout, and the retention that the second needs. | Both pass with a drain of 2 s. They are not in this suite; the adapter and the SDK have tests of a forced closure. |
| `reopening-removes-all-orders-in-one-block` | It counted removals in the order stream, which now shows every close at once. | `a_short_halt_cancels_every_order_and_removes_them_over_several_blocks` counts them in the engine. |
| `future-batch-time-freezes-candles` | The lease's empty batches take the sequence of its forged one. | `a_fill_with_a_future_time_does_not_stop_the_candles`. The script passes under rules version 3. |
| `genesis-snapshot-hides-governors` | It edits the snapshot format of rules version 3. | `a_genesis_ledger_cannot_override_its_header`. The script passes under rules version 3. |
| `order-log-deadlocks-without-settlement-archive` | It waits until the validators prune blocks that the log lacks. They now keep those, once a batch has settled. | `the_order_log_embeds_the_settlement_blocks_of_its_outage_without_an_archive` |

## The simulator's check for a dropped cancel

It compared a cancel's expiry with the true time only. In seeds 2027020432 and 2027021380 with `--session-clients`, the matchers' clocks had stepped ahead, and two of them answered `Expired`
with a log time past `expires_at`. No client can execute such a request, so the check now also accepts an expiry that the final order log has reached. An independent model reviewed the change, and asked that the margin of 1 s not apply to log time. Seed 2027014254, a real drop, still fails without its fix.

## Two flaky tests under rules version 4

- The fault test's mutations `drop_receipts` and `replay_receipts_in_new_batch` changed a block's first batch. If that only renewed the lease, they changed nothing, and CI failed once. They now take a batch with receipts.
- `overloaded-gateway-stays-ready` failed once although the gateway had logged its lag, probably because it was starved too far to answer two calls in a row. A first fix repeated the overload for four minutes, and an independent
  model refused it as a rerun. On its advice, the throttle now stops tightening once the log has the cause, with the same limits and checks, and each poll is printed. Five of five runs then passed. The cause of the one failure is not confirmed.

## The reproductions as system tests

The 40 scripts of `tests/reproductions` became pytest functions on [one harness](system-test-harness.md). The old and the new ones fail in the same 10 cases on release 0.3.3.

## Tests that counted rounds in blocks

[Pipelining](pipelined-blocks.md) puts four blocks into a round. An independent model reviewed these changes.

- The tests of regional roots now run with a block interval of 98 ms, and keep their limits. In the one with dead relays, the last 30 blocks now include a next leader with the same dead relays, so only the first leader's blocks have the lower limit.
- The five-region failover test waits for 20 blocks instead of 5, because five are in flight when the leader stops.
- The vote checkers of the harness and the simulator also count a finalize vote in a view that a nullify vote covers as a conflict.

## Paged reads of the ledger

The SDK now confirms the ledger with `GetLedgerPage`, whose answers no existing forgery would have changed. So the mock cluster and the forging proxy of the command line's tests
turn that query into `GetLedger`, as for a node of wire version 2. Every forgery then still reaches every confirmed read. No assertion changed.

## An archive and an epoch whose sealed block is lost

`an_archive_fetches_the_epochs_before_one_whose_sealed_block_is_lost` asserted that the archive lacks a block from the middle of that epoch, at the moment when it has the earlier epoch. Since a
[settled batch can vouch for a block](settled-batches-as-trust-anchors.md), the archive rightly fetches that block a moment later: in 11 of 12 seeds within 20 s. The assertion held only by that moment, and one seed lost it when the
timing changed. The test now waits 20 s, and asserts that the archive lacks the holder's last block, which nothing can vouch for.

## An independent reading of these changes

A model that wrote none of them read the change above to the archive's test, all 40 system tests beside their old scripts, the changed tests of consensus, sessions, the SDK, the replica and the gateway, and the earlier changes to
`stale_ledger.rs`, the balance checker, the simulator's clients and the fault test's model. It found no weaker safety checker, and these weaker tests:

| Weaker | Now |
|---|---|
| The test of a gateway without its index passed if the gateway did not answer. | Repaired |
| The test of 100 subscribed markets sent no pings, and that of the overloaded gateway printed no polls. | Repaired |
| The harness allows a command 400 s instead of 150 to 300, a wait 120 s instead of 60 or 90, and a poll 5 s instead of 2. | Open |
| Since finalize sums go only toward the matchers, the test of regional roots allows Tokyo 248 ms instead of 191, and Singapore 282 instead of 225. | It follows [that trade](regional-roots.md). `047c8167` applies the 175 ms limit to every block after the first 12 of a term. |
| The admission tests no longer require refusals during a stall, and allow a window of 1,500 instead of 1,200. | They follow [the new overload control](overload-control.md). `047c8167` derives the bounds from the delay target, and asserts the window's reset and cap again. |
| The simulator's tests of a stale ledger and of a partitioned region had lost assertions. | `047c8167` asserts that no order executes on a stale ledger, and bounds the recovery from a 6 s partition by 7 s. |

The Python test of rules version 3 paused the matchers while its gateway could still be a block behind. It now reads an account first; no assertion changed.

## Refusals across a partition

`no_block_of_an_honest_leader_is_refused_for_slow_voters_or_a_stall` asserted that no voter ever refuses a block. But a leader cannot have a report that never left the other side of a partition, and a proposal that a partition
delayed equals a backdated one ([traces](near-leaders.md#honest-leaders-that-were-still-refused)). The test now checks each refusal after each phase: a partition must have separated that voter from that leader. So none
is allowed with slow jobs alone, or within one side. It also runs 5 s longer, with no refusal at all. Its faults, timing and seeds are unchanged. An independent model reviewed the change.

## A switch that fired in CI

`cancel_on_disconnect_keeps_orders_only_while_it_is_held` found its order cancelled in two of three CI runs, and passed in 12 of 12 parallel runs without the other suites' start. A delay of 3 s in a renewal fires its switch by design.
The last failure began as the build ended and the system tests started at a higher priority. So CI now runs those two suites one after the other, and syncs the build first. The test is unchanged. The cause is inferred:
no log shows the delay. A renewal that overtakes the disarming was the other candidate, but the client keeps schedules in order, and the engine supersedes a late one.

## Automatic locks and sub-accounts in the checkers

The simulator's balance model and `audit`'s bookkeeping now predict automatic locks, and refuse a move out of a family; the simulator also refuses a fill within one. A quarter of the simulator's seeds send these operations, and
open accounts through them instead of through deposits. The other seeds, the scripted tests, and the earlier seeds of the ledger's and the engine's random tests have unchanged traffic. An independent model reviewed the change.

## The page on the TypeScript client

Two fault tests in `web/test/funds.test.js` depended on the page's old calls. The test of an expired unlock waited for a read of `/genesis`, and now waits for the lookup of the request. The mocked ack of a void unlock gained
the `log_height` that every real ack has. Their faults and assertions are unchanged, and an independent model reviewed both.

## Order options and auctions

The random traffic of the engine's property tests and of the simulator now includes options and auctions, so its seeds changed. The golden traffic includes them only under rules version 4, and no digest changed. Two of the simulator's
checkers treat the new effect like an order's. Tests that trade in a market that they have just listed turn its opening auction off. The adapter's tests no longer expect stops to be refused, and its race test for quote amounts now sells,
because only a sell is still sized from the book. The property tests detect each of eight new mutations of the reference matcher.

## Reads of a halted chain

`catch_up` and `gateway_pages` dated a state by its block's timestamp, so they failed whenever the settlement chain halted for 7 s and a matcher or a gateway restarted meanwhile. The manual lets such a node serve the halted
chain's last state, and [`mix_faults` halts the chain](stalls-across-regions.md) across regions. They now date a state no earlier than 2 s before any node showed a later block. Without a halt, that is the old rule.

`colluding_near_leaders_cannot_censor_a_withdrawal` now waits until its validator is ready. In seed 55, that validator answered `Syncing`, and the test timed another client's transaction. No limit, fault or seed changed in either test,
and an independent model reviewed both changes.

## A crash step names its epoch

`scripts/scenario rotation` failed once in CI, with no cause in the kept output, and once in 246 runs on a loaded machine: a restarted matcher closed its connection while the scenario armed its crash. The crash was armed for a
step of *any* handover, and a restarted node first repeats the steps of the handover that it slept through. So it could kill itself early, and the scenario could also test a crash in the wrong handover. The command now names the
epoch. No limit or timing changed. The cause is inferred from the code, because the run deleted the node's log; the error now quotes that log.

The web suite's clusters now keep their data in `/dev/shm`, as the gateway's tests do. In a CI run beside other builds, with a load of 600 and I/O pressure near 90%, ten of its tests failed: a gateway did not answer
for 30 s, and requests and commands expired, which the client reported truly. No test of that suite depends on a disk, and no limit, fault or assertion changed. The cause is inferred from the pressure, not from the nodes' logs.

## The fault test and auctions

Auctions broke the fault test for an hour, because it runs only in CI's examples suite. Its codec could not decode a pair in `Response`, and its newly listed markets opened with an auction that its matching model lacks. It now
turns auctions off for its two markets. **So no fault test covers auctions, stops or sub-accounts;** the simulator and the reference matcher do. No checker or limit changed.

## The SDK's overload test

`refuses_orders_under_sustained_overload_long_before_they_expire` awaited the last of 12,289 requests. A client that needs over 100 ms to start them refuses earlier ones and sends the last, so it depended on the machine's speed. It now awaits
the first outcome, which can only be that refusal, since no matcher accepts anything. An independent model reviewed the change after it had landed.

## The check of dispensable disks

`a_disk_is_dispensable_only_once_an_archive_holds_its_blocks` waited until `admin check-disks` succeeded, and then called it again for its report. The log grows in between. In one CI run, while builds stalled the disk, the archive stayed two
blocks behind for the command's 5 s, and the second call refused, which is the safe answer. The test now asserts the same report on the first success. The stall is inferred from the machine's I/O pressure. Nobody else reviewed this change.

## The fault test and rules version 4

The [promise check](promise-check.md) extended the fault test's models in place. No limit, schedule or workload of an existing size changed. These existing checks did:

- `acks` accepts any of the errors that apply to a rejected action of the new workload, because the manual gives no order of checks. Other accounts' results are still compared exactly.
- `book_views` compares the new markets' reference price exactly.
- `program_payments` counted every owner's operation but a lock as a payment. It now counts transfers and withdrawals, which were the only others.

An independent model reviewed the change before it landed.

## The ledger's age under rules version 3

`e997485b` replaced the model's copy of `LedgerAge` by the lease, also for version 3, where it then used the plain age of the last settlement block. The two differ only in a stall of about half the receipt TTL.
An upgrade run on a starved machine had one: the model expected `SettlementBacklog` for an order that executed, and then reported 2,653 violations. The model again has the
rule of release 0.3.3's own model, for version 3 only. The same recorded history then has none of them.

## Expiries from a deferred block

The simulator's `Retries` check refused a true `Expired` from a final block that no node had stored yet ([seed 2027309518](simulator-findings.md)). It now waits for that block, as
for an ack, and requires it to be at or below the node's committed height. `reports_a_false_expiry_even_if_its_check_is_deferred` shows that a false expiry still fails.
An independent model reviewed the change before it landed.

## Two races in tests

Both failed once in a CI run whose code had passed the run before. No assertion or limit changed, and nobody else reviewed either change.

- `test_exports_and_audit_read_the_new_archives` gave a new archive an ephemeral port, and that node logged `Address already in use`. It now takes ports from a reserved block.
- `executes_a_burst_in_trace_order_across_a_failover` requires that its first order executes, but the order's adjacent cancel executed first, which a session permits. Simulator seeds were loading the machine. Only the final cancel-all
  removes that order now.

## A first order that a cancel-all could supersede

`executes_a_burst_in_trace_order_across_a_failover` failed once in four runs at a load average of about 118: all 15,000 orders got `Superseded`, so the first one, for which the test waits, never executed. The whole trace is due at once, and by
reading, its final cancel-all was queued before the first order had left. The SDK then drops the orders that it covers. The first order is now in another market, and the second is the one that only the cancel-all removes. The test still requires that
the first order executes, but no longer before every cancel, which `check_execution_order` never required. The next CI run showed that the reading was right: the cancel-all passed
the first order, now of the other market, and `may_overtake` called that an error, although the SDK documents it. That function now lets one market's cancel-all pass another market's rows. Nobody else reviewed this change. Why the first order sometimes
waits for seconds is not known, and such a run does not test the failover.

## An order before the matchers had its market

`one_proposal_lists_a_thousand_markets_and_another_retires_them` got "market 5999 is not listed" at a load average of about 500. `governance submit` returns when the validators have finalized the proposal, and the order log embeds that block later.
The test now waits for the market's book, and still requires its one order to succeed. In the same run, `replays_audits_and_exports_a_trace` saw a cancel pass its order, which the SDK permits after 250 ms without an ack. That test is unchanged, and still assumes a machine that is not overloaded.

## A count that the fault test's model lacked

`--size sessions` failed in two of two runs under rules version 5: a gateway's ack of a late cancel-all has `spared_count`, which the model, recorded over wire version 2, lacked. Ignoring the field would have been looser. The model now counts the
orders that each cancel-all leaves, and a mutation changes that count. The second run's history, with 3,059 such acks, then passed.

## The order of CI's timed suites

`cancel_on_disconnect_keeps_orders_only_while_it_is_held` failed again, with `SwitchNotArmed` for its first order. This time the nodes' stall log showed a delay: the order log made nine blocks in 7 s, with stalls of 1 to 2 s, against a switch
of 4 s. The Rust tests had won the race for CI's lock, and so ran at normal priority beside the other suites' builds, at a load average of about 150. In the two runs before, the system tests had won, and this test passed. They now always take the lock first.
The test is unchanged. That the builds caused the stalls is inferred.

## A CI run on a starved machine

The first run in that order failed, and was stopped. Nodes of an interrupted earlier run still held ports, so most Python clusters logged `Address already in use`. Eight of the commands' tests failed too, while the host took 44 to 49% of the
machine's processor time. On the same starved machine, `replays_audits_and_exports_a_trace` then failed once more. It needs a real fix, because it forbids a cancel to pass its order, which the SDK permits after 250 ms.

A model reviewer also found the changed burst test looser: no order of market 0 has to execute, so its checks of the order and of the empty book can pass without testing anything. It should require some across the failover.

## A throttle with a floor

`test_reports_that_it_lacks_the_processor_time_to_follow` timed out in CI, which kept no samples. The gateway's detector had not changed since 0.4.0. The test stopped the whole process for 50 ms at a time, and shrank the time between two stops by a tenth each second.
It had two races:

- An idle gateway needs so little time that only the shortest possible sleep starves it. In seven runs at a load average near 100, the cause appeared after 36, 44 and 54 s with 0.4.0, and after 36, 61, 64 and 79 s with later builds, against a timeout of 90 s.
  From 60 s on, the requested window is below 0.1 ms, so only the scheduler decides the real one.
- The share stopped shrinking once the log named the cause. In a failed run's samples, a stall of the chain did that for half a second, and the gateway kept up for the remaining 60 s.

`strace` now stops only the thread that commits blocks, for 1 s in each iteration of its loop. Delays of 1, 1.5, 2 and 3 s gave the cause after 6, 9, 10 and 15 s, and it stayed. The assertions are unchanged, and 0.4.0 passes too.
A network delay was the other candidate, but the kernel lacks `netem`.

## Rows that an export omits

`replays_audits_and_exports_a_trace` reported "place 64 executed before amend 14" on a starved machine. The guess was supersession, or a real reordering. Pausing one matcher for 1 s lost the same row, and the history showed neither.
The amend executed in order and got `OrderNotResting`. A cancel of another order had passed it in the failover, and `export actions` omits a late request that found no order, as in 0.4.0. The check called every missing row a reordering.
"Cancel 22 executed before its place" is its message for a missing place, which a cancel may supersede after 250 ms.

The test now reads each row's ack. A row may be missing only if it got `Superseded` or `OrderNotResting`, and a later cancel of its account executed no later. For `Superseded`, that cancel must cover it, and some ack must have taken 250 ms.
A superseded row must be missing. Three runs with random pauses of 0.8 s passed.

## A burst that hardly executed

In eight runs of the trace of `executes_a_burst_in_trace_order_across_a_failover`, four of them with 0.4.0, the burst ended within 0.65 s, and 1 to 513 of its 15,000 orders executed. The test started two processes before it stopped the matcher, so the stop could easily miss it.
In one run, the first order was the 15,000th request sent. If a client's task first runs 30 ms after the burst was queued, the client is congested, and sends every cancel first. That is why the first order can wait.

The burst now also has 1,500 orders that no cancel names, and 4,000 more follow over 4 s. The test signals the matcher itself, at the first resting order. An order of market 0 rests before the burst, so the cancel-all always has one to remove.
Executed orders must have gone to two matchers, and each missing row needs a failed request or an ack that explains it. Before, any row could be missing.

## A switch that was shorter than a stall

`cancel_on_disconnect_keeps_orders_only_while_it_is_held` needed every ack within about 2 s, because its switch of 4 s is renewed 1 s after the previous ack. Its last failure logged stalls of that length. The switch now lasts 20 s, and the test still waits
beyond it twice, with unchanged assertions. It takes about 50 s longer.

## A fill in a block's second batch

`proves_a_fill_and_a_balance_offline` failed in 2 of 83 runs, about half of which had random pauses of nodes. It tampered with a receipt of the block's first batch, but a proof has only the fill's receipt, which can be in a later batch. The test now finds that batch.

## Two failures whose tests are unchanged

`test_countdown_of_a_symbol_spares_the_others_unless_the_adapter_is_down` fails if the adapter or the matchers are paused for 1.8 s across the countdown's last second, and passes with a pause of 0.9 s that starts at the same time. The manual documents that fallback, and
the lead of 1 s has no option. So CI now runs the Python tests at the system tests' priority, and the lints at the lowest. The effect on CI was not measured.

`test_revoked_key_blocks_no_cancel_at_a_stale_gateway` once got no ack for a cancel within its 10 s, with one matcher paused. It passed in 3 runs on one contended core, and in 14 with repeated pauses of up to 6 s of matchers, validators or the gateway.
In the failed CI run, another cluster's order log made 26 blocks in 25 s with all its matchers, so a stall is likely, but not shown.

## A lead that is shorter than a stall

The two tests in which a symbol's countdown spares the other symbols now measure round trips to the adapter and the matchers while they wait. A trial in which the matchers' switch fired is repeated only if
one of those took over 250 ms, a quarter of the lead. Otherwise it fails at once, and some trial must spare the other symbol, so an adapter that never does still fails. The countdown before the adapter's kill lasts 20 s instead of 4 s, so that the kill precedes its lead.

A model that wrote none of the changes from [a throttle with a floor](#a-throttle-with-a-floor) to here reviewed them. The throttle's search for its thread could fail on a later thread that had just started or ended, and now stops at the first match.

## Changes for the flow control

A model that wrote none of these read each beside its product change.

| Change | Verdict |
|---|---|
| [`replay` reconnects while it waits](bugs/replay-scenario-closed-connection.md) | As strict. The timeout is the same, and it needs both the stored heights and `Pruned`. No test closes the connection. |
| `a_submission_is_refused_only_after_both_a_delay_and_other_submissions` first removes the free permits | As strict: its five cases are unchanged. With a free permit, a late submission is now served, which a new test requires. |
| A large committee's delivery window stays at 512 KiB instead of falling to 256 | Exact values for [a deliberate floor](bugs/late-probe-answers-throttle-settlement.md). |
| Three pacer tests, and the one for transactions, expect a limit of 55% instead of 75% | The values scale with the limit, and no range is wider. The heaviest of three modelled loads now sits at the limit, so only the middle one tests the controller between its limits. |
| The executor's test lost its case of an awaited background task | That call is gone. The other case is unchanged, and two new tests cover the queued pre-executions. |
| `stale-preexecution.patch` followed the new conflict search | **Looser.** It also kept batches through a change of rules, or a transaction whose accesses are unknown, so the simulator could have caught it without finding a conflict of accounts. It now disables only that search, as before. The simulator was not rerun with it. |

## A switch that fires before the fault

`test_quotes_are_cancelled_after_a_failure` failed once under load, before its fault. The adapter's store shows that the bid was accepted, rested for 3.9 s, and was cancelled at the switch's first deadline, with no renewal. The store's last sync ended 7 s after the placement, so the stall was probably the disk's. The switch worked as specified, but the test never saw the bid.

That test and `test_switch_counts_from_the_last_answer_of_the_gateway` now replace a bid that is cancelled before the fault. Their timeouts, faults and assertions are unchanged. With the adapter paused for 6 s after the placement, the first bid was cancelled, and the test passed with a second. No second model has reviewed this change.

## A CI run beside a large write

Three CLI tests and two Python tests failed in one run, and had passed in the one before. The CLI tests' clusters all stalled within 20 s of the moment at which I began to write a trace of 28 million rows to the same disk. I changed none of those three:
`a_forced_closure_restores_the_schedule_of_a_killed_renewal`, `a_matcher_killed_just_before_a_snapshot_replays_only_the_blocks_after_its_last_one` and `a_revocation_suspends_its_key_while_the_validators_are_down`.
The last one is a lead: after the stall, `revoke-key` failed with "not a trading key of the account", perhaps because its own earlier attempt had executed.
