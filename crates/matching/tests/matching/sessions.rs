//! Sessions' limits, retention, switches and fences, and key suspensions.

use bexley_matching::CloseReason;
use bexley_types::{client_protocol::OrderStatus, *};

use crate::{harness::*, order_events::list_closes, speculation::assert_reverts_change_nothing};

const CANCEL_ALL: Action = Action::CancelAll { market: None };
const SUPERSEDED: ActionResult = Err(ActionError::Superseded { floor: 0 });

pub fn create_header(session_id: u64, sequence: u64) -> SessionHeader {
    SessionHeader { session_id: SessionId(session_id), sequence, floor: 0, requires_switch: false }
}

impl Exchange {
    /// The request has the longest lifetime.
    fn sign_in_session(&mut self, header: SessionHeader, actions: &[Action]) -> Request {
        let expires_at = Timestamp(header.sequence + MAX_REQUEST_LIFETIME_US);
        let mut request = Request { expires_at, ..self.create_request(ALICE, actions.to_vec()) };
        request.set_session(header);
        request
    }

    /// Executes `actions` of `ALICE` in one block.
    fn submit_in_session(
        &mut self,
        header: SessionHeader,
        actions: impl IntoIterator<Item = impl ToAction>,
    ) -> Vec<ActionResult> {
        let actions: Vec<_> = actions.into_iter().map(ToAction::to_action).collect();
        let chunks = actions.chunks(MAX_ACTIONS_PER_REQUEST);
        let requests = chunks.map(|actions| self.sign_in_session(header, actions)).collect();
        self.submit_requests(requests).into_iter().flat_map(|ack| ack.unwrap().results).collect()
    }

    fn count_open_orders(&self) -> usize {
        self.engine.get_trading_account(ALICE).unwrap().open_orders.len()
    }
}

fn create_bids(ids: std::ops::Range<u64>) -> impl Iterator<Item = NewOrder> {
    ids.map(|id| create_bid(id, 10 + id % 3, 1))
}

fn create_schedule(trigger_at: Timestamp) -> Action {
    Action::ScheduleSessionCancel { trigger_at: Some(trigger_at) }
}

#[test]
fn refuses_an_invalid_header_and_one_before_rules_version_4() {
    let mut exchange = Exchange::new();
    let header = create_header(1, exchange.get_log_time().0);
    let valid = exchange.sign_in_session(header, &[CANCEL_ALL; MAX_ACTIONS_PER_REQUEST]);
    assert_eq!(exchange.submit_request(&valid).unwrap().results.len(), MAX_ACTIONS_PER_REQUEST);
    let empty = exchange.sign_in_session(header, &[]);
    let expected = RequestError::InvalidActionCount { action_count: 0 };
    assert_eq!(exchange.submit_request(&empty), Err(expected));
    let repeated = exchange.sign_in_session(header, &[Action::Session(header), CANCEL_ALL]);
    assert_eq!(exchange.submit_request(&repeated), Err(RequestError::InvalidSession));
    let results =
        exchange.submit_actions(ALICE, [Action::FenceAccount, create_schedule(Timestamp::MAX)]);
    assert_eq!(results, [Err(ActionError::SessionRequired); 2]);

    let mut exchange = Exchange::with_config(|config| config.rules_version = RulesVersion::V3);
    let expected = RequestError::UnsupportedAction { required_version: RulesVersion::V4 };
    assert_eq!(exchange.submit_request(&valid), Err(expected));
}

#[test]
fn a_cancel_supersedes_an_order_until_that_expires_and_is_then_forgotten() {
    for (session_id, cancel) in [(1, create_cancel(1)), (1, CANCEL_ALL), (2, Action::FenceAccount)]
    {
        let mut exchange = Exchange::with_config(|config| config.parameters.receipt_ttl_us *= 10);
        let now = exchange.get_log_time();
        let order =
            exchange.sign_in_session(create_header(1, now.0), &[create_bid(1, 1, 1).to_action()]);
        exchange.submit_in_session(create_header(session_id, now.0 + 1), [cancel]);
        exchange.restart_engine();
        let elapsed_us = order.expires_at.get_us_since(exchange.get_log_time());
        let result = exchange.execute_block(elapsed_us, vec![create_payload(vec![order])]);
        assert_eq!(result.results[0].to_vec()[0].as_ref().unwrap().results, [SUPERSEDED]);

        let mut idle = Exchange::with_config(|config| config.parameters.receipt_ttl_us *= 10);
        exchange.execute_block(200 * SECOND_US, Vec::new());
        idle.execute_block(200 * SECOND_US, Vec::new());
        assert_eq!(list_chunks(&exchange.engine).len(), list_chunks(&idle.engine).len());
    }
}

#[test]
fn a_settlement_backlog_admits_an_order_once_it_is_superseded() {
    let mut exchange = Exchange::new();
    exchange.execute_block(RECEIPT_TTL_US, Vec::new());
    let now = exchange.get_log_time();
    let order =
        exchange.sign_in_session(create_header(1, now.0), &[create_bid(1, 1, 1).to_action()]);
    assert_eq!(exchange.engine.check_request(&order, now), Err(RequestError::SettlementBacklog));
    exchange.submit_in_session(create_header(1, now.0 + 1), [CANCEL_ALL]);
    assert_eq!(exchange.engine.check_request(&order, now), Ok(()));
    assert_eq!(exchange.submit_request(&order).unwrap().results, [SUPERSEDED]);
}

#[test]
fn many_unrelated_cancels_supersede_no_order() {
    let mut exchange = Exchange::new();
    let now = exchange.get_log_time().0;
    exchange.submit_in_session(create_header(1, now + 1), (1..100_000).map(create_cancel));
    let results = exchange.submit_in_session(create_header(1, now), create_bids(0..2));
    assert!(results[0].is_ok() && results[1] == SUPERSEDED, "{results:?}");
}

#[test]
fn a_fence_from_a_fast_clock_stops_no_later_order_of_another_session() {
    let mut exchange = Exchange::new();
    let now = exchange.get_log_time().0;
    exchange.enter_order(ALICE, create_bid(9, 1, 1));
    let mut fence =
        exchange.sign_in_session(create_header(1, now + 30 * SECOND_US), &[Action::FenceAccount]);
    fence.expires_at = Timestamp(now + 40 * SECOND_US);
    let ack = exchange.submit_request(&fence).unwrap();
    assert_eq!(ack.results, [Ok(ActionEffect::Cancelled { order_count: 1 })]);
    let fenced_at = exchange.get_log_time().0;
    assert_eq!(
        exchange.submit_in_session(create_header(2, fenced_at - 1), create_bids(1..2)),
        [SUPERSEDED]
    );
    assert!(exchange.submit_in_session(create_header(2, fenced_at), create_bids(1..2))[0].is_ok());
}

#[test]
fn a_late_cancel_all_never_cancels_a_newer_order() {
    let mut exchange = Exchange::new();
    let (initial_engine, now) = (exchange.engine.clone(), exchange.get_log_time().0);
    exchange.submit_in_session(create_header(1, now), create_bids(0..500));
    exchange.submit_in_session(create_header(1, now + 2), create_bids(500..9_500));
    exchange.submit_in_session(create_header(2, now + 3), create_bids(9_500..9_510));
    let results = exchange.submit_in_session(create_header(1, now + 1), [CANCEL_ALL]);
    assert_eq!(
        results,
        [Ok(ActionEffect::CancelledOlder { order_count: 510, spared_count: 9_000 })]
    );
    assert_eq!(exchange.count_open_orders(), 9_000);
    // Two searches use up the budget, so the third is refused.
    let results = exchange.submit_in_session(create_header(1, now + 1), [CANCEL_ALL; 3]);
    let spared = ActionEffect::CancelledOlder { order_count: 0, spared_count: 9_000 };
    assert_eq!(results, [Ok(spared), Ok(spared), Err(ActionError::ScanLimitExceeded)]);
    // Another account's searches refuse nothing.
    let fok = set_time_in_force(TimeInForce::Fok, create_ask(1, 1, 9_001)).to_action();
    exchange.enter_order(BOB, create_bid(2, 1, 1));
    let searches = exchange.create_request(BOB, vec![fok; 3]);
    let cancel = exchange.sign_in_session(create_header(1, now + 1), &[CANCEL_ALL]);
    assert_eq!(
        exchange.submit_requests(vec![searches, cancel])[1].as_ref().unwrap().results,
        [Ok(spared)]
    );
    assert_reverts_change_nothing(initial_engine, &exchange, 2);
}

#[test]
fn no_other_keys_search_refuses_a_late_cancel_all() {
    let mut exchange = Exchange::new();
    let public_key = exchange.chain.genesis.issuer.get_public_key();
    exchange
        .commit_command(ALICE, OwnerOperation::AddTradingKey(TradingKey::new(public_key, None)));
    let now = exchange.get_log_time().0;
    let sign_with_key = |exchange: &mut Exchange, sequence, actions: &[Action]| Request {
        public_key,
        ..exchange.sign_in_session(create_header(1, sequence), actions)
    };
    exchange.submit_in_session(create_header(1, now), create_bids(0..9_000));
    exchange.submit_in_session(create_header(1, now + 2), create_bids(9_000..9_001));
    // The trading key's cancels search a market that has only its own newer orders.
    let market = MarketId(1);
    let orders = Vec::from_iter(
        (10_000..10_200).map(|id| NewOrder { market, ..create_bid(id, 1, 1) }.to_action()),
    );
    let requests = vec![
        sign_with_key(&mut exchange, now + 2, &orders),
        sign_with_key(&mut exchange, now + 1, &[Action::CancelAll { market: Some(market) }; 100]),
        exchange.sign_in_session(create_header(1, now + 1), &[CANCEL_ALL]),
    ];
    let acks = Vec::from_iter(exchange.submit_requests(requests).into_iter().map(Result::unwrap));
    assert_eq!(acks[1].results[99], Err(ActionError::ScanLimitExceeded));
    let effect = ActionEffect::CancelledOlder { order_count: 9_200, spared_count: 1 };
    assert_eq!(acks[2].results, [Ok(effect)]);
}

#[test]
fn a_switch_closes_only_its_sessions_orders_at_once_and_no_renewal_revives_them() {
    let mut exchange =
        Exchange::with_config(|config| config.parameters.max_open_orders_per_account = 20_000);
    let (initial_engine, now) = (exchange.engine.clone(), exchange.get_log_time());
    exchange.enter_order(ALICE, create_bid(0, 1, 1));
    for (session_id, ids) in [(1, 1..5_001), (2, 5_001..10_001), (3, 10_001..10_002)] {
        let header = create_header(session_id, now.0);
        exchange.submit_in_session(header, create_bids(ids));
        let delay_us = if session_id == 3 { 50 * SECOND_US } else { SECOND_US };
        exchange.submit_in_session(header, [create_schedule(now.add_us(delay_us))]);
    }
    assert_eq!(exchange.engine.get_next_due_time(), Some(now.add_us(SECOND_US + 1)));
    exchange.execute_block(SECOND_US, Vec::new());
    assert!(
        list_closes(&exchange)
            == vec![(CloseReason::ScheduledCancel, exchange.get_log_time()); 10_000]
    );
    assert!(exchange.get_claims(ALICE, QUOTE).0 > 50_000, "one block removed most orders");

    exchange.restart_engine();
    let header = create_header(2, exchange.get_log_time().0);
    let actions =
        [create_schedule(now.add_us(50 * SECOND_US)), create_bid(20_000, 1, 1).to_action()];
    assert!(exchange.submit_in_session(header, actions).iter().all(Result::is_ok));
    exchange.restart_engine();
    assert_eq!(exchange.enter_order(BOB, create_ask(1, 2, 9)).filled_lots, 1);
    (0..10).for_each(|_| _ = exchange.execute_block(1, Vec::new()));
    assert_eq!(exchange.list_levels(Side::Buy), [(1, 2)]);
    let view = exchange.engine.get_sessions(ALICE).unwrap();
    assert!(view.orders.iter().map(|order| order.client_order_id.0).eq([20_000]));
    assert!(view.switches.iter().map(|switch| switch.session_id.0).eq([2, 3]));
    assert_reverts_change_nothing(initial_engine, &exchange, 3);
}

/// Each of these blocks removes as many orders. Other processes cannot shorten the fastest one.
#[test]
fn the_cost_of_a_block_does_not_depend_on_the_orders_that_a_switch_has_left() {
    let mut exchange =
        Exchange::with_config(|config| config.parameters.max_open_orders_per_account = 400_000);
    let now = exchange.get_log_time();
    let header = create_header(1, now.0);
    let results = exchange.submit_in_session(header, (0..400_000).map(|id| create_bid(id, 1, 1)));
    assert!(results.iter().all(Result::is_ok));
    exchange.submit_in_session(header, [create_schedule(now.add_us(SECOND_US))]);
    exchange.execute_block(SECOND_US, Vec::new());
    assert_eq!(list_closes(&exchange).len(), 400_000);
    let durations = Vec::from_iter((0..190).map(|_| {
        let start_time = std::time::Instant::now();
        assert_eq!(exchange.execute_block(1, Vec::new()).events.len(), 2_048);
        start_time.elapsed()
    }));
    let [first, last] = [&durations[..40], &durations[150..]].map(|it| *it.iter().min().unwrap());
    assert!(first < 5 * last, "an early block took {first:?}, and a late one {last:?}");
}

#[test]
fn a_renewal_revives_no_order_while_other_expiries_delay_the_due_switch() {
    let mut exchange = Exchange::new();
    let (now, expires_at) = (exchange.get_log_time(), exchange.get_log_time().add_us(SECOND_US));
    exchange.submit_in_session(create_header(1, now.0), create_bids(0..1));
    exchange.submit_in_session(create_header(1, now.0 + 1), [create_schedule(expires_at)]);
    let time_in_force = TimeInForce::GoodTillTime { expires_at };
    exchange
        .submit_actions(BOB, create_bids(0..3_000).map(|it| set_time_in_force(time_in_force, it)));

    let mut requests: Vec<_> =
        (0..2_000).map(|_| exchange.create_request(BOB, vec![create_cancel(9_999)])).collect();
    let renewal = create_schedule(now.add_us(50 * SECOND_US));
    requests.push(exchange.sign_in_session(create_header(1, now.0 + 2), &[renewal]));
    exchange.execute_block(SECOND_US + 1, vec![create_payload(requests)]);
    assert_eq!(exchange.count_open_orders(), 0);
}

#[test]
fn a_switch_outlives_its_sessions_sequence_numbers() {
    let mut exchange = Exchange::new();
    let now = exchange.get_log_time();
    let actions = [create_schedule(now.add_us(90 * SECOND_US)), create_bid(1, 1, 1).to_action()];
    exchange.submit_in_session(create_header(1, now.0), actions);
    exchange.execute_block(80 * SECOND_US, Vec::new());
    exchange.restart_engine();
    assert_eq!(exchange.get_order_status(ALICE, 1), Some(OrderStatus::Resting));
    exchange.execute_block(10 * SECOND_US, Vec::new());
    assert_eq!(exchange.get_order_status(ALICE, 1), Some(OrderStatus::Cancelled));
}

#[test]
fn an_account_arms_a_limited_number_of_switches() {
    let mut exchange = Exchange::new();
    let (now, limit) = (exchange.get_log_time(), MAX_ARMED_SESSIONS_PER_ACCOUNT);
    let mut schedule = |session_id: u32, trigger_at| {
        let header = create_header(session_id.into(), now.0);
        exchange.submit_in_session(header, [Action::ScheduleSessionCancel { trigger_at }])[0]
    };
    assert!((1..=limit).all(|id| schedule(id, Some(Timestamp::MAX)).is_ok()));
    assert_eq!(
        schedule(99, Some(Timestamp::MAX)),
        Err(ActionError::TooManyArmedSessions { limit })
    );
    assert!(schedule(1, Some(Timestamp::MAX)).is_ok() && schedule(2, None).is_ok());
    assert!(schedule(99, Some(Timestamp::MAX)).is_ok());
}

#[test]
fn an_order_that_requires_a_switch_does_not_rest_after_a_forced_closure() {
    let mut exchange = Exchange::new();
    let header =
        SessionHeader { requires_switch: true, ..create_header(1, exchange.get_log_time().0) };
    let actions = [create_schedule(Timestamp::MAX), create_bid(1, 1, 1).to_action()];
    assert!(exchange.submit_in_session(header, actions).iter().all(Result::is_ok));
    exchange.start_second_generation();
    exchange.execute_block(1, Vec::new());
    exchange.settle_batches(usize::MAX);
    let orders = [create_bid(2, 1, 1), set_time_in_force(TimeInForce::Ioc, create_bid(3, 1, 1))];
    let results = exchange.submit_in_session(header, orders);
    assert!(matches!(results[..], [Err(ActionError::SwitchNotArmed), Ok(_)]), "{results:?}");
}

#[test]
fn the_ledger_restores_a_scheduled_cancel_after_a_forced_closure() {
    let mut exchange = Exchange::new();
    let timeout_us = Some(5 * SECOND_US);
    exchange.commit_command(ALICE, OwnerOperation::SetCancelAfterClosure { timeout_us });
    assert_eq!(exchange.engine.get_next_due_time(), None);
    exchange.start_second_generation();
    // The new matchers start late.
    exchange.execute_block(20 * SECOND_US, Vec::new());
    exchange.settle_batches(usize::MAX);
    exchange.restart_engine();
    [ALICE, BOB]
        .into_iter()
        .for_each(|account| _ = exchange.enter_order(account, create_bid(1, 1, 1)));
    for (elapsed_us, expected) in
        [(4 * SECOND_US, OrderStatus::Resting), (SECOND_US, OrderStatus::Cancelled)]
    {
        exchange.execute_block(elapsed_us, Vec::new());
        let statuses = [ALICE, BOB].map(|account| exchange.get_order_status(account, 1).unwrap());
        assert_eq!(statuses, [expected, OrderStatus::Resting]);
    }
}

#[test]
fn a_copy_that_is_signed_during_the_retention_never_executes() {
    for (rules_version, executes_twice) in [(RulesVersion::V3, true), (RulesVersion::V4, false)] {
        let mut exchange = Exchange::with_config(|config| config.rules_version = rules_version);
        let request = exchange.create_request(ALICE, vec![CANCEL_ALL]);
        let first_result = exchange.submit_request(&request);
        let retention_us = exchange.chain.ledger.get_parameters().result_retention_us;
        let expires_at = request.expires_at.add_us(retention_us + MAX_REQUEST_LIFETIME_US);
        let payload = create_payload(vec![Request { expires_at, ..request }]);
        let result =
            exchange.execute_block(expires_at.get_us_since(exchange.get_log_time()), vec![payload]);
        assert_eq!(result.results[0].to_vec()[0] != first_result, executes_twice);
    }
}

#[test]
fn the_status_of_a_request_is_unknown_only_after_its_retention_or_a_closure() {
    let mut exchange = Exchange::new();
    let [executed, lost] = [(); 2].map(|()| exchange.create_request(ALICE, vec![CANCEL_ALL]));
    let ack = RequestStatus::Executed(exchange.submit_request(&executed).unwrap());
    let retention_us = exchange.chain.ledger.get_parameters().result_retention_us;
    for (elapsed_us, expected) in [
        (0, [ack.clone(), RequestStatus::Pending]),
        (REQUEST_LIFETIME_US, [ack.clone(), RequestStatus::NeverExecuted]),
        (retention_us, [ack, RequestStatus::Unknown]),
        (MAX_REQUEST_LIFETIME_US, [RequestStatus::Unknown, RequestStatus::Unknown]),
    ] {
        exchange.execute_block(elapsed_us, Vec::new());
        let get_status =
            |request: &Request| exchange.engine.get_request_status(&request.get_identity());
        assert_eq!([&executed, &lost].map(get_status), expected);
    }
    let recent = exchange.create_request(ALICE, vec![CANCEL_ALL]).get_identity();
    exchange.start_second_generation();
    assert_eq!(exchange.engine.get_request_status(&recent), RequestStatus::Unknown);
}

pub struct KeyTest {
    pub exchange: Exchange,
    pub public_key: Ed25519PublicKey,
}

impl KeyTest {
    pub fn new() -> Self {
        let exchange = Exchange::new();
        Self {
            public_key: exchange.chain.genesis.create_owner(AccountId(99)).get_public_key(),
            exchange,
        }
    }

    fn create_addition(&self) -> OwnerOperation {
        OwnerOperation::AddTradingKey(TradingKey::new(self.public_key, None))
    }

    pub fn add_key(&mut self) {
        self.exchange.commit_command(ALICE, self.create_addition());
    }

    pub fn suspend_key(&mut self, next_nonce: u64) -> ActionResult {
        self.exchange
            .submit_action(ALICE, Action::SuspendKey { public_key: self.public_key, next_nonce })
    }

    fn submit_with_key(&mut self, action: Action) -> RequestResult {
        let request = self.exchange.create_request(ALICE, vec![action]);
        self.exchange.submit_request(&Request { public_key: self.public_key, ..request })
    }

    pub fn can_trade(&mut self) -> bool {
        self.exchange.restart_engine();
        let result = self.submit_with_key(CANCEL_ALL);
        assert!(result.is_ok() || result == Err(RequestError::UnauthorizedKey { account: ALICE }));
        result.is_ok()
    }

    fn count_suspensions(&self) -> usize {
        self.exchange.engine.get_sessions(ALICE).unwrap().suspended_keys.len()
    }
}

#[test]
fn a_suspension_lasts_from_its_ack_until_the_key_is_added_again_or_revoked() {
    let mut test = KeyTest::new();
    let (initial_engine, public_key) = (test.exchange.engine.clone(), test.public_key);
    test.add_key();
    let ack = test.submit_with_key(Action::SuspendKey { public_key, next_nonce: 1 }).unwrap();
    assert_eq!(ack.results, [Err(ActionError::OwnerKeyRequired)]);
    assert!(test.can_trade());
    assert_eq!(test.suspend_key(1), Ok(ActionEffect::KeySuspended));
    assert!(!test.can_trade());
    test.add_key();
    assert!(test.can_trade());
    // A delayed suspension does not undo the later addition.
    assert_eq!(test.suspend_key(1), SUPERSEDED);
    assert!(test.can_trade());
    test.suspend_key(2).unwrap();
    assert_eq!(test.count_suspensions(), 1);
    test.exchange.commit_command(ALICE, OwnerOperation::RevokeTradingKey { public_key });
    test.suspend_key(2).unwrap();
    assert!(!test.can_trade() && test.count_suspensions() == 0);
    assert_reverts_change_nothing(initial_engine, &test.exchange, 4);
}

#[test]
fn a_suspension_refuses_the_next_request_of_its_block() {
    let mut test = KeyTest::new();
    test.add_key();
    let KeyTest { mut exchange, public_key } = test;
    let mut requests: Vec<_> = (0..2_000)
        .map(|_| Request { public_key, ..exchange.create_request(ALICE, vec![create_cancel(1)]) })
        .collect();
    let suspension = Action::SuspendKey { public_key, next_nonce: 1 };
    requests[1_000] = exchange.create_request(ALICE, vec![suspension]);
    let results = exchange.submit_requests(requests);
    let refusal = Err(RequestError::UnauthorizedKey { account: ALICE });
    assert!(results[..=1_000].iter().all(Result::is_ok));
    assert!(results[1_001..].iter().all(|result| *result == refusal));
}

#[test]
fn a_keyed_transaction_also_ends_a_suspension() {
    let mut test = KeyTest::new();
    test.add_key();
    let revocation = OwnerOperation::RevokeTradingKey { public_key: test.public_key };
    for (nonce, operation) in [(1, test.create_addition()), (2, revocation)] {
        test.suspend_key(nonce).unwrap();
        assert_eq!(test.count_suspensions(), 1);
        let chain = &test.exchange.chain;
        let command =
            chain.create_keyed_command(nonce, KeyedOperation::Owner { account: ALICE, operation });
        let transaction =
            chain.genesis.sign_keyed_command(KeyedCommand { sequence: Some(nonce), ..command });
        test.exchange.commit_transaction(transaction).unwrap();
        assert_eq!(test.count_suspensions(), 0);
    }
}

#[test]
fn an_addition_that_the_matchers_see_late_does_not_end_a_suspension() {
    let mut test = KeyTest::new();
    let addition = test.exchange.chain.create_command(ALICE, test.create_addition());
    let block = test.exchange.commit_settlement(0, &[addition], 0);
    test.suspend_key(1).unwrap();
    test.exchange.execute_block(1, vec![LogPayload::Settlement(block)]);
    assert!(!test.can_trade());
}

#[test]
fn suspensions_are_limited_and_exclude_the_owner_key() {
    let (mut exchange, limit) = (Exchange::new(), MAX_SUSPENDED_KEYS_PER_ACCOUNT);
    let owner_key = exchange.chain.genesis.create_owner(ALICE).get_public_key();
    let keys = (0..=limit as u8).map(|byte| Ed25519PublicKey([byte; 32])).chain([owner_key]);
    let actions = keys.map(|public_key| Action::SuspendKey { public_key, next_nonce: 1 });
    let results = exchange.submit_actions(ALICE, actions);
    let errors = [ActionError::TooManySuspendedKeys { limit }, ActionError::OwnerKeyNotSuspendable];
    assert!(results.into_iter().filter_map(Result::err).eq(errors));
}
