//! Cuts fills and unlocks into receipts and hash-chained batches.
//!
//! The engine closes the open batch before the ledger advances, so all of a batch's receipts
//! share the current deadline. A receipt has one pair of fee rates, so a fill at other rates
//! starts its market's next receipt.

use std::collections::VecDeque;

use bexley_ledger::{Ledger, ReplayPosition};
use bexley_types::{
    BatchBody, BatchHeader, BookGeneration, Digest, FeeRates, Fill, MAX_BLOCK_BATCH_BYTES,
    MAX_FILLS_PER_RECEIPT, MAX_PAYLOADS_PER_BLOCK, MarketId, Payload, Receipt, ReceiptBatch,
    ReceiptBody, RulesVersion, Timestamp, prefetch_value,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::append_value as append_encoding;

/// Bounds a receipt without its fills: the length prefix (2), `market` (3), `sequence` (10), the
/// variant (1), and the larger variant's fields (10 + 5 + 5 + 2).
const MAX_RECEIPT_OVERHEAD_BYTES: usize = 38;
/// Bounds `count_fill_bytes`.
const MAX_FILL_BYTES: usize = 51;
/// They hold at most 12 MiB.
const MAX_SPARE_FILL_LIST_COUNT: usize = 512;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct MarketCursor {
    next_receipt_sequence: u64,
    next_fill_sequence: u64,
    /// The market's last receipt in the open batch.
    open_receipt_index: Option<u32>,
}

/// Everything that a snapshot stores about the batcher, except receipts.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct BatchCursor {
    next_batch_sequence: u64,
    last_header_digest: Digest,
    /// Zero until the generation's first batch.
    last_closed_at: Timestamp,
    next_unlock_sequence: u64,
    /// An upper bound on the open batch's body.
    open_byte_count: u32,
    markets: Vec<MarketCursor>,
}

#[derive(Clone)]
pub struct Batcher {
    pub cursor: BatchCursor,
    pub open_receipts: Vec<Receipt>,
    /// Closed batches that the embedded ledger has not consumed, oldest first.
    unresolved: VecDeque<ReceiptBatch>,
    unresolved_receipt_count: u64,
    /// The sum of `count_block_bytes` over `unresolved`.
    unresolved_byte_count: usize,
    /// The batches that the current block has closed.
    pub newly_closed: Vec<ReceiptBatch>,
    /// Empty lists for the fills of new receipts.
    spare_fill_lists: Vec<Vec<Fill>>,
}

/// What executing requests can change: it only appends to `Batcher::unresolved`.
#[derive(Clone)]
pub struct BatcherSavepoint {
    cursor: BatchCursor,
    open_receipts: Vec<Receipt>,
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
            markets: Vec::new(),
        };
        Self {
            cursor,
            open_receipts: Vec::new(),
            unresolved: VecDeque::new(),
            unresolved_receipt_count: 0,
            unresolved_byte_count: 0,
            newly_closed: Vec::new(),
            spare_fill_lists: Vec::new(),
        }
    }

    pub fn create_savepoint(&self) -> BatcherSavepoint {
        BatcherSavepoint {
            cursor: self.cursor.clone(),
            open_receipts: self.open_receipts.clone(),
            unresolved_batch_count: self.unresolved.len(),
            unresolved_receipt_count: self.unresolved_receipt_count,
            unresolved_byte_count: self.unresolved_byte_count,
        }
    }

    pub fn restore_savepoint(&mut self, savepoint: BatcherSavepoint) {
        (self.cursor, self.open_receipts) = (savepoint.cursor, savepoint.open_receipts);
        self.unresolved.truncate(savepoint.unresolved_batch_count);
        self.unresolved_receipt_count = savepoint.unresolved_receipt_count;
        self.unresolved_byte_count = savepoint.unresolved_byte_count;
    }

    pub fn add_listed_markets(&mut self, ledger: &Ledger) {
        for index in self.cursor.markets.len()..ledger.get_markets().len() {
            self.cursor.markets.push(MarketCursor {
                next_receipt_sequence: ledger.get_next_receipt_sequence(MarketId(index as u16)),
                next_fill_sequence: 1,
                open_receipt_index: None,
            });
        }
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
        self.unresolved_receipt_count + self.open_receipts.len() as u64
    }

    /// Returns how many more fills are sure to fit the settlement blocks that advance the ledger
    /// clock by half of `receipt_ttl_us`. There is no limit before rules version 3.
    #[inline]
    pub fn compute_fill_capacity(&self, ledger: &Ledger) -> usize {
        if !ledger.get_protocol_config().bounds_unresolved_bytes {
            return usize::MAX;
        }
        let parameters = ledger.get_parameters();
        let block_count =
            (parameters.receipt_ttl_us / 2 / parameters.max_clock_step_us.max(1)).max(1);
        let byte_count = self.unresolved_byte_count + self.cursor.open_byte_count as usize;
        (block_count as usize).saturating_mul(MAX_BLOCK_BATCH_BYTES).saturating_sub(byte_count)
            / (MAX_FILL_BYTES + MAX_RECEIPT_OVERHEAD_BYTES)
    }

    #[inline(always)]
    pub fn prefetch_market(&self, market: MarketId) {
        prefetch_value(self.cursor.markets.as_ptr().wrapping_add(market.0.into()));
    }

    pub fn get_next_fill_sequence(&self, market: MarketId) -> u64 {
        self.cursor.markets[usize::from(market.0)].next_fill_sequence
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
        (!self.open_receipts.is_empty())
            .then(|| self.cursor.last_closed_at.add_us(batch_interval_us))
    }

    /// Returns the fill's sequence. `template` heads a batch that becomes full.
    pub fn append_fill(
        &mut self,
        (template, rules_version): (&BatchHeader, RulesVersion),
        market: MarketId,
        fee_rates: FeeRates,
        fill: Fill,
    ) -> u64 {
        let fill_byte_count = count_fill_bytes(&fill);
        self.close_batch_if_full((template, rules_version), fill_byte_count);
        self.cursor.open_byte_count += fill_byte_count as u32;
        let cursor = &mut self.cursor.markets[usize::from(market.0)];
        let fill_sequence = cursor.next_fill_sequence;
        cursor.next_fill_sequence += 1;
        let receipt =
            cursor.open_receipt_index.and_then(|i| self.open_receipts.get_mut(i as usize));
        if let Some(Receipt {
            body: ReceiptBody::Fills { fills, fee_rates: open_rates, .. }, ..
        }) = receipt
            && *open_rates == fee_rates
            && fills.len() < MAX_FILLS_PER_RECEIPT
        {
            fills.push(fill);
            return fill_sequence;
        }
        let sequence = cursor.next_receipt_sequence;
        cursor.next_receipt_sequence += 1;
        cursor.open_receipt_index = Some(self.open_receipts.len() as u32);
        let mut fills = self.spare_fill_lists.pop().unwrap_or_default();
        fills.push(fill);
        let body = ReceiptBody::Fills { first_fill_sequence: fill_sequence, fee_rates, fills };
        self.open_receipt(Receipt { market, sequence, body });
        fill_sequence
    }

    pub fn append_unlock(
        &mut self,
        (template, rules_version): (&BatchHeader, RulesVersion),
        body: ReceiptBody,
    ) {
        self.close_batch_if_full((template, rules_version), 0);
        let sequence = self.cursor.next_unlock_sequence;
        self.cursor.next_unlock_sequence += 1;
        self.open_receipt(Receipt { market: MarketId::UNLOCK, sequence, body });
    }

    fn open_receipt(&mut self, receipt: Receipt) {
        self.cursor.open_byte_count += MAX_RECEIPT_OVERHEAD_BYTES as u32;
        self.open_receipts.push(receipt);
    }

    fn close_batch_if_full(
        &mut self,
        (template, rules_version): (&BatchHeader, RulesVersion),
        fill_byte_count: usize,
    ) {
        let max_byte_count = rules_version.get_config().full_batch_bytes;
        let added_byte_count = MAX_RECEIPT_OVERHEAD_BYTES + fill_byte_count;
        if self.cursor.open_byte_count as usize + added_byte_count > max_byte_count {
            self.close_batch(template);
        }
    }

    /// Does nothing if the open batch is empty.
    pub fn close_batch(&mut self, template: &BatchHeader) {
        if !self.open_receipts.is_empty() {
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
        let cursor = &mut self.cursor;
        let (mut body, mut bytes) = (BatchBody::default(), Vec::new());
        for receipt in self.open_receipts.drain(..) {
            bytes.clear();
            append_encoding(&mut bytes, &receipt);
            assert!(body.try_append(&bytes), "open_byte_count bounds the batch body");
            if let Some(market) = cursor.markets.get_mut(usize::from(receipt.market.0)) {
                market.open_receipt_index = None;
            }
            if let ReceiptBody::Fills { mut fills, .. } = receipt.body
                && self.spare_fill_lists.len() < MAX_SPARE_FILL_LIST_COUNT
            {
                fills.clear();
                self.spare_fill_lists.push(fills);
            }
        }
        let (batch_sequence, parent_digest) =
            (cursor.next_batch_sequence, cursor.last_header_digest);
        let batch =
            ReceiptBatch::new(BatchHeader { batch_sequence, parent_digest, ..*template }, body);
        cursor.next_batch_sequence += 1;
        cursor.last_header_digest = batch.get_digest();
        cursor.last_closed_at = template.log_time;
        cursor.open_byte_count = 0;
        self.newly_closed.push(batch.clone());
        self.push_unresolved_batch(batch);
    }

    pub fn push_unresolved_batch(&mut self, batch: ReceiptBatch) {
        self.unresolved_receipt_count += u64::from(batch.get_header().receipt_count);
        self.unresolved_byte_count += count_block_bytes(&batch);
        self.unresolved.push_back(batch);
    }

    /// Removes the oldest batch if its sequence is below the ledger's `next_batch_sequence`.
    pub fn pop_resolved_batch(&mut self, next_batch_sequence: u64) -> Option<ReceiptBatch> {
        let batch = (self.unresolved)
            .pop_front_if(|batch| batch.get_header().batch_sequence < next_batch_sequence)?;
        self.unresolved_receipt_count -= u64::from(batch.get_header().receipt_count);
        self.unresolved_byte_count -= count_block_bytes(&batch);
        Some(batch)
    }
}

/// Returns the part of a settlement block's capacity that `batch` takes, by its length or by count.
fn count_block_bytes(batch: &ReceiptBatch) -> usize {
    batch.count_bytes().max(MAX_BLOCK_BATCH_BYTES / MAX_PAYLOADS_PER_BLOCK)
}

/// The length of the fill's Postcard encoding: `taker_side` and six varints.
fn count_fill_bytes(fill: &Fill) -> usize {
    let integers = [
        u64::from(fill.maker_account.0),
        fill.maker_client_order_id.0,
        u64::from(fill.taker_account.0),
        fill.taker_client_order_id.0,
        fill.price_ticks,
        fill.quantity_lots,
    ];
    1 + integers.iter().map(|integer| (integer | 1).ilog2() as usize / 7 + 1).sum::<usize>()
}
