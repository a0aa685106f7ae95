//! The activation of a rules version, and what differs between versions 1 and 2.

use bexley_ledger::{
    BlockError, SnapshotError, UnsupportedRules,
    fixtures::{TestChain, TestConfig, TestGenesis},
};
use bexley_types::{
    AccountId, Amount, Asset, AssetId, AssetTerms, BlockHeight, Ed25519PublicKey, ErrorCode,
    GovernanceOperation::*, GovernanceProposal, LedgerTime, MAX_LOCK_DURATION_US, OwnerCommand,
    OwnerOperation::*, RulesActivation, RulesVersion, SECOND_US, Transaction, TransactionEffect,
    TransactionError, TransactionOutcome, client_protocol::AccountSelector, decode_value,
    encode_value,
};

use crate::support::*;

fn create_version_1_chain() -> TestChain {
    TestChain::new(
        create_crypto(),
        TestConfig { rules_version: RulesVersion::V1, ..create_config() },
    )
}

fn schedule_rules(chain: &mut TestChain, version: u16, height: u64) -> TransactionOutcome {
    let (version, height) = (RulesVersion(version), BlockHeight(height));
    run_proposal(chain, ActivateRules(RulesActivation { version, height }))
}

fn create_asset(symbol: &str, decimals: u8) -> Asset {
    Asset { symbol: symbol.to_owned(), decimals, issuer_key: Ed25519PublicKey([1; 32]) }
}

#[test]
fn activates_at_the_scheduled_height_on_a_follower_and_after_a_restore() {
    let mut chain = create_version_1_chain();
    assert_eq!(schedule_rules(&mut chain, 2, 4), APPLIED);
    let mut follower = chain.genesis.restore_ledger(encode_state(&chain.ledger)).unwrap();
    let text = "symbol A1 is already listed".to_owned();
    let old_error = TransactionError::InvalidArgument { reason: text };
    let new_error = TransactionError::from(ErrorCode::DuplicateSymbol);
    for (version, error) in [(1, &old_error), (1, &old_error), (2, &new_error), (2, &new_error)] {
        let transaction = chain.create_proposal(ListAsset(create_asset("A1", 2)));
        let block = chain.commit_block(1, &[transaction], &[]).unwrap();
        assert_eq!(block.block.get_transactions()[0].outcome.as_ref(), Err(error));
        follower.apply_finalized_block(&block).unwrap();
        assert_eq!(follower.get_rules_version(), RulesVersion(version));
        follower = chain.genesis.restore_ledger(encode_state(&follower)).unwrap();
    }
    assert_eq!(follower.get_view(), chain.ledger.get_view());
    assert_eq!(follower.get_allowances().unwrap().get_default_multiplier(), 1_000);
    assert_eq!(schedule_rules(&mut chain, 1, 0), Err(ErrorCode::RulesDowngrade.into()));
}

#[test]
fn an_upgrades_default_multiplier_lasts_a_day_unless_governance_sets_one() {
    for (account, expected) in [(Some(AccountId(1)), [1, 120]), (None, [120, 120])] {
        let mut config = TestConfig { rules_version: RulesVersion::V1, ..TestConfig::default() };
        config.parameters.max_clock_step_us = 60 * SECOND_US;
        let mut chain = TestChain::new(bexley_crypto::FakeCrypto::new_shared(), config);
        assert_eq!(schedule_rules(&mut chain, 2, 0), APPLIED);
        let get_multipliers = |chain: &TestChain| {
            [0, 1].map(|id| chain.ledger.get_allowances().unwrap().get_multiplier(AccountId(id)))
        };
        chain.advance_clock(23 * 3_600 * SECOND_US);
        assert_eq!(get_multipliers(&chain), [1_000; 2]);
        assert_eq!(run_proposal(&mut chain, SetAllowance { account, multiplier: 120 }), APPLIED);
        chain.advance_clock(2 * 3_600 * SECOND_US);
        assert_eq!(get_multipliers(&chain), expected);
    }
}

#[test]
fn commits_to_the_schedule_and_lets_governance_cancel_it() {
    let (mut chain, mut other) = (create_version_1_chain(), create_version_1_chain());
    assert_eq!(schedule_rules(&mut chain, 2, 3), APPLIED);
    assert_eq!(schedule_rules(&mut other, 2, 4), APPLIED);
    assert_ne!(chain.ledger.get_view().state_digest, other.ledger.get_view().state_digest);
    assert_eq!(schedule_rules(&mut chain, 1, 0), APPLIED);
    chain.advance_clock(3 * STEP_US);
    assert_eq!(chain.ledger.get_rules_version(), RulesVersion::V1);
    assert_eq!(schedule_rules(&mut chain, 2, 0), APPLIED);
    assert_eq!(chain.ledger.get_rules_version(), RulesVersion::V1);
    chain.advance_clock(1);
    assert_eq!(chain.ledger.get_rules_version(), RulesVersion::V2);
}

#[test]
fn stops_before_rules_that_this_build_lacks() {
    let (mut chain, version) = (create_chain(), RulesVersion::NEWEST.next());
    let activation = RulesActivation { version, height: BlockHeight(3) };
    let transaction = chain.create_proposal(ActivateRules(activation));
    assert_eq!(chain.ledger.check_admission(&transaction), Err(ErrorCode::UnsupportedRules.into()));
    assert_eq!(chain.commit_transaction(transaction), APPLIED);
    assert_eq!(chain.ledger.check_next_rules(), Ok(()));
    chain.advance_clock(1);
    let error = UnsupportedRules { version, height: BlockHeight(3) };
    assert_eq!(chain.ledger.check_next_rules(), Err(error));
    assert_eq!(chain.commit_block(0, &[], &[]).err(), Some(BlockError::UnsupportedRules(error)));
    for version in [RulesVersion(0), version] {
        let config = TestConfig { rules_version: version, ..create_config() };
        let genesis = TestGenesis::new(create_crypto(), config);
        let error = UnsupportedRules { version, height: BlockHeight(0) };
        assert_eq!(
            genesis.restore_ledger(&genesis.chunks).err(),
            Some(SnapshotError::UnsupportedRules(error))
        );
    }
}

#[test]
fn refuses_unsafe_arguments_at_admission_and_fails_them_from_version_2_on() {
    let (asset, amount) = (QUOTE, Amount(1));
    let unix_time = LedgerTime(create_config().timestamp.0);
    let withdraw = |amount, text: &str| Withdraw { asset, amount, destination: text.into() };
    let operations = [
        (withdraw(amount, ""), ErrorCode::EmptyDestination),
        (withdraw(amount, " \u{a0}"), ErrorCode::EmptyDestination),
        (withdraw(amount, "a\nb"), ErrorCode::UnprintableDestination),
        (withdraw(Amount::ZERO, "bank"), ErrorCode::ZeroAmount),
        (Transfer { recipient: SELLER, asset, amount: Amount::ZERO }, ErrorCode::ZeroAmount),
        (Lock { asset, amount, lock_deadline: unix_time }, ErrorCode::LockDeadlineTooLate),
        (SetLockDeadline { lock_deadline: unix_time }, ErrorCode::LockDeadlineTooLate),
    ];
    for (mut chain, is_rule) in [(create_version_1_chain(), false), (create_chain(), true)] {
        let assert_refusal = |chain: &mut TestChain, transaction: Transaction, code: ErrorCode| {
            assert_eq!(chain.ledger.check_admission(&transaction), Err(code.into()));
            let error = chain.commit_transaction(transaction.clone()).err();
            assert_eq!(error, is_rule.then_some(code.into()));
            assert_eq!(chain.ledger.check_admission(&transaction), Ok(()), "its nonce is used");
        };
        for (operation, code) in operations.clone() {
            let transaction = chain.create_command(BUYER, operation);
            assert_refusal(&mut chain, transaction, code);
        }
        for (operation, code) in [
            (ListAsset(create_asset("ETH", 18)), ErrorCode::MaxSupplyRequired),
            (ListMarket(chain.ledger.get_markets()[0]), ErrorCode::DuplicateMarket),
        ] {
            let transaction = chain.create_proposal(operation);
            assert_refusal(&mut chain, transaction, code);
        }
        let lock_deadline = LedgerTime(MAX_LOCK_DURATION_US);
        assert_eq!(run_command(&mut chain, BUYER, SetLockDeadline { lock_deadline }), APPLIED);
    }
}

#[test]
fn limits_deposits_to_the_stated_supply() {
    let mut chain = create_chain();
    let issuer_key = chain.genesis.issuer.get_public_key();
    let asset = Asset { issuer_key, ..create_asset("ETH", 10) };
    let terms = AssetTerms { max_supply: Amount(100), external_decimals: 18 };
    let listing = ListAssetWithTerms { asset: asset.clone(), terms };
    let mut old_chain = create_version_1_chain();
    let result = old_chain.commit_block(0, &[old_chain.create_proposal(listing.clone())], &[]);
    let error = ErrorCode::RulesNotActive.into();
    assert_eq!(result.err(), Some(BlockError::InvalidTransaction { index: 0, error }));

    let invalid = ListAssetWithTerms { asset, terms: AssetTerms { external_decimals: 9, ..terms } };
    assert_eq!(run_proposal(&mut chain, invalid), Err(ErrorCode::InvalidAssetTerms.into()));
    let asset = AssetId(3);
    assert_eq!(run_proposal(&mut chain, listing), Ok(TransactionEffect::AssetListed { asset }));
    chain.ledger = chain.genesis.restore_ledger(encode_state(&chain.ledger)).unwrap();
    let mut deposit =
        |atoms| chain.commit_transaction(chain.create_deposit(BUYER, asset, Amount(atoms))).err();
    let error = Some(ErrorCode::MaxSupplyExceeded.into());
    assert_eq!([deposit(60), deposit(41), deposit(40)], [None, error, None]);
    let view = &chain.ledger.get_view().assets[3];
    assert_eq!((view.supply, view.terms), (Amount(100), Some(terms)));
}

#[test]
fn refuses_an_expired_proposal_without_using_its_nonce() {
    let mut chain = create_chain();
    let expires_at = Some(chain.header.timestamp.add_us(5));
    let create_transaction = |chain: &TestChain, nonce| {
        let operation = ListAsset(create_asset(&format!("N{nonce}"), 2));
        chain.genesis.sign_proposal(GovernanceProposal { nonce, expires_at, operation })
    };
    let transaction = create_transaction(&chain, 0);
    assert_eq!(decode_value(&encode_value(&transaction)), Ok(transaction.clone()));
    chain.advance_clock(5);
    assert!(chain.commit_transaction(transaction).is_ok());
    chain.advance_clock(1);
    let outcome = chain.commit_transaction(create_transaction(&chain, 1));
    assert_eq!(outcome, Err(ErrorCode::TransactionExpired.into()));
    assert_eq!(chain.ledger.get_view().next_governance_nonce, 1);
}

#[test]
fn refuses_an_expired_command_without_using_its_nonce() {
    let mut chain = create_chain();
    let expires_at = Some(chain.header.timestamp.add_us(5));
    let [first, second] = [0, 1].map(|nonce| {
        let operation = create_withdrawal(QUOTE, 1);
        chain.genesis.sign_command(OwnerCommand { account: BUYER, nonce, expires_at, operation })
    });
    assert_eq!(decode_value(&encode_value(&first)), Ok(first.clone()));
    assert_eq!(first.get_required_rules_version(), RulesVersion::V2);
    chain.advance_clock(5);
    assert!(chain.commit_transaction(first).is_ok());
    chain.advance_clock(1);
    assert_eq!(chain.commit_transaction(second), Err(ErrorCode::TransactionExpired.into()));
    let view = chain.ledger.get_account_view(AccountSelector::Id(BUYER));
    assert_eq!(view.unwrap().next_nonce, 1);
}
