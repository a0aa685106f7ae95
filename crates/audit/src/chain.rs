//! Runs every check of the settlement chain. Each checker has its own state, so they run in
//! parallel. A checker stops at its first violation, after which its state means nothing.

use std::sync::Arc;

use anyhow::Result;
use bexley_crypto::{Committee, ValidatorHistory};
use bexley_ledger::Ledger;
use bexley_types::{
    BlockHeader, BookGeneration, Digest, Payload, SettlementBlock, SettlementContent,
};
use rayon::prelude::*;

use super::{
    AuditReport, Check, Violation,
    bookkeeping::Bookkeeper,
    epochs::{CertificateCheck, EpochChecker},
    execution::ExecutionChecker,
    handovers::HandoverChecker,
    report::require,
    sequences::SequenceChecker,
};

pub trait BlockChecker {
    /// `content` is that of `block`'s header.
    fn check_block(
        &mut self,
        block: &SettlementBlock,
        content: &SettlementContent,
    ) -> Result<(), Violation>;
}

/// What the later stages of the audit need from the settlement chain.
pub struct ChainSummary {
    /// Indexed by height.
    pub state_digests: Vec<Digest>,
    /// Indexed by `batch_sequence`.
    pub batches: Vec<(BookGeneration, Digest)>,
    /// Indexed by epoch.
    pub matcher_committees: Vec<Arc<Committee>>,
}

pub struct ChainAuditor {
    validators: Stage<HandoverChecker>,
    links: Stage<LinkChecker>,
    epochs: Stage<EpochChecker>,
    sequences: Stage<SequenceChecker>,
    bookkeeper: Stage<Bookkeeper>,
    execution: Stage<ExecutionChecker>,
    report: AuditReport,
}

impl ChainAuditor {
    pub fn new(genesis_ledger: Ledger) -> Result<Self> {
        let genesis = genesis_ledger.get_genesis().clone();
        let links = LinkChecker {
            last_digest: BlockHeader::from_genesis(&genesis).compute_digest(),
            state_digests: vec![genesis.state_root],
            batches: Vec::new(),
        };
        Ok(Self {
            validators: Stage::new(HandoverChecker::new(&genesis)?),
            links: Stage::new(links),
            epochs: Stage::new(EpochChecker::new(&genesis)?),
            sequences: Stage::new(SequenceChecker::default()),
            bookkeeper: Stage::new(Bookkeeper::new(&genesis_ledger)),
            execution: Stage::new(ExecutionChecker::new(genesis_ledger)),
            report: AuditReport::default(),
        })
    }

    /// `blocks` continue the earlier ones.
    pub fn check_blocks(&mut self, blocks: &[Arc<SettlementBlock>]) {
        self.links.check_blocks(blocks);
        self.epochs.check_blocks(blocks);
        self.validators.check_blocks(blocks);
        let certificate_checks = self.epochs.checker.take_certificate_checks();
        rayon::scope(|scope| {
            scope.spawn(|_| self.execution.check_blocks(blocks));
            scope.spawn(|_| self.bookkeeper.check_blocks(blocks));
            scope.spawn(|_| self.sequences.check_blocks(blocks));
            let violations: Vec<_> = (blocks.par_iter())
                .map(|block| verify_finality(&self.validators.checker.history, block))
                .chain(certificate_checks.par_iter().map(CertificateCheck::verify_certificate))
                .filter_map(Result::err)
                .collect();
            self.report.add_violations(violations);
        });
    }

    pub fn finish(self) -> (AuditReport, ChainSummary) {
        let Self {
            validators, links, epochs, sequences, bookkeeper, execution, mut report, ..
        } = self;
        let ledger = execution.checker.get_ledger();
        if bookkeeper.violation.is_none() && execution.violation.is_none() {
            report.add_violations(bookkeeper.checker.compare_balances(ledger).err());
        }
        sequences.checker.write_counts(&mut report);
        report.checkpoint_count = execution.checker.get_checkpoint_count();
        let LinkChecker { state_digests, batches, .. } = links.checker;
        let matcher_committees = epochs.checker.into_committees();
        report.height.0 = state_digests.len() as u64 - 1;
        report.matcher_epoch.0 = matcher_committees.len() as u64 - 1;
        let violations = [
            validators.violation,
            links.violation,
            epochs.violation,
            sequences.violation,
            bookkeeper.violation,
            execution.violation,
        ];
        report.add_violations(violations.into_iter().flatten());
        (report, ChainSummary { state_digests, batches, matcher_committees })
    }
}

fn verify_finality(
    validators: &ValidatorHistory,
    block: &SettlementBlock,
) -> Result<(), Violation> {
    let header = block.block.get_header();
    (validators.verify_finality(header, &block.proof))
        .map_err(|error| Violation::new(Check::Finality, error).with_height(header.height))
}

struct Stage<C> {
    checker: C,
    violation: Option<Violation>,
}

impl<C: BlockChecker> Stage<C> {
    fn new(checker: C) -> Self {
        Self { checker, violation: None }
    }

    fn check_blocks(&mut self, blocks: &[Arc<SettlementBlock>]) {
        let check_block = |block: &Arc<SettlementBlock>| {
            let header = block.block.get_header();
            (header.as_settlement())
                .ok_or_else(|| Violation::new(Check::HashChain, "it is an order log block"))
                .and_then(|content| self.checker.check_block(block, content))
                .map_err(|violation| violation.with_height(header.height))
        };
        if self.violation.is_none() {
            self.violation = blocks.iter().try_for_each(check_block).err();
        }
    }
}

struct LinkChecker {
    last_digest: Digest,
    state_digests: Vec<Digest>,
    batches: Vec<(BookGeneration, Digest)>,
}

impl BlockChecker for LinkChecker {
    fn check_block(
        &mut self,
        block: &SettlementBlock,
        content: &SettlementContent,
    ) -> Result<(), Violation> {
        let (actual, expected) = (block.block.get_header().parent_digest, self.last_digest);
        require!(actual == expected, HashChain, "parent_digest is {actual}, not {expected}");
        self.last_digest = block.block.get_digest();
        self.state_digests.push(content.state_digest);
        let batches = block.payloads.iter();
        self.batches
            .extend(batches.map(|batch| (batch.get_header().book_generation, batch.get_digest())));
        Ok(())
    }
}
