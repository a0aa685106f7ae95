//! A rotation of 12 matchers with 200,000 receipts in flight, under real BLS signatures.

use bexley_crypto::NativeCrypto;
use bexley_ledger::{
    BatchError, BlockError, BlockInput,
    fixtures::{TestChain, TestCommittee, TestConfig, TestGenesis, assemble_batch, create_fill},
};
use bexley_types::{
    AggregateCertificate, BatchHeader, BatchRun, Epoch, LedgerTime, MemberIndex, Payload, Receipt,
    ReceiptBatch, ReceiptOutcome, SigningMessage, create_batch_message,
};

use crate::support::*;

const RECEIPTS_PER_BATCH: u64 = 2_000;
const BACKLOG_BATCH_COUNT: usize = 100;

fn create_native_config() -> TestConfig {
    TestConfig { matcher_count: 12, ..create_config() }
}

fn append_batch(chain: &mut TestChain) -> ReceiptBatch {
    let first_sequence = chain.batches.len() as u64 * RECEIPTS_PER_BATCH;
    let receipts: Vec<Receipt> = (first_sequence..first_sequence + RECEIPTS_PER_BATCH)
        .map(|sequence| create_receipt(sequence, &[create_fill(BUYER.0, SELLER.0, 1, 1)]))
        .collect();
    chain.create_batch(&receipts)
}

/// Returns what the set of the batch's epoch would sign.
fn create_message(chain: &TestChain, batch: &ReceiptBatch) -> SigningMessage {
    let set_digest = chain.matchers[&batch.get_header().epoch].set.compute_digest();
    create_batch_message(&batch.get_header().chain_id, &set_digest, &batch.get_digest())
}

#[track_caller]
fn assert_forgery_refused(
    chain: &mut TestChain,
    batch: &ReceiptBatch,
    certificate: AggregateCertificate,
    expected: &BlockError,
) {
    let batches = std::slice::from_ref(batch);
    let batch_runs = &[BatchRun { certificate, ..chain.create_runs(batches).remove(0) }];
    let before = encode_state(&chain.ledger);
    let input =
        BlockInput { timestamp: chain.header.timestamp, transactions: &[], batch_runs, batches };
    assert_eq!(
        chain.ledger.execute_block(input, &mut chain.verifier).as_ref().err(),
        Some(expected)
    );
    assert!(encode_state(&chain.ledger) == before, "a refused block changed the state");
}

/// Lets all 12 matchers of the batch's epoch sign it.
#[track_caller]
fn assert_unanimous_batch_refused(chain: &mut TestChain, batch: &ReceiptBatch, error: BatchError) {
    let certificate =
        chain.matchers[&batch.get_header().epoch].sign_with(&create_message(chain, batch), 0..12);
    assert_forgery_refused(
        chain,
        batch,
        certificate,
        &BlockError::InvalidBatch { index: 0, error },
    );
}

/// `batch` is the genuine next batch; `other_set` is the other side of the rotation.
fn assert_certificate_forgeries_refused(
    chain: &mut TestChain,
    batch: &ReceiptBatch,
    other_set: &TestCommittee,
) {
    let (epoch, message) = (batch.get_header().epoch, create_message(chain, batch));
    let matchers = &chain.matchers[&epoch];
    let counted_twice = matchers.sign_with(&message, (0..8).chain([0]));
    let [mut with_absent_signer, mut with_spare_bit] =
        [counted_twice.clone(), counted_twice.clone()];
    with_absent_signer.signers.insert(MemberIndex(8));
    with_spare_bit.signers.insert(MemberIndex(12));
    for certificate in [
        matchers.sign_with(&message, 0..8),
        counted_twice,
        with_absent_signer,
        with_spare_bit,
        chain.genesis.create_matchers(epoch, 100..112).sign_with(&message, 0..12),
        other_set.sign_with(&message, 0..12),
        other_set.certify_batch(batch),
    ] {
        assert_forgery_refused(
            chain,
            batch,
            certificate,
            &BlockError::InvalidCertificate { index: 0, epoch },
        );
    }
}

fn change_amount(batch: &ReceiptBatch) -> ReceiptBatch {
    let sequence = batch.get_header().batch_sequence * RECEIPTS_PER_BATCH;
    let changed = create_receipt(sequence, &[create_fill(BUYER.0, SELLER.0, 2, 1)]).encode();
    let others = batch.get_body().iter().skip(1).map(<[u8]>::to_vec);
    assemble_batch(*batch.get_header(), std::iter::once(changed).chain(others))
}

fn assert_backlog_forgeries_refused(chain: &mut TestChain, batch: &ReceiptBatch) {
    let (header, epoch) = (*batch.get_header(), Epoch(0));
    assert_certificate_forgeries_refused(chain, batch, &chain.matchers[&Epoch(1)].clone());
    let error = BatchError::NotInSeal { epoch, batch_sequence: header.batch_sequence };
    let certificate = chain.genesis.matchers.certify_batch(batch);
    assert_forgery_refused(
        chain,
        &change_amount(batch),
        certificate,
        &BlockError::InvalidBatch { index: 0, error: error.clone() },
    );
    let receipt = create_trade(header.batch_sequence * RECEIPTS_PER_BATCH).encode();
    let backdated =
        assemble_batch(BatchHeader { deadline: LedgerTime(TTL_US - 1), ..header }, [receipt]);
    assert_unanimous_batch_refused(chain, &backdated, error);
    let preempting = assemble_batch(BatchHeader { epoch: Epoch(1), ..header }, []);
    assert_unanimous_batch_refused(
        chain,
        &preempting,
        BatchError::NotInSeal { epoch: Epoch(1), batch_sequence: header.batch_sequence },
    );
    let other_config = TestConfig { chain_name: "other".to_owned(), ..create_native_config() };
    let chain_id = TestGenesis::new(NativeCrypto::new_shared(), other_config).chain_id;
    let foreign = ReceiptBatch::new(BatchHeader { chain_id, ..header }, batch.get_body().clone());
    assert_unanimous_batch_refused(chain, &foreign, BatchError::WrongChain { chain_id });
}

fn settle_batches(chain: &mut TestChain, batches: &[ReceiptBatch]) {
    for block_batches in batches.chunks(10) {
        let outcomes = list_outcomes(&chain.commit_block(0, &[], block_batches).unwrap());
        assert!(outcomes.iter().all(|outcome| *outcome == ReceiptOutcome::Settled));
    }
}

#[test]
fn backlog_settles_exactly_once_and_no_forgery_does() {
    let mut chain = TestChain::new(NativeCrypto::new_shared(), create_native_config());
    let backlog: Vec<_> = (0..BACKLOG_BATCH_COUNT).map(|_| append_batch(&mut chain)).collect();
    let extension = assemble_batch(chain.create_batch_header(), []);
    schedule_matchers(&mut chain, 12..24);
    assert_eq!(chain.commit_transaction(chain.create_seal(BACKLOG_BATCH_COUNT)), APPLIED);
    let new_batch = append_batch(&mut chain);
    for half in backlog.chunks(BACKLOG_BATCH_COUNT / 2) {
        assert_backlog_forgeries_refused(&mut chain, &half[0]);
        settle_batches(&mut chain, half);
    }

    assert_unanimous_batch_refused(
        &mut chain,
        &extension,
        BatchError::NotInSeal { epoch: Epoch(0), batch_sequence: 100 },
    );
    let old_set = chain.genesis.matchers.clone();
    assert_certificate_forgeries_refused(&mut chain, &new_batch, &old_set);
    let certificate = chain.matchers[&Epoch(1)].certify_batch(&new_batch);
    let error = BlockError::InvalidCertificate { index: 0, epoch: Epoch(1) };
    assert_forgery_refused(&mut chain, &change_amount(&new_batch), certificate, &error);
    settle_batches(&mut chain, &[new_batch]);

    chain.ledger = chain.genesis.restore_ledger(encode_state(&chain.ledger)).unwrap();
    for (batch, actual) in chain.batches.clone().iter().zip(0..).step_by(20) {
        assert_unanimous_batch_refused(
            &mut chain,
            batch,
            BatchError::SequenceUsed { actual, expected: 101 },
        );
    }
    assert_eq!(get_atoms(&chain, BUYER, QUOTE).1, FUNDS - 202_000);
}
