//! `bexley audit`: checks the stored chain against each promise, and the validators against it.
//!
//! It trusts only the genesis header and the anchor. The epoch rules, the sequences and the
//! balances are recomputed without the ledger's code, so a ledger bug that every validator shares is
//! found too. Nor does it verify signatures with the nodes' code.

#![cfg_attr(not(test), warn(clippy::disallowed_types))]

#[cfg(test)]
mod archive_tests;
mod bookkeeping;
mod chain;
mod crypto;
pub mod disk_check;
mod epochs;
mod execution;
pub mod export;
mod handovers;
pub mod history;
mod idempotency;
mod ranges;
mod refunds;
mod rematch;
mod report;
mod sequences;
#[cfg(test)]
mod tests;
mod validators;

use std::{collections::BTreeSet, num::NonZero, path::PathBuf};

use anyhow::{Result, ensure};
use bexley_cluster::Cluster;
use bexley_types::{BlockHeight, LogPayload, Tier};
pub use report::{AuditReport, Check, Violation};

use self::{
    chain::{RangeResult, Recording},
    ranges::audit_ranges,
    rematch::Rematcher,
    validators::collect_validator_states,
};
use crate::history::{
    Archive, ChainReader, ChainSources, CheckpointSource, Freshness, LedgerState, OrderLogReplay,
    find_holes, load_anchored_validators, load_genesis_ledger,
};

/// The blocks whose signatures are verified in parallel.
const CHUNK_BLOCK_COUNT: usize = 256;
/// A range keeps about this many cores busy.
const CORES_PER_JOB: usize = 4;

#[derive(Clone, Default)]
pub struct AuditOptions {
    /// It requires a `from_height` of 0.
    pub should_rematch: bool,
    /// The audit starts from the checkpoint that this block publishes.
    pub from_height: BlockHeight,
    /// The ranges that are audited at a time. The default is a quarter of the cores.
    pub job_count: Option<NonZero<usize>>,
    /// A further source of blocks and checkpoints. See `Archive::for_store`.
    pub history_store_file: Option<PathBuf>,
}

/// Fails only if the audit cannot start. Call it outside an async runtime.
pub fn audit_cluster(cluster: &Cluster, options: &AuditOptions) -> Result<AuditReport> {
    let AuditOptions { should_rematch, from_height, job_count, ref history_store_file } = *options;
    ensure!(!should_rematch || from_height.0 == 0, "a rematch cannot start after genesis");
    let genesis_ledger = (from_height.0 == 0).then(|| load_genesis_ledger(cluster)).transpose()?;
    let states = collect_validator_states(cluster)?;
    let digest_heights: BTreeSet<_> = states.iter().map(|state| state.height).collect();
    let min_height = digest_heights.last().copied().unwrap_or_default();
    let anchor = load_anchored_validators(cluster)?;
    let ChainSources { mut archives, lag_error, unreadable_names } =
        ChainSources::for_settlement(cluster, min_height, Freshness::Current)?;
    warn_of_unreadable_nodes(&unreadable_names);
    if let Some(path) = history_store_file {
        archives.push(Archive::for_store(cluster, path, Tier::Settlement)?);
    }
    let source = CheckpointSource::new(cluster, &anchor, archives);
    let rematch_ledger = genesis_ledger.as_ref().filter(|_| should_rematch).cloned();
    let start = match genesis_ledger {
        Some(ledger) => LedgerState::from_genesis(ledger),
        None => source.restore_published_state(from_height.min(source.archives[0].height))?,
    };
    let default_job_count = NonZero::new(rayon::current_num_threads() / CORES_PER_JOB);
    let job_count = job_count.or(default_job_count).unwrap_or(NonZero::<usize>::MIN);
    let recording = Recording { digest_heights, has_batches: should_rematch };
    let RangeResult { mut report, summary, .. } =
        audit_ranges(&source, start, &recording, &anchor, job_count)?;
    report.add_violations(lag_error.map(|error| Violation::new(Check::History, error)));
    validators::compare_validators(&states, &summary.state_digests, &mut report);
    if let Some(ledger) = rematch_ledger {
        rematch_order_log(
            cluster,
            Rematcher::new(OrderLogReplay::new(cluster, ledger, &summary.block_digests), &summary),
            &mut report,
        )?;
    }
    Ok(report)
}

fn warn_of_unreadable_nodes(names: &[String]) {
    if !names.is_empty() {
        eprintln!("warning: these nodes do not answer, and are not checked: {}", names.join(", "));
    }
}

/// The log's end need not be current, because the rematch must reach every settled batch.
fn rematch_order_log(
    cluster: &Cluster,
    mut rematcher: Rematcher<'_>,
    report: &mut AuditReport,
) -> Result<()> {
    let (ChainSources { archives, lag_error, unreadable_names }, _) =
        ChainSources::for_order_log(cluster)?;
    warn_of_unreadable_nodes(&unreadable_names);
    // A read makes a running archive repair the block, so this precedes the other reads.
    let holes = find_holes::<LogPayload>(&archives, BlockHeight(0), archives[0].height);
    let blocks = ChainReader::open_whole(&archives, "Rematching the order log");
    let read_result = process_chunks(blocks, |chunk| rematcher.check_blocks(chunk));
    let lag_violation = lag_error.map(|error| Violation::new(Check::History, error));
    rematcher.finish(read_result.err().or(lag_violation), report);
    report.add_violations(holes.into_iter().map(|hole| Violation::new(Check::History, hole)));
    Ok(())
}

/// Stops when `process_chunk` returns `false`. It gets the blocks before a read error, too.
fn process_chunks<B>(
    mut blocks: impl Iterator<Item = Result<B>>,
    mut process_chunk: impl FnMut(&[B]) -> bool,
) -> Result<(), Violation> {
    loop {
        let mut chunk = Vec::new();
        let read_result = (blocks.by_ref().take(CHUNK_BLOCK_COUNT))
            .try_for_each(|block| block.map(|block| chunk.push(block)));
        let should_continue = !chunk.is_empty() && process_chunk(&chunk);
        read_result.map_err(|error| Violation::new(Check::History, format!("{error:#}")))?;
        if !should_continue {
            return Ok(());
        }
    }
}
