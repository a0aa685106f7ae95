//! `bexley audit`: checks the stored chain against each promise, and the validators against it.
//!
//! It trusts only the genesis header. The epoch rules, the sequences and the balances are
//! recomputed without the ledger's code, so a ledger bug that every validator shares is found too.

mod bookkeeping;
mod chain;
mod epochs;
mod execution;
pub mod export;
mod handovers;
pub mod history;
mod rematch;
mod report;
mod sequences;
#[cfg(test)]
mod tests;
mod validators;

use anyhow::Result;
use bexley_cluster::{Cluster, query_statuses};
use bexley_node::NodeRole;
use bexley_terminal::block_on;
use bexley_types::{BlockHeight, LogPayload, ReceiptBatch};
pub use report::{AuditReport, Check, Violation};

use self::{chain::ChainAuditor, rematch::Rematcher, validators::collect_validator_states};
use crate::history::{ChainReader, OrderLogReplay, find_holes, load_genesis_ledger};

/// The blocks whose signatures are verified in parallel.
const CHUNK_BLOCK_COUNT: usize = 256;

/// Fails only if the audit cannot start. Call it outside an async runtime.
pub fn audit_cluster(cluster: &Cluster, should_rematch: bool) -> Result<AuditReport> {
    let ledger = load_genesis_ledger(cluster)?;
    // A read makes a running archive repair the block, so this precedes the other reads.
    let mut holes = find_holes::<ReceiptBatch>(cluster)?;
    if should_rematch {
        holes.extend(find_holes::<LogPayload>(cluster)?);
    }
    let states = collect_validator_states(cluster)?;
    let min_height = states.iter().map(|state| state.height).max().unwrap_or_default();
    let mut auditor = ChainAuditor::new(ledger.clone())?;
    let blocks = ChainReader::open(cluster, min_height, "Auditing the settlement chain")?;
    let read_result = process_chunks(blocks, |chunk| {
        auditor.check_blocks(chunk);
        true
    });
    let (mut report, summary) = auditor.finish();
    report.add_violations(read_result.err());
    validators::compare_validators(&states, &summary.state_digests, &mut report);
    if should_rematch {
        let mut rematcher = Rematcher::new(OrderLogReplay::new(cluster, ledger), &summary);
        let blocks =
            ChainReader::open(cluster, query_log_height(cluster)?, "Rematching the order log")?;
        let read_result = process_chunks(blocks, |chunk| rematcher.check_blocks(chunk));
        report.add_violations(read_result.err());
        rematcher.finish(&mut report);
    }
    report.add_violations(holes.into_iter().map(|hole| Violation::new(Check::History, hole)));
    Ok(report)
}

/// Returns a height that covers every settled batch. The archives may be behind it, because they
/// follow a forced closure late.
fn query_log_height(cluster: &Cluster) -> Result<BlockHeight> {
    let matchers: Vec<_> = cluster.list_nodes(NodeRole::Matcher).collect();
    let statuses = block_on(async { Ok(query_statuses(cluster, &matchers).await) })?;
    let logs = statuses.into_iter().filter_map(|status| status?.order_log);
    Ok(logs.map(|log| log.height).max().unwrap_or_default())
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
