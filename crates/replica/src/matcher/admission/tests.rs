use std::collections::BTreeMap;

use bexley_ledger::fixtures::TestChain;
use bexley_matching::MatchingEngine;
use bexley_types::{
    Action, BookGeneration, ClientOrderId, Ed25519PublicKey, Ed25519Signature, GovernanceOperation,
    MarketId, NewOrder, Request, SessionId, Side, TimeInForce,
};

use super::{
    window::{MIN_BURST_WORK, MIN_WINDOW_WORK},
    *,
};
use crate::{
    matcher::tests::{create_amend, create_engine, execute_requests},
    tests::{Fixture, START},
};

const MAKER: u32 = 1;
const FLOODER: u32 = 2;
const TRADER: u32 = 3;
const CANCEL_ALL: Action = Action::CancelAll { market: None };

fn create_cancel(id: u64) -> Action {
    Action::Cancel { client_order_id: ClientOrderId(id), market: MarketId(0) }
}

fn create_bid(id: u64) -> Action {
    Action::Place(NewOrder {
        client_order_id: ClientOrderId(id),
        market: MarketId(0),
        side: Side::Buy,
        time_in_force: TimeInForce::Gtc,
        self_trade_mode: Default::default(),
        price_ticks: 1,
        quantity_lots: 1,
    })
}

/// Governance has given `MAKER` 1,000 times the allowance.
struct TestMatcher {
    fixture: Fixture,
    engine: MatchingEngine,
    admission: Admission,
    now: MonotonicTime,
    last_call_id: u64,
}

impl TestMatcher {
    fn new() -> Self {
        let fixture = Fixture::new();
        let mut chain = TestChain::from_genesis(fixture.genesis.clone());
        let account = Some(AccountId(MAKER));
        let operation = GovernanceOperation::SetAllowance { account, multiplier: 1_000 };
        chain.commit_transaction(chain.create_proposal(operation)).unwrap();
        let mut admission = Admission::default();
        admission.refresh_accounts(
            32,
            chain.ledger.get_allowances().unwrap(),
            chain.ledger.get_families(),
        );
        Self { engine: create_engine(&fixture), fixture, admission, now: START, last_call_id: 0 }
    }

    fn create_waiting(&mut self, account: u32, actions: Vec<Action>) -> WaitingRequest {
        self.last_call_id += 1;
        let request = Request {
            book_generation: BookGeneration(0),
            account: AccountId(account),
            public_key: self.fixture.genesis.create_owner(AccountId(account)).get_public_key(),
            request_id: self.last_call_id,
            expires_at: self.fixture.genesis.header.timestamp,
            actions,
        };
        let caller = Caller { connection_id: 0, call_id: self.last_call_id };
        WaitingRequest::new(
            self.now,
            caller,
            SignedRequest { request, signature: Ed25519Signature::ZERO },
        )
    }

    /// Inspects the request if admission asks for that.
    fn offer_request(&mut self, waiting: WaitingRequest) -> Option<WaitingRequest> {
        let waiting = self.admission.add_request(self.now, waiting)?;
        let inspection = Inspection::new(&self.engine, &waiting.signed.request, Timestamp(0));
        self.admission.add_request(
            self.now,
            WaitingRequest { inspection: Some(inspection.into()), ..waiting },
        )
    }

    /// Returns the request's call ID.
    fn send_actions(&mut self, account: u32, actions: Vec<Action>) -> u64 {
        let waiting = self.create_waiting(account, actions);
        assert!(self.offer_request(waiting).is_none());
        self.last_call_id
    }

    fn rest_orders(&mut self, account: u32, order_count: u64) {
        let create_request = |id| self.create_waiting(account, vec![create_bid(id)]).signed;
        let requests = (0..order_count).map(create_request).collect();
        let (_, result) = execute_requests(&self.fixture, &mut self.engine, requests);
        self.admission.record_usage(self.now, &result.usage[0], true);
        let view = self.engine.get_trading_account(AccountId(account)).unwrap();
        assert_eq!(view.open_orders.len() as u64, order_count);
    }

    /// Another matcher has served `work` of the account, whose fees have paid for `credit`.
    fn record_usage(&mut self, account: u32, work: u32, credit: u32) {
        let [charges, credits] = [work, credit].map(|amount| vec![(AccountId(account), amount)]);
        let usage = PayloadUsage { charges, credits, ..Default::default() };
        self.admission.record_usage(self.now, &usage, false);
    }

    /// Returns the work that it has put in the pipeline.
    fn fill_pipeline(&mut self, action: Action, work: usize) -> PipelineWork {
        (0..work / 256).for_each(|_| _ = self.send_actions(MAKER, vec![action; 256]));
        assert_eq!(self.take_released_ids().len(), work / 256);
        self.admission.pipeline
    }

    fn fill_both_windows(&mut self) {
        self.fill_pipeline(create_amend(0), MIN_BURST_WORK);
        self.fill_pipeline(create_cancel(0), CANCEL_WINDOW_COUNT * MIN_BURST_WORK);
    }

    fn take_released_ids(&mut self) -> Vec<u64> {
        self.admission.released.drain(..).map(|waiting| waiting.caller.call_id).collect()
    }

    fn take_refusals(&mut self) -> Vec<(u64, RequestError)> {
        self.admission
            .answered
            .drain(..)
            .map(|(caller, result)| (caller.call_id, result.unwrap_err()))
            .collect()
    }

    /// Completes the released requests after 20 ms, and returns them.
    fn complete_requests(&mut self) -> VecDeque<WaitingRequest> {
        let (released, mut work) =
            (std::mem::take(&mut self.admission.released), PipelineWork::default());
        released.iter().for_each(|waiting| work.add_work(waiting.pipeline_work));
        self.now = self.now.add_us(20_000);
        self.admission.record_batch(self.now, 20_000, work);
        self.admission.finish_work(self.now, work);
        self.admission.expire_requests(self.now);
        released
    }
}

#[test]
fn a_cancel_overtakes_queued_orders_but_follows_the_one_that_it_names() {
    let mut matcher = TestMatcher::new();
    let work = matcher.fill_pipeline(create_amend(0), MIN_BURST_WORK);
    let actions = [1, 2, 3].map(create_amend).into_iter().chain([0, 2].map(create_cancel));
    let ids: Vec<_> = actions.map(|action| matcher.send_actions(TRADER, vec![action])).collect();
    assert_eq!(matcher.take_released_ids(), [ids[3], ids[0], ids[1], ids[4]]);
    let [cancel_all, last] =
        [CANCEL_ALL, create_amend(4)].map(|it| matcher.send_actions(TRADER, vec![it]));
    assert_eq!(matcher.take_released_ids(), [ids[2], cancel_all]);
    matcher.admission.finish_work(START, work);
    assert_eq!(matcher.take_released_ids(), [last]);
}

#[test]
fn absorbs_a_burst_in_order() {
    let mut matcher = TestMatcher::new();
    let accounts = (0..30_000).map(|index| if index % 2 == 0 { MAKER } else { 4 + index % 28 });
    (4..32).for_each(|account| matcher.record_usage(account, 0, 2_000));
    accounts.for_each(|account| _ = matcher.send_actions(account, vec![create_amend(0)]));
    let mut last_ids = BTreeMap::new();
    let completed: Vec<_> = (0..15).flat_map(|_| matcher.complete_requests()).collect();
    for WaitingRequest { caller, signed, .. } in &completed {
        assert!(last_ids.insert(signed.request.account, caller.call_id) < Some(caller.call_id));
    }
    assert_eq!((completed.len(), matcher.take_refusals()), (30_000, Vec::new()));
}

#[test]
fn a_full_queue_refuses_the_heaviest_account_and_serves_the_lightest() {
    for account in [MAKER, FLOODER] {
        let mut matcher = TestMatcher::new();
        let work = matcher.fill_pipeline(create_amend(0), MIN_BURST_WORK);
        let flood_ids: Vec<_> =
            (0..200).map(|_| matcher.send_actions(account, vec![create_amend(0); 256])).collect();
        let id = matcher.send_actions(TRADER, vec![create_amend(0)]);
        let refusals = matcher.take_refusals();
        assert!(refusals.len() >= 200 - MAX_NORMAL_QUEUE_WORK / 256);
        assert!(refusals.iter().all(|(id, _)| flood_ids[64..].contains(id)), "{refusals:?}");
        matcher.take_released_ids();
        matcher.admission.finish_work(START, work);
        assert_eq!(matcher.take_released_ids()[0], id);
    }
}

#[test]
fn accounts_above_their_allowance_get_a_rate_that_more_matchers_do_not_multiply() {
    for (matcher_count, expected_rates) in
        [(1, 27_000..31_000), (2, 18_000..22_000), (12, 35_000..45_000)]
    {
        let (mut matcher, mut total_count) = (TestMatcher::new(), 0);
        (4..32).for_each(|account| matcher.record_usage(account, 400, 0));
        matcher.now = matcher.now.add_us(SECOND_US);
        for millisecond in 0..2_000 {
            matcher.now = matcher.now.add_us(MILLISECOND_US);
            matcher.send_actions(4 + millisecond % 28, vec![create_amend(0); 64]);
            let id = matcher.send_actions(MAKER, vec![create_amend(0)]);
            let released = std::mem::take(&mut matcher.admission.released);
            assert!(released.iter().any(|waiting| waiting.caller.call_id == id));
            for waiting in released {
                matcher.admission.finish_work(matcher.now, waiting.pipeline_work);
                if waiting.caller.call_id != id {
                    matcher.record_usage(FLOODER, 64 * (matcher_count - 1), 0);
                    total_count += u32::from(millisecond >= 1_000) * 64 * matcher_count;
                }
            }
        }
        assert!(expected_rates.contains(&total_count), "{matcher_count}: {total_count}");
    }
}

#[test]
fn refuses_an_account_until_time_or_fees_pay_its_deficit() {
    let mut matcher = TestMatcher::new();
    let find_refusal = |matcher: &mut TestMatcher, account| {
        matcher.send_actions(account, vec![create_amend(0)]);
        matcher.take_refusals().pop().map(|(_, error)| error)
    };
    for account in [MAKER, FLOODER, TRADER] {
        matcher.record_usage(account, 30_100, 0);
    }
    let retry_after_us = 2 * SECOND_US + 1;
    let expected = Some(RequestError::AllowanceExceeded { retry_after_us });
    assert_eq!(
        [MAKER, FLOODER].map(|account| find_refusal(&mut matcher, account)),
        [None, expected]
    );
    matcher.record_usage(TRADER, 0, 101);
    assert_eq!(find_refusal(&mut matcher, TRADER), None);
    matcher.admission.advance_time(Timestamp(retry_after_us - 1));
    assert!(find_refusal(&mut matcher, FLOODER).is_some());
    matcher.admission.advance_time(Timestamp(retry_after_us));
    assert_eq!(find_refusal(&mut matcher, FLOODER), None);
}

#[test]
fn an_account_without_allowance_can_only_cancel_resting_orders() {
    let mut matcher = TestMatcher::new();
    matcher.rest_orders(FLOODER, 4);
    matcher.record_usage(FLOODER, 100_000, 0);
    matcher.fill_pipeline(create_amend(0), MIN_BURST_WORK);
    let [first, _copy, missing, diluted, _second_diluted, mixed, cancel_all] = [
        vec![create_cancel(0)],
        vec![create_cancel(0)],
        vec![create_cancel(7)],
        [1, 7, 8].map(create_cancel).to_vec(),
        [3, 7, 8].map(create_cancel).to_vec(),
        vec![create_cancel(2), create_bid(7)],
        vec![CANCEL_ALL],
    ]
    .map(|actions| matcher.send_actions(FLOODER, actions));
    // The copy and the second diluted request get spare capacity, which is the excess lane's.
    let released = matcher.admission.released.iter();
    let prioritized = released.filter(|waiting| waiting.pipeline_work.excess == 0);
    assert!(prioritized.map(|waiting| waiting.caller.call_id).eq([first, diluted, cancel_all]));
    assert!(matcher.take_refusals().iter().map(|(id, _)| *id).eq([missing, mixed]));
}

#[test]
fn cancels_of_missing_orders_lose_their_priority_under_overload() {
    let mut matcher = TestMatcher::new();
    matcher.rest_orders(TRADER, 1);
    matcher.fill_both_windows();
    let [_missing, resting] =
        [7, 0].map(|id| matcher.send_actions(TRADER, vec![create_cancel(id)]));
    assert_eq!(matcher.take_released_ids(), [resting]);
}

#[test]
fn a_cancel_takes_no_excess_orders_around_the_queue() {
    let mut matcher = TestMatcher::new();
    matcher.rest_orders(FLOODER, 1);
    matcher.record_usage(FLOODER, 400, 0);
    let ids = [(); 8].map(|()| matcher.send_actions(FLOODER, vec![create_amend(0); 256]));
    let cancel_id = matcher.send_actions(FLOODER, vec![CANCEL_ALL]);
    assert_eq!(matcher.take_released_ids(), [&ids[..2], &[cancel_id]].concat());
    assert!(matcher.take_refusals().iter().map(|(id, _)| id).eq(&ids[2..]));
}

#[test]
fn a_sudden_burst_gets_a_small_window_and_a_lasting_load_the_whole_one() {
    let (mut matcher, calm_work) = (TestMatcher::new(), 4 * MIN_BURST_WORK / 16);
    matcher.admission.set_matcher_count(16);
    // Returns the last round's work.
    let mut run_rounds = |round_count, request_count| {
        let mut work = 0;
        for _ in 0..round_count {
            for _ in 0..request_count * usize::from(!matcher.admission.has_queue()) {
                matcher.send_actions(MAKER, vec![create_amend(0); 64]);
            }
            work = 64 * matcher.complete_requests().len();
        }
        work
    };
    assert_eq!(run_rounds(100, 1), 64);
    assert_eq!(run_rounds(4, 32), calm_work);
    // Four seconds at half of the burst's load.
    assert_eq!(run_rounds(200, 16), 1_024);
    assert_eq!(run_rounds(1, 32), 2_048);
    assert_eq!(run_rounds(400, 1), 64);
    assert_eq!(run_rounds(1, 32), calm_work);
}

#[test]
fn a_stall_enlarges_the_window_and_does_not_count_toward_the_wait() {
    let mut matcher = TestMatcher::new();
    matcher.fill_pipeline(create_amend(0), MIN_BURST_WORK);
    (0..100).for_each(|_| _ = matcher.send_actions(MAKER, vec![create_amend(0); 256]));
    for (stall_us, released_work) in [(300_000, 0), (400_000, 6_144), (3 * SECOND_US, 8_192)] {
        matcher.admission.expire_requests(START.add_us(stall_us));
        assert_eq!(256 * matcher.take_released_ids().len(), released_work, "{stall_us}");
    }
    assert_eq!(matcher.take_refusals(), []);
    for (wait_us, is_refused) in [(MAX_WAIT_US, false), (MAX_WAIT_US + 1, true)] {
        let now = START.add_us(3 * SECOND_US + wait_us);
        matcher.admission.record_batch(now, wait_us, PipelineWork::default());
        matcher.admission.expire_requests(now);
        assert_eq!(matcher.admission.has_queue(), !is_refused);
    }
}

/// Keeps a pipeline overloaded whose latency is `round_trip_us` plus 50 µs for each action in it.
/// Returns its final action count.
fn simulate_window(round_trip_us: u64) -> usize {
    let (mut matcher, mut pipeline) = (TestMatcher::new(), VecDeque::new());
    let work = PipelineWork { normal: 64, ..Default::default() };
    for request_count in [64].into_iter().chain([1; 5_000]) {
        (0..request_count).for_each(|_| _ = matcher.send_actions(MAKER, vec![create_amend(0); 64]));
        pipeline.extend(matcher.admission.released.drain(..).map(|_| matcher.now));
        let entered_at = pipeline.pop_front().unwrap();
        let now = matcher.now.max(entered_at.add_us(round_trip_us)).add_us(64 * 50);
        matcher.admission.record_batch(now, now.get_us_since(entered_at), work);
        matcher.admission.finish_work(now, work);
        matcher.now = now;
    }
    matcher.admission.pipeline.normal
}

#[test]
fn the_window_covers_the_round_trip_and_a_bounded_queue() {
    const DELAY_TARGET_US: u64 = 60_000;
    for round_trip_us in [10_000, 100_000] {
        // By Little's law, at 50 µs per action. The base latency includes one request of 64 actions,
        // and the last released request may exceed the window.
        let target_count = ((round_trip_us + DELAY_TARGET_US) / 50) as usize + MIN_WINDOW_WORK;
        let expected_counts = target_count..=target_count + 2 * 64;
        let action_count = simulate_window(round_trip_us);
        assert!(
            expected_counts.contains(&action_count),
            "{action_count} not in {expected_counts:?}"
        );
    }
}

#[test]
fn a_stall_enlarges_the_burst_window_up_to_its_cap_until_a_result_arrives() {
    let mut window = Window::default();
    window.record_stall(400_000);
    assert_eq!((window.get_burst_size(), window.get_size()), (4 * MIN_BURST_WORK, MIN_WINDOW_WORK));
    window.record_batch(START.add_us(400_000), 10_000, 1, 1);
    assert_eq!(window.get_burst_size(), MIN_BURST_WORK);
    window.record_stall(60 * SECOND_US);
    assert_eq!(window.get_burst_size(), MAX_PIPELINE_WORK / 2);
}

#[test]
fn a_stall_is_measured_from_the_last_result() {
    let mut matcher = TestMatcher::new();
    matcher.fill_pipeline(create_amend(0), MIN_BURST_WORK);
    (0..100).for_each(|_| _ = matcher.send_actions(MAKER, vec![create_amend(0); 256]));
    let now = START.add_us(400_000);
    matcher.admission.expire_requests(now);
    assert!(matcher.admission.window.get_burst_size() > MIN_BURST_WORK);
    matcher.admission.record_batch(now, 10_000, PipelineWork::default());
    matcher.admission.expire_requests(now.add_us(50_000));
    assert_eq!(matcher.admission.window.get_burst_size(), MIN_BURST_WORK);
}

#[test]
fn large_slow_blocks_shrink_the_window_and_do_not_become_the_base_latency() {
    let (mut window, mut now) = (Window::default(), START);
    // A calm batch, a stall, and then blocks that each take the whole window, at 20 µs for each action.
    window.record_batch(now, 10_000, 1, 1);
    now = now.add_us(SECOND_US);
    window.record_batch(now, SECOND_US, 1, 1);
    let mut work = 20_000;
    for _ in 0..5_000 {
        let latency_us = 10_000 + 20 * work as u64;
        now = now.add_us(latency_us);
        window.record_batch(now, latency_us, work, work);
        work = window.get_size();
    }
    assert!(work < 6_000, "{work}");
}

#[test]
fn a_latency_of_100_ms_does_not_limit_a_matcher_without_a_backlog() {
    let mut matcher = TestMatcher::new();
    let work = PipelineWork { normal: 512, ..Default::default() };
    // 51,200 actions a second.
    for index in 0..300 {
        matcher.now = matcher.now.add_us(10_000);
        if index >= 10 {
            matcher.admission.record_batch(matcher.now, 100_000, work);
            matcher.admission.finish_work(matcher.now, work);
        }
        matcher.admission.pipeline.add_work(work);
    }
    let id = matcher.send_actions(TRADER, vec![create_amend(0)]);
    assert_eq!(matcher.take_released_ids(), [id]);
}

#[test]
fn a_sustained_overload_refuses_what_exceeds_a_short_queue_at_once() {
    let mut matcher = TestMatcher::new();
    matcher.fill_pipeline(create_amend(0), MIN_BURST_WORK);
    let queue_count = SUSTAINED_WINDOW_COUNT * MIN_WINDOW_WORK / 256;
    for _ in 0..2 * queue_count {
        matcher.send_actions(MAKER, vec![create_amend(0); 256]);
    }
    for (wait_us, refusal_count) in [(MAX_BURST_US - 1, 0), (1, queue_count + 2), (1, 1)] {
        matcher.now = matcher.now.add_us(wait_us);
        matcher.send_actions(MAKER, vec![create_amend(0); 256]);
        assert_eq!(matcher.take_refusals().len(), refusal_count);
    }
    matcher.admission.take_requests().for_each(drop);
    let is_sustained =
        |wait_us| matcher.admission.is_overload_sustained(matcher.now.add_us(wait_us));
    assert_eq!([OVERLOAD_MEMORY_US - 1, OVERLOAD_MEMORY_US].map(is_sustained), [true, false]);
}

#[test]
fn a_maker_does_not_displace_other_accounts_from_a_short_queue() {
    let mut matcher = TestMatcher::new();
    matcher.fill_pipeline(create_amend(0), MIN_BURST_WORK);
    let send_quotes =
        |matcher: &mut TestMatcher| matcher.send_actions(MAKER, vec![create_amend(0); 256]);
    (0..SUSTAINED_WINDOW_COUNT * MIN_WINDOW_WORK / 256).for_each(|_| _ = send_quotes(&mut matcher));
    matcher.now = matcher.now.add_us(MAX_BURST_US);
    let id = matcher.send_actions(TRADER, vec![create_amend(0)]);
    let quote_id = send_quotes(&mut matcher);
    assert!(matcher.take_refusals().iter().map(|(id, _)| *id).eq([id - 1, quote_id]));
}

#[test]
fn only_a_large_allowance_takes_a_sessions_cancels_beyond_their_window() {
    let mut matcher = TestMatcher::new();
    matcher.fill_both_windows();
    let mut actions = vec![create_cancel(7); 256];
    actions.push(create_header(2));
    for (account, expected_work) in [(TRADER, 0), (MAKER, MAX_CANCEL_OVERFLOW_WORK)] {
        (0..100).for_each(|_| _ = matcher.send_actions(account, actions.clone()));
        assert_eq!(256 * matcher.take_released_ids().len(), expected_work, "{account}");
    }
}

#[test]
fn cancels_leave_the_orders_half_of_their_window() {
    let mut matcher = TestMatcher::new();
    matcher.fill_pipeline(create_cancel(0), CANCEL_WINDOW_COUNT * MIN_BURST_WORK);
    (0..8).for_each(|_| _ = matcher.send_actions(MAKER, vec![create_amend(0); 256]));
    assert_eq!(256 * matcher.take_released_ids().len(), MIN_BURST_WORK / 2);
}

#[test]
fn a_cancel_that_removes_an_order_is_never_refused_for_the_allowance() {
    let mut matcher = TestMatcher::new();
    matcher.rest_orders(FLOODER, 2);
    matcher.record_usage(FLOODER, 100_000, 0);
    matcher.fill_pipeline(create_amend(0), MIN_BURST_WORK);
    matcher.send_actions(TRADER, vec![create_amend(0)]);
    let [first, second] =
        [0, 1].map(|id| matcher.send_actions(FLOODER, [id, 7, 8].map(create_cancel).to_vec()));
    assert_eq!(matcher.take_released_ids(), [first]);
    matcher.now = START.add_us(MAX_WAIT_US + 1);
    matcher.admission.record_batch(matcher.now, MAX_WAIT_US, PipelineWork::default());
    matcher.admission.expire_requests(matcher.now);
    assert!(matcher.take_refusals().contains(&(second, RequestError::Overloaded)));
    let retry = matcher.send_actions(FLOODER, [1, 7, 8].map(create_cancel).to_vec());
    assert_eq!(matcher.take_released_ids(), [retry]);
}

#[test]
fn an_account_without_allowance_renews_its_scheduled_cancel_at_a_limited_rate() {
    let mut matcher = TestMatcher::new();
    matcher.record_usage(FLOODER, 100_000, 0);
    let renewal = Action::ScheduleCancelAll { trigger_at: Some(Timestamp(u64::MAX / 2)) };
    for _ in 0..3 {
        let [first, second] = [(); 2].map(|()| matcher.send_actions(FLOODER, vec![renewal]));
        assert_eq!(matcher.take_released_ids(), [first]);
        assert!(matcher.take_refusals().iter().map(|(id, _)| *id).eq([second]));
        matcher.now = matcher.now.add_us(SECOND_US / 4);
    }
}

#[test]
fn a_family_shares_one_allowance() {
    let mut matcher = TestMatcher::new();
    let mut chain = TestChain::from_genesis(matcher.fixture.genesis.clone());
    let [first, second] = ["a", "b"].map(|it| chain.create_subaccount(AccountId(FLOODER), it).0);
    let ledger = &chain.ledger;
    matcher.admission.refresh_accounts(
        second + 1,
        ledger.get_allowances().unwrap(),
        ledger.get_families(),
    );
    matcher.record_usage(first, 100_000, 0);
    let is_refused =
        |it| matcher.admission.meter.get_standing(AccountId(it)).find_refusal_us().is_some();
    assert_eq!([FLOODER, first, second, TRADER].map(is_refused), [true, true, true, false]);
}

#[test]
fn a_changed_default_multiplier_clears_the_deficits_that_it_covers() {
    let mut matcher = TestMatcher::new();
    matcher.record_usage(FLOODER, 100_000, 0);
    matcher.record_usage(MAKER, 100_000_000, 0);
    let mut multipliers = AllowanceMultipliers::default();
    multipliers.set_multiplier(Some(AccountId(MAKER)), 1_000).unwrap();
    multipliers.set_multiplier(None, 2).unwrap();
    matcher.admission.refresh_accounts(32, &Arc::new(multipliers), &Default::default());
    let [cleared, granted] =
        [FLOODER, MAKER].map(|account| matcher.send_actions(account, vec![create_amend(0)]));
    assert_eq!(matcher.take_released_ids(), [cleared]);
    assert!(matcher.take_refusals().iter().map(|(id, _)| *id).eq([granted]));
}

#[test]
fn a_cancel_takes_priority_from_other_connections_only_once_its_signature_is_valid() {
    let mut matcher = TestMatcher::new();
    matcher.rest_orders(TRADER, 1);
    matcher.fill_both_windows();
    for (connection_id, is_valid, is_released) in
        [(1, false, true), (2, true, true), (3, true, false)]
    {
        let mut waiting = matcher.create_waiting(TRADER, vec![create_cancel(0)]);
        waiting.caller.connection_id = connection_id;
        assert!(matcher.offer_request(waiting).is_none());
        let released = matcher.admission.released.pop_front();
        assert_eq!(released.is_some(), is_released, "connection {connection_id}");
        if let Some(released) = released.filter(|_| is_valid) {
            matcher.admission.confirm_claims(matcher.now, &released);
        }
    }
}

#[test]
fn a_cancel_of_an_unexecuted_order_is_not_refused_for_the_allowance() {
    for (cancel, is_queued) in
        [(create_cancel(1), false), (create_cancel(1), true), (CANCEL_ALL, false)]
    {
        let mut matcher = TestMatcher::new();
        matcher.record_usage(FLOODER, 400, 0);
        let work = matcher.fill_pipeline(create_amend(0), MIN_BURST_WORK);
        let order_id = matcher.send_actions(FLOODER, vec![create_bid(1)]);
        let other_id = matcher.send_actions(TRADER, vec![create_amend(0)]);
        matcher.record_usage(FLOODER, if is_queued { 0 } else { 100_000 }, 0);
        let [cancel_id, missing_id] =
            [cancel, create_cancel(7)].map(|action| matcher.send_actions(FLOODER, vec![action]));
        matcher.record_usage(FLOODER, 100_000, 0);
        matcher.admission.finish_work(START.add_us(SECOND_US), work);
        assert_eq!(matcher.take_released_ids(), [order_id, other_id, cancel_id]);
        assert!(matcher.take_refusals().iter().map(|(id, _)| *id).eq([missing_id]));
    }
}

#[test]
fn a_cancel_follows_a_queued_order_with_an_unacked_attempt_up_to_twice_the_deficit_limit() {
    for (deficit_work, resting_count, expected_count) in
        [(59_000, 0, 2), (59_000, 1, 2), (61_000, 0, 0)]
    {
        let mut matcher = TestMatcher::new();
        matcher.rest_orders(if resting_count > 0 { FLOODER } else { TRADER }, 1);
        matcher.record_usage(FLOODER, deficit_work, 0);
        let work = matcher.fill_pipeline(create_amend(0), MIN_BURST_WORK);
        matcher.send_actions(TRADER, vec![create_amend(0)]);
        let order = matcher.create_waiting(FLOODER, vec![create_bid(1)]);
        assert!(
            matcher.offer_request(WaitingRequest { has_unacked_attempt: true, ..order }).is_none()
        );
        matcher.send_actions(FLOODER, vec![CANCEL_ALL]);
        matcher.admission.finish_work(START, work);
        assert_eq!(matcher.take_released_ids().len(), 1 + expected_count, "{deficit_work}");
    }
}

/// With a `floor` below the sequence, the session has an unanswered order.
fn create_header(floor: u64) -> Action {
    let (session_id, requires_switch) = (SessionId(1), false);
    Action::Session(SessionHeader { session_id, sequence: 2, floor, requires_switch })
}

#[test]
fn a_sessions_cancel_passes_the_queued_orders_that_it_covers() {
    let mut matcher = TestMatcher::new();
    matcher.fill_pipeline(create_amend(0), MIN_BURST_WORK);
    let order = matcher.send_actions(TRADER, vec![create_bid(1), create_header(1)]);
    let cancels = [create_cancel(1), CANCEL_ALL]
        .map(|action| matcher.send_actions(TRADER, vec![action, create_header(1)]));
    assert_eq!(matcher.take_released_ids(), cancels);
    let mut ordered = matcher.create_waiting(TRADER, vec![CANCEL_ALL, create_header(1)]);
    ordered.predecessor_ids = vec![order];
    assert!(matcher.offer_request(ordered).is_none());
    assert_eq!(matcher.take_released_ids(), [order, matcher.last_call_id]);
}

#[test]
fn an_account_without_allowance_can_supersede_an_unanswered_order_and_suspend_a_key() {
    let mut matcher = TestMatcher::new();
    matcher.record_usage(FLOODER, 100_000, 0);
    let send_actions = |matcher: &mut TestMatcher, actions, floor_offset| {
        let mut waiting = matcher.create_waiting(FLOODER, actions);
        let (request, session_id) = (&mut waiting.signed.request, SessionId(1));
        let (sequence, requires_switch) = (request.expires_at.0, false);
        request.set_session(SessionHeader {
            session_id,
            sequence,
            floor: sequence - floor_offset,
            requires_switch,
        });
        assert!(matcher.offer_request(waiting).is_none());
        matcher.take_refusals().pop().map(|(_, error)| error)
    };
    let paced = RequestError::AllowanceExceeded { retry_after_us: CLAIM_LIFETIME_US };
    assert_eq!(send_actions(&mut matcher, vec![create_cancel(1)], 1), None);
    assert_eq!(send_actions(&mut matcher, vec![create_cancel(2)], 1), Some(paced));
    matcher.now = matcher.now.add_us(CLAIM_LIFETIME_US + 1);
    assert!(
        send_actions(&mut matcher, vec![create_cancel(2)], 0).is_some_and(|error| error != paced)
    );
    assert_eq!(send_actions(&mut matcher, vec![create_cancel(2)], 1), None);
    let suspension = Action::SuspendKey { public_key: Ed25519PublicKey::ZERO, next_nonce: 0 };
    assert_eq!(send_actions(&mut matcher, vec![suspension], 0), None);
    assert_eq!(matcher.take_released_ids().len(), 3);
}
