//! Cuts fills and unlocks into receipts and hash-chained batches.
//!
//! The engine closes the open batch before the ledger advances, so all of a batch's receipts
//! share the current deadline. A receipt has one pair of fee rates, so a fill at other rates
//! starts its market's next receipt.
//!
//! A batch that becomes full is hashed on another thread, while its block goes on.

use std::{
    collections::VecDeque,
    sync::{Arc, LazyLock},
};

use bexley_ledger::{Ledger, ReplayPosition};
use bexley_types::{
    AccountId, AssetId, BatchBody, BatchHeader, BookGeneration, Digest, FeeRates, Fill,
    MAX_BLOCK_BATCH_BYTES, MAX_PAYLOADS_PER_BLOCK, MarketId, Payload, Receipt, ReceiptBatch,
    ReceiptBody, RulesVersion, Safeguard, Timestamp, prefetch_value,
};
use borsh::{BorshDeserialize, BorshSerialize};

use super::open_batch::{FillsHeader, OpenBatch, count_fill_bytes};
use crate::{collections::UndoLog, engine::risk::funds::Debit, parallel::WorkerThread};

/// Bounds a receipt without its fills: the length prefix (2), `market` (3), `sequence` (10), the
/// variant (1), and the larger variant's fields (10 + 5 + 5 + 2). A move's take one more, and its
/// `sequence`, which is below 2^63, one less.
const MAX_RECEIPT_OVERHEAD_BYTES: usize = 38;
/// Bounds `count_fill_bytes`.
const MAX_FILL_BYTES: usize = 51;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct MarketCursor {
    next_receipt_sequence: u64,
    next_fill_sequence: u64,
    /// The market's last receipt in the open batch.
    open_receipt_index: Option<u32>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct BatchCursor {
    next_batch_sequence: u64,
    last_header_digest: Digest,
    /// Zero until the generation's first batch.
    last_closed_at: Timestamp,
    next_unlock_sequence: u64,
    /// An upper bound on the open batch's body.
    open_byte_count: u32,
}

/// Everything that a snapshot stores about the batcher, except receipts.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct BatcherCursors(BatchCursor, Vec<MarketCursor>);

/// The first thread that needs it computes it.
type LazyBatch = Arc<LazyLock<ReceiptBatch, Box<dyn FnOnce() -> ReceiptBatch + Send>>>;

#[derive(Clone)]
pub struct Batcher {
    cursor: BatchCursor,
    /// By market.
    markets: Vec<MarketCursor>,
    market_undo_log: UndoLog<(MarketId, MarketCursor)>,
    open: OpenBatch,
    /// Closed batches that the embedded ledger has not consumed, oldest first.
    unresolved: VecDeque<ReceiptBatch>,
    /// The batches that follow `unresolved`, until `finish_hashing`. The three fields below include
    /// them, and `cursor.last_header_digest` does not.
    unhashed: Vec<LazyBatch>,
    /// One list for each batch.
    unresolved_debits: VecDeque<Vec<Debit>>,
    unresolved_receipt_count: u64,
    /// The sum of `count_block_bytes` over `unresolved`.
    unresolved_byte_count: usize,
    /// What fits the settlement blocks that advance the ledger clock by half of `receipt_ttl_us`.
    /// It is `None` before rules version 3.
    max_unresolved_byte_count: Option<usize>,
    /// The batches that the current block has closed.
    pub newly_closed: Vec<ReceiptBatch>,
    worker: WorkerThread,
}

/// What executing requests can change, apart from the markets: it only appends to `unresolved`.
#[derive(Clone)]
pub struct BatcherSavepoint {
    cursor: BatchCursor,
    open: OpenBatch,
    unresolved_batch_count: usize,
    unresolved_receipt_count: u64,
    unresolved_byte_count: usize,
}

impl Batcher {
    pub fn new(ledger: &Ledger) -> Self {
        let position = ledger.get_finalized_replay_position();
        let cursor = BatchCursor {
            next_batch_sequence: position.next_batch_sequence,
            last_header_digest: position.last_header_digest,
            last_closed_at: Timestamp(0),
            next_unlock_sequence: ledger.get_next_receipt_sequence(MarketId::UNLOCK),
            open_byte_count: 0,
        };
        Self {
            cursor,
            markets: Vec::new(),
            market_undo_log: UndoLog::default(),
            open: OpenBatch::default(),
            unresolved: VecDeque::new(),
            unresolved_debits: VecDeque::new(),
            unresolved_receipt_count: 0,
            unresolved_byte_count: 0,
            max_unresolved_byte_count: None,
            newly_closed: Vec::new(),
            unhashed: Vec::new(),
            worker: WorkerThread::new("receipts"),
        }
    }

    pub fn start_speculation(&mut self) -> BatcherSavepoint {
        self.market_undo_log.start_recording();
        // Any other market's first change starts a receipt.
        for market in self.open.iter_markets() {
            self.market_undo_log.record_change(|| (market, self.markets[usize::from(market.0)]));
        }
        BatcherSavepoint {
            cursor: self.cursor,
            open: self.open.clone(),
            unresolved_batch_count: self.unresolved.len(),
            unresolved_receipt_count: self.unresolved_receipt_count,
            unresolved_byte_count: self.unresolved_byte_count,
        }
    }

    pub fn finish_speculation(&mut self, reverts: bool) {
        for (market, previous) in self.market_undo_log.finish_recording(reverts) {
            self.markets[usize::from(market.0)] = previous;
        }
    }

    pub fn restore_savepoint(&mut self, savepoint: BatcherSavepoint) {
        (self.cursor, self.open) = (savepoint.cursor, savepoint.open);
        self.unresolved.truncate(savepoint.unresolved_batch_count);
        self.unresolved_debits.truncate(savepoint.unresolved_batch_count);
        self.unresolved_receipt_count = savepoint.unresolved_receipt_count;
        self.unresolved_byte_count = savepoint.unresolved_byte_count;
    }

    /// Returns the cursors, and the encoding of each open receipt.
    pub fn capture_open_batch(&self) -> (BatcherCursors, Vec<Vec<u8>>) {
        let mut receipts = Vec::new();
        self.open.encode_receipts(|bytes| receipts.push(bytes.to_vec()));
        (BatcherCursors(self.cursor, self.markets.clone()), receipts)
    }

    /// Takes the output of `capture_open_batch`, and the receipts' debits.
    pub fn restore_open_batch(
        &mut self,
        cursors: BatcherCursors,
        receipts: &[Receipt],
        debits: Vec<Debit>,
    ) {
        BatcherCursors(self.cursor, self.markets) = cursors;
        self.open.debits = debits;
        for receipt @ &Receipt { market, sequence, ref body } in receipts {
            let &ReceiptBody::Fills { first_fill_sequence, fee_rates, ref fills } = body else {
                self.open.push_unlock(receipt);
                continue;
            };
            let header = FillsHeader { market, sequence, first_fill_sequence, fee_rates };
            let index = self.open.push_receipt(Some(header));
            fills.iter().for_each(|fill| self.open.push_fill(index, fill));
        }
    }

    /// Follows the ledger's listings and parameters.
    pub fn refresh_from_ledger(&mut self, ledger: &Ledger) {
        for index in self.markets.len()..ledger.get_markets().len() {
            self.markets.push(MarketCursor {
                next_receipt_sequence: ledger.get_next_receipt_sequence(MarketId(index as u16)),
                next_fill_sequence: 1,
                open_receipt_index: None,
            });
        }
        let parameters = ledger.get_parameters();
        let block_count =
            (parameters.receipt_ttl_us / 2 / parameters.max_clock_step_us.max(1)).max(1);
        self.max_unresolved_byte_count = (ledger.get_protocol_config().bounds_unresolved_bytes)
            .then(|| (block_count as usize).saturating_mul(MAX_BLOCK_BATCH_BYTES));
    }

    pub fn get_position(&self) -> ReplayPosition {
        let BatchCursor { next_batch_sequence, last_header_digest, .. } = self.cursor;
        ReplayPosition { next_batch_sequence, last_header_digest }
    }

    pub fn get_unresolved_batches(&self) -> &VecDeque<ReceiptBatch> {
        &self.unresolved
    }

    /// Includes the open batch.
    pub fn count_unresolved_receipts(&self) -> u64 {
        self.unresolved_receipt_count + self.open.count_receipts() as u64
    }

    /// Returns how many more fills are sure to fit `max_unresolved_byte_count`.
    #[inline]
    pub fn compute_fill_capacity(&self) -> usize {
        let byte_count = self.unresolved_byte_count + self.cursor.open_byte_count as usize;
        self.max_unresolved_byte_count.map_or(usize::MAX, |max_count| {
            max_count.saturating_sub(byte_count) / (MAX_FILL_BYTES + MAX_RECEIPT_OVERHEAD_BYTES)
        })
    }

    #[inline(always)]
    pub fn prefetch_market(&self, market: MarketId) {
        prefetch_value(self.markets.as_ptr().wrapping_add(market.0.into()));
    }

    pub fn get_next_fill_sequence(&self, market: MarketId) -> u64 {
        self.markets[usize::from(market.0)].next_fill_sequence
    }

    pub fn get_next_unlock_sequence(&self) -> u64 {
        self.cursor.next_unlock_sequence
    }

    /// Returns 0 until the generation's first batch.
    pub fn get_last_close_time(&self) -> Timestamp {
        self.cursor.last_closed_at
    }

    /// Returns `None` if the open batch is empty.
    pub fn get_close_time(&self, batch_interval_us: u64) -> Option<Timestamp> {
        (self.open.count_receipts() > 0)
            .then(|| self.cursor.last_closed_at.add_us(batch_interval_us))
    }

    /// Returns the fill's sequence. `template` heads a batch that becomes full.
    pub fn append_fill(
        &mut self,
        (template, rules_version): (&BatchHeader, RulesVersion),
        market: MarketId,
        fee_rates: FeeRates,
        fill: &Fill,
        debits: [Debit; 2],
    ) -> u64 {
        let fill_byte_count = count_fill_bytes(fill);
        self.close_batch_if_full((template, rules_version), fill_byte_count);
        self.cursor.open_byte_count += fill_byte_count as u32;
        let cursor = &mut self.markets[usize::from(market.0)];
        let (sequence, first_fill_sequence) =
            (cursor.next_receipt_sequence, cursor.next_fill_sequence);
        let open_index =
            cursor.open_receipt_index.filter(|it| self.open.accepts_fill(*it, fee_rates));
        let index = open_index.unwrap_or_else(|| {
            self.market_undo_log.record_change(|| (market, *cursor));
            cursor.next_receipt_sequence += 1;
            self.cursor.open_byte_count += MAX_RECEIPT_OVERHEAD_BYTES as u32;
            let header = FillsHeader { market, sequence, first_fill_sequence, fee_rates };
            *cursor.open_receipt_index.insert(self.open.push_receipt(Some(header)))
        });
        cursor.next_fill_sequence += 1;
        self.open.push_fill(index, fill);
        self.open.debits.extend(debits);
        first_fill_sequence
    }

    /// With `recipient`, it appends a move.
    pub fn append_unlock(
        &mut self,
        (template, rules_version): (&BatchHeader, RulesVersion),
        (account, asset): (AccountId, AssetId),
        recipient: Option<AccountId>,
        atoms: u64,
    ) {
        let body = match recipient {
            None => ReceiptBody::Unlock { account, asset, atoms },
            Some(recipient) => ReceiptBody::Move { account, recipient, asset, atoms },
        };
        self.append_account_receipt((template, rules_version), body, 0);
        self.open.debits.push(((account, asset), atoms));
    }

    pub fn append_safeguard(
        &mut self,
        context: (&BatchHeader, RulesVersion),
        account: AccountId,
        safeguard: Safeguard,
    ) {
        let key_byte_count = match safeguard {
            Safeguard::Schedule { .. } => 0,
            Safeguard::Suspension { public_key, .. }
            | Safeguard::KeySchedule { public_key, .. } => public_key.len(),
        };
        let body = ReceiptBody::Safeguard { account, safeguard };
        self.append_account_receipt(context, body, key_byte_count);
    }

    /// `extra_byte_count` is the part of `body` that `MAX_RECEIPT_OVERHEAD_BYTES` does not cover.
    fn append_account_receipt(
        &mut self,
        context: (&BatchHeader, RulesVersion),
        body: ReceiptBody,
        extra_byte_count: usize,
    ) {
        self.close_batch_if_full(context, extra_byte_count);
        let sequence = self.cursor.next_unlock_sequence;
        self.cursor.next_unlock_sequence += 1;
        self.cursor.open_byte_count += (MAX_RECEIPT_OVERHEAD_BYTES + extra_byte_count) as u32;
        self.open.push_unlock(&Receipt { market: MarketId::UNLOCK, sequence, body });
    }

    fn close_batch_if_full(
        &mut self,
        (template, rules_version): (&BatchHeader, RulesVersion),
        fill_byte_count: usize,
    ) {
        let max_byte_count = rules_version.get_config().full_batch_bytes;
        let added_byte_count = MAX_RECEIPT_OVERHEAD_BYTES + fill_byte_count;
        if self.cursor.open_byte_count as usize + added_byte_count > max_byte_count
            && self.open.count_receipts() > 0
        {
            let batch = self.start_batch(template);
            self.worker.submit_job(move || _ = LazyLock::force(&batch));
        }
    }

    /// Does nothing if the open batch is empty.
    pub fn close_batch(&mut self, template: &BatchHeader) {
        if self.open.count_receipts() > 0 {
            self.issue_batch(template);
        }
    }

    /// From rules version 3, closes the first batch after a forced closure at once, even if it is
    /// empty, because settlement checkpoints and pruning pause until that batch is final.
    pub fn close_first_batch(&mut self, (template, rules_version): (&BatchHeader, RulesVersion)) {
        if self.cursor.last_closed_at == Timestamp(0)
            && template.book_generation > BookGeneration(0)
            && rules_version.get_config().closes_first_batch_immediately
        {
            self.issue_batch(template);
        }
    }

    /// Closes the open batch, even if it is empty.
    pub fn issue_batch(&mut self, template: &BatchHeader) {
        self.start_batch(template);
        self.finish_hashing();
    }

    /// Closes the open batch, and leaves its hashing to the first reader of the result.
    fn start_batch(&mut self, template: &BatchHeader) -> LazyBatch {
        let (cursor, mut body, mut byte_count) = (&mut self.cursor, BatchBody::default(), 0);
        self.open.encode_receipts(|bytes| {
            assert!(body.try_append(bytes), "open_byte_count bounds the batch body");
            byte_count += size_of::<u16>() + bytes.len();
        });
        for market in self.open.iter_markets() {
            self.markets[usize::from(market.0)].open_receipt_index = None;
        }
        let (batch_sequence, parent_digest) =
            (cursor.next_batch_sequence, cursor.last_header_digest);
        let mut header = BatchHeader { batch_sequence, parent_digest, ..*template };
        let parent = self.unhashed.last().cloned();
        let batch: LazyBatch = Arc::new(LazyLock::new(Box::new(move || {
            header.parent_digest = parent.map_or(parent_digest, |parent| parent.get_digest());
            ReceiptBatch::new(header, body)
        })));
        cursor.next_batch_sequence += 1;
        cursor.last_closed_at = template.log_time;
        cursor.open_byte_count = 0;
        self.unresolved_receipt_count += self.open.count_receipts() as u64;
        self.unresolved_byte_count += count_block_bytes(size_of::<BatchHeader>() + byte_count);
        self.unresolved_debits.push_back(self.open.clear());
        self.unhashed.push(batch.clone());
        batch
    }

    /// Precedes each read of the closed batches. The backlog check needs none, because a batch of
    /// the current block has its whole lifetime left.
    pub fn finish_hashing(&mut self) {
        for batch in self.unhashed.drain(..) {
            let batch = ReceiptBatch::clone(&batch);
            self.cursor.last_header_digest = batch.get_digest();
            self.newly_closed.push(batch.clone());
            self.unresolved.push_back(batch);
        }
    }

    pub fn push_unresolved_batch(&mut self, batch: ReceiptBatch, debits: Vec<Debit>) {
        self.unresolved_receipt_count += u64::from(batch.get_header().receipt_count);
        self.unresolved_byte_count += count_block_bytes(batch.count_bytes());
        self.unresolved.push_back(batch);
        self.unresolved_debits.push_back(debits);
    }

    /// Removes the oldest batch if its sequence is below the ledger's `next_batch_sequence`.
    pub fn pop_resolved_batch(
        &mut self,
        next_batch_sequence: u64,
    ) -> Option<(ReceiptBatch, Vec<Debit>)> {
        let batch = (self.unresolved)
            .pop_front_if(|batch| batch.get_header().batch_sequence < next_batch_sequence)?;
        self.unresolved_receipt_count -= u64::from(batch.get_header().receipt_count);
        self.unresolved_byte_count -= count_block_bytes(batch.count_bytes());
        Some((batch, self.unresolved_debits.pop_front()?))
    }
}

/// Returns the part of a settlement block's capacity that a batch takes, by its length or by count.
fn count_block_bytes(batch_byte_count: usize) -> usize {
    batch_byte_count.max(MAX_BLOCK_BATCH_BYTES / MAX_PAYLOADS_PER_BLOCK)
}
