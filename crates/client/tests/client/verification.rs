//! Offline verification. Several blocks here are finalized by a validator quorum that skipped its
//! own checks, to show that the matcher certificates are verified independently.

use bexley_client::{VerificationError, Verifier};
use bexley_crypto::{CertificateError, NativeCrypto};
use bexley_ledger::{
    BlockInput, BlockResult,
    fixtures::{TestChain, TestConfig},
    get_account_chunk_index,
};
use bexley_types::{
    AccountId, Amount, BalanceProof, BatchRun, BlockHeight, BookGeneration, CertifiedExtract,
    Epoch, FillId, FillProof, LedgerTime, MarketId, OwnerOperation, PROOF_FORMAT_VERSION, Payload,
    ReceiptBatch, ReceiptOutcome, SettlementBlock, create_batch_message, encode_value,
    merkle::{MerkleTree, hash_leaf},
};

use crate::mock::{create_receipt, extract_batch, extract_block};
use crate::protocol_vectors::create_balance_proof;

const MARKET: MarketId = MarketId(0);

fn create_chain(chain_name: &str) -> (TestChain, Verifier) {
    let config =
        TestConfig { chain_name: chain_name.into(), matcher_count: 12, ..Default::default() };
    let chain = TestChain::new(NativeCrypto::new_shared(), config);
    let verifier = Verifier::new(&chain.genesis.header).unwrap();
    (chain, verifier)
}

fn create_batches(chain: &mut TestChain) -> [ReceiptBatch; 3] {
    [0, 1, 2].map(|index| chain.create_batch(&[create_receipt(index, index + 1..index + 2)]))
}

/// Finalizes a block without executing it.
fn sign_unchecked_block(
    chain: &TestChain,
    batch_runs: Vec<BatchRun>,
    batches: &[ReceiptBatch],
) -> SettlementBlock {
    let mut content = chain.header.as_settlement().unwrap().clone();
    content.batch_runs = batch_runs;
    let timestamp = chain.header.timestamp;
    let input = BlockInput { timestamp, transactions: &[], batch_runs: &[], batches };
    chain.sign_block(input, BlockResult { content, outcomes: Vec::new(), fill_count: 0 })
}

fn create_proof(
    chain: &TestChain,
    block: &SettlementBlock,
    epoch: u64,
    sequence: u64,
) -> FillProof {
    FillProof {
        protocol_version: PROOF_FORMAT_VERSION,
        fill_id: FillId {
            book_generation: BookGeneration(0),
            market: MARKET,
            fill_sequence: sequence,
        },
        block: extract_block(block, Some(MARKET)),
        matcher_set: chain.matchers[&Epoch(epoch)].set.clone(),
    }
}

#[test]
fn verifies_a_block_that_spans_two_epochs() {
    let (mut chain, verifier) = create_chain("test");
    let mut batches = create_batches(&mut chain).to_vec();
    let schedule = chain.create_schedule(12..16);
    chain.commit_transaction(schedule).unwrap();
    chain.commit_transaction(chain.create_seal(3)).unwrap();
    batches.push(chain.create_batch(&[create_receipt(3, 4..5)]));
    let block = chain.commit_block(1, &[], &batches).unwrap();
    let result = verifier.verify_block(&block, &[]);
    assert!(matches!(result, Err(VerificationError::UnknownMatcherSet { epoch: Epoch(1), .. })));
    assert_eq!(verifier.verify_block(&block, &[chain.matchers[&Epoch(1)].set.clone()]), Ok(()));
    for (epoch, fill_sequence, signer_count) in [(0, 1, 9), (0, 3, 9), (1, 4, 3)] {
        let json = serde_json::to_string(&create_proof(&chain, &block, epoch, fill_sequence));
        let fill =
            verifier.verify_fill_proof(&serde_json::from_str(&json.unwrap()).unwrap()).unwrap();
        assert_eq!((fill.epoch, fill.signer_count), (Epoch(epoch), signer_count));
        assert_eq!(
            (fill.fill.quantity_lots, fill.outcome),
            (fill_sequence, ReceiptOutcome::Settled)
        );
    }
    let mut proof = create_proof(&chain, &block, 1, 4);
    proof.matcher_set = chain.genesis.create_matchers(Epoch(1), 20..24).set;
    let result = verifier.verify_fill_proof(&proof);
    assert!(matches!(result, Err(VerificationError::UnknownMatcherSet { .. })));
}

#[test]
fn rejects_each_altered_part_of_a_fill_proof() {
    let (mut chain, verifier) = create_chain("test");
    let batches = create_batches(&mut chain);
    let block = chain.commit_block(1, &[], &batches).unwrap();
    let valid_proof = create_proof(&chain, &block, 0, 2);
    type Alteration = fn(&mut FillProof);
    let alterations: [(Alteration, &str); 9] = [
        (|proof| proof.protocol_version += 1, "UnsupportedVersion"),
        (|proof| proof.fill_id.fill_sequence = 4, "MissingFill"),
        (|proof| proof.fill_id.market.0 += 1, "MissingFill"),
        (|proof| proof.fill_id.book_generation.0 += 1, "MissingFill"),
        (|proof| proof.block.header.height.0 += 1, "InvalidFinality"),
        (|proof| proof.block.batches[1].header.deadline.0 += 1, "BatchListMismatch"),
        (|proof| drop(proof.block.batches.remove(0)), "BatchListMismatch"),
        (|proof| proof.block.batches[1].receipts[0].receipt[9] ^= 1, "InvalidReceiptPath"),
        (|proof| proof.block.batches[1].receipts.extend_from_within(..), "InvalidReceiptPath"),
    ];
    for (alter, expected) in alterations {
        let mut proof = valid_proof.clone();
        alter(&mut proof);
        let error = format!("{:?}", verifier.verify_fill_proof(&proof).unwrap_err());
        assert!(error.starts_with(expected), "{error}, expected {expected}");
    }
    let error = create_chain("other").1.verify_fill_proof(&valid_proof).unwrap_err();
    assert_eq!(error, VerificationError::InvalidFinality(CertificateError::InvalidSignature));
}

#[test]
fn rejects_a_finalized_block_with_an_invalid_batch_run() {
    let (mut chain, verifier) = create_chain("test");
    let batches = create_batches(&mut chain);
    let (matchers, run) = (&chain.genesis.matchers, chain.create_runs(&batches).remove(0));
    let message = create_batch_message(
        &chain.genesis.chain_id,
        &run.matcher_set_digest,
        &batches[2].get_digest(),
    );
    let with_certificate = |certificate| vec![BatchRun { certificate, ..run.clone() }];
    let with_count = |batch_count| vec![BatchRun { batch_count, ..run.clone() }];
    let skipped = [batches[0].clone(), batches[2].clone()];
    let cases: [(_, &[_], _); 7] = [
        (with_certificate(matchers.sign_with(&message, 0..8)), &batches, "NoQuorum"),
        (with_certificate(matchers.certify_batch(&batches[1])), &batches, "InvalidSignature"),
        (with_count(2), &skipped, "BrokenBatchChain"),
        (vec![BatchRun { epoch: Epoch(1), ..run.clone() }], &batches, "BrokenBatchChain"),
        (with_count(2), &batches, "BatchListMismatch"),
        (with_count(4), &batches, "BatchListMismatch"),
        (with_count(0), &[], "BatchListMismatch"),
    ];
    for (runs, batches, expected) in cases {
        let block = sign_unchecked_block(&chain, runs, batches);
        let block_error = verifier.verify_block(&block, &[]).unwrap_err();
        assert!(
            format!("{block_error:?}").contains(expected),
            "{block_error:?}, expected {expected}"
        );
        assert_eq!(
            verifier.verify_fill_proof(&create_proof(&chain, &block, 0, 1)),
            Err(block_error)
        );
    }
    let block = sign_unchecked_block(&chain, vec![run], &batches);
    assert_eq!(verifier.verify_block(&block, &[]), Ok(()));
}

#[test]
fn verifies_a_certified_extract_only_with_its_own_certificate() {
    let (mut chain, verifier) = create_chain("test");
    let batches = create_batches(&mut chain);
    let matchers = &chain.genesis.matchers;
    for (certified_index, is_valid) in [(0, true), (1, false)] {
        let certificate = matchers.certify_batch(&batches[certified_index]);
        let extract =
            CertifiedExtract { batch: extract_batch(&batches[0], Some(MARKET)), certificate };
        assert_eq!(verifier.verify_certified_extract(&extract, &matchers.set).is_ok(), is_valid);
    }
}

#[test]
fn verifies_a_balance_under_the_published_checkpoint() {
    let (mut chain, verifier) = create_chain("test");
    let (block, account) = (chain.commit_block(1, &[], &[]).unwrap(), AccountId(3));
    let (chunks, chunk_index) = (&chain.genesis.chunks, get_account_chunk_index(account));
    let tree = MerkleTree::new(chunks.iter().map(|chunk| hash_leaf(chunk)).collect());
    let mut proof = BalanceProof {
        protocol_version: PROOF_FORMAT_VERSION,
        account,
        header: block.block.get_header().clone(),
        proof: block.proof,
        chunk: chunks[chunk_index as usize].clone(),
        path: tree.create_path(chunk_index),
        checkpoint_header: None,
    };
    let balance = verifier.verify_balance_proof(&proof).unwrap();
    assert_eq!((balance.height, balance.account), (BlockHeight(0), chain.get_account(account)));
    let other_chunk =
        BalanceProof { chunk: chunks[0].clone(), path: tree.create_path(0), ..proof.clone() };
    assert_eq!(
        verifier.verify_balance_proof(&other_chunk),
        Err(VerificationError::MissingAccount(account))
    );
    *proof.chunk.last_mut().unwrap() ^= 1;
    assert_eq!(verifier.verify_balance_proof(&proof), Err(VerificationError::InvalidChunkPath));
    proof.header.height.0 += 1;
    let result = verifier.verify_balance_proof(&proof);
    assert!(matches!(result, Err(VerificationError::InvalidFinality(_))));
}

#[test]
fn balance_proof_shows_an_expired_lock_as_refunded() {
    let config = TestConfig { account_count: 3, ..TestConfig::default() };
    let mut chain = TestChain::new(NativeCrypto::new_shared(), config);
    let (verifier, account) = (Verifier::new(&chain.genesis.header).unwrap(), AccountId(1));
    let ttl_us = chain.ledger.get_parameters().receipt_ttl_us;
    let operation = OwnerOperation::SetLockDeadline { lock_deadline: LedgerTime(0) };
    chain.commit_transaction(chain.create_command(account, operation)).unwrap();
    let locked_proof = create_balance_proof(&mut chain);
    chain.advance_clock(ttl_us);
    let proof = create_balance_proof(&mut chain);
    let locked_amounts = [&locked_proof, &proof]
        .map(|proof| verifier.verify_balance_proof(proof).unwrap().account.balances[0].locked);
    assert!(locked_amounts[0] > Amount::ZERO && locked_amounts[1] == Amount::ZERO);
    assert_eq!(verifier.verify_balance_proof(&proof).unwrap().account, chain.get_account(account));
    for checkpoint_header in [None, locked_proof.checkpoint_header] {
        let result =
            verifier.verify_balance_proof(&BalanceProof { checkpoint_header, ..proof.clone() });
        assert_eq!(result, Err(VerificationError::InvalidChunkPath));
    }
}

#[tokio::test]
async fn refuses_a_genesis_with_an_unproven_key() {
    let cluster = crate::mock::MockCluster::start().await;
    let mut genesis = cluster.read(|state| (*state.chain.genesis.header).clone());
    genesis.validators[3].bls_key = genesis.matchers.members[0].bls_key;
    let error = Verifier::new(&genesis).err().unwrap();
    assert!(matches!(error, VerificationError::InvalidGenesis(_)), "{error}");
    assert_eq!(bexley_client::Client::connect(genesis).await.err(), Some(error.into()));
}

#[test]
fn retired_validators_cannot_finalize_a_later_fill() {
    use bexley_ledger::fixtures::{create_fill, create_fills_receipt};
    let crypto = bexley_crypto::FakeCrypto::new_shared();
    let mut chain = TestChain::new(crypto.clone(), TestConfig::default());
    let mut retired = TestChain::from_genesis(chain.genesis.clone());
    let verifier = Verifier::with_crypto(&chain.genesis.header, crypto).unwrap();
    chain.rotate_validators(4..8);
    let fills = vec![create_fill(1, 2, 100, 1)];
    let batch =
        chain.create_batch(&[create_fills_receipt(MarketId(0), 0, Default::default(), fills)]);
    let forged = retired.commit_block(1, &[], &[batch]).unwrap();
    let proof = FillProof {
        protocol_version: PROOF_FORMAT_VERSION,
        fill_id: FillId {
            book_generation: Default::default(),
            market: MarketId(0),
            fill_sequence: 1,
        },
        block: extract_block(&forged, Some(MarketId(0))),
        matcher_set: chain.genesis.header.matchers.clone(),
    };
    assert!(verifier.verify_fill_proof(&proof).is_ok(), "a verifier without the handover");
    verifier.add_handovers(chain.ledger.create_head().get_validators().get_handovers()).unwrap();
    let error = VerificationError::RetiredValidators { epoch: Epoch(0) };
    assert_eq!(verifier.verify_fill_proof(&proof), Err(error));
}

#[test]
fn proofs_keep_their_size_and_validity_through_1000_validator_changes() {
    use bexley_ledger::fixtures::{create_fill, create_fills_receipt};
    let crypto = bexley_crypto::FakeCrypto::new_shared();
    let mut chain = TestChain::new(crypto.clone(), TestConfig::default());
    let verifier = Verifier::with_crypto(&chain.genesis.header, crypto).unwrap();
    let prove_fill = |chain: &mut TestChain, sequence| {
        let fills = vec![create_fill(1, 2, 100, 1)];
        let receipt = create_fills_receipt(MarketId(0), sequence, Default::default(), fills);
        let batch = chain.create_batch(&[receipt]);
        let (book_generation, market) = Default::default();
        FillProof {
            protocol_version: PROOF_FORMAT_VERSION,
            fill_id: FillId { book_generation, market, fill_sequence: sequence + 1 },
            block: extract_block(&chain.commit_block(1, &[], &[batch]).unwrap(), Some(market)),
            matcher_set: chain.genesis.header.matchers.clone(),
        }
    };
    let old_proof = prove_fill(&mut chain, 0);
    (4..1_004).for_each(|index| drop(chain.rotate_validators(index..index + 1)));
    let new_proof = prove_fill(&mut chain, 1);
    let handovers = chain.ledger.create_head().get_validators().get_handovers().to_vec();
    verifier.add_handovers(&handovers).unwrap();
    for (proof, epoch) in [(&old_proof, 0), (&new_proof, 1_000)] {
        assert_eq!(verifier.verify_fill_proof(proof).unwrap().validator_epoch, Epoch(epoch));
    }
    assert_eq!(encode_value(&new_proof).len(), encode_value(&old_proof).len());
    assert!(encode_value(&handovers).len() < 1 << 20);
}
