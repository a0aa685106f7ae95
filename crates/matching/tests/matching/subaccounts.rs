//! A family's moves, self-trade prevention and fee tier.

use bexley_types::{client_protocol::OrderStatus, *};

use crate::harness::*;

fn create_move(recipient: AccountId, asset: AssetId, atoms: u64) -> Action {
    Action::MoveLocked { recipient, asset, amount: Amount(atoms) }
}

/// Returns a sub-account of `ALICE` with a million atoms of both assets.
fn create_funded_subaccount(exchange: &mut Exchange, name: &str) -> AccountId {
    let account = exchange.create_subaccount(ALICE, name);
    exchange.submit_actions(ALICE, [QUOTE, BASE].map(|it| create_move(account, it, 1_000_000)));
    assert_eq!(exchange.settle_batches(usize::MAX), [ReceiptOutcome::Settled; 2]);
    account
}

#[test]
fn moved_funds_are_spendable_by_neither_side_until_they_settle() {
    let mut exchange = Exchange::with_config(|config| config.locked = Amount(100));
    let account = exchange.create_subaccount(ALICE, "a");
    exchange.enter_order(ALICE, create_bid(1, 40, 1));
    let is_unfunded = |result| matches!(result, Err(ActionError::InsufficientFunds { .. }));
    assert!(is_unfunded(exchange.submit_action(ALICE, create_move(account, QUOTE, 61))));
    let request = exchange.create_request(ALICE, vec![create_move(account, QUOTE, 60)]);
    let ack = exchange.submit_request(&request).unwrap();
    assert_eq!(ack.results, [Ok(ActionEffect::MoveIssued { receipt_sequence: 0 })]);
    exchange.restart_engine();
    assert_eq!(exchange.submit_request(&request), Ok(ack));
    assert_eq!(exchange.get_claims(ALICE, QUOTE), (40, 60));
    for sender in [ALICE, account] {
        assert!(is_unfunded(exchange.submit_action(sender, create_bid(2, 1, 1))));
    }
    assert_eq!(exchange.settle_batches(usize::MAX), [ReceiptOutcome::Settled]);
    assert_eq!(exchange.enter_order(account, create_bid(2, 60, 1)).resting_lots, 1);
}

#[test]
fn an_expired_move_returns_to_its_sender() {
    let mut exchange = Exchange::with_config(|config| config.locked = Amount(100));
    let account = exchange.create_subaccount(ALICE, "a");
    exchange.submit_action(ALICE, create_move(account, QUOTE, 100)).unwrap();
    exchange.advance_settlement(RECEIPT_TTL_US + 1, &[], 0);
    assert_eq!(exchange.settle_batches(usize::MAX), [ReceiptOutcome::Expired]);
    exchange.renew_lease();
    assert_eq!(exchange.enter_order(ALICE, create_bid(1, 100, 1)).resting_lots, 1);
}

#[test]
fn the_accounts_of_a_family_neither_trade_with_nor_cancel_each_other() {
    let mut exchange = Exchange::new();
    let [first, second] = ["a", "b"].map(|name| create_funded_subaccount(&mut exchange, name));
    exchange.enter_order(first, create_ask(1, 10, 1));
    exchange.enter_order(BOB, create_ask(1, 11, 1));
    for account in [ALICE, second] {
        exchange.submit_action(account, Action::CancelAll { market: None }).unwrap();
    }
    exchange.enter_order(BOB, create_ask(2, 9, 1));
    let fok = set_time_in_force(TimeInForce::Fok, create_bid(1, 11, 2));
    assert_eq!(exchange.submit_action(second, fok), Err(ActionError::FokNotFillable));
    let effect = exchange.enter_order(second, create_bid(2, 11, 3));
    assert_eq!((effect.filled_lots, effect.resting_lots), (1, 0));
    let order = NewOrder { self_trade_mode: SelfTradeMode::CancelBoth, ..create_bid(2, 11, 1) };
    assert_eq!(exchange.enter_order(ALICE, order), OrderEffect::default());
    assert_eq!(exchange.get_order_status(first, 1), Some(OrderStatus::Resting));
}

#[test]
fn a_subaccount_pays_its_parents_rates() {
    let mut exchange = Exchange::new();
    let account = create_funded_subaccount(&mut exchange, "a");
    let fee_rates = FeeRates { maker_ppm: 0, taker_ppm: 1 };
    exchange.commit_proposal(GovernanceOperation::SetFeeTier(FeeTier { tier: 1, fee_rates }));
    exchange.commit_proposal(GovernanceOperation::AssignFeeTier {
        tier: Some(1),
        accounts: vec![ALICE],
    });
    exchange.enter_order(BOB, create_ask(1, 10, 1));
    exchange.enter_order(account, create_bid(1, 10, 1));
    let receipts = list_receipts(&exchange.unsubmitted_batches);
    assert!(
        matches!(receipts[0].body, ReceiptBody::Fills { fee_rates, .. } if fee_rates.taker_ppm == 1)
    );
}
