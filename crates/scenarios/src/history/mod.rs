//! What the scenario's client saw: verified final blocks, and the outcome of each order.
//!
//! It does no I/O and uses none of the ledger's code. Each block is checked as it is recorded.

mod latency;
mod orders;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Result, ensure};
use bexley_types::{
    AggregateCertificate, BatchHeader, BlockHeight, BookGeneration, CertifiedBatch, Digest, Epoch,
    EpochSeal, Fill, FillId, LedgerTime, MarketId, Payload, Receipt, ReceiptOutcome,
    SettlementBlock, SettlementContent, Timestamp, Transaction,
};

pub use self::{
    latency::{LatencyComparison, WindowStatistics},
    orders::{INJECTED_ORDER_ID, OrderLog},
};

#[derive(Clone, Copy)]
pub struct BlockRecord {
    pub clock: LedgerTime,
    pub received_at: Timestamp,
    pub skipped_view_count: u64,
    /// The `batch_sequence` after the block.
    pub next_batch_sequence: u64,
}

#[derive(Clone, Copy)]
pub struct FinalFill {
    pub fill: Fill,
    pub outcome: ReceiptOutcome,
    pub height: BlockHeight,
}

#[derive(Default)]
pub struct History {
    /// Indexed by height minus 1.
    blocks: Vec<BlockRecord>,
    /// Indexed by `batch_sequence`.
    pub batches: Vec<BatchHeader>,
    /// Each settled batch whose certificate is in a block.
    pub certified_batches: Vec<CertifiedBatch>,
    pub seals: BTreeMap<Epoch, (BlockHeight, EpochSeal)>,
    /// Indexed by `fill_sequence` minus 1.
    fills: HashMap<(BookGeneration, MarketId), Vec<FinalFill>>,
    /// Indexed by the receipt's `sequence`.
    pub unlock_outcomes: Vec<ReceiptOutcome>,
    next_receipt_sequences: HashMap<MarketId, u64>,
    forgeries: BTreeSet<(Digest, AggregateCertificate)>,
    pub expired_receipt_count: u64,
    pub rejected_receipt_count: u64,
    /// The first block that broke a rule, and the rule.
    pub violation: Option<String>,
}

impl History {
    pub fn get_height(&self) -> BlockHeight {
        BlockHeight(self.blocks.len() as u64)
    }

    pub fn get_block(&self, height: BlockHeight) -> BlockRecord {
        self.blocks[height.0 as usize - 1]
    }

    pub fn get_clock(&self) -> LedgerTime {
        self.blocks.last().map_or(LedgerTime(0), |block| block.clock)
    }

    /// Returns the first recorded block whose clock is past `deadline`, or else the next block.
    pub fn find_height_after(&self, deadline: LedgerTime) -> BlockHeight {
        BlockHeight(self.blocks.partition_point(|block| block.clock <= deadline) as u64 + 1)
    }

    pub fn get_next_batch_sequence(&self) -> u64 {
        self.batches.len() as u64
    }

    pub fn find_fill(&self, id: FillId) -> Option<FinalFill> {
        let fills = self.fills.get(&(id.book_generation, id.market))?;
        fills.get(id.fill_sequence.checked_sub(1)? as usize).copied()
    }

    /// Returns the next receipt `sequence` and `fill_sequence` of `market`, in the first generation.
    pub fn get_market_position(&self, market: MarketId) -> (u64, u64) {
        let fill_count = self.fills.get(&(BookGeneration(0), market)).map_or(0, Vec::len);
        (self.next_receipt_sequences.get(&market).copied().unwrap_or(0), fill_count as u64 + 1)
    }

    pub fn iter_fills(&self) -> impl Iterator<Item = (FillId, &FinalFill)> {
        self.fills.iter().flat_map(|(&(book_generation, market), fills)| {
            (1..)
                .map(move |fill_sequence| FillId { book_generation, market, fill_sequence })
                .zip(fills)
        })
    }

    /// From now on, it is a violation if a block holds this batch with this certificate.
    pub fn add_forgery(&mut self, forgery: &CertifiedBatch) {
        self.forgeries.insert((forgery.batch.get_digest(), forgery.certificate.clone()));
    }

    /// Returns the receipts of the seal of `epoch` that were unsettled after the seal's block.
    /// Returns `None` until all of them are resolved.
    pub fn count_sealed_receipts(&self, epoch: Epoch) -> Option<u64> {
        let (height, seal) = self.seals.get(&epoch)?;
        let first_sequence = self.get_block(*height).next_batch_sequence as usize;
        let batches = self.batches.get(first_sequence..seal.next_batch_sequence as usize)?;
        Some(batches.iter().map(|header| u64::from(header.receipt_count)).sum())
    }

    /// `finalized` is the next block, and its finality is verified.
    pub fn record_block(&mut self, finalized: &SettlementBlock, received_at: Timestamp) {
        let header = finalized.block.get_header();
        let content = header.as_settlement().expect("the SDK yields settlement blocks");
        if let Err(error) = self.apply_block(finalized, content) {
            self.violation.get_or_insert(format!("block {}: {error}", header.height));
        }
        self.blocks.push(BlockRecord {
            clock: content.ledger_clock,
            received_at,
            skipped_view_count: header.view.0.saturating_sub(header.parent_view.0 + 1),
            next_batch_sequence: self.get_next_batch_sequence(),
        });
    }

    fn apply_block(&mut self, block: &SettlementBlock, content: &SettlementContent) -> Result<()> {
        let height = block.block.get_header().height;
        for executed in block.block.get_transactions() {
            if let (Transaction::Seal { seal, .. }, Ok(_)) =
                (&executed.transaction, &executed.outcome)
            {
                self.seals.insert(seal.epoch, (height, seal.clone()));
            }
        }
        let mut run_end = 0;
        for run in &content.batch_runs {
            run_end += run.batch_count as usize;
            let (batch, certificate) =
                (block.payloads[run_end - 1].clone(), run.certificate.clone());
            let is_forged = self.forgeries.contains(&(batch.get_digest(), certificate.clone()));
            ensure!(!is_forged, "the forged batch {} settled", batch.get_header().batch_sequence);
            self.certified_batches.push(CertifiedBatch { batch, certificate });
        }
        block.payloads.iter().try_for_each(|batch| self.apply_batch(batch.get_header()))?;
        block.iter_receipts().try_for_each(|(batch, receipt, outcome)| {
            self.apply_receipt(
                batch.get_header(),
                &receipt,
                outcome,
                (height, content.ledger_clock),
            )
        })
    }

    fn apply_batch(&mut self, header: &BatchHeader) -> Result<()> {
        let BatchHeader { batch_sequence, epoch, .. } = *header;
        let expected = self.get_next_batch_sequence();
        ensure!(batch_sequence == expected, "batch_sequence {batch_sequence} is not {expected}");
        let last_epoch = self.batches.last().map_or(epoch, |last| last.epoch);
        ensure!(epoch >= last_epoch, "a batch of epoch {epoch} follows epoch {last_epoch}");
        if let Some((_, seal)) = self.seals.get(&epoch) {
            let distance = seal.next_batch_sequence.checked_sub(batch_sequence + 1);
            let listed = distance.and_then(|n| seal.unresolved_digests.iter().nth_back(n as usize));
            let is_listed = listed == Some(&header.compute_digest());
            ensure!(is_listed, "the seal of epoch {epoch} does not list batch {batch_sequence}");
        }
        self.batches.push(*header);
        Ok(())
    }

    fn apply_receipt(
        &mut self,
        header: &BatchHeader,
        receipt: &Receipt,
        outcome: ReceiptOutcome,
        (height, clock): (BlockHeight, LedgerTime),
    ) -> Result<()> {
        let (Receipt { market, sequence, .. }, deadline) = (receipt, header.deadline);
        let expected = self.next_receipt_sequences.entry(*market).or_default();
        ensure!(sequence == expected, "receipt {sequence} of market {market} is not {expected}");
        *expected += 1;
        ensure!(
            (outcome == ReceiptOutcome::Expired) == (clock > deadline),
            "a receipt with deadline {deadline} is {outcome:?} at ledger_clock {clock}"
        );
        self.expired_receipt_count += u64::from(outcome == ReceiptOutcome::Expired);
        self.rejected_receipt_count += u64::from(matches!(outcome, ReceiptOutcome::Rejected(_)));
        self.unlock_outcomes.extend((*market == MarketId::UNLOCK).then_some(outcome));
        let fills = self.fills.entry((header.book_generation, *market)).or_default();
        for (fill_sequence, &fill) in receipt.iter_fills() {
            let expected = fills.len() as u64 + 1;
            ensure!(
                fill_sequence == expected,
                "fill {fill_sequence} of market {market} is not {expected}"
            );
            fills.push(FinalFill { fill, outcome, height });
        }
        Ok(())
    }
}
