//! A limit on work changes no price, quantity or trigger. Each case also shows the result of rules
//! version 4.

use bexley_matching::WorkLimits;
use bexley_types::{TriggerDirection::*, client_protocol::OrderStatus, *};

use crate::{
    auctions::{
        DURATION_US, approach_auction_end, end_auction, get_reference_price, list_fills,
        set_status, start_auction,
    },
    harness::*,
    order_options::{create_exchange_with_rules, create_stop, get_filled_lots, to_ioc},
};

pub const VERSIONS: [RulesVersion; 2] = [RulesVersion::V4, RulesVersion::V5];
const CANCEL_ALL: Action = Action::CancelAll { market: None };

/// Executes empty blocks at the current time until no work is due.
fn finish_due_work(exchange: &mut Exchange) {
    while exchange.engine.get_next_due_time().is_some_and(|time| time <= exchange.get_log_time()) {
        exchange.execute_block(0, Vec::new());
    }
}

/// Returns the fills of all blocks as `(price_ticks, lots)`, with consecutive equal prices merged.
fn sum_fills(exchange: &Exchange) -> Vec<(u64, u64)> {
    let mut sums: Vec<(u64, u64)> = Vec::new();
    for event in exchange.history.iter().flat_map(|(_, _, result)| &result.events) {
        if let bexley_matching::BookEvent::Filled { fill, .. } = event {
            let earlier_lots = sums.pop_if(|it| it.0 == fill.price_ticks).map_or(0, |it| it.1);
            sums.push((fill.price_ticks, earlier_lots + fill.quantity_lots));
        }
    }
    sums
}

#[test]
fn auction_of_any_size_has_one_price() {
    let fills = VERSIONS.map(|version| {
        let mut exchange = create_exchange_with_rules(version);
        start_auction(&mut exchange);
        exchange.submit_actions(ALICE, (0..530_000).map(|id| create_ask(id, 90, 1)));
        exchange.enter_order(CAROL, create_ask(0, 105, 10_000));
        exchange.enter_order(BOB, create_bid(0, 110, 541_000));
        exchange.history.clear();
        end_auction(&mut exchange);
        while get_filled_lots(&exchange, BOB, 0) < 540_000 {
            exchange.settle_batches(16);
        }
        sum_fills(&exchange)
    });
    assert_eq!(fills, [vec![(100, 530_000), (110, 10_000)], vec![(110, 540_000)]]);
}

#[test]
fn no_cancel_falls_between_an_auctions_price_and_its_fills() {
    let filled_lots = VERSIONS.map(|version| {
        let mut exchange = create_exchange_with_rules(version);
        start_auction(&mut exchange);
        exchange.submit_actions(ALICE, (0..40_000).map(|id| create_bid(id, 104, 1)));
        exchange.enter_order(BOB, create_ask(1, 103, 40_000));
        let elapsed_us = approach_auction_end(&mut exchange);
        let cancel = exchange.create_request(BOB, vec![create_cancel(1)]);
        exchange.execute_block(elapsed_us, vec![create_payload(vec![cancel])]);
        finish_due_work(&mut exchange);
        get_filled_lots(&exchange, BOB, 1)
    });
    assert_eq!(filled_lots.map(|lots| lots == 40_000), [false, true]);
}

#[test]
fn every_fill_of_a_large_auction_counts_toward_stops() {
    let filled_lots = VERSIONS.map(|version| {
        let mut exchange = create_exchange_with_rules(version);
        exchange.submit_action(CAROL, create_stop(Below, 96, create_ask(1, 1, 20_000))).unwrap();
        start_auction(&mut exchange);
        exchange.submit_actions(ALICE, (0..40_000).map(|id| create_ask(id, 95, 1)));
        exchange.submit_actions(BOB, [create_bid(1, 95, 40_000), create_bid(2, 94, 20_000)]);
        end_auction(&mut exchange);
        finish_due_work(&mut exchange);
        get_filled_lots(&exchange, CAROL, 1)
    });
    assert_eq!(filled_lots, [0, 20_000]);
}

#[test]
fn auction_that_waits_for_another_still_takes_orders() {
    let results = VERSIONS.map(|version| {
        let mut exchange = create_exchange_with_rules(version);
        start_auction(&mut exchange);
        exchange.engine.set_work_limits(WorkLimits { max_uncross_work: 0, ..Default::default() });
        end_auction(&mut exchange);
        exchange.submit_action(ALICE, create_bid(1, 100, 1)).is_ok()
    });
    assert_eq!(results, [false, true]);
}

#[test]
fn sweep_of_many_levels_fires_the_deepest_stop() {
    let filled_lots = VERSIONS.map(|version| {
        let mut exchange = create_exchange_with_rules(version);
        let price_ticks = 100_000;
        exchange.commit_proposal(GovernanceOperation::SetReferencePrice {
            market: MARKET,
            price_ticks,
        });
        let stops = [99_990, 97_200].map(|it| create_stop(Below, it, to_ioc(create_ask(it, 1, 1))));
        exchange.submit_actions(ALICE, stops);
        exchange.submit_actions(BOB, (0..3_002).map(|id| create_bid(id, 100_000 - id, 1)));
        // The queue then outlasts its block, and needs several items of a snapshot.
        exchange
            .engine
            .set_work_limits(WorkLimits { firing_work_per_fill: 0, ..Default::default() });
        exchange.enter_order(CAROL, to_ioc(create_ask(1, 1, 3_000)));
        exchange.restart_engine();
        finish_due_work(&mut exchange);
        [99_990, 97_200].map(|id| get_filled_lots(&exchange, ALICE, id))
    });
    assert_eq!(filled_lots, [[1, 0], [1, 1]]);
}

#[test]
fn large_stops_hide_no_small_one() {
    let filled_lots = VERSIONS.map(|version| {
        let mut exchange = create_exchange_with_rules(version);
        exchange.submit_actions(
            CAROL,
            (0..16).map(|id| create_stop(Below, 96, create_ask(id, 1, 900))),
        );
        exchange.submit_action(ALICE, create_stop(Below, 95, create_ask(1, 1, 5))).unwrap();
        exchange.enter_order(BOB, create_bid(1, 95, 100));
        exchange.enter_order(CAROL, create_ask(16, 95, 5));
        get_filled_lots(&exchange, ALICE, 1)
    });
    assert_eq!(filled_lots, [0, 5]);
}

#[test]
fn pause_does_not_discard_the_fills_that_a_limit_has_delayed() {
    let filled_counts = VERSIONS.map(|version| {
        let mut exchange = create_exchange_with_rules(version);
        exchange.submit_actions(
            ALICE,
            (0..2_000).map(|id| create_stop(Below, 95, create_ask(id, 1, 1))),
        );
        exchange.enter_order(BOB, create_bid(1, 95, 4_000));
        exchange.enter_order(CAROL, create_ask(1, 95, 2_000));
        set_status(&mut exchange, MarketStatus::CancelOnly);
        let filled_lots = get_filled_lots(&exchange, BOB, 1);
        finish_due_work(&mut exchange);
        assert_eq!(get_filled_lots(&exchange, BOB, 1), filled_lots);
        set_status(&mut exchange, MarketStatus::Open);
        exchange.execute_block(SECOND_US, Vec::new());
        finish_due_work(&mut exchange);
        get_filled_lots(&exchange, BOB, 1) - 2_000
    });
    assert_eq!(filled_counts, [1_024, 2_000]);
}

#[test]
fn stop_continues_a_sweep_that_cancelled_orders_have_interrupted() {
    let filled_lots = VERSIONS.map(|version| {
        let mut exchange = create_exchange_with_rules(version);
        let dave = AccountId(0);
        exchange.submit_action(ALICE, create_stop(Below, 95, create_ask(1, 1, 5))).unwrap();
        exchange.submit_actions(dave, (0..40_000).map(|id| create_bid(id, 94, 1)));
        exchange.submit_actions(BOB, [create_bid(1, 95, 5), create_bid(2, 93, 5)]);
        let requests = [(dave, CANCEL_ALL), (CAROL, create_ask(1, 95, 5).to_action())]
            .map(|(account, action)| exchange.create_request(account, vec![action]));
        exchange.submit_requests(requests.into());
        exchange.restart_engine();
        exchange.execute_block(0, Vec::new());
        get_filled_lots(&exchange, ALICE, 1)
    });
    assert_eq!(filled_lots, [0, 5]);
}

#[test]
fn cancelled_orders_do_not_shrink_a_buy_for_a_quote_amount() {
    let buy_after_cancel = |version, order_count| {
        let mut exchange = create_exchange_with_rules(version);
        exchange.submit_actions(ALICE, (0..order_count).map(|id| create_ask(id, 100, 1)));
        exchange.enter_order(BOB, create_ask(1, 101, 1_000));
        let options = OrderOptions { max_quote_atoms: Some(Amount(10_100)), ..Default::default() };
        let buy = Action::PlaceWithOptions { order: to_ioc(create_bid(1, 202, 1_000)), options };
        let result = exchange.submit_actions(ALICE, [CANCEL_ALL, buy])[1];
        result.map(|effect| effect.get_order_effect().unwrap().filled_lots)
    };
    assert_eq!(VERSIONS.map(|version| buy_after_cancel(version, 3_000)), [Ok(50), Ok(100)]);
    assert_eq!(buy_after_cancel(RulesVersion::V5, 40_000), Err(ActionError::ScanLimitExceeded));
}

#[test]
fn expired_orders_do_not_stop_the_drift() {
    let prices = VERSIONS.map(|version| {
        let mut exchange = create_exchange_with_rules(version);
        let time_in_force = TimeInForce::GoodTillTime {
            expires_at: Timestamp(SECOND_US / 2).add_us(exchange.get_log_time().0),
        };
        exchange.submit_actions(
            ALICE,
            (0..300).map(|id| set_time_in_force(time_in_force, create_bid(id, 120, 1))),
        );
        exchange.enter_order(BOB, create_bid(1, 110, 1));
        exchange.execute_block(SECOND_US, Vec::new());
        get_reference_price(&exchange)
    });
    assert_eq!(prices, [Some(100), Some(101)]);
}

#[derive(Clone, Copy, Debug)]
enum Closure {
    Halt,
    Expiry,
    Switch,
}

/// `ALICE` reserves all of her quote asset, and 9,000 orders of `BOB` leave the books before hers.
fn close_orders_behind_others(version: RulesVersion, closure: Closure) -> Exchange {
    let mut exchange = Exchange::with_config(|config| {
        (config.rules_version, config.market_count) = (version, 2);
        config.locked = Amount(100_000);
    });
    let closes_at = exchange.get_log_time().add_us(SECOND_US / 2);
    let time_in_force = match closure {
        Closure::Expiry => TimeInForce::GoodTillTime { expires_at: closes_at },
        _ => TimeInForce::Gtc,
    };
    let expiring = |order| set_time_in_force(time_in_force, order);
    exchange.submit_actions(BOB, (0..9_000).map(|id| expiring(create_bid(id, 11, 1))));
    let mut actions: Vec<_> =
        (0..10).map(|id| expiring(create_bid(id, 10, 1_000)).to_action()).collect();
    if let Closure::Switch = closure {
        let trigger_at = Some(closes_at);
        exchange.submit_action(BOB, Action::ScheduleCancelAll { trigger_at }).unwrap();
        let header = crate::sessions::create_header(1, exchange.get_log_time().0);
        actions.extend([Action::ScheduleSessionCancel { trigger_at }, Action::Session(header)]);
    }
    assert!(exchange.submit_actions(ALICE, actions).iter().all(Result::is_ok));
    match closure {
        Closure::Halt => set_status(&mut exchange, MarketStatus::Halted),
        _ => _ = exchange.execute_block(SECOND_US, Vec::new()),
    }
    assert_eq!(exchange.get_claims(ALICE, QUOTE).0, 100_000);
    exchange
}

#[test]
fn closed_orders_give_up_their_ids_and_funds() {
    for closure in [Closure::Halt, Closure::Expiry, Closure::Switch] {
        let results = VERSIONS.map(|version| {
            let mut exchange = close_orders_behind_others(version, closure);
            let orders = [create_ask(0, 99, 1), create_bid(10, 10, 10_000)];
            let orders = orders.map(|order| NewOrder { market: MarketId(1), ..order });
            exchange.submit_actions(ALICE, orders).iter().map(Result::is_ok).collect::<Vec<_>>()
        });
        assert_eq!(
            results,
            [[!matches!(closure, Closure::Halt), false], [true, true]],
            "{closure:?}"
        );
    }
}

#[test]
fn cancel_all_neither_counts_closed_orders_nor_changes_their_status() {
    for closure in [Closure::Halt, Closure::Expiry, Closure::Switch] {
        let results = VERSIONS.map(|version| {
            let mut exchange = close_orders_behind_others(version, closure);
            (
                exchange.submit_action(ALICE, CANCEL_ALL).unwrap(),
                exchange.get_order_status(ALICE, 0).unwrap(),
            )
        });
        let status = if let Closure::Expiry = closure {
            OrderStatus::Expired
        } else {
            OrderStatus::Cancelled
        };
        let expected = [(10, OrderStatus::Cancelled), (0, status)]
            .map(|(order_count, status)| (ActionEffect::Cancelled { order_count }, status));
        assert_eq!(results, expected, "{closure:?}");
    }
}

#[test]
fn breakers_window_starts_without_a_stored_order() {
    let is_tripped = VERSIONS.map(|version| {
        let mut exchange = create_exchange_with_rules(version);
        let breaker = Some(Breaker { move_ppm: 20_000, window_us: 5 * SECOND_US });
        let rules = Some(AuctionRules { duration_us: DURATION_US, breaker });
        exchange.commit_proposal(GovernanceOperation::SetAuctionRules { market: None, rules });
        (0..3).for_each(|_| _ = exchange.execute_block(SECOND_US, Vec::new()));
        exchange.enter_order(ALICE, create_bid(1, 103, 1));
        (0..4).for_each(|_| _ = exchange.execute_block(SECOND_US, Vec::new()));
        assert_eq!(list_fills(&exchange), []);
        exchange.engine.get_auction_status(MARKET).unwrap().auction.is_some()
    });
    assert_eq!(is_tripped, [true, false]);
}
