//! The receipts of final settlement blocks: genuine, certified, consumed once and in match order.

use std::collections::BTreeMap;

use bexley_types::{
    AggregateCertificate, BookGeneration, Fill, FillId, MarketId, Payload, Receipt, ReceiptBatch,
    ReceiptOutcome, SettlementBlock, Tier,
};

use super::{Committees, chains::is_quorum, order_log::OrderLogChecker};
use crate::report::{CheckResult, require};

#[derive(Default)]
pub(crate) struct ReceiptChecker {
    next_receipt_sequences: BTreeMap<MarketId, u64>,
    fill_counts: BTreeMap<(BookGeneration, MarketId), u64>,
    fills: BTreeMap<FillId, (Fill, ReceiptOutcome)>,
}

pub(super) fn check_certificate(
    committees: &Committees,
    batch: &ReceiptBatch,
    certificate: &AggregateCertificate,
) -> CheckResult {
    let (header, signer_count) = (batch.get_header(), certificate.signers.count_signers());
    let is_valid = committees.get(&(Tier::OrderLog, header.epoch)).is_some_and(|committee| {
        is_quorum(signer_count, committee.get_members().len())
            && committee.verify_batch_certificate(&batch.get_digest(), certificate).is_ok()
    });
    require!(
        is_valid,
        Certification,
        "batch {} has an invalid certificate of {signer_count} signers",
        header.batch_sequence
    );
    Ok(())
}

impl ReceiptChecker {
    pub fn find_fill(&self, id: &FillId) -> Option<&(Fill, ReceiptOutcome)> {
        self.fills.get(id)
    }

    /// Returns the number of final fills in `market`.
    #[cfg(test)]
    pub fn count_fills(&self, market: MarketId) -> u64 {
        self.fill_counts.iter().filter(|((_, it), _)| *it == market).map(|(_, count)| count).sum()
    }

    pub fn check_block(
        &mut self,
        block: &SettlementBlock,
        committees: &Committees,
        order_log: &OrderLogChecker,
    ) -> CheckResult {
        let content = block.block.get_header().as_settlement();
        let mut end_index = 0;
        for run in content.iter().flat_map(|content| &content.batch_runs) {
            end_index += run.batch_count as usize;
            check_certificate(committees, &block.payloads[end_index - 1], &run.certificate)?;
        }
        require!(end_index == block.payloads.len(), Certification, "a batch is in no run");
        for batch in &block.payloads {
            let header = batch.get_header();
            require!(
                order_log.find_closing_height(&batch.get_digest()).is_some(),
                Certification,
                "the order log did not close {header:?}"
            );
        }
        block.iter_receipts().try_for_each(|(batch, receipt, outcome)| {
            self.check_receipt(batch.get_header().book_generation, &receipt, outcome)
        })
    }

    pub(super) fn check_receipt(
        &mut self,
        book_generation: BookGeneration,
        receipt: &Receipt,
        outcome: ReceiptOutcome,
    ) -> CheckResult {
        let Receipt { market, sequence, .. } = *receipt;
        let expected = self.next_receipt_sequences.insert(market, sequence + 1).unwrap_or(0);
        require!(sequence >= expected, AtMostOnce, "market {market} repeats receipt {sequence}");
        require!(sequence == expected, MatchOrder, "market {market} skips receipt {expected}");
        for (fill_sequence, fill) in receipt.iter_fills() {
            let fill_count = self.fill_counts.entry((book_generation, market)).or_default();
            *fill_count += 1;
            require!(
                fill_sequence == *fill_count,
                MatchOrder,
                "market {market} has fill {fill_sequence} instead of {fill_count}"
            );
            self.fills.insert(FillId { book_generation, market, fill_sequence }, (*fill, outcome));
        }
        Ok(())
    }
}
