//! Builds, verifies and executes order log blocks.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bexley_crypto::{Committee, SharedCrypto};
use bexley_matching::{AdmissionRule, BookEvent, EngineRestorer, LogBlockResult, MatchingEngine};
use bexley_types::{
    Block, BlockContent, BlockHeader, BlockHeight, BookGeneration, Digest, Epoch, GenesisHeader,
    LogPayload, MAX_PAYLOADS_PER_BLOCK, MonotonicTime, OrderLogBlock, OrderLogContent, Payload,
    ReceiptBatch, SettlementBlock, Tier, Timestamp, client_protocol::LogPosition,
};

use super::{
    ingress::Ingress,
    request_pool::{CheckState, RequestPool},
};
use crate::{
    ChainMessage, ChainRecord, Event, JobPriority, Output, PeerMessage, Record,
    chain::{
        Application, Branch, CapturedState, ChainMetricNames, CommitSource, CompleteBlock,
        PayloadCheck, Verdict, start_execution,
    },
    context::Context,
};

/// A block's payloads, apart from the last one, stay below this size.
const MAX_LOG_BLOCK_BYTES: usize = 2 << 20;
const _: () = assert!(MAX_LOG_BLOCK_BYTES <= crate::list_limits::MAX_LEADING_PAYLOAD_BYTES);
/// With the limit above, this keeps a block's frame under `PeerLimits::max_frame_bytes`.
const MAX_SETTLEMENT_BLOCKS_PER_BLOCK: usize = 32;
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
    /// Set when the engine's unresolved batches must be taken anew.
    pub has_new_engine: bool,
    validators: Arc<Committee>,
    /// Verified final settlement blocks above the engine's, with their arrival times.
    settlement_blocks: BTreeMap<BlockHeight, (Arc<SettlementBlock>, MonotonicTime)>,
    last_unverified_digest: Digest,
}

/// What the ledger vouches for. The keys of any other epoch may be compromised.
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

fn get_content(header: &BlockHeader) -> OrderLogContent {
    *header.as_order_log().expect("the order log holds order log blocks")
}

fn is_after_end(parent: &BlockHeader, header: &BlockHeader) -> bool {
    parent.ends_epoch() && parent.epoch == header.epoch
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

    fn select_payloads(
        &self,
        context: &mut Context<'_>,
        branch: &Branch<LogPayload>,
    ) -> Vec<LogPayload> {
        // The other matchers need a moment to verify a settlement block that just arrived.
        let settling_us = context.environment.config.order_log.min_block_interval_us;
        let first_height = get_content(branch.parent.get_header()).settlement_height.0 + 1;
        let settlement =
            (first_height..).take(MAX_SETTLEMENT_BLOCKS_PER_BLOCK).map_while(|height| {
                let (block, received_at) = self.settlement_blocks.get(&BlockHeight(height))?;
                context
                    .is_due(received_at.add_us(settling_us))
                    .then(|| LogPayload::Settlement(block.clone()))
            });
        let included: BTreeSet<_> = (branch.ancestors.iter())
            .flat_map(|ancestor| ancestor.block.get_header().payload_digests.iter().copied())
            .collect();
        let requests = self.requests.iter_proposable(included).cloned().map(LogPayload::Requests);
        let mut byte_count = 0;
        (settlement.chain(requests).take(MAX_PAYLOADS_PER_BLOCK))
            .take_while(|payload| {
                let does_fit = byte_count < MAX_LOG_BLOCK_BYTES;
                byte_count += payload.count_bytes();
                does_fit
            })
            .collect()
    }

    fn verify_settlement_payloads(
        &mut self,
        context: &Context<'_>,
        parent_height: BlockHeight,
        blocks: &[&Arc<SettlementBlock>],
    ) -> Verdict {
        let tolerance_us = context.environment.config.clock_tolerance_us;
        let first_held = self.settlement_blocks.get(&parent_height.next());
        if blocks.is_empty()
            && first_held.is_some_and(|(_, at)| context.now > at.add_us(tolerance_us))
        {
            return Verdict::Invalid("settlement_height lags this node's".into());
        }
        for (block, height) in blocks.iter().zip(parent_height.0 + 1..) {
            let digest = block.block.get_digest();
            match self.settlement_blocks.get(&BlockHeight(height)) {
                Some((own, _)) if own.block.get_digest() == digest => {}
                Some(_) => {
                    return Verdict::Invalid(format!(
                        "settlement block {height} is not the final one"
                    ));
                }
                None => {
                    if std::mem::replace(&mut self.last_unverified_digest, digest) != digest {
                        self.unverified_settlement.push(Arc::clone(block));
                    }
                    return Verdict::Pending;
                }
            }
        }
        Verdict::Valid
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

    /// A voter has its own copy of each settlement block, so only a lagging node pays a pairing.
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
        mut header: BlockHeader,
        allows_empty: bool,
    ) -> Option<CompleteBlock<LogPayload>> {
        let parent = branch.parent.get_header();
        let is_after_end = is_after_end(parent, &header);
        let payloads =
            if is_after_end { Vec::new() } else { self.select_payloads(context, branch) };
        let due_in_us = self
            .summary
            .next_due_time
            .filter(|_| self.engine.is_some())
            .map(|due| due.get_us_since(header.timestamp));
        let is_engine_due =
            due_in_us.is_some_and(|due_in_us| context.is_due(context.now.add_us(due_in_us)));
        // A new epoch's first block makes its members ready for clients.
        let is_needed = is_engine_due || parent.view.0 == 0 || parent.epoch != header.epoch;
        if payloads.is_empty()
            && !allows_empty
            && !is_needed
            && (!self.may_end_epoch || is_after_end)
        {
            return None;
        }
        let settlement_count = payloads.iter().filter(|payload| payload.is_settlement()).count();
        header.payload_digests = payloads.iter().map(Payload::get_digest).collect();
        header.content = BlockContent::OrderLog(OrderLogContent {
            settlement_height: BlockHeight(
                get_content(parent).settlement_height.0 + settlement_count as u64,
            ),
            ends_epoch: is_after_end || self.may_end_epoch,
        });
        Some(CompleteBlock { block: Block::new(header, Vec::new()), payloads })
    }

    fn verify_block(
        &mut self,
        context: &mut Context<'_>,
        branch: &Branch<LogPayload>,
        proposal: &CompleteBlock<LogPayload>,
    ) -> Verdict {
        let (parent, header) = (branch.parent.get_header(), proposal.block.get_header());
        let (parent_height, content) = (get_content(parent).settlement_height, get_content(header));
        let settlement_blocks: Vec<_> = (proposal.payloads.iter())
            .map_while(|payload| match payload {
                LogPayload::Settlement(block) => Some(block),
                LogPayload::Requests(_) => None,
            })
            .collect();
        let leading_bytes: usize =
            proposal.payloads.iter().rev().skip(1).map(Payload::count_bytes).sum();
        if !proposal.block.get_transactions().is_empty()
            || leading_bytes >= MAX_LOG_BLOCK_BYTES
            || settlement_blocks.len() > MAX_SETTLEMENT_BLOCKS_PER_BLOCK
            || content.settlement_height.0 != parent_height.0 + settlement_blocks.len() as u64
        {
            return Verdict::Invalid("size, transactions or settlement_height is wrong".into());
        }
        if is_after_end(parent, header) {
            return match content.ends_epoch && proposal.payloads.is_empty() {
                true => Verdict::Valid,
                false => Verdict::Invalid("a block after the epoch's end is not empty".into()),
            };
        }
        let mut is_pending = content.ends_epoch && !self.may_end_epoch;
        for payload in &proposal.payloads[settlement_blocks.len()..] {
            let LogPayload::Requests(batch) = payload else {
                return Verdict::Invalid("a settlement block follows a request batch".into());
            };
            match self.requests.require_check(context.now, batch) {
                CheckState::Invalid => return Verdict::Invalid("a request is invalid".into()),
                state => is_pending |= state != CheckState::Valid,
            }
        }
        match self.verify_settlement_payloads(context, parent_height, &settlement_blocks) {
            Verdict::Valid if is_pending => Verdict::Pending,
            verdict => verdict,
        }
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
