//! Drives the ledger's executor: it executes a block speculatively for a vote, and finalizes it on
//! commit.

use std::{collections::VecDeque, sync::Arc};

use bexley_consensus::{
    Topology, find_lookahead, find_retained_region, is_continued_term, release_region, release_term,
};
use bexley_crypto::{Committee, SharedCrypto, ValidatorHistory};
use bexley_ledger::{BlockError, KeyDirectory, Ledger, LedgerRestorer, SignatureVerifier};
use bexley_types::{
    ArchiveNode, Block, BlockHeader, BlockHeight, BookGeneration, Digest, Epoch, EpochStart,
    EpochStatus, GenesisHeader, MAX_BLOCK_BATCH_BYTES, MatcherSet, MonotonicTime, NodeKey, Payload,
    ReceiptBatch, ReceiptOutcome, RulesVersion, SettlementBlock, Tier, Transaction,
    client_protocol::EpochView,
};

use super::{
    CheckedReport, ValidatorTracker,
    batch_pool::BatchPool,
    embedding_progress::EmbeddingProgress,
    epoch_end,
    forwarder::Forwarder,
    machine::{
        BookStart, BuildInput, BuildKey, CheckedTransactions, FinalizedEffects, LedgerCommand,
        LedgerMachine, LedgerOutcome, SettlementView,
    },
    omissions::{MAX_OMISSION_US, MAX_RETAINED_BACKLOG_US, ReviewedBlock},
    preexecutor::{AttemptResult, Preexecutor},
    queries::ListingsDigestCache,
    stale_reports::StaleReportPolicy,
    unstored_checkpoints::UnstoredCheckpoints,
};
use crate::{
    ChainMessage, ChainRecord, Event, JobPriority, Output, PeerMessage, Record, StartError,
    chain::{
        Application, Branch, Build, ChainCompletion, ChainMetricNames, CommitSource,
        CommitteeLookup, CompleteBlock, Verdict,
    },
    completion::Completion,
    context::Context,
    executor::{Command, Executor},
};

/// The last `LedgerCommand::Execute`. Only one is in the executor at a time.
enum Execution {
    Idle,
    Running,
    Finished { digest: Digest, result: Result<Option<MonotonicTime>, BlockError> },
}

/// The last `LedgerCommand::Build`.
enum BuildState {
    Running,
    Built(CompleteBlock<ReceiptBatch>),
    /// No waiting transaction could execute.
    Empty,
    Failed,
}

/// What the role acts on, in this order. A validator ignores the first two.
pub(crate) enum SettlementEvent {
    /// A block that was just committed, or an older one from `Chain::request_history`.
    BlockFinalized(Arc<SettlementBlock>),
    BooksStarted(Box<BookStart>),
    /// The epochs or the scheduled set differ from those of the previous such event.
    EpochsChanged,
    ArchivesChanged,
    BlockBuilt,
    TransactionsChecked(CheckedTransactions),
    TransactionsAdded(CheckedTransactions),
    OverdueTransactionsListed(Vec<Transaction>),
    ReportChecked(CheckedReport),
}

pub(crate) struct SettlementApplication {
    executor: Executor<LedgerMachine>,
    batches: BatchPool,
    tracker: ValidatorTracker,
    /// Caches the matchers' committees for the replica's thread.
    verifier: SignatureVerifier,
    /// Empty without `feeds_order_log`.
    keys: KeyDirectory,
    events: VecDeque<SettlementEvent>,
    /// The epochs and the scheduled set as of the last change.
    known_sets: (Vec<EpochView>, Option<MatcherSet>),
    known_archives: [Vec<ArchiveNode>; 2],
    feeds_order_log: bool,
    execution: Execution,
    build: Option<(BuildKey, BuildState)>,
    forwarder: Forwarder,
    preexecutor: Preexecutor,
    embedding: EmbeddingProgress,
    listings_digests: ListingsDigestCache,
}

/// A replay can commit more blocks than this; the matcher fetches the dropped ones if it needs them.
const MAX_EVENT_COUNT: usize = 1_024;
/// With more final blocks in the executor, a proposal waits for them. It is then often final too,
/// and is applied without a certificate check or a vote, so a node that is short of CPU catches up.
const MAX_UNAPPLIED_BLOCK_COUNT: u64 = 1;

impl SettlementApplication {
    pub fn new(
        context: &mut Context<'_>,
        header: &BlockHeader,
        ledger: Ledger,
        feeds_order_log: bool,
    ) -> Result<Self, StartError> {
        let environment = &context.environment;
        let validators = ValidatorHistory::new(environment.crypto.clone(), &environment.genesis)?;
        let create_verifier =
            || SignatureVerifier::new(environment.crypto.clone(), environment.chain_id);
        let report_policy =
            StaleReportPolicy::new(environment.config.settlement.restart_survivor_count.is_some());
        let (machine, installed) = LedgerMachine::new(
            header.clone(),
            ledger,
            create_verifier(),
            report_policy,
            UnstoredCheckpoints::new(feeds_order_log.then_some(&environment.config.settlement)),
            feeds_order_log,
            &environment.store,
        );
        let priority =
            if feeds_order_log { JobPriority::Following } else { JobPriority::Execution };
        let create_completion =
            |is_awaited| Completion::Settlement(ChainCompletion::ExecutorAdvanced { is_awaited });
        let mut application = Self {
            executor: Executor::new(machine, priority, create_completion),
            tracker: ValidatorTracker::new(validators),
            batches: BatchPool::new(),
            verifier: create_verifier(),
            keys: KeyDirectory::default(),
            events: VecDeque::new(),
            known_sets: Default::default(),
            known_archives: Default::default(),
            feeds_order_log,
            execution: Execution::Idle,
            build: None,
            forwarder: Forwarder::default(),
            preexecutor: Preexecutor::new(),
            embedding: EmbeddingProgress::default(),
            listings_digests: ListingsDigestCache::default(),
        };
        application.apply_outcome(context, installed);
        Ok(application)
    }

    pub fn take_event(&mut self) -> Option<SettlementEvent> {
        self.events.pop_front()
    }

    /// Takes the ledger of a pending `BooksStarted` with `anchor`.
    pub fn take_book_start(&mut self, anchor: &BlockHeader) -> Option<Ledger> {
        let index = self.events.iter().position(
            |event| matches!(event, SettlementEvent::BooksStarted(start) if start.anchor == *anchor),
        );
        let SettlementEvent::BooksStarted(start) = self.events.remove(index?)? else { return None };
        Some(start.ledger)
    }

    /// Returns the newest validators that this node knows, which its ledger may not have reached.
    pub fn get_validators(&self) -> &Arc<Committee> {
        self.tracker.get_history().get_newest()
    }

    /// Returns `None` unless `validators` are the finalized ledger's current or scheduled ones.
    pub fn create_topology(&self, validators: &Arc<Committee>) -> Option<Arc<Topology>> {
        let regions = self.get_view().finalized.get_epoch_regions(validators.get_epoch())?;
        Some(Topology::with_regions(validators.clone(), regions))
    }

    /// Returns `None` for a block of retired validators.
    pub fn find_proposer(&self, header: &BlockHeader) -> Option<NodeKey> {
        let validators = self.get_validators();
        validators.find_node_key(header.proposer).filter(|_| header.epoch == validators.get_epoch())
    }

    pub fn get_tracker(&self) -> &ValidatorTracker {
        &self.tracker
    }

    pub fn get_tracker_mut(&mut self) -> &mut ValidatorTracker {
        &mut self.tracker
    }

    pub fn get_batch_pool(&mut self) -> &mut BatchPool {
        &mut self.batches
    }

    pub fn get_view(&self) -> &SettlementView {
        self.executor.get_view()
    }

    pub(super) fn get_listings_digests(&self) -> &ListingsDigestCache {
        &self.listings_digests
    }

    /// Returns the finalized keys. Only a matcher has them.
    pub fn get_keys(&self) -> &KeyDirectory {
        &self.keys
    }

    /// Indexed by epoch.
    pub fn get_epochs(&self) -> &[EpochView] {
        self.get_view().finalized.get_epochs()
    }

    pub fn get_scheduled_set(&self) -> Option<&MatcherSet> {
        self.get_view().finalized.get_scheduled_set()
    }

    pub fn get_next_batch_sequence(&self) -> u64 {
        self.get_view().finalized.get_replay_position().next_batch_sequence
    }

    /// Returns the newest epoch that has been active.
    pub fn get_last_epoch(&self) -> &EpochView {
        self.get_epochs().last().expect("epoch 0 starts at genesis")
    }

    /// Returns a height from which an active order log may still need every block. Without a lease,
    /// an idle log gives no evidence of its progress. Matchers that have never run get no blocks kept.
    pub fn find_unembedded_height(&self) -> Option<BlockHeight> {
        let rules_version = self.get_view().finalized.get_rules_version();
        let is_active = self.get_last_epoch().status == EpochStatus::Active;
        (is_active
            && self.get_next_batch_sequence() > 0
            && rules_version.get_config().has_ledger_lease)
            .then(|| self.embedding.embedded_height.next())
    }

    /// Returns the scheduled set and the sets of the last few epochs, whose members may still
    /// hold unresolved batches.
    pub fn list_recent_sets(&self) -> impl Iterator<Item = &MatcherSet> {
        let epochs = self.get_epochs();
        let recent_epochs = &epochs[epochs.len().saturating_sub(3)..];
        recent_epochs.iter().map(|epoch| &epoch.matcher_set).chain(self.get_scheduled_set())
    }

    /// `set` comes from the ledger.
    pub fn get_matcher_committee(&mut self, set: &MatcherSet) -> Arc<Committee> {
        self.verifier.get_committee(set)
    }

    /// Returns the committee that must certify `batch`.
    pub fn find_batch_committee(
        &mut self,
        batch: &ReceiptBatch,
    ) -> Result<Arc<Committee>, bexley_ledger::BatchError> {
        let tip = &self.executor.get_view().tip;
        let set = tip.check_batch_header(batch.get_header(), &batch.get_digest())?;
        Ok(self.verifier.get_committee(set))
    }

    /// The leader's work between proposals. Returns the batch sequences to pull.
    pub fn prepare_batches(&mut self, context: &mut Context<'_>) -> (Vec<u64>, Option<u64>) {
        let tip = &self.executor.get_view().tip;
        self.batches.start_certificate_check(context, tip, &mut self.verifier);
        (self.batches.list_missing_sequences(tip), self.batches.find_awaited_sequence(tip))
    }

    /// A voter's work between proposals.
    pub fn preexecute_batches(&mut self, context: &mut Context<'_>) {
        let view = self.executor.get_view();
        let position = view.preexecuted_position;
        while let Some(batch) =
            self.preexecutor.select_batch(context.now, &self.batches, &view.tip, position)
        {
            self.executor.submit_background_task(context, move |it| it.preexecute_batch(&batch));
        }
    }

    /// Makes `forward_transactions` cover the transactions that a queued task adds to the pool.
    pub fn expect_transactions(&mut self) {
        self.forwarder.expects_transactions = true;
    }

    /// Returns whether this node leads, or has led until the last change of its route to the leader.
    pub fn is_recent_leader(&self, context: &Context<'_>) -> bool {
        self.forwarder.is_recent_route(context.environment.node_key)
    }

    pub fn forward_transactions(&mut self, context: &mut Context<'_>, leader: Option<NodeKey>) {
        self.forwarder.poll(context, &self.executor, leader);
    }

    /// Reacts to a new finalized state in the view.
    fn observe_finalized_state(
        &mut self,
        context: &mut Context<'_>,
        book_start: Option<Box<BookStart>>,
    ) {
        if let Err(error) = self.get_view().finalized.check_next_rules() {
            context.outputs.push(Output::Stop { reason: error.to_string() });
        }
        let (epochs, scheduled_set) = (self.get_epochs(), self.get_scheduled_set());
        if self.known_sets.0 != epochs || self.known_sets.1.as_ref() != scheduled_set {
            self.known_sets = (epochs.to_vec(), scheduled_set.cloned());
            self.events.push_back(SettlementEvent::EpochsChanged);
        }
        let archives = self.executor.get_view().finalized.get_archives();
        if self.known_archives != *archives {
            self.known_archives = archives.clone();
            self.events.push_back(SettlementEvent::ArchivesChanged);
        }
        self.tracker.observe_registry(self.executor.get_view().finalized.get_validators());
        self.batches.discard_resolved(self.get_next_batch_sequence());
        if let Some(start) = book_start {
            // Each holds a ledger, and only the newest books can still trade.
            self.events.retain(|event| !matches!(event, SettlementEvent::BooksStarted(_)));
            self.events.push_back(SettlementEvent::BooksStarted(start));
        }
    }

    fn report_final_block(&mut self, block: Arc<SettlementBlock>) {
        let is_block = |event: &_| matches!(event, SettlementEvent::BlockFinalized(_));
        if self.events.len() >= MAX_EVENT_COUNT
            && let Some(oldest_index) = self.events.iter().position(is_block)
        {
            self.events.remove(oldest_index);
        }
        if self.feeds_order_log {
            self.events.push_back(SettlementEvent::BlockFinalized(block));
        }
    }

    fn apply_finalized_effects(&mut self, context: &mut Context<'_>, effects: FinalizedEffects) {
        self.observe_finalized_state(context, effects.book_start);
        if let Some(changes) = effects.key_changes {
            self.keys.apply_changes(changes);
        }
        context.send_responses(effects.responses);
        let (header, next_sequence) = (effects.block.get_header(), self.get_next_batch_sequence());
        self.preexecutor.resolve_attempts(context.now, &header.payload_digests, next_sequence);
        if effects.source == CommitSource::Replay {
            return;
        }
        context.increment_counter("pairing_checks_total", effects.pairing_count);
        context.increment_counter("fills_applied_total", effects.fill_count);
        let head = &self.executor.get_view().finalized;
        context.set_gauge("idempotency_keys", head.get_idempotency_key_count());
        context.set_gauge("open_withdrawals", head.get_open_withdrawal_count() as u64);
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

    /// Does nothing while an earlier execution runs.
    fn start_execution(
        &mut self,
        context: &mut Context<'_>,
        ancestors: &[CompleteBlock<ReceiptBatch>],
        proposal: Option<&CompleteBlock<ReceiptBatch>>,
    ) {
        if !matches!(self.execution, Execution::Running) {
            self.execution = Execution::Running;
            let blocks = ancestors.iter().chain(proposal).cloned().collect();
            let command = LedgerCommand::Execute(blocks);
            self.executor.submit_commands(context, [Command::Run(command)]);
        }
    }
}

fn find_started_generation(epochs: &[EpochView]) -> BookGeneration {
    let generation = epochs.iter().rev().find_map(|epoch| match epoch.start {
        EpochStart::EmptyBooks { book_generation, .. } => Some(book_generation),
        EpochStart::Handover { .. } => None,
    });
    generation.expect("epoch 0 starts with empty books")
}

impl Application for SettlementApplication {
    type Payload = ReceiptBatch;
    type Machine = LedgerMachine;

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

    fn wrap_completion(completion: ChainCompletion<Self>) -> Completion {
        Completion::Settlement(completion)
    }

    fn get_executor(&self) -> &Executor<LedgerMachine> {
        &self.executor
    }

    fn get_executor_mut(&mut self) -> &mut Executor<LedgerMachine> {
        &mut self.executor
    }

    fn apply_outcome(&mut self, context: &mut Context<'_>, outcome: LedgerOutcome) {
        self.build.take_if(|(_, state)| matches!(state, BuildState::Empty));
        match outcome {
            LedgerOutcome::Executed { digest, result } => {
                self.execution = Execution::Finished { digest, result };
            }
            LedgerOutcome::Built { key, result } => {
                self.events.push_back(SettlementEvent::BlockBuilt);
                let state = match result {
                    Ok(built) => built.map_or(BuildState::Empty, BuildState::Built),
                    Err(error) => {
                        tracing::error!(%error, "cannot build a block");
                        BuildState::Failed
                    }
                };
                if self.build.as_ref().is_some_and(|(expected, _)| *expected == key) {
                    self.build = Some((key, state));
                }
            }
            LedgerOutcome::Finalized(effects) => self.apply_finalized_effects(context, *effects),
            LedgerOutcome::Installed { book_start, keys } => {
                (self.execution, self.build) = (Execution::Idle, None);
                self.preexecutor.forget_attempts();
                self.keys = keys.unwrap_or_default();
                self.observe_finalized_state(context, book_start);
            }
            LedgerOutcome::AccountsDiscarded | LedgerOutcome::BundleVerified => {}
            LedgerOutcome::Preexecuted(result) => {
                self.preexecutor.finish_attempt(result);
                let is_kept = result == AttemptResult::Kept;
                context.increment_counter("batches_preexecuted_total", is_kept.into());
            }
            LedgerOutcome::TransactionsChecked(checked) => {
                self.events.push_back(SettlementEvent::TransactionsChecked(checked));
            }
            LedgerOutcome::TransactionsAdded(checked) => {
                self.events.push_back(SettlementEvent::TransactionsAdded(checked));
            }
            LedgerOutcome::OverdueTransactionsListed(overdue) => {
                self.events.push_back(SettlementEvent::OverdueTransactionsListed(overdue));
            }
            LedgerOutcome::ReportChecked(report) => {
                self.events.push_back(SettlementEvent::ReportChecked(report));
            }
            LedgerOutcome::TransactionsForwarded { transactions, expired } => {
                context.send_responses(expired);
                self.forwarder.send_transactions(context, &transactions);
            }
        }
    }

    fn get_committee(&self, epoch: Epoch) -> Option<Arc<Committee>> {
        self.tracker.get_history().get_committee(epoch)
    }

    fn create_committee_lookup(&self) -> CommitteeLookup {
        let history = self.tracker.get_history().clone();
        Box::new(move |epoch| history.get_committee(epoch))
    }

    fn is_trusted_tip(&self, tip: &Block) -> bool {
        self.tracker.is_current(tip.get_header())
    }

    fn get_rules_version(&self) -> RulesVersion {
        self.get_view().finalized.get_rules_version()
    }

    fn precedes_book_start(&self, parent: &BlockHeader) -> bool {
        parent.as_settlement().is_some_and(|content| {
            let epochs = self.get_epochs().get(..=content.matcher_epoch.0 as usize);
            epochs.is_some_and(|epochs| find_started_generation(epochs) < content.book_generation)
        })
    }

    fn get_started_generation(_header: &BlockHeader, ledger: &Ledger) -> BookGeneration {
        find_started_generation(ledger.get_epochs())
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
    ) -> Build<ReceiptBatch> {
        let parent = branch.parent.get_header();
        if epoch_end::is_after_end(parent, &header) {
            return Build::Finished(epoch_end::create_empty_descendant(parent, header));
        }
        let handover = epoch_end::create_handover(self.tracker.get_history(), parent);
        let allows_empty = allows_empty || handover.is_some();
        let key = (header.view, header.parent_digest);
        let state = self.build.as_ref().filter(|build| build.0 == key).map(|build| &build.1);
        let may_hold_transactions = match state {
            Some(BuildState::Built(built)) => return Build::Finished(built.clone()),
            Some(BuildState::Running) => return Build::Running,
            Some(BuildState::Failed) => return Build::Waiting,
            Some(BuildState::Empty) => false,
            None => self.get_view().has_transactions,
        };
        let view = self.executor.get_view();
        if view.tip_digest != header.parent_digest {
            let has_failed = matches!(self.execution,
                Execution::Finished { digest, result: Err(_) } if digest == header.parent_digest);
            if !has_failed {
                self.start_execution(context, &branch.ancestors, None);
            }
            return Build::Waiting;
        }
        self.batches.check_newest_certificate(context, &view.tip, &mut self.verifier);
        // Voters refuse a block that has room for an old batch, so no such batch waits for a job.
        let mut has_backlog = |age_us| {
            self.batches.has_batch_older_than(context, &view.tip, &mut self.verifier, age_us)
        };
        if find_lookahead(&header) > 0
            && has_backlog(MAX_OMISSION_US / 2)
            && has_backlog(MAX_RETAINED_BACKLOG_US)
        {
            release_region(&mut header);
        }
        if find_lookahead(&header) > 0
            && self.batches.has_old_gap(context, &view.tip, &mut self.verifier, MAX_OMISSION_US / 2)
        {
            release_term(&mut header);
        }
        let run = self.batches.select_run(context, &view.tip, &mut self.verifier);
        if !may_hold_transactions && run.is_none() && !allows_empty {
            return Build::Waiting;
        }
        let input =
            Box::new(BuildInput { branch: branch.clone(), header, handover, run, allows_empty });
        // Voters count a report's age from its arrival, which may precede this node's term.
        self.executor.promote_deferred_commands(context);
        self.executor.submit_commands(context, [Command::Run(LedgerCommand::Build(input))]);
        self.build = Some((key, BuildState::Running));
        Build::Running
    }

    fn verify_block(
        &mut self,
        context: &mut Context<'_>,
        branch: &Branch<ReceiptBatch>,
        proposal: &CompleteBlock<ReceiptBatch>,
    ) -> Verdict {
        let parent = branch.parent.get_header();
        if epoch_end::is_after_end(parent, proposal.block.get_header()) {
            return epoch_end::verify_empty_descendant(parent, &proposal.block);
        }
        if let Execution::Finished { digest, result } = &self.execution
            && *digest == proposal.block.get_digest()
        {
            if proposal.block.get_header().ends_epoch() && !self.get_view().may_end_epoch {
                return Verdict::Invalid(
                    "readiness reports from before the restart end the epoch".into(),
                );
            }
            return (result.as_ref()).map_or_else(
                |error| Verdict::Invalid(error.to_string()),
                |_| epoch_end::verify_handover(self.tracker.get_history(), &proposal.block),
            );
        }
        let committed_height = parent.height.0 - branch.ancestors.len() as u64;
        if committed_height > self.executor.get_finalized_height().0 + MAX_UNAPPLIED_BLOCK_COUNT {
            return Verdict::Pending("the execution of final blocks");
        }
        self.start_execution(context, &branch.ancestors, Some(proposal));
        let batch_bytes: usize = proposal.payloads.iter().map(Payload::count_bytes).sum();
        if batch_bytes <= MAX_BLOCK_BATCH_BYTES {
            Verdict::Executing
        } else {
            Verdict::Pending("the check of an oversized proposal")
        }
    }

    fn find_omission(
        &mut self,
        context: &mut Context<'_>,
        CompleteBlock { block, payloads }: &CompleteBlock<ReceiptBatch>,
        arrived_at: MonotonicTime,
    ) -> Option<&'static str> {
        let (header, view, now) = (block.get_header(), self.executor.get_view(), context.now);
        let is_near = find_retained_region(header).is_some();
        // Blocks are verified one at a time, so only a conflicting final block moves the tip.
        if view.tip_digest != block.get_digest() || !(is_near || is_continued_term(header)) {
            return None;
        }
        let Execution::Finished { result: Ok(reported_at), .. } = self.execution else {
            return None;
        };
        let reviewed = ReviewedBlock {
            is_near,
            batch_bytes: payloads.iter().map(Payload::count_bytes).sum(),
            transaction_count: block.get_transactions().len(),
            queued_us: now.get_us_since(arrived_at),
            age_us: context.wall_time.get_us_since(header.timestamp),
        };
        // A leader that holds the timestamps back can later advance the ledger clock at any rate.
        if is_near
            && reviewed.get_lag_us()
                > context.environment.config.clock_tolerance_us + MAX_OMISSION_US
        {
            return Some("a near leader's timestamp lags this node's clock");
        }
        if reported_at
            .zip(reviewed.find_max_report_age_us())
            .is_some_and(|(time, max_us)| now.get_us_since(time) > max_us)
        {
            return Some("the leader omits an overdue transaction");
        }
        let max_age_us = reviewed.find_max_batch_age_us()?;
        (self.batches.has_batch_older_than(context, &view.tip, &mut self.verifier, max_age_us))
            .then_some("the leader omits an overdue batch")
    }

    fn commit_block(
        &mut self,
        context: &mut Context<'_>,
        finalized: &Arc<SettlementBlock>,
        source: CommitSource,
    ) -> Vec<Command<LedgerMachine>> {
        if source == CommitSource::Network {
            context.outputs.push(Output::Publish(Event::SettlementFinalized(finalized.clone())));
        }
        self.report_final_block(finalized.clone());
        self.tracker.record_commit(finalized);
        self.embedding
            .record_block(finalized, context.environment.genesis.parameters.receipt_ttl_us);
        vec![Command::Run(LedgerCommand::Finalize(finalized.clone(), source))]
    }

    fn handle_old_block(&mut self, block: SettlementBlock) -> bool {
        // The empty descendants of an epoch's last block have proofs, but are not in the chain.
        let is_in_chain = self.tracker.get_history().is_within_epoch(block.block.get_header());
        is_in_chain.then(|| self.report_final_block(Arc::new(block))).is_some()
    }

    /// Only a validator has a memory limit, and a matcher must see each start of a book generation.
    fn discard_state(&mut self, context: &mut Context<'_>) -> bool {
        if !self.feeds_order_log {
            self.executor.submit_commands(context, [Command::Run(LedgerCommand::DiscardAccounts)]);
        }
        !self.feeds_order_log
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
}
