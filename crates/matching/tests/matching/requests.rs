//! Admission, trading keys, retries and backpressure.

use bexley_matching::BookEvent;
use bexley_types::{client_protocol::OrderStatus, *};

use crate::harness::*;

const RETENTION_US: u64 = 30 * SECOND_US;

fn create_ioc_request(exchange: &mut Exchange, id: u64) -> Request {
    let order = set_time_in_force(TimeInForce::Ioc, create_bid(id, 100, 1));
    exchange.create_request(BOB, vec![Action::Place(order)])
}

fn advance_log_time(exchange: &mut Exchange, time: Timestamp) {
    exchange.advance_settlement(time.get_us_since(exchange.get_log_time()), &[], usize::MAX);
}

#[test]
fn retries_after_restart_return_the_first_result() {
    let mut exchange = Exchange::new();
    exchange.enter_order(ALICE, create_ask(1, 100, 20));
    let request = create_ioc_request(&mut exchange, 1);
    let results = exchange.submit_requests(vec![request.clone(); 2]);
    assert!(results[0].is_ok() && results[0] == results[1]);
    exchange.restart_engine();
    assert_eq!(exchange.submit_requests(vec![request; 12]), vec![results[0].clone(); 12]);
    assert_eq!(exchange.list_levels(Side::Sell), [(100, 19)]);
}

#[test]
fn requests_in_reverse_order_are_all_accepted() {
    let mut exchange = Exchange::new();
    exchange.enter_order(ALICE, create_ask(1, 100, 20));
    let mut requests: Vec<_> = (0..20).map(|id| create_ioc_request(&mut exchange, id)).collect();
    requests.reverse();
    assert!(exchange.submit_requests(requests).iter().all(Result::is_ok));
    assert_eq!(exchange.get_last_result().fill_count, 20);
}

#[test]
fn result_and_order_are_retained_until_expiry_plus_retention() {
    let mut exchange = Exchange::new();
    exchange.enter_order(ALICE, create_ask(1, 100, 20));
    let [executed, undelivered] = [1, 2].map(|id| create_ioc_request(&mut exchange, id));
    let result = exchange.submit_request(&executed);
    let log_time = executed.expires_at.add_us(RETENTION_US);
    advance_log_time(&mut exchange, log_time);
    assert_eq!(exchange.engine.check_request(&executed, log_time), Ok(()));
    let payload = create_payload(vec![executed.clone(), undelivered]);
    let results = exchange.execute_block(0, vec![payload.clone()]).list_results();
    assert_eq!(results, [[result, Err(RequestError::Expired { log_time })]]);
    assert_eq!(
        [1, 2].map(|id| exchange.get_order_status(BOB, id)),
        [Some(OrderStatus::Filled), None]
    );

    exchange.execute_block(1, Vec::new());
    assert_eq!(exchange.get_order_status(BOB, 1), None);
    let results = exchange.execute_block(MAX_REQUEST_LIFETIME_US - 1, vec![payload.clone()]);
    assert!(results.list_results()[0][0].is_ok());
    let results = exchange.execute_block(1, vec![payload]).list_results();
    assert_eq!(results[0][0], Err(RequestError::Expired { log_time: exchange.get_log_time() }));
    assert_eq!(exchange.list_levels(Side::Sell), [(100, 19)]);
}

#[test]
fn maker_record_outlives_the_request_that_placed_it() {
    let mut exchange = Exchange::new();
    let mut request = exchange.create_request(ALICE, vec![create_ask(1, 100, 1).to_action()]);
    request.expires_at = exchange.get_log_time().add_us(MAX_REQUEST_LIFETIME_US);
    exchange.submit_request(&request).unwrap();
    exchange.enter_order(BOB, create_bid(1, 100, 1));
    advance_log_time(&mut exchange, request.expires_at.add_us(RETENTION_US));
    assert_eq!(exchange.get_order_status(ALICE, 1), Some(OrderStatus::Filled));
}

#[test]
fn retry_record_is_exact_across_segment_reuse() {
    let mut exchange = Exchange::with_config(|config| config.parameters.result_retention_us = 0);
    let mut rounds = Vec::new();
    for _ in 0..25 {
        let requests: Vec<_> = (0..3_000).map(|id| create_ioc_request(&mut exchange, id)).collect();
        rounds.push((requests.clone(), exchange.submit_requests(requests)));
        exchange.advance_settlement(SECOND_US, &[], 0);
    }
    exchange.advance_settlement(MAX_REQUEST_LIFETIME_US, &[], 0);
    for (requests, first_results) in rounds {
        let log_time = exchange.get_log_time().add_us(BLOCK_INTERVAL_US);
        let is_retained = log_time <= requests[0].expires_at.add_us(MAX_REQUEST_LIFETIME_US);
        let expected = if is_retained {
            first_results
        } else {
            vec![Err(RequestError::Expired { log_time }); 3_000]
        };
        assert!(exchange.submit_requests(requests) == expected);
    }
}

#[test]
fn invalid_request_gets_a_typed_error_and_is_not_recorded() {
    let mut exchange = Exchange::new();
    let valid = create_ioc_request(&mut exchange, 1);
    let (log_time, book_generation, account) =
        (exchange.get_log_time(), BookGeneration(0), AccountId(u32::MAX));
    let cases = [
        (
            Request { actions: Vec::new(), ..valid.clone() },
            RequestError::InvalidActionCount { action_count: 0 },
        ),
        (
            Request { actions: vec![create_cancel(1); 257], ..valid.clone() },
            RequestError::InvalidActionCount { action_count: 257 },
        ),
        (Request { account, ..valid.clone() }, RequestError::UnknownAccount { account }),
        (
            Request { account: ALICE, ..valid.clone() },
            RequestError::UnauthorizedKey { account: ALICE },
        ),
        (Request { expires_at: Timestamp(0), ..valid.clone() }, RequestError::Expired { log_time }),
        (
            Request { expires_at: Timestamp::MAX, ..valid.clone() },
            RequestError::ExpiryTooFar { log_time },
        ),
        (
            Request { book_generation: BookGeneration(1), ..valid.clone() },
            RequestError::FutureGeneration { book_generation },
        ),
    ];
    for (request, expected) in cases {
        assert_eq!(exchange.engine.check_request(&request, log_time), Err(expected));
        let result = exchange.execute_block(0, vec![create_payload(vec![request])]);
        assert_eq!((result.list_results(), result.events), (vec![vec![Err(expected)]], vec![]));
    }
    assert_eq!(exchange.submit_request(&valid).unwrap().log_height, exchange.header.height);
}

#[test]
fn request_of_an_older_generation_never_executes() {
    let mut exchange = Exchange::new();
    let request = create_ioc_request(&mut exchange, 1);
    exchange.start_second_generation();
    exchange.restart_engine();
    let book_generation = BookGeneration(1);
    assert_eq!(
        exchange.submit_request(&request),
        Err(RequestError::OutcomeUnknown { book_generation })
    );
    assert!(exchange.submit_request(&Request { book_generation, ..request }).is_ok());
}

#[test]
fn trading_key_trades_until_it_expires_or_is_revoked() {
    for is_revoked in [false, true] {
        let mut exchange = Exchange::new();
        let public_key = exchange.chain.genesis.create_owner(AccountId(99)).get_public_key();
        let expires_at = (!is_revoked).then(|| exchange.get_log_time().add_us(SECOND_US));
        exchange.commit_command(
            ALICE,
            OwnerOperation::AddTradingKey(TradingKey::new(public_key, expires_at)),
        );
        let actions = vec![
            create_ask(1, 100, 1).to_action(),
            Action::Unlock { asset: BASE, amount: Amount(1) },
        ];
        let request = Request { public_key, ..exchange.create_request(ALICE, actions) };
        let ack = exchange.submit_request(&request).unwrap();
        assert!(matches!(ack.results[..], [Ok(_), Err(ActionError::OwnerKeyRequired)]));

        exchange.execute_block(SECOND_US, Vec::new());
        if is_revoked {
            exchange.commit_command(ALICE, OwnerOperation::RevokeTradingKey { public_key });
        }
        assert_eq!(exchange.submit_request(&request), Ok(ack));
        let other_key = Request { public_key: Ed25519PublicKey::ZERO, ..request.clone() };
        for request in [other_key, Request { request_id: 0, ..request }] {
            assert_eq!(
                exchange.submit_request(&request),
                Err(RequestError::UnauthorizedKey { account: ALICE })
            );
        }
    }
}

#[test]
fn backpressure_refuses_orders_and_admits_cancels() {
    let triggers: [fn(&mut Exchange); 3] = [
        |exchange| _ = exchange.enter_order(BOB, create_bid(1, 100, 1)),
        |exchange| _ = exchange.advance_settlement(RECEIPT_TTL_US / 2, &[], 0),
        |exchange| _ = exchange.execute_block(RECEIPT_TTL_US / 2, Vec::new()),
    ];
    let versions = [RulesVersion::V1, RulesVersion::V2];
    for (start_backlog, version) in triggers.into_iter().flat_map(|t| versions.map(|v| (t, v))) {
        let mut exchange = Exchange::with_config(|config| {
            config.parameters.max_unresolved_receipts = 1;
            config.rules_version = version;
        });
        exchange.submit_actions(ALICE, [1, 2, 3].map(|id| create_ask(id, 100, 9)));
        exchange.enter_order(BOB, create_bid(1, 100, 1));
        start_backlog(&mut exchange);
        let request = create_ioc_request(&mut exchange, 2);
        let expected = RequestError::SettlementBacklog;
        assert_eq!(exchange.engine.check_request(&request, exchange.get_log_time()), Err(expected));
        let logged = create_ioc_request(&mut exchange, 3);
        let logged_result = exchange.submit_request(&logged);
        let expected = match version {
            RulesVersion::V1 => Err(expected),
            _ => Ok(vec![Err(ActionError::SettlementBacklog)]),
        };
        assert_eq!(logged_result.clone().map(|ack| ack.results), expected);
        let cancelled = Ok(ActionEffect::Cancelled { order_count: 1 });
        assert_eq!(exchange.submit_action(ALICE, create_cancel(2)), cancelled);
        let results =
            exchange.submit_actions(ALICE, [create_ask(4, 100, 1).to_action(), create_cancel(3)]);
        assert_eq!(results, [Err(ActionError::SettlementBacklog), cancelled]);

        let elapsed_us = exchange.get_log_time().get_us_since(exchange.chain.header.timestamp);
        let block = exchange.commit_settlement(elapsed_us, &[], usize::MAX);
        exchange.execute_block(0, vec![LogPayload::Settlement(block)]);
        exchange.submit_request(&request).unwrap();
        assert_eq!(exchange.get_last_result().fill_count, 1);
        // In version 2, a copy of the logged request cannot execute after that later request.
        let is_recorded = exchange.submit_request(&logged) == logged_result;
        assert_eq!(is_recorded, version == RulesVersion::V2);
    }
}

#[test]
fn short_lived_repeat_does_not_shorten_the_retention_of_the_executed_order() {
    let mut exchange = Exchange::new();
    let order = set_time_in_force(TimeInForce::Fok, create_bid(7, 100, 5));
    exchange.enter_order(ALICE, create_ask(1, 100, 5));
    let retention_end = exchange.get_log_time().add_us(REQUEST_LIFETIME_US + RETENTION_US);
    exchange.enter_order(BOB, order);
    let mut repeat = exchange.create_request(BOB, vec![order.to_action()]);
    repeat.expires_at = exchange.get_log_time().add_us(SECOND_US);
    assert_eq!(
        exchange.submit_request(&repeat).unwrap().results,
        [Err(ActionError::FokNotFillable)]
    );
    advance_log_time(&mut exchange, retention_end);
    assert_eq!(exchange.get_order_status(BOB, 7), Some(OrderStatus::Filled));
}

#[test]
fn repeat_that_did_nothing_does_not_hide_the_executed_order() {
    for (time_in_force, repeat_status) in
        [(TimeInForce::Fok, OrderStatus::Rejected), (TimeInForce::Ioc, OrderStatus::Cancelled)]
    {
        for (version, expected) in
            [(RulesVersion::V1, repeat_status), (RulesVersion::V2, OrderStatus::Filled)]
        {
            let mut exchange = Exchange::with_config(|config| config.rules_version = version);
            let order = set_time_in_force(time_in_force, create_bid(7, 100, 5));
            exchange.enter_order(ALICE, create_ask(1, 100, 5));
            assert_eq!(exchange.enter_order(BOB, order).filled_lots, 5);
            exchange.advance_settlement(RETENTION_US, &[], usize::MAX);
            _ = exchange.submit_action(BOB, order);
            let [BookEvent::OrderChanged(event)] = exchange.get_last_result().events[..] else {
                panic!("expected one order event");
            };
            let is_repeat = version == RulesVersion::V2 && time_in_force == TimeInForce::Fok;
            assert_eq!(event.is_rejected_repeat(), is_repeat);
            // The record lasts as long as the repeat's own would.
            exchange.advance_settlement(RETENTION_US, &[], usize::MAX);
            exchange.restart_engine();
            assert_eq!(exchange.get_order_status(BOB, 7), Some(expected));
        }
    }
}

#[test]
fn ingress_defers_a_request_whose_expiry_the_next_block_could_find_too_far() {
    let mut exchange = Exchange::new();
    let keys = exchange.chain.ledger.create_key_directory();
    let log_time = exchange.get_log_time();
    let expires_at = log_time.add_us(MAX_REQUEST_LIFETIME_US + SECOND_US);
    let request = Request { expires_at, ..exchange.create_request(BOB, vec![create_cancel(1)]) };
    let check_admission = |exchange: &Exchange, lead_s: u64| {
        let (engine, now) = (&exchange.engine, log_time.add_us(lead_s * SECOND_US));
        let verdict = engine.check_request(&request, now);
        let is_admitted = engine.get_admission_rule().admits_request(&keys, &request, now);
        assert_eq!(is_admitted, verdict.is_ok(), "lead_s = {lead_s}");
        verdict
    };
    assert_eq!(check_admission(&exchange, 0), Err(RequestError::ExpiryTooFar { log_time }));
    assert_eq!(check_admission(&exchange, 1), Err(RequestError::ExpiryUndecided));
    // After a long stall, an ordinary lifetime does not wait for the first block.
    assert_eq!(check_admission(&exchange, 51), Ok(()));
    exchange.execute_block(SECOND_US, Vec::new());
    assert_eq!(check_admission(&exchange, 1), Ok(()));
}

#[test]
fn ingress_expires_a_request_only_by_log_time() {
    let mut exchange = Exchange::new();
    let request = exchange.create_request(ALICE, vec![Action::CancelAll { market: None }]);
    let wall_time = request.expires_at.add_us(SECOND_US);
    assert_eq!(exchange.engine.check_request(&request, wall_time), Ok(()));
    exchange.execute_block(REQUEST_LIFETIME_US + 1, Vec::new());
    let expected = RequestError::Expired { log_time: exchange.get_log_time() };
    assert_eq!(exchange.engine.check_request(&request, wall_time), Err(expected));
}

#[test]
fn a_retry_with_a_later_expiry_never_executes() {
    for (rules_version, extra_us) in
        [(RulesVersion::V3, 0), (RulesVersion::V4, MAX_REQUEST_LIFETIME_US)]
    {
        let mut exchange = Exchange::with_config(|config| config.rules_version = rules_version);
        let request = create_ioc_request(&mut exchange, 1);
        let ack = exchange.submit_request(&request).unwrap();
        exchange.execute_block(extra_us, Vec::new());
        let expires_at = exchange.get_log_time().add_us(MAX_REQUEST_LIFETIME_US);
        let retry = Request { expires_at, ..request };
        assert_eq!(exchange.engine.find_retained_ack(&retry), None);
        assert_eq!(exchange.submit_request(&retry), Ok(ack.clone()));
        exchange.execute_block(REQUEST_LIFETIME_US + RETENTION_US, Vec::new());
        exchange.restart_engine();
        assert_eq!(exchange.submit_request(&retry), Ok(ack));
    }
}

#[test]
fn backpressure_refuses_an_amend_to_a_total_of_zero() {
    let mut exchange = Exchange::with_config(|config| config.rules_version = RulesVersion::NEWEST);
    exchange.enter_order(ALICE, create_ask(1, 100, 9));
    exchange.execute_block(RECEIPT_TTL_US, Vec::new());
    let (client_order_id, market) = create_cancel(1).get_order_key().unwrap();
    let amend =
        Action::AmendTotal { client_order_id, market, price_ticks: 100, total_quantity_lots: 0 };
    assert_eq!(
        exchange.submit_actions(ALICE, [amend, create_cancel(1)]),
        [Err(ActionError::SettlementBacklog), Ok(ActionEffect::Cancelled { order_count: 1 })]
    );
}
