//! Reservations, fees and unlocks, settled by the real ledger.

use bexley_types::*;

use crate::harness::*;

fn create_exchange(locked_atoms: u64) -> Exchange {
    Exchange::with_config(|config| config.locked = Amount(locked_atoms))
}

fn create_shortfall(asset: AssetId, required: u64, spendable: u64) -> ActionResult {
    Err(ActionError::InsufficientFunds {
        asset,
        required: Amount(required),
        spendable: Amount(spendable),
    })
}

#[test]
fn order_for_whole_balance_settles_with_fees() {
    let mut exchange = create_exchange(10_000);
    assert_eq!(
        exchange.submit_action(BOB, create_bid(1, 10_001, 1)),
        create_shortfall(QUOTE, 10_001, 10_000)
    );
    exchange.enter_order(ALICE, create_ask(1, 1_000, 10));
    exchange.enter_order(BOB, create_bid(1, 1_000, 10));
    assert_eq!(exchange.settle_batches(1), [ReceiptOutcome::Settled]);
    assert_eq!(exchange.chain.get_balance(BOB, QUOTE).locked, Amount::ZERO);
    assert_eq!(exchange.chain.get_balance(BOB, BASE).locked, Amount(20_000 - 20));
}

#[test]
fn reservation_returns_to_zero_after_price_improvement_and_cancel() {
    let mut exchange = Exchange::new();
    exchange.enter_order(ALICE, create_ask(1, 100, 4));
    exchange.enter_order(BOB, create_bid(1, 110, 10));
    assert_eq!(exchange.get_claims(BOB, QUOTE), (6 * 110, 4 * 100));
    exchange.submit_action(BOB, create_cancel(1)).unwrap();
    assert_eq!(exchange.get_claims(BOB, QUOTE), (0, 4 * 100));
    exchange.settle_batches(1);
    assert_eq!(exchange.get_claims(BOB, QUOTE), (0, 0));
}

#[test]
fn proceeds_are_spendable_only_once_settled() {
    let mut exchange = create_exchange(1_000);
    exchange.enter_order(ALICE, create_ask(1, 1_000, 1));
    exchange.enter_order(BOB, create_bid(1, 1_000, 1));
    assert_eq!(
        exchange.submit_action(ALICE, create_bid(2, 1_500, 1)),
        create_shortfall(QUOTE, 1_500, 1_000)
    );
    assert_eq!(exchange.submit_action(BOB, create_bid(2, 1, 1)), create_shortfall(QUOTE, 1, 0));
    exchange.settle_batches(1);
    assert_eq!(exchange.enter_order(ALICE, create_bid(2, 1_500, 1)).resting_lots, 1);
}

#[test]
fn splitting_a_fill_never_lowers_the_fee() {
    let [single_fee, split_fee] = [1, 1_000].map(|order_count| {
        let mut exchange = Exchange::new();
        exchange.submit_actions(
            ALICE,
            (0..order_count).map(|id| create_ask(id, 7, 1_000 / order_count)),
        );
        exchange.enter_order(BOB, create_bid(1, 7, 1_000));
        let balance = exchange.chain.get_balance(AccountId(0), QUOTE).available;
        exchange.settle_batches(1);
        exchange.chain.get_balance(AccountId(0), QUOTE).available.0 - balance.0
    });
    assert_eq!((single_fee, split_fee), (7, 1_000));
}

#[test]
fn lowest_tick_times_one_lot_moves_both_legs() {
    let mut exchange = Exchange::new();
    exchange.enter_order(ALICE, create_ask(1, 1, 1));
    exchange.enter_order(BOB, create_bid(1, 1, 1));
    assert_eq!(
        (exchange.get_claims(ALICE, BASE), exchange.get_claims(BOB, QUOTE)),
        ((0, 1_000), (0, 1))
    );
    assert_eq!(exchange.settle_batches(1), [ReceiptOutcome::Settled]);
}

#[test]
fn largest_amounts_are_refused_without_overflow() {
    const LOCKED_ATOMS: u64 = u64::MAX / 4;
    let mut exchange = Exchange::with_config(|config| {
        (config.account_count, config.available, config.locked) =
            (4, Amount::ZERO, Amount(LOCKED_ATOMS));
        config.market.base_atoms_per_lot = 1;
        (config.market.max_price_ticks, config.market.max_quantity_lots) = (u64::MAX, u64::MAX);
    });
    for order in [create_bid(1, u64::MAX, u64::MAX), create_ask(1, u64::MAX, 2)] {
        assert_eq!(exchange.submit_action(ALICE, order), Err(ActionError::InvalidAmount));
    }
    for account in [ALICE, BOB] {
        exchange.enter_order(account, create_ask(1, 1, LOCKED_ATOMS));
        let result = exchange.submit_action(account, create_ask(2, 1, u64::MAX));
        assert_eq!(result, create_shortfall(BASE, u64::MAX, 0));
    }
    assert_eq!(exchange.list_levels(Side::Sell), [(1, 2 * LOCKED_ATOMS)]);
    exchange.enter_order(CAROL, create_bid(1, 1, LOCKED_ATOMS));
    assert_eq!(exchange.settle_batches(1), [ReceiptOutcome::Settled]);
}

#[test]
fn fill_settles_after_maker_unlocks_shortens_and_withdraws() {
    let mut exchange = create_exchange(10_000);
    exchange.enter_order(ALICE, create_ask(1, 100, 4));
    exchange.enter_order(BOB, create_bid(1, 100, 4));
    let create_unlock = |atoms| Action::Unlock { asset: BASE, amount: Amount(atoms) };
    assert_eq!(
        exchange.submit_action(ALICE, create_unlock(6_001)),
        create_shortfall(BASE, 6_001, 6_000)
    );
    let result = exchange.submit_action(ALICE, create_unlock(6_000));
    assert_eq!(result, Ok(ActionEffect::UnlockIssued { receipt_sequence: 0 }));
    exchange
        .commit_command(ALICE, OwnerOperation::SetLockDeadline { lock_deadline: LedgerTime(0) });
    let (amount, destination) =
        (exchange.chain.get_balance(ALICE, BASE).available, "bank".to_owned());
    exchange.commit_command(ALICE, OwnerOperation::Withdraw { asset: BASE, amount, destination });
    exchange.advance_settlement(RECEIPT_TTL_US, &[], 0);
    assert_eq!(exchange.settle_batches(2), [ReceiptOutcome::Settled; 2]);
    let balance = exchange.chain.get_balance(ALICE, BASE);
    assert_eq!((balance.available, balance.locked), (Amount(6_000), Amount::ZERO));
}

#[test]
fn expired_receipt_releases_both_sides_once() {
    let mut exchange = create_exchange(1_000);
    exchange.enter_order(ALICE, create_ask(1, 1_000, 1));
    exchange.enter_order(BOB, create_bid(1, 1_000, 1));
    exchange.advance_settlement(RECEIPT_TTL_US + 1, &[], 0);
    assert_eq!(exchange.settle_batches(1), [ReceiptOutcome::Expired]);
    exchange.renew_lease();
    assert_eq!(
        exchange.submit_action(ALICE, create_ask(2, 1, 2)),
        create_shortfall(BASE, 2_000, 1_000)
    );
    assert_eq!(
        exchange.submit_action(BOB, create_bid(2, 1_001, 1)),
        create_shortfall(QUOTE, 1_001, 1_000)
    );
}
