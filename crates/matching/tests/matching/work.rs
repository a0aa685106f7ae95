//! The bounds on a block's work, and the usage that it reports.

use bexley_matching::PayloadUsage;
use bexley_types::{
    ActionError::{FokNotFillable, ScanLimitExceeded},
    *,
};

use crate::harness::*;

/// Rests one lot at each price from 1 to 20,000.
fn create_deep_book(rules_version: RulesVersion) -> Exchange {
    let mut exchange = Exchange::with_config(|config| {
        config.rules_version = rules_version;
        config.parameters.max_open_orders_per_account = 20_000;
    });
    let results = exchange.submit_actions(ALICE, (1..=20_000).map(|id| create_ask(id, id, 1)));
    assert!(results.iter().all(Result::is_ok));
    exchange
}

fn create_fok(price_ticks: u64, quantity_lots: u64) -> Action {
    Action::Place(set_time_in_force(TimeInForce::Fok, create_bid(0, price_ticks, quantity_lots)))
}

fn get_usage(exchange: &Exchange) -> &PayloadUsage {
    &exchange.get_last_result().usage[0]
}

#[test]
fn a_check_has_a_limit_from_rules_version_2() {
    for (rules_version, expected_error, expected_work) in
        [(RulesVersion::V1, FokNotFillable, 1_250), (RulesVersion::V2, ScanLimitExceeded, 1_024)]
    {
        let mut exchange = create_deep_book(rules_version);
        assert_eq!(exchange.submit_action(BOB, create_fok(20_000, 20_001)), Err(expected_error));
        assert_eq!(get_usage(&exchange).charges, [(BOB, expected_work), (BOB, 1)]);
    }
}

#[test]
fn accounts_share_the_failed_checks_of_a_block() {
    let mut exchange = create_deep_book(RulesVersion::V2);
    let unfillable = create_fok(20_000, 20_001);
    let requests = vec![
        exchange.create_request(BOB, vec![unfillable; 2]),
        exchange.create_request(CAROL, vec![create_fok(300, 300), unfillable, unfillable]),
    ];
    let acks: Vec<_> = exchange.submit_requests(requests).into_iter().flatten().collect();
    assert!(acks[1].results[0].is_ok());
    // 16,384, 64, 1,024 and 64 visits.
    let expected = [(BOB, 1_024), (BOB, 4), (BOB, 2), (CAROL, 64), (CAROL, 4), (CAROL, 3)];
    assert_eq!(get_usage(&exchange).charges, expected);
    assert_eq!(exchange.enter_order(BOB, create_fok(5_300, 5_000)).filled_lots, 5_000);
}

#[test]
fn charges_for_every_action_but_a_cancel_that_removes_an_order() {
    let mut exchange = Exchange::new();
    let place = Action::Place(create_bid(1, 10, 1));
    let unlock = Action::Unlock { asset: QUOTE, amount: Amount(1) };
    let cancel_all = Action::CancelAll { market: None };
    for (action, expected_work) in [
        (place, 1),
        (create_cancel(1), 0),
        (create_cancel(1), 1),
        (place, 1),
        (cancel_all, 0),
        (cancel_all, 1),
        (unlock, 50),
    ] {
        let is_effective = exchange.engine.is_effective_cancel(ALICE, &action);
        assert_eq!(is_effective, expected_work == 0, "{action:?}");
        exchange.submit_action(ALICE, action).ok();
        assert_eq!(get_usage(&exchange).charges, [(ALICE, expected_work)], "{action:?}");
    }
}

#[test]
fn charges_no_account_for_a_replayed_or_unauthorized_request() {
    let mut exchange = Exchange::new();
    let request = exchange.create_request(ALICE, vec![create_cancel(1); 3]);
    let unauthorized = Request { account: BOB, ..request.clone() };
    assert_eq!(exchange.engine.find_retained_ack(&request), None);
    let results = exchange.submit_requests(vec![request.clone(), request.clone(), unauthorized]);
    let usage = get_usage(&exchange);
    assert_eq!((&usage.charges[..], usage.unexecuted_action_count), (&[(ALICE, 3)][..], 6));
    assert_eq!(exchange.engine.find_retained_ack(&request), results[0].clone().ok());
}

#[test]
fn credits_the_fees_of_both_sides_unless_the_fill_is_tiny() {
    let mut exchange = Exchange::new();
    // 1,000 and 2,000 ppm of one unit of the quote asset.
    for (price_ticks, expected) in [(1_000_000, vec![(ALICE, 100), (BOB, 200)]), (1, Vec::new())] {
        exchange.enter_order(ALICE, create_ask(1, price_ticks, 1));
        exchange.enter_order(BOB, create_bid(1, price_ticks, 1));
        assert_eq!(get_usage(&exchange).credits, expected);
    }
}
