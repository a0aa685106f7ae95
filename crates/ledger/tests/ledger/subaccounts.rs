//! Sub-accounts: their creation, their owner key, and moves of locked funds.

use bexley_ledger::fixtures::{TestChain, create_move_receipt};
use bexley_types::{
    AccountId, Amount, AssetId, ErrorCode, FeeTier, GovernanceOperation, LedgerTime,
    MAX_SUBACCOUNTS_PER_ACCOUNT, OwnerOperation::*, ReceiptOutcome::*, RejectionReason::*,
    RulesVersion, Subaccount, Timestamp, TradingKey, TransactionEffect, TransactionError,
    client_protocol::AccountSelector, create_owner_key_message,
};

use crate::support::*;

fn restore_ledger(chain: &mut TestChain) {
    chain.ledger = chain.genesis.restore_ledger(encode_state(&chain.ledger)).unwrap();
}

#[test]
fn a_name_creates_one_account_and_the_owner_key_still_selects_the_parent() {
    let mut chain = create_chain();
    let account = chain.create_subaccount(BUYER, "maker-a");
    restore_ledger(&mut chain);
    assert_eq!(chain.create_subaccount(BUYER, "maker-a"), account);
    assert_ne!(chain.create_subaccount(SELLER, "maker-a"), account);
    let settings = chain.ledger.get_account_settings(account).unwrap();
    assert_eq!((settings.parent, settings.has_automatic_lock), (Some(BUYER), true));
    assert_eq!(settings.subaccounts, [Subaccount { account, name: "maker-a".to_owned() }]);
    assert_eq!(chain.get_account(account).owner_key, chain.get_account(BUYER).owner_key);
    let outcome = chain.commit_transaction(chain.create_deposit(BUYER, QUOTE, Amount(1)));
    assert_eq!(outcome, Ok(TransactionEffect::Deposited { account: BUYER }));
}

#[test]
fn refuses_bad_names_nesting_and_too_many() {
    let mut chain = create_chain();
    let accounts: Vec<_> = (0..MAX_SUBACCOUNTS_PER_ACCOUNT)
        .map(|index| chain.create_subaccount(BUYER, &format!("{index:032}")))
        .collect();
    let account_count = chain.ledger.get_account_count();
    for (parent, name, code) in [
        (SELLER, "", ErrorCode::InvalidSubaccountName),
        (SELLER, "A", ErrorCode::InvalidSubaccountName),
        (SELLER, &"a".repeat(33), ErrorCode::InvalidSubaccountName),
        (accounts[0], "a", ErrorCode::ParentAccountRequired),
        (BUYER, "a", ErrorCode::SubaccountLimitReached),
    ] {
        let operation = CreateSubaccount { name: name.to_owned() };
        assert_eq!(run_command(&mut chain, parent, operation), Err(code.into()));
    }
    assert_eq!(chain.create_subaccount(BUYER, &"0".repeat(32)), accounts[0]);
    assert_eq!(chain.ledger.get_account_count(), account_count);
}

#[test]
fn a_new_owner_key_takes_the_whole_family_and_revokes_its_trading_keys() {
    let mut chain = create_chain();
    let account = chain.create_subaccount(BUYER, "a");
    let [trading, owner] = [100, 101].map(|id| chain.genesis.create_owner(AccountId(id)));
    let (trading_key, owner_key) = (trading.get_public_key(), owner.get_public_key());
    run_command(&mut chain, account, AddTradingKey(TradingKey::new(trading_key, None))).unwrap();
    assert_eq!(chain.ledger.authorize_key(BUYER, &trading_key, Timestamp(0)), None);
    let create_change = |chain: &TestChain, id| {
        let nonce = chain.get_account(id).next_nonce;
        let signature =
            owner.sign_message(&create_owner_key_message(&chain.genesis.chain_id, id, nonce));
        chain.create_command(id, SetOwnerKey { owner_key, signature })
    };
    let outcome = chain.commit_transaction(create_change(&chain, account));
    assert_eq!(outcome, Err(ErrorCode::ParentAccountRequired.into()));

    let mut directory = chain.ledger.create_key_directory();
    let old_key = chain.get_account(BUYER).owner_key;
    let block = chain.commit_block(0, &[create_change(&chain, BUYER)], &[]).unwrap();
    directory.apply_changes(chain.ledger.collect_key_changes(&block.block, account.0 + 1));
    for (key, expected) in [(owner_key, Some(BUYER)), (old_key, None), (trading_key, None)] {
        let role = directory.authorize_key(account, &key, Timestamp(0));
        assert_eq!(role.is_some(), expected.is_some());
        let view = chain.ledger.get_account_view(AccountSelector::OwnerKey(key));
        assert_eq!(view.map(|view| view.account), expected);
    }
    restore_ledger(&mut chain);
    let outcome = run_command(&mut chain, account, EnableAutomaticLock);
    assert_eq!(outcome, Err(TransactionError::Unauthorized));
}

#[test]
fn a_subaccount_has_its_parents_fee_tier_and_no_settings_of_its_own() {
    use GovernanceOperation::*;
    let mut chain = create_chain();
    let (account, tier) =
        (chain.create_subaccount(BUYER, "a"), FeeTier { tier: 1, fee_rates: FEE_RATES });
    assert_eq!(run_proposal(&mut chain, SetFeeTier(tier)), APPLIED);
    for operation in [
        AssignFeeTier { tier: Some(1), accounts: vec![account] },
        SetAllowance { account: Some(account), multiplier: 2 },
    ] {
        assert_eq!(
            run_proposal(&mut chain, operation),
            Err(ErrorCode::ParentAccountRequired.into())
        );
    }
    assert_eq!(
        run_proposal(&mut chain, AssignFeeTier { tier: Some(1), accounts: vec![BUYER] }),
        APPLIED
    );
    assert_eq!(chain.ledger.find_fee_tier(account), Some(tier));
}

#[test]
fn a_move_settles_only_within_a_family_and_both_locks() {
    let mut chain = create_chain();
    let [first, second] = ["a", "b"].map(|name| chain.create_subaccount(BUYER, name));
    let cases = [
        ((BUYER, first), QUOTE, 10, Settled),
        ((first, second), QUOTE, 4, Settled),
        ((first, BUYER), QUOTE, 7, Rejected(InsufficientLockedFunds)),
        ((first, SELLER), QUOTE, 1, Rejected(Malformed)),
        ((SELLER, BUYER), QUOTE, 1, Rejected(Malformed)),
        ((first, first), QUOTE, 1, Rejected(Malformed)),
        ((first, AccountId(u32::MAX)), QUOTE, 1, Rejected(Malformed)),
        ((first, second), QUOTE, 0, Rejected(Malformed)),
        ((first, second), AssetId(u16::MAX), 1, Rejected(Malformed)),
    ];
    let receipts: Vec<_> = (cases.iter().zip(0..))
        .map(|(&(accounts, asset, atoms, _), it)| create_move_receipt(it, accounts, asset, atoms))
        .collect();
    assert_eq!(settle_receipts(&mut chain, &receipts), cases.map(|case| case.3));
    let expected = [(FUNDS, FUNDS - 10), (0, 6), (0, 4)];
    assert_eq!([BUYER, first, second].map(|it| get_atoms(&chain, it, QUOTE)), expected);

    let certified = chain.create_batch(&[create_move_receipt(9, (first, second), QUOTE, 1)]);
    run_command(&mut chain, second, SetLockDeadline { lock_deadline: LedgerTime(0) }).unwrap();
    chain.advance_clock(TTL_US);
    assert_batches_settle(&mut chain, &[certified]);
    let receipts = [(10, (first, second)), (11, (second, first))]
        .map(|(sequence, accounts)| create_move_receipt(sequence, accounts, QUOTE, 1));
    assert_eq!(settle_receipts(&mut chain, &receipts), [Rejected(LockDeadlineTooNear); 2]);
}

#[test]
fn older_rules_refuse_both_operations() {
    let chain = create_chain_with_rules(RulesVersion::V3);
    for operation in [EnableAutomaticLock, CreateSubaccount { name: "a".to_owned() }] {
        let result = chain.ledger.check_transaction(&chain.create_command(BUYER, operation));
        assert_eq!(result, Err(ErrorCode::RulesNotActive.into()));
    }
}
