//! Checks that each batch and each receipt appears at most once, and that each market's fills
//! settle in match order.

use std::collections::HashMap;

use bexley_ledger::Ledger;
use bexley_types::{
    BookGeneration, Digest, MarketId, Payload, Receipt, ReceiptBatch, ReceiptBody, ReceiptOutcome,
    RejectionReason, SettlementBlock, SettlementContent,
};

use super::{AuditReport, Check, Violation, chain::BlockChecker, report::require};

#[derive(Default)]
pub struct SequenceChecker {
    next_batch_sequence: u64,
    last_batch_digest: Digest,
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
    /// `None` until a fill settles, if the market has a receipt before the first block.
    last_fill: Option<FillPosition>,
    /// The previous receipt did not settle, so its fill sequences are skipped.
    may_skip_fills: bool,
    /// The fill that settled while `last_fill` was `None`, and `may_skip_fills` at that time.
    unchecked_fill: Option<(FillPosition, bool)>,
}

type FillPosition = (BookGeneration, u64);

impl MarketRecord {
    fn check_next_fill(&mut self, market: MarketId, next: FillPosition) -> Result<(), Violation> {
        let Some((last_generation, last)) = self.last_fill else {
            self.unchecked_fill = Some((next, self.may_skip_fills));
            return Ok(());
        };
        let (first, last) = (next.1, if next.0 > last_generation { 0 } else { last });
        require!(first > last, AtMostOnce, "market {market} reuses fill_sequence {first}");
        let is_next = first - 1 == last || self.may_skip_fills;
        require!(is_next, MatchOrder, "market {market} jumps from fill {last} to {first}");
        Ok(())
    }
}

impl SequenceChecker {
    pub fn new(ledger: &Ledger) -> Self {
        let position = ledger.get_replay_position();
        let markets =
            (0..ledger.get_markets().len() as u16).map(MarketId).chain([MarketId::UNLOCK]);
        let markets = markets.map(|market| {
            let next_receipt_sequence = ledger.get_next_receipt_sequence(market);
            (market, MarketRecord { next_receipt_sequence, ..MarketRecord::default() })
        });
        let mut markets: HashMap<_, _> = markets.collect();
        for record in markets.values_mut().filter(|record| record.next_receipt_sequence == 0) {
            record.last_fill = Some(FillPosition::default());
        }
        Self {
            next_batch_sequence: position.next_batch_sequence,
            last_batch_digest: position.last_header_digest,
            markets,
            ..Self::default()
        }
    }

    fn get_record(&mut self, market: MarketId) -> &mut MarketRecord {
        let last_fill = Some(FillPosition::default());
        self.markets.entry(market).or_insert(MarketRecord { last_fill, ..MarketRecord::default() })
    }

    /// Checks the first fills of `later`, which has the blocks that follow those of this checker.
    /// Afterwards this checker can only append a range and write its counts.
    pub fn append_range(&mut self, later: Self) -> Vec<Violation> {
        self.fill_count += later.fill_count;
        self.settled_count += later.settled_count;
        self.expired_count += later.expired_count;
        self.rejected_count += later.rejected_count;
        let check_market = |(market, later): (MarketId, MarketRecord)| {
            let record = self.get_record(market);
            let result = later.unchecked_fill.map(|(next, may_skip_fills)| {
                record.may_skip_fills |= may_skip_fills;
                record.check_next_fill(market, next)
            });
            match later.last_fill {
                Some(_) => *record = later,
                None => record.may_skip_fills |= later.may_skip_fills,
            }
            result?.err()
        };
        later.markets.into_iter().filter_map(check_market).collect()
    }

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
        let is_linked = header.parent_digest == self.last_batch_digest;
        require!(is_linked, HashChain, "batch {sequence} does not extend the previous batch");
        (self.next_batch_sequence, self.last_batch_digest) = (sequence + 1, batch.get_digest());
        self.book_generation = self.book_generation.max(header.book_generation);
        Ok(())
    }

    fn check_settled_receipt(&mut self, bytes: &[u8]) -> Result<(), Violation> {
        let Receipt { market, sequence, body } =
            Receipt::decode(bytes).map_err(|error| Violation::new(Check::MatchOrder, error))?;
        let book_generation = self.book_generation;
        let record = self.get_record(market);
        let expected = record.next_receipt_sequence;
        require!(sequence >= expected, AtMostOnce, "market {market} reuses receipt {sequence}");
        require!(sequence == expected, MatchOrder, "market {market} skips receipt {expected}");
        record.next_receipt_sequence += 1;
        if let ReceiptBody::Fills { first_fill_sequence: first, fills, .. } = body {
            record.check_next_fill(market, (book_generation, first))?;
            let last = first.saturating_sub(1).saturating_add(fills.len() as u64);
            (record.last_fill, record.may_skip_fills) = (Some((book_generation, last)), false);
            self.fill_count += fills.len() as u64;
        }
        self.settled_count += 1;
        Ok(())
    }

    /// A receipt with its market's next receipt and fill sequences consumes them, whatever its outcome.
    fn record_unsettled_receipt(&mut self, bytes: &[u8], outcome: ReceiptOutcome) {
        let is_expired = outcome == ReceiptOutcome::Expired;
        *if is_expired { &mut self.expired_count } else { &mut self.rejected_count } += 1;
        let Some((market, sequence)) = Receipt::decode_id(bytes) else { return };
        let record = self.get_record(market);
        let is_consumed = !matches!(
            outcome,
            ReceiptOutcome::Rejected(
                RejectionReason::UnknownMarket | RejectionReason::UnexpectedSequence
            )
        );
        record.next_receipt_sequence +=
            u64::from(is_consumed && sequence == record.next_receipt_sequence);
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
