//! An engine that executes and reverts other blocks is indistinguishable from one that does not.

use bexley_matching::{BookEvent, MatchingEngine, OrderEvent};
use bexley_types::*;

use crate::{
    harness::*,
    random_traffic::{ACCOUNT_COUNT, FIRST_FAMILY_SEED, MARKET_COUNT, RandomTraffic},
};

/// Includes the indexes that a snapshot omits.
fn describe_state(engine: &MatchingEngine) -> impl PartialEq + use<> {
    let accounts = (0..ACCOUNT_COUNT).map(|id| engine.get_trading_account(AccountId(id)));
    let books = (0..MARKET_COUNT).map(|id| engine.get_order_book(MarketId(id), usize::MAX));
    let summary = (engine.get_next_due_time(), engine.get_unresolved_receipt_count());
    (list_chunks(engine), accounts.collect::<Vec<_>>(), books.collect::<Vec<_>>(), summary)
}

/// Before each block of `history`, executes and reverts the requests of up to `lookahead` blocks.
pub fn assert_reverts_change_nothing(
    mut expected: MatchingEngine,
    exchange: &Exchange,
    lookahead: usize,
) {
    let first_engine = expected.clone();
    let (mut engine, history) = (expected.clone(), &exchange.history);
    for (index, (block, payloads, result)) in history.iter().enumerate() {
        let later_blocks = &history[index..history.len().min(index + 1 + index % lookahead)];
        let dropped_payloads: Vec<_> =
            later_blocks.iter().rev().flat_map(|(_, payloads, _)| payloads.clone()).collect();
        engine.speculate_block_requests(&later_blocks.last().unwrap().0, &dropped_payloads);
        engine.revert_speculation();
        assert!(describe_state(&engine) == describe_state(&expected), "before block {index}");

        let mut actual = engine.speculate_block_requests(block, payloads);
        engine.confirm_speculation();
        actual.events.extend(engine.apply_block_settlement(payloads).unwrap());
        assert!(actual == *result, "block {index}");
        expected.execute_block(block, payloads).unwrap();
    }
    assert_pipeline_changes_nothing(first_engine, exchange);
}

/// An engine without a feed records closed orders after their block, and long lists on another thread.
fn assert_pipeline_changes_nothing(mut expected: MatchingEngine, exchange: &Exchange) {
    let mut engine = expected.clone();
    engine.set_event_recording(false);
    for (index, (block, payloads, result)) in exchange.history.iter().enumerate() {
        if index % 3 > 0 {
            engine.speculate_block_requests(block, payloads);
            if index % 3 == 1 { engine.revert_speculation() } else { engine.confirm_speculation() }
        }
        if index % 3 < 2 {
            assert!(engine.execute_block_requests(block, payloads).results == result.results);
        }
        engine.apply_block_settlement(payloads).unwrap();
        expected.execute_block(block, payloads).unwrap();
        // The other blocks start while the thread may still be recording.
        if index % 2 == 0 {
            continue;
        }
        for event in result.events.iter().rev().take(20) {
            if let BookEvent::OrderChanged(OrderEvent { account, order, .. }) = *event {
                let id = order.order.client_order_id;
                assert_eq!(engine.get_order(account, id), expected.get_order(account, id));
            }
        }
        assert!(list_chunks(&engine) == list_chunks(&expected), "after block {index}");
    }
}

#[test]
fn reverted_blocks_change_no_later_result() {
    for seed in (0..40).chain(FIRST_FAMILY_SEED..FIRST_FAMILY_SEED + 10) {
        let mut traffic = RandomTraffic::new(seed);
        let engine = traffic.exchange.engine.clone();
        (0..300).for_each(|_| traffic.execute_block());
        assert_reverts_change_nothing(engine, &traffic.exchange, 7);
    }
}

#[test]
fn large_random_blocks_revert() {
    let mut traffic = RandomTraffic::new(0);
    traffic.has_large_blocks = true;
    let engine = traffic.exchange.engine.clone();
    (0..10).for_each(|_| traffic.execute_block());
    assert_reverts_change_nothing(engine, &traffic.exchange, 3);
}

/// The blocks fill retention segments and receipt batches, and their timestamps expire segments.
#[test]
fn large_blocks_revert() {
    let mut exchange = Exchange::with_config(|config| config.parameters.result_retention_us = 0);
    let engine = exchange.engine.clone();
    for round in 0..8 {
        let requests = (0..9_000).map(|index| {
            let id = index * round % 7_001;
            let (account, order) = match index % 2 {
                0 => (ALICE, create_bid(id, 1, 1)),
                _ => (BOB, set_time_in_force(TimeInForce::Ioc, create_ask(id, 1, 1))),
            };
            let expires_at = exchange.get_log_time().add_us((1 + round % 3) * SECOND_US);
            Request { expires_at, ..exchange.create_request(account, vec![Action::Place(order)]) }
        });
        let payload = create_payload(requests.collect());
        exchange.execute_block(SECOND_US, vec![payload]);
    }
    assert_reverts_change_nothing(engine, &exchange, 4);
}

#[test]
#[should_panic(expected = "neither confirmed nor reverted")]
fn snapshot_of_a_speculative_state_is_refused() {
    let mut exchange = Exchange::new();
    let block = Block::new(exchange.header.clone(), Vec::new());
    exchange.engine.speculate_block_requests(&block, &[]);
    list_chunks(&exchange.engine);
}
