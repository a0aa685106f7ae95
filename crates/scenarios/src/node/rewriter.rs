//! Turns the matchers' chain of batches into one with an added receipt in each batch.
//!
//! Honest matchers never certify an unpayable receipt, so this takes a quorum of their keys. The
//! rewritten chain is a function of the plan and the genuine chain, so all matchers agree on it.

use std::collections::BTreeMap;

use bexley_types::{
    AccountId, AggregateCertificate, BatchHeader, CertifiedBatch, Digest, FeeRates, Fill, Payload,
    Receipt, ReceiptBatch, ReceiptBody,
};

use super::control::RewritePlan;
use crate::forgery::{SetKeys, build_batch};

/// The first fill of an added receipt is always payable, so a rejection must undo it.
pub const FILLS_PER_ADDED_RECEIPT: u64 = 2;

pub struct Rewriter {
    plan: RewritePlan,
    keys: SetKeys,
    /// The unresolved rewritten batches, which are signed on first use.
    batches: BTreeMap<u64, (ReceiptBatch, Option<AggregateCertificate>)>,
    /// The next `batch_sequence`, and its parent unless that is the genuine one.
    next_position: (u64, Option<Digest>),
}

impl Rewriter {
    pub fn new(plan: RewritePlan, keys: SetKeys) -> Self {
        Self { next_position: (plan.first_sequence, None), plan, keys, batches: BTreeMap::new() }
    }

    /// `last_batch` is the newest batch that the ledger has consumed.
    pub fn discard_resolved(&mut self, last_batch: &ReceiptBatch) {
        let resolved_end = last_batch.get_header().batch_sequence + 1;
        self.batches = self.batches.split_off(&resolved_end);
        if resolved_end > self.next_position.0 {
            self.next_position = (resolved_end, Some(last_batch.get_digest()));
        }
    }

    /// Returns `None` until `genuine` holds every unresolved batch up to `batch_sequence`.
    pub fn rewrite_batch(
        &mut self,
        genuine: &BTreeMap<u64, CertifiedBatch>,
        batch_sequence: u64,
    ) -> Option<CertifiedBatch> {
        while self.next_position.0 <= batch_sequence {
            let (sequence, parent_digest) = self.next_position;
            let batch = self.add_receipt(&genuine.get(&sequence)?.batch, parent_digest);
            self.next_position = (sequence + 1, Some(batch.get_digest()));
            self.batches.insert(sequence, (batch, None));
        }
        let (batch, certificate) = self.batches.get_mut(&batch_sequence)?;
        let certify = || self.keys.certify_with(batch, 0..self.keys.get_quorum_size()).certificate;
        let certificate = certificate.get_or_insert_with(certify).clone();
        Some(CertifiedBatch { batch: batch.clone(), certificate })
    }

    fn add_receipt(&self, batch: &ReceiptBatch, parent_digest: Option<Digest>) -> ReceiptBatch {
        let mut header = *batch.get_header();
        header.parent_digest = parent_digest.unwrap_or(header.parent_digest);
        let added = self.create_receipt(&header).encode();
        let mut receipts: Vec<_> = batch.get_body().iter().collect();
        receipts.insert(receipts.len() / 2, &added);
        build_batch(header, receipts)
    }

    fn create_receipt(&self, header: &BatchHeader) -> Receipt {
        let RewritePlan { market, payable_fill, first_sequence, ref windows, .. } = self.plan;
        let (first_receipt_sequence, first_fill_sequence) = self.plan.market_position;
        let index = header.batch_sequence - first_sequence;
        let is_payable = !windows.iter().any(|window| window.contains(&header.log_time));
        let last_fill = match index % 3 {
            _ if is_payable => payable_fill,
            0 => Fill { quantity_lots: u32::MAX.into(), ..payable_fill },
            1 => Fill { quantity_lots: u64::MAX, ..payable_fill },
            _ => Fill { maker_account: AccountId(u32::MAX), ..payable_fill },
        };
        let body = ReceiptBody::Fills {
            first_fill_sequence: first_fill_sequence + index * FILLS_PER_ADDED_RECEIPT,
            fee_rates: FeeRates::default(),
            fills: vec![payable_fill, last_fill],
        };
        Receipt { market, sequence: first_receipt_sequence + index, body }
    }
}
