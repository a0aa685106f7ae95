//! Merges one market's certified receipts and final blocks into fill events. It does no I/O, and
//! its inputs are verified.
//!
//! Each fill gets `Certified` and then one final status. Both kinds of event are in match order. An
//! extract cannot prove that it is complete, so an omission is detected by a gap in the sequences,
//! by a block that holds a certified fill's batch without its receipt, or by `expected_position`.
//! None of these works for a generation's last fills, so whole blocks are read up to its closure.

use std::collections::VecDeque;

use bexley_types::{
    BatchExtract, BatchHeader, BlockExtract, BlockHeight, BookGeneration, Digest, Epoch, FeeRates,
    Fill, FillId, Receipt, ReceiptBody, ReceiptOutcome, RejectionReason, Timestamp,
};

use super::blocks::FIRST_HEIGHT;
use crate::verification::{FinalReceipt, iter_final_receipts};

/// Further certified fills wait until some are final.
const MAX_UNRESOLVED_FILL_COUNT: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FillStatus {
    /// A matcher quorum signed it. It is not final.
    Certified,
    Settled,
    Expired,
    Rejected(RejectionReason),
    /// Its epoch was closed by force, so it never settles.
    Void,
}

impl From<ReceiptOutcome> for FillStatus {
    fn from(outcome: ReceiptOutcome) -> Self {
        match outcome {
            ReceiptOutcome::Settled => Self::Settled,
            ReceiptOutcome::Expired => Self::Expired,
            ReceiptOutcome::Rejected(reason) => Self::Rejected(reason),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct FillEvent {
    pub fill_id: FillId,
    pub fill: Fill,
    pub status: FillStatus,
    /// The block that made `status` final; `None` for `Certified`.
    pub height: Option<BlockHeight>,
    pub fee_rates: FeeRates,
    pub epoch: Epoch,
    pub receipt_sequence: u64,
    /// The log time at which the fill's batch closed.
    pub log_time: Timestamp,
}

/// The node omitted a receipt, or the stream started after it.
#[derive(Debug, PartialEq, Eq)]
pub struct MissingReceipt;

/// A point in the market's sequence of fills.
#[derive(Clone, Copy)]
struct Position {
    next_fill: FillId,
    /// Known once a receipt has been seen. Unlike `fill_sequence`, it spans generations.
    last_receipt_sequence: Option<u64>,
}

impl Position {
    /// Moves past `receipt`, and returns the `Certified` events of its fills that are new.
    fn consume_receipt(
        &mut self,
        batch: &BatchHeader,
        receipt: &Receipt,
    ) -> Result<Vec<FillEvent>, MissingReceipt> {
        let ReceiptBody::Fills { first_fill_sequence, fee_rates, .. } = receipt.body else {
            return Ok(Vec::new());
        };
        let (market, book_generation) = (receipt.market, batch.book_generation);
        if market != self.next_fill.market {
            return Ok(Vec::new());
        }
        let first_fill = FillId { book_generation, market, fill_sequence: first_fill_sequence };
        if first_fill > self.next_fill && !self.is_successor(first_fill, receipt.sequence) {
            return Err(MissingReceipt);
        }
        let events = receipt.iter_fills().map(|(fill_sequence, fill)| FillEvent {
            fill_id: FillId { fill_sequence, ..first_fill },
            fill: *fill,
            status: FillStatus::Certified,
            height: None,
            fee_rates,
            epoch: batch.epoch,
            receipt_sequence: receipt.sequence,
            log_time: batch.log_time,
        });
        let events: Vec<_> = events.filter(|event| event.fill_id >= self.next_fill).collect();
        if let Some(last) = events.last() {
            self.next_fill = last.get_next_fill_id();
        }
        self.last_receipt_sequence = self.last_receipt_sequence.max(Some(receipt.sequence));
        Ok(events)
    }

    /// Returns whether a receipt that starts after `next_fill` is nevertheless the next one.
    fn is_successor(&self, first_fill: FillId, receipt_sequence: u64) -> bool {
        receipt_sequence.checked_sub(1) == self.last_receipt_sequence
            && (receipt_sequence > 0 || first_fill.fill_sequence == 1)
    }
}

impl FillEvent {
    pub(super) fn get_next_fill_id(&self) -> FillId {
        FillId { fill_sequence: self.fill_id.fill_sequence.saturating_add(1), ..self.fill_id }
    }
}

pub struct FillTracker {
    final_position: Position,
    certified_position: Position,
    /// Certified fills without a final status, each with its batch's digest.
    unresolved: VecDeque<(Digest, FillEvent)>,
    /// The newest generation and batch in the blocks applied so far.
    book_generation: BookGeneration,
    last_batch_sequence: Option<u64>,
    /// The first batch in the blocks applied so far, and the first with a certified fill.
    first_final_batch_sequence: Option<u64>,
    first_certified_batch_sequence: Option<u64>,
    /// A certified fill's batch was in a block that came without its receipt.
    has_missed_receipt: bool,
    /// The matchers' next fill, and a height by which every earlier one should be certified or final.
    pub expected_position: Option<(FillId, BlockHeight)>,
    /// The last block with a receipt. No omitted receipt is before it.
    pub anchor_height: Option<BlockHeight>,
    /// No receipt is omitted below this height, by whole blocks or by the matchers' position.
    pub unchecked_height: BlockHeight,
    /// The first applied block of `book_generation`, unless that is the cursor's generation.
    closure_height: Option<BlockHeight>,
    pub events: Vec<FillEvent>,
}

impl FillTracker {
    pub fn new(next_fill: FillId) -> Self {
        let next_fill = FillId { fill_sequence: next_fill.fill_sequence.max(1), ..next_fill };
        let position = Position { next_fill, last_receipt_sequence: None };
        Self {
            final_position: position,
            certified_position: position,
            unresolved: VecDeque::new(),
            book_generation: next_fill.book_generation,
            last_batch_sequence: None,
            first_final_batch_sequence: None,
            first_certified_batch_sequence: None,
            has_missed_receipt: false,
            expected_position: None,
            anchor_height: None,
            unchecked_height: FIRST_HEIGHT,
            closure_height: None,
            events: Vec::new(),
        }
    }

    pub fn get_next_final_fill(&self) -> FillId {
        self.final_position.next_fill
    }

    /// Takes the next fill of matchers that have executed the settlement block `height`.
    pub fn record_matcher_position(&mut self, next_fill: FillId, height: BlockHeight) {
        let is_empty_generation = next_fill.fill_sequence <= 1
            && next_fill.book_generation == self.book_generation
            && self.find_unchecked_height().is_none();
        if next_fill <= self.final_position.next_fill || is_empty_generation {
            self.unchecked_height = self.unchecked_height.max(height);
        }
    }

    /// Returns the first height that may hold an omitted receipt of a closed generation.
    pub fn find_unchecked_height(&self) -> Option<BlockHeight> {
        let height = self.unchecked_height.max(self.anchor_height.unwrap_or_default());
        let has_later_fill = self.final_position.next_fill.book_generation >= self.book_generation;
        (!has_later_fill && height <= self.closure_height?).then_some(height)
    }

    /// `block` has all of the market's receipts. Such blocks come at consecutive heights from
    /// `find_unchecked_height`, and restart there after an error.
    pub fn apply_whole_block(&mut self, block: &BlockExtract) -> Result<(), MissingReceipt> {
        let result = self.apply_final_receipts(block);
        self.unchecked_height = match result {
            Ok(()) => self.unchecked_height.max(block.header.height.next()),
            Err(MissingReceipt) => FIRST_HEIGHT,
        };
        result
    }

    /// Returns `false` if `batch` must be offered again after the next block.
    pub fn apply_certified_batch(&mut self, batch: &BatchExtract) -> bool {
        let header = &batch.header;
        if header.book_generation != self.book_generation {
            return header.book_generation < self.book_generation;
        }
        if self.unresolved.len() >= MAX_UNRESOLVED_FILL_COUNT {
            return false;
        }
        let is_resolved = Some(header.batch_sequence) <= self.last_batch_sequence;
        let digest = header.compute_digest();
        for receipt in batch.receipts.iter().filter_map(|r| Receipt::decode(&r.receipt).ok()) {
            let mut position = self.certified_position;
            let result = position.consume_receipt(header, &receipt);
            if is_resolved {
                self.has_missed_receipt |= !result.is_ok_and(|events| events.is_empty());
                continue;
            }
            let Ok(events) = result else { return false };
            self.certified_position = position;
            self.first_certified_batch_sequence.get_or_insert(header.batch_sequence);
            self.unresolved.extend(events.iter().map(|event| (digest, *event)));
            self.events.extend(events);
        }
        true
    }

    /// Blocks come at consecutive heights. After an error they restart at or before the last
    /// block with a receipt, and the events so far stay valid.
    pub fn apply_block(&mut self, block: &BlockExtract) -> Result<(), MissingReceipt> {
        let result = self.try_apply_block(block);
        if result.is_err() {
            (self.last_batch_sequence, self.has_missed_receipt) = (None, false);
        }
        result
    }

    fn apply_final_receipts(&mut self, block: &BlockExtract) -> Result<(), MissingReceipt> {
        let (height, digests) = (block.header.height, &block.header.payload_digests);
        for receipt in iter_final_receipts(block) {
            self.apply_final_receipt(&receipt, digests[receipt.batch_index], height)?;
        }
        Ok(())
    }

    fn try_apply_block(&mut self, block: &BlockExtract) -> Result<(), MissingReceipt> {
        let (height, digests) = (block.header.height, &block.header.payload_digests);
        self.apply_final_receipts(block)?;
        let oldest_digest = self.unresolved.front().map(|(digest, _)| digest);
        if self.has_missed_receipt || oldest_digest.is_some_and(|digest| digests.contains(digest)) {
            return Err(MissingReceipt);
        }
        if let Some((next_fill, _)) = self.expected_position.take_if(|(_, due)| height >= *due)
            && self.certified_position.next_fill < next_fill
        {
            return Err(MissingReceipt);
        }
        let last_sequence = block.batches.last().map(|batch| batch.header.batch_sequence);
        self.last_batch_sequence = self.last_batch_sequence.max(last_sequence);
        let first_sequence = block.batches.first().map(|batch| batch.header.batch_sequence);
        self.first_final_batch_sequence = self.first_final_batch_sequence.or(first_sequence);
        let generation = block.header.as_settlement().map(|content| content.book_generation);
        if let Some(generation) = generation.filter(|new| *new > self.book_generation) {
            if self.may_have_started_late() {
                self.anchor_height = Some(FIRST_HEIGHT);
                return Err(MissingReceipt);
            }
            (self.book_generation, self.closure_height) = (generation, Some(height));
            self.void_unresolved_fills(height);
            self.certified_position = self.final_position;
        }
        Ok(())
    }

    /// Returns whether an unresolved fill may have settled before the first applied block.
    fn may_have_started_late(&self) -> bool {
        let has_earlier_batch = (self.first_final_batch_sequence)
            .is_some_and(|first| Some(first) <= self.first_certified_batch_sequence);
        !self.unresolved.is_empty() && self.anchor_height.is_none() && !has_earlier_batch
    }

    fn apply_final_receipt(
        &mut self,
        found: &FinalReceipt,
        batch_digest: Digest,
        height: BlockHeight,
    ) -> Result<(), MissingReceipt> {
        if found.receipt.market != self.final_position.next_fill.market {
            return Ok(());
        }
        for event in self.final_position.consume_receipt(found.batch, &found.receipt)? {
            if self.unresolved.pop_front_if(|oldest| *oldest == (batch_digest, event)).is_none() {
                // Anything else that was certified conflicts with the ledger, and cannot settle.
                self.void_unresolved_fills(height);
                self.events.push(event);
            }
            self.events.push(FillEvent {
                status: found.outcome.into(),
                height: Some(height),
                ..event
            });
        }
        if self.unresolved.is_empty() {
            self.certified_position = self.final_position;
        }
        self.anchor_height = self.anchor_height.max(Some(height));
        Ok(())
    }

    fn void_unresolved_fills(&mut self, height: BlockHeight) {
        let (status, height) = (FillStatus::Void, Some(height));
        let unresolved = self.unresolved.drain(..);
        self.events.extend(unresolved.map(|(_, event)| FillEvent { status, height, ..event }));
    }
}
