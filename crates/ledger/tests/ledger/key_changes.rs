//! Changes of the governors, an issuer, the fee account, an owner key and the limits.

use std::sync::Arc;

use bexley_crypto::Ed25519Signer;
use bexley_ledger::{
    BlockError, BlockInput,
    fixtures::{MemoryFile, TestChain, TestConfig},
};
use bexley_types::{
    AccountId, Amount, Ed25519PublicKey, ErrorCode, GovernanceKeys, GovernanceOperation::*,
    MarketId, MarketStatus, OwnerCommand, OwnerOperation, ReceiptOutcome, RulesVersion, Timestamp,
    TradingKey, TransactionEffect, TransactionError::*, client_protocol::AccountSelector,
    create_owner_key_message,
};

use crate::support::*;

fn create_signer(chain: &TestChain, index: u32) -> Arc<dyn Ed25519Signer> {
    chain.genesis.create_owner(AccountId(1_000 + index))
}

pub fn create_key_change(
    chain: &TestChain,
    account: AccountId,
    signer: &dyn Ed25519Signer,
) -> OwnerOperation {
    let nonce = chain.get_account(account).next_nonce;
    let message = create_owner_key_message(&chain.genesis.chain_id, account, nonce);
    OwnerOperation::SetOwnerKey {
        owner_key: signer.get_public_key(),
        signature: signer.sign_message(&message),
    }
}

#[test]
fn replaced_governors_cannot_use_a_proposal_that_was_already_verified() {
    let mut chain = create_chain();
    let governors = vec![create_signer(&chain, 0), create_signer(&chain, 1)];
    let keys: Vec<_> = governors.iter().map(|signer| signer.get_public_key()).collect();
    for (keys, threshold, code) in [
        (keys.clone(), 0, ErrorCode::InvalidGovernors),
        (keys.clone(), 3, ErrorCode::InvalidGovernors),
        (vec![keys[0]; 2], 2, ErrorCode::InvalidGovernors),
        (vec![Ed25519PublicKey::ZERO], 1, ErrorCode::InvalidPublicKey),
    ] {
        let operation = SetGovernors(GovernanceKeys { keys, threshold });
        assert_eq!(run_proposal(&mut chain, operation), Err(code.into()));
    }
    let change = chain.create_proposal(SetGovernors(GovernanceKeys { keys, threshold: 2 }));
    let operation = SetFeeAccount { account: BUYER };
    let next = bexley_types::GovernanceProposal::new(5, operation.clone());
    let stale = chain.genesis.sign_proposal(next);
    let block = chain.commit_block(0, &[change, stale.clone()], &[]).unwrap();
    let outcomes: Vec<_> =
        block.block.get_transactions().iter().map(|it| it.outcome.clone()).collect();
    assert_eq!(outcomes, [APPLIED, Err(Unauthorized)]);
    // A node whose cache lacks the proposal refuses this block, so every node must.
    let error = chain.commit_block(0, &[stale], &[]).err();
    assert_eq!(error, Some(BlockError::InvalidTransaction { index: 0, error: Unauthorized }));
    chain.genesis.governors = governors;
    assert_eq!(run_proposal(&mut chain, operation), APPLIED);
}

#[test]
fn a_ledger_with_its_owner_keys_in_a_file_equals_one_without() {
    let config = TestConfig { account_count: 33_000, ..create_config() };
    let mut chain = TestChain::new(bexley_crypto::FakeCrypto::new_shared(), config);
    let (mut resident, genesis_state) = (chain.ledger.clone(), encode_state(&chain.ledger));
    let key_change = create_key_change(&chain, BUYER, &*create_signer(&chain, 40_000));
    let transactions = [
        chain.create_deposit(AccountId(32_000), BASE, Amount(1)),
        chain.create_command(AccountId(31_000), create_withdrawal(BASE, 1)),
        chain.create_command(BUYER, key_change),
    ];
    // Another key of the ledger's, and then the replaced one.
    let [foreign, stale] = [(SELLER, 30_000, 0), (BUYER, BUYER.0, 1)].map(|(signer, id, nonce)| {
        let command = OwnerCommand::new(AccountId(id), nonce, create_withdrawal(BASE, 1));
        chain.genesis.sign_command_as(signer, command)
    });
    assert!(!chain.ledger.move_owner_keys(0, || None));
    let file = MemoryFile::default();
    assert!(chain.ledger.move_owner_keys(0, || Some(Box::new(file.clone()))));
    let captured = chain.ledger.clone();
    let block =
        chain.commit_block(0, &[&transactions[..], &[foreign, stale]].concat(), &[]).unwrap();
    let errors = block.block.get_transactions().iter().map(|it| it.outcome.clone().err());
    assert_eq!(Vec::from_iter(errors), [None, None, None, Some(Unauthorized), Some(Unauthorized)]);
    assert_eq!(file.count_reads(), 0);
    resident.apply_finalized_block(&block).unwrap();
    assert!(encode_state(&chain.ledger) == encode_state(&resident));
    assert!(encode_state(&captured) == genesis_state);
    assert!(file.count_reads() > 0);
}

#[test]
fn a_frozen_or_replaced_issuer_cannot_deposit() {
    let mut chain = create_chain();
    let deposit = |chain: &mut TestChain, asset| {
        chain.commit_transaction(chain.create_deposit(BUYER, asset, Amount(1)))
    };
    let deposited = Ok(TransactionEffect::Deposited { account: BUYER });
    assert_eq!(run_proposal(&mut chain, SetIssuer { asset: BASE, issuer_key: None }), APPLIED);
    assert_eq!(
        [BASE, QUOTE].map(|asset| deposit(&mut chain, asset)),
        [Err(Unauthorized), deposited.clone()]
    );
    assert_eq!(
        run_command(&mut chain, BUYER, create_withdrawal(BASE, 1)),
        Ok(bexley_types::TransactionEffect::Withdrawn { payout_sequence: 1 })
    );
    let issuer = create_signer(&chain, 0);
    let issuer_key = Some(issuer.get_public_key());
    assert_eq!(run_proposal(&mut chain, SetIssuer { asset: BASE, issuer_key }), APPLIED);
    assert_eq!(deposit(&mut chain, BASE), Err(Unauthorized));
    chain.genesis.issuer = issuer;
    assert_eq!(deposit(&mut chain, BASE), deposited);
}

#[test]
fn certified_fills_settle_after_every_change_and_a_snapshot_keeps_the_changes() {
    let mut chain = create_chain();
    let collector = AccountId(3);
    let fees_before = [FEE_ACCOUNT, collector].map(|account| get_atoms(&chain, account, QUOTE).0);
    let batches = create_trade_batches(&mut chain, 1);
    for operation in [
        SetFeeAccount { account: collector },
        SetLimits { max_open_orders_per_account: 1, max_unresolved_receipts: 2 },
        DelistMarket { market: MarketId(0) },
        SetIssuer { asset: QUOTE, issuer_key: None },
    ] {
        assert_eq!(run_proposal(&mut chain, operation), APPLIED);
    }
    let change = create_key_change(&chain, BUYER, &*create_signer(&chain, 0));
    assert_eq!(run_command(&mut chain, BUYER, change), APPLIED);
    let block = chain.commit_block(0, &[], &batches).unwrap();
    assert_eq!(list_outcomes(&block), [ReceiptOutcome::Settled]);
    assert_eq!(get_atoms(&chain, FEE_ACCOUNT, QUOTE).0, fees_before[0]);
    assert!(get_atoms(&chain, collector, QUOTE).0 > fees_before[1]);

    let restored = chain.genesis.restore_ledger(encode_state(&chain.ledger)).unwrap();
    assert_eq!(restored.get_view(), chain.ledger.get_view());
    let parameters = restored.get_parameters();
    assert_eq!((parameters.fee_account, parameters.max_open_orders_per_account), (collector, 1));
    assert_eq!(restored.get_markets()[0].status, MarketStatus::Halted);
    let account = AccountId(u32::MAX);
    for (operation, error) in [
        (
            SetMarketStatus { market: MarketId(0), status: MarketStatus::Open },
            ErrorCode::MarketDelisted.into(),
        ),
        (
            SetLimits { max_open_orders_per_account: 1, max_unresolved_receipts: 0 },
            ErrorCode::ZeroLimit.into(),
        ),
        (SetFeeAccount { account }, UnknownAccount { account }),
    ] {
        assert_eq!(run_proposal(&mut chain, operation), Err(error));
    }
}

#[test]
fn a_new_owner_key_takes_the_account_and_revokes_the_other_keys() {
    let mut chain = create_chain();
    let (old_key, signer) = (chain.get_account(BUYER).owner_key, create_signer(&chain, 0));
    let public_key = create_signer(&chain, 1).get_public_key();
    let addition = OwnerOperation::AddTradingKey(TradingKey::new(public_key, None));
    assert_eq!(run_command(&mut chain, BUYER, addition), APPLIED);
    let taken = create_key_change(&chain, BUYER, &*chain.genesis.create_owner(SELLER));
    assert_eq!(run_command(&mut chain, BUYER, taken), Err(ErrorCode::OwnerKeyInUse.into()));
    let foreign = chain.create_command(BUYER, create_key_change(&chain, SELLER, &*signer));
    let error = chain.commit_block(0, &[foreign], &[]).err();
    assert_eq!(error, Some(BlockError::InvalidTransaction { index: 0, error: InvalidSignature }));

    let transactions = &[chain.create_command(BUYER, create_key_change(&chain, BUYER, &*signer))];
    let input = BlockInput {
        timestamp: chain.header.timestamp,
        transactions,
        batch_runs: &[],
        batches: &[],
    };
    chain.ledger.execute_block(input, &mut chain.verifier).unwrap();
    let find_accounts = |chain: &TestChain| {
        [old_key, signer.get_public_key()]
            .map(|key| Some(chain.ledger.get_account_view(AccountSelector::OwnerKey(key))?.account))
    };
    assert_eq!(find_accounts(&chain), [Some(BUYER), None], "the block is speculative");
    chain.ledger.finalize_block();
    assert_eq!(find_accounts(&chain), [None, Some(BUYER)]);
    for key in [old_key, public_key] {
        assert_eq!(chain.ledger.authorize_key(BUYER, &key, Timestamp(0)), None);
    }
    assert_eq!(
        chain.ledger.check_transaction(&chain.create_command(BUYER, create_withdrawal(BASE, 1))),
        Err(Unauthorized)
    );
}

#[test]
fn rules_version_1_has_no_owner_key_change() {
    let config = TestConfig { rules_version: RulesVersion::V1, ..create_config() };
    let mut chain = TestChain::new(create_crypto(), config);
    let change = create_key_change(&chain, BUYER, &*create_signer(&chain, 0));
    assert!(chain.commit_block(0, &[chain.create_command(BUYER, change)], &[]).is_err());
}

#[test]
fn a_change_of_the_governors_voids_queued_proposals_from_version_5() {
    for version in [RulesVersion::V4, RulesVersion::V5] {
        let mut chain = create_chain_with_rules(version);
        let view = chain.ledger.get_view();
        let change = chain.create_proposal(SetGovernors(view.governance));
        let operation = SetFeeAccount { account: BUYER };
        let queued = bexley_types::GovernanceProposal::new(
            view.next_governance_nonce + 1,
            operation.clone(),
        );
        let transactions = [change, chain.genesis.sign_proposal(queued)];
        let block = chain.commit_block(1_000, &transactions, &[]).unwrap().block;
        let expected = match version {
            RulesVersion::V4 => APPLIED,
            _ => Err(SequenceUsed { expected: block.get_header().timestamp.0 }),
        };
        assert_eq!(block.get_transactions()[1].outcome, expected);
        assert_eq!(run_proposal(&mut chain, operation), APPLIED);
    }
}
