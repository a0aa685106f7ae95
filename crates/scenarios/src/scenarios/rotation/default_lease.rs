//! One rotation with as many receipts in flight as the ledger lease allows.

use std::time::Duration;

use anyhow::{Context, Result};
use bexley_types::{DEFAULT_LEDGER_LEASE_US, MILLISECOND_US};

use super::{finish_rotation, split_disjoint_sets, wait_for_backlog};
use crate::harness::Harness;

/// Holds the batches until `receipt_count` are unresolved or the lease has expired, and reports how
/// long no order filled.
pub async fn check_rotation(harness: &Harness, receipt_count: u64) -> Result<()> {
    let old_set = harness.get_active_set().await?;
    let (old_nodes, new_nodes) = split_disjoint_sets(harness, &old_set)?;
    harness.wait_for_fill(harness.create_probe_fill().await?).await?;
    let first_sequence = harness.hold_batches().await?;
    let backlog = wait_for_backlog(harness, old_nodes[0], receipt_count);
    let lease = Duration::from_micros(DEFAULT_LEDGER_LEASE_US);
    tokio::time::timeout(lease, backlog).await.unwrap_or(Ok(()))?;
    let new_set = harness.rotate_matchers(&new_nodes).await?;
    finish_rotation(harness, &new_set, 1).await?;
    harness.wait_for_fill(harness.create_probe_fill().await?).await?;

    let history = harness.lock_history();
    let batches = history.batches[first_sequence as usize..].iter();
    let fill_times: Vec<_> =
        batches.filter(|it| it.receipt_count > 0).map(|it| it.log_time).collect();
    let pause_us = fill_times.windows(2).map(|pair| pair[1].get_us_since(pair[0])).max();
    let pause_ms = pause_us.context("fewer than two batches hold a fill")? / MILLISECOND_US;
    harness.report.print_note(format_args!(
        "with the default lease of {lease:?}, the longest pause between fills was {pause_ms} ms"
    ));
    Ok(())
}
