//! The limits that only tens of thousands of transactions reach.

use std::ops::Range;

use bexley_ledger::fixtures::{TestChain, TestConfig};
use bexley_types::*;

use crate::support::*;

/// From this size on, a shared table accepts only owners of under `RESERVED_COUNT` records.
const CONTENDED_COUNT: u64 = 1 << 20;
const RESERVED_COUNT: u64 = 16;

fn create_chain(account_count: u32) -> TestChain {
    TestChain::new(create_crypto(), TestConfig { account_count, ..TestConfig::default() })
}

/// Commits a successful transaction for each index, in full blocks.
#[track_caller]
fn commit_transactions(
    chain: &mut TestChain,
    indexes: Range<u64>,
    create_transaction: impl Fn(&TestChain, u64) -> Transaction,
) {
    for start in indexes.clone().step_by(MAX_TRANSACTIONS_PER_BLOCK) {
        let transactions: Vec<_> = (start..indexes.end)
            .take(MAX_TRANSACTIONS_PER_BLOCK)
            .map(|index| create_transaction(chain, index))
            .collect();
        let block = chain.commit_block(0, &transactions, &[]).unwrap();
        assert_eq!(block.block.get_transactions().iter().find(|it| it.outcome.is_err()), None);
    }
}

fn create_keyed(
    chain: &TestChain,
    (account, key): (AccountId, u64),
    operation: OwnerOperation,
    retention_us: u64,
) -> Transaction {
    let command = chain.create_keyed_command(key, KeyedOperation::Owner { account, operation });
    let retain_until = chain.header.timestamp.add_us(retention_us);
    chain.genesis.sign_keyed_command(KeyedCommand { retain_until, ..command })
}

fn restore_ledger(chain: &mut TestChain) {
    chain.ledger = chain.genesis.restore_ledger(encode_state(&chain.ledger)).unwrap();
}

#[test]
fn a_full_table_of_closure_cancels_refuses_only_new_accounts_until_rules_version_5() {
    let limit = MAX_CLOSURE_CANCEL_COUNT as u32;
    let (account_count, rules_version) = (limit + 1, RulesVersion::V4);
    let config = TestConfig { account_count, rules_version, ..TestConfig::default() };
    let mut chain = TestChain::new(create_crypto(), config);
    commit_transactions(&mut chain, 0..limit.into(), |chain, index| {
        let operation = OwnerOperation::SetCancelAfterClosure { timeout_us: Some(1) };
        chain.create_command(AccountId(index as u32), operation)
    });
    restore_ledger(&mut chain);
    let (last, refusal) = (AccountId(limit), Err(ErrorCode::ClosureCancelLimitReached.into()));
    for (account, timeout_us, expected) in [
        (last, Some(2), &refusal),
        (last, None, &APPLIED),
        (BUYER, Some(3), &APPLIED),
        (SELLER, None, &APPLIED),
        (last, Some(4), &APPLIED),
        (SELLER, Some(5), &refusal),
    ] {
        let operation = OwnerOperation::SetCancelAfterClosure { timeout_us };
        assert_eq!(run_command(&mut chain, account, operation), *expected, "{timeout_us:?}");
    }
    let timeouts_us = [BUYER, SELLER, last].map(|it| chain.ledger.get_cancel_after_closure_us(it));
    assert_eq!(timeouts_us, [Some(3), None, Some(4)]);
    let activation = RulesActivation { version: RulesVersion::V5, height: BlockHeight(0) };
    let proposal = chain.create_proposal(GovernanceOperation::ActivateRules(activation));
    chain.commit_transaction(proposal).unwrap();
    let operation = OwnerOperation::SetCancelAfterClosure { timeout_us: Some(5) };
    assert_eq!(run_command(&mut chain, SELLER, operation), APPLIED);
}

#[test]
fn an_account_at_its_limit_of_short_lived_keys_is_refused_until_they_expire() {
    let (mut chain, limit) = (create_chain(8), MAX_SHORT_LIVED_KEY_COUNT);
    let create_transfer = |chain: &TestChain, id, retention_us| {
        let operation =
            OwnerOperation::Transfer { recipient: FEE_ACCOUNT, asset: QUOTE, amount: Amount(1) };
        create_keyed(chain, id, operation, retention_us)
    };
    let run_transfer = |chain: &mut TestChain, id, retention_us| {
        chain.commit_transaction(create_transfer(chain, id, retention_us))
    };
    let short_us = MAX_SHORT_KEY_RETENTION_US;
    commit_transactions(&mut chain, 0..limit, |it, key| {
        create_transfer(it, (BUYER, key), short_us)
    });
    restore_ledger(&mut chain);
    for (id, retention_us, expected) in [
        ((BUYER, limit), short_us, Err(ErrorCode::IdempotencyKeyLimitReached.into())),
        ((BUYER, 0), short_us, Err(TransactionError::AlreadyExecuted { height: BlockHeight(1) })),
        ((BUYER, limit + 1), short_us + 1, APPLIED),
        ((SELLER, limit), short_us, APPLIED),
    ] {
        assert_eq!(run_transfer(&mut chain, id, retention_us), expected, "{id:?}");
    }
    assert_eq!(get_atoms(&chain, BUYER, QUOTE).0, FUNDS - limit - 1);
    chain.advance_clock(short_us + SECOND_US);
    assert_eq!(run_transfer(&mut chain, (BUYER, limit), short_us), APPLIED);
}

/// Each withdrawal has a long-lived key, so it adds a record to both tables.
#[test]
fn the_shared_tables_reserve_half_of_their_capacity_for_small_owners() {
    let first_small_account = 3;
    let mut chain = create_chain(first_small_account + (CONTENDED_COUNT / RESERVED_COUNT) as u32);
    let create_record = |chain: &TestChain, id| {
        create_keyed(chain, id, create_withdrawal(BASE, 1), CALLER_KEY_RETENTION_US)
    };
    let assert_refused = |chain: &mut TestChain, account| {
        let outcome = chain.commit_transaction(create_record(chain, (account, u64::MAX)));
        assert_eq!(outcome, Err(ErrorCode::IdempotencyKeyLimitReached.into()));
        let outcome = run_command(chain, account, create_withdrawal(BASE, 1));
        assert_eq!(outcome, Err(ErrorCode::OpenWithdrawalLimitReached.into()));
        // Neither limit applies to a short-lived key or to another asset.
        let operation = create_withdrawal(QUOTE, 1);
        let transaction = create_keyed(chain, (account, u64::MAX), operation, 60 * SECOND_US);
        chain.commit_transaction(transaction).unwrap();
    };
    let allowance = GovernanceOperation::SetAllowance { account: Some(BUYER), multiplier: 1_000 };
    assert_eq!(run_proposal(&mut chain, allowance), APPLIED);
    commit_transactions(&mut chain, 0..CONTENDED_COUNT, |it, key| create_record(it, (BUYER, key)));
    assert_refused(&mut chain, BUYER);

    let create_small_record = |chain: &TestChain, index| {
        let account = AccountId(first_small_account + (index / RESERVED_COUNT) as u32);
        create_record(chain, (account, index))
    };
    commit_transactions(&mut chain, 0..RESERVED_COUNT, create_small_record);
    assert_refused(&mut chain, AccountId(first_small_account));
    commit_transactions(&mut chain, RESERVED_COUNT..CONTENDED_COUNT, create_small_record);
    assert_refused(&mut chain, SELLER);

    let payment = IssuerOperation::MarkPaid { payout_sequence: 1 };
    assert_eq!(chain.commit_transaction(create_issuer_command(&chain, BASE, payment)), APPLIED);
    run_command(&mut chain, SELLER, create_withdrawal(BASE, 1)).unwrap();
}
