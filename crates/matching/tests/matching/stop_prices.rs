//! The prices that stops and auctions get in outages, beside a family and with a stolen key. Each case
//! also shows the result of rules version 4.

use bexley_types::{TriggerDirection::*, client_protocol::OrderStatus, *};

use crate::{
    auctions::{
        DURATION_US, end_auction, get_reference_price, list_fills, protect_markets, set_status,
        start_auction,
    },
    harness::*,
    order_options::{create_exchange_with_rules, create_stop, get_filled_lots, to_ioc},
    work_limits::VERSIONS,
};

/// Executes `action` of `ALICE` with a trading key, which it first adds.
fn submit_with_trading_key(exchange: &mut Exchange, action: impl ToAction) -> ActionResult {
    let public_key = exchange.chain.genesis.issuer.get_public_key();
    if exchange.chain.ledger.find_trading_key(ALICE, &public_key).is_none() {
        exchange.commit_command(
            ALICE,
            OwnerOperation::AddTradingKey(TradingKey::new(public_key, None)),
        );
    }
    let request =
        Request { public_key, ..exchange.create_request(ALICE, vec![action.to_action()]) };
    exchange.submit_request(&request).unwrap().results[0]
}

/// Trades `lots` at 99 between two other accounts than `ALICE`.
fn trade_at_trigger(exchange: &mut Exchange, lots: u64) {
    exchange.enter_order(BOB, create_bid(99, 99, lots));
    exchange.enter_order(CAROL, create_ask(99, 99, lots));
}

fn execute_seconds(exchange: &mut Exchange, second_count: u64) {
    (0..second_count).for_each(|_| _ = exchange.execute_block(SECOND_US, Vec::new()));
}

/// Lets the ledger lease expire in one block.
fn start_outage(exchange: &mut Exchange) {
    exchange.execute_block(RECEIPT_TTL_US / 2 + SECOND_US, Vec::new());
    let refusal = exchange.submit_action(BOB, create_bid(7, 1, 1));
    assert_eq!(refusal, Err(ActionError::SettlementBacklog));
}

#[test]
fn reference_price_stands_still_while_orders_are_refused() {
    let refuse_orders: [fn(&mut Exchange); 2] =
        [start_outage, |exchange| set_status(exchange, MarketStatus::CancelOnly)];
    for refuse_orders in refuse_orders {
        let has_moved = VERSIONS.map(|version| {
            let mut exchange = create_exchange_with_rules(version);
            let stop = create_stop(Below, 99, to_ioc(create_ask(1, 1, 10)));
            submit_with_trading_key(&mut exchange, stop).unwrap();
            exchange.enter_order(BOB, create_bid(1, 60, 10));
            trade_at_trigger(&mut exchange, 10);
            assert_eq!(exchange.get_order_status(ALICE, 1), Some(OrderStatus::Triggered));
            refuse_orders(&mut exchange);
            execute_seconds(&mut exchange, 40);
            get_reference_price(&exchange) != Some(100)
        });
        assert_eq!(has_moved, [true, false]);
    }
}

#[test]
fn auction_stands_still_while_settlement_is_behind() {
    let fills = VERSIONS.map(|version| {
        let mut exchange = create_exchange_with_rules(version);
        start_auction(&mut exchange);
        exchange.enter_order(ALICE, create_ask(1, 1, 10));
        exchange.enter_order(BOB, create_bid(1, 50, 10));
        start_outage(&mut exchange);
        exchange.restart_engine();
        exchange.history.clear();
        exchange.settle_batches(usize::MAX);
        exchange.enter_order(CAROL, create_bid(1, 95, 10));
        let auction = exchange.engine.get_auction_status(MARKET).unwrap().auction;
        let remaining_us = auction.map(|it| it.ends_at.get_us_since(exchange.get_log_time()));
        if remaining_us.is_some() {
            end_auction(&mut exchange);
        }
        (remaining_us, list_fills(&exchange))
    });
    let remaining_us = DURATION_US - 3 * BLOCK_INTERVAL_US;
    assert_eq!(fills, [(None, vec![(50, 10)]), (Some(remaining_us), vec![(95, 10)])]);
}

#[test]
fn stall_of_the_log_takes_one_second_of_an_auction() {
    let remaining_times = VERSIONS.map(|version| {
        let mut exchange = create_exchange_with_rules(version);
        start_auction(&mut exchange);
        exchange.execute_block(DURATION_US + 1, Vec::new());
        let auction = exchange.engine.get_auction_status(MARKET).unwrap().auction;
        auction.map(|it| it.ends_at.get_us_since(exchange.get_log_time()))
    });
    assert_eq!(remaining_times, [None, Some(DURATION_US - SECOND_US)]);
}

#[test]
fn auctions_stops_and_reference_prices_wait_in_blocks_with_a_refusal_marker() {
    let execute_marked_blocks = |exchange: &mut Exchange| {
        let marker = LogPayload::Requests(RequestBatch::get_refusal_marker().clone());
        (0..20).for_each(|_| _ = exchange.execute_block(SECOND_US, vec![marker.clone()]));
    };
    let results = VERSIONS.map(|version| {
        let mut exchange = create_exchange_with_rules(version);
        let stop = create_stop(Below, 99, to_ioc(create_ask(1, 1, 10)));
        submit_with_trading_key(&mut exchange, stop).unwrap();
        exchange.enter_order(BOB, create_bid(1, 60, 10));
        trade_at_trigger(&mut exchange, 10);
        exchange.enter_order(CAROL, create_bid(1, 95, 5));
        execute_marked_blocks(&mut exchange);
        let stop_result =
            (get_filled_lots(&exchange, ALICE, 1), get_reference_price(&exchange) == Some(100));
        start_auction(&mut exchange);
        execute_marked_blocks(&mut exchange);
        let auction = exchange.engine.get_auction_status(MARKET).unwrap().auction;
        (stop_result, auction.map(|it| it.ends_at.get_us_since(exchange.get_log_time())))
    });
    assert_eq!(results, [((5, false), None), ((0, true), Some(DURATION_US))]);
}

#[test]
fn fill_of_the_stop_that_started_an_auction_fires_no_other() {
    let filled_lots = VERSIONS.map(|version| {
        let mut exchange = create_exchange_with_rules(version);
        protect_markets(&mut exchange);
        let stops =
            [(1, 99), (2, 85)].map(|(id, ticks)| create_stop(Below, ticks, create_ask(id, 1, 10)));
        exchange.submit_actions(ALICE, stops);
        exchange.submit_actions(BOB, [create_bid(1, 80, 10), create_bid(2, 79, 10)]);
        trade_at_trigger(&mut exchange, 10);
        exchange.restart_engine();
        end_auction(&mut exchange);
        [1, 2].map(|id| get_filled_lots(&exchange, ALICE, id))
    });
    assert_eq!(filled_lots, [[10, 10], [10, 0]]);
}

#[test]
fn owner_keys_stop_does_not_wait_for_a_trading_keys_band() {
    let filled_lots = VERSIONS.map(|version| {
        let mut exchange = create_exchange_with_rules(version);
        protect_markets(&mut exchange);
        let create_stop_loss =
            |id, cap_ticks| create_stop(Below, 99, to_ioc(create_ask(id, cap_ticks, 10)));
        submit_with_trading_key(&mut exchange, create_stop_loss(1, 10)).unwrap();
        exchange.submit_action(ALICE, create_stop_loss(2, 1)).unwrap();
        exchange.enter_order(BOB, create_bid(1, 45, 10));
        exchange.commit_proposal(GovernanceOperation::SetMarketLimits {
            market: MARKET,
            limits: MarketLimits { trading_key_band_ppm: Some(20_000), ..MarketLimits::DEFAULT },
        });
        exchange.enter_order(BOB, create_bid(2, 46, 10));
        trade_at_trigger(&mut exchange, 20);
        end_auction(&mut exchange);
        [1, 2].map(|id| get_filled_lots(&exchange, ALICE, id))
    });
    assert_eq!(filled_lots, [[0, 0], [0, 10]]);
}

#[test]
fn stop_is_not_lost_to_an_order_of_its_family() {
    for is_in_auction in [false, true] {
        let filled_lots = VERSIONS.map(|version| {
            let mut exchange = create_exchange_with_rules(version);
            protect_markets(&mut exchange);
            let subaccount = exchange.create_subaccount(ALICE, "quotes");
            let operation = OwnerOperation::Transfer {
                recipient: subaccount,
                asset: QUOTE,
                amount: Amount(1_000),
            };
            exchange.commit_command(ALICE, operation);
            exchange.submit_action(ALICE, create_stop(Below, 99, create_ask(1, 1, 10))).unwrap();
            exchange.enter_order(BOB, create_bid(1, if is_in_auction { 80 } else { 97 }, 10));
            let place_bid = |exchange: &mut Exchange, price_ticks| {
                exchange.enter_order(subaccount, create_bid(1, price_ticks, 1));
            };
            if is_in_auction {
                exchange.enter_order(BOB, create_bid(2, 85, 1));
            }
            place_bid(&mut exchange, if is_in_auction { 82 } else { 98 });
            trade_at_trigger(&mut exchange, 10);
            if is_in_auction {
                end_auction(&mut exchange);
            }
            get_filled_lots(&exchange, ALICE, 1)
        });
        assert_eq!(filled_lots, [u64::from(is_in_auction), 10]);
    }
}

/// In 5 s the reference price drifts by 2.5%.
#[test]
fn auction_moves_a_trading_keys_band_no_faster_than_the_drift() {
    let prices = VERSIONS.map(|version| {
        let mut exchange = create_exchange_with_rules(version);
        let price_ticks = 100_000;
        exchange.commit_proposal(GovernanceOperation::SetReferencePrice {
            market: MARKET,
            price_ticks,
        });
        start_auction(&mut exchange);
        let refusal = submit_with_trading_key(&mut exchange, create_ask(1, 1, 1));
        let Err(ActionError::OutsidePriceBand { edge_ticks }) = refusal else {
            panic!("{refusal:?}")
        };
        exchange.enter_order(BOB, create_bid(1, 30_000, 1));
        exchange.enter_order(CAROL, create_ask(1, 30_000, 1));
        end_auction(&mut exchange);
        let breaker = exchange.engine.get_auction_status(MARKET).unwrap().breaker_prices.unwrap();
        [edge_ticks, get_reference_price(&exchange).unwrap(), breaker.min_ticks, breaker.max_ticks]
    });
    assert_eq!(prices, [[50_000, 50_000, 45_455, 55_000], [88_889, 97_561, 45_455, 107_317]]);
}
