//! Settlement against expiry, refund and the owner's transactions, block by block.

use bexley_ledger::fixtures::{TestChain, TestConfig, create_unlock_receipt};
use bexley_types::{
    Amount, Ed25519PublicKey, LedgerTime,
    OwnerOperation::{self, *},
    ReceiptOutcome::{Expired, Settled},
    SECOND_US, TradingKey,
};

use crate::support::*;

const LAST_BLOCK: u64 = 3 * TTL_US / STEP_US;

/// Every lock ends exactly at the deadline of a receipt certified at genesis.
fn create_expiring_chain() -> TestChain {
    TestChain::new(
        create_crypto(),
        TestConfig { lock_deadline: LedgerTime(TTL_US), ..create_config() },
    )
}

/// Certifies a trade and an unlock at genesis, puts them in `settlement_block` and `operation` in
/// `operation_block`, and accounts for each of the buyer's quote atoms after every block.
fn run_race(
    mut chain: TestChain,
    operation: &OwnerOperation,
    operation_block: u64,
    settlement_block: u64,
    offset_us: u64,
) {
    let context = format!(
        "{operation:?} in {operation_block}, settlement in {settlement_block}, offset {offset_us}"
    );
    let batch = chain.create_batch(&[create_trade(0), create_unlock_receipt(0, BUYER, QUOTE, 7)]);
    let transaction = chain.create_command(BUYER, operation.clone());
    chain.advance_clock(offset_us);
    let (mut available, mut locked, mut generation) = (FUNDS, FUNDS, 0);
    for height in 1..=LAST_BLOCK {
        let (old_clock, lock_deadline) =
            (chain.ledger.get_clock(), chain.get_account(BUYER).lock_deadline);
        let transactions = Vec::from_iter((height == operation_block).then(|| transaction.clone()));
        let batches = Vec::from_iter((height == settlement_block).then(|| batch.clone()));
        let block = chain.commit_block(STEP_US, &transactions, &batches).unwrap();
        let clock = chain.ledger.get_clock();
        if old_clock <= lock_deadline && clock > lock_deadline {
            (available, locked, generation) = (available + locked, 0, generation + 1);
        }
        match *operation {
            _ if transactions.is_empty() => {}
            Lock { amount, .. } => (available, locked) = (available - amount.0, locked + amount.0),
            Withdraw { amount, .. } => {
                available = available.checked_sub(amount.0).unwrap_or(available)
            }
            _ => {}
        }
        if !batches.is_empty() {
            let is_in_time = clock.0 <= TTL_US;
            assert_eq!(
                list_outcomes(&block),
                [if is_in_time { Settled } else { Expired }; 2],
                "{context}"
            );
            if is_in_time {
                (available, locked) = (available + 7, locked - 100_007);
            }
        }
        assert_eq!(
            get_atoms(&chain, BUYER, QUOTE),
            (available, locked),
            "{context}, block {height}"
        );
        assert_eq!(
            chain.ledger.get_locked(BUYER, QUOTE),
            Amount(locked),
            "{context}, block {height}"
        );
        assert_eq!(chain.ledger.get_lock(BUYER).unwrap().generation, generation, "{context}");
        assert_eq!(chain.get_account(BUYER).lock_generation, generation, "{context}");
    }
}

#[test]
fn every_locked_atom_is_settled_or_refunded_never_both() {
    let operations = [
        SetLockDeadline { lock_deadline: LedgerTime(0) },
        SetLockDeadline { lock_deadline: LedgerTime(bexley_types::MAX_LOCK_DURATION_US) },
        Lock { asset: QUOTE, amount: Amount(FUNDS), lock_deadline: LedgerTime(0) },
        create_withdrawal(QUOTE, FUNDS),
        create_withdrawal(QUOTE, 2 * FUNDS),
    ];
    for genesis in [create_expiring_chain().genesis, create_chain().genesis] {
        for operation in &operations {
            for (operation_block, settlement_block) in
                (1..=8).flat_map(|first| (1..=8).map(move |second| (first, second)))
            {
                for offset_us in [0, 1, STEP_US - 1] {
                    let chain = TestChain::from_genesis(genesis.clone());
                    run_race(chain, operation, operation_block, settlement_block, offset_us);
                }
            }
        }
    }
}

#[test]
fn fill_settles_after_the_maker_unlocks_shortens_withdraws_and_revokes() {
    let mut chain = create_chain();
    let public_key = Ed25519PublicKey([1; 32]);
    assert_eq!(
        run_command(&mut chain, SELLER, AddTradingKey(TradingKey::new(public_key, None))),
        APPLIED
    );
    let trade = chain.create_batch(&[create_trade(0)]);
    let unlock = chain.create_batch(&[create_unlock_receipt(0, SELLER, BASE, FUNDS - 10_000)]);
    for operation in [
        SetLockDeadline { lock_deadline: LedgerTime(0) },
        create_withdrawal(BASE, FUNDS),
        RevokeTradingKey { public_key },
    ] {
        run_command(&mut chain, SELLER, operation).unwrap();
    }
    chain.advance_clock(TTL_US);
    assert_batches_settle(&mut chain, &[trade, unlock]);
    assert_eq!(get_atoms(&chain, SELLER, BASE), (FUNDS - 10_000, 0));
}

#[test]
fn each_side_of_an_expired_receipt_withdraws_its_funds_once() {
    let mut chain = create_expiring_chain();
    let batches = create_trade_batches(&mut chain, 1);
    chain.advance_clock(TTL_US + 1);
    assert_eq!(list_outcomes(&chain.commit_block(0, &[], &batches).unwrap()), [Expired]);
    for (account, asset) in [(BUYER, QUOTE), (BUYER, BASE), (SELLER, QUOTE), (SELLER, BASE)] {
        run_command(&mut chain, account, create_withdrawal(asset, 2 * FUNDS)).unwrap();
        assert!(run_command(&mut chain, account, create_withdrawal(asset, 1)).is_err());
        assert_eq!(chain.get_account(account).lock_generation, 1);
    }
}

#[test]
fn new_lock_does_not_revive_refunded_funds_in_any_asset() {
    let mut chain = create_expiring_chain();
    chain.advance_clock(TTL_US + 1);
    let operation = Lock { asset: QUOTE, amount: Amount(3), lock_deadline: LedgerTime(0) };
    assert_eq!(run_command(&mut chain, BUYER, operation), APPLIED);
    assert_eq!(get_atoms(&chain, BUYER, QUOTE), (2 * FUNDS - 3, 3));
    assert_eq!(get_atoms(&chain, BUYER, BASE), (2 * FUNDS, 0));
}

#[test]
fn validator_outage_longer_than_the_ttl_voids_no_fill() {
    let mut chain = create_expiring_chain();
    let batches = create_trade_batches(&mut chain, 1);
    assert_eq!(
        list_outcomes(&chain.commit_block(86_400 * SECOND_US, &[], &batches).unwrap()),
        [Settled]
    );
    assert_eq!(chain.ledger.get_clock(), LedgerTime(STEP_US));
}

#[test]
fn simultaneous_refunds_write_no_account() {
    let mut chain = create_expiring_chain();
    let before = encode_state(&chain.ledger);
    chain.advance_clock(TTL_US + 1);
    assert_eq!(get_atoms(&chain, SELLER, BASE), (2 * FUNDS, 0));
    assert_eq!(encode_state(&chain.ledger)[1], before[1]);
}
