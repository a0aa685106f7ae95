//! An order executes only within the lease of the last batch that came back in a settlement block.

use bexley_types::*;

use crate::{backpressure::is_backlogged, harness::*};

const LEASE_US: u64 = 10 * SECOND_US;
const HOUR_US: u64 = 3_600 * SECOND_US;

fn create_exchange(rules_version: RulesVersion) -> Exchange {
    Exchange::with_config(|config| {
        (config.rules_version, config.ledger_lease_us) = (rules_version, None);
        config.parameters.max_clock_step_us = SECOND_US;
    })
}

/// Checks that an order executes at `lease_end`, and that one does not in the next block.
#[track_caller]
fn check_lease_end(exchange: &mut Exchange, lease_end: Timestamp) {
    exchange.restart_engine();
    let elapsed_us = lease_end.get_us_since(exchange.get_log_time()) - BLOCK_INTERVAL_US;
    exchange.execute_block(elapsed_us, Vec::new());
    assert!(!is_backlogged(exchange), "the lease ends early");
    assert!(is_backlogged(exchange), "the lease ends late");
}

#[test]
fn the_lease_counts_from_the_close_of_a_settled_batch_and_not_from_its_return() {
    let exchange = &mut create_exchange(RulesVersion::NEWEST);
    exchange.execute_block(5 * SECOND_US, Vec::new());
    let closed_at = exchange.get_log_time();
    let block = exchange.commit_settlement(HOUR_US, &[], 1);
    exchange.execute_block(8 * SECOND_US, vec![LogPayload::Settlement(block)]);
    check_lease_end(exchange, closed_at.add_us(LEASE_US));
}

#[test]
fn settlement_blocks_without_a_batch_renew_no_lease() {
    let exchange = &mut create_exchange(RulesVersion::NEWEST);
    let genesis_time = exchange.get_log_time();
    (0..9).for_each(|_| _ = exchange.advance_settlement(SECOND_US, &[], 0));
    check_lease_end(exchange, genesis_time.add_us(LEASE_US));
}

#[test]
fn an_expired_lease_refuses_orders_at_ingress_and_executes_cancels() {
    let exchange = &mut create_exchange(RulesVersion::NEWEST);
    exchange.enter_order(ALICE, create_ask(1, 100, 1));
    let now = exchange.get_log_time().add_us(LEASE_US);
    let order = exchange.create_request(BOB, vec![Action::Place(create_bid(1, 100, 1))]);
    assert_eq!(exchange.engine.check_request(&order, now), Err(RequestError::SettlementBacklog));
    exchange.execute_block(LEASE_US, Vec::new());
    let unlock = Action::Unlock { asset: BASE, amount: Amount(1) };
    assert_eq!(
        exchange.submit_actions(ALICE, [create_amend(1, 99, 1), unlock, create_cancel(1)]),
        [
            Err(ActionError::SettlementBacklog),
            Err(ActionError::SettlementBacklog),
            Ok(ActionEffect::Cancelled { order_count: 1 })
        ]
    );
}

#[test]
fn renewals_overlap_so_that_a_round_trip_of_8_s_refuses_no_order() {
    let exchange = &mut create_exchange(RulesVersion::NEWEST);
    for _ in 0..60 {
        let settled_count = exchange.unsubmitted_batches.len().saturating_sub(7);
        exchange.advance_settlement(SECOND_US, &[], settled_count);
        assert!(!is_backlogged(exchange));
    }
}

#[test]
fn an_outage_leaves_ten_renewals_pending_and_ends_with_two_round_trips() {
    let exchange = &mut create_exchange(RulesVersion::NEWEST);
    (0..1_000).for_each(|_| _ = exchange.execute_block(SECOND_US, Vec::new()));
    assert_eq!(exchange.unsubmitted_batches.len(), 10);
    assert_eq!(exchange.engine.get_renewal_time(), None);
    for is_expected in [true, false] {
        exchange.settle_batches(10);
        assert_eq!(is_backlogged(exchange), is_expected);
    }
}

#[test]
fn governance_sets_the_lease_up_to_half_of_the_receipt_ttl() {
    for (lease_us, expected_us) in [(2 * SECOND_US, 2 * SECOND_US), (HOUR_US, RECEIPT_TTL_US / 2)] {
        let exchange = &mut create_exchange(RulesVersion::NEWEST);
        let genesis_time = exchange.get_log_time();
        exchange.commit_proposal(GovernanceOperation::SetLedgerLease { lease_us });
        check_lease_end(exchange, genesis_time.add_us(expected_us));
    }
}

/// The new set cannot know how long ago the validators activated it.
#[test]
fn a_set_with_empty_books_takes_orders_once_its_first_batch_has_settled() {
    let exchange = &mut create_exchange(RulesVersion::NEWEST);
    exchange.start_second_generation();
    assert!(is_backlogged(exchange));
    assert_eq!(exchange.settle_batches(1), []);
    assert!(!is_backlogged(exchange));
}

/// Its validators' ledger has consumed another log's batch of the same sequence.
#[test]
fn the_batches_of_a_later_generation_renew_no_lease() {
    let [old, new] = &mut [(); 2].map(|()| create_exchange(RulesVersion::NEWEST));
    new.start_second_generation();
    new.execute_block(0, Vec::new());
    new.settle_batches(1);
    let lease_end = old.engine.get_lease_end();
    let blocks = new.history.iter().flat_map(|(_, payloads, _)| payloads.clone()).collect();
    assert_eq!(old.execute_block(5 * SECOND_US, blocks).closed_batches.len(), 1);
    assert!(old.engine.get_unresolved_batches().is_empty());
    assert_eq!(old.engine.get_lease_end(), lease_end);
}

#[test]
fn the_first_lease_counts_from_the_block_that_activates_it() {
    for embedding_delay_us in [0, 8 * SECOND_US] {
        let exchange = &mut create_exchange(RulesVersion::V3);
        exchange.advance_settlement(20 * SECOND_US, &[], 0);
        exchange.commit_proposal(GovernanceOperation::ActivateRules(RulesActivation {
            version: RulesVersion::V4,
            height: BlockHeight(0),
        }));
        let activated_at = exchange.get_log_time();
        let block = exchange.commit_settlement(0, &[], 0);
        exchange.execute_block(embedding_delay_us, vec![LogPayload::Settlement(block)]);
        check_lease_end(exchange, activated_at.add_us(LEASE_US));
    }
}
