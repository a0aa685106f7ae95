//! Executes order log blocks against the books and the embedded ledger.
//!
//! The ledger is exactly at the last block's `settlement_height`, and never speculates. Every
//! expiry uses log time or the ledger clock.

mod actions;
mod batcher;
mod clearing;
mod expiry;
mod funds;
mod halts;
mod ledger_age;
mod legacy_snapshot;
mod order_limits;
mod prefetch;
mod queries;
mod removals;
mod requests;
mod restore;
mod results;
mod scan_budget;
mod snapshot;
mod speculation;
mod timers;
mod usage;

use batcher::Batcher;
use bexley_ledger::{BlockError, Ledger};
use bexley_types::{
    BatchHeader, Block, BlockHeader, BlockHeight, Digest, Epoch, LedgerTime, LogPayload, MarketId,
    MarketStatus, ReceiptBatch, RequestResult, SettlementBlock, Timestamp, Transaction,
};
pub use clearing::BookEvent;
use clearing::Clearing;
use funds::list_receipt_debits;
use ledger_age::LedgerAge;
use prefetch::Prefetcher;
pub use requests::AdmissionRule;
pub use restore::{EngineRestorer, RestoreError};
pub use results::PayloadResults;
use speculation::Savepoint;
pub use usage::PayloadUsage;

use crate::{book::OrderBooks, collections::RetentionLog};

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
    books: OrderBooks,
    clearing: Clearing,
    /// The retry record, by account and request ID.
    retained_results: RetentionLog,
    log_height: BlockHeight,
    /// The markets whose books are empty or being emptied.
    halted_markets: Vec<MarketId>,
    /// `None` until the log holds a settlement block of rules version 3.
    ledger_age: Option<LedgerAge>,
    /// How many more orders the current block may expire.
    expiry_budget: usize,
    /// Present while the last block is speculative.
    savepoint: Option<Savepoint>,
}

impl MatchingEngine {
    /// Starts with empty books after the order log block `anchor`. The generation, the batch
    /// chain and the receipt sequences continue from `ledger`.
    pub fn new(mut ledger: Ledger, anchor: &BlockHeader) -> Self {
        ledger.unshare_locks();
        Self::create_empty(ledger, anchor.height, anchor.timestamp)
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
            retained_results: RetentionLog::default(),
            log_height,
            halted_markets: Vec::new(),
            ledger_age: None,
            expiry_budget: 0,
            savepoint: None,
            clearing: Clearing {
                batcher: Batcher::new(&ledger),
                ledger,
                funds: Default::default(),
                reference_prices: Default::default(),
                halt_closures: Default::default(),
                timers: Default::default(),
                closed_orders: RetentionLog::default(),
                template,
                request_expires_at: Timestamp(0),
                events: None,
                block_fill_count: 0,
                scan_budget: Default::default(),
                sweep_budget: Default::default(),
                usage: PayloadUsage::default(),
            },
        };
        engine.refresh_from_ledger();
        engine
    }

    /// Recording is off by default, and after a restore, because only gateways read events.
    pub fn set_event_recording(&mut self, is_enabled: bool) {
        self.clearing.events = is_enabled.then(Vec::new);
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
        let final_time = self.clearing.get_log_time();
        self.retained_results.free_expired_segments(final_time);
        self.clearing.closed_orders.free_expired_segments(final_time);

        let header = block.get_header();
        self.log_height = header.height;
        let template = &mut self.clearing.template;
        template.epoch = header.epoch;
        template.log_block_digest = block.get_digest();
        let log_time = header.timestamp.max(final_time);
        self.close_overdue_batch(log_time);
        self.clearing.template.log_time = log_time;
        self.advance_reference_prices(final_time);

        let mut results = Vec::with_capacity(payloads.len());
        let mut usage = Vec::with_capacity(payloads.len());
        self.expiry_budget = expiry::MAX_EXPIRIES_PER_BLOCK;
        let requests: Vec<_> =
            payloads.iter().flat_map(LogPayload::get_requests).map(|s| &s.request).collect();
        let (mut end_index, mut prefetcher) = (0, Prefetcher::default());
        for payload in payloads {
            self.close_due_orders();
            let start_index = end_index;
            end_index += payload.get_requests().len();
            self.clearing.usage = PayloadUsage::new(&requests[start_index..end_index]);
            results.push(self.execute_requests(&requests, start_index..end_index, &mut prefetcher));
            usage.push(std::mem::take(&mut self.clearing.usage));
        }
        self.close_due_orders();
        self.remove_deferred_orders();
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
                self.apply_settlement(block)?;
                self.close_due_orders();
            }
        }
        Ok(self.take_events())
    }

    fn take_events(&mut self) -> Vec<BookEvent> {
        self.clearing.events.as_mut().map(std::mem::take).unwrap_or_default()
    }

    fn finish_block(
        &mut self,
        closes_batch: bool,
        results: Vec<PayloadResults>,
        usage: Vec<PayloadUsage>,
    ) -> LogBlockResult {
        let log_time = self.clearing.get_log_time();
        let is_close_due = self.get_batch_close_time().is_some_and(|time| time <= log_time);
        let clearing = &mut self.clearing;
        if closes_batch || is_close_due {
            clearing.batcher.close_batch(&clearing.template);
        }
        clearing
            .batcher
            .close_first_batch((&clearing.template, clearing.ledger.get_rules_version()));
        (clearing.scan_budget, clearing.sweep_budget) = Default::default();
        LogBlockResult {
            results,
            usage,
            closed_batches: std::mem::take(&mut clearing.batcher.newly_closed),
            fill_count: std::mem::take(&mut clearing.block_fill_count),
            events: self.take_events(),
        }
    }

    /// A batch's time is that of its fills, so one that a stall kept open closes at the previous
    /// block's time, which `template` still has.
    fn close_overdue_batch(&mut self, log_time: Timestamp) {
        let ledger = &self.clearing.ledger;
        let interval_us = ledger.get_parameters().receipt_batch_interval_us;
        if ledger.get_protocol_config().closes_overdue_batch
            && self.get_batch_close_time().is_some_and(|time| time.add_us(interval_us) < log_time)
        {
            self.clearing.batcher.close_batch(&self.clearing.template);
        }
    }

    fn get_batch_close_time(&self) -> Option<Timestamp> {
        let interval_us = self.clearing.ledger.get_parameters().receipt_batch_interval_us;
        self.clearing.batcher.get_close_time(interval_us)
    }

    fn apply_settlement(&mut self, settlement: &SettlementBlock) -> Result<(), BlockError> {
        let clearing = &mut self.clearing;
        let (parent_timestamp, log_time) =
            (clearing.ledger.get_timestamp(), clearing.get_log_time());
        clearing.ledger.apply_finalized_block(settlement)?;
        if clearing.ledger.get_protocol_config().tracks_ledger_age {
            self.ledger_age.get_or_insert(LedgerAge::new(parent_timestamp, log_time)).record_block(
                clearing.ledger.get_timestamp(),
                log_time,
                clearing.ledger.get_parameters().receipt_ttl_us,
            );
        }

        // Whatever a receipt's outcome, `locked` now reflects it.
        let next_sequence = clearing.ledger.get_finalized_replay_position().next_batch_sequence;
        while let Some(batch) = clearing.batcher.pop_resolved_batch(next_sequence) {
            let debits =
                list_receipt_debits(clearing.ledger.get_markets(), batch.get_body().iter());
            clearing.funds.release_pending(&debits.expect("the engine's own batch is valid"));
        }
        let previous_receipt_deadline = clearing.template.deadline;
        settlement.block.get_transactions().iter().for_each(|executed| self.record_halt(executed));
        self.refresh_from_ledger();
        for executed in settlement.block.get_transactions() {
            self.clearing.reference_prices.apply_transaction(executed);
            if let Transaction::Owner { command, .. } = &executed.transaction {
                self.refresh_lock(command.account, previous_receipt_deadline);
            }
        }
        Ok(())
    }

    /// Updates what is derived from the ledger's clock, listings and account count.
    fn refresh_from_ledger(&mut self) {
        let Clearing { ledger, template, timers, batcher, .. } = &mut self.clearing;
        template.deadline = ledger.get_clock().add_us(ledger.get_parameters().receipt_ttl_us);
        let (markets, account_count) = (ledger.get_markets(), ledger.get_account_count() as usize);
        self.books.grow_to(markets.len(), account_count);
        timers.grow_to(account_count);
        batcher.add_listed_markets(ledger);

        let halted_markets = ((0..u16::MAX).map(MarketId).zip(markets))
            .filter_map(|(id, market)| (market.status == MarketStatus::Halted).then_some(id))
            .collect();
        for market in std::mem::replace(&mut self.halted_markets, halted_markets) {
            if self.clearing.get_market(market).status != MarketStatus::Halted {
                self.end_halt(market);
            }
        }
    }
}
