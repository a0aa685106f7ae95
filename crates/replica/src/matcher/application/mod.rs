//! Builds, verifies and executes order log blocks.

mod proposals;

use std::{collections::BTreeMap, sync::Arc};

use bexley_crypto::{Committee, SharedCrypto};
use bexley_matching::{AdmissionRule, BookEvent, EngineRestorer, LogBlockResult, MatchingEngine};
use bexley_types::{
    Block, BlockHeader, BlockHeight, BookGeneration, Digest, Epoch, GenesisHeader, LogPayload,
    MonotonicTime, OrderLogBlock, ReceiptBatch, SettlementBlock, Tier, Timestamp,
    client_protocol::LogPosition,
};

use super::{ingress::Ingress, request_pool::RequestPool};
use crate::{
    ChainMessage, ChainRecord, Event, JobPriority, Output, PeerMessage, Record,
    chain::{
        Application, Branch, CapturedState, ChainMetricNames, CommitSource, CompleteBlock,
        PayloadCheck, Verdict, start_execution,
    },
    context::Context,
};

/// The limit on settlement blocks that are held ahead of the log.
const MAX_QUEUED_SETTLEMENT_BLOCKS: u64 = 512;

pub(super) struct OrderLogApplication {
    /// `None` while an execution job holds it.
    pub engine: Option<Box<MatchingEngine>>,
    pub summary: EngineSummary,
    pub requests: RequestPool,
    pub ingress: Ingress,
    /// Every epoch that has been active, by the settlement chain.
    pub committees: BTreeMap<Epoch, Arc<Committee>>,
    /// `None` while the settlement chain is behind, or no epoch is active.
    pub active_epoch: Option<ActiveEpoch>,
    /// Whether a quorum of the scheduled set has reported to this node that it has caught up.
    pub may_end_epoch: bool,
    /// The matcher drains these: batches to certify, and blocks that only a proposal has shown.
    pub closed_batches: Vec<ReceiptBatch>,
    pub unverified_settlement: Vec<Arc<SettlementBlock>>,
    /// Set when the engine's unresolved batches must be reloaded.
    pub has_new_engine: bool,
    validators: Arc<Committee>,
    /// Verified final settlement blocks above the engine's, with their arrival times.
    settlement_blocks: BTreeMap<BlockHeight, (Arc<SettlementBlock>, MonotonicTime)>,
    last_unverified_digest: Digest,
}

/// The epoch that the ledger authorizes. The keys of any other epoch may be compromised.
pub(super) struct ActiveEpoch {
    pub epoch: Epoch,
    pub book_generation: BookGeneration,
    /// The previous epoch's last block, by its seal.
    pub sealed_digest: Option<Digest>,
}

/// The engine's state after its last block, which stays readable during an execution job.
pub(super) struct EngineSummary {
    pub position: LogPosition,
    pub unresolved_receipt_count: u64,
    pub admission_rule: AdmissionRule,
    next_due_time: Option<Timestamp>,
}

impl EngineSummary {
    fn new(engine: &MatchingEngine) -> Self {
        Self {
            position: engine.get_position(),
            unresolved_receipt_count: engine.get_unresolved_receipt_count(),
            admission_rule: engine.get_admission_rule(),
            next_due_time: engine.get_next_due_time(),
        }
    }
}

pub(super) struct BlockExecution {
    engine: Box<MatchingEngine>,
    finalized: Arc<OrderLogBlock>,
    step: ExecutionStep,
}

/// A block with a settlement payload takes two jobs, and its acks leave between them.
enum ExecutionStep {
    Requests {
        result: LogBlockResult,
        started_at: MonotonicTime,
    },
    /// Holds the events of both steps.
    Settlement(Result<Vec<BookEvent>, bexley_ledger::BlockError>),
}

impl OrderLogApplication {
    pub fn new(
        context: &Context<'_>,
        mut engine: MatchingEngine,
        validators: Arc<Committee>,
    ) -> Self {
        engine.set_event_recording(context.environment.config.publishes_book_events);
        Self {
            summary: EngineSummary::new(&engine),
            engine: Some(Box::new(engine)),
            requests: RequestPool::new(),
            ingress: Ingress::new(),
            committees: BTreeMap::new(),
            active_epoch: None,
            may_end_epoch: false,
            closed_batches: Vec::new(),
            unverified_settlement: Vec::new(),
            has_new_engine: true,
            validators,
            settlement_blocks: BTreeMap::new(),
            last_unverified_digest: Digest::ZERO,
        }
    }

    /// Returns whether a later epoch has started. The keys of `epoch` may then sign anything.
    pub fn is_retired(&self, epoch: Epoch) -> bool {
        self.committees.last_key_value().is_some_and(|(newest, _)| *newest > epoch)
    }

    /// `block` is verified as final.
    pub fn add_settlement_block(&mut self, now: MonotonicTime, block: Arc<SettlementBlock>) {
        let height = block.block.get_header().height;
        let distance = height.0.saturating_sub(self.summary.position.settlement_height.0);
        if (1..=MAX_QUEUED_SETTLEMENT_BLOCKS).contains(&distance) {
            self.settlement_blocks.entry(height).or_insert((block, now));
        }
    }

    /// Returns the first settlement height that the log needs soon and that is not held.
    pub fn find_missing_settlement_height(&self) -> Option<BlockHeight> {
        let first_height = self.summary.position.settlement_height.0 + 1;
        (first_height..first_height + MAX_QUEUED_SETTLEMENT_BLOCKS / 2)
            .map(BlockHeight)
            .find(|height| !self.settlement_blocks.contains_key(height))
    }

    fn accept_engine(&mut self, engine: Box<MatchingEngine>) {
        self.summary = EngineSummary::new(&engine);
        self.engine = Some(engine);
        let next_height = self.summary.position.settlement_height.next();
        self.settlement_blocks = self.settlement_blocks.split_off(&next_height);
    }

    /// Returns the block's events so far.
    fn deliver_results(
        &mut self,
        context: &mut Context<'_>,
        header: &BlockHeader,
        result: LogBlockResult,
        started_at: MonotonicTime,
    ) -> Vec<BookEvent> {
        for (digest, results) in header.payload_digests.iter().zip(result.results) {
            self.ingress.complete_batch(context, digest, results);
        }
        self.closed_batches.extend(result.closed_batches);
        context.record_duration("stage_match_seconds", context.now.get_us_since(started_at));
        result.events
    }
}

impl Application for OrderLogApplication {
    type Payload = LogPayload;
    type State = MatchingEngine;
    type Execution = BlockExecution;

    const TIER: Tier = Tier::OrderLog;
    const METRIC_NAMES: ChainMetricNames = ChainMetricNames {
        blocks: "order_log_blocks_total",
        skipped_views: "order_log_views_skipped_total",
        retained_blocks: "order_log_retained_blocks",
    };
    const REFUSES_LAGGING_TIMESTAMP: bool = true;

    fn wrap_message(message: ChainMessage<LogPayload>) -> PeerMessage {
        PeerMessage::OrderLog(message)
    }

    fn wrap_record(record: ChainRecord<LogPayload>) -> Record {
        Record::OrderLog(record)
    }

    fn get_committee(&self, epoch: Epoch) -> Option<Arc<Committee>> {
        self.committees.get(&epoch).cloned()
    }

    fn find_payload(&self, digest: &Digest) -> Option<LogPayload> {
        self.requests.find_batch(digest).cloned().map(LogPayload::Requests).or_else(|| {
            let mut blocks = self.settlement_blocks.values().map(|(block, _)| block);
            blocks
                .find(|block| block.block.get_digest() == *digest)
                .cloned()
                .map(LogPayload::Settlement)
        })
    }

    fn create_payload_check(&self) -> PayloadCheck<LogPayload> {
        let validators = self.validators.clone();
        Box::new(move |payload| match payload {
            LogPayload::Settlement(embedded) => {
                validators.verify_finality(embedded.block.get_header(), &embedded.proof).is_ok()
            }
            LogPayload::Requests(_) => true,
        })
    }

    /// A voter has its own copy of each settlement block, so only a lagging node needs a pairing.
    fn authenticate_payload(&self, payload: &mut LogPayload) -> bool {
        let LogPayload::Settlement(embedded) = payload else { return true };
        let header = embedded.block.get_header();
        match self.settlement_blocks.get(&header.height) {
            Some((own, _)) if own.block.get_digest() == embedded.block.get_digest() => {
                *embedded = own.clone();
                true
            }
            _ => self.create_payload_check()(payload),
        }
    }

    fn build_block(
        &mut self,
        context: &mut Context<'_>,
        branch: &Branch<LogPayload>,
        header: BlockHeader,
        allows_empty: bool,
    ) -> Option<CompleteBlock<LogPayload>> {
        self.build_proposal(context, branch, header, allows_empty)
    }

    fn verify_block(
        &mut self,
        context: &mut Context<'_>,
        branch: &Branch<LogPayload>,
        proposal: &CompleteBlock<LogPayload>,
    ) -> Verdict {
        self.verify_proposal(context, branch, proposal)
    }

    fn commit_block(
        &mut self,
        context: &mut Context<'_>,
        finalized: &Arc<OrderLogBlock>,
        source: CommitSource,
    ) -> Result<(), String> {
        self.requests.record_commit(context.now, &finalized.block.get_header().payload_digests);
        let mut engine = self.engine.take().expect("the chain waits for the execution job");
        if source == CommitSource::Replay {
            let result = engine.execute_block(&finalized.block, &finalized.payloads);
            self.accept_engine(engine);
            self.has_new_engine = true;
            return result.map(drop).map_err(|error| error.to_string());
        }
        let (finalized, started_at) = (finalized.clone(), context.now);
        start_execution::<Self>(context, JobPriority::Execution, move || {
            let result = engine.execute_block_requests(&finalized.block, &finalized.payloads);
            BlockExecution {
                engine,
                finalized,
                step: ExecutionStep::Requests { result, started_at },
            }
        });
        Ok(())
    }

    fn is_trusted_tip(&self, tip: &Block) -> bool {
        let (header, Some(active)) = (tip.get_header(), &self.active_epoch) else { return false };
        let book_generation = BookGeneration::from_log_height(header.height);
        (header.epoch, book_generation) == (active.epoch, active.book_generation)
            || active.sealed_digest == Some(tip.get_digest())
    }

    fn is_executing(&self) -> bool {
        self.engine.is_none()
    }

    fn finish_execution(
        &mut self,
        context: &mut Context<'_>,
        execution: BlockExecution,
    ) -> Result<(), String> {
        let BlockExecution { mut engine, finalized, step } = execution;
        let header = finalized.block.get_header();
        let events = match step {
            ExecutionStep::Requests { result, started_at } => {
                let mut events = self.deliver_results(context, header, result, started_at);
                if finalized.payloads.iter().any(LogPayload::is_settlement) {
                    start_execution::<Self>(context, JobPriority::Execution, move || {
                        let result = engine.apply_block_settlement(&finalized.payloads);
                        let step = ExecutionStep::Settlement(result.map(|later_events| {
                            events.extend(later_events);
                            events
                        }));
                        BlockExecution { engine, finalized, step }
                    });
                    return Ok(());
                }
                Ok(events)
            }
            ExecutionStep::Settlement(events) => events,
        };
        self.accept_engine(engine);
        let book_events = events.map_err(|error| error.to_string())?.into();
        let (height, position) = (header.height, self.summary.position);
        let event = Event::OrderLogExecuted { height, position, book_events };
        if !self.is_retired(header.epoch) {
            context.outputs.push(Output::Publish(event));
        }
        Ok(())
    }

    fn capture_snapshot(&self) -> CapturedState {
        let engine = self.engine.as_ref().expect("the chain waits for the execution job");
        CapturedState {
            chunks: engine.capture_snapshot(),
            estimated_bytes: engine.estimate_snapshot_bytes(),
        }
    }

    fn restore_state(
        genesis: Arc<GenesisHeader>,
        crypto: SharedCrypto,
        chunks: &mut dyn Iterator<Item = Option<Vec<u8>>>,
    ) -> Option<MatchingEngine> {
        let mut restorer = EngineRestorer::new(genesis, crypto);
        for chunk in chunks {
            restorer.add_chunk(&chunk?).ok()?;
        }
        restorer.finish().ok()
    }

    fn install_state(
        &mut self,
        context: &mut Context<'_>,
        _header: &BlockHeader,
        mut engine: MatchingEngine,
    ) {
        engine.set_event_recording(context.environment.config.publishes_book_events);
        self.accept_engine(Box::new(engine));
        self.ingress.refuse_all(context, bexley_types::RequestError::Syncing);
        self.closed_batches.clear();
        self.has_new_engine = true;
    }
}
