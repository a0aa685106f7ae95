//! Seeded comparisons with the reference matcher, and the funding invariants.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Debug,
};

use bexley_matching::{BookEvent, WorkLimits, book::Sweep};
use bexley_types::{
    client_protocol::{OrderStatus, PriceLevelView},
    *,
};

use crate::{harness::*, random_traffic::*, reference::*};

const SEED_COUNT: u64 = 100;
const BLOCK_COUNT: usize = 400;

fn compare_values<T: PartialEq + Debug>(name: &str, actual: T, expected: T) -> Result<(), String> {
    let is_equal = actual == expected;
    is_equal.then_some(()).ok_or_else(|| format!("{name}: expected {expected:?}, got {actual:?}"))
}

struct Comparison {
    traffic: RandomTraffic,
    reference: Reference,
    /// The books as a subscriber rebuilds them from events.
    feed_levels: BTreeMap<(MarketId, Side, u64), u64>,
    /// The variant names of the action results.
    observed_results: BTreeSet<String>,
    safeguard_sequences: BTreeSet<u64>,
    /// The blocks whose events `feed_levels` has.
    feed_block_count: usize,
    has_small_limits: bool,
}

impl Comparison {
    fn new(traffic: RandomTraffic, mutation: Option<Mutation>) -> Self {
        let reference = Reference::new(traffic.exchange.chain.ledger.clone(), mutation);
        let (feed_levels, observed_results, feed_block_count, has_small_limits) =
            Default::default();
        Self {
            traffic,
            reference,
            feed_levels,
            observed_results,
            safeguard_sequences: BTreeSet::new(),
            feed_block_count,
            has_small_limits,
        }
    }

    fn run_seed(seed: u64, mutation: Option<Mutation>) -> Result<BTreeSet<String>, String> {
        let result = Self::run_traffic(RandomTraffic::new(seed), BLOCK_COUNT, mutation);
        result.map_err(|error| format!("seed {seed}, {error}"))
    }

    fn run_traffic(
        traffic: RandomTraffic,
        block_count: usize,
        mutation: Option<Mutation>,
    ) -> Result<BTreeSet<String>, String> {
        let mut comparison = Self::new(traffic, mutation);
        for index in 0..block_count {
            comparison.traffic.execute_block();
            (comparison.compare_results())
                .and_then(|()| comparison.compare_books())
                .and_then(|()| comparison.compare_accounts())
                .map_err(|error| format!("block {index}: {error}"))?;
        }
        comparison.compare_receipts()?;
        Ok(comparison.observed_results)
    }

    /// The engine restarts before each block, which has the limits of one unit, apart from `edit_limits`.
    fn execute_limited_block(
        &mut self,
        elapsed_us: u64,
        payloads: Vec<LogPayload>,
        edit_limits: impl FnOnce(&mut WorkLimits),
    ) {
        let mut limits = WorkLimits {
            free_sweep_count: 1,
            max_block_sweep: Sweep::default(),
            max_expiry_count: 0,
            max_deferred_removal_count: 1,
            max_uncross_work: 1,
            max_firing_work: 1,
            firing_work_per_fill: 0,
        };
        edit_limits(&mut limits);
        let exchange = &mut self.traffic.exchange;
        if exchange.engine.has_due_triggers() && exchange.history.len().is_multiple_of(3) {
            exchange.restart_engine();
        }
        exchange.engine.set_work_limits(limits);
        exchange.execute_block(elapsed_us, payloads);
    }

    /// Executes empty blocks, which remove no closed order by themselves, until every due stop has fired.
    fn finish_firing(&mut self) -> Result<(), String> {
        while self.traffic.exchange.engine.has_due_triggers() {
            let max_work = 1 + self.traffic.exchange.history.len() % 3;
            self.execute_limited_block(0, Vec::new(), |limits| limits.max_firing_work = max_work);
            self.observed_results.insert("DelayedFiring".to_owned());
        }
        self.compare_books()?;
        self.compare_accounts()
    }

    /// Splits the next block into its step of time, its requests and its settlement. Auctions and stops,
    /// which the reference executes at once, finish in between. Closed orders stay across many blocks.
    fn compare_limited_blocks(&mut self) -> Result<(), String> {
        let (elapsed_us, payloads) = self.traffic.create_block();
        let (settlement, requests) = payloads.into_iter().partition(LogPayload::is_settlement);
        let exchange = &mut self.traffic.exchange;
        let expires_at = exchange.get_log_time().add_us(elapsed_us);
        let probes = [BOB, ALICE]
            .map(|it| Request { expires_at, ..exchange.create_request(it, vec![BACKLOG_PROBE]) });
        self.execute_limited_block(elapsed_us, vec![create_payload(probes.into())], |it| {
            it.max_firing_work = 0
        });
        self.compare_results()?;
        (1..MARKET_COUNT)
            .for_each(|_| self.execute_limited_block(0, Vec::new(), |it| it.max_firing_work = 0));
        self.finish_firing()?;
        // The reference cannot refuse the remainder of a request's sweep, which spans no blocks.
        self.execute_limited_block(0, requests, |limits| {
            (limits.max_block_sweep, limits.max_firing_work) =
                (WorkLimits::default().max_block_sweep, 0);
        });
        self.compare_results()?;
        self.finish_firing()?;
        let max_expiry_count = self.traffic.exchange.history.len() % 2;
        self.execute_limited_block(0, settlement, |limits| {
            limits.max_expiry_count = max_expiry_count
        });
        self.compare_results()?;
        self.compare_books()?;
        self.compare_accounts()
    }

    fn compare_results(&mut self) -> Result<(), String> {
        let (block, payloads, result) = self.traffic.exchange.history.last().unwrap();
        let mut acks = result.list_results().into_iter().flatten().flatten();
        let is_backlogged = acks.any(|ack| ack.results[0] == Err(ActionError::SettlementBacklog));
        // A large block has some empty batches.
        let is_marked = payloads.contains(&create_payload(Vec::new()));
        self.reference.advance_time(block.get_header().timestamp, is_backlogged || is_marked);
        let mut steps: Vec<_> = payloads.iter().zip(result.list_results()).collect();
        steps.sort_by_key(|(payload, _)| payload.is_settlement());
        let mut acks = BTreeMap::new();
        for (payload, results) in steps {
            let requests = match payload {
                LogPayload::Requests(batch) => batch.get_requests(),
                LogPayload::Settlement(block) => {
                    self.reference.apply_settlement(block);
                    continue;
                }
            };
            for (SignedRequest { request, .. }, result) in requests.iter().zip(results) {
                let key = (request.account, request.request_id);
                if let Some(first_result) = acks.get(&key) {
                    compare_values("a copy's result", &result, first_result)?;
                    continue;
                }
                acks.extend(result.is_ok().then(|| (key, result.clone())));
                // The reference has no backpressure; `requests.rs` tests it.
                let actual = match result.map(|ack| ack.results[0]) {
                    Ok(Err(ActionError::Superseded { .. })) => {
                        Ok(Err(ActionError::Superseded { floor: 0 }))
                    }
                    other => other,
                };
                // The reference issues no safeguard. `compare_receipts` checks the gaps that those leave.
                if let Ok(Ok(
                    ActionEffect::UnlockIssued { receipt_sequence }
                    | ActionEffect::MoveIssued { receipt_sequence },
                )) = actual
                {
                    let count = &mut self.reference.unlock_count;
                    self.safeguard_sequences.extend(*count..receipt_sequence);
                    *count = receipt_sequence.max(*count);
                }
                let is_backlogged = actual == Ok(Err(ActionError::SettlementBacklog));
                // Each block's first and last request show whether settlement is behind.
                let is_probe = request.actions == [BACKLOG_PROBE] && !is_backlogged && !is_marked;
                if is_probe && request.account == BOB {
                    self.reference.end_auctions();
                }
                // A fill that has reached only a closed stop also refuses new ones in its block.
                let refusal = actual.ok().and_then(Result::err).filter(|error| {
                    is_backlogged
                        || (self.has_small_limits
                            && matches!(error, ActionError::TriggerAlreadyReached { .. }))
                });
                let expected = (self.reference.check_key(request))
                    .map(|()| self.reference.execute_request(request, refusal));
                compare_values(&format!("{request:?}"), &actual, &expected)?;
                if is_probe && request.account == ALICE {
                    self.reference.fire_orders();
                }
                let text = match expected {
                    Ok(result) => format!("{result:?}"),
                    refusal => format!("{refusal:?}"),
                };
                self.observed_results.extend(text.split(['(', ' ', ')']).nth(1).map(str::to_owned));
            }
        }
        Ok(())
    }

    fn compare_books(&mut self) -> Result<(), String> {
        let exchange = &self.traffic.exchange;
        let first_index = std::mem::replace(&mut self.feed_block_count, exchange.history.len());
        for event in exchange.history[first_index..].iter().flat_map(|(.., result)| &result.events)
        {
            if let BookEvent::LevelChanged { market, side, price_ticks, quantity_lots, .. } = *event
            {
                self.feed_levels.insert((market, side, price_ticks), quantity_lots);
            }
        }
        self.feed_levels.retain(|_, quantity_lots| *quantity_lots > 0);
        let mut expected_feed = BTreeMap::new();
        for market in (0..MARKET_COUNT).map(MarketId) {
            let book = exchange.engine.get_order_book(market, usize::MAX).unwrap();
            let expected_ticks = self.reference.prices[usize::from(market.0)].price_ticks;
            compare_values("reference price", book.reference_price_ticks, expected_ticks)?;
            let auction = exchange.engine.get_auction_status(market).unwrap().auction;
            let expected = (self.reference.phases[usize::from(market.0)].auction_end)
                .map(|ends_at| (ends_at, self.reference.find_clearing(market)));
            compare_values(
                "auction",
                auction.map(|it| (it.ends_at, (it.price_ticks, it.volume_lots))),
                expected,
            )?;
            for (side, levels) in [(Side::Buy, book.bids), (Side::Sell, book.asks)] {
                compare_values("levels", &levels, &self.reference.list_levels(market, side))?;
                for PriceLevelView { price_ticks, quantity_lots } in levels {
                    expected_feed.insert((market, side, price_ticks), quantity_lots);
                }
            }
        }
        compare_values("feed", &self.feed_levels, &expected_feed)
    }

    /// An order that awaits removal keeps its reservation and its pair, and its account's timer stays.
    fn compare_accounts(&mut self) -> Result<(), String> {
        let (engine, log_time) = (&self.traffic.exchange.engine, self.reference.log_time);
        let is_pending =
            self.has_small_limits && engine.get_next_due_time().is_some_and(|it| it <= log_time);
        let mask_pair = |status| match status {
            OrderStatus::Untriggered { trigger, .. } if is_pending => {
                OrderStatus::Untriggered { trigger, oco_with: None }
            }
            status => status,
        };
        for account in (0..ACCOUNT_COUNT).map(AccountId) {
            let view = engine.get_trading_account(account).unwrap();
            for funds in &view.funds {
                let expected = self.reference.compute_claims(account, funds.asset);
                let mut reserved_atoms = funds.reserved.0;
                if is_pending && reserved_atoms > expected.0 {
                    reserved_atoms = expected.0;
                    self.observed_results.insert("DelayedRemoval".to_owned());
                }
                compare_values("claims", (reserved_atoms, funds.pending.0), expected)?;
            }
            let actual: BTreeMap<_, _> = (view.open_orders.iter())
                .map(|view| {
                    (view.order.client_order_id, (view.resting_lots, mask_pair(view.status)))
                })
                .collect();
            let expected = (self.reference.orders.iter().filter(|order| order.account == account))
                .map(|order| {
                    let status = mask_pair(self.reference.get_status(order));
                    (order.terms.client_order_id, (order.terms.quantity_lots, status))
                });
            compare_values("open orders", actual, expected.collect())?;
            let actual = view.cancel_all_trigger_at.filter(|time| !is_pending || *time >= log_time);
            let triggers = self.reference.triggers.iter().filter(|(key, _)| key.0 == account);
            compare_values("trigger", actual, triggers.map(|(_, time)| *time).min())?;
        }
        Ok(())
    }

    fn compare_receipts(&mut self) -> Result<(), String> {
        let exchange = &mut self.traffic.exchange;
        let probes =
            [BOB, ALICE].map(|account| exchange.create_request(account, vec![BACKLOG_PROBE]));
        exchange.submit_requests(probes.into());
        self.compare_results()?;
        let exchange = &self.traffic.exchange;
        let mut fills_by_market: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (_, _, result) in &exchange.history {
            for receipt in list_receipts(&result.closed_batches) {
                if receipt.market == MarketId::UNLOCK {
                    let is_expected = receipt.sequence >= self.reference.unlock_count
                        || self.safeguard_sequences.contains(&receipt.sequence);
                    let is_safeguard = matches!(receipt.body, ReceiptBody::Safeguard { .. });
                    compare_values("is_safeguard", is_safeguard, is_expected)?;
                }
                for (fill_sequence, fill) in receipt.iter_fills() {
                    let fills = fills_by_market.entry(receipt.market).or_default();
                    fills.push(*fill);
                    compare_values("fill_sequence", fill_sequence, fills.len() as u64)?;
                }
            }
        }
        compare_values("fills", &fills_by_market, &self.reference.fills)
    }
}

/// The sequencer's thread runs ahead of the books in these blocks.
#[test]
fn large_blocks_equal_the_reference() {
    for seed in 0..4 {
        let mut traffic = RandomTraffic::new(seed);
        traffic.has_large_blocks = true;
        assert_eq!(Comparison::run_traffic(traffic, 4, None).err(), None, "seed {seed}");
    }
}

#[test]
fn engine_equals_reference_matcher() {
    let results: BTreeSet<_> = (0..SEED_COUNT)
        .flat_map(|seed| Comparison::run_seed(seed, None).unwrap_or_else(|error| panic!("{error}")))
        .collect();
    // 6 effects, and 28 errors. The others need key limits, market limits, or many sessions or keys.
    assert_eq!(results.len(), 7 + 28, "{results:?}");
}

#[test]
fn engine_equals_reference_matcher_with_families_and_automatic_locks() {
    let mut seeds = FIRST_FAMILY_SEED..FIRST_FAMILY_SEED + SEED_COUNT / 2;
    let results: BTreeSet<_> = (seeds.clone())
        .flat_map(|seed| Comparison::run_seed(seed, None).unwrap_or_else(|error| panic!("{error}")))
        .collect();
    for name in ["MoveIssued", "RecipientNotInFamily", "RecipientLockDeadlineTooNear"] {
        assert!(results.contains(name), "{results:?}");
    }
    assert!(seeds.any(|seed| Comparison::run_seed(seed, Some(Mutation::FamilyTrades)).is_err()));
}

#[test]
fn engine_with_limits_of_a_few_units_equals_reference_matcher() {
    let mut results = BTreeSet::new();
    for seed in (0..40).chain(FIRST_FAMILY_SEED..FIRST_FAMILY_SEED + 20) {
        let mut comparison = Comparison::new(RandomTraffic::new(seed), None);
        comparison.traffic.execute_block();
        comparison.compare_results().unwrap();
        comparison.has_small_limits = true;
        for index in 0..BLOCK_COUNT {
            assert_eq!(comparison.compare_limited_blocks(), Ok(()), "seed {seed}, block {index}");
        }
        comparison.traffic.exchange.engine.set_work_limits(WorkLimits::default());
        assert_eq!(comparison.compare_receipts(), Ok(()), "seed {seed}");
        results.extend(comparison.observed_results);
    }
    assert!(results.contains("DelayedFiring") && results.contains("DelayedRemoval"), "{results:?}");
}

#[test]
fn comparison_detects_each_mutation() {
    use Mutation::*;
    for mutation in [
        NewestFirst,
        AmendKeepsPriority,
        FillAtTakerPrice,
        PendingIsSpendable,
        LockNeverExpires,
        RemainderIsIgnored,
        NothingIsSuperseded,
        LateCancelSparesNothing,
        SwitchCancelsAll,
        SuspensionIsIgnored,
        SuspensionNeverEnds,
        AnyFillTriggers,
        CountNeverRestarts,
        StopsCascade,
        QuotesNeverTrigger,
        StopIgnoresBand,
        SiblingSurvives,
        PairReservesTwice,
        BreakerNeverTrips,
        AuctionIgnoresReference,
    ] {
        let is_detected =
            (0..SEED_COUNT).any(|seed| Comparison::run_seed(seed, Some(mutation)).is_err());
        assert!(is_detected, "{mutation:?} was not detected");
    }
}

/// The ledger rejects an unfunded receipt, so the absence of rejections is the invariant.
#[test]
fn every_receipt_settles_or_expires() {
    let mut outcomes = Vec::new();
    for seed in
        (SEED_COUNT..3 * SEED_COUNT).chain(FIRST_FAMILY_SEED..FIRST_FAMILY_SEED + SEED_COUNT)
    {
        let mut traffic = RandomTraffic::new(seed);
        (0..BLOCK_COUNT).for_each(|_| traffic.execute_block());
        let exchange = &mut traffic.exchange;
        // The open batch, and then a renewal of the lease, can close meanwhile.
        (0..3).for_each(|_| _ = exchange.settle_batches(usize::MAX));
        // A schedule's receipt waits for that renewal.
        (0..2).for_each(|_| exchange.renew_lease());
        assert_eq!(exchange.engine.get_unresolved_receipt_count(), 0, "seed {seed}");
        assert_eq!(
            exchange.engine.get_batch_position(),
            exchange.chain.ledger.get_replay_position()
        );
        for account in (0..ACCOUNT_COUNT).map(AccountId) {
            let (engine, ledger) = (&exchange.engine, &exchange.chain.ledger);
            let view = engine.get_trading_account(account).unwrap();
            if ledger.get_protocol_config().records_safeguards {
                let log_time = exchange.get_log_time();
                let recorded = (ledger.iter_recorded_triggers())
                    .filter_map(|(key, time)| {
                        (key.0 == account && time >= log_time).then_some(time)
                    })
                    .min();
                let scheduled = view.cancel_all_trigger_at.filter(|time| *time >= log_time);
                assert_eq!(recorded, scheduled, "seed {seed}");
                let mut expected_keys = engine.get_sessions(account).unwrap().suspended_keys;
                expected_keys.retain(|key| ledger.find_trading_key(account, key).is_some());
                let keys = ledger.iter_recorded_suspensions().filter(|key| key.0 == account);
                assert_eq!(Vec::from_iter(keys.map(|key| key.1)), expected_keys, "seed {seed}");
            }
            for funds in view.funds {
                assert!(
                    funds.pending == Amount::ZERO && funds.reserved <= funds.locked,
                    "seed {seed}"
                );
            }
        }
        for payload in exchange.history.iter().flat_map(|(_, payloads, _)| payloads) {
            if let LogPayload::Settlement(block) = payload {
                outcomes.extend(block.iter_receipts().map(|(_, _, outcome)| (seed, outcome)));
            }
        }
    }
    let rejection =
        outcomes.iter().find(|(_, outcome)| matches!(outcome, ReceiptOutcome::Rejected(_)));
    assert_eq!(rejection, None);
    for expected in [ReceiptOutcome::Settled, ReceiptOutcome::Expired] {
        assert!(outcomes.iter().filter(|(_, outcome)| *outcome == expected).count() > 100);
    }
}
