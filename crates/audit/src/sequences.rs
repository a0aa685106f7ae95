//! Checks that each batch and each receipt appears at most once, and that each market's fills
//! settle in match order.

use std::collections::HashMap;

use bexley_types::{
    BookGeneration, Digest, MarketId, Payload, Receipt, ReceiptBatch, ReceiptBody, ReceiptOutcome,
    RejectionReason, SettlementBlock, SettlementContent,
};

use super::{AuditReport, Check, Violation, chain::BlockChecker, report::require};

#[derive(Default)]
pub struct SequenceChecker {
    next_batch_sequence: u64,
    last_batch_digest: Option<Digest>,
    book_generation: BookGeneration,
    markets: HashMap<MarketId, MarketRecord>,
    fill_count: u64,
    settled_count: u64,
    expired_count: u64,
    rejected_count: u64,
}

#[derive(Default)]
struct MarketRecord {
    next_receipt_sequence: u64,
    last_fill_sequence: u64,
    /// The previous receipt did not settle, so its fill sequences are skipped.
    may_skip_fills: bool,
}

impl SequenceChecker {
    pub fn write_counts(&self, report: &mut AuditReport) {
        report.fill_count = self.fill_count;
        report.settled_receipt_count = self.settled_count;
        report.expired_receipt_count = self.expired_count;
        report.rejected_receipt_count = self.rejected_count;
    }

    fn check_batch_header(&mut self, batch: &ReceiptBatch) -> Result<(), Violation> {
        let header = batch.get_header();
        let (sequence, expected) = (header.batch_sequence, self.next_batch_sequence);
        require!(sequence >= expected, AtMostOnce, "batch_sequence {sequence} was already used");
        require!(sequence == expected, MatchOrder, "batch_sequence {sequence} skips {expected}");
        let is_linked = header.parent_digest == self.last_batch_digest.unwrap_or(Digest::ZERO);
        require!(is_linked, HashChain, "batch {sequence} does not extend the previous batch");
        (self.next_batch_sequence, self.last_batch_digest) =
            (sequence + 1, Some(batch.get_digest()));
        if header.book_generation > self.book_generation {
            self.book_generation = header.book_generation;
            self.markets.values_mut().for_each(|record| record.last_fill_sequence = 0);
        }
        Ok(())
    }

    fn check_settled_receipt(&mut self, bytes: &[u8]) -> Result<(), Violation> {
        let Receipt { market, sequence, body } =
            Receipt::decode(bytes).map_err(|error| Violation::new(Check::MatchOrder, error))?;
        let record = self.markets.entry(market).or_default();
        let expected = record.next_receipt_sequence;
        require!(sequence >= expected, AtMostOnce, "market {market} reuses receipt {sequence}");
        require!(sequence == expected, MatchOrder, "market {market} skips receipt {expected}");
        record.next_receipt_sequence += 1;
        self.settled_count += 1;
        if let ReceiptBody::Fills { first_fill_sequence: first, fills, .. } = body {
            let last = record.last_fill_sequence;
            require!(first > last, AtMostOnce, "market {market} reuses fill_sequence {first}");
            let is_next = first - 1 == last || record.may_skip_fills;
            require!(is_next, MatchOrder, "market {market} jumps from fill {last} to {first}");
            record.last_fill_sequence = (first - 1).saturating_add(fills.len() as u64);
            record.may_skip_fills = false;
            self.fill_count += fills.len() as u64;
        }
        Ok(())
    }

    /// A receipt with its market's next sequence consumes it, whatever its outcome.
    fn record_unsettled_receipt(&mut self, bytes: &[u8], outcome: ReceiptOutcome) {
        let is_expired = outcome == ReceiptOutcome::Expired;
        *if is_expired { &mut self.expired_count } else { &mut self.rejected_count } += 1;
        let Some((market, sequence)) = Receipt::decode_id(bytes) else { return };
        let record = self.markets.entry(market).or_default();
        let is_listed = outcome != ReceiptOutcome::Rejected(RejectionReason::UnknownMarket);
        record.next_receipt_sequence +=
            u64::from(is_listed && sequence == record.next_receipt_sequence);
        record.may_skip_fills = true;
    }
}

impl BlockChecker for SequenceChecker {
    fn check_block(
        &mut self,
        block: &SettlementBlock,
        content: &SettlementContent,
    ) -> Result<(), Violation> {
        for (batch, batch_index) in block.payloads.iter().zip(0..) {
            self.check_batch_header(batch)?;
            for (bytes, receipt_index) in batch.get_body().iter().zip(0..) {
                match content.get_receipt_outcome(batch_index, receipt_index) {
                    ReceiptOutcome::Settled => self.check_settled_receipt(bytes)?,
                    outcome => self.record_unsettled_receipt(bytes, outcome),
                }
            }
        }
        Ok(())
    }
}
