//! Confirms that every batch on the settlement chain is what the matching rules produce from a
//! finalized order log of requests that their traders signed.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bexley_crypto::{Committee, Ed25519Check};
use bexley_types::{LogPayload, OrderLogBlock, Payload};
use rayon::prelude::*;

use super::{AuditReport, Check, Violation, chain::ChainSummary};
use crate::history::OrderLogReplay;

pub struct Rematcher<'a> {
    replay: OrderLogReplay<'a>,
    summary: &'a ChainSummary,
    confirmed_batch_count: usize,
    confirmed_receipt_count: u64,
    result: Result<()>,
}

impl<'a> Rematcher<'a> {
    pub fn new(replay: OrderLogReplay<'a>, summary: &'a ChainSummary) -> Self {
        Self {
            replay,
            summary,
            confirmed_batch_count: 0,
            confirmed_receipt_count: 0,
            result: Ok(()),
        }
    }

    /// Returns whether more blocks are needed.
    pub fn check_blocks(&mut self, blocks: &[Arc<OrderLogBlock>]) -> bool {
        let committees = &self.summary.matcher_committees;
        // A running cluster's log may continue into an epoch after the audited height.
        let blocks = blocks.iter().map_while(|block| {
            Some((
                block.as_ref(),
                committees.get(block.block.get_header().epoch.0 as usize)?.as_ref(),
            ))
        });
        let blocks: Vec<_> = blocks.collect();
        let (replay_result, signature_result) = rayon::join(
            || blocks.iter().try_for_each(|(block, _)| self.replay_block(block)),
            || {
                blocks
                    .par_iter()
                    .try_for_each(|(block, committee)| verify_signatures(block, committee))
            },
        );
        self.result = signature_result.and(replay_result);
        self.result.is_ok() && self.confirmed_batch_count < self.summary.batches.len()
    }

    pub fn finish(self, report: &mut AuditReport) {
        report.rematched_receipt_count = Some(self.confirmed_receipt_count);
        let result = self.result.and_then(|()| {
            let sequence = self.confirmed_batch_count;
            ensure!(
                sequence == self.summary.batches.len(),
                "the order log does not produce batch {sequence}"
            );
            Ok(())
        });
        report.add_violations(
            result.err().map(|error| Violation::new(Check::Rematch, format!("{error:#}"))),
        );
    }

    fn replay_block(&mut self, block: &OrderLogBlock) -> Result<()> {
        for batch in self.replay.execute_block(block)?.closed_batches {
            let (header, digest) = (batch.get_header(), batch.get_digest());
            let sequence = header.batch_sequence;
            // A batch that is unresolved, or that a forced closure voided, has nothing to confirm.
            let Some(&(generation, settled_digest)) = self.summary.batches.get(sequence as usize)
            else {
                continue;
            };
            if generation == header.book_generation {
                ensure!(
                    digest == settled_digest,
                    "batch {sequence} settled as {settled_digest}, but rematches as {digest}"
                );
                self.confirmed_batch_count += 1;
                self.confirmed_receipt_count += u64::from(header.receipt_count);
            }
        }
        Ok(())
    }
}

fn verify_signatures(block: &OrderLogBlock, committee: &Committee) -> Result<()> {
    let header = block.block.get_header();
    let height = header.height;
    committee
        .verify_finality(header, &block.proof)
        .with_context(|| format!("order log block {height} is not final"))?;
    let requests = block.payloads.iter().flat_map(LogPayload::get_requests);
    let checks = requests.map(|signed| Ed25519Check {
        public_key: signed.request.public_key,
        message: signed.request.create_signing_message(committee.get_chain_id()),
        signature: signed.signature,
    });
    let invalid_indexes = committee.get_crypto().find_invalid_ed25519(&checks.collect::<Vec<_>>());
    ensure!(invalid_indexes.is_empty(), "order log block {height} has invalid request signatures");
    Ok(())
}
