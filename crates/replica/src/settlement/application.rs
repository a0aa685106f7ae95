//! Executes settlement blocks on the ledger: speculatively for a vote, and finally on commit.

use std::{collections::VecDeque, sync::Arc};

use bexley_crypto::{Committee, SharedCrypto};
use bexley_ledger::{BlockError, Ledger, LedgerRestorer, SignatureVerifier};
use bexley_types::{
    Block, BlockHeader, Digest, Epoch, GenesisHeader, MatcherSet, ReceiptBatch, ReceiptOutcome,
    SettlementBlock, Tier, Transaction,
    client_protocol::{EpochStart, EpochView},
};

use super::{batch_pool::BatchPool, executor::Executor, transaction_pool::TransactionPool};
use crate::{
    ChainMessage, ChainRecord, Event, JobPriority, Output, PeerMessage, Record, StartError,
    chain::{
        Application, Branch, CapturedState, ChainMetricNames, CommitSource, CompleteBlock, Verdict,
        start_execution,
    },
    context::Context,
};

/// The state from which an epoch starts its order log with empty books.
pub(crate) struct BookStart {
    pub anchor: BlockHeader,
    pub ledger: Ledger,
}

pub(crate) struct SettlementApplication {
    /// `None` while an execution job holds it.
    pub executor: Option<Box<Executor>>,
    pub batches: BatchPool,
    pub transactions: TransactionPool,
    pub validators: Arc<Committee>,
    /// Copies of finalized ledger state, which stay readable during an execution job.
    pub epochs: Vec<EpochView>,
    pub scheduled_set: Option<MatcherSet>,
    pub next_batch_sequence: u64,
    /// With `feeds_order_log`, the matcher drains these two.
    pub book_starts: VecDeque<BookStart>,
    pub committed_blocks: VecDeque<Arc<SettlementBlock>>,
    /// Set when `epochs` or `scheduled_set` changes. The owner clears it.
    pub has_epoch_change: bool,
    feeds_order_log: bool,
    /// The result of the last proposal's job, until the chain asks for it.
    verdict: Option<(Digest, Result<(), BlockError>)>,
    reported_pairing_count: u64,
}

pub(crate) enum ExecutionResult {
    Verified { digest: Digest, result: Result<(), BlockError> },
    Committed { block: Block, result: Result<u64, BlockError> },
}

/// A replay can commit more blocks than this; the matcher fetches the dropped ones if it needs them.
const MAX_UNDRAINED_BLOCK_COUNT: usize = 1_024;

impl SettlementApplication {
    pub fn new(
        context: &mut Context<'_>,
        header: &BlockHeader,
        ledger: Ledger,
        feeds_order_log: bool,
    ) -> Result<Self, StartError> {
        let environment = &context.environment;
        let validators =
            Committee::for_validators(environment.crypto.clone(), &environment.genesis)?;
        let mut application = Self {
            executor: None,
            validators: Arc::new(validators),
            batches: BatchPool::new(),
            transactions: TransactionPool::new(),
            epochs: Vec::new(),
            scheduled_set: None,
            next_batch_sequence: 0,
            book_starts: VecDeque::new(),
            committed_blocks: VecDeque::new(),
            has_epoch_change: true,
            feeds_order_log,
            verdict: None,
            reported_pairing_count: 0,
        };
        application.install_state(context, header, ledger);
        Ok(application)
    }

    /// Returns the newest epoch that has been active.
    pub fn get_last_epoch(&self) -> &EpochView {
        self.epochs.last().expect("epoch 0 starts at genesis")
    }

    /// Returns the scheduled set and the sets of the last few epochs, whose members may still
    /// hold unresolved batches.
    pub fn list_recent_sets(&self) -> impl Iterator<Item = &MatcherSet> {
        let recent_epochs = &self.epochs[self.epochs.len().saturating_sub(3)..];
        recent_epochs.iter().map(|epoch| &epoch.matcher_set).chain(&self.scheduled_set)
    }

    /// Takes what other components need from `ledger`, whose finalized state is that of `header`.
    fn observe_ledger(&mut self, context: &mut Context<'_>, ledger: &Ledger, header: &BlockHeader) {
        if let Err(error) = ledger.check_next_rules() {
            context.outputs.push(Output::Stop { reason: error.to_string() });
        }
        if self.epochs != ledger.get_epochs()
            || self.scheduled_set.as_ref() != ledger.get_scheduled_set()
        {
            self.epochs = ledger.get_epochs().to_vec();
            self.scheduled_set = ledger.get_scheduled_set().cloned();
            self.has_epoch_change = true;
        }
        self.next_batch_sequence = ledger.get_finalized_replay_position().next_batch_sequence;
        self.batches.discard_resolved(self.next_batch_sequence);
        let epoch = self.get_last_epoch();
        if let EpochStart::EmptyBooks { settlement_height, .. } = epoch.start
            && settlement_height == header.height
            && self.feeds_order_log
        {
            let anchor = BlockHeader::create_order_log_anchor(header, epoch.matcher_set.epoch);
            self.book_starts.push_back(BookStart { anchor, ledger: ledger.clone_finalized() });
        }
    }

    fn finish_commit(
        &mut self,
        context: &mut Context<'_>,
        executor: &Executor,
        block: &Block,
        fill_count: u64,
    ) {
        let header = block.get_header();
        self.observe_ledger(context, &executor.ledger, header);
        let is_state_final = !executor.has_speculative_transactions();
        self.transactions.resolve_transactions(context, block, &executor.ledger, is_state_final);
        let pairing_count = executor.verifier.get_pairing_count();
        let reported_count = std::mem::replace(&mut self.reported_pairing_count, pairing_count);
        context.increment_counter("pairing_checks_total", pairing_count - reported_count);
        context.increment_counter("fills_applied_total", fill_count);
        for range in header.as_settlement().iter().flat_map(|content| &content.receipt_failures) {
            let name = match range.outcome {
                ReceiptOutcome::Expired => "receipts_expired_total",
                _ => "receipts_rejected_total",
            };
            context.increment_counter(name, range.receipt_count.into());
        }
        let lag_us = context.wall_time.get_us_since(header.timestamp);
        context.record_duration("apply_lag_seconds", lag_us);
    }
}

impl Application for SettlementApplication {
    type Payload = ReceiptBatch;
    type State = Ledger;
    type Execution = (Box<Executor>, ExecutionResult);

    const TIER: Tier = Tier::Settlement;
    const METRIC_NAMES: ChainMetricNames = ChainMetricNames {
        blocks: "settlement_blocks_total",
        skipped_views: "settlement_views_skipped_total",
        retained_blocks: "settlement_retained_blocks",
    };
    const REFUSES_LAGGING_TIMESTAMP: bool = false;

    fn wrap_message(message: ChainMessage<ReceiptBatch>) -> PeerMessage {
        PeerMessage::Settlement(message)
    }

    fn wrap_record(record: ChainRecord<ReceiptBatch>) -> Record {
        Record::Settlement(record)
    }

    fn get_committee(&self, epoch: Epoch) -> Option<Arc<Committee>> {
        (epoch == self.validators.get_epoch()).then(|| self.validators.clone())
    }

    fn find_payload(&self, digest: &Digest) -> Option<ReceiptBatch> {
        self.batches.find_batch(digest).cloned()
    }

    fn is_executing(&self) -> bool {
        self.executor.is_none()
    }

    fn finish_execution(
        &mut self,
        context: &mut Context<'_>,
        (executor, result): Self::Execution,
    ) -> Result<(), String> {
        let outcome = match result {
            ExecutionResult::Verified { digest, result } => {
                self.verdict = Some((digest, result));
                Ok(())
            }
            ExecutionResult::Committed { block, result } => {
                result.map(|fill_count| self.finish_commit(context, &executor, &block, fill_count))
            }
        };
        self.executor = Some(executor);
        outcome.map_err(|error| error.to_string())
    }

    fn build_block(
        &mut self,
        context: &mut Context<'_>,
        branch: &Branch<ReceiptBatch>,
        header: BlockHeader,
        allows_empty: bool,
    ) -> Option<CompleteBlock<ReceiptBatch>> {
        let executor = self.executor.as_mut()?;
        executor.switch_to_branch(&branch.ancestors).ok()?;
        let transactions = self.transactions.select_transactions(&executor.ledger);
        self.batches.check_newest_certificate(context, &executor.ledger, &mut executor.verifier);
        let run = self.batches.select_run(context, &executor.ledger, &mut executor.verifier);
        if transactions.is_empty() && run.is_none() && !allows_empty {
            return None;
        }
        let batches = run.map(|(run, batches)| (vec![run], batches)).unwrap_or_default();
        let reject_transaction =
            |transaction: &Transaction, error| self.transactions.mark_invalid(transaction, error);
        (executor.build_block(
            branch.parent.get_header(),
            header,
            transactions,
            batches,
            reject_transaction,
        ))
        .inspect_err(|error| tracing::error!(%error, "cannot build a block"))
        .ok()
    }

    fn verify_block(
        &mut self,
        context: &mut Context<'_>,
        branch: &Branch<ReceiptBatch>,
        proposal: &CompleteBlock<ReceiptBatch>,
    ) -> Verdict {
        let digest = proposal.block.get_digest();
        if let Some((_, result)) = self.verdict.take().filter(|(verified, _)| *verified == digest) {
            return result
                .map_or_else(|error| Verdict::Invalid(error.to_string()), |()| Verdict::Valid);
        }
        if let Some(mut executor) = self.executor.take() {
            let blocks = [&branch.ancestors[..], std::slice::from_ref(proposal)].concat();
            start_execution::<Self>(context, JobPriority::Execution, move || {
                let result = executor.switch_to_branch(&blocks);
                (executor, ExecutionResult::Verified { digest, result })
            });
        }
        Verdict::Pending
    }

    fn commit_block(
        &mut self,
        context: &mut Context<'_>,
        finalized: &Arc<SettlementBlock>,
        source: CommitSource,
    ) -> Result<(), String> {
        if source == CommitSource::Network {
            context.outputs.push(Output::Publish(Event::SettlementFinalized(finalized.clone())));
        }
        if self.feeds_order_log {
            if self.committed_blocks.len() == MAX_UNDRAINED_BLOCK_COUNT {
                self.committed_blocks.pop_front();
            }
            self.committed_blocks.push_back(finalized.clone());
        }
        let mut executor = self.executor.take().expect("the chain waits for the execution job");
        if source == CommitSource::Replay {
            let result = executor.commit_block(finalized);
            let result = result.map(|_| {
                self.observe_ledger(context, &executor.ledger, finalized.block.get_header())
            });
            self.executor = Some(executor);
            return result.map_err(|error| error.to_string());
        }
        let (is_executed, finalized) = (executor.is_executed(&finalized.block), finalized.clone());
        let commit_block = move || {
            let result = executor.commit_block(&finalized);
            (executor, ExecutionResult::Committed { block: finalized.block.clone(), result })
        };
        if is_executed {
            return self.finish_execution(context, commit_block());
        }
        // A matcher's execution thread belongs to the order log, whose acks must not wait for this.
        let priority =
            if self.feeds_order_log { JobPriority::Critical } else { JobPriority::Execution };
        start_execution::<Self>(context, priority, commit_block);
        Ok(())
    }

    fn capture_snapshot(&self) -> CapturedState {
        let executor = self.executor.as_ref().expect("the chain waits for the execution job");
        let chunks = Box::new(executor.ledger.clone().into_chunks());
        CapturedState { chunks, estimated_bytes: executor.ledger.estimate_snapshot_bytes() }
    }

    /// Only a validator has a memory limit, and a matcher must see each start of a book generation.
    fn discard_state(&mut self) -> bool {
        let executor = self.executor.as_mut().filter(|_| !self.feeds_order_log);
        executor.map(|executor| executor.ledger.discard_accounts()).is_some()
    }

    fn restore_state(
        genesis: Arc<GenesisHeader>,
        crypto: SharedCrypto,
        chunks: &mut dyn Iterator<Item = Option<Vec<u8>>>,
    ) -> Option<Ledger> {
        let mut restorer = LedgerRestorer::new(genesis, crypto);
        for chunk in chunks {
            let result = restorer.add_chunk(&chunk?);
            result.inspect_err(|error| tracing::warn!(%error, "cannot restore a ledger")).ok()?;
        }
        restorer.finish().ok()
    }

    fn install_state(&mut self, context: &mut Context<'_>, header: &BlockHeader, ledger: Ledger) {
        self.observe_ledger(context, &ledger, header);
        let environment = &context.environment;
        let verifier = SignatureVerifier::new(environment.crypto.clone(), environment.chain_id);
        self.executor = Some(Box::new(Executor::new(ledger, verifier)));
        self.reported_pairing_count = 0;
    }
}
