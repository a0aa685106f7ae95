//! Automatic locks: their renewal, their end by the owner, and their end without matchers.

use bexley_ledger::{
    decode_account_from_chunk,
    fixtures::{TestChain, TestConfig, create_unlock_receipt},
};
use bexley_types::{
    AccountId, Amount, AssetId, ErrorCode, IssuerOperation, LedgerTime,
    MAX_AUTOMATIC_LOCK_ASSET_COUNT, OwnerOperation::*, ReceiptOutcome, RejectionReason,
};

use crate::support::*;

fn create_automatic_chain() -> TestChain {
    let mut chain = create_chain();
    for account in [BUYER, SELLER] {
        assert_eq!(run_command(&mut chain, account, EnableAutomaticLock), APPLIED);
    }
    chain
}

fn has_automatic_lock(chain: &TestChain, account: AccountId) -> bool {
    chain.ledger.get_account_settings(account).unwrap().has_automatic_lock
}

#[test]
fn existing_funds_and_incoming_payments_are_locked_but_an_unlock_stays_available() {
    let mut chain = create_automatic_chain();
    assert_eq!([QUOTE, BASE].map(|asset| get_atoms(&chain, BUYER, asset)), [(0, 2 * FUNDS); 2]);
    chain.commit_transaction(chain.create_deposit(BUYER, QUOTE, Amount(1))).unwrap();
    let transfer = Transfer { recipient: BUYER, asset: QUOTE, amount: Amount(2) };
    assert_eq!(run_command(&mut chain, FEE_ACCOUNT, transfer), APPLIED);
    assert_eq!(get_atoms(&chain, BUYER, QUOTE), (0, 2 * FUNDS + 3));

    settle_receipts(&mut chain, &[create_unlock_receipt(0, BUYER, QUOTE, 3)]);
    assert_eq!(get_atoms(&chain, BUYER, QUOTE), (3, 2 * FUNDS));
    run_command(&mut chain, BUYER, create_withdrawal(QUOTE, 2)).unwrap();
    let refund = IssuerOperation::Refund { payout_sequence: 1, account: BUYER, amount: Amount(2) };
    chain.commit_transaction(create_issuer_command(&chain, QUOTE, refund)).unwrap();
    let lock = Lock { asset: QUOTE, amount: Amount(1), lock_deadline: LedgerTime(0) };
    assert_eq!(run_command(&mut chain, BUYER, lock), APPLIED);
    assert_eq!(get_atoms(&chain, BUYER, QUOTE), (0, 2 * FUNDS + 3));
    assert!(has_automatic_lock(&chain, BUYER));
}

#[test]
fn an_empty_batch_renews_the_lock_and_a_balance_proof_shows_the_deadline() {
    let mut chain = create_automatic_chain();
    for _ in 0..3 {
        chain.advance_clock(AUTOMATIC_LOCK_US - TTL_US);
        settle_receipts(&mut chain, &[]);
    }
    let (view, clock) = (chain.get_account(BUYER), chain.ledger.get_clock());
    assert_eq!((view.lock_deadline, view.lock_generation), (clock.add_us(AUTOMATIC_LOCK_US), 0));
    let chunk = chain.ledger.encode_account_chunk(BUYER).unwrap();
    assert_eq!(decode_account_from_chunk(&chunk, BUYER, clock), Some(view));
    assert_eq!(settle_receipts(&mut chain, &[create_trade(0)]), [ReceiptOutcome::Settled]);
}

#[test]
fn an_owner_leaves_within_one_ttl_although_batches_arrive_and_voids_no_fill() {
    let mut chain = create_automatic_chain();
    let certified = create_trade_batches(&mut chain, 1);
    let lock_deadline = LedgerTime(0);
    assert_eq!(run_command(&mut chain, BUYER, SetLockDeadline { lock_deadline }), APPLIED);
    assert_eq!([BUYER, SELLER].map(|it| has_automatic_lock(&chain, it)), [false, true]);
    chain.advance_clock(TTL_US);
    assert_batches_settle(&mut chain, &certified);
    let rejection = ReceiptOutcome::Rejected(RejectionReason::LockDeadlineTooNear);
    assert_eq!(settle_receipts(&mut chain, &[create_trade(1)]), [rejection]);
    chain.advance_clock(1);
    run_command(&mut chain, BUYER, create_withdrawal(QUOTE, 2 * FUNDS - 100_000)).unwrap();
}

#[test]
fn without_matchers_the_funds_return_despite_old_batches_and_other_owners() {
    let mut chain = create_automatic_chain();
    let old_batch = chain.create_batch(&[]);
    chain.advance_clock(AUTOMATIC_LOCK_US - TTL_US);
    chain.commit_block(0, &[], &[old_batch]).unwrap();
    assert_eq!(run_command(&mut chain, FEE_ACCOUNT, EnableAutomaticLock), APPLIED);
    assert!(has_automatic_lock(&chain, BUYER));
    chain.advance_clock(1);
    assert!(!has_automatic_lock(&chain, BUYER));

    // A new period and its renewal leave the old one's members alone.
    assert_eq!(run_command(&mut chain, SELLER, EnableAutomaticLock), APPLIED);
    settle_receipts(&mut chain, &[]);
    chain.advance_clock(TTL_US - 1);
    assert_eq!(get_atoms(&chain, BUYER, QUOTE), (0, 2 * FUNDS));
    chain.advance_clock(1);
    assert_eq!(get_atoms(&chain, BUYER, QUOTE), (2 * FUNDS, 0));
    assert_eq!(get_atoms(&chain, SELLER, QUOTE), (0, 2 * FUNDS));

    assert_eq!(run_command(&mut chain, BUYER, EnableAutomaticLock), APPLIED);
    assert_eq!(get_atoms(&chain, BUYER, QUOTE), (0, 2 * FUNDS));
    assert_eq!([BUYER, SELLER].map(|it| chain.get_account(it).lock_generation), [1, 0]);
}

#[test]
fn too_many_available_assets_fail_and_change_no_lock() {
    let market_count = MAX_AUTOMATIC_LOCK_ASSET_COUNT as u16;
    let mut chain = TestChain::new(create_crypto(), TestConfig { market_count, ..create_config() });
    let outcome = run_command(&mut chain, BUYER, EnableAutomaticLock);
    assert_eq!(outcome, Err(ErrorCode::TooManyAvailableAssets.into()));
    assert_eq!((has_automatic_lock(&chain, BUYER), chain.ledger.get_lock_period()), (false, None));
    run_command(&mut chain, BUYER, create_withdrawal(QUOTE, FUNDS)).unwrap();
    assert_eq!(run_command(&mut chain, BUYER, EnableAutomaticLock), APPLIED);
    assert_eq!(get_atoms(&chain, BUYER, AssetId(market_count)), (0, 2 * FUNDS));
}
