//! Runs every check of the settlement chain. Each checker has its own state, so they run in
//! parallel. A checker stops at its first violation, after which its state means nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use anyhow::Result;
use bexley_crypto::{Committee, ValidatorHistory};
use bexley_types::{
    BlockHeader, BlockHeight, BookGeneration, Digest, Payload, SettlementBlock, SettlementContent,
    ValidatorHandover,
};
use rayon::prelude::*;

use super::{
    AuditReport, Check, Violation,
    bookkeeping::Bookkeeper,
    epochs::{CertificateCheck, EpochChecker},
    execution::ExecutionChecker,
    handovers::HandoverChecker,
    history::LedgerState,
    idempotency::KeyChecker,
    refunds::RefundTracker,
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

/// Selects what a `ChainSummary` holds.
pub struct Recording {
    pub digest_heights: BTreeSet<BlockHeight>,
    /// Also selects `block_digests`.
    pub has_batches: bool,
}

/// What the later stages of the audit need from the settlement chain.
#[derive(Default)]
pub struct ChainSummary {
    pub state_digests: BTreeMap<BlockHeight, Digest>,
    /// In the order of `batch_sequence`.
    pub batches: Vec<(BookGeneration, Digest)>,
    /// In the order of height.
    pub block_digests: Vec<Digest>,
    /// Indexed by epoch.
    pub matcher_committees: Vec<Arc<Committee>>,
}

impl ChainSummary {
    pub fn record_digests(&mut self, block: &SettlementBlock) {
        self.block_digests.push(block.block.get_digest());
        let batches = block.payloads.iter();
        self.batches
            .extend(batches.map(|batch| (batch.get_header().book_generation, batch.get_digest())));
    }
}

/// The audit of consecutive blocks.
pub struct RangeResult {
    pub report: AuditReport,
    pub summary: ChainSummary,
    start_root: Digest,
    /// `None` unless the last block starts a checkpoint.
    end_root: Option<Digest>,
    sequences: SequenceChecker,
    refunds: RefundTracker,
}

impl RangeResult {
    /// `later` starts from a snapshot of this range's last block.
    pub fn append_range(&mut self, later: Self) {
        let (report, root, expected) = (&mut self.report, later.start_root, self.end_root);
        // A range that could not be read to its end has no root to compare.
        let is_cut_short =
            report.height < later.report.from_height && !report.violations.is_empty();
        if expected != Some(root) && !is_cut_short {
            let message = format!("the stored checkpoint has root {root}, not {expected:?}");
            let violation = Violation::new(Check::Checkpoint, message);
            report.add_violations([violation.with_height(later.report.from_height)]);
        }
        report.add_violations(self.sequences.append_range(later.sequences));
        report.add_violations(later.report.violations);
        self.sequences.write_counts(report);
        self.refunds.append_range(later.refunds);
        report.add_violations(self.refunds.violation.take());
        report.mismatched_refund_count = self.refunds.mismatch_count;
        report.checkpoint_count += later.report.checkpoint_count;
        report.range_count += 1;
        (report.height, report.matcher_epoch) = (later.report.height, later.report.matcher_epoch);
        self.summary.state_digests.extend(later.summary.state_digests);
        self.summary.batches.extend(later.summary.batches);
        self.summary.block_digests.extend(later.summary.block_digests);
        self.summary.matcher_committees = later.summary.matcher_committees;
        self.end_root = later.end_root;
    }
}

pub struct ChainAuditor<'a> {
    validators: Stage<HandoverChecker>,
    links: Stage<LinkChecker<'a>>,
    epochs: Stage<EpochChecker>,
    sequences: Stage<SequenceChecker>,
    keys: Stage<KeyChecker>,
    bookkeeper: Stage<Bookkeeper>,
    execution: Stage<ExecutionChecker>,
    refunds: RefundTracker,
    start_root: Digest,
    report: AuditReport,
}

impl<'a> ChainAuditor<'a> {
    pub fn new(
        start: LedgerState,
        recording: &'a Recording,
        anchored_handovers: &[Arc<ValidatorHandover>],
    ) -> Result<Self> {
        let (LedgerState { header, ledger }, start_root) = (&start, start.compute_root());
        let mut links = LinkChecker {
            last_block: (header.height, header.compute_digest()),
            recording,
            summary: ChainSummary::default(),
        };
        links.record_state_digest(header);
        Ok(Self {
            validators: Stage::new(HandoverChecker::from_ledger(ledger, anchored_handovers)?),
            links: Stage::new(links),
            epochs: Stage::new(EpochChecker::new(ledger)?),
            sequences: Stage::new(SequenceChecker::new(ledger)),
            keys: Stage::new(KeyChecker::new(ledger)),
            bookkeeper: Stage::new(Bookkeeper::new(ledger)),
            refunds: RefundTracker::default(),
            start_root,
            report: AuditReport {
                from_height: header.height,
                range_count: 1,
                ..AuditReport::default()
            },
            execution: Stage::new(ExecutionChecker::new(start, start_root)),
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
            scope.spawn(|_| self.keys.check_blocks(blocks));
            let violations: Vec<_> = (blocks.par_iter())
                .map(|block| verify_finality(&self.validators.checker.history, block))
                .chain(certificate_checks.par_iter().map(CertificateCheck::verify_certificate))
                .filter_map(Result::err)
                .collect();
            self.report.add_violations(violations);
        });
        let first_recording_height = self.execution.checker.get_first_recording_height();
        blocks.iter().for_each(|block| self.refunds.record_block(block, first_recording_height));
    }

    pub fn finish(self) -> RangeResult {
        let Self {
            validators,
            links,
            epochs,
            sequences,
            keys,
            bookkeeper,
            execution,
            mut refunds,
            start_root,
            mut report,
        } = self;
        let ledger = execution.checker.get_ledger();
        if bookkeeper.violation.is_none() && execution.violation.is_none() {
            report.add_violations(bookkeeper.checker.compare_balances(ledger).err());
        }
        sequences.checker.write_counts(&mut report);
        report.checkpoint_count = execution.checker.get_checkpoint_count();
        report.mismatched_refund_count = refunds.mismatch_count;
        let LinkChecker { last_block, mut summary, .. } = links.checker;
        summary.matcher_committees = epochs.checker.into_committees();
        report.height = last_block.0;
        report.matcher_epoch.0 = summary.matcher_committees.len() as u64 - 1;
        let violations = [
            validators.violation,
            links.violation,
            epochs.violation,
            sequences.violation,
            keys.violation,
            bookkeeper.violation,
            refunds.violation.take(),
            execution.violation,
        ];
        report.add_violations(violations.into_iter().flatten());
        let (end_root, sequences) = (execution.checker.get_last_root(), sequences.checker);
        RangeResult { report, summary, start_root, end_root, sequences, refunds }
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

struct LinkChecker<'a> {
    last_block: (BlockHeight, Digest),
    recording: &'a Recording,
    summary: ChainSummary,
}

impl LinkChecker<'_> {
    fn record_state_digest(&mut self, header: &BlockHeader) {
        let content = header.as_settlement();
        let content = content.filter(|_| self.recording.digest_heights.contains(&header.height));
        self.summary.state_digests.extend(content.map(|it| (header.height, it.state_digest)));
    }
}

impl BlockChecker for LinkChecker<'_> {
    fn check_block(
        &mut self,
        block: &SettlementBlock,
        _: &SettlementContent,
    ) -> Result<(), Violation> {
        let header = block.block.get_header();
        let (actual, expected) = (header.parent_digest, self.last_block.1);
        require!(actual == expected, HashChain, "parent_digest is {actual}, not {expected}");
        self.last_block = (header.height, block.block.get_digest());
        self.record_state_digest(header);
        if self.recording.has_batches {
            self.summary.record_digests(block);
        }
        Ok(())
    }
}
