//! Builds, verifies and executes order log blocks.

mod proposals;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use bexley_crypto::{Committee, SharedCrypto, ValidatorHistory};
use bexley_matching::{BookEvent, EngineRestorer, MatchingEngine, PayloadResults, PayloadUsage};
use bexley_types::{
    Block, BlockHeader, BlockHeight, BookGeneration, Digest, Epoch, GenesisHeader, LogPayload,
    MonotonicTime, OrderLogBlock, ReceiptBatch, RulesVersion, SettlementBlock, Tier, Timestamp,
    View,
};

use super::{
    admission::Inspection,
    freshness::LedgerFreshness,
    machine::{EngineCommand, EngineMachine, EngineOutcome, EngineView, UnresolvedBatches},
    request_pool::RequestPool,
};
use crate::{
    ChainMessage, ChainRecord, Event, JobPriority, Output, PeerMessage, Record,
    chain::{
        Application, Branch, Build, ChainCompletion, ChainMetricNames, CommitSource, CompleteBlock,
        PayloadCheck, Verdict,
    },
    completion::Completion,
    context::Context,
    executor::{Command, Executor},
};

/// The limit on settlement blocks that are held ahead of the log.
const MAX_QUEUED_SETTLEMENT_BLOCKS: u64 = 512;

/// What the matcher acts on, in this order.
pub(super) enum OrderLogEvent {
    /// What each payload of this block cost its accounts. It precedes the results.
    UsageReported(Block, Vec<PayloadUsage>),
    /// The final results of the request batch `digest`.
    RequestsExecuted {
        digest: Digest,
        results: PayloadResults,
    },
    BatchClosed(ReceiptBatch),
    /// An installation or a replay has replaced the engine's receipt batches.
    BatchesReplaced(UnresolvedBatches),
    /// A snapshot or empty books replaced the engine, so pending requests get no results.
    EngineReplaced,
    /// With the IDs that `start_inspections` returned.
    RequestsInspected(Vec<(u64, Inspection)>),
    /// A proposal embeds this block, which this node has not verified.
    SettlementBlockProposed(Arc<SettlementBlock>),
}

/// Which nodes lack the disk space for new orders.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum DiskShortage {
    /// Every matcher refuses orders.
    Validators,
    /// The other matchers may still take them.
    ThisMatcher,
}

pub(crate) struct OrderLogApplication {
    executor: Executor<EngineMachine>,
    requests: RequestPool,
    events: VecDeque<OrderLogEvent>,
    /// Every epoch that has been active, by the settlement chain.
    committees: BTreeMap<Epoch, Arc<Committee>>,
    /// `None` while the settlement chain is behind, or no epoch is active.
    active_epoch: Option<ActiveEpoch>,
    /// Whether a quorum of the scheduled set has reported to this node that it has caught up.
    may_end_epoch: bool,
    disk_shortage: Option<DiskShortage>,
    /// The height of the last block that went to the executor.
    committed_height: BlockHeight,
    validators: Arc<ValidatorHistory>,
    /// Verified final settlement blocks above the engine's, with their arrival times.
    settlement_blocks: BTreeMap<BlockHeight, (Arc<SettlementBlock>, MonotonicTime)>,
    /// The heights in `settlement_blocks` whose block came from a proposal.
    proposed_heights: BTreeSet<BlockHeight>,
    ledger_freshness: LedgerFreshness,
    /// When this node first executed a block beyond the lease's end. Any batch from before a stall had
    /// arrived by then. `None` while the lease runs.
    lease_ended_at: Option<MonotonicTime>,
    /// Of the last committed blocks, oldest first.
    recent_timestamps: VecDeque<Timestamp>,
    /// The settlement block that was last sent for verification, and the view that proposed it.
    last_unverified: (Digest, View),
    last_speculated_digest: Digest,
    is_speculating: bool,
    first_build_attempt: Option<((Epoch, View), MonotonicTime)>,
    /// See `Backpressure::get_block_interval_us`.
    block_interval_us: u64,
    built_at: MonotonicTime,
}

/// The epoch that the ledger authorizes. The keys of any other epoch may be compromised.
pub(super) struct ActiveEpoch {
    pub epoch: Epoch,
    pub book_generation: BookGeneration,
    /// The previous epoch's last block, by its seal.
    pub sealed_digest: Option<Digest>,
    /// `false` if the ledger is only the last of a halted chain.
    pub is_recent: bool,
}

impl OrderLogApplication {
    pub fn new(
        context: &Context<'_>,
        header: &BlockHeader,
        engine: MatchingEngine,
        validators: Arc<ValidatorHistory>,
    ) -> Self {
        let records_events = context.environment.config.publishes_book_events;
        let machine = EngineMachine::new(header, engine, records_events);
        let create_completion =
            |is_awaited| Completion::OrderLog(ChainCompletion::ExecutorAdvanced { is_awaited });
        Self {
            events: [OrderLogEvent::BatchesReplaced(machine.list_unresolved_batches())].into(),
            committed_height: header.height,
            executor: Executor::new(machine, JobPriority::Execution, create_completion),
            requests: RequestPool::new(),
            committees: BTreeMap::new(),
            active_epoch: None,
            may_end_epoch: false,
            disk_shortage: None,
            validators,
            settlement_blocks: BTreeMap::new(),
            proposed_heights: BTreeSet::new(),
            ledger_freshness: LedgerFreshness::CatchingUp { final_height: BlockHeight(0) },
            lease_ended_at: None,
            recent_timestamps: VecDeque::new(),
            last_unverified: (Digest::ZERO, View(0)),
            last_speculated_digest: Digest::ZERO,
            is_speculating: false,
            first_build_attempt: None,
            block_interval_us: 0,
            built_at: MonotonicTime(0),
        }
    }

    pub(super) fn take_event(&mut self) -> Option<OrderLogEvent> {
        self.events.pop_front()
    }

    pub(super) fn get_request_pool(&mut self) -> &mut RequestPool {
        &mut self.requests
    }

    pub fn set_validators(&mut self, validators: Arc<ValidatorHistory>) {
        self.validators = validators;
    }

    pub fn add_committee(&mut self, committee: Arc<Committee>) {
        self.committees.insert(committee.get_epoch(), committee);
    }

    pub(super) fn set_active_epoch(&mut self, active_epoch: Option<ActiveEpoch>) {
        self.active_epoch = active_epoch;
    }

    pub fn set_may_end_epoch(&mut self, may_end_epoch: bool) {
        self.may_end_epoch = may_end_epoch;
    }

    pub fn set_disk_shortage(&mut self, disk_shortage: Option<DiskShortage>) {
        self.disk_shortage = disk_shortage;
    }

    pub fn set_block_interval(&mut self, block_interval_us: u64) {
        self.block_interval_us = block_interval_us;
    }

    pub fn get_view(&self) -> &EngineView {
        self.executor.get_view()
    }

    /// Returns whether a later epoch has started. The keys of `epoch` may then sign anything.
    pub fn is_retired(&self, epoch: Epoch) -> bool {
        self.committees.last_key_value().is_some_and(|(newest, _)| *newest > epoch)
    }

    /// `block` is verified as final. If it `is_proposed`, retired validators may have signed it, so the
    /// settlement chain's block of that height replaces it.
    pub fn add_settlement_block(
        &mut self,
        now: MonotonicTime,
        block: Arc<SettlementBlock>,
        is_proposed: bool,
    ) {
        let height = block.block.get_header().height;
        let distance = height.0.saturating_sub(self.get_view().position.settlement_height.0);
        if !(1..=MAX_QUEUED_SETTLEMENT_BLOCKS).contains(&distance) {
            return;
        }
        if is_proposed && !self.settlement_blocks.contains_key(&height) {
            self.proposed_heights.insert(height);
        }
        let (held, _) = self.settlement_blocks.entry(height).or_insert((block.clone(), now));
        if !is_proposed && self.proposed_heights.remove(&height) {
            *held = block;
        }
    }

    pub(super) fn set_ledger_freshness(&mut self, freshness: LedgerFreshness) {
        self.ledger_freshness = freshness;
    }

    /// Returns the first settlement height that the log needs soon and that is not held.
    pub fn find_missing_settlement_height(&self) -> Option<BlockHeight> {
        let first_height = self.get_view().position.settlement_height.0 + 1;
        let mut held_heights = self.settlement_blocks.range(BlockHeight(first_height)..);
        (first_height..first_height + MAX_QUEUED_SETTLEMENT_BLOCKS / 2)
            .map(BlockHeight)
            .find(|height| held_heights.next().is_none_or(|(held, _)| held != height))
    }

    /// Executes `child` ahead of its finalization. It is a child of the committed block, and valid once
    /// its request batches are.
    pub(super) fn speculate_block(
        &mut self,
        context: &mut Context<'_>,
        child: CompleteBlock<LogPayload>,
    ) {
        let digest = child.block.get_digest();
        let is_checked = |payload: &LogPayload| match payload {
            LogPayload::Requests(batch) => self.requests.is_valid(&batch.get_digest()),
            LogPayload::Settlement(_) => true,
        };
        if child.payloads.iter().all(is_checked)
            && self.executor.submit_speculation(context, EngineCommand::Speculate(child))
        {
            (self.last_speculated_digest, self.is_speculating) = (digest, true);
        }
    }

    /// Returns whether the executor has a block, final or not.
    pub(super) fn is_executing(&self) -> bool {
        self.is_speculating || self.executor.get_finalized_height() < self.committed_height
    }

    pub(super) fn get_last_speculated_digest(&self) -> Digest {
        self.last_speculated_digest
    }

    fn discard_applied_settlement(&mut self) {
        let next_height = self.get_view().position.settlement_height.next();
        self.settlement_blocks = self.settlement_blocks.split_off(&next_height);
        self.proposed_heights = self.proposed_heights.split_off(&next_height);
    }

    fn finish_block(&mut self, context: &mut Context<'_>, block: &Block, events: Vec<BookEvent>) {
        self.discard_applied_settlement();
        let (header, position) = (block.get_header(), self.get_view().position);
        if !self.is_retired(header.epoch) {
            let (height, book_events) = (header.height, events.into());
            let event = Event::OrderLogExecuted { height, position, book_events };
            context.outputs.push(Output::Publish(event));
        }
    }

    fn replace_batches(&mut self, batches: UnresolvedBatches) {
        self.discard_applied_settlement();
        // A replay replaces them after each block.
        self.events.pop_back_if(|event| matches!(event, OrderLogEvent::BatchesReplaced(_)));
        self.events.push_back(OrderLogEvent::BatchesReplaced(batches));
    }
}

impl Application for OrderLogApplication {
    type Payload = LogPayload;
    type Machine = EngineMachine;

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

    fn wrap_completion(completion: ChainCompletion<Self>) -> Completion {
        Completion::OrderLog(completion)
    }

    fn get_executor(&self) -> &Executor<EngineMachine> {
        &self.executor
    }

    fn get_executor_mut(&mut self) -> &mut Executor<EngineMachine> {
        &mut self.executor
    }

    fn apply_outcome(&mut self, context: &mut Context<'_>, outcome: EngineOutcome) {
        // A halted executor drops a speculation, and a snapshot follows.
        self.is_speculating &=
            !matches!(outcome, EngineOutcome::Speculated | EngineOutcome::Installed(_));
        let has_lease_ended = self.has_lease_ended(self.get_view().position.log_time);
        self.lease_ended_at = has_lease_ended.then(|| self.lease_ended_at.unwrap_or(context.now));
        match outcome {
            EngineOutcome::Speculated => tracing::trace!("block speculated"),
            EngineOutcome::RequestsExecuted {
                block,
                committed_at,
                results,
                usage,
                closed_batches,
                book_events,
            } => {
                tracing::trace!(
                    view = block.get_header().view.0,
                    requests = usage.iter().map(|it| it.charges.len()).sum::<usize>(),
                    "block executed"
                );
                self.events.push_back(OrderLogEvent::UsageReported(block.clone(), usage));
                for (&digest, results) in block.get_header().payload_digests.iter().zip(results) {
                    self.events.push_back(OrderLogEvent::RequestsExecuted { digest, results });
                }
                self.events.extend(closed_batches.into_iter().map(OrderLogEvent::BatchClosed));
                let duration_us = context.now.get_us_since(committed_at);
                context.record_duration("stage_match_seconds", duration_us);
                if let Some(book_events) = book_events {
                    self.finish_block(context, &block, book_events);
                }
            }
            EngineOutcome::SettlementApplied { block, book_events } => {
                self.finish_block(context, &block, book_events);
            }
            EngineOutcome::Replayed { block, batches, book_events } => {
                self.replace_batches(batches);
                if let Some(events) = book_events
                    && !self.is_retired(block.get_header().epoch)
                {
                    let (position, book_events) = (self.get_view().position, events.into());
                    let event = Event::OrderLogReplayed { position, book_events };
                    context.outputs.push(Output::Publish(event));
                }
            }
            EngineOutcome::Installed(batches) => {
                self.committed_height = self.executor.get_finalized_height();
                self.requests.trim_origins();
                self.events.push_back(OrderLogEvent::EngineReplaced);
                self.replace_batches(batches);
            }
            EngineOutcome::RequestsInspected(results) => {
                self.events.push_back(OrderLogEvent::RequestsInspected(results));
            }
        }
    }

    fn get_rules_version(&self) -> RulesVersion {
        self.get_view().rules_version
    }

    fn get_committee(&self, epoch: Epoch) -> Option<Arc<Committee>> {
        self.committees.get(&epoch).cloned()
    }

    fn find_payload(&self, digest: &Digest) -> Option<LogPayload> {
        let marker = Some(bexley_types::RequestBatch::get_refusal_marker())
            .filter(|it| it.get_digest() == *digest);
        self.requests.find_batch(digest).or(marker).cloned().map(LogPayload::Requests).or_else(
            || {
                let mut blocks = self.settlement_blocks.values().map(|(block, _)| block);
                blocks
                    .find(|block| block.block.get_digest() == *digest)
                    .cloned()
                    .map(LogPayload::Settlement)
            },
        )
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

    /// The validators settle a batch only while its signers are trusted, or their seal lists it.
    /// A batch counts only for its own epoch, so that a later set cannot change a sealed one's history.
    fn list_trust_anchors(payload: &LogPayload) -> Vec<(Epoch, Digest)> {
        let LogPayload::Settlement(embedded) = payload else { return Vec::new() };
        let headers = embedded.payloads.iter().map(|batch| batch.get_header());
        headers.map(|header| (header.epoch, header.log_block_digest)).collect()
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
    ) -> Build<LogPayload> {
        if !allows_empty && !context.is_due(self.built_at.add_us(self.block_interval_us)) {
            return Build::Waiting;
        }
        (self.build_proposal(context, branch, header, allows_empty))
            .inspect(|_| self.built_at = context.now)
            .map_or(Build::Waiting, Build::Finished)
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
    ) -> Vec<Command<EngineMachine>> {
        let (header, block) = (finalized.block.get_header(), finalized.clone());
        self.requests.record_commit(context.now, &header.payload_digests);
        self.committed_height = header.height;
        self.record_timestamp(header.timestamp);
        if source == CommitSource::Replay {
            return vec![Command::Run(EngineCommand::Replay(block))];
        }
        let has_settlement = finalized.payloads.iter().any(LogPayload::is_settlement);
        let settlement = has_settlement.then(|| EngineCommand::ApplySettlement(block.clone()));
        let (committed_at, ends_block) = (context.now, !has_settlement);
        let requests = EngineCommand::ExecuteRequests { block, committed_at, ends_block };
        std::iter::once(requests).chain(settlement).map(Command::Run).collect()
    }

    fn knows_last_epoch(&self) -> bool {
        self.ledger_freshness.get_ready_timestamp().is_some()
    }

    /// Only a recent settlement block shows that the epoch's keys may still name a snapshot.
    fn is_trusted_tip(&self, tip: &Block) -> bool {
        self.active_epoch.as_ref().is_some_and(|active| active.is_recent)
            && self.is_readable_tip(tip)
    }

    fn is_readable_tip(&self, tip: &Block) -> bool {
        let (header, Some(active)) = (tip.get_header(), &self.active_epoch) else { return false };
        let book_generation = BookGeneration::from_log_height(header.height);
        (header.epoch, book_generation) == (active.epoch, active.book_generation)
            || active.sealed_digest == Some(tip.get_digest())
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
}
