//! One rotation whose backlog builds up and settles within the default ledger lease.

use std::time::Duration;

use anyhow::{Context, Result};
use bexley_types::{
    AccountId, DEFAULT_LEDGER_LEASE_US, FeeRates, FeeTier, GovernanceOperation,
    MAX_TIERED_ACCOUNT_COUNT, MILLISECOND_US,
};

use super::{finish_rotation, split_disjoint_sets, wait_for_backlog};
use crate::{harness::Harness, scenarios::Size};

const FEE_TIER_COUNT: u32 = 4;

/// Spreads the load's busiest accounts over fee tiers, so that most fills need a receipt of their own.
/// Otherwise a batch has one receipt per market, and 300 markets give under 200,000 within a lease.
async fn assign_fee_tiers(harness: &Harness) -> Result<()> {
    let (row_count, market_count) =
        (harness.sender.count_rows(), u32::from(harness.sender.market_count));
    let busiest_accounts = row_count * market_count..2 * row_count * market_count;
    for tier in 0..FEE_TIER_COUNT {
        let fee_rates = FeeRates { maker_ppm: 100, taker_ppm: 100 + tier };
        let accounts = (busiest_accounts.clone().take(MAX_TIERED_ACCOUNT_COUNT))
            .filter(|account| account / market_count % FEE_TIER_COUNT == tier);
        let (tier, accounts) = (tier as u8, accounts.map(AccountId).collect());
        for operation in [
            GovernanceOperation::SetFeeTier(FeeTier { tier, fee_rates }),
            GovernanceOperation::AssignFeeTier { tier: Some(tier), accounts },
        ] {
            harness.execute_governance(operation).await?;
        }
    }
    Ok(())
}

/// Holds the batches until `receipt_count` are unresolved or the lease has expired, and reports how
/// long no order filled.
pub async fn check_rotation(harness: &Harness, size: Size, receipt_count: u64) -> Result<()> {
    assign_fee_tiers(harness).await?;
    let old_set = harness.get_active_set().await?;
    let (old_nodes, new_nodes) = split_disjoint_sets(harness, &old_set)?;
    harness.wait_for_fill(harness.create_probe_fill().await?).await?;
    let first_sequence = harness.hold_batches().await?;
    let backlog = wait_for_backlog(harness, old_nodes[0], receipt_count);
    let lease = Duration::from_micros(DEFAULT_LEDGER_LEASE_US);
    tokio::time::timeout(lease, backlog).await.unwrap_or(Ok(()))?;
    let new_set = harness.schedule_set(&new_nodes).await?;
    harness.wait_for_history("the seal", |it| it.seals.contains_key(&old_set.epoch)).await?;
    // On a loaded machine, the small size's load may not reach `receipt_count` within the lease.
    finish_rotation(harness, &new_set, size.select_value(1, receipt_count)).await?;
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
