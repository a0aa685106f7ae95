use bexley_ledger::{
    BlockInput, Ledger, SignatureVerifier,
    fixtures::{TestChain, TestConfig, assemble_batch, create_unlock_receipt},
};
use bexley_types::{
    AccountId, AssetId, BatchHeader, BatchRun, Digest, Ed25519PublicKey, ErrorCode, GovernanceKeys,
    GovernanceOperation, GovernanceProposal, LedgerTime, MAX_BLOCK_BATCH_BYTES, Market,
    MonotonicTime, OwnerCommand, OwnerOperation, PauseCommand, Payload, ReceiptBatch, RulesVersion,
    SECOND_US, Transaction, TransactionError,
    client_protocol::{CallError, Response},
};

use super::{
    BatchSource, Submission, Submitter,
    batch_pool::BatchPool,
    preexecutor::{AttemptResult, Preexecutor},
    transaction_pool::{Admission, Forwarding, ForwardingScope, TransactionPool},
};
use crate::{
    Caller,
    completion::{Completion, ValidatorCompletion},
    tests::{Fixture, START},
};

/// Senders below this are matchers.
const FIRST_VALIDATOR_BYTE: u8 = 16;

fn create_submission(transaction: Transaction, caller: Option<Caller>) -> Submission {
    let submitter = Submitter::Client { connection_id: 0 };
    Submission { transaction, submitter, caller, forwarding: Forwarding::UntilResolved }
}

impl TransactionPool {
    /// Takes the three steps of a validator's admission.
    pub(super) fn admit_transaction(
        &mut self,
        now: MonotonicTime,
        (ledger, verifier): (&Ledger, &mut SignatureVerifier),
        submission: &Submission,
    ) -> Result<(), Response> {
        if self.add_transaction(now, (ledger, verifier), submission)? != Admission::Added {
            verifier.verify_transaction(ledger, &submission.transaction).unwrap();
            assert_eq!(
                self.add_transaction(now, (ledger, verifier), submission)?,
                Admission::Added
            );
        }
        Ok(())
    }
}

struct Pools {
    fixture: Fixture,
    ledger: Ledger,
    verifier: SignatureVerifier,
    batches: BatchPool,
    transactions: TransactionPool,
}

impl Pools {
    fn new() -> Self {
        let fixture = Fixture::new();
        Self {
            ledger: fixture.genesis.create_ledger(),
            verifier: SignatureVerifier::new(
                fixture.genesis.crypto.clone(),
                fixture.genesis.chain_id,
            ),
            batches: BatchPool::new(),
            transactions: TransactionPool::new(),
            fixture,
        }
    }

    fn sign_command(&self, account: u32, nonce: u64) -> Transaction {
        let operation = OwnerOperation::SetLockDeadline { lock_deadline: LedgerTime(0) };
        self.fixture.genesis.sign_command(OwnerCommand::new(AccountId(account), nonce, operation))
    }

    fn add_command(&mut self, account: u32, nonce: u64) -> Result<(), Response> {
        let (transaction, caller) =
            (self.sign_command(account, nonce), Caller { connection_id: 0, call_id: nonce });
        let state = (&self.ledger, &mut self.verifier);
        self.transactions.admit_transaction(
            START,
            state,
            &create_submission(transaction, Some(caller)),
        )
    }

    fn create_batch(&self, parent: Option<&ReceiptBatch>, receipt_count: u64) -> ReceiptBatch {
        let header = BatchHeader {
            chain_id: self.fixture.genesis.chain_id,
            epoch: Default::default(),
            book_generation: Default::default(),
            batch_sequence: parent.map_or(0, |parent| parent.get_header().batch_sequence + 1),
            parent_digest: parent.map_or(Digest::ZERO, Payload::get_digest),
            deadline: Default::default(),
            receipt_count: 0,
            receipts_root: Digest::ZERO,
            log_block_digest: Digest::ZERO,
            log_time: Default::default(),
        };
        let receipt = create_unlock_receipt(0, AccountId(1), AssetId(0), 1).encode();
        assemble_batch(header, (0..receipt_count).map(|_| receipt.clone()))
    }

    /// `batch` gets the certificate of `certified`.
    fn add_batch(&mut self, sender_byte: u8, batch: &ReceiptBatch, certified: &ReceiptBatch) {
        let sender = Ed25519PublicKey([sender_byte; 32]);
        let certificate = Some(self.fixture.genesis.matchers.certify_batch(certified));
        self.batches.insert_batch(
            START,
            BatchSource {
                is_indirect: sender_byte >= FIRST_VALIDATOR_BYTE,
                sender,
                origin: sender,
            },
            batch.clone(),
            certificate,
            false,
        );
    }

    /// Executes a speculative block with `batches`.
    fn execute_batches(&mut self, batches: &[ReceiptBatch]) {
        let genesis = &self.fixture.genesis;
        let run = BatchRun {
            epoch: Default::default(),
            batch_count: batches.len() as u32,
            matcher_set_digest: genesis.header.matchers.compute_digest(),
            certificate: genesis.matchers.certify_batch(&batches[batches.len() - 1]),
        };
        let timestamp = self.ledger.get_timestamp();
        let input = BlockInput { timestamp, transactions: &[], batch_runs: &[run], batches };
        self.ledger.execute_block(input, &mut self.verifier).unwrap();
    }

    /// Returns the number of certificate checks, and the run that a leader then proposes.
    fn select_run(&mut self) -> (usize, Vec<ReceiptBatch>) {
        let Self { fixture, ledger, verifier, batches, .. } = self;
        let ledger = &ledger.create_head();
        let mut check_count = 0;
        loop {
            let context = &mut fixture.create_context();
            let output_count = context.outputs.len();
            batches.check_newest_certificate(context, ledger, verifier);
            batches.start_certificate_check(context, ledger, verifier);
            if context.outputs.len() == output_count {
                break;
            }
            check_count += 1;
            for completion in fixture.run_jobs() {
                let Completion::Validator(ValidatorCompletion::CertificateChecked(checked)) =
                    completion
                else {
                    unreachable!()
                };
                batches.finish_certificate_check(&mut fixture.create_context(), checked);
            }
        }
        let run = batches.select_run(&mut fixture.create_context(), ledger, verifier);
        (check_count, run.map(|(_, batches)| batches).unwrap_or_default())
    }
}

#[test]
fn selects_consecutive_nonces_up_to_the_first_gap() {
    let mut pools = Pools::new();
    for nonce in [3, 1, 0] {
        assert_eq!(pools.add_command(1, nonce), Ok(()));
    }
    let expected = [pools.sign_command(1, 0), pools.sign_command(1, 1)];
    assert_eq!(pools.transactions.select_transactions(&pools.ledger), expected);
    let outcome = Err(TransactionError::SequenceAhead { expected: 0 });
    assert_eq!(
        pools.add_command(1, u64::MAX),
        Err(Response::Transaction { height: None, outcome })
    );
}

#[test]
fn nonces_that_are_ahead_cannot_fill_the_transaction_pool() {
    let mut pools = Pools::new();
    let mut commands = (1..32).flat_map(|account| (1..=512).map(move |nonce| (account, nonce)));
    let refusal = commands.find_map(|(account, nonce)| pools.add_command(account, nonce).err());
    assert_eq!(refusal, Some(Response::Error(CallError::Overloaded)));
    assert_eq!(pools.add_command(0, 0), Ok(()));
}

#[test]
fn the_guardian_gets_few_entries_and_one_transaction_in_a_block() {
    let mut pools = Pools::new();
    let mut chain = TestChain::from_genesis(pools.fixture.genesis.clone());
    let operation = chain.genesis.create_guardian_operation(SECOND_US);
    chain.commit_transaction(chain.create_proposal(operation)).unwrap();
    pools.ledger = chain.ledger.clone();
    let create_pause = |nonce| {
        let command =
            PauseCommand { nonce, expires_at: None, markets: None, duration_us: SECOND_US };
        chain.genesis.sign_pause(command)
    };
    let is_admitted = |nonce: &u64| {
        let (state, submission) =
            ((&pools.ledger, &mut pools.verifier), create_submission(create_pause(*nonce), None));
        pools.transactions.admit_transaction(START, state, &submission).is_ok()
    };
    assert_eq!((0..100).filter(is_admitted).count(), 5);
    assert_eq!(pools.add_command(1, 0), Ok(()));
    let selected = pools.transactions.select_transactions(&pools.ledger);
    assert_eq!(selected, [create_pause(0), pools.sign_command(1, 0)]);
}

#[test]
fn accounts_above_their_allowance_leave_room_for_the_nonces_of_another() {
    let mut pools = Pools::new();
    for (account, nonce) in (1..32).flat_map(|account| (0..=512).map(move |nonce| (account, nonce)))
    {
        pools.add_command(account, nonce).ok();
    }
    assert_eq!((0..=16).try_for_each(|nonce| pools.add_command(0, nonce)), Ok(()));
    let selected = pools.transactions.select_transactions(&pools.ledger);
    assert_eq!(selected.len(), 32 * 17 + 128);
}

#[test]
fn refuses_an_account_for_as_long_as_it_exceeds_its_allowance() {
    let mut pools = Pools::new();
    let mut chain = TestChain::from_genesis(pools.fixture.genesis.clone());
    let mut commit_block = |pools: &mut Pools, elapsed_us, transactions: &[Transaction]| {
        let block = chain.commit_block(elapsed_us, transactions, &[]).unwrap().block;
        pools.ledger = chain.ledger.clone();
        pools.transactions.resolve_transactions(&block, &pools.ledger, 0);
    };
    // The copies of nonce 0 cost nothing.
    let transactions: Vec<_> =
        (0..603).chain([0; 9]).map(|nonce| pools.sign_command(1, nonce)).collect();
    commit_block(&mut pools, 1, &transactions);
    let outcome = Err(TransactionError::AllowanceExceeded { retry_after_us: 3 * SECOND_US });
    assert_eq!(pools.add_command(1, 603), Err(Response::Transaction { height: None, outcome }));
    assert_eq!(pools.add_command(2, 0), Ok(()));
    commit_block(&mut pools, 3 * SECOND_US, &[]);
    assert_eq!(pools.add_command(1, 603), Ok(()));
    assert!(pools.add_command(1, 604).is_err());

    let operation =
        GovernanceOperation::SetAllowance { account: Some(AccountId(1)), multiplier: 2 };
    let proposal =
        TestChain::from_genesis(pools.fixture.genesis.clone()).create_proposal(operation);
    commit_block(&mut pools, 1, &[proposal]);
    assert_eq!(pools.add_command(1, 604), Ok(()));
}

#[test]
fn answers_the_caller_of_an_expired_transaction() {
    let mut pools = Pools::new();
    assert_eq!(pools.add_command(1, 1), Ok(()));
    let responses = pools.transactions.expire_entries(START.add_us(31 * SECOND_US));
    assert!(matches!(responses[..], [(_, Response::Error(CallError::Unavailable { .. }))]));
}

#[test]
fn checks_one_certificate_for_a_run_within_the_block_limit() {
    let mut pools = Pools::new();
    let first = pools.create_batch(None, 20_000);
    let successors =
        std::iter::successors(Some(first), |parent| Some(pools.create_batch(Some(parent), 20_000)));
    let chain: Vec<_> = successors.take(8).collect();
    chain.iter().for_each(|batch| pools.add_batch(1, batch, batch));
    let fitting_count = bexley_types::MAX_BLOCK_BATCH_BYTES / chain[0].count_bytes();
    assert!(pools.select_run() == (1, chain[..fitting_count].to_vec()));
}

#[test]
fn forgeries_neither_displace_nor_invalidate_the_genuine_batch() {
    let mut pools = Pools::new();
    let (genuine, forged) = (pools.create_batch(None, 1), pools.create_batch(None, 2));
    pools.add_batch(1, &forged, &genuine);
    pools.add_batch(2, &genuine, &forged);
    pools.add_batch(3, &genuine, &genuine);
    let mut flood = pools.create_batch(Some(&forged), 20_000);
    for _ in 0..200 {
        pools.add_batch(1, &flood, &genuine);
        let header = BatchHeader {
            batch_sequence: flood.get_header().batch_sequence + 1,
            ..*flood.get_header()
        };
        flood = ReceiptBatch::new(header, flood.get_body().clone());
    }
    assert_eq!(pools.select_run().1, [genuine]);
}

#[test]
fn a_premature_copy_does_not_answer_the_caller() {
    let mut pools = Pools::new();
    assert_eq!(pools.add_command(1, 1), Ok(()));
    let transactions = [1, 0, 1].map(|nonce| pools.sign_command(1, nonce));
    let mut chain = TestChain::from_genesis(pools.fixture.genesis.clone());
    let block = chain.commit_block(1, &transactions, &[]).unwrap().block;
    let responses = pools.transactions.resolve_transactions(&block, &chain.ledger, 0);
    assert!(matches!(responses[..], [(_, Response::Transaction { outcome: Ok(_), .. })]));
}

#[test]
fn a_transaction_deep_in_the_speculative_blocks_is_not_refused() {
    let mut pools = Pools::new();
    assert_eq!(pools.add_command(1, 0), Ok(()));
    let mut chain = TestChain::from_genesis(pools.fixture.genesis.clone());
    let mut blocks: Vec<_> = (0..20).map(|_| chain.commit_block(1, &[], &[]).unwrap()).collect();
    blocks.push(chain.commit_block(1, &[pools.sign_command(1, 0)], &[]).unwrap());
    for finalized in &blocks {
        pools.ledger.execute_proposal(&finalized.block, &[], &mut pools.verifier).unwrap();
    }
    let mut responses = Vec::new();
    for (finalized, depth) in blocks.iter().zip((0..blocks.len()).rev()) {
        pools.ledger.finalize_block();
        responses.extend(pools.transactions.resolve_transactions(
            &finalized.block,
            &pools.ledger,
            depth,
        ));
    }
    assert!(matches!(responses[..], [(_, Response::Transaction { outcome: Ok(_), .. })]));
}

#[test]
fn busy_accounts_do_not_exclude_another_from_the_block() {
    let mut pools = Pools::new();
    let mut chain = TestChain::from_genesis(pools.fixture.genesis.clone());
    let operation = GovernanceOperation::SetAllowance { account: None, multiplier: 1_000 };
    chain.commit_transaction(chain.create_proposal(operation)).unwrap();
    pools.ledger = chain.ledger.clone();
    for (account, nonce) in (1..4).flat_map(|account| (0..512).map(move |nonce| (account, nonce))) {
        assert_eq!(pools.add_command(account, nonce), Ok(()));
    }
    assert_eq!(pools.add_command(31, 0), Ok(()));
    let selected = pools.transactions.select_transactions(&pools.ledger);
    assert_eq!((selected.len(), selected.last()), (1_024, Some(&pools.sign_command(31, 0))));
    let block = chain.commit_block(1, &selected, &[]).unwrap().block;
    assert!(block.get_transactions().iter().all(|executed| executed.outcome.is_ok()));
}

#[test]
fn checks_a_queued_proposal_again_after_its_predecessor() {
    let mut pools = Pools::new();
    let config = TestConfig { rules_version: RulesVersion::V1, ..TestConfig::default() };
    let mut chain = TestChain::new(pools.fixture.genesis.crypto.clone(), config);
    let mut verifier = SignatureVerifier::new(chain.genesis.crypto.clone(), chain.genesis.chain_id);
    let market = chain.ledger.get_markets()[0];
    let (base_asset, quote_asset) = (market.quote_asset, market.base_asset);
    let listing = GovernanceOperation::ListMarket(Market { base_asset, quote_asset, ..market });
    for nonce in [1, 0] {
        let transaction =
            chain.genesis.sign_proposal(GovernanceProposal::new(nonce, listing.clone()));
        let submission =
            create_submission(transaction, Some(Caller { connection_id: 0, call_id: nonce }));
        pools
            .transactions
            .admit_transaction(START, (&chain.ledger, &mut verifier), &submission)
            .unwrap();
    }
    let selected = pools.transactions.select_transactions(&chain.ledger);
    assert_eq!(selected.len(), 1);
    let block = chain.commit_block(1, &selected, &[]).unwrap().block;
    assert_eq!(pools.transactions.select_transactions(&chain.ledger), []);
    let responses = pools.transactions.resolve_transactions(&block, &chain.ledger, 0);
    let outcome = Err(ErrorCode::DuplicateMarket.into());
    assert_eq!(responses[1].1, Response::Transaction { height: None, outcome });
}

#[test]
fn drops_the_proposals_of_replaced_governors() {
    let mut pools = Pools::new();
    let mut chain = TestChain::from_genesis(pools.fixture.genesis.clone());
    let keys = vec![chain.genesis.issuer.get_public_key()];
    let change = chain
        .create_proposal(GovernanceOperation::SetGovernors(GovernanceKeys { keys, threshold: 1 }));
    let next =
        GovernanceProposal::new(1, GovernanceOperation::SetFeeAccount { account: AccountId(1) });
    let stale = chain.genesis.sign_proposal(next.clone());
    chain.genesis.governors = vec![chain.genesis.issuer.clone()];
    let results = [stale, chain.genesis.sign_proposal(next)].map(|transaction| {
        let submission =
            create_submission(transaction, Some(Caller { connection_id: 0, call_id: 0 }));
        pools.transactions.admit_transaction(
            START,
            (&pools.ledger, &mut pools.verifier),
            &submission,
        )
    });
    let refusal =
        Response::Transaction { height: None, outcome: Err(TransactionError::Unauthorized) };
    assert_eq!(results, [Ok(()), Err(refusal.clone())], "the new governors are early");
    let block = chain.commit_block(1, &[change], &[]).unwrap().block;
    assert_eq!(pools.transactions.select_transactions(&chain.ledger), []);
    let responses = pools.transactions.resolve_transactions(&block, &chain.ledger, 0);
    assert!(responses.len() == 1 && responses[0].1 == refusal && pools.transactions.is_empty());
}

#[test]
fn replayed_transactions_do_not_exclude_the_next_one() {
    let mut pools = Pools::new();
    let used: Vec<_> = (0..600).map(|nonce| pools.sign_command(1, nonce)).collect();
    let mut chain = TestChain::from_genesis(pools.fixture.genesis.clone());
    chain.commit_block(1, &used, &[]).unwrap();
    pools.ledger = chain.ledger;
    assert!((0..600).any(|nonce| pools.add_command(1, nonce).is_err()));
    assert_eq!(pools.add_command(1, 600), Ok(()));
}

#[test]
fn limits_the_size_and_the_number_of_transactions_with_one_nonce() {
    let mut pools = Pools::new();
    let mut add_withdrawal = |destination_length| {
        let (asset, amount) = (bexley_types::AssetId(0), bexley_types::Amount(1));
        let destination = "x".repeat(destination_length);
        let operation = OwnerOperation::Withdraw { asset, amount, destination };
        let command = OwnerCommand::new(AccountId(1), 0, operation);
        let transaction = pools.fixture.genesis.sign_command(command);
        let state = (&pools.ledger, &mut pools.verifier);
        pools.transactions.admit_transaction(START, state, &create_submission(transaction, None))
    };
    assert!(matches!(add_withdrawal(129), Err(Response::Transaction { height: None, .. })));
    assert_eq!((1..128).take_while(|length| add_withdrawal(*length).is_ok()).count(), 4);
}

#[test]
fn many_validators_neither_evict_nor_delay_a_matchers_batch() {
    let mut pools = Pools::new();
    let genuine = pools.create_batch(None, 20_000);
    pools.add_batch(1, &genuine, &genuine);
    let forged = pools.create_batch(Some(&genuine), 15_000);
    (FIRST_VALIDATOR_BYTE..=u8::MAX).for_each(|byte| pools.add_batch(byte, &forged, &genuine));
    let Pools { fixture, ledger, verifier, batches, .. } = &mut pools;
    let ledger = &ledger.create_head();
    batches.check_newest_certificate(&mut fixture.create_context(), ledger, verifier);
    let run = batches.select_run(&mut fixture.create_context(), ledger, verifier);
    assert!(run.is_some_and(|(_, batches)| batches == [genuine]));
}

#[test]
fn one_invalid_certificate_removes_its_sources_chain() {
    let mut pools = Pools::new();
    let (other, first) = (pools.create_batch(None, 2), pools.create_batch(None, 1));
    let forged =
        std::iter::successors(Some(first), |parent| Some(pools.create_batch(Some(parent), 1)));
    let forged: Vec<_> = forged.take(100).collect();
    forged.iter().for_each(|batch| pools.add_batch(1, batch, &other));
    assert!(pools.batches.find_batch(&forged[0].get_digest()).is_some());
    assert_eq!(pools.select_run().0, 1);
    pools.add_batch(1, &forged[0], &other);
    assert!(forged.iter().all(|batch| pools.batches.find_batch(&batch.get_digest()).is_none()));
}

#[test]
fn lists_the_withheld_and_forged_batches_before_a_later_one() {
    let mut pools = Pools::new();
    let create_child = |parent: &ReceiptBatch| Some(pools.create_batch(Some(parent), 1));
    let chain: Vec<_> =
        std::iter::successors(Some(pools.create_batch(None, 1)), create_child).take(5).collect();
    pools.add_batch(1, &chain[0], &chain[0]);
    pools.select_run();
    assert!(pools.batches.list_missing_sequences(&pools.ledger.create_head()).is_empty());
    pools.add_batch(2, &pools.create_batch(Some(&chain[3]), 1), &chain[4]);
    pools.add_batch(2, &chain[2], &chain[2]);
    pools.add_batch(3, &pools.create_batch(Some(&chain[0]), 2), &chain[1]);
    assert_eq!(pools.batches.list_missing_sequences(&pools.ledger.create_head()), [1, 3]);
    pools.add_batch(4, &chain[1], &chain[1]);
    pools.add_batch(4, &chain[3], &chain[3]);
    assert_eq!(pools.select_run().1, chain);
    assert!(pools.batches.list_missing_sequences(&pools.ledger.create_head()).is_empty());
}

#[test]
fn lists_neither_a_waiting_batch_nor_a_long_gap_as_missing() {
    let mut pools = Pools::new();
    let create_child = |parent: &ReceiptBatch| Some(pools.create_batch(Some(parent), 1));
    let chain: Vec<_> =
        std::iter::successors(Some(pools.create_batch(None, 1)), create_child).take(40).collect();
    for (sequences, expected) in [(0..3, &[][..]), (5..6, &[3, 4]), (39..40, &[3, 4])] {
        chain[sequences].iter().for_each(|batch| pools.add_batch(1, batch, batch));
        assert_eq!(pools.batches.list_missing_sequences(&pools.ledger.create_head()), expected);
    }
}

/// Returns the batch that `preexecutor` selects `elapsed_seconds` after the start, at sequence 0.
fn select_batch(
    pools: &Pools,
    preexecutor: &mut Preexecutor,
    elapsed_seconds: u64,
) -> Option<ReceiptBatch> {
    let (now, tip) = (START.add_us(elapsed_seconds * SECOND_US), pools.ledger.create_head());
    let batch = preexecutor.select_batch(now, &pools.batches, &tip, tip.get_replay_position());
    batch.inspect(|_| preexecutor.finish_attempt(AttemptResult::Reverted))
}

/// Returns the sequences that `preexecutor` queues, while the executor finishes none.
fn queue_attempts(pools: &Pools, preexecutor: &mut Preexecutor) -> Vec<u64> {
    let (tip, position) = (pools.ledger.create_head(), pools.ledger.get_preexecuted_position());
    std::iter::from_fn(|| preexecutor.select_batch(START, &pools.batches, &tip, position))
        .map(|batch| batch.get_header().batch_sequence)
        .collect()
}

/// Adds a chain of batches with `receipt_count` receipts each to the pool.
fn add_batch_chain(pools: &mut Pools, batch_count: usize, receipt_count: u64) -> Vec<ReceiptBatch> {
    let create_child = |parent: &_| Some(pools.create_batch(Some(parent), receipt_count));
    let first = pools.create_batch(None, receipt_count);
    let chain: Vec<_> =
        std::iter::successors(Some(first), create_child).take(batch_count).collect();
    chain.iter().for_each(|batch| pools.add_batch(1, batch, batch));
    chain
}

#[test]
fn a_backlog_is_preexecuted_one_block_ahead_without_waiting_for_results() {
    let (mut pools, preexecutor) = (Pools::new(), &mut Preexecutor::new());
    let chain = add_batch_chain(&mut pools, 12, 12_000);
    let block_length = MAX_BLOCK_BATCH_BYTES / chain[0].count_bytes();
    assert!((2..chain.len() - 1).contains(&block_length), "{block_length}");
    assert_eq!(queue_attempts(&pools, preexecutor), Vec::from_iter(0..block_length as u64));
    pools.execute_batches(&chain[..2]);
    assert_eq!(queue_attempts(&pools, preexecutor), [0, 1].map(|it| block_length as u64 + it));
}

#[test]
fn the_batches_behind_a_reverted_attempt_get_another_once_a_block_has_passed_it() {
    let (mut pools, preexecutor) = (Pools::new(), &mut Preexecutor::new());
    let chain = add_batch_chain(&mut pools, 3, 1);
    assert_eq!(queue_attempts(&pools, preexecutor), [0, 1, 2]);
    for result in [AttemptResult::Reverted, AttemptResult::Skipped, AttemptResult::Skipped] {
        preexecutor.finish_attempt(result);
    }
    assert!(queue_attempts(&pools, preexecutor).is_empty());
    pools.execute_batches(&chain[..1]);
    assert_eq!(queue_attempts(&pools, preexecutor), [1, 2]);
}

#[test]
fn preexecutes_a_sequence_once_and_ignores_the_source_of_a_forgery() {
    let (mut pools, preexecutor) = (Pools::new(), &mut Preexecutor::new());
    let (genuine, forged) = (pools.create_batch(None, 1), pools.create_batch(None, 2));
    pools.add_batch(1, &forged, &genuine);
    pools.add_batch(2, &genuine, &genuine);
    assert_eq!(select_batch(&pools, preexecutor, 0), Some(forged.clone()));
    assert_eq!(select_batch(&pools, preexecutor, 0), None);
    for (elapsed_seconds, expected) in [(0, &genuine), (58, &genuine), (60, &forged)] {
        preexecutor.resolve_attempts(START, &[genuine.get_digest()], 1);
        assert_eq!(select_batch(&pools, preexecutor, elapsed_seconds).as_ref(), Some(expected));
    }
}

#[test]
fn forgeries_from_many_sources_share_one_preexecution_budget() {
    let (mut pools, preexecutor) = (Pools::new(), &mut Preexecutor::new());
    let (genuine, forged) = (pools.create_batch(None, 1), pools.create_batch(None, 1_000));
    (FIRST_VALIDATOR_BYTE..=u8::MAX).for_each(|byte| pools.add_batch(byte, &forged, &genuine));
    let mut forged_bytes = 0;
    while let Some(batch) = select_batch(&pools, preexecutor, 0) {
        forged_bytes += batch.count_bytes();
        preexecutor.resolve_attempts(START, &[genuine.get_digest()], 1);
    }
    assert!((1..=(64 << 10) + forged.count_bytes()).contains(&forged_bytes), "{forged_bytes}");
    pools.add_batch(1, &genuine, &genuine);
    pools.select_run();
    assert_eq!(select_batch(&pools, preexecutor, 0), Some(genuine));
}

#[test]
fn a_transaction_enters_the_pool_only_after_its_signature_check_and_is_listed_as_new_once() {
    let mut pools = Pools::new();
    let submission = create_submission(pools.sign_command(1, 0), None);
    let state = (&pools.ledger, &mut pools.verifier);
    let expected = Admission::Unverified(submission.transaction.compute_digest());
    assert_eq!(pools.transactions.add_transaction(START, state, &submission), Ok(expected));
    assert!(pools.transactions.is_empty());
    let commands = [(1, 0), (2, 0), (1, 1)];
    commands
        .into_iter()
        .rev()
        .for_each(|(account, nonce)| pools.add_command(account, nonce).unwrap());
    let expected = commands.map(|(account, nonce)| pools.sign_command(account, nonce));
    assert_eq!(
        pools.transactions.list_for_forwarding(START, &pools.ledger, ForwardingScope::New),
        expected
    );
    assert_eq!(
        pools.transactions.list_for_forwarding(START, &pools.ledger, ForwardingScope::New),
        []
    );
    assert_eq!(
        pools.transactions.list_for_forwarding(START, &pools.ledger, ForwardingScope::Repeated),
        expected
    );
}

#[test]
fn a_transaction_is_repeated_only_after_its_delay_and_only_by_its_first_validator() {
    let mut pools = Pools::new();
    pools.add_command(1, 0).unwrap();
    let [own, relayed] = [1, 2].map(|account| pools.sign_command(account, 0));
    let submission =
        Submission { forwarding: Forwarding::Once, ..create_submission(relayed.clone(), None) };
    pools.verifier.record_verified_transaction(relayed.compute_digest());
    for (elapsed_ms, is_relayed_again, scope, expected) in [
        (0, true, ForwardingScope::Overdue, vec![own.clone(), relayed.clone()]),
        (249, true, ForwardingScope::Overdue, vec![]),
        (999, false, ForwardingScope::Overdue, vec![]),
        (1_000, false, ForwardingScope::Overdue, vec![own.clone()]),
        (1_999, true, ForwardingScope::Overdue, vec![relayed.clone()]),
        (9_000, false, ForwardingScope::Repeated, vec![own.clone()]),
        (9_000, false, ForwardingScope::All, vec![own, relayed]),
    ] {
        let (now, pool) = (START.add_us(elapsed_ms * 1_000), &mut pools.transactions);
        if is_relayed_again {
            pool.add_transaction(now, (&pools.ledger, &mut pools.verifier), &submission).unwrap();
        }
        assert_eq!(
            pool.list_for_forwarding(now, &pools.ledger, scope),
            expected,
            "{elapsed_ms} ms"
        );
    }
}

#[test]
fn a_transaction_of_a_speculative_block_is_forwarded_again_only_after_its_reversion() {
    let mut pools = Pools::new();
    pools.add_command(1, 0).unwrap();
    let transactions = [pools.sign_command(1, 0)];
    let input = bexley_ledger::BlockInput {
        timestamp: pools.fixture.genesis.header.timestamp,
        transactions: &transactions,
        batch_runs: &[],
        batches: &[],
    };
    pools.ledger.execute_block(input, &mut pools.verifier).unwrap();
    assert_eq!(
        pools.transactions.list_for_forwarding(START, &pools.ledger, ForwardingScope::Repeated),
        []
    );
    pools.ledger.revert_block();
    assert_eq!(
        pools.transactions.list_for_forwarding(START, &pools.ledger, ForwardingScope::Repeated),
        transactions
    );
}
