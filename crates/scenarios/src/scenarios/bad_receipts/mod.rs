//! Forged, corrupt and unpayable receipts arrive among valid ones.
//!
//! Clean and faulty windows alternate. The first stage runs the production path. In the second, the
//! matchers act as a compromised quorum in every window, which is the only source of certified
//! receipts that are unpayable.

mod costs;

use std::{ops::Range, time::Duration};

use anyhow::{Result, ensure};
use bexley_audit::Check;
use bexley_client::get_wall_time;
use bexley_cluster::NodeEntry;
use bexley_types::{
    CertifiedBatch, Fill, MILLISECOND_US, MatcherSet, SECOND_US, Side, Timestamp,
    client_protocol::Query,
};
use futures_util::future::join_all;

use super::Size;
use crate::{
    forgery::change_header,
    harness::{Harness, PRICE_TICKS},
    history::{INJECTED_ORDER_ID, LatencyComparison},
    node::{
        FILLS_PER_ADDED_RECEIPT,
        control::{FaultCommand, ForgeryPlan, RewritePlan},
    },
};

/// Separates the windows, and lets the faults of one leave the pipeline.
const WINDOW_GAP_US: u64 = 500 * MILLISECOND_US;
const CLIENT_FLOOD_INTERVAL: Duration = Duration::from_millis(10);

struct Windows {
    clean: Vec<Range<Timestamp>>,
    faulty: Vec<Range<Timestamp>>,
}

impl Windows {
    fn for_size(size: Size) -> Self {
        let (pair_count, length_us) = size.select_value((3, SECOND_US), (5, 4 * SECOND_US));
        let start = get_wall_time().add_us(length_us);
        let create_window = |index: u64| {
            let window_start = start.add_us(index * (length_us + WINDOW_GAP_US));
            window_start..window_start.add_us(length_us)
        };
        let [clean, faulty] = [0, 1]
            .map(|offset| (0..pair_count).map(|pair| create_window(2 * pair + offset)).collect());
        Self { clean, faulty }
    }
}

pub async fn run_checks(harness: &Harness, size: Size, has_floods: bool) -> Result<()> {
    let (report, set) = (&harness.report, harness.get_active_set().await?);
    let (matchers, _) = harness.split_matchers(&set);
    let floods = if has_floods { ", a flooding matcher and a flooding client" } else { "" };
    report.print_note(format_args!("stage 1: forged and corrupt deliveries{floods}"));
    run_stage(harness, &matchers, &Windows::for_size(size), has_floods).await?;
    report.print_note(
        "stage 2: the same, and a certified unpayable receipt in the middle of each batch",
    );
    // A rewritten batch is not the engine's own, so it renews no lease. A compromised quorum needs none.
    harness.raise_ledger_lease().await?;
    let (first_sequence, windows) = (harness.hold_batches().await?, Windows::for_size(size));
    let plan = create_rewrite_plan(harness, set, first_sequence, &windows)?;
    harness.send_command(&matchers, FaultCommand::Rewrite(plan)).await?;
    harness.release_batches().await?;
    run_stage(harness, &matchers, &windows, has_floods).await?;
    harness.finish_load().await?;
    check_unpayable_receipts(harness, first_sequence, &windows);
    harness.check_audit(false).await?;
    let violations = harness.run_audit(true).await?.violations;
    let is_detected =
        !violations.is_empty() && violations.iter().all(|found| found.check == Check::Rematch);
    report.check_claim(is_detected, "`audit --rematch` detects the compromised quorum's batches");
    Ok(())
}

fn create_rewrite_plan(
    harness: &Harness,
    matcher_set: MatcherSet,
    first_sequence: u64,
    windows: &Windows,
) -> Result<RewritePlan> {
    let payable_fill = Fill {
        maker_account: harness.create_probe()?.get_account_id(),
        maker_client_order_id: INJECTED_ORDER_ID,
        taker_account: harness.create_probe()?.get_account_id(),
        taker_client_order_id: INJECTED_ORDER_ID,
        taker_side: Side::Buy,
        price_ticks: PRICE_TICKS,
        quantity_lots: 1,
    };
    let (market, windows) = (harness.get_probe_market(), windows.faulty.clone());
    let market_position = harness.lock_history().get_market_position(market);
    Ok(RewritePlan { matcher_set, first_sequence, market, market_position, payable_fill, windows })
}

async fn run_stage(
    harness: &Harness,
    matchers: &[&NodeEntry],
    windows: &Windows,
    has_floods: bool,
) -> Result<()> {
    let (others, flooder) = matchers.split_at(matchers.len() - usize::from(has_floods));
    for (nodes, is_flooder) in [(others, false), (flooder, true)] {
        let plan = ForgeryPlan { windows: windows.faulty.clone(), is_flooder };
        harness.send_command(nodes, FaultCommand::Forge(plan)).await?;
    }
    let (client_count, costs) = tokio::try_join!(
        flood_as_client(harness, if has_floods { &windows.faulty } else { &[] }),
        costs::measure_costs(harness, windows)
    )?;
    harness.wait_for_orders_until(windows.faulty[windows.faulty.len() - 1].end).await?;
    let other_reports = harness.send_command(others, FaultCommand::GetReport).await?;
    let delivery_count: u64 = other_reports.iter().map(|report| report.counts.delivery_count).sum();
    let replaced_count: u64 = other_reports.iter().map(|report| report.counts.replaced_count).sum();
    let claim =
        format_args!("{replaced_count} of {delivery_count} deliveries were forged or corrupt");
    harness.report.check_claim(replaced_count * 100 >= delivery_count.max(1), claim);
    for report in harness.send_command(flooder, FaultCommand::GetReport).await? {
        let flooded_count = report.counts.replaced_count + report.counts.flooded_count;
        let claim = format_args!(
            "one more matcher sent only forgeries ({flooded_count}), as did a client \
             ({client_count}, all refused)"
        );
        harness.report.check_claim(flooded_count.min(client_count) > 0, claim);
    }
    check_latency(harness, windows);
    costs::print_costs(harness, &costs).await
}

/// Sends a forged successor of the last settled batch to each sampled validator, 100 times a second.
/// Returns the count of submissions, and fails if one is accepted.
async fn flood_as_client(harness: &Harness, windows: &[Range<Timestamp>]) -> Result<u64> {
    let (validators, mut submission_count) = (harness.connect_validators().await?, 0);
    let create_forgery = || {
        let mut forgery: CertifiedBatch = harness.lock_history().certified_batches.last()?.clone();
        // Far enough ahead that the sequence is unconsumed on arrival, so it needs a pairing.
        forgery.batch = change_header(&forgery.batch, |header| header.batch_sequence += 100);
        Some(Query::SubmitBatch(forgery))
    };
    for window in windows {
        harness.sleep_until(window.start).await;
        let mut ticks = tokio::time::interval(CLIENT_FLOOD_INTERVAL);
        while let Some(query) = create_forgery() {
            let responses = join_all(validators.iter().map(|node| node.query(query.clone()))).await;
            ensure!(responses.iter().all(Result::is_err), "a validator accepted a forgery");
            submission_count += responses.len() as u64;
            if get_wall_time() >= window.end {
                break;
            }
            ticks.tick().await;
        }
    }
    Ok(submission_count)
}

fn check_latency(harness: &Harness, windows: &Windows) {
    let [baseline, faulty] =
        [&windows.clean, &windows.faulty].map(|windows| harness.measure_windows(windows));
    let [clean_count, faulty_count] = [&baseline, &faulty]
        .map(|windows| windows.iter().map(|window| window.skipped_view_count).sum::<u64>());
    let claim = format_args!(
        "{faulty_count} views were lost in faulty windows, and {clean_count} in clean ones"
    );
    harness.report.check_timing(faulty_count == 0, claim);
    let comparison = LatencyComparison { baseline, faulty };
    harness.report.check_timing(comparison.is_within_limit(), comparison);
}

/// `finish_load` has shown that no receipt of a real order was rejected.
fn check_unpayable_receipts(harness: &Harness, first_sequence: u64, windows: &Windows) {
    let history = harness.lock_history();
    let is_faulty = |time| windows.faulty.iter().any(|window| window.contains(time));
    let batches = &history.batches[first_sequence as usize..];
    let unpayable_count =
        batches.iter().filter(|header| is_faulty(&header.log_time)).count() as u64;
    let (rejected_count, expired_count) =
        (history.rejected_receipt_count, history.expired_receipt_count);
    let claim = format_args!(
        "{unpayable_count} certified receipts of {FILLS_PER_ADDED_RECEIPT} fills had an unpayable \
         last fill; {rejected_count} receipts were rejected, {expired_count} expired, and all others settled"
    );
    let is_exact = unpayable_count > 0 && (rejected_count, expired_count) == (unpayable_count, 0);
    harness.report.check_claim(is_exact, claim);
}
