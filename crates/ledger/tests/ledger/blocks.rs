//! Block validity, speculation and the finalized path.

use std::sync::Arc;

use bexley_ledger::{
    BatchError, BlockError, BlockInput,
    fixtures::{TestChain, assemble_batch},
};
use bexley_types::{
    AccountId, Amount, BatchHeader, BatchRun, Block, BlockContent, BlockHeight, Digest,
    Ed25519Signature, Epoch, GovernanceOperation, LedgerTime, MAX_TRANSACTIONS_PER_BLOCK, MarketId,
    MarketStatus, OwnerOperation, Payload, ReceiptBatch, Timestamp, Transaction, TransactionError,
    client_protocol::AccountSelector,
};

use crate::support::*;

fn execute_runs(
    chain: &mut TestChain,
    batch_runs: &[BatchRun],
    batches: &[ReceiptBatch],
) -> Option<BlockError> {
    let input =
        BlockInput { timestamp: chain.header.timestamp, transactions: &[], batch_runs, batches };
    chain.ledger.execute_block(input, &mut chain.verifier).err()
}

#[test]
fn bad_signature_invalidates_the_block_and_not_the_genuine_transaction() {
    let mut chain = create_chain();
    let halt =
        GovernanceOperation::SetMarketStatus { market: MarketId(0), status: MarketStatus::Halted };
    let genuine = [
        chain.create_proposal(halt),
        chain.create_deposit(BUYER, QUOTE, Amount(1)),
        chain.create_command(BUYER, create_withdrawal(QUOTE, 1)),
    ];
    for index in 0..genuine.len() {
        let mut transactions = genuine.clone();
        match &mut transactions[index] {
            Transaction::Governance { approvals, .. } => {
                approvals[1].signature = Ed25519Signature::ZERO
            }
            Transaction::Deposit { deposit, .. } => deposit.amount = Amount(2),
            Transaction::Owner { command, .. } => command.operation = create_withdrawal(QUOTE, 2),
            _ => unreachable!(),
        }
        let error = TransactionError::InvalidSignature;
        assert_eq!(chain.verifier.verify_transaction(&chain.ledger, &genuine[index]), Ok(()));
        assert_eq!(
            chain.verifier.verify_transaction(&chain.ledger, &transactions[index]),
            Err(error.clone())
        );
        assert_eq!(
            chain.commit_block(0, &transactions, &[]).err(),
            Some(BlockError::InvalidTransaction { index, error })
        );
    }
    let block = chain.commit_block(0, &genuine, &[]).unwrap();
    assert!(block.block.get_transactions().iter().all(|entry| entry.outcome.is_ok()));
}

#[test]
fn batches_must_extend_the_header_chain() {
    let mut chain = create_chain();
    let batches = create_trade_batches(&mut chain, 3);
    assert_batch_refused(
        &mut chain,
        &batches[1],
        BatchError::SequenceAhead { actual: 1, expected: 0 },
    );
    assert!(
        chain.ledger.check_batch_header(batches[1].get_header(), &batches[1].get_digest()).is_ok()
    );
    assert_batches_settle(&mut chain, &batches[..1]);
    let fork =
        assemble_batch(BatchHeader { parent_digest: Digest::ZERO, ..*batches[1].get_header() }, []);
    let error = BatchError::WrongParent { actual: Digest::ZERO, expected: batches[0].get_digest() };
    assert_batch_refused(&mut chain, &fork, error);
    // The certificate of the last batch must not cover a substitute for an earlier one.
    let substitute = assemble_batch(*batches[1].get_header(), []);
    let error = BatchError::WrongParent {
        actual: batches[1].get_digest(),
        expected: substitute.get_digest(),
    };
    let result = chain.commit_block(0, &[], &[substitute, batches[2].clone()]);
    assert_eq!(result.err(), Some(BlockError::InvalidBatch { index: 1, error }));
    assert_batches_settle(&mut chain, &batches[1..]);
}

#[test]
fn runs_must_describe_the_batches() {
    let mut chain = create_chain();
    let batches = create_trade_batches(&mut chain, 2);
    let run = chain.genesis.matchers.create_run(&batches);
    let first_run = chain.genesis.matchers.create_run(&batches[..1]);
    for runs in [
        vec![],
        vec![first_run.clone()],
        vec![first_run.clone(), BatchRun { batch_count: 1, ..run.clone() }],
        vec![BatchRun { epoch: Epoch(1), ..run.clone() }],
        vec![BatchRun { matcher_set_digest: Digest::ZERO, ..run.clone() }],
    ] {
        assert_eq!(execute_runs(&mut chain, &runs, &batches), Some(BlockError::InvalidBatchRuns));
    }
    let error = BlockError::InvalidCertificate { index: 0, epoch: Epoch(0) };
    assert_eq!(
        execute_runs(&mut chain, &[BatchRun { batch_count: 2, ..first_run }], &batches),
        Some(error)
    );
    assert_eq!(execute_runs(&mut chain, &[run], &batches), None);
}

#[test]
fn needs_one_pairing_per_epoch_and_none_for_a_recorded_certificate() {
    let mut chain = create_chain();
    create_trade_batches(&mut chain, 20);
    rotate_matchers(&mut chain, 20);
    create_trade_batches(&mut chain, 20);
    let (batches, pairing_count) = (chain.batches.clone(), chain.verifier.get_pairing_count());
    assert_batches_settle(&mut chain, &batches[..30]);
    assert_eq!(chain.verifier.get_pairing_count(), pairing_count + 2);
    let run = chain.create_runs(&batches[30..]).remove(0);
    chain.verifier.record_verified_certificate(
        &run.matcher_set_digest,
        &batches[39].get_digest(),
        &run.certificate,
    );
    assert_batches_settle(&mut chain, &batches[30..]);
    assert_eq!(chain.verifier.get_pairing_count(), pairing_count + 2);
    let committees = [0, 1].map(|_| chain.verifier.get_committee(&chain.genesis.matchers.set));
    assert!(Arc::ptr_eq(&committees[0], &committees[1]));
}

#[test]
fn enforces_block_limits_and_timestamp_order() {
    let mut chain = create_chain();
    let small = chain.create_command(BUYER, create_withdrawal(QUOTE, 1));
    let destination = "x".repeat(4 << 20);
    let large = chain.create_command(
        BUYER,
        OwnerOperation::Withdraw { asset: QUOTE, amount: Amount(1), destination },
    );
    let empty_batch = assemble_batch(chain.create_batch_header(), []);
    let full_batch = assemble_batch(chain.create_batch_header(), vec![vec![0; 60_000]; 4]);
    for (transactions, batches, expected_name) in [
        (vec![small; MAX_TRANSACTIONS_PER_BLOCK + 1], vec![], "transaction_count"),
        (vec![large], vec![], "transaction_bytes"),
        (vec![], vec![empty_batch; 1_025], "batch_count"),
        (vec![], vec![full_batch; 5], "batch_bytes"),
    ] {
        let result = chain.commit_block(0, &transactions, &batches);
        assert!(
            matches!(result, Err(BlockError::LimitExceeded { name, .. }) if name == expected_name)
        );
    }
    chain.header.timestamp = Timestamp(0);
    assert!(matches!(chain.commit_block(0, &[], &[]), Err(BlockError::TimestampRegressed { .. })));
}

#[test]
fn views_hide_speculative_blocks() {
    let mut chain = create_chain();
    let transactions = &[
        chain.create_deposit(AccountId(8), BASE, Amount(1)),
        chain.create_command(BUYER, create_withdrawal(QUOTE, 1)),
    ];
    let batches = &create_trade_batches(&mut chain, 1);
    let before = (chain.ledger.get_view(), chain.get_account(BUYER));
    let input = BlockInput {
        timestamp: chain.header.timestamp,
        transactions,
        batch_runs: &chain.create_runs(batches),
        batches,
    };
    assert_eq!(chain.ledger.execute_block(input, &mut chain.verifier).unwrap().fill_count, 1);
    let selector =
        AccountSelector::OwnerKey(chain.genesis.create_owner(AccountId(8)).get_public_key());
    assert_eq!((chain.ledger.get_view(), chain.get_account(BUYER)), before);
    assert_eq!(chain.ledger.get_account_view(selector), None);
    assert_eq!(chain.ledger.get_finalized_replay_position().next_batch_sequence, 0);
    assert_eq!(chain.ledger.get_replay_position().next_batch_sequence, 1);
    chain.ledger.finalize_block();
    assert_eq!(chain.ledger.get_height(), BlockHeight(1));
    assert!(chain.ledger.get_account_view(selector).is_some());
}

#[test]
fn follower_refuses_a_block_whose_header_differs_from_its_result() {
    let mut chain = create_chain();
    let mut follower = chain.ledger.clone();
    let transaction = chain.create_command(BUYER, create_withdrawal(QUOTE, 1));
    let block = chain.commit_block(1, &[transaction], &[]).unwrap();
    let (mut header, mut transactions) =
        (chain.header.clone(), block.block.get_transactions().to_vec());
    let BlockContent::Settlement(content) = &mut header.content else { unreachable!() };
    content.state_digest = Digest::ZERO;
    let wrong_digest = Block::new(header, transactions.clone());
    transactions[0].outcome = Err(TransactionError::Unauthorized);
    for altered in [wrong_digest, Block::new(chain.header.clone(), transactions)] {
        let mut altered_block = block.clone();
        altered_block.block = altered;
        assert_eq!(
            follower.apply_finalized_block(&altered_block),
            Err(BlockError::ResultMismatch { height: BlockHeight(1) })
        );
    }
    assert_eq!(
        follower.apply_finalized_block(&block),
        Ok(block.iter_receipts().map(|(_, receipt, _)| receipt.iter_fills().count() as u64).sum())
    );
    assert!(matches!(
        follower.apply_finalized_block(&block),
        Err(BlockError::UnexpectedHeight { .. })
    ));
}

#[test]
fn state_digest_differs_for_every_kind_of_change() {
    let mut chain = create_chain();
    let set_status = |status| GovernanceOperation::SetMarketStatus { market: MarketId(0), status };
    let set_deadline = |time| OwnerOperation::SetLockDeadline { lock_deadline: LedgerTime(time) };
    let add_key = |byte| {
        let public_key = bexley_types::Ed25519PublicKey([byte; 32]);
        OwnerOperation::AddTradingKey(bexley_types::TradingKey::new(public_key, None))
    };
    let mut transactions = vec![chain.create_schedule(0..4), chain.create_schedule(1..5)];
    transactions.extend(
        [MarketStatus::Open, MarketStatus::Halted]
            .map(|status| chain.create_proposal(set_status(status))),
    );
    transactions
        .extend([1, 2].map(|drain_us| {
            create_closure(&chain, 0, bexley_types::EpochStatus::Active, drain_us)
        }));
    transactions.extend(
        [BUYER, AccountId(8), AccountId(9)]
            .map(|account| chain.create_deposit(account, BASE, Amount(0))),
    );
    transactions.push(chain.create_deposit(BUYER, QUOTE, Amount(0)));
    let operations = [
        set_deadline(TTL_US),
        set_deadline(TTL_US + 1),
        add_key(1),
        add_key(2),
        create_withdrawal(QUOTE, 0),
    ];
    transactions.extend(operations.map(|operation| chain.create_command(BUYER, operation)));
    for (recipient, asset, atoms) in
        [(SELLER, QUOTE, 1), (SELLER, QUOTE, 2), (SELLER, BASE, 1), (FEE_ACCOUNT, QUOTE, 1)]
    {
        let operation = OwnerOperation::Transfer { recipient, asset, amount: Amount(atoms) };
        transactions.push(chain.create_command(BUYER, operation));
    }
    let batch = assemble_batch(chain.create_batch_header(), []);
    let blocks = (transactions.into_iter().map(|transaction| (0, vec![transaction], vec![])))
        .chain([
            (0, vec![], vec![]),
            (STEP_US, vec![], vec![]),
            (STEP_US + 1, vec![], vec![]),
            (0, vec![], vec![batch]),
        ]);
    let mut digests = std::collections::BTreeSet::new();
    for (elapsed_us, transactions, batches) in blocks {
        let mut fork = TestChain::from_genesis(chain.genesis.clone());
        fork.commit_block(elapsed_us, &transactions, &batches).unwrap();
        assert!(
            digests.insert(fork.ledger.get_view().state_digest),
            "{transactions:?} has a repeated digest"
        );
    }
}
