//! Deposits and owner commands.

use bexley_crypto::NativeCrypto;
use bexley_ledger::{KeyRole, fixtures::TestChain};
use bexley_types::{
    AccountId, Amount, AssetId, Deposit, Ed25519PublicKey, LedgerTime,
    MAX_TRADING_KEYS_PER_ACCOUNT, OwnerCommand, OwnerOperation::*, Timestamp, TradingKey,
    Transaction, TransactionEffect, TransactionError::*, client_protocol::AccountSelector,
};

use crate::support::*;

#[test]
fn deposit_opens_an_account_and_executes_once() {
    let (mut chain, account) = (create_chain(), AccountId(8));
    let deposit = chain.create_deposit(account, BASE, Amount(7));
    assert_eq!(
        chain.commit_transaction(deposit.clone()),
        Ok(TransactionEffect::Deposited { account })
    );
    assert_eq!(chain.commit_transaction(deposit), Err(SequenceUsed { expected: 1 }));
    let deposit = chain.create_deposit(account, BASE, Amount(1));
    assert_eq!(chain.commit_transaction(deposit), Ok(TransactionEffect::Deposited { account }));
    assert_eq!(get_atoms(&chain, account, BASE), (8, 0));
    let selector = AccountSelector::OwnerKey(chain.genesis.create_owner(account).get_public_key());
    assert_eq!(chain.ledger.get_account_view(selector), Some(chain.get_account(account)));
    assert_eq!(chain.ledger.get_view().assets[1].supply, Amount(16 * FUNDS + 8));
}

#[test]
fn supply_stops_at_the_largest_amount() {
    let mut chain = create_chain();
    let headroom = u64::MAX - 16 * FUNDS;
    let deposit = chain.create_deposit(AccountId(8), BASE, Amount(headroom + 1));
    assert_eq!(chain.commit_transaction(deposit), Err(SupplyOverflow));
    assert_eq!(chain.ledger.get_account_count(), 8);
    assert!(chain.commit_transaction(chain.create_deposit(BUYER, BASE, Amount(headroom))).is_ok());
    assert!(run_command(&mut chain, BUYER, create_withdrawal(BASE, 5)).is_ok());
    assert_eq!(chain.ledger.get_view().assets[1].supply, Amount(u64::MAX - 5));
}

#[test]
fn refuses_small_order_keys() {
    let mut chain = TestChain::new(NativeCrypto::new_shared(), create_config());
    let mut identity = Ed25519PublicKey::ZERO;
    identity.0[0] = 1;
    for (owner_key, deposit_sequence) in [(identity, 0), (Ed25519PublicKey::ZERO, 1)] {
        let deposit = Deposit { asset: BASE, deposit_sequence, owner_key, amount: Amount(1) };
        assert_reason(chain.commit_transaction(chain.genesis.sign_deposit(deposit)), "small order");
        let key = TradingKey::new(owner_key, None);
        assert_reason(run_command(&mut chain, BUYER, AddTradingKey(key)), "small order");
    }
    assert_eq!(chain.ledger.get_account_count(), 8);
}

#[test]
fn failed_command_consumes_its_nonce_and_changes_nothing_else() {
    let (asset, amount, lock_deadline) =
        (QUOTE, Amount(FUNDS + 1), LedgerTime(bexley_types::MAX_LOCK_DURATION_US));
    let insufficient = InsufficientFunds { required: amount, available: Amount(FUNDS) };
    let unlisted = AssetId(u16::MAX);
    for (operation, error) in [
        (create_withdrawal(asset, FUNDS + 1), insufficient.clone()),
        (create_withdrawal(unlisted, 1), UnknownAsset { asset: unlisted }),
        (
            Withdraw { asset, amount: Amount(1), destination: "x".repeat(129) },
            bexley_types::ErrorCode::DestinationTooLong.into(),
        ),
        (Transfer { recipient: SELLER, asset, amount }, insufficient.clone()),
        (
            Transfer { recipient: AccountId(8), asset, amount: Amount(1) },
            UnknownAccount { account: AccountId(8) },
        ),
        (Lock { asset, amount, lock_deadline }, insufficient),
        (
            Lock { asset: unlisted, amount: Amount(0), lock_deadline },
            UnknownAsset { asset: unlisted },
        ),
    ] {
        let mut chain = create_chain();
        let mut expected = chain.get_account(BUYER);
        expected.next_nonce = 1;
        assert_eq!(run_command(&mut chain, BUYER, operation), Err(error));
        assert_eq!(chain.get_account(BUYER), expected);
    }
}

#[test]
fn transfer_executes_once_and_in_nonce_order() {
    let mut chain = create_chain();
    let operation = Transfer { recipient: SELLER, asset: QUOTE, amount: Amount(5) };
    let [first, second] = [0, 1].map(|nonce| {
        chain.genesis.sign_command(OwnerCommand::new(BUYER, nonce, operation.clone()))
    });
    assert_eq!(chain.commit_transaction(second.clone()), Err(SequenceAhead { expected: 0 }));
    let block = chain.commit_block(0, &[first.clone(), first, second], &[]).unwrap();
    let outcomes: Vec<_> =
        block.block.get_transactions().iter().map(|entry| entry.outcome.clone()).collect();
    assert_eq!(outcomes, [APPLIED, Err(SequenceUsed { expected: 1 }), APPLIED]);
    assert_eq!(
        (get_atoms(&chain, BUYER, QUOTE).0, get_atoms(&chain, SELLER, QUOTE).0),
        (FUNDS - 10, FUNDS + 10)
    );
}

#[test]
fn trading_key_can_neither_move_funds_nor_deposit() {
    let mut chain = create_chain();
    let signer = chain.genesis.create_owner(AccountId(99));
    let (public_key, chain_id) = (signer.get_public_key(), chain.genesis.chain_id);
    assert_eq!(
        run_command(&mut chain, BUYER, AddTradingKey(TradingKey::new(public_key, None))),
        APPLIED
    );
    let command = OwnerCommand::new(BUYER, 1, create_withdrawal(QUOTE, 1));
    let signature = signer.sign_message(&command.create_signing_message(&chain_id));
    assert_eq!(
        chain.commit_transaction(Transaction::Owner { command, owner_key: public_key, signature }),
        Err(Unauthorized)
    );
    let deposit =
        Deposit { asset: QUOTE, deposit_sequence: 0, owner_key: public_key, amount: Amount(1) };
    let signature = signer.sign_message(&deposit.create_signing_message(&chain_id));
    assert_eq!(
        chain.commit_transaction(Transaction::Deposit {
            deposit,
            issuer_key: public_key,
            signature
        }),
        Err(Unauthorized)
    );
    assert_eq!(chain.get_account(BUYER).next_nonce, 1);
    assert_eq!(chain.ledger.get_view().assets[0].next_deposit_sequence, 0);
}

#[test]
fn trading_keys_expire_are_revoked_and_are_limited() {
    let mut chain = create_chain();
    let create_key = |byte, expires_at| TradingKey::new(Ed25519PublicKey([byte; 32]), expires_at);
    for byte in 1..=MAX_TRADING_KEYS_PER_ACCOUNT as u8 {
        assert_eq!(run_command(&mut chain, BUYER, AddTradingKey(create_key(byte, None))), APPLIED);
    }
    assert_reason(
        run_command(&mut chain, BUYER, AddTradingKey(create_key(99, None))),
        "already has 16",
    );
    let key = create_key(1, Some(Timestamp(5)));
    assert_eq!(run_command(&mut chain, BUYER, AddTradingKey(key.clone())), APPLIED);
    let owner_key = chain.get_account(BUYER).owner_key;
    for (account, public_key, log_time, role) in [
        (BUYER, key.public_key, 5, Some(KeyRole::Trading)),
        (BUYER, key.public_key, 6, None),
        (SELLER, key.public_key, 5, None),
        (BUYER, owner_key, 6, Some(KeyRole::Owner)),
        (AccountId(8), owner_key, 6, None),
    ] {
        assert_eq!(chain.ledger.authorize_key(account, &public_key, Timestamp(log_time)), role);
    }
    let revocation = RevokeTradingKey { public_key: key.public_key };
    assert_eq!(run_command(&mut chain, BUYER, revocation.clone()), APPLIED);
    assert_eq!(chain.ledger.authorize_key(BUYER, &key.public_key, Timestamp(0)), None);
    assert_reason(run_command(&mut chain, BUYER, revocation), "is not a trading key");
}

#[test]
fn lock_never_lowers_the_deadline_and_set_lock_deadline_is_clamped() {
    let mut chain = create_chain();
    chain.advance_clock(7);
    let create_lock =
        |time| Lock { asset: QUOTE, amount: Amount(1), lock_deadline: LedgerTime(time) };
    for (operation, expected_deadline) in [
        (create_lock(0), 100 * TTL_US),
        (SetLockDeadline { lock_deadline: LedgerTime(0) }, 7 + TTL_US),
        (create_lock(3 * TTL_US), 3 * TTL_US),
        (SetLockDeadline { lock_deadline: LedgerTime(2 * TTL_US) }, 2 * TTL_US),
    ] {
        assert_eq!(run_command(&mut chain, BUYER, operation), APPLIED);
        assert_eq!(chain.get_account(BUYER).lock_deadline, LedgerTime(expected_deadline));
    }
    assert_eq!(get_atoms(&chain, BUYER, QUOTE), (FUNDS - 2, FUNDS + 2));
}
