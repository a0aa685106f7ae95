//! Call auctions and circuit breakers.

use bexley_matching::BookEvent;
use bexley_types::{client_protocol::OrderStatus, *};

use crate::{
    harness::*,
    order_options::{
        create_exchange, create_exchange_with_rules, create_stop, get_filled_lots, to_ioc,
    },
};

pub const DURATION_US: u64 = 5 * SECOND_US;

/// At the reference price 100, the breaker permits 91 to 110.
pub fn protect_markets(exchange: &mut Exchange) {
    let breaker = Some(Breaker { move_ppm: 100_000, window_us: 60 * SECOND_US });
    let rules = Some(AuctionRules { duration_us: DURATION_US, breaker });
    exchange.commit_proposal(GovernanceOperation::SetAuctionRules { market: None, rules });
}

fn create_protected_exchange(rules_version: RulesVersion) -> Exchange {
    let mut exchange = create_exchange_with_rules(rules_version);
    protect_markets(&mut exchange);
    exchange
}

pub fn set_status(exchange: &mut Exchange, status: MarketStatus) {
    exchange.commit_proposal(GovernanceOperation::SetMarketStatus { market: MARKET, status });
}

pub fn start_auction(exchange: &mut Exchange) {
    protect_markets(exchange);
    set_status(exchange, MarketStatus::CancelOnly);
    set_status(exchange, MarketStatus::Open);
}

/// Executes the blocks that the engine asks for before the auction's end, and returns the remaining time.
pub fn approach_auction_end(exchange: &mut Exchange) -> u64 {
    loop {
        let auction = exchange.engine.get_auction_status(MARKET).unwrap().auction.unwrap();
        let due_time = exchange.engine.get_next_due_time().unwrap();
        let elapsed_us = due_time.get_us_since(exchange.get_log_time());
        if due_time >= auction.ends_at {
            return elapsed_us;
        }
        exchange.execute_block(elapsed_us, Vec::new());
    }
}

pub fn end_auction(exchange: &mut Exchange) {
    let elapsed_us = approach_auction_end(exchange);
    exchange.execute_block(elapsed_us, Vec::new());
}

fn create_auction_with_rules(rules_version: RulesVersion) -> Exchange {
    let mut exchange = create_exchange_with_rules(rules_version);
    start_auction(&mut exchange);
    exchange
}

fn create_auction() -> Exchange {
    create_auction_with_rules(RulesVersion::NEWEST)
}

fn find_auction(exchange: &Exchange, market: MarketId) -> Option<(Option<u64>, u64)> {
    let auction = exchange.engine.get_auction_status(market).unwrap().auction?;
    Some((auction.price_ticks, auction.volume_lots))
}

pub fn get_reference_price(exchange: &Exchange) -> Option<u64> {
    exchange.engine.get_order_book(MARKET, 0).unwrap().reference_price_ticks
}

/// Returns the price and the quantity of each fill of the last block.
pub fn list_fills(exchange: &Exchange) -> Vec<(u64, u64)> {
    let fills = exchange.get_last_result().events.iter().filter_map(|event| match event {
        BookEvent::Filled { fill, .. } => Some((fill.price_ticks, fill.quantity_lots)),
        _ => None,
    });
    fills.collect()
}

#[test]
fn auction_trades_the_most_volume_at_one_price() {
    let mut exchange = create_auction();
    exchange.submit_actions(
        ALICE,
        [create_bid(1, 5_000, 4), create_bid(2, 104, 4), create_bid(3, 98, 9)],
    );
    exchange
        .submit_actions(BOB, [create_ask(1, 1, 3), create_ask(2, 103, 3), create_ask(3, 106, 9)]);
    let refusal = exchange.submit_action(CAROL, to_ioc(create_bid(1, 200, 1)));
    assert!(matches!(refusal, Err(ActionError::MarketInAuction { .. })), "{refusal:?}");
    exchange.restart_engine();
    assert_eq!(find_auction(&exchange, MARKET), Some((Some(104), 6)));
    end_auction(&mut exchange);
    assert_eq!(list_fills(&exchange), [(104, 3), (104, 1), (104, 2)]);
    assert_eq!(
        (find_auction(&exchange, MARKET), get_reference_price(&exchange)),
        (None, Some(102))
    );
    assert_eq!(exchange.get_claims(ALICE, QUOTE), (2 * 104 + 9 * 98, 6 * 104));
}

#[test]
fn pause_suspends_an_auction_and_its_end_starts_one() {
    let mut exchange = create_auction();
    exchange.commit_proposal(exchange.chain.genesis.create_guardian_operation(60 * SECOND_US));
    exchange.enter_order(ALICE, create_bid(1, 101, 4));
    exchange.enter_order(BOB, create_ask(1, 101, 3));
    exchange.commit_transaction(exchange.chain.create_pause(None, SECOND_US)).unwrap();
    exchange.execute_block(DURATION_US, Vec::new());
    assert_eq!((find_auction(&exchange, MARKET), list_fills(&exchange)), (None, vec![]));
    exchange.restart_engine();
    exchange.advance_settlement(SECOND_US + 1, &[], 0);
    assert_eq!(find_auction(&exchange, MARKET), Some((Some(101), 3)));
    end_auction(&mut exchange);
    assert_eq!(list_fills(&exchange), [(101, 3)]);
}

#[test]
fn new_market_and_new_books_open_with_an_auction_by_default() {
    let mut exchange = create_exchange();
    let new_market = MarketId(exchange.chain.ledger.get_markets().len() as u16);
    let listed = exchange.chain.ledger.get_markets()[0];
    let market =
        Market { base_asset: listed.quote_asset, quote_asset: listed.base_asset, ..listed };
    exchange.commit_proposal(GovernanceOperation::ListMarket(market));
    assert_eq!([MARKET, new_market].map(|it| find_auction(&exchange, it)), [None, Some((None, 0))]);
    exchange.start_second_generation();
    exchange.execute_block(1, Vec::new());
    assert_eq!([MARKET, new_market].map(|it| find_auction(&exchange, it)), [None, Some((None, 0))]);
}

#[test]
fn long_search_for_the_indicative_price_runs_once_a_second() {
    let mut exchange = create_auction();
    exchange.submit_actions(ALICE, (0..5_000).map(|id| create_bid(id, 100, 1)));
    exchange.enter_order(BOB, create_ask(1, 100, 6_000));
    assert_eq!(find_auction(&exchange, MARKET), Some((Some(100), 5_000)));
    exchange.enter_order(CAROL, create_bid(1, 100, 1));
    assert_eq!(find_auction(&exchange, MARKET), Some((Some(100), 5_000)));
    exchange.execute_block(SECOND_US, Vec::new());
    assert_eq!(find_auction(&exchange, MARKET), Some((Some(100), 5_001)));
}

#[test]
fn orders_that_cannot_trade_do_not_set_the_price() {
    let mut exchange = create_auction();
    let self_trade_mode = SelfTradeMode::CancelBoth;
    exchange.submit_actions(
        CAROL,
        [create_bid(1, 900, 10), NewOrder { self_trade_mode, ..create_ask(2, 2, 9_000) }],
    );
    exchange.submit_actions(AccountId(0), (0..9_000).map(|id| create_bid(id, 800, 1)));
    exchange.enter_order(ALICE, create_bid(1, 101, 5));
    exchange.enter_order(BOB, create_ask(1, 50, 5));
    let elapsed_us = approach_auction_end(&mut exchange);
    let cancel = exchange.create_request(AccountId(0), vec![Action::CancelAll { market: None }]);
    exchange.execute_block(0, vec![create_payload(vec![cancel])]);
    exchange.execute_block(elapsed_us, Vec::new());
    assert_eq!(list_fills(&exchange), [(100, 5)]);
}

#[test]
fn large_uncross_of_rules_version_4_spans_blocks_and_takes_only_cancels() {
    const ORDER_COUNT: u64 = 40_000;
    let mut exchange = create_auction_with_rules(RulesVersion::V4);
    exchange.submit_actions(ALICE, (0..ORDER_COUNT).map(|id| create_bid(id, 104 + id % 3, 1)));
    exchange.enter_order(BOB, create_ask(1, 103, ORDER_COUNT));
    end_auction(&mut exchange);
    let mut fills = list_fills(&exchange);
    assert!(fills.len() < 32_768);
    exchange.restart_engine();
    exchange.execute_block(1, Vec::new());
    fills.extend(list_fills(&exchange));
    assert!(fills == vec![(103, 1); ORDER_COUNT as usize]);

    let mut exchange = create_auction_with_rules(RulesVersion::V4);
    exchange.submit_actions(ALICE, (0..ORDER_COUNT).map(|id| create_bid(id, 104, 1)));
    exchange.enter_order(BOB, create_ask(1, 103, ORDER_COUNT));
    let actions = vec![create_ask(2, 1, 1).to_action(), create_cancel(1)];
    let request = exchange.create_request(BOB, actions);
    let result = exchange.execute_block(DURATION_US, vec![create_payload(vec![request])]);
    let results = &result.list_results()[0][0].clone().unwrap().results[..];
    assert!(matches!(results, [Err(ActionError::MarketInAuction { .. }), Ok(_)]), "{results:?}");
    exchange.execute_block(1, Vec::new());
    assert_eq!(find_auction(&exchange, MARKET), None);
}

#[test]
fn crash_trips_the_breaker_and_stops_fire_after_its_auction() {
    let mut exchange = create_protected_exchange(RulesVersion::NEWEST);
    // The reference price can then halve within an auction.
    let limits = MarketLimits { drift_ppm_per_second: 200_000, ..MarketLimits::DEFAULT };
    exchange.commit_proposal(GovernanceOperation::SetMarketLimits { market: MARKET, limits });
    let public_key = exchange.chain.genesis.issuer.get_public_key();
    exchange
        .commit_command(ALICE, OwnerOperation::AddTradingKey(TradingKey::new(public_key, None)));
    let submit_with_key = |exchange: &mut Exchange, action: Action| {
        let request = Request { public_key, ..exchange.create_request(ALICE, vec![action]) };
        exchange.submit_request(&request).unwrap().results[0]
    };
    submit_with_key(
        &mut exchange,
        create_stop(TriggerDirection::Below, 85, to_ioc(create_ask(1, 1, 10))),
    )
    .unwrap();
    exchange.submit_actions(BOB, [create_bid(1, 92, 5), create_bid(2, 70, 500)]);
    let fok = set_time_in_force(TimeInForce::Fok, create_ask(1, 60, 50));
    assert_eq!(exchange.submit_action(CAROL, fok), Err(ActionError::FokNotFillable));
    let effect = exchange.enter_order(CAROL, create_ask(1, 60, 50));
    assert_eq!((effect.filled_lots, effect.resting_lots), (5, 45));
    let error = ActionError::OutsidePriceBand { edge_ticks: 50 };
    assert_eq!(submit_with_key(&mut exchange, create_ask(2, 49, 1).to_action()), Err(error));
    submit_with_key(&mut exchange, create_ask(2, 72, 1).to_action()).unwrap();
    end_auction(&mut exchange);
    assert_eq!(list_fills(&exchange), [(70, 45), (70, 10)]);
    assert_eq!(exchange.get_order_status(ALICE, 1), Some(OrderStatus::Filled));
}

#[test]
fn market_stop_that_trips_the_breaker_waits_for_the_auction() {
    // An auction moves the breaker by at most a factor of two from the reference price.
    for (rules_version, bid_ticks, reference_prices) in
        [(RulesVersion::V4, 20, [50, 25, 20]), (RulesVersion::V5, 44, [98, 96, 94])]
    {
        let mut exchange = create_protected_exchange(rules_version);
        let stop = create_stop(TriggerDirection::Below, 95, to_ioc(create_ask(1, 1, 10)));
        exchange.submit_action(ALICE, stop).unwrap();
        exchange.submit_actions(BOB, [create_bid(1, 92, 14), create_bid(2, bid_ticks, 500)]);
        exchange.enter_order(CAROL, create_ask(1, 92, 10));
        for expected_ticks in reference_prices {
            assert_eq!(
                (get_filled_lots(&exchange, ALICE, 1), find_auction(&exchange, MARKET)),
                (4, Some((None, 0)))
            );
            end_auction(&mut exchange);
            assert_eq!(get_reference_price(&exchange), Some(expected_ticks));
        }
        assert_eq!(get_filled_lots(&exchange, ALICE, 1), 10);
    }
}

#[test]
fn halt_cancels_a_crossed_book_that_reopens_before_its_removal() {
    let mut exchange = create_auction();
    exchange.submit_actions(ALICE, (0..6_000).map(|id| create_bid(id, 100 + id % 9, 1)));
    exchange.submit_actions(BOB, (0..6_000).map(|id| create_ask(id, 95 + id % 9, 1)));
    set_status(&mut exchange, MarketStatus::Halted);
    exchange.restart_engine();
    set_status(&mut exchange, MarketStatus::Open);
    for _ in 0..6 {
        assert_eq!([Side::Buy, Side::Sell].map(|side| exchange.list_levels(side)), [[]; 2]);
        exchange.execute_block(1, Vec::new());
    }
    assert_eq!(
        [(ALICE, QUOTE), (BOB, BASE)].map(|it| exchange.get_claims(it.0, it.1)),
        [(0, 0); 2]
    );
}
