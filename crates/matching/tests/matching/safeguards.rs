//! Scheduled cancels and key suspensions across a forced closure.

use bexley_types::{client_protocol::OrderStatus, *};

use crate::{
    harness::*, session_keys::activate_version_5, sessions::KeyTest,
    speculation::assert_reverts_change_nothing,
};

fn schedule_cancel(exchange: &mut Exchange, account: AccountId, trigger_at: Option<Timestamp>) {
    exchange.submit_action(account, Action::ScheduleCancelAll { trigger_at }).unwrap();
}

pub fn get_trigger(exchange: &Exchange, account: AccountId) -> Option<Timestamp> {
    exchange.engine.get_trading_account(account).unwrap().cancel_all_trigger_at
}

/// Settles the receipts, among them those that settlement makes due, and then closes the epoch.
pub fn settle_and_close(exchange: &mut Exchange) {
    exchange.renew_lease();
    exchange.start_second_generation();
    exchange.execute_block(1, Vec::new());
    exchange.settle_batches(usize::MAX);
}

fn create_suspended_key() -> KeyTest {
    let mut test = KeyTest::new();
    test.add_key();
    test.suspend_key(1).unwrap();
    test
}

#[test]
fn a_suspension_holds_through_a_forced_closure_until_the_key_is_added_again() {
    let mut test = create_suspended_key();
    settle_and_close(&mut test.exchange);
    assert!(!test.can_trade());
    test.add_key();
    assert!(test.can_trade());
    assert_eq!(test.exchange.chain.ledger.iter_recorded_suspensions().count(), 0);
}

#[test]
fn a_suspensions_late_receipt_does_not_undo_an_addition() {
    let mut test = create_suspended_key();
    test.add_key();
    settle_and_close(&mut test.exchange);
    assert!(test.can_trade());
}

#[test]
fn a_suspension_is_recorded_after_a_transaction_outdates_its_receipt() {
    let mut test = create_suspended_key();
    let operation = OwnerOperation::SetCancelAfterClosure { timeout_us: None };
    test.exchange.commit_command(ALICE, operation);
    test.exchange.restart_engine();
    assert!(test.exchange.engine.get_next_due_time() <= Some(test.exchange.get_log_time()));
    settle_and_close(&mut test.exchange);
    assert!(!test.can_trade());
}

#[test]
fn a_suspension_that_precedes_its_keys_addition_is_recorded() {
    let mut test = KeyTest::new();
    test.suspend_key(1).unwrap();
    test.exchange.renew_lease();
    test.add_key();
    settle_and_close(&mut test.exchange);
    assert!(!test.can_trade());
}

#[test]
fn the_last_scheduled_cancel_holds_through_a_forced_closure() {
    let mut exchange = Exchange::new();
    let (initial_engine, now) = (exchange.engine.clone(), exchange.get_log_time());
    let trigger_at = Some(now.add_us(9 * SECOND_US));
    for (account, last_trigger_at) in [(ALICE, trigger_at), (BOB, None)] {
        schedule_cancel(&mut exchange, account, Some(now.add_us(5 * SECOND_US)));
        schedule_cancel(&mut exchange, account, last_trigger_at);
    }
    assert_reverts_change_nothing(initial_engine, &exchange, 4);
    settle_and_close(&mut exchange);
    exchange.restart_engine();
    assert_eq!([ALICE, BOB].map(|account| get_trigger(&exchange, account)), [trigger_at, None]);
    for account in [ALICE, BOB] {
        exchange.enter_order(account, create_bid(1, 1, 1));
    }
    exchange.execute_block(10 * SECOND_US, Vec::new());
    let statuses = [ALICE, BOB].map(|account| exchange.get_order_status(account, 1).unwrap());
    assert_eq!(statuses, [OrderStatus::Cancelled, OrderStatus::Resting]);
}

#[test]
fn a_closure_restores_the_earlier_of_the_trigger_and_the_owners_timeout() {
    let mut exchange = Exchange::new();
    let (now, timeout_us) = (exchange.get_log_time(), 20 * SECOND_US);
    for (account, delay_s) in [(ALICE, 10), (BOB, 90), (CAROL, 1)] {
        let operation = OwnerOperation::SetCancelAfterClosure { timeout_us: Some(timeout_us) };
        exchange.commit_command(account, operation);
        schedule_cancel(&mut exchange, account, Some(now.add_us(delay_s * SECOND_US)));
    }
    exchange.advance_settlement(2 * SECOND_US, &[], usize::MAX);
    settle_and_close(&mut exchange);
    let timeout_end = exchange.get_log_time().add_us(timeout_us);
    assert_eq!(
        [ALICE, BOB, CAROL].map(|account| get_trigger(&exchange, account).unwrap()),
        [now.add_us(10 * SECOND_US), timeout_end, timeout_end]
    );
}

#[test]
fn a_settlement_outage_delays_renewals_but_no_suspension() {
    let mut test = KeyTest::new();
    test.add_key();
    test.exchange.execute_block(RECEIPT_TTL_US, Vec::new());
    let mut trigger_at = Some(Timestamp::MAX);
    for offset_us in 1..100 {
        trigger_at = Some(Timestamp(u64::MAX - offset_us));
        schedule_cancel(&mut test.exchange, ALICE, trigger_at);
        test.suspend_key(offset_us).unwrap();
    }
    let exchange = &mut test.exchange;
    assert_eq!(exchange.engine.get_unresolved_receipt_count(), 1);
    assert_eq!(exchange.engine.get_next_due_time(), Some(Timestamp(u64::MAX - 98)));
    exchange.restart_engine();
    let block = exchange.advance_settlement(2 * RECEIPT_TTL_US, &[], usize::MAX);
    assert!(block.iter_receipts().map(|it| it.2).eq([ReceiptOutcome::Expired]));
    assert_eq!(exchange.chain.ledger.iter_recorded_suspensions().count(), 1);
    exchange.renew_lease();
    exchange.renew_lease();
    assert!(exchange.chain.ledger.iter_recorded_triggers().map(|it| it.1).eq(trigger_at));
}

#[test]
fn the_activation_records_earlier_safeguards() {
    for activates in [false, true] {
        let exchange = Exchange::with_config(|config| config.rules_version = RulesVersion::V4);
        let mut test = KeyTest { exchange, ..KeyTest::new() };
        test.add_key();
        test.suspend_key(1).unwrap();
        let trigger_at = Some(test.exchange.get_log_time().add_us(60 * SECOND_US));
        schedule_cancel(&mut test.exchange, ALICE, trigger_at);
        assert_eq!(test.exchange.engine.get_unresolved_receipt_count(), 0);
        if activates {
            activate_version_5(&mut test.exchange);
        }
        settle_and_close(&mut test.exchange);
        assert_eq!(get_trigger(&test.exchange, ALICE), trigger_at.filter(|_| activates));
        assert_eq!(test.can_trade(), !activates);
    }
}

#[test]
#[should_panic(expected = "the key trades again")]
fn expected_failure_a_suspension_whose_receipt_is_void_holds() {
    let mut test = create_suspended_key();
    test.exchange.unsubmitted_batches.clear();
    test.exchange.start_second_generation();
    assert!(!test.can_trade(), "the key trades again");
}

#[test]
#[should_panic(expected = "the schedule is lost")]
fn expected_failure_a_schedule_whose_receipt_is_void_holds() {
    let mut exchange = Exchange::new();
    schedule_cancel(&mut exchange, ALICE, Some(Timestamp::MAX));
    exchange.unsubmitted_batches.clear();
    exchange.start_second_generation();
    exchange.execute_block(1, Vec::new());
    assert!(get_trigger(&exchange, ALICE).is_some(), "the schedule is lost");
}

/// It compares the fastest of many blocks, so a busy machine does not affect it.
#[test]
fn a_suspensions_work_does_not_grow_with_the_accounts_assets() {
    let suspension = Action::SuspendKey { public_key: Ed25519PublicKey([7; 32]), next_nonce: 0 };
    let [few_duration, many_duration] = [1, 10_000].map(|market_count| {
        let mut exchange = Exchange::with_config(|config| config.market_count = market_count);
        let measure_block = |_| {
            let start_time = std::time::Instant::now();
            exchange.submit_actions(ALICE, [suspension; MAX_ACTIONS_PER_REQUEST]);
            start_time.elapsed()
        };
        (0..50).map(measure_block).min().unwrap()
    });
    assert!(many_duration < 20 * few_duration, "{many_duration:?}, from {few_duration:?}");
}
