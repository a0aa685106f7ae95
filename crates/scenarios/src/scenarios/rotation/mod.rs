//! The matcher set rotates under load while certified receipts are held back.

mod crashes;
mod default_lease;
mod forgeries;

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bexley_cluster::NodeEntry;
use bexley_node::NodeRole;
use bexley_types::{AccountId, Epoch, MILLISECOND_US, MatcherSet, RequestAck, Side, SignedRequest};

use super::Size;
use crate::harness::Harness;

const RESTING_ORDER_COUNT: usize = 4;

pub async fn run_checks(harness: &Harness, size: Size, keeps_default_lease: bool) -> Result<()> {
    let receipt_count = size.select_value(100, 200_000);
    match keeps_default_lease {
        true => default_lease::check_rotation(harness, size, receipt_count).await?,
        false => check_rotations(harness, receipt_count).await?,
    }
    harness.finish_load().await?;
    let expired_count = harness.lock_history().expired_receipt_count;
    harness
        .report
        .check_claim(expired_count == 0, format_args!("{expired_count} receipts expired"));
    let unacked_count = harness.lock_orders().count_unacked_orders();
    let failed_count = harness.lock_orders().failed_count;
    let claim = format_args!("{unacked_count} orders got no ack, and {failed_count} failed");
    harness.report.check_timing((unacked_count, failed_count) == (0, 0), claim);
    harness.check_audit(true).await
}

async fn check_rotations(harness: &Harness, min_receipt_count: u64) -> Result<()> {
    harness.raise_ledger_lease().await?;
    check_disjoint_rotation(harness, min_receipt_count).await?;
    check_consecutive_rotations(harness).await?;
    if harness.deployment.owns_processes() {
        crashes::check_absent_sets(harness).await?;
        crashes::check_each_step(harness).await?;
    } else {
        harness.report.print_note("skipped with --directory: absent sets and crashes");
    }
    Ok(())
}

/// Returns the members of `old_set`, and as many standbys.
fn split_disjoint_sets<'a>(
    harness: &'a Harness,
    old_set: &MatcherSet,
) -> Result<(Vec<&'a NodeEntry>, Vec<&'a NodeEntry>)> {
    let (old_nodes, mut new_nodes) = harness.split_matchers(old_set);
    ensure!(new_nodes.len() >= old_nodes.len(), "the cluster needs {} standbys", old_nodes.len());
    new_nodes.truncate(old_nodes.len());
    Ok((old_nodes, new_nodes))
}

async fn check_disjoint_rotation(harness: &Harness, min_receipt_count: u64) -> Result<()> {
    let old_set = harness.get_active_set().await?;
    let (old_nodes, new_nodes) = split_disjoint_sets(harness, &old_set)?;
    let makers = place_resting_orders(harness).await?;
    harness.hold_batches().await?;
    forgeries::check_before_seal(harness, &old_set).await?;
    wait_for_backlog(harness, old_nodes[0], min_receipt_count).await?;
    let retried = harness.sign_order(&harness.create_probe()?, Side::Buy, 1);
    let first_ack = harness.submit_order(retried.clone()).await?;
    let new_set = harness.rotate_matchers(&new_nodes).await?;
    check_retry(harness, &new_nodes, retried, &first_ack).await?;
    let mut fill_ids = harness.list_fill_ids(&first_ack)?;
    let remaining_lots = RESTING_ORDER_COUNT as u64 - 1;
    fill_ids
        .extend(harness.place_order(&harness.create_probe()?, Side::Buy, remaining_lots).await?);
    forgeries::check_after_seal(harness, &old_set, &new_set).await?;
    finish_rotation(harness, &new_set, min_receipt_count).await?;
    let mut filled_makers = Vec::new();
    for id in fill_ids {
        filled_makers.push(harness.wait_for_fill(id).await?.fill.maker_account);
    }
    let claim = format_args!("orders that rested as {makers:?} filled as {filled_makers:?}");
    harness.report.check_claim(filled_makers == makers, claim);
    forgeries::check_after_backlog(harness, &old_set).await
}

/// Returns the makers in queue order, which is neither ascending nor descending.
async fn place_resting_orders(harness: &Harness) -> Result<Vec<AccountId>> {
    let makers = (0..RESTING_ORDER_COUNT).map(|_| harness.create_probe());
    let mut makers: Vec<_> = makers.collect::<Result<_>>()?;
    makers.swap(1, RESTING_ORDER_COUNT - 1);
    for maker in &makers {
        harness.place_order(maker, Side::Sell, 1).await?;
    }
    Ok(makers.iter().map(|maker| maker.get_account_id()).collect())
}

async fn wait_for_backlog(harness: &Harness, node: &NodeEntry, receipt_count: u64) -> Result<()> {
    let connection = harness.open_connection(node);
    // Before this height, the matcher still counts receipts that have settled.
    let min_height = harness.lock_history().get_height();
    let has_backlog = async || {
        let status = connection.get_status().await.ok()?;
        let is_current = status.log_position?.settlement_height >= min_height;
        (is_current && status.unresolved_receipt_count >= receipt_count).then_some(())
    };
    harness.wait_for(&format!("{receipt_count} unresolved receipts"), has_backlog).await
}

/// Sends a request of the old epoch to every member of the new set.
async fn check_retry(
    harness: &Harness,
    nodes: &[&NodeEntry],
    signed: SignedRequest,
    first_ack: &RequestAck,
) -> Result<()> {
    let mut equal_count = 0;
    for node in nodes {
        let result = harness.send_request(node, &signed).await?;
        equal_count += usize::from(result.as_ref() == Ok(first_ack));
    }
    let claim = format_args!("{equal_count} new matchers answered a retry with the old set's ack");
    harness.report.check_claim(equal_count == nodes.len(), claim);
    Ok(())
}

/// Holds batches back, and returns once one is certified.
async fn create_backlog(harness: &Harness) -> Result<()> {
    harness.hold_batches().await?;
    harness.get_held_batch().await.map(drop)
}

/// Releases the backlog that the seal before `new_set` lists, and waits until `new_set` settles.
/// `History` checks the order and the seal's list as each block arrives.
async fn finish_rotation(
    harness: &Harness,
    new_set: &MatcherSet,
    min_receipt_count: u64,
) -> Result<()> {
    let (released_at, epoch) = (Instant::now(), Epoch(new_set.epoch.0 - 1));
    harness.release_batches().await?;
    harness.wait_for_settlement_of(new_set).await?;
    let history = harness.lock_history();
    let receipt_count = history.count_sealed_receipts(epoch).context("the epoch has no seal")?;
    let (height, seal) = &history.seals[&epoch];
    let get_log_time = |sequence: u64| history.batches[sequence as usize].log_time;
    let end = seal.next_batch_sequence;
    let claim = format_args!(
        "{receipt_count} certified receipts were unsettled at block {height}, which sealed epoch \
         {epoch} and paused trading for {} ms; within {:.1?} of their release each settled once, \
         in match order, before the next epoch's",
        get_log_time(end).get_us_since(get_log_time(end - 1)) / MILLISECOND_US,
        released_at.elapsed()
    );
    harness.report.check_claim(receipt_count >= min_receipt_count, claim);
    Ok(())
}

/// Rotates three times with no receipt settling between the seals.
async fn check_consecutive_rotations(harness: &Harness) -> Result<()> {
    let mut set = harness.get_active_set().await?;
    let (matchers, size) = (harness.list_nodes(NodeRole::Matcher), set.members.len());
    create_backlog(harness).await?;
    for nodes in [&matchers[size / 2..][..size], &matchers[1..][..size + 3], &matchers[..size]] {
        let shared_count =
            nodes.iter().filter(|node| set.find_member(&node.node_key).is_some()).count();
        set = harness.rotate_matchers(nodes).await?;
        harness.create_probe_fill().await?;
        harness.report.print_note(format_args!(
            "epoch {} trades on {} matchers, {shared_count} of them from the previous set",
            set.epoch,
            nodes.len()
        ));
    }
    finish_rotation(harness, &set, 1).await
}
