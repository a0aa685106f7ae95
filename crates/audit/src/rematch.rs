//! Confirms that every batch on the settlement chain is what the matching rules produce from a
//! finalized order log of requests that their traders signed.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::{Context, Result, ensure};
use bexley_crypto::{Committee, Ed25519Check};
use bexley_types::{BookGeneration, LogPayload, OrderLogBlock, Payload};
use rayon::prelude::*;

use super::{AuditReport, Check, Violation, chain::ChainSummary};
use crate::history::{OrderLogReplay, SettlementReadError};

pub struct Rematcher<'a> {
    replay: OrderLogReplay<'a>,
    summary: &'a ChainSummary,
    /// The first settled batch that is not confirmed.
    next_batch_sequence: usize,
    replayed_generations: BTreeSet<BookGeneration>,
    confirmed_receipt_count: u64,
    result: Result<()>,
}

impl<'a> Rematcher<'a> {
    pub fn new(replay: OrderLogReplay<'a>, summary: &'a ChainSummary) -> Self {
        Self {
            replay,
            summary,
            next_batch_sequence: 0,
            replayed_generations: BTreeSet::new(),
            confirmed_receipt_count: 0,
            result: Ok(()),
        }
    }

    /// Returns whether more blocks are needed.
    pub fn check_blocks(&mut self, blocks: &[Arc<OrderLogBlock>]) -> bool {
        let committees = &self.summary.matcher_committees;
        // A running cluster's log may continue past the audited epochs and settlement blocks.
        let (audited_height, block_count) = (self.summary.block_digests.len() as u64, blocks.len());
        let blocks = blocks.iter().take_while(|block| {
            let content = block.block.get_header().as_order_log();
            content.is_none_or(|content| content.settlement_height.0 <= audited_height)
        });
        let blocks = blocks.map_while(|block| {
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
        self.result.is_ok()
            && blocks.len() == block_count
            && self.next_batch_sequence < self.summary.batches.len()
    }

    /// `read_violation` is set if the archives did not supply the whole order log.
    pub fn finish(self, read_violation: Option<Violation>, report: &mut AuditReport) {
        report.rematched_receipt_count = Some(self.confirmed_receipt_count);
        let violation = match &self.result {
            Ok(()) => self.find_unconfirmed_batch().filter(|_| read_violation.is_none()),
            Err(error) => {
                let check =
                    if error.is::<SettlementReadError>() { Check::History } else { Check::Rematch };
                Some(Violation::new(check, format!("{error:#}")))
            }
        };
        report.add_violations(read_violation.into_iter().chain(violation));
    }

    fn find_unconfirmed_batch(&self) -> Option<Violation> {
        let sequence = self.next_batch_sequence;
        let (generation, _) = self.summary.batches.get(sequence)?;
        Some(match self.replayed_generations.range(generation..).next() {
            Some(next) if next > generation => Violation::new(
                Check::History,
                format!(
                    "no archive has book generation {generation}, which holds batch {sequence}"
                ),
            ),
            _ => Violation::new(
                Check::Rematch,
                format!("the order log does not produce batch {sequence}"),
            ),
        })
    }

    fn replay_block(&mut self, block: &OrderLogBlock) -> Result<()> {
        self.replayed_generations
            .insert(BookGeneration::from_log_height(block.block.get_header().height));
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
                self.next_batch_sequence +=
                    usize::from(sequence as usize == self.next_batch_sequence);
                self.confirmed_receipt_count += u64::from(header.receipt_count);
            }
        }
        Ok(())
    }
}

/// Checks the finality proof of `block`, and each request's signature.
pub fn verify_signatures(block: &OrderLogBlock, committee: &Committee) -> Result<()> {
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
