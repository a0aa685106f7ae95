//! Issuer commands: deposits with a reference, and the payment or refund of a withdrawal.

use bexley_ledger::{
    LedgerRestorer,
    fixtures::{TestChain, TestConfig},
};
use bexley_types::{
    AccountId, Amount, AssetId, Ed25519Signature, ErrorCode, GovernanceOperation, IssuerCommand,
    IssuerOperation, IssuerOperation::MarkPaid, MAX_OPEN_WITHDRAWAL_COUNT, MAX_RESOLVED_RUN_COUNT,
    OwnerOperation, RulesVersion, Transaction, TransactionEffect, TransactionError,
    TransactionOutcome,
};

use crate::support::*;

fn create_command(chain: &TestChain, asset: AssetId, operation: IssuerOperation) -> IssuerCommand {
    let deposit_sequence = chain.ledger.get_view().assets[asset.0 as usize].next_deposit_sequence;
    IssuerCommand { asset, deposit_sequence, operation, reference: "wire 17".into() }
}

fn run_operation(
    chain: &mut TestChain,
    asset: AssetId,
    operation: IssuerOperation,
) -> TransactionOutcome {
    chain.commit_transaction(create_issuer_command(chain, asset, operation))
}

fn create_refund(payout_sequence: u64, atoms: u64) -> IssuerOperation {
    IssuerOperation::Refund { payout_sequence, account: BUYER, amount: Amount(atoms) }
}

#[track_caller]
fn withdraw_funds(chain: &mut TestChain, asset: AssetId, payout_sequence: u64) {
    let outcome = run_command(chain, BUYER, create_withdrawal(asset, 5));
    assert_eq!(outcome, Ok(TransactionEffect::Withdrawn { payout_sequence }));
}

#[test]
fn resolves_each_withdrawal_once_even_after_a_restore() {
    let mut chain = create_chain();
    let supply = chain.ledger.get_view().assets[1].supply;
    withdraw_funds(&mut chain, BASE, 1);
    assert!(run_command(&mut chain, BUYER, create_withdrawal(BASE, FUNDS)).is_err());
    withdraw_funds(&mut chain, QUOTE, 1);
    (2..=3).for_each(|sequence| withdraw_funds(&mut chain, BASE, sequence));
    assert_eq!(run_operation(&mut chain, BASE, create_refund(3, 5)), APPLIED);
    assert_eq!(run_operation(&mut chain, BASE, MarkPaid { payout_sequence: 1 }), APPLIED);
    assert_eq!(run_operation(&mut chain, BASE, MarkPaid { payout_sequence: 2 }), APPLIED);

    let mut restorer = LedgerRestorer::new(chain.ledger.get_genesis().clone(), create_crypto());
    encode_state(&chain.ledger).iter().for_each(|chunk| restorer.add_chunk(chunk).unwrap());
    chain.ledger = restorer.finish().unwrap();
    for payout_sequence in [0, 1, 2, 3, 4, u64::MAX] {
        let code = match payout_sequence {
            1..=3 => ErrorCode::WithdrawalResolved,
            _ => ErrorCode::UnknownWithdrawal,
        };
        for operation in [MarkPaid { payout_sequence }, create_refund(payout_sequence, 5)] {
            assert_eq!(run_operation(&mut chain, BASE, operation), Err(code.into()));
        }
    }
    assert_eq!(get_atoms(&chain, BUYER, BASE), (FUNDS - 10, FUNDS));
    assert_eq!(chain.ledger.get_view().assets[1].supply.0, supply.0 - 10);
    assert_eq!(run_operation(&mut chain, QUOTE, MarkPaid { payout_sequence: 1 }), APPLIED);
}

#[test]
fn failed_refund_leaves_the_withdrawal_unresolved_and_cannot_be_replayed() {
    let mut chain = create_chain();
    withdraw_funds(&mut chain, BASE, 1);
    let command = create_command(&chain, BASE, create_refund(1, u64::MAX));
    let overflow = chain.genesis.sign_issuer_command(command);
    assert_eq!(chain.commit_transaction(overflow.clone()), Err(TransactionError::SupplyOverflow));
    let expected = TransactionError::SequenceUsed { expected: 1 };
    assert_eq!(chain.commit_transaction(overflow), Err(expected));
    let account = AccountId(99);
    let refund = IssuerOperation::Refund { payout_sequence: 1, account, amount: Amount(5) };
    let expected = TransactionError::UnknownAccount { account };
    assert_eq!(run_operation(&mut chain, BASE, refund), Err(expected));
    assert_eq!(run_operation(&mut chain, BASE, create_refund(1, 5)), APPLIED);
    assert_eq!(get_atoms(&chain, BUYER, BASE), (FUNDS, FUNDS));
}

#[test]
fn only_the_current_issuer_resolves_a_withdrawal() {
    let mut chain = create_chain();
    withdraw_funds(&mut chain, BASE, 1);
    let command = create_command(&chain, BASE, create_refund(1, 5));
    let owner = chain.genesis.create_owner(BUYER);
    let signature = owner.sign_message(&command.create_signing_message(&chain.genesis.chain_id));
    let sign_as =
        |issuer_key| Transaction::Issuer { command: command.clone(), issuer_key, signature };
    let forged = sign_as(chain.genesis.issuer.get_public_key());
    assert!(chain.commit_block(0, &[forged], &[]).is_err());
    let unauthorized = Err(TransactionError::Unauthorized);
    assert_eq!(chain.commit_transaction(sign_as(owner.get_public_key())), unauthorized);
    let freeze = GovernanceOperation::SetIssuer { asset: BASE, issuer_key: None };
    assert_eq!(run_proposal(&mut chain, freeze), APPLIED);
    assert_eq!(run_operation(&mut chain, BASE, create_refund(1, 5)), unauthorized);
}

#[test]
fn a_refund_must_match_its_withdrawal() {
    let mut chain = create_chain();
    withdraw_funds(&mut chain, BASE, 1);
    chain.ledger = chain.genesis.restore_ledger(encode_state(&chain.ledger)).unwrap();
    let to_another =
        IssuerOperation::Refund { payout_sequence: 1, account: SELLER, amount: Amount(5) };
    for refund in [create_refund(1, 4), create_refund(1, 6), to_another] {
        assert_eq!(run_operation(&mut chain, BASE, refund), Err(ErrorCode::RefundMismatch.into()));
    }
    assert_eq!(run_operation(&mut chain, BASE, create_refund(1, 5)), APPLIED);
    assert_eq!(get_atoms(&chain, BUYER, BASE), (FUNDS, FUNDS));
}

#[test]
fn resolves_each_withdrawal_once_across_the_activation_of_version_4() {
    let mut chain = create_chain_with_rules(RulesVersion::V3);
    (1..=2).for_each(|sequence| withdraw_funds(&mut chain, BASE, sequence));
    assert_eq!(run_operation(&mut chain, BASE, MarkPaid { payout_sequence: 1 }), APPLIED);
    activate_rules(&mut chain, RulesVersion::V4);
    withdraw_funds(&mut chain, BASE, 3);
    chain.ledger = chain.genesis.restore_ledger(encode_state(&chain.ledger)).unwrap();
    let outcome = run_operation(&mut chain, BASE, create_refund(3, 6));
    assert_eq!(outcome, Err(ErrorCode::RefundMismatch.into()));
    let errors = [1, 2, 3, 2, 3, 4]
        .map(|sequence| run_operation(&mut chain, BASE, create_refund(sequence, 5)).err());
    let (resolved, unknown) =
        (Some(ErrorCode::WithdrawalResolved), Some(ErrorCode::UnknownWithdrawal));
    assert_eq!(
        errors,
        [resolved, None, None, resolved, resolved, unknown].map(|it| it.map(Into::into))
    );
}

#[test]
fn limits_an_accounts_open_withdrawals_but_not_the_order_of_their_resolution() {
    let (mut chain, count) = (create_chain(), MAX_OPEN_WITHDRAWAL_COUNT);
    (1..=count).for_each(|sequence| withdraw_funds(&mut chain, BASE, sequence));
    chain.ledger = chain.genesis.restore_ledger(encode_state(&chain.ledger)).unwrap();
    let outcome = run_command(&mut chain, BUYER, create_withdrawal(BASE, 5));
    assert_eq!(outcome, Err(ErrorCode::OpenWithdrawalLimitReached.into()));
    assert_eq!(get_atoms(&chain, BUYER, BASE).0, FUNDS - 5 * count);
    withdraw_funds(&mut chain, QUOTE, 1);
    assert!(run_command(&mut chain, SELLER, create_withdrawal(BASE, 5)).is_ok());
    for payout_sequence in (1..=count).step_by(2) {
        assert_eq!(run_operation(&mut chain, BASE, MarkPaid { payout_sequence }), APPLIED);
    }
    withdraw_funds(&mut chain, BASE, count + 2);
}

#[test]
fn version_3_limits_the_runs_of_resolved_withdrawals() {
    let (mut chain, run_count) =
        (create_chain_with_rules(RulesVersion::V3), MAX_RESOLVED_RUN_COUNT as u64);
    (1..=2 * run_count + 2).for_each(|sequence| withdraw_funds(&mut chain, BASE, sequence));
    let mut mark_paid =
        |payout_sequence| run_operation(&mut chain, BASE, MarkPaid { payout_sequence });
    (1..=run_count).for_each(|index| assert_eq!(mark_paid(2 * index), APPLIED));
    assert_eq!(mark_paid(2 * run_count + 2), Err(ErrorCode::ResolvedRunLimitReached.into()));
    assert_eq!([1, 3, 2 * run_count + 2].map(mark_paid), [APPLIED; 3]);
}

#[test]
fn deposit_with_a_reference_shares_the_sequence_of_plain_deposits() {
    let (mut chain, account) = (create_chain(), AccountId(8));
    let owner_key = chain.genesis.create_owner(account).get_public_key();
    let operation = IssuerOperation::Deposit { owner_key, amount: Amount(7) };
    let plain = chain.create_deposit(account, BASE, Amount(7));
    let deposited = Ok(TransactionEffect::Deposited { account });
    assert_eq!(run_operation(&mut chain, BASE, operation), deposited);
    assert_eq!(
        chain.commit_transaction(plain),
        Err(TransactionError::SequenceUsed { expected: 1 })
    );
    for reference in ["x".repeat(129), "a\nb".into()] {
        let command = IssuerCommand { reference, ..create_command(&chain, BASE, operation) };
        let outcome = chain.commit_transaction(chain.genesis.sign_issuer_command(command));
        assert_eq!(outcome, Err(ErrorCode::InvalidReference.into()));
    }
    assert_eq!(get_atoms(&chain, account, BASE), (7, 0));
}

#[test]
fn rules_version_1_numbers_no_withdrawal_and_has_no_issuer_command() {
    let config = TestConfig { rules_version: RulesVersion::V1, ..create_config() };
    let mut chain = TestChain::new(create_crypto(), config);
    assert_eq!(run_command(&mut chain, BUYER, create_withdrawal(BASE, 5)), APPLIED);
    let command = create_command(&chain, BASE, MarkPaid { payout_sequence: 1 });
    assert!(chain.commit_block(0, &[chain.genesis.sign_issuer_command(command)], &[]).is_err());
}

#[test]
fn admission_refuses_invisible_destinations_and_references() {
    let chain = create_chain();
    for text in ["\u{1bca0}", "bank\u{1bca3}-1", "\u{1d173}", "bank\u{1d17a}-1", "a\u{202e}b"] {
        let withdrawal =
            OwnerOperation::Withdraw { asset: QUOTE, amount: Amount(1), destination: text.into() };
        let result = chain.ledger.check_admission(&chain.create_command(BUYER, withdrawal));
        assert_eq!(result, Err(ErrorCode::UnprintableDestination.into()));
        let operation = IssuerOperation::MarkPaid { payout_sequence: 1 };
        let transaction = Transaction::Issuer {
            command: IssuerCommand {
                asset: QUOTE,
                deposit_sequence: 0,
                operation,
                reference: text.into(),
            },
            issuer_key: chain.genesis.issuer.get_public_key(),
            signature: Ed25519Signature::ZERO,
        };
        assert_eq!(
            chain.ledger.check_admission(&transaction),
            Err(ErrorCode::InvalidReference.into())
        );
    }
}
