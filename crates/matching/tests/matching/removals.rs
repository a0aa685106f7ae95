//! The bounds on the orders that one block removes.

use bexley_matching::CloseReason;
use bexley_types::{client_protocol::OrderStatus, *};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    harness::*, order_events::list_closes, snapshots::assert_restores_match,
    speculation::assert_reverts_change_nothing,
};

const CANCEL_ALL: Action = Action::CancelAll { market: None };
const ORDER_COUNT: u64 = 40_000;

/// `ALICE` has as many asks as she may, and they reserve all her base asset.
fn create_full_account(rules_version: RulesVersion, order_count: u64) -> Exchange {
    let mut exchange = Exchange::with_config(|config| {
        config.rules_version = rules_version;
        config.parameters.max_open_orders_per_account = order_count as u32;
        config.market.base_atoms_per_lot = 1_000;
        config.locked = Amount(order_count * 1_000);
    });
    let results = exchange.submit_actions(ALICE, (0..order_count).map(|id| create_ask(id, 1, 1)));
    assert!(results.iter().all(Result::is_ok));
    exchange
}

/// Returns how many orders of `ALICE` are in the books, by the funds that closed ones reserve until
/// their removal. Each is an ask of one lot, or a bid of 2,520 atoms.
fn count_stored_orders(exchange: &Exchange) -> u64 {
    exchange.get_claims(ALICE, BASE).0 / 1_000 + exchange.get_claims(ALICE, QUOTE).0 / 2_520
}

fn count_removals(exchange: &mut Exchange, execute_block: impl FnOnce(&mut Exchange)) -> u64 {
    let previous_count = count_stored_orders(exchange);
    execute_block(exchange);
    previous_count - count_stored_orders(exchange)
}

#[test]
fn a_large_cancel_all_takes_effect_at_once_and_leaves_over_several_blocks() {
    for (rules_version, expected_count) in [(RulesVersion::V1, 40_000), (RulesVersion::V2, 2_048)] {
        let mut exchange = create_full_account(rules_version, ORDER_COUNT);
        let result = exchange.submit_action(ALICE, CANCEL_ALL);
        assert_eq!(result, Ok(ActionEffect::Cancelled { order_count: 40_000 }));
        assert_eq!(ORDER_COUNT - count_stored_orders(&exchange), expected_count);
        assert_eq!(exchange.engine.get_trading_account(ALICE).unwrap().open_orders, []);
        assert_eq!(exchange.get_order_status(ALICE, 0), Some(OrderStatus::Cancelled));
        assert!(!exchange.engine.is_effective_cancel(ALICE, &CANCEL_ALL));
        assert!(!exchange.engine.is_effective_cancel(ALICE, &create_cancel(0)));
        exchange.restart_engine();
        while exchange.engine.get_next_due_time().is_some() {
            let count = count_removals(&mut exchange, |it| _ = it.execute_block(0, Vec::new()));
            assert!((1..=512).contains(&count));
        }
        assert_eq!(exchange.list_levels(Side::Sell), []);
        assert_eq!(exchange.get_claims(ALICE, BASE), (0, 0));
        assert_eq!(exchange.get_order_status(ALICE, 0), Some(OrderStatus::Cancelled));
    }
}

#[test]
fn new_orders_reuse_the_ids_funds_and_count_of_cancelled_ones() {
    let mut exchange = create_full_account(RulesVersion::V2, ORDER_COUNT);
    let unlock = Action::Unlock { asset: BASE, amount: Amount(5_000_000) };
    let asks = [create_ask(0, 2, 1), create_ask(ORDER_COUNT, 2, 9_000)].map(Action::Place);
    let results = exchange.submit_actions(ALICE, [CANCEL_ALL, asks[0], asks[1], unlock]);
    assert!(results.iter().all(Result::is_ok), "{results:?}");
    let effect = exchange.enter_order(BOB, create_bid(1, 2, 10_000));
    assert_eq!((effect.fill_count, effect.filled_lots), (2, 9_001));
}

#[test]
fn a_scheduled_cancel_and_a_request_remove_no_more_than_a_cancel_all() {
    let mut exchange = create_full_account(RulesVersion::V2, ORDER_COUNT);
    let trigger_at = Some(exchange.get_log_time().add_us(BLOCK_INTERVAL_US + 1));
    exchange.submit_action(ALICE, Action::ScheduleCancelAll { trigger_at }).unwrap();
    assert_eq!(exchange.enter_order(ALICE, create_ask(ORDER_COUNT, 1, 1)).resting_lots, 1);
    assert_eq!(count_stored_orders(&exchange), ORDER_COUNT - 2_048 + 1);
    assert_eq!(exchange.engine.get_trading_account(ALICE).unwrap().open_orders.len(), 1);
}

#[test]
fn a_cancel_all_does_not_change_the_status_of_expired_orders() {
    let mut exchange = create_full_account(RulesVersion::V2, ORDER_COUNT);
    let operation = OwnerOperation::SetLockDeadline { lock_deadline: LedgerTime(0) };
    exchange.commit_command(ALICE, operation);
    exchange.advance_settlement(1, &[], 0);
    exchange.submit_action(ALICE, create_cancel(ORDER_COUNT)).unwrap_err();
    assert_eq!(exchange.get_order_status(ALICE, 0), Some(OrderStatus::Expired));
    let result = exchange.submit_action(ALICE, CANCEL_ALL);
    assert_eq!(result, Ok(ActionEffect::Cancelled { order_count: 0 }));
    assert_eq!(exchange.get_order_status(ALICE, 0), Some(OrderStatus::Expired));
}

#[test]
fn a_sweep_beyond_the_blocks_budget_loses_its_remainder() {
    let [v1, v2] = [RulesVersion::V1, RulesVersion::V2];
    for (rules_version, order_count, is_cancelled, expected_counts) in [
        (v1, 263_000, false, [263_000, 0]),
        (v2, 263_000, false, [262_208, 64]),
        (v2, ORDER_COUNT, true, [0, 0]),
    ] {
        let mut exchange = create_full_account(rules_version, order_count);
        if is_cancelled {
            exchange.submit_action(ALICE, CANCEL_ALL).unwrap();
        }
        let fok = set_time_in_force(TimeInForce::Fok, create_bid(3, 1, 65));
        let results = exchange
            .submit_actions(BOB, [create_bid(1, 1, order_count), create_bid(2, 1, 65), fok]);
        for (result, expected_count) in results.iter().zip(expected_counts) {
            let Ok(ActionEffect::Order(effect)) = result else { panic!("{result:?}") };
            assert_eq!(effect.fill_count, expected_count);
        }
        if rules_version == v2 {
            assert_eq!(results[2], Err(ActionError::ScanLimitExceeded));
            assert_eq!(exchange.get_order_status(BOB, 1), Some(OrderStatus::Cancelled));
            assert_eq!(exchange.list_levels(Side::Buy), []);
            assert!(list_closes(&exchange).iter().any(|close| close.0 == CloseReason::SweepLimit));
        }
    }
}

fn create_random_action(rng: &mut ChaCha8Rng, log_time: Timestamp) -> Action {
    let (id, market) = (rng.random_range(0..9_000), MarketId(rng.random_range(0..2)));
    let (client_order_id, price_ticks) = (ClientOrderId(id), rng.random_range(11..20));
    match rng.random_range(0..8_000) {
        0 => CANCEL_ALL,
        1 => Action::CancelAll { market: Some(market) },
        2 => Action::ScheduleCancelAll { trigger_at: Some(log_time.add_us(SECOND_US)) },
        3..50 => Action::Place(NewOrder { market, ..create_bid(id, 11, 3) }),
        50..400 => Action::Amend { client_order_id, market, price_ticks, quantity_lots: 1 },
        400..800 => Action::Cancel { client_order_id, market },
        _ => Action::Place(NewOrder { market, ..create_ask(id, price_ticks, 2) }),
    }
}

/// Rules version 1 removes every order at once, so it is the reference.
#[test]
fn deferred_removal_changes_no_result_and_survives_restores_and_reverts() {
    let [mut eager, mut deferred] = [RulesVersion::V1, RulesVersion::V2].map(|rules_version| {
        Exchange::with_config(|config| {
            (config.rules_version, config.market_count) = (rules_version, 2);
            config.parameters.max_open_orders_per_account = 5_000;
            config.parameters.result_retention_us = 0;
        })
    });
    let (initial_engine, mut rng) = (deferred.engine.clone(), ChaCha8Rng::seed_from_u64(1));
    let (mut snapshots, mut deferred_block_count) = (Vec::new(), 0);
    for index in 0..24 {
        let (account, time) = ([ALICE, BOB][index % 2], eager.get_log_time());
        let actions: Vec<_> = (0..12_000).map(|_| create_random_action(&mut rng, time)).collect();
        let expected = eager.submit_actions(account, actions.clone());
        assert!(deferred.submit_actions(account, actions) == expected, "block {index}");
        let list_orders =
            |it: &Exchange| it.engine.get_trading_account(account).unwrap().open_orders;
        assert!(list_orders(&deferred) == list_orders(&eager), "block {index}");
        assert_eq!(deferred.list_levels(Side::Sell), eager.list_levels(Side::Sell));
        let list_claims = |it: &Exchange| [ALICE, BOB].map(|account| it.get_claims(account, BASE));
        deferred_block_count += usize::from(list_claims(&deferred) != list_claims(&eager));
        snapshots.push(list_chunks(&deferred.engine));
    }
    assert!(deferred_block_count >= 8, "{deferred_block_count}");
    assert_restores_match(&deferred, &snapshots[16..], 16);
    assert_reverts_change_nothing(initial_engine, &deferred, 3);
}

/// Executes `run_block` until no work is due, and checks each block's restore and revert.
fn finish_removals(exchange: &mut Exchange, mut run_block: impl FnMut(&mut Exchange)) {
    let (initial_engine, mut snapshots) = (exchange.engine.clone(), Vec::new());
    exchange.history.clear();
    while exchange.engine.get_next_due_time().is_some() {
        run_block(exchange);
        snapshots.push(list_chunks(&exchange.engine));
    }
    assert!(!snapshots.is_empty());
    assert_restores_match(exchange, &snapshots, 0);
    assert_reverts_change_nothing(initial_engine, exchange, 3);
}

#[test]
fn each_closed_order_keeps_its_first_status() {
    let mut exchange = create_full_account(RulesVersion::NEWEST, 9_000);
    exchange
        .commit_command(ALICE, OwnerOperation::SetLockDeadline { lock_deadline: LedgerTime(0) });
    exchange.advance_settlement(1, &[], 0);
    let lock_deadline = LedgerTime(9 * RECEIPT_TTL_US);
    exchange.commit_command(ALICE, OwnerOperation::SetLockDeadline { lock_deadline });
    finish_removals(&mut exchange, |exchange| {
        exchange.submit_actions(ALICE, [create_ask(9_000, 1, 1).to_action(), CANCEL_ALL]);
        assert_eq!(exchange.get_order_status(ALICE, 0), Some(OrderStatus::Expired));
        assert_eq!(exchange.get_order_status(ALICE, 9_000), Some(OrderStatus::Cancelled));
    });
}

#[test]
fn the_orders_that_a_halt_cancelled_leave_room_for_new_ones() {
    let mut exchange = Exchange::new();
    // The removal starts at the lowest price.
    exchange.submit_actions(BOB, (0..10_000).map(|id| create_bid(id, 10, 1)));
    exchange.submit_actions(ALICE, (0..10_000).map(|id| create_bid(id, 11, 1)));
    let proposals = [(0, MarketStatus::Halted), (1, MarketStatus::Open)].map(|(nonce, status)| {
        let operation = GovernanceOperation::SetMarketStatus { market: MARKET, status };
        exchange.chain.genesis.sign_proposal(GovernanceProposal::new(nonce, operation))
    });
    exchange.advance_settlement(0, &proposals, 0);
    let results = exchange.submit_actions(ALICE, (10_000..10_002).map(|id| create_bid(id, 12, 1)));
    assert!(results.iter().all(Result::is_ok), "{results:?}");
    assert_eq!(exchange.get_order_status(ALICE, 10_000), Some(OrderStatus::Resting));
}

#[test]
fn a_short_halt_cancels_every_order_and_removes_them_over_several_blocks() {
    for transactions_per_block in [1, 2] {
        let mut exchange = Exchange::new();
        let create_order = |id| create_bid(id, 1 + id % 9, 2_520 / (1 + id % 9));
        exchange.submit_actions(ALICE, (0..5_000).map(create_order));
        exchange.submit_actions(ALICE, (5_000..10_000).map(|id| create_ask(id, 20 + id % 9, 1)));
        let proposals =
            [(0, MarketStatus::Halted), (1, MarketStatus::Open)].map(|(nonce, status)| {
                let operation = GovernanceOperation::SetMarketStatus { market: MARKET, status };
                exchange.chain.genesis.sign_proposal(GovernanceProposal::new(nonce, operation))
            });
        for transactions in proposals.chunks(transactions_per_block) {
            let count =
                count_removals(&mut exchange, |it| _ = it.advance_settlement(0, transactions, 0));
            assert_eq!(count, 2_048);
        }
        let results = exchange.submit_actions(BOB, [create_bid(1, 20, 1), create_ask(2, 27, 1)]);
        assert!(results.iter().all(Result::is_ok));
        finish_removals(&mut exchange, |exchange| {
            assert!(count_removals(exchange, |it| _ = it.execute_block(0, Vec::new())) <= 2_048);
        });
        assert_eq!(
            [Side::Buy, Side::Sell].map(|side| exchange.list_levels(side)),
            [[(20, 1)], [(27, 1)]]
        );
        assert_eq!(exchange.get_order_status(ALICE, 9_999), Some(OrderStatus::Cancelled));
        assert_eq!([BASE, QUOTE].map(|asset| exchange.get_claims(ALICE, asset)), [(0, 0); 2]);
    }
}
