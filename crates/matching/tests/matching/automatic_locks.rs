//! Orders under an automatic lock.

use bexley_matching::{BookEvent, CloseReason};
use bexley_types::{client_protocol::OrderStatus, *};

use crate::harness::*;

const AUTOMATIC_LOCK_US: u64 = AUTOMATIC_LOCK_TTL_COUNT * RECEIPT_TTL_US;

/// `ALICE` has an automatic lock and `order_count` bids.
fn create_exchange(order_count: u64) -> Exchange {
    let mut exchange = Exchange::with_config(|config| config.lock_deadline = LedgerTime(0));
    let result = exchange.submit_action(ALICE, create_bid(0, 1, 1));
    assert_eq!(result, Err(ActionError::LockDeadlineTooNear));
    exchange.commit_command(ALICE, OwnerOperation::EnableAutomaticLock);
    exchange.submit_actions(ALICE, (0..order_count).map(|id| create_bid(id, 1, 1)));
    assert_eq!(exchange.list_levels(Side::Buy), [(1, order_count)]);
    exchange
}

#[test]
fn an_order_rests_for_as_long_as_batches_settle_and_until_its_owner_leaves() {
    let mut exchange = create_exchange(1);
    for _ in 0..4 {
        exchange.advance_settlement(AUTOMATIC_LOCK_US / 2, &[], usize::MAX);
        exchange.renew_lease();
        exchange.restart_engine();
    }
    assert_eq!(exchange.get_order_status(ALICE, 0), Some(OrderStatus::Resting));
    let lock_deadline = LedgerTime(0);
    exchange.commit_command(ALICE, OwnerOperation::SetLockDeadline { lock_deadline });
    exchange.advance_settlement(1, &[], 0);
    assert_eq!(exchange.get_order_status(ALICE, 0), Some(OrderStatus::Expired));
}

#[test]
fn the_end_of_a_period_closes_every_order_at_once_and_a_new_lock_revives_none() {
    let order_count = 5_000;
    let mut exchange = create_exchange(order_count);
    exchange.advance_settlement(AUTOMATIC_LOCK_US - RECEIPT_TTL_US, &[], 0);
    assert_eq!(exchange.list_levels(Side::Buy), [(1, order_count)]);
    let other_lock = exchange.chain.create_command(BOB, OwnerOperation::EnableAutomaticLock);
    exchange.advance_settlement(1, &[other_lock], 0);
    let is_expiry = |event: &&BookEvent| matches!(event, BookEvent::OrderChanged(it) if it.close_reason == Some(CloseReason::LockExpired));
    let events = &exchange.get_last_result().events;
    assert_eq!(events.iter().filter(is_expiry).count() as u64, order_count);
    exchange.commit_command(ALICE, OwnerOperation::EnableAutomaticLock);
    exchange.renew_lease();
    assert_eq!(exchange.list_levels(Side::Buy), []);
    assert_eq!(exchange.enter_order(ALICE, create_bid(0, 1, 1)).resting_lots, 1);
}

#[test]
fn the_lock_outlasts_a_forced_closure() {
    let mut exchange = create_exchange(1);
    exchange.start_second_generation();
    exchange.unsubmitted_batches.clear();
    exchange.execute_block(BLOCK_INTERVAL_US, Vec::new());
    exchange.advance_settlement(RECEIPT_TTL_US, &[], usize::MAX);
    exchange.renew_lease();
    let expected = exchange.chain.ledger.get_clock().add_us(AUTOMATIC_LOCK_US);
    assert_eq!(exchange.chain.get_account(ALICE).lock_deadline, expected);
    assert_eq!(exchange.enter_order(ALICE, create_bid(0, 1, 1)).resting_lots, 1);
}
