//! Executes order log blocks against the books and the embedded ledger.
//!
//! An action passes four stages: the `Sequencer`, `PreTradeRisk`, its market's book in `OrderBooks`, and
//! `PostTrade`, which reads only the ordered stream of `MatchEvent`s.
//!
//! The ledger is exactly at the last block's `settlement_height`, and never speculates. Every
//! expiry uses log time or the ledger clock.

mod actions;
mod auctions;
mod deferred_closes;
mod expiry;
mod halts;
mod ledger_age;
mod ledger_lease;
mod legacy_records;
mod legacy_snapshot;
mod order_options;
mod post_trade;
mod prefetch;
mod queries;
mod records;
mod removals;
mod requests;
mod restore;
mod results;
mod risk;
mod safeguards;
mod schedules;
mod sequencer;
mod session_orders;
mod sessions;
mod snapshot;
mod speculation;
mod stream_reads;
mod timers;
mod triggers;
mod unlocks;
mod work_limits;

use bexley_ledger::{BlockError, Ledger};
use bexley_types::{
    BatchHeader, Block, BlockHeader, BlockHeight, Digest, Epoch, LedgerTime, LogPayload, MarketId,
    Payload, ReceiptBatch, RequestResult, SECOND_US, SettlementBlock, Timestamp,
};
use ledger_age::LedgerAge;
use ledger_lease::LedgerLease;
pub use post_trade::PayloadUsage;
use post_trade::{EventContext, Feed, PostTrade};
pub use requests::AdmissionRule;
pub use restore::{EngineRestorer, RestoreError};
pub use results::PayloadResults;
use risk::PreTradeRisk;
use sequencer::{Sequencer, SequencerContext};
use sessions::RequestSession;
use speculation::Savepoint;
pub use work_limits::WorkLimits;

use crate::{
    BookEvent,
    book::{MatchEvent, OrderBooks, Placement},
    collections::RetentionLog,
    parallel::WorkerThread,
};

/// Between blocks, the event buffer keeps at most this capacity, which one large sweep can exceed.
const MAX_IDLE_EVENT_CAPACITY: usize = 4_096;
/// More events than this come from a sweep or a mass removal, which no group's prefetch covers.
const MAX_PREFETCHED_EVENT_COUNT: usize = 8;
const EVENT_GROUP_LENGTH: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LogBlockResult {
    /// One per payload, empty for a settlement block.
    pub results: Vec<PayloadResults>,
    /// One per payload.
    pub usage: Vec<PayloadUsage>,
    pub closed_batches: Vec<ReceiptBatch>,
    /// Empty unless [`MatchingEngine::set_event_recording`] enabled them.
    pub events: Vec<BookEvent>,
    pub fill_count: u64,
}

impl LogBlockResult {
    /// Returns one list per payload.
    pub fn list_results(&self) -> Vec<Vec<RequestResult>> {
        self.results.iter().map(PayloadResults::to_vec).collect()
    }
}

#[derive(Clone)]
pub struct MatchingEngine {
    risk: PreTradeRisk,
    books: OrderBooks,
    post_trade: PostTrade,
    /// The events that `process_events` has not consumed yet.
    events: Vec<MatchEvent>,
    /// The `expires_at` of the executing request; 0 between requests.
    request_expires_at: Timestamp,
    /// The session of the executing request; `None` between requests.
    request_session: Option<RequestSession>,
    /// That of the executing `Place` action, or of the block's next one.
    placement: Placement,
    /// `None` while a block's `Pipeline` has it.
    sequencer: Option<Box<Sequencer>>,
    worker: WorkerThread,
    log_height: BlockHeight,
    /// The halted markets that had an order after the last settlement block, in ascending order.
    halted_markets: Vec<MarketId>,
    /// Present only under rules version 3, once the log holds a settlement block of those rules.
    ledger_age: Option<LedgerAge>,
    /// `None` under the rules before version 4.
    ledger_lease: Option<LedgerLease>,
    /// How many more orders the current block may expire.
    expiry_budget: usize,
    long_searches: auctions::LongSearches,
    /// Present while the last block is speculative.
    savepoint: Option<Savepoint>,
}

impl MatchingEngine {
    /// Starts with empty books after the order log block `anchor`. The generation, the batch
    /// chain and the receipt sequences continue from `ledger`.
    pub fn new(mut ledger: Ledger, anchor: &BlockHeader) -> Self {
        ledger.unshare_locks();
        let ledger_lease = LedgerLease::for_book_start(&ledger);
        let mut engine = Self::create_empty(ledger, anchor.height, anchor.timestamp);
        engine.risk.restore_suspensions();
        Self { ledger_lease, ..engine }
    }

    fn create_empty(ledger: Ledger, log_height: BlockHeight, log_time: Timestamp) -> Self {
        let template = BatchHeader {
            chain_id: *ledger.get_chain_id(),
            epoch: Epoch(0),
            book_generation: ledger.get_book_generation(),
            batch_sequence: 0,
            parent_digest: Digest::ZERO,
            deadline: LedgerTime(0),
            receipt_count: 0,
            receipts_root: Digest::ZERO,
            log_block_digest: Digest::ZERO,
            log_time,
        };
        let mut engine = Self {
            books: OrderBooks::default(),
            sequencer: Some(Box::default()),
            worker: WorkerThread::new("sequencer"),
            log_height,
            halted_markets: Vec::new(),
            ledger_age: None,
            ledger_lease: None,
            expiry_budget: 0,
            long_searches: Default::default(),
            savepoint: None,
            post_trade: PostTrade::new(&ledger),
            risk: PreTradeRisk::new(ledger, template),
            events: Vec::new(),
            request_expires_at: Timestamp(0),
            request_session: None,
            placement: Placement::default(),
        };
        engine.refresh_from_ledger();
        engine
    }

    /// Executes a finalized log block, whose request signatures are already verified.
    /// After `Err`, which means that a settlement payload diverged, the engine is unusable.
    pub fn execute_block(
        &mut self,
        block: &Block,
        payloads: &[LogPayload],
    ) -> Result<LogBlockResult, BlockError> {
        let mut result = self.execute_block_requests(block, payloads);
        result.events.extend(self.apply_block_settlement(payloads)?);
        Ok(result)
    }

    /// The first half of `execute_block`. It comes first so that no ack waits for the second.
    pub fn execute_block_requests(
        &mut self,
        block: &Block,
        payloads: &[LogPayload],
    ) -> LogBlockResult {
        self.assert_final();
        // The previous block's time is final, even if this block is speculative.
        let final_time = self.risk.get_log_time();
        self.list_retention_logs().into_iter().for_each(|it| it.free_expired_segments(final_time));
        self.get_sequencer_mut().sessions.marks.free_expired_entries(final_time);

        let header = block.get_header();
        let is_first_block = self.log_height == self.log_height.round_down_to_anchor();
        self.log_height = header.height;
        let template = &mut self.risk.template;
        template.epoch = header.epoch;
        template.log_block_digest = block.get_digest();
        let log_time = header.timestamp.max(final_time);
        self.close_overdue_batch(log_time);
        self.risk.template.log_time = log_time;
        self.post_trade.closed_orders.start_block(final_time, log_time);
        let is_marked = self.risk.ledger.get_protocol_config().has_refusal_markers
            && payloads
                .iter()
                .any(|it| matches!(it, LogPayload::Requests(batch) if batch.is_refusal_marker()));
        let refuses_orders = is_marked || Some(log_time) > self.get_backlog_time();
        self.pause_auctions(log_time.get_us_since(final_time), refuses_orders);
        if is_first_block {
            self.risk.restore_scheduled_cancels();
            self.refresh_auctions(0);
        }
        if final_time.0 / SECOND_US != log_time.0 / SECOND_US {
            self.advance_breakers();
            if refuses_orders && self.risk.ledger.get_protocol_config().pauses_reference_prices {
                self.risk.unfilled_sides.clear();
            } else {
                self.record_triggered_sides();
                self.risk.advance_reference_prices(&self.books, self.has_deferred_work());
            }
            self.schedule_trigger_checks();
        }
        self.placement = Placement { log_height: header.height, index: 0 };

        self.expiry_budget = self.risk.work_limits.max_expiry_count;
        self.close_due_orders();
        self.report_elapsed_timers(final_time..log_time);
        if !is_marked {
            self.end_due_auctions();
        }
        let (results, mut usage) = self.execute_payloads(payloads);
        if !is_marked {
            self.fire_due_orders();
        }
        self.seal_waiting_fills();
        let credits = std::mem::take(&mut self.post_trade.usage).credits;
        usage.last_mut().into_iter().for_each(|last| last.credits.extend(&credits));
        self.remove_deferred_orders();
        self.issue_safeguard_receipts();
        let closes_batch = header.ends_epoch() || payloads.iter().any(LogPayload::is_settlement);
        self.finish_block(closes_batch, results, usage)
    }

    /// The second half of `execute_block`. It issues no receipt.
    pub fn apply_block_settlement(
        &mut self,
        payloads: &[LogPayload],
    ) -> Result<Vec<BookEvent>, BlockError> {
        self.assert_final();
        for payload in payloads {
            if let LogPayload::Settlement(block) = payload {
                let previous_receipt_deadline = self.risk.template.deadline;
                self.apply_settlement(block)?;
                self.close_due_orders();
                self.report_settlement_closes(block, previous_receipt_deadline);
            }
        }
        Ok(self.finish_events())
    }

    fn get_sequencer(&self) -> &Sequencer {
        self.sequencer.as_ref().expect("no action reads the sequencer")
    }

    fn get_sequencer_mut(&mut self) -> &mut Sequencer {
        self.sequencer.as_mut().expect("no action changes the sequencer")
    }

    fn create_sequencer_context(&self) -> SequencerContext {
        SequencerContext::new(&self.risk, self.log_height)
    }

    fn list_retention_logs(&mut self) -> [&mut RetentionLog; 3] {
        let Sequencer { results, sessions } =
            self.sequencer.as_deref_mut().expect("no block is in progress");
        [results, &mut sessions.tombstones.records, &mut self.risk.sessions.suspensions.additions]
    }

    /// Passes the pending events to both consumers. It precedes each read of the funds or the
    /// receipts, and each change to the `EventContext`.
    #[inline]
    fn process_events(&mut self) {
        if !self.events.is_empty() {
            self.drain_events();
        }
    }

    #[inline(never)]
    fn drain_events(&mut self) {
        let (request_expires_at, placement) = (self.request_expires_at, self.placement);
        for start_index in (0..self.events.len()).step_by(EVENT_GROUP_LENGTH) {
            let range = start_index..self.events.len().min(start_index + EVENT_GROUP_LENGTH);
            if self.events.len() > MAX_PREFETCHED_EVENT_COUNT {
                self.prefetch_events(&self.events[range.clone()]);
            }
            let (events, risk) = (&self.events[range], &mut self.risk);
            events.iter().for_each(|event| risk.apply_event(event));
            let (ledger, template) = (&risk.ledger, &risk.template);
            let context = EventContext { ledger, template, request_expires_at, placement };
            events.iter().for_each(|event| self.post_trade.apply_event(&context, event));
        }
        self.events.clear();
    }

    /// Ends either half of a block, and returns the feed's events.
    fn finish_events(&mut self) -> Vec<BookEvent> {
        assert!(self.events.is_empty(), "process_events precedes the end of a block");
        self.post_trade.closed_orders.submit_orders();
        self.events.shrink_to(MAX_IDLE_EVENT_CAPACITY);
        self.post_trade.feed.as_mut().map(Feed::take_events).unwrap_or_default()
    }

    fn finish_block(
        &mut self,
        closes_batch: bool,
        results: Vec<PayloadResults>,
        usage: Vec<PayloadUsage>,
    ) -> LogBlockResult {
        self.post_trade.batcher.finish_hashing();
        let log_time = self.risk.get_log_time();
        let is_close_due = self.get_batch_close_time().is_some_and(|time| time <= log_time);
        let is_renewal_due = self.get_renewal_time().is_some_and(|time| time <= log_time);
        let Self { risk, post_trade, .. } = self;
        if is_renewal_due {
            post_trade.batcher.issue_batch(&risk.template);
        } else if closes_batch || is_close_due {
            post_trade.batcher.close_batch(&risk.template);
        }
        post_trade.batcher.close_first_batch((&risk.template, risk.ledger.get_rules_version()));
        (risk.scan_budget, risk.sweep_budget) = Default::default();
        LogBlockResult {
            results,
            usage,
            closed_batches: std::mem::take(&mut post_trade.batcher.newly_closed),
            fill_count: std::mem::take(&mut post_trade.block_fill_count),
            events: self.finish_events(),
        }
    }

    /// A batch's time is that of its fills, so one that a stall kept open closes at the previous
    /// block's time, which `template` still has.
    fn close_overdue_batch(&mut self, log_time: Timestamp) {
        let ledger = &self.risk.ledger;
        let interval_us = ledger.get_parameters().receipt_batch_interval_us;
        if ledger.get_protocol_config().closes_overdue_batch
            && self.get_batch_close_time().is_some_and(|time| time.add_us(interval_us) < log_time)
        {
            self.post_trade.batcher.close_batch(&self.risk.template);
        }
    }

    fn get_batch_close_time(&self) -> Option<Timestamp> {
        let interval_us = self.risk.ledger.get_parameters().receipt_batch_interval_us;
        self.post_trade.batcher.get_close_time(interval_us)
    }

    fn apply_settlement(&mut self, settlement: &SettlementBlock) -> Result<(), BlockError> {
        let Self { risk, post_trade, .. } = self;
        let (parent_timestamp, log_time) = (risk.ledger.get_timestamp(), risk.get_log_time());
        let lock_period = risk.ledger.get_lock_period();
        let previous_market_count = risk.ledger.get_markets().len();
        let had_paused_market = risk.ledger.has_paused_market();
        let previous_config = risk.ledger.get_protocol_config();
        risk.ledger.apply_finalized_block(settlement)?;
        let config = risk.ledger.get_protocol_config();
        if config.records_safeguards && !previous_config.records_safeguards {
            risk.mark_all_suspensions();
        }
        if config.binds_schedules_to_keys && !previous_config.binds_schedules_to_keys {
            risk.share_unbound_schedules();
        }
        if risk.ledger.get_protocol_config().tracks_ledger_age {
            self.ledger_age.get_or_insert(LedgerAge::new(parent_timestamp, log_time)).record_block(
                risk.ledger.get_timestamp(),
                log_time,
                risk.ledger.get_parameters().receipt_ttl_us,
            );
        }
        if risk.ledger.get_protocol_config().has_ledger_lease && self.ledger_lease.is_none() {
            let age = self.ledger_age.take();
            self.ledger_lease = Some(LedgerLease::for_activation(&risk.ledger, age, log_time));
        }

        // Whatever a receipt's outcome, `locked` now reflects it.
        let position = risk.ledger.get_finalized_replay_position();
        while let Some((batch, debits)) =
            post_trade.batcher.pop_resolved_batch(position.next_batch_sequence)
        {
            // After a forced closure, the ledger's batches of these sequences are another log's.
            if let Some(lease) = &mut self.ledger_lease
                && batch.get_digest() == position.last_header_digest
            {
                lease.renew(batch.get_header().log_time);
            }
            risk.funds.release_pending(&debits);
        }
        let previous_receipt_deadline = risk.template.deadline;
        self.refresh_from_ledger();
        self.apply_halts(settlement.block.get_transactions());
        self.update_auctions(
            settlement.block.get_transactions(),
            previous_market_count,
            had_paused_market,
        );
        self.update_key_suspensions(settlement);
        for executed in settlement.block.get_transactions() {
            self.risk.reference_prices.apply_transaction(executed);
            if let Some((account, _)) = executed.transaction.get_owner_operation() {
                self.refresh_lock(account, previous_receipt_deadline);
            }
        }
        if lock_period.is_some() && lock_period != self.risk.ledger.get_lock_period() {
            self.expire_automatic_locks();
        }
        Ok(())
    }

    /// Updates what is derived from the ledger's clock, listings and account count.
    fn refresh_from_ledger(&mut self) {
        let PreTradeRisk { ledger, template, timers, .. } = &mut self.risk;
        template.deadline = ledger.get_clock().add_us(ledger.get_parameters().receipt_ttl_us);
        let (markets, account_count) = (ledger.get_markets(), ledger.get_account_count() as usize);
        self.books.grow_to(markets.len(), account_count);
        timers.grow_to(account_count);
        self.post_trade.batcher.refresh_from_ledger(ledger);
        let has_sections = ledger.get_protocol_config().has_snapshot_sections;
        self.list_retention_logs().into_iter().for_each(|log| log.set_replication(has_sections));
        self.post_trade.closed_orders.set_replication(has_sections);
    }
}
