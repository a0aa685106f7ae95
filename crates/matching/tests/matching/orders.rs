//! Matching rules and feed events, by example.

use bexley_matching::{
    BookEvent, CloseReason,
    book::{MatchEvent, MatchPolicy, Order, OrderBooks},
};
use bexley_types::{client_protocol::OrderStatus, *};

use crate::harness::*;

#[test]
fn fok_does_not_count_own_orders() {
    let mut exchange = Exchange::new();
    exchange.enter_order(ALICE, create_ask(1, 100, 5));
    exchange.enter_order(BOB, create_ask(1, 100, 5));
    let fok = set_time_in_force(TimeInForce::Fok, create_bid(2, 100, 10));
    assert_eq!(exchange.submit_action(ALICE, fok), Err(ActionError::FokNotFillable));
    assert_eq!(exchange.list_levels(Side::Sell), [(100, 10)]);
    assert_eq!(exchange.get_order_status(ALICE, 2), Some(OrderStatus::Rejected));
}

#[test]
fn self_trade_mode_selects_the_cancelled_order() {
    use OrderStatus::*;
    for (self_trade_mode, maker_status, taker_status) in [
        (SelfTradeMode::CancelMaker, Cancelled, Filled),
        (SelfTradeMode::CancelTaker, Resting, Cancelled),
        (SelfTradeMode::CancelBoth, Cancelled, Cancelled),
    ] {
        let mut exchange = Exchange::new();
        exchange.enter_order(ALICE, create_ask(1, 100, 5));
        exchange.enter_order(BOB, create_ask(1, 100, 5));
        exchange.enter_order(ALICE, NewOrder { self_trade_mode, ..create_bid(2, 100, 5) });
        assert_eq!(exchange.get_order_status(ALICE, 1), Some(maker_status));
        assert_eq!(exchange.get_order_status(ALICE, 2), Some(taker_status));
    }
}

#[test]
fn amend_to_lower_quantity_updates_feed_and_keeps_priority() {
    let mut exchange = Exchange::new();
    exchange.enter_order(ALICE, create_ask(1, 100, 5));
    exchange.enter_order(ALICE, create_amend(1, 100, 3));
    assert!(matches!(
        exchange.get_last_result().events[0],
        BookEvent::LevelChanged {
            market: MARKET,
            side: Side::Sell,
            price_ticks: 100,
            quantity_lots: 3,
            ..
        }
    ));
    exchange.enter_order(BOB, create_ask(1, 100, 5));
    exchange.enter_order(ALICE, create_amend(1, 100, 2));
    exchange.enter_order(CAROL, create_bid(1, 100, 2));
    let order = exchange.engine.get_order(ALICE, ClientOrderId(1)).unwrap();
    assert_eq!((order.status, order.filled_lots, order.resting_lots), (OrderStatus::Filled, 2, 0));
}

#[test]
fn fill_has_one_id_in_ack_event_and_receipt() {
    let mut exchange = Exchange::new();
    exchange.submit_actions(ALICE, (0..5).map(|id| create_ask(id, 100, 1)));
    exchange.enter_order(BOB, create_bid(1, 100, 1));
    let effect = exchange.enter_order(BOB, create_bid(2, 100, 4));
    assert_eq!((effect.first_fill_sequence, effect.fill_count), (2, 4));
    let result = exchange.get_last_result();
    let event_fills = result.events.iter().filter_map(|event| match event {
        BookEvent::Filled { fill_id, fill } => Some((fill_id.fill_sequence, fill)),
        _ => None,
    });
    assert!(event_fills.clone().map(|(sequence, _)| sequence).eq(2..6));
    assert!(event_fills.eq(list_receipts(&result.closed_batches)[0].iter_fills()));
    assert_eq!(result.fill_count, 4);
}

#[test]
fn client_order_id_is_in_use_only_while_its_order_rests() {
    let mut exchange = Exchange::new();
    exchange.enter_order(ALICE, create_bid(7, 100, 1));
    let duplicate = NewOrder { market: MarketId(1), ..create_bid(7, 90, 1) };
    let expected = ActionError::DuplicateClientOrderId { client_order_id: ClientOrderId(7) };
    assert_eq!(exchange.submit_action(ALICE, duplicate), Err(expected));
    assert_eq!(exchange.get_order_status(ALICE, 7), Some(OrderStatus::Resting));
    exchange.submit_action(ALICE, create_cancel(7)).unwrap();
    assert_eq!(exchange.enter_order(ALICE, duplicate).resting_lots, 1);
}

#[test]
fn market_and_account_added_after_genesis_trade() {
    let mut exchange = Exchange::with_config(|config| config.account_count = 1_024);
    let market = Market {
        base_asset: AssetId(2),
        quote_asset: BASE,
        ..exchange.chain.genesis.config.market
    };
    let rules = Some(AuctionRules { duration_us: 0, breaker: None });
    exchange.commit_proposal(GovernanceOperation::SetAuctionRules { market: None, rules });
    exchange.commit_proposal(GovernanceOperation::ListMarket(market));
    let (account, amount, market) = (AccountId(1_024), Amount(100), MarketId(2));
    exchange.commit_transaction(exchange.chain.create_deposit(account, BASE, amount)).unwrap();
    let lock = OwnerOperation::Lock {
        asset: BASE,
        amount,
        lock_deadline: LedgerTime(bexley_types::MAX_LOCK_DURATION_US),
    };
    exchange.commit_command(account, lock);
    exchange.enter_order(account, NewOrder { market, ..create_bid(1, 100, 1) });
    exchange.enter_order(ALICE, NewOrder { market, ..create_ask(1, 100, 1) });
    assert_eq!(exchange.settle_batches(1), [ReceiptOutcome::Settled]);
}

struct NoLimits;

impl MatchPolicy for NoLimits {}

/// An operation that is linear in the queue length would take hours here.
#[test]
fn million_orders_at_one_price_cancel_from_the_middle() {
    const ORDER_COUNT: u64 = 1_000_000;
    let (mut books, events) = (OrderBooks::default(), &mut Vec::new());
    books.grow_to(1, 4);
    let create_order = |account, terms| Order::new(account, terms, Timestamp(0));
    for id in 0..ORDER_COUNT {
        books
            .place_order(create_order(ALICE, create_ask(id, 100, 1)), &mut NoLimits, events)
            .unwrap();
        events.clear();
    }
    let fok = set_time_in_force(TimeInForce::Fok, create_bid(0, 100, 2 * ORDER_COUNT));
    for id in (ORDER_COUNT / 2..ORDER_COUNT - 2).chain((2..ORDER_COUNT / 2).rev()) {
        let slot = books.find_slot(ALICE, ClientOrderId(id)).unwrap();
        books.close_order(slot, CloseReason::UserCancel, events);
        assert!(books.place_order(create_order(BOB, fok), &mut NoLimits, events).is_err());
        events.clear();
    }
    books.place_order(create_order(BOB, create_bid(0, 100, 9)), &mut NoLimits, events).unwrap();
    let maker_ids = events.iter().filter_map(|event| match event {
        MatchEvent::Filled { fill, .. } => Some(fill.maker_client_order_id.0),
        _ => None,
    });
    assert_eq!(maker_ids.collect::<Vec<_>>(), [0, 1, ORDER_COUNT - 2, ORDER_COUNT - 1]);
    assert_eq!(books.iter_levels(MARKET, Side::Sell).count(), 0);
}

#[test]
fn limits_the_failed_scans_of_one_account_in_one_block() {
    let mut exchange = Exchange::with_config(|config| config.rules_version = RulesVersion::V1);
    for id in 0..200 {
        exchange.enter_order(ALICE, create_ask(id, 100, 1));
    }
    let create_fok =
        |lots| Action::Place(set_time_in_force(TimeInForce::Fok, create_bid(999, 100, lots)));
    let requests = vec![
        exchange.create_request(ALICE, vec![create_fok(200); 256]),
        exchange.create_request(ALICE, vec![create_fok(201)]),
        exchange.create_request(BOB, vec![create_fok(100)]),
    ];
    let acks: Vec<_> = exchange.submit_requests(requests).into_iter().flatten().collect();
    // Each failure visits the level twice and its 200 orders.
    let (scanned, refused) = acks[0].results.split_at(16_384_usize.div_ceil(202));
    assert!(scanned.iter().all(|result| *result == Err(ActionError::FokNotFillable)));
    assert!(refused.iter().all(|result| *result == Err(ActionError::ScanLimitExceeded)));
    assert_eq!(acks[1].results, [Err(ActionError::FokNotFillable)]);
    assert!(acks[2].results[0].is_ok());
    assert_eq!(exchange.submit_action(ALICE, create_fok(100)), Err(ActionError::FokNotFillable));
}

fn create_total_amend(total_quantity_lots: u64) -> Action {
    let (client_order_id, market) = (ClientOrderId(1), MARKET);
    Action::AmendTotal { client_order_id, market, price_ticks: 100, total_quantity_lots }
}

#[test]
fn total_amend_bounds_all_fills_of_the_order_and_keeps_its_priority() {
    for (total_lots, expected_lots) in [(8, 8), (5, 5), (4, 4), (1, 4)] {
        let mut exchange = Exchange::new();
        exchange.enter_order(ALICE, create_ask(1, 100, 10));
        exchange.enter_order(CAROL, create_ask(1, 100, 10));
        exchange.enter_order(BOB, create_bid(1, 100, 4));
        let effect = exchange.enter_order(ALICE, create_total_amend(total_lots));
        assert_eq!(effect.resting_lots, expected_lots - 4);
        exchange.enter_order(BOB, create_bid(2, 100, 10));
        let order = exchange.engine.get_order(ALICE, ClientOrderId(1)).unwrap();
        assert_eq!((order.filled_lots, order.resting_lots), (expected_lots, 0));
    }
}

#[test]
fn total_amend_needs_rules_version_2() {
    let mut exchange = Exchange::with_config(|config| config.rules_version = RulesVersion::V1);
    let request = exchange.create_request(ALICE, vec![create_total_amend(8)]);
    let (engine, now) = (&exchange.engine, exchange.get_log_time());
    assert!(!engine.get_admission_rule().admits_request(
        &engine.get_ledger().create_key_directory(),
        &request,
        now
    ));
    let expected = RequestError::UnsupportedAction { required_version: RulesVersion::V2 };
    assert_eq!(engine.check_request(&request, now), Err(expected));
    assert_eq!(exchange.submit_request(&request), Err(expected));
}

fn create_reduction(total_quantity_lots: u64) -> Action {
    let (client_order_id, price_ticks) = (ClientOrderId(1), Action::KEEP_PRICE_TICKS);
    Action::AmendTotal { client_order_id, market: MARKET, price_ticks, total_quantity_lots }
}

#[test]
fn total_amend_without_a_price_only_reduces_the_order() {
    let mut exchange = Exchange::new();
    exchange.enter_order(ALICE, create_ask(1, 101, 10));
    exchange.enter_order(CAROL, create_ask(1, 101, 10));
    exchange.enter_order(BOB, create_bid(1, 101, 4));
    assert_eq!(exchange.enter_order(ALICE, create_reduction(8)).resting_lots, 4);
    for total_lots in [8, 9, u64::MAX] {
        let expected = Err(ActionError::InvalidQuantity { max_quantity_lots: 7 });
        assert_eq!(exchange.submit_action(ALICE, create_reduction(total_lots)), expected);
    }
    exchange.enter_order(BOB, create_bid(2, 101, 1));
    let order = exchange.engine.get_order(ALICE, ClientOrderId(1)).unwrap();
    assert_eq!((order.order.price_ticks, order.filled_lots, order.resting_lots), (101, 5, 3));
    assert_eq!(exchange.enter_order(ALICE, create_reduction(5)).resting_lots, 0);
}

#[test]
fn total_amend_needs_a_price_under_rules_version_2() {
    let mut exchange = Exchange::with_config(|config| config.rules_version = RulesVersion::V2);
    exchange.enter_order(ALICE, create_ask(1, 100, 10));
    let result = exchange.submit_action(ALICE, create_reduction(8));
    assert!(matches!(result, Err(ActionError::InvalidPrice { .. })), "{result:?}");
}

#[test]
fn admits_a_new_key_only_once_the_engine_has_it() {
    let mut exchange = Exchange::new();
    let mut keys = exchange.chain.ledger.create_key_directory();
    let public_key = exchange.chain.genesis.create_owner(AccountId(900)).get_public_key();
    let request =
        Request { public_key, ..exchange.create_request(ALICE, vec![create_total_amend(8)]) };
    let addition = OwnerOperation::AddTradingKey(TradingKey::new(public_key, None));
    let block = exchange.commit_settlement(0, &[exchange.chain.create_command(ALICE, addition)], 0);
    let ledger = &exchange.chain.ledger;
    keys.apply_changes(ledger.collect_key_changes(&block.block, ledger.get_account_count()));
    let directories = [keys, ledger.create_key_directory()];
    let list_admissions = |exchange: &Exchange| {
        let (rule, now) = (exchange.engine.get_admission_rule(), exchange.get_log_time());
        directories.each_ref().map(|keys| rule.admits_request(keys, &request, now))
    };
    assert_eq!(list_admissions(&exchange), [false; 2]);
    exchange.execute_block(0, vec![LogPayload::Settlement(block)]);
    assert_eq!(list_admissions(&exchange), [true; 2]);
}
