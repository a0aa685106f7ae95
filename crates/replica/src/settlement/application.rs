//! Executes settlement blocks on the ledger: speculatively for a vote, and finally on commit.

use std::{collections::VecDeque, sync::Arc};

use bexley_crypto::{Committee, SharedCrypto};
use bexley_ledger::{
    BlockError, BlockInput, BlockResult, Ledger, LedgerRestorer, SignatureVerifier,
};
use bexley_types::{
    BatchRun, Block, BlockContent, BlockHeader, Digest, Epoch, ExecutedTransaction, GenesisHeader,
    MatcherSet, ReceiptBatch, ReceiptOutcome, SettlementBlock, Tier, Transaction,
    client_protocol::{EpochStart, EpochView},
};

use super::{batch_pool::BatchPool, transaction_pool::TransactionPool};
use crate::{
    ChainMessage, ChainRecord, Event, Output, PeerMessage, Record, StartError,
    chain::{
        Application, Branch, ChainMetricNames, CommitSource, CompleteBlock, SnapshotChunks,
        Verdict, apply_checkpoint_suspension,
    },
    context::{Context, Environment},
};

/// The state from which an epoch starts its order log with empty books.
pub(crate) struct BookStart {
    pub anchor: BlockHeader,
    pub ledger: Ledger,
}

pub(crate) struct SettlementApplication {
    pub ledger: Ledger,
    pub verifier: SignatureVerifier,
    pub batches: BatchPool,
    pub transactions: TransactionPool,
    pub validators: Arc<Committee>,
    /// With `feeds_order_log`, the matcher drains these two.
    pub book_starts: VecDeque<BookStart>,
    pub committed_blocks: VecDeque<Arc<SettlementBlock>>,
    /// Set when the matcher sets may have changed. The owner clears it.
    pub has_epoch_change: bool,
    feeds_order_log: bool,
    /// The ledger's speculative blocks, oldest first, with their fill counts.
    speculative: VecDeque<(Block, u64)>,
    reported_pairing_count: u64,
}

/// A replay can commit more blocks than this; the matcher fetches the dropped ones if it needs them.
const MAX_UNDRAINED_BLOCK_COUNT: usize = 1_024;

impl SettlementApplication {
    pub fn new(
        environment: &Environment,
        header: &BlockHeader,
        ledger: Ledger,
        feeds_order_log: bool,
    ) -> Result<Self, StartError> {
        let crypto = environment.crypto.clone();
        let mut application = Self {
            ledger,
            validators: Arc::new(Committee::for_validators(crypto.clone(), &environment.genesis)?),
            verifier: SignatureVerifier::new(crypto, environment.chain_id),
            batches: BatchPool::new(),
            transactions: TransactionPool::new(),
            book_starts: VecDeque::new(),
            committed_blocks: VecDeque::new(),
            has_epoch_change: true,
            feeds_order_log,
            speculative: VecDeque::new(),
            reported_pairing_count: 0,
        };
        application.capture_book_start(header);
        Ok(application)
    }

    /// Returns the newest epoch that has been active.
    pub fn get_last_epoch(&self) -> &EpochView {
        self.ledger.get_epochs().last().expect("epoch 0 starts at genesis")
    }

    /// Returns the scheduled set and the sets of the last few epochs, whose members may still
    /// hold unresolved batches.
    pub fn list_recent_sets(&self) -> impl Iterator<Item = &MatcherSet> {
        let epochs = self.ledger.get_epochs();
        let recent_epochs = &epochs[epochs.len().saturating_sub(3)..];
        recent_epochs.iter().map(|epoch| &epoch.matcher_set).chain(self.ledger.get_scheduled_set())
    }

    fn capture_book_start(&mut self, header: &BlockHeader) {
        let epoch = self.get_last_epoch();
        if let EpochStart::EmptyBooks { settlement_height, .. } = epoch.start
            && settlement_height == header.height
            && self.feeds_order_log
        {
            let anchor = BlockHeader::create_order_log_anchor(header, epoch.matcher_set.epoch);
            self.book_starts.push_back(BookStart { anchor, ledger: self.ledger.clone_finalized() });
        }
    }

    fn revert_to_depth(&mut self, depth: usize) {
        while self.speculative.len() > depth {
            self.speculative.pop_back();
            self.ledger.revert_block();
        }
    }

    /// Makes `branch` the ledger's speculative blocks.
    fn switch_to_branch(&mut self, branch: &Branch<ReceiptBatch>) -> Result<(), BlockError> {
        let shared_depth = (self.speculative.iter().zip(&branch.ancestors))
            .take_while(|((executed, _), ancestor)| {
                executed.get_digest() == ancestor.block.get_digest()
            })
            .count();
        self.revert_to_depth(shared_depth);
        branch.ancestors[shared_depth..].iter().try_for_each(|block| self.execute_proposal(block))
    }

    fn execute_proposal(
        &mut self,
        proposal: &CompleteBlock<ReceiptBatch>,
    ) -> Result<(), BlockError> {
        let (header, executed) = (proposal.block.get_header(), proposal.block.get_transactions());
        let mismatch = BlockError::ResultMismatch { height: header.height };
        let content = header.as_settlement().ok_or(mismatch.clone())?;
        let transactions: Vec<_> = executed.iter().map(|entry| entry.transaction.clone()).collect();
        let input = BlockInput {
            timestamp: header.timestamp,
            transactions: &transactions,
            batch_runs: &content.batch_runs,
            batches: &proposal.payloads,
        };
        let result = self.ledger.execute_block(input, &mut self.verifier)?;
        if result.content != *content
            || !result.outcomes.iter().eq(executed.iter().map(|e| &e.outcome))
        {
            self.ledger.revert_block();
            return Err(mismatch);
        }
        self.speculative.push_back((proposal.block.clone(), result.fill_count));
        Ok(())
    }

    /// Executes as much of the selection as forms a valid block.
    fn execute_selection(
        &mut self,
        header: &BlockHeader,
        transactions: &mut Vec<Transaction>,
        run: &mut Option<(BatchRun, Vec<ReceiptBatch>)>,
    ) -> Option<BlockResult> {
        loop {
            let (batch_runs, batches) = match &*run {
                Some((run, batches)) => (std::slice::from_ref(run), batches.as_slice()),
                None => (&[][..], &[][..]),
            };
            let input =
                BlockInput { timestamp: header.timestamp, transactions, batch_runs, batches };
            match self.ledger.execute_block(input, &mut self.verifier) {
                Ok(result) => return Some(result),
                Err(BlockError::InvalidTransaction { index, error }) => {
                    self.transactions.mark_invalid(&transactions.remove(index), error);
                }
                // A seal or a closure in this block excludes the batches.
                Err(_) if run.is_some() => *run = None,
                Err(error) => {
                    tracing::error!(%error, "cannot build a block");
                    return None;
                }
            }
        }
    }

    fn record_block_metrics(
        &mut self,
        context: &mut Context<'_>,
        header: &BlockHeader,
        fill_count: u64,
    ) {
        let pairing_count = self.verifier.get_pairing_count();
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

    fn build_block(
        &mut self,
        context: &mut Context<'_>,
        branch: &Branch<ReceiptBatch>,
        mut header: BlockHeader,
        allows_empty: bool,
    ) -> Option<CompleteBlock<ReceiptBatch>> {
        self.switch_to_branch(branch).ok()?;
        let mut transactions = self.transactions.select_transactions(&self.ledger);
        let mut run = self.batches.select_run(context, &self.ledger, &mut self.verifier);
        if transactions.is_empty() && run.is_none() && !allows_empty {
            return None;
        }
        let result = self.execute_selection(&header, &mut transactions, &mut run)?;
        let payloads = run.map(|(_, batches)| batches).unwrap_or_default();
        header.payload_digests = payloads.iter().map(bexley_types::Payload::get_digest).collect();
        header.content = BlockContent::Settlement(result.content);
        header.checkpoints =
            apply_checkpoint_suspension(branch.parent.get_header(), &header, header.checkpoints);
        let executed = (transactions.into_iter().zip(result.outcomes))
            .map(|(transaction, outcome)| ExecutedTransaction { transaction, outcome });
        let block = Block::new(header, executed.collect());
        self.speculative.push_back((block.clone(), result.fill_count));
        Some(CompleteBlock { block, payloads })
    }

    fn verify_block(
        &mut self,
        _context: &mut Context<'_>,
        branch: &Branch<ReceiptBatch>,
        proposal: &CompleteBlock<ReceiptBatch>,
    ) -> Verdict {
        match self.switch_to_branch(branch).and_then(|()| self.execute_proposal(proposal)) {
            Ok(()) => Verdict::Valid,
            Err(error) => Verdict::Invalid(error.to_string()),
        }
    }

    fn commit_block(
        &mut self,
        context: &mut Context<'_>,
        finalized: &Arc<SettlementBlock>,
        source: CommitSource,
    ) -> Result<(), String> {
        let (block, header) = (&finalized.block, finalized.block.get_header());
        let executed =
            self.speculative.pop_front_if(|(first, _)| first.get_digest() == block.get_digest());
        let fill_count = if let Some((_, fill_count)) = executed {
            self.ledger.finalize_block();
            fill_count
        } else {
            self.revert_to_depth(0);
            self.ledger.apply_finalized_block(finalized).map_err(|error| error.to_string())?
        };
        if source == CommitSource::Network {
            context.outputs.push(Output::Publish(Event::SettlementFinalized(finalized.clone())));
            self.record_block_metrics(context, header, fill_count);
        }
        let last_epoch = self.get_last_epoch();
        self.has_epoch_change |= !block.get_transactions().is_empty()
            || matches!(last_epoch.start, EpochStart::EmptyBooks { settlement_height, .. } if settlement_height == header.height);
        self.capture_book_start(header);
        self.batches.discard_resolved(&self.ledger);
        let is_state_final = self.speculative.iter().all(|(b, _)| b.get_transactions().is_empty());
        self.transactions.resolve_transactions(context, block, &self.ledger, is_state_final);
        if self.feeds_order_log {
            if self.committed_blocks.len() == MAX_UNDRAINED_BLOCK_COUNT {
                self.committed_blocks.pop_front();
            }
            self.committed_blocks.push_back(finalized.clone());
        }
        Ok(())
    }

    fn capture_snapshot(&self) -> SnapshotChunks {
        Box::new(self.ledger.clone_finalized().into_chunks())
    }

    fn restore_state(
        genesis: Arc<GenesisHeader>,
        crypto: SharedCrypto,
        chunks: &mut dyn Iterator<Item = Option<Vec<u8>>>,
    ) -> Option<Ledger> {
        let mut restorer = LedgerRestorer::new(genesis, crypto);
        for chunk in chunks {
            restorer.add_chunk(&chunk?).ok()?;
        }
        restorer.finish().ok()
    }

    fn install_state(&mut self, _context: &mut Context<'_>, header: &BlockHeader, ledger: Ledger) {
        self.ledger = ledger;
        self.speculative.clear();
        self.has_epoch_change = true;
        self.capture_book_start(header);
    }
}
