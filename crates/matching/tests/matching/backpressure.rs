//! An order executes only if its fills can settle in time.

use bexley_types::*;

use crate::harness::*;

const HOUR_US: u64 = 3_600 * SECOND_US;

pub fn is_backlogged(exchange: &mut Exchange) -> bool {
    let order = set_time_in_force(TimeInForce::Ioc, create_bid(1, 1, 1));
    exchange.submit_action(BOB, order) == Err(ActionError::SettlementBacklog)
}

/// Rules version 3 estimates the ledger's age from the settlement blocks' timestamps.
fn create_exchange_without_lease(max_clock_step_us: u64) -> Exchange {
    Exchange::with_config(|config| {
        config.rules_version = RulesVersion::V3;
        config.parameters.max_clock_step_us = max_clock_step_us;
    })
}

#[test]
fn sweeps_issue_no_more_than_the_blocks_of_half_a_ttl_hold() {
    let mut exchange = Exchange::with_config(|config| {
        config.parameters.max_open_orders_per_account = u32::MAX;
        config.parameters.max_clock_step_us = RECEIPT_TTL_US / 2;
    });
    exchange.submit_actions(ALICE, (0..150_000).map(|id| create_ask(id, 1, 1)));
    let sweep = set_time_in_force(TimeInForce::Ioc, create_bid(1, 1, 150_000));
    let results = exchange.submit_actions(BOB, [sweep; 100]);
    assert_eq!(results[99], Err(ActionError::SettlementBacklog));
    // It closes the open batch.
    exchange.execute_block(BLOCK_INTERVAL_US, Vec::new());
    let byte_count: usize = exchange.unsubmitted_batches.iter().map(Payload::count_bytes).sum();
    assert!(byte_count.abs_diff(MAX_BLOCK_BATCH_BYTES) < 2_048, "{byte_count}");
    exchange.settle_batches(10);
    assert!(exchange.enter_order(BOB, sweep).fill_count > 1_000);
}

#[test]
fn an_old_ledger_stops_orders_although_its_time_is_ahead() {
    let exchange = &mut create_exchange_without_lease(SECOND_US);
    let block = exchange.commit_settlement(HOUR_US, &[], 0);
    exchange.execute_block(0, vec![LogPayload::Settlement(block)]);
    // A chain that is ahead runs at half speed.
    let embed_block = |exchange: &mut Exchange, elapsed_us| {
        let block = exchange.commit_settlement(SECOND_US / 2, &[], 0);
        exchange.execute_block(elapsed_us, vec![LogPayload::Settlement(block)]);
        exchange.restart_engine();
        is_backlogged(exchange)
    };
    assert!((0..200).all(|_| !embed_block(exchange, SECOND_US)));
    exchange.execute_block(400 * SECOND_US, Vec::new());
    assert!((0..400).all(|_| embed_block(exchange, BLOCK_INTERVAL_US)));
    assert!((0..11).any(|_| !embed_block(exchange, SECOND_US)));
}

#[test]
fn a_ledger_that_lags_steadily_or_in_bursts_stops_orders() {
    for (step_us, elapsed_us) in [(SECOND_US / 2, 7 * SECOND_US), (SECOND_US, SECOND_US)] {
        let exchange = &mut create_exchange_without_lease(u64::MAX);
        let block = exchange.commit_settlement(0, &[], 0);
        exchange.execute_block(0, vec![LogPayload::Settlement(block)]);
        exchange.execute_block(RECEIPT_TTL_US, Vec::new());
        for _ in 0..50 {
            let block = exchange.commit_settlement(step_us, &[], 0);
            exchange.execute_block(elapsed_us, vec![LogPayload::Settlement(block)]);
            assert!(is_backlogged(exchange));
        }
    }
}

#[test]
fn trading_resumes_while_log_time_is_ahead() {
    let exchange = &mut create_exchange_without_lease(u64::MAX);
    exchange.execute_block(HOUR_US, Vec::new());
    assert!(is_backlogged(exchange));
    for _ in 0..21 {
        let block = exchange.commit_settlement(SECOND_US, &[], 0);
        exchange.execute_block(SECOND_US / 2, vec![LogPayload::Settlement(block)]);
    }
    assert!(!is_backlogged(exchange));
    exchange.execute_block(RECEIPT_TTL_US / 2, Vec::new());
    assert!(is_backlogged(exchange));
}
