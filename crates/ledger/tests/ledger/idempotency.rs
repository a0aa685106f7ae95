//! Keyed commands: one execution for each key, its retention, and its limits.

use bexley_ledger::fixtures::{TestChain, TestConfig};
use bexley_types::{TransactionError::*, *};

use crate::support::*;

const SENDER: Sender = Sender::Account(BUYER);
const MINUTE_US: u64 = 60 * SECOND_US;

/// Its ledger clock follows the timestamps for up to a minute in each block.
fn create_chain() -> TestChain {
    let mut config = TestConfig::default();
    config.parameters.max_clock_step_us = MINUTE_US;
    TestChain::new(create_crypto(), config)
}

fn create_owner_command(chain: &TestChain, key: u64, operation: OwnerOperation) -> KeyedCommand {
    chain.create_keyed_command(key, KeyedOperation::Owner { account: BUYER, operation })
}

fn create_transfer(chain: &TestChain, key: u64, atoms: u64) -> KeyedCommand {
    let (recipient, amount) = (SELLER, Amount(atoms));
    create_owner_command(chain, key, OwnerOperation::Transfer { recipient, asset: QUOTE, amount })
}

fn create_deposit(chain: &TestChain, key: u64, account: AccountId) -> KeyedCommand {
    let operation = IssuerOperation::DepositToAccount { account, amount: Amount(7) };
    let reference = String::new();
    chain.create_keyed_command(key, KeyedOperation::Issuer { asset: BASE, operation, reference })
}

fn run_keyed(chain: &mut TestChain, command: &KeyedCommand) -> TransactionOutcome {
    chain.commit_transaction(chain.genesis.sign_keyed_command(command.clone()))
}

fn get_spent_atoms(chain: &TestChain) -> u64 {
    FUNDS - get_atoms(chain, BUYER, QUOTE).0
}

fn find_record(chain: &TestChain, command: &KeyedCommand) -> Option<IdempotencyRecord> {
    chain.ledger.get_idempotency_record(command.get_sender(), command.idempotency_key)
}

fn restore_ledger(chain: &mut TestChain) {
    chain.ledger = chain.genesis.restore_ledger(encode_state(&chain.ledger)).unwrap();
}

#[test]
fn a_key_executes_once_whatever_its_copies_sign() {
    let mut chain = create_chain();
    let first = create_transfer(&chain, 1, 5);
    let copies = [&first, &first].map(|it| chain.genesis.sign_keyed_command(it.clone()));
    let block = chain.commit_block(0, &copies, &[]).unwrap();
    let (executed, height) = (block.block.get_transactions(), BlockHeight(1));
    assert_eq!([0, 1].map(|index| executed[index].is_recorded()), [true, false]);
    chain.advance_clock(30 * SECOND_US);
    restore_ledger(&mut chain);
    let resigned = KeyedCommand { sequence: Some(0), ..create_transfer(&chain, 1, 5) };
    for copy in [&first, &resigned] {
        assert_eq!(run_keyed(&mut chain, copy), Err(AlreadyExecuted { height }));
    }
    let other_detail = KeyedCommand { detail_digest: DetailDigest([1; 16]), ..first.clone() };
    for other in [create_transfer(&chain, 1, 6), other_detail] {
        assert_eq!(run_keyed(&mut chain, &other), Err(IdempotencyKeyConflict { height }));
    }
    let intent_digest = first.compute_intent_digest();
    let expected = IdempotencyRecord { intent_digest, height, outcome: APPLIED };
    assert_eq!(find_record(&chain, &first), Some(expected));
    assert_eq!((get_spent_atoms(&chain), chain.get_account(BUYER).next_nonce), (5, 0));
}

#[test]
fn equal_payments_with_different_keys_or_senders_all_execute_in_one_block() {
    let mut chain = create_chain();
    let commands = [
        create_transfer(&chain, 2, 5),
        create_transfer(&chain, 1, 5),
        create_deposit(&chain, 1, BUYER),
    ];
    let transactions = commands.map(|it| chain.genesis.sign_keyed_command(it));
    let block = chain.commit_block(0, &transactions, &[]).unwrap();
    assert!(block.block.get_transactions().iter().all(|it| it.outcome.is_ok()));
    assert_eq!((get_spent_atoms(&chain), get_atoms(&chain, BUYER, BASE).0), (10, FUNDS + 7));
    assert_eq!(chain.ledger.get_view().assets[1].next_deposit_sequence, 0);
}

#[test]
fn a_failure_is_the_keys_outcome_even_after_the_funds_arrive() {
    let mut chain = create_chain();
    let command = create_transfer(&chain, 1, FUNDS + 1);
    let outcome = run_keyed(&mut chain, &command);
    assert!(matches!(outcome, Err(InsufficientFunds { .. })));
    chain.commit_transaction(chain.create_deposit(BUYER, QUOTE, Amount(1))).unwrap();
    assert_eq!(run_keyed(&mut chain, &command), Err(AlreadyExecuted { height: BlockHeight(1) }));
    assert_eq!(find_record(&chain, &command).unwrap().outcome, outcome);
}

#[test]
fn a_repeated_lock_keeps_a_later_deadline() {
    let mut chain = create_chain();
    let create_lock = |chain: &TestChain| {
        let lock_deadline = chain.ledger.get_clock().add_us(10_000 * MINUTE_US);
        let operation = OwnerOperation::Lock { asset: QUOTE, amount: Amount(5), lock_deadline };
        create_owner_command(chain, 1, operation)
    };
    let first = create_lock(&chain);
    assert_eq!(run_keyed(&mut chain, &first), APPLIED);
    let lock_deadline = LedgerTime(100 * MINUTE_US);
    run_command(&mut chain, BUYER, OwnerOperation::SetLockDeadline { lock_deadline }).unwrap();
    chain.advance_clock(SECOND_US);
    let repetition = create_lock(&chain);
    assert_eq!(run_keyed(&mut chain, &repetition), Err(AlreadyExecuted { height: BlockHeight(1) }));
    assert_eq!(
        (chain.get_account(BUYER).lock_deadline, get_spent_atoms(&chain)),
        (lock_deadline, 5)
    );
}

#[test]
fn a_refusal_records_nothing() {
    let mut chain = create_chain();
    let (valid, now) = (create_transfer(&chain, 1, 5), chain.header.timestamp);
    let setting =
        create_owner_command(&chain, 1, OwnerOperation::SetCancelAfterClosure { timeout_us: None });
    let (far, account) = (now.add_us(MAX_COMMAND_LIFETIME_US + 1), AccountId(99));
    let operation = KeyedOperation::Owner { account, operation: create_withdrawal(QUOTE, 1) };
    let invalid_retention = TransactionError::from(ErrorCode::InvalidRetention);
    for (command, expected) in [
        (KeyedCommand { sequence: Some(1), ..valid.clone() }, SequenceAhead { expected: 0 }),
        (KeyedCommand { sequence: None, ..setting }, ErrorCode::SequenceRequired.into()),
        (KeyedCommand { retain_until: now, ..valid.clone() }, invalid_retention.clone()),
        (
            KeyedCommand { expires_at: far, retain_until: far, ..valid.clone() },
            invalid_retention.clone(),
        ),
        (
            KeyedCommand { retain_until: now.add_us(MAX_KEY_RETENTION_US + 1), ..valid.clone() },
            invalid_retention,
        ),
        (
            KeyedCommand { expires_at: Timestamp(now.0 - 1), ..valid.clone() },
            ErrorCode::TransactionExpired.into(),
        ),
        (KeyedCommand { operation, ..valid.clone() }, UnknownAccount { account }),
    ] {
        let transaction = chain.genesis.sign_keyed_command(command.clone());
        let block = chain.commit_block(0, &[transaction], &[]).unwrap();
        let executed = &block.block.get_transactions()[0];
        assert_eq!((&executed.outcome, executed.is_recorded()), (&Err(expected), false));
        assert_eq!(find_record(&chain, &command), None);
    }
    assert_eq!(run_keyed(&mut chain, &KeyedCommand { sequence: Some(0), ..valid }), APPLIED);
    assert_eq!(chain.get_account(BUYER).next_nonce, 1);
}

#[test]
fn only_the_senders_key_signs() {
    let mut chain = create_chain();
    let (command, stranger) = (create_transfer(&chain, 1, 5), chain.genesis.create_owner(SELLER));
    let signature = stranger.sign_message(&command.create_signing_message(&chain.genesis.chain_id));
    let sign_as =
        |signer_key| Transaction::Keyed { command: command.clone(), signer_key, signature };
    let forged = sign_as(chain.get_account(BUYER).owner_key);
    assert!(chain.commit_block(0, &[forged], &[]).is_err());
    assert_eq!(chain.commit_transaction(sign_as(stranger.get_public_key())), Err(Unauthorized));
    assert_eq!(run_keyed(&mut chain, &command), APPLIED);
}

#[test]
fn a_key_outlasts_its_signer_and_a_deposit_follows_its_account() {
    let mut chain = create_chain();
    let (deposit, new_owner) =
        (create_deposit(&chain, 1, BUYER), chain.genesis.create_owner(AccountId(50)));
    let create_change = |chain: &TestChain, signed_nonce| {
        let message = create_owner_key_message(&chain.genesis.chain_id, BUYER, signed_nonce);
        let (owner_key, signature) = (new_owner.get_public_key(), new_owner.sign_message(&message));
        create_owner_command(chain, 1, OwnerOperation::SetOwnerKey { owner_key, signature })
    };
    let forged = chain.genesis.sign_keyed_command(create_change(&chain, 1));
    assert!(chain.commit_block(0, &[forged], &[]).is_err());
    let change = create_change(&chain, 0);
    assert_eq!(run_keyed(&mut chain, &change), APPLIED);
    let repetition = create_change(&chain, 1);
    assert_eq!(run_keyed(&mut chain, &repetition), Err(AlreadyExecuted { height: BlockHeight(1) }));

    assert_eq!(
        run_keyed(&mut chain, &deposit),
        Ok(TransactionEffect::Deposited { account: BUYER })
    );
    let issuer_key = Some(chain.genesis.governors[0].get_public_key());
    run_proposal(&mut chain, GovernanceOperation::SetIssuer { asset: BASE, issuer_key }).unwrap();
    assert_eq!(run_keyed(&mut chain, &deposit), Err(AlreadyExecuted { height: BlockHeight(3) }));
    assert_eq!(
        (get_atoms(&chain, BUYER, BASE).0, chain.ledger.get_account_count()),
        (FUNDS + 7, 8)
    );
}

#[test]
fn a_deposit_to_an_unknown_account_fails() {
    let (mut chain, account) = (create_chain(), AccountId(8));
    let command = create_deposit(&chain, 1, account);
    assert_eq!(run_keyed(&mut chain, &command), Err(UnknownAccount { account }));
    assert!(find_record(&chain, &command).is_some());
}

#[test]
fn a_record_lasts_until_retain_until_and_through_an_outage() {
    let mut chain = create_chain();
    let command = create_transfer(&chain, 1, 5);
    assert_eq!(run_keyed(&mut chain, &command), APPLIED);
    chain.commit_block(1_000 * MINUTE_US, &[], &[]).unwrap();
    restore_ledger(&mut chain);
    chain.advance_clock(DEFAULT_KEY_RETENTION_US - MINUTE_US);
    assert!(find_record(&chain, &command).is_some());
    chain.advance_clock(1);
    assert_eq!(find_record(&chain, &command), None);
    assert_eq!(run_keyed(&mut chain, &command), Err(ErrorCode::TransactionExpired.into()));
    let reuse = create_transfer(&chain, 1, 5);
    assert_eq!(run_keyed(&mut chain, &reuse), APPLIED);
}

#[test]
fn a_repetition_that_would_outlive_the_record_extends_it() {
    let mut chain = create_chain();
    let first = create_transfer(&chain, 1, 5);
    assert_eq!(run_keyed(&mut chain, &first), APPLIED);
    chain.advance_clock(DEFAULT_KEY_RETENTION_US - SECOND_US);
    let late = chain.genesis.sign_keyed_command(create_transfer(&chain, 1, 5));
    let repeated = AlreadyExecuted { height: BlockHeight(1) };
    assert_eq!(chain.ledger.check_transaction(&late), Ok(()), "only a block may answer it");
    assert_eq!(chain.commit_transaction(late.clone()), Err(repeated.clone()));
    assert_eq!(chain.ledger.check_transaction(&late), Err(repeated.clone()));
    chain.advance_clock(30 * SECOND_US);
    assert_eq!(chain.commit_transaction(late), Err(repeated));
    assert_eq!(get_spent_atoms(&chain), 5);
}

#[test]
fn a_late_repetition_of_a_frozen_issuer_is_not_reported_as_executed() {
    let repeated = AlreadyExecuted { height: BlockHeight(1) };
    for (rules_version, expected) in
        [(RulesVersion::V4, repeated.clone()), (RulesVersion::V5, Unauthorized)]
    {
        let mut config = TestConfig { rules_version, ..TestConfig::default() };
        config.parameters.max_clock_step_us = MINUTE_US;
        let mut chain = TestChain::new(create_crypto(), config);
        let first = create_deposit(&chain, 1, BUYER);
        run_keyed(&mut chain, &first).unwrap();
        let freeze = GovernanceOperation::SetIssuer { asset: BASE, issuer_key: None };
        run_proposal(&mut chain, freeze).unwrap();
        assert_eq!(run_keyed(&mut chain, &first), Err(repeated.clone()));
        chain.advance_clock(DEFAULT_KEY_RETENTION_US - SECOND_US);
        let late = chain.genesis.sign_keyed_command(create_deposit(&chain, 1, BUYER));
        assert_eq!(chain.ledger.check_admission(&late), Err(Unauthorized), "{rules_version}");
        assert_eq!(chain.commit_transaction(late), Err(expected));
    }
}

#[test]
fn a_full_account_is_refused_and_loses_no_key() {
    let mut chain = create_chain();
    let create_long_lived = |chain: &TestChain, key| {
        let retain_until = chain.header.timestamp.add_us(10 * MINUTE_US);
        KeyedCommand { retain_until, ..create_transfer(chain, key, 1) }
    };
    let commands = (0..MAX_LONG_LIVED_KEY_COUNT).map(|key| create_long_lived(&chain, key));
    let transactions: Vec<_> = commands.map(|it| chain.genesis.sign_keyed_command(it)).collect();
    for block in transactions.chunks(MAX_TRANSACTIONS_PER_BLOCK) {
        chain.commit_block(0, block, &[]).unwrap();
    }
    restore_ledger(&mut chain);
    let run_long_lived =
        |chain: &mut TestChain, key| run_keyed(chain, &create_long_lived(chain, key));
    assert_eq!(
        run_long_lived(&mut chain, 10_000),
        Err(ErrorCode::IdempotencyKeyLimitReached.into())
    );
    assert_eq!(run_long_lived(&mut chain, 0), Err(AlreadyExecuted { height: BlockHeight(1) }));
    let short_lived = create_transfer(&chain, 10_001, 1);
    assert_eq!(run_keyed(&mut chain, &short_lived), APPLIED);

    let mut raised = TestChain::from_genesis(chain.genesis.clone());
    (raised.ledger, raised.header) = (chain.ledger.clone(), chain.header.clone());
    let allowance = GovernanceOperation::SetAllowance { account: Some(BUYER), multiplier: 2 };
    assert_eq!(run_proposal(&mut raised, allowance), APPLIED);
    assert_eq!(run_long_lived(&mut raised, 10_000), APPLIED);

    chain.advance_clock(10 * MINUTE_US + SECOND_US);
    let stored_count = chain.ledger.iter_idempotency_deadlines().count();
    assert_eq!(stored_count, 2_048, "one block removes a bounded number");
    assert_eq!(run_long_lived(&mut chain, 10_000), APPLIED);
}

#[test]
fn the_state_digest_covers_a_record_and_a_view_shows_only_final_ones() {
    let digests = [1, 2].map(|key| {
        let mut chain = create_chain();
        let (command, mut speculator) = (create_transfer(&chain, key, 5), chain.ledger.clone());
        let transaction = chain.genesis.sign_keyed_command(command.clone());
        let block = chain.commit_block(0, std::slice::from_ref(&transaction), &[]).unwrap();
        speculator.execute_proposal(&block.block, &[], &mut chain.verifier).unwrap();
        assert_eq!(speculator.get_idempotency_record(SENDER, command.idempotency_key), None);
        speculator.revert_block();
        assert_eq!(speculator.check_transaction(&transaction), Ok(()));
        chain.ledger.get_view().state_digest
    });
    assert_ne!(digests[0], digests[1]);
}
