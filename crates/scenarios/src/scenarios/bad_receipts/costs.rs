//! What a validator spends, from its metrics, against one certificate check per receipt.

use std::{ops::Range, time::Instant};

use anyhow::{Context, Result};
use bexley_bench::node_metrics::{CPU_SECONDS, MetricChange, Scrape, scrape_nodes};
use bexley_crypto::{Committee, NativeCrypto};
use bexley_types::{Payload, Timestamp};

use super::Windows;
use crate::harness::Harness;

const TIMED_PAIRING_COUNT: usize = 100;

/// One entry per sampled validator and window.
pub struct Costs {
    clean: Vec<MetricChange>,
    faulty: Vec<MetricChange>,
    receipts_per_fill: f64,
}

async fn scrape_validators(harness: &Harness, time: Timestamp) -> Result<Vec<Option<Scrape>>> {
    let nodes: Vec<_> = harness.sample_validators().into_iter().cloned().collect();
    let cluster = harness.get_cluster().clone();
    harness.sleep_until(time).await;
    Ok(tokio::task::spawn_blocking(move || scrape_nodes(&cluster, &nodes)).await?)
}

async fn measure_changes(
    harness: &Harness,
    windows: &[Range<Timestamp>],
) -> Result<Vec<MetricChange>> {
    let mut changes = Vec::new();
    for window in windows {
        let before = scrape_validators(harness, window.start).await?;
        let after = scrape_validators(harness, window.end).await?;
        let pairs = before.iter().zip(&after);
        changes
            .extend(pairs.filter_map(|(before, after)| {
                MetricChange::new(before.as_ref()?, after.as_ref()?)
            }));
    }
    Ok(changes)
}

pub async fn measure_costs(harness: &Harness, windows: &Windows) -> Result<Costs> {
    let (clean, faulty) = tokio::try_join!(
        measure_changes(harness, &windows.clean),
        measure_changes(harness, &windows.faulty)
    )?;
    let history = harness.lock_history();
    let receipt_count: u64 =
        history.batches.iter().map(|header| u64::from(header.receipt_count)).sum();
    let receipts_per_fill = receipt_count as f64 / history.iter_fills().count() as f64;
    Ok(Costs { clean, faulty, receipts_per_fill })
}

/// Returns the least of several timings, which favors the alternative.
async fn measure_pairing_seconds(harness: &Harness) -> Result<f64> {
    let (set, chain_id) = (harness.get_active_set().await?, *harness.get_client().get_chain_id());
    let committee = Committee::for_matchers(NativeCrypto::new_shared(), chain_id, &set)?;
    let certified = harness.lock_history().certified_batches.last().cloned();
    let certified = certified.context("no batch has settled")?;
    (0..TIMED_PAIRING_COUNT).try_fold(f64::INFINITY, |min_seconds, _| {
        let start_time = Instant::now();
        committee
            .verify_batch_certificate(&certified.batch.get_digest(), &certified.certificate)?;
        Ok(min_seconds.min(start_time.elapsed().as_secs_f64()))
    })
}

pub async fn print_costs(harness: &Harness, costs: &Costs) -> Result<()> {
    let pairing_seconds = measure_pairing_seconds(harness).await?;
    for (label, changes) in [("clean", &costs.clean), ("faulty", &costs.faulty)] {
        let compute_mean_rate = |name| {
            changes.iter().map(|change| change.compute_rate(name)).sum::<f64>()
                / changes.len() as f64
        };
        let receipt_rate = compute_mean_rate("fills_applied_total") * costs.receipts_per_fill;
        harness.report.print_note(format_args!(
            "in {label} windows a validator made {:.2} matcher certificate checks per block and used \
             {:.2} cores in all; one check of {:.2} ms for each of {receipt_rate:.0} receipts/s would \
             take {:.2} cores",
            compute_mean_rate("pairing_checks_total") / compute_mean_rate("settlement_blocks_total"),
            compute_mean_rate(CPU_SECONDS),
            pairing_seconds * 1e3,
            receipt_rate * pairing_seconds
        ));
    }
    Ok(())
}
