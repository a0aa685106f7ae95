//! Stop orders, one-cancels-other pairs, replacements and orders for a quote amount.

use bexley_matching::CloseReason;
use bexley_types::{TriggerDirection::*, client_protocol::OrderStatus, *};

use crate::{harness::*, order_events::list_closes};

/// The reference price is 100.
pub fn create_exchange() -> Exchange {
    create_exchange_with_rules(RulesVersion::NEWEST)
}

pub fn create_exchange_with_rules(rules_version: RulesVersion) -> Exchange {
    let mut exchange = Exchange::with_config(|config| {
        config.rules_version = rules_version;
        config.parameters.max_open_orders_per_account = 1_000_000;
    });
    exchange.commit_proposal(GovernanceOperation::SetReferencePrice {
        market: MARKET,
        price_ticks: 100,
    });
    exchange
}

pub fn create_stop(direction: TriggerDirection, price_ticks: u64, order: NewOrder) -> Action {
    let trigger = Some(Trigger { direction, price_ticks });
    Action::PlaceWithOptions { order, options: OrderOptions { trigger, ..Default::default() } }
}

fn edit_options(action: impl ToAction, edit: impl FnOnce(&mut OrderOptions)) -> Action {
    let (order, mut options) = match action.to_action() {
        Action::PlaceWithOptions { order, options } => (order, options),
        action => (*action.get_new_order().unwrap(), OrderOptions::default()),
    };
    edit(&mut options);
    Action::PlaceWithOptions { order, options }
}

fn pair_with(id: u64, action: impl ToAction) -> Action {
    edit_options(action, |options| options.oco_with = Some(ClientOrderId(id)))
}

fn replace_order(id: u64, action: impl ToAction) -> Action {
    edit_options(action, |options| options.replaces = Some(ClientOrderId(id)))
}

pub fn to_ioc(order: NewOrder) -> NewOrder {
    set_time_in_force(TimeInForce::Ioc, order)
}

pub fn get_filled_lots(exchange: &Exchange, account: AccountId, id: u64) -> u64 {
    exchange.engine.get_order(account, ClientOrderId(id)).unwrap().filled_lots
}

fn list_close_reasons(exchange: &Exchange) -> Vec<CloseReason> {
    list_closes(exchange).into_iter().map(|(reason, _)| reason).collect()
}

#[test]
fn fills_trigger_stops_lot_for_lot_by_price_and_age() {
    let mut exchange = create_exchange();
    for (id, trigger_ticks) in [(1, 94), (2, 95), (3, 95)] {
        let stop = create_stop(Below, trigger_ticks, to_ioc(create_ask(id, 80, 10)));
        exchange.submit_action(ALICE, stop).unwrap();
    }
    assert_eq!(exchange.list_levels(Side::Sell), []);
    exchange.enter_order(BOB, create_bid(1, 90, 1_000));
    for (sold_lots, expected) in [(1, [0, 0, 0]), (9, [0, 10, 0]), (19, [0, 10, 10]), (1, [10; 3])]
    {
        exchange.enter_order(CAROL, to_ioc(create_ask(1, 90, sold_lots)));
        exchange.restart_engine();
        assert_eq!([1, 2, 3].map(|id| get_filled_lots(&exchange, ALICE, id)), expected);
    }
}

#[test]
fn count_restarts_when_the_price_recovers() {
    let (sale, bid) = (to_ioc(create_ask(1, 90, 99)), create_bid(2, 96, 1));
    let recover_by_fill = |exchange: &mut Exchange| {
        exchange.enter_order(CAROL, sale);
        exchange.restart_engine();
        exchange.enter_order(BOB, bid);
        exchange.enter_order(CAROL, create_ask(2, 96, 1));
    };
    let recover_in_the_same_block = |exchange: &mut Exchange| {
        exchange.enter_order(BOB, create_ask(2, 96, 1));
        exchange.submit_actions(CAROL, [sale, bid]);
    };
    let recover_by_quote = |exchange: &mut Exchange| {
        exchange.enter_order(CAROL, sale);
        exchange.enter_order(BOB, bid);
        exchange.execute_block(SECOND_US, Vec::new());
        exchange.submit_action(BOB, create_cancel(2)).unwrap();
    };
    let recoveries: [&dyn Fn(&mut Exchange); 3] =
        [&recover_by_fill, &recover_in_the_same_block, &recover_by_quote];
    for (index, recover_price) in recoveries.into_iter().enumerate() {
        let mut exchange = create_exchange();
        exchange.submit_action(ALICE, create_stop(Below, 95, create_ask(1, 80, 100))).unwrap();
        exchange.enter_order(BOB, create_bid(1, 90, 1_000));
        recover_price(&mut exchange);
        for (sold_lots, expected_lots) in [(1, 0), (98, 0), (1, 100)] {
            exchange.enter_order(CAROL, to_ioc(create_ask(3, 90, sold_lots)));
            assert_eq!(get_filled_lots(&exchange, ALICE, 1), expected_lots, "recovery {index}");
        }
    }
}

/// The second case has more prices than a queue has pending volumes.
#[test]
fn lots_short_of_a_trigger_do_not_count_with_a_deeper_fill_of_their_block() {
    for level_count in [1, 1_100] {
        let mut exchange =
            Exchange::with_config(|config| config.parameters.max_open_orders_per_account = 100_000);
        exchange.submit_actions(
            ALICE,
            [
                create_stop(Below, 2_000, create_ask(1, 1, 20_000)),
                create_stop(Below, 90, create_ask(2, 1, 10)),
            ],
        );
        exchange.submit_actions(BOB, (0..level_count).map(|id| create_bid(id + 1, 100 + id, 10)));
        exchange.enter_order(BOB, create_bid(0, 90, 1_000));
        for (sold_lots, expected_lots) in [(10 * level_count + 1, 0), (10, 10)] {
            exchange.enter_order(CAROL, to_ioc(create_ask(1, 90, sold_lots)));
            exchange.restart_engine();
            exchange.execute_block(BLOCK_INTERVAL_US, Vec::new());
            assert_eq!(get_filled_lots(&exchange, ALICE, 2), expected_lots, "{level_count} levels");
        }
    }
}

#[test]
fn large_stop_does_not_delay_a_small_one_behind_it() {
    let mut exchange = create_exchange();
    exchange.submit_action(BOB, create_stop(Below, 99, create_ask(2, 80, 10_000))).unwrap();
    exchange.submit_action(ALICE, create_stop(Below, 95, create_ask(1, 80, 10))).unwrap();
    exchange.enter_order(BOB, create_bid(1, 90, 1_000));
    for expected_lots in [0, 10] {
        exchange.enter_order(CAROL, create_ask(1, 90, 5));
        assert_eq!(get_filled_lots(&exchange, ALICE, 1), expected_lots);
    }
}

/// Each of the first market's stops takes a whole block's budget.
#[test]
fn deep_sweeps_do_not_starve_a_later_market() {
    let mut exchange = Exchange::with_config(|config| config.market_count = 2);
    let in_second_market = |order| NewOrder { market: MarketId(1), ..order };
    exchange
        .submit_actions(ALICE, (1..5).map(|id| create_stop(Below, 95, create_ask(id, 80, 1_100))));
    exchange
        .submit_action(ALICE, create_stop(Below, 95, in_second_market(create_ask(0, 80, 1))))
        .unwrap();
    exchange
        .submit_actions(BOB, [create_bid(0, 90, 4_400), in_second_market(create_bid(1, 90, 2))]);
    exchange.submit_actions(BOB, (2..4_402).map(|id| create_bid(id, 89, 1)));
    exchange
        .submit_actions(CAROL, [create_ask(1, 90, 4_400), in_second_market(create_ask(2, 90, 1))]);
    exchange.execute_block(BLOCK_INTERVAL_US, Vec::new());
    assert_eq!([0, 4].map(|id| get_filled_lots(&exchange, ALICE, id)), [1, 0]);
}

#[test]
fn quotes_trigger_a_stop_once_the_reference_price_has_followed_them() {
    let mut exchange = create_exchange();
    exchange.submit_action(ALICE, create_stop(Below, 95, to_ioc(create_ask(1, 80, 10)))).unwrap();
    exchange.submit_actions(BOB, [create_bid(1, 90, 100), create_ask(2, 91, 1)]);
    for expected_lots in [0, 0, 0, 0, 10] {
        exchange.execute_block(SECOND_US, Vec::new());
        assert_eq!(get_filled_lots(&exchange, ALICE, 1), expected_lots);
    }
}

#[test]
fn trading_keys_stop_waits_for_the_band_and_pulls_it_across_a_gap() {
    let mut exchange = create_exchange();
    let public_key = exchange.chain.genesis.issuer.get_public_key();
    exchange
        .commit_command(ALICE, OwnerOperation::AddTradingKey(TradingKey::new(public_key, None)));
    let stop = create_stop(Below, 95, to_ioc(create_ask(1, 1, 10)));
    let request = Request { public_key, ..exchange.create_request(ALICE, vec![stop]) };
    exchange.submit_request(&request).unwrap().results[0].unwrap();
    exchange.submit_actions(BOB, [create_bid(1, 94, 14), create_bid(2, 80, 100)]);
    exchange.enter_order(CAROL, to_ioc(create_ask(1, 94, 10)));
    // The band's edge reaches 80 with a reference price of 88.
    for _ in 0..12 {
        assert_eq!(exchange.get_order_status(ALICE, 1), Some(OrderStatus::Triggered));
        assert_eq!(get_filled_lots(&exchange, ALICE, 1), 4);
        exchange.restart_engine();
        exchange.execute_block(SECOND_US, Vec::new());
    }
    assert_eq!(exchange.get_order_status(ALICE, 1), Some(OrderStatus::Filled));
}

#[test]
fn many_stops_fire_within_a_budget_and_do_not_delay_another_market() {
    const STOP_COUNT: u64 = 3_000;
    let mut exchange = Exchange::with_config(|config| config.market_count = 2);
    let markets = [(MarketId(0), STOP_COUNT), (MarketId(1), 1)];
    for (market, count) in markets {
        let create_order =
            |id| NewOrder { market, ..create_ask(id * 2 + u64::from(market.0), 90, 1) };
        exchange
            .submit_actions(ALICE, (0..count).map(|id| create_stop(Below, 95, create_order(id))));
        exchange
            .enter_order(BOB, NewOrder { market, ..create_bid(market.0.into(), 90, 2 * count) });
    }
    exchange.submit_actions(
        CAROL,
        markets.map(|(market, count)| NewOrder { market, ..create_ask(1, 90, count) }),
    );
    // The two fills add to the budget what two stops need.
    assert_eq!(exchange.get_last_result().fill_count, 2 + 512 + 2);
    assert_eq!(exchange.get_order_status(ALICE, 1), Some(OrderStatus::Filled));
    while exchange.engine.get_next_due_time().is_some() {
        exchange.restart_engine();
        assert!(exchange.execute_block(BLOCK_INTERVAL_US, Vec::new()).fill_count <= 512);
    }
    assert_eq!(exchange.get_order_status(BOB, 0), Some(OrderStatus::Filled));
}

#[test]
fn stop_does_not_fire_while_settlement_is_behind() {
    let mut exchange =
        Exchange::with_config(|config| config.parameters.max_unresolved_receipts = 0);
    exchange.submit_action(ALICE, create_stop(Below, 95, create_ask(1, 90, 1))).unwrap();
    exchange.enter_order(BOB, create_bid(1, 90, 2));
    exchange.enter_order(CAROL, create_ask(1, 90, 1));
    assert_eq!(
        (get_filled_lots(&exchange, ALICE, 1), exchange.engine.get_next_due_time()),
        (0, None)
    );
    exchange.settle_batches(usize::MAX);
    assert_eq!(exchange.engine.get_next_due_time(), Some(exchange.get_log_time()));
    exchange.execute_block(1, Vec::new());
    assert_eq!(get_filled_lots(&exchange, ALICE, 1), 1);
}

/// The two reservations together exceed `u64::MAX`.
#[test]
fn pair_reserves_once_until_a_fill_cancels_the_stop() {
    const BALANCE: u64 = 3 << 62;
    let mut exchange = Exchange::with_config(|config| {
        (config.market.base_atoms_per_lot, config.locked) = (1 << 62, Amount(1_000));
    });
    exchange
        .commit_transaction(exchange.chain.create_deposit(ALICE, BASE, Amount(BALANCE)))
        .unwrap();
    let lock_deadline = exchange.chain.get_account(ALICE).lock_deadline;
    exchange.commit_command(
        ALICE,
        OwnerOperation::Lock { asset: BASE, amount: Amount(BALANCE), lock_deadline },
    );
    for action in [
        create_stop(Below, 95, to_ioc(create_ask(1, 90, 3))),
        pair_with(1, create_ask(2, 110, 3)),
        create_cancel(2),
        pair_with(1, create_ask(2, 110, 3)),
        replace_order(1, pair_with(2, create_stop(Below, 98, create_ask(3, 90, 2)))),
    ] {
        exchange.submit_action(ALICE, action).unwrap();
        assert_eq!(exchange.get_claims(ALICE, BASE), (BALANCE, 0));
        exchange.restart_engine();
    }
    exchange.enter_order(BOB, create_bid(1, 110, 1));
    assert_eq!(list_close_reasons(&exchange), [CloseReason::OcoCancel, CloseReason::Filled]);
    assert_eq!(exchange.get_claims(ALICE, BASE), (2 << 62, 1 << 62));
}

#[test]
fn replacement_is_atomic() {
    let mut exchange = create_exchange();
    exchange.enter_order(ALICE, create_bid(1, 99, 10));
    exchange.submit_actions(BOB, [create_ask(1, 99, 4), create_ask(2, 101, 1)]);
    let post_only = set_time_in_force(TimeInForce::PostOnly, create_bid(2, 101, 6));
    assert_eq!(
        exchange.submit_action(ALICE, replace_order(1, post_only)),
        Err(ActionError::PostOnlyWouldCross)
    );
    assert_eq!(exchange.list_levels(Side::Buy), [(99, 6)]);
    let result = exchange.submit_action(ALICE, replace_order(1, create_bid(2, 100, 6)));
    assert!(
        matches!(result, Ok(ActionEffect::OrderWithOptions(it)) if it.replaced_filled_lots == 4)
    );
    assert_eq!(list_close_reasons(&exchange), [CloseReason::Replaced]);
    let error = ActionError::OrderNotResting { client_order_id: ClientOrderId(1) };
    assert_eq!(exchange.submit_action(ALICE, replace_order(1, create_bid(3, 100, 6))), Err(error));
    assert_eq!(exchange.list_levels(Side::Buy), [(100, 6)]);
}

#[test]
fn quote_amount_rounds_lots_down_and_needs_no_more_funds() {
    for (max_atoms, expected) in [
        (1_000, (9, 920, OrderStatus::Filled)),
        (500, (5, 500, OrderStatus::Filled)),
        (604, (5, 500, OrderStatus::Filled)),
    ] {
        let mut exchange = Exchange::with_config(|config| {
            (config.market.base_atoms_per_lot, config.locked) = (1, Amount(1_000));
        });
        exchange.submit_actions(BOB, [create_ask(1, 100, 5), create_ask(2, 105, 50)]);
        let order = to_ioc(create_bid(1, 200, u64::MAX));
        let action =
            edit_options(order, |options| options.max_quote_atoms = Some(Amount(max_atoms)));
        let Ok(ActionEffect::OrderWithOptions(effect)) = exchange.submit_action(ALICE, action)
        else {
            panic!("the order for {max_atoms} atoms failed")
        };
        let status = exchange.get_order_status(ALICE, 1).unwrap();
        assert_eq!((effect.order.filled_lots, effect.filled_quote.0, status), expected);
    }
}
