//! The state that the order log's executor owns: the matching engine.

use std::sync::Arc;

use bexley_ledger::{AllowanceMultipliers, Families, ReplayPosition};
use bexley_matching::{
    AdmissionRule, BookEvent, LogBlockResult, MatchingEngine, PayloadResults, PayloadUsage,
};
use bexley_types::{
    Block, BlockHeader, BlockHeight, Digest, LogPayload, MonotonicTime, OrderLogBlock, Payload,
    ReceiptBatch, Request, RulesVersion, Timestamp, client_protocol::LogPosition,
};

use super::admission::Inspection;
use crate::{
    chain::CompleteBlock,
    executor::{CapturedState, StateMachine},
};

const PREFETCH_REQUEST_COUNT: usize = 64;

/// A block with a settlement payload takes two commands, so that its acks leave between them.
pub(crate) enum EngineCommand {
    /// Executes the requests of a valid child of the last block, and keeps the results private. If
    /// that child becomes final, its `ExecuteRequests` only releases them.
    Speculate(CompleteBlock<LogPayload>),
    /// With `ends_block`, no `ApplySettlement` follows.
    ExecuteRequests {
        block: Arc<OrderLogBlock>,
        committed_at: MonotonicTime,
        ends_block: bool,
    },
    ApplySettlement(Arc<OrderLogBlock>),
    /// Executes a whole stored block, whose results nobody awaits.
    Replay(Arc<OrderLogBlock>),
}

pub(crate) enum EngineOutcome {
    Speculated,
    RequestsExecuted {
        block: Block,
        committed_at: MonotonicTime,
        /// One per payload.
        results: Vec<PayloadResults>,
        usage: Vec<PayloadUsage>,
        closed_batches: Vec<ReceiptBatch>,
        /// `None` if the block has a second command.
        book_events: Option<Vec<BookEvent>>,
    },
    /// `book_events` are those of both commands.
    SettlementApplied {
        block: Block,
        book_events: Vec<BookEvent>,
    },
    Replayed {
        block: Block,
        batches: UnresolvedBatches,
        /// `None` unless the engine records events.
        book_events: Option<Vec<BookEvent>>,
    },
    Installed(UnresolvedBatches),
    /// With the IDs of the task's requests.
    RequestsInspected(Vec<(u64, Inspection)>),
}

pub(crate) struct UnresolvedBatches {
    pub batches: Vec<ReceiptBatch>,
    pub next_batch_sequence: u64,
}

/// The engine's state after its last whole block.
#[derive(Clone)]
pub(crate) struct EngineView {
    pub position: LogPosition,
    pub unresolved_receipt_count: u64,
    pub unresolved_batch_count: usize,
    pub rules_version: RulesVersion,
    pub admission_rule: AdmissionRule,
    pub account_count: u32,
    pub allowances: Option<Arc<AllowanceMultipliers>>,
    pub families: Families,
    pub next_due_time: Option<Timestamp>,
    /// See `MatchingEngine::get_lease_end`.
    pub lease_end: Option<Timestamp>,
    pub lease_duration_us: u64,
    /// Present after a block that ends its epoch.
    pub epoch_end: Option<EpochEnd>,
}

/// What a seal states about the batches.
#[derive(Clone)]
pub(crate) struct EpochEnd {
    pub position: ReplayPosition,
    pub unresolved_digests: Vec<Digest>,
}

impl EngineView {
    fn new(engine: &MatchingEngine, header: &BlockHeader) -> Self {
        let unresolved_digests = engine.get_unresolved_batches().iter().map(Payload::get_digest);
        Self {
            position: engine.get_position(),
            unresolved_receipt_count: engine.get_unresolved_receipt_count(),
            unresolved_batch_count: engine.get_unresolved_batches().len(),
            rules_version: engine.get_ledger().get_rules_version(),
            admission_rule: engine.get_admission_rule(),
            account_count: engine.get_ledger().get_account_count(),
            allowances: engine.get_ledger().get_allowances().cloned(),
            families: engine.get_ledger().get_families().clone(),
            next_due_time: engine
                .get_next_due_time()
                .into_iter()
                .chain(engine.get_renewal_time())
                .min(),
            lease_end: engine.get_lease_end(),
            lease_duration_us: engine.get_ledger().get_ledger_lease_us(),
            epoch_end: header.ends_epoch().then(|| EpochEnd {
                position: engine.get_batch_position(),
                unresolved_digests: unresolved_digests.collect(),
            }),
        }
    }
}

fn trace_execution(payloads: &[LogPayload]) {
    let count_actions = |payload: &LogPayload| match payload {
        LogPayload::Requests(batch) => batch.count_actions(),
        LogPayload::Settlement(_) => 0,
    };
    tracing::trace!(
        executed_count = payloads.iter().map(count_actions).sum::<usize>(),
        "executing"
    );
}

pub(crate) struct EngineMachine {
    engine: MatchingEngine,
    view: EngineView,
    /// Of the block in progress.
    book_events: Vec<BookEvent>,
    records_events: bool,
    /// The digest and the result of the block that `engine` has executed speculatively.
    speculation: Option<(Digest, LogBlockResult)>,
}

impl EngineMachine {
    /// `engine` is the state after `header`.
    pub fn new(header: &BlockHeader, mut engine: MatchingEngine, records_events: bool) -> Self {
        engine.set_event_recording(records_events);
        let view = EngineView::new(&engine, header);
        Self { engine, view, book_events: Vec::new(), records_events, speculation: None }
    }

    pub fn get_engine(&self) -> &MatchingEngine {
        &self.engine
    }

    pub fn list_unresolved_batches(&self) -> UnresolvedBatches {
        UnresolvedBatches {
            batches: self.engine.get_unresolved_batches().iter().cloned().collect(),
            next_batch_sequence: self.engine.get_batch_position().next_batch_sequence,
        }
    }

    pub fn inspect_requests(&self, requests: Vec<(u64, Request)>, now: Timestamp) -> EngineOutcome {
        tracing::trace!(inspected_count = requests.len(), "inspecting requests");
        let mut inspections = Vec::with_capacity(requests.len());
        for group in requests.chunks(PREFETCH_REQUEST_COUNT) {
            self.engine.prefetch_checks(group.iter().map(|(_, request)| request));
            let inspect_request =
                |(id, request): &(u64, Request)| (*id, Inspection::new(&self.engine, request, now));
            inspections.extend(group.iter().map(inspect_request));
        }
        EngineOutcome::RequestsInspected(inspections)
    }

    fn execute_requests(&mut self, finalized: &OrderLogBlock) -> LogBlockResult {
        let final_digest = finalized.block.get_digest();
        if let Some((_, result)) = self.speculation.take_if(|(digest, _)| *digest == final_digest) {
            self.engine.confirm_speculation();
            return result;
        }
        self.revert_speculation();
        trace_execution(&finalized.payloads);
        self.engine.execute_block_requests(&finalized.block, &finalized.payloads)
    }

    /// Returns the events of the whole block.
    fn finish_block(&mut self, block: &Block) -> Vec<BookEvent> {
        self.view = EngineView::new(&self.engine, block.get_header());
        std::mem::take(&mut self.book_events)
    }
}

impl StateMachine for EngineMachine {
    type State = MatchingEngine;
    type Command = EngineCommand;
    type Outcome = EngineOutcome;
    type View = EngineView;

    fn run_command(&mut self, command: EngineCommand) -> Result<EngineOutcome, String> {
        if !matches!(command, EngineCommand::ExecuteRequests { .. }) {
            self.revert_speculation();
        }
        Ok(match command {
            EngineCommand::Speculate(CompleteBlock { block, payloads }) => {
                trace_execution(&payloads);
                let result = self.engine.speculate_block_requests(&block, &payloads);
                self.speculation = Some((block.get_digest(), result));
                EngineOutcome::Speculated
            }
            EngineCommand::ExecuteRequests { block: finalized, committed_at, ends_block } => {
                let block = finalized.block.clone();
                let result = self.execute_requests(&finalized);
                self.book_events = result.events;
                EngineOutcome::RequestsExecuted {
                    book_events: ends_block.then(|| self.finish_block(&block)),
                    block,
                    committed_at,
                    results: result.results,
                    usage: result.usage,
                    closed_batches: result.closed_batches,
                }
            }
            EngineCommand::ApplySettlement(finalized) => {
                let events = self.engine.apply_block_settlement(&finalized.payloads);
                self.book_events.extend(events.map_err(|error| error.to_string())?);
                let block = finalized.block.clone();
                EngineOutcome::SettlementApplied { book_events: self.finish_block(&block), block }
            }
            EngineCommand::Replay(finalized) => {
                let result = self.engine.execute_block(&finalized.block, &finalized.payloads);
                let events = result.map_err(|error| error.to_string())?.events;
                self.finish_block(&finalized.block);
                EngineOutcome::Replayed {
                    block: finalized.block.clone(),
                    batches: self.list_unresolved_batches(),
                    book_events: self.records_events.then_some(events),
                }
            }
        })
    }

    fn revert_speculation(&mut self) {
        if let Some((digest, _)) = self.speculation.take() {
            tracing::debug!(%digest, "reverting a speculative block");
            self.engine.revert_speculation();
        }
    }

    fn install_state(&mut self, header: BlockHeader, engine: MatchingEngine) -> EngineOutcome {
        *self = Self::new(&header, engine, self.records_events);
        EngineOutcome::Installed(self.list_unresolved_batches())
    }

    fn capture_snapshot(&self) -> CapturedState {
        CapturedState {
            chunks: self.engine.capture_snapshot(),
            estimated_bytes: self.engine.estimate_snapshot_bytes(),
        }
    }

    fn create_view(&self) -> EngineView {
        self.view.clone()
    }

    fn get_finalized_height(view: &EngineView) -> BlockHeight {
        view.position.log_height
    }
}
