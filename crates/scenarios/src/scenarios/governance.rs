//! The validators or the rules change under load.

use std::collections::BTreeSet;

use anyhow::Result;
use bexley_client::get_wall_time;
use bexley_cluster::operator::{
    UpgradeOptions, ValidatorRotationOptions, finish_validator_rotation, rotate_validators,
    upgrade_rules,
};
use bexley_node::NodeRole;
use bexley_types::{BlockHeight, FillId, MILLISECOND_US, RulesVersion, Side};

use crate::harness::Harness;

const MAX_FINAL_GAP_MS: u64 = 1_000;
/// The blocks before and after a change that count for its gap.
const MARGIN_BLOCK_COUNT: u64 = 20;

pub async fn check_validator_rotation(harness: &Harness) -> Result<()> {
    let old_fill = harness.create_probe_fill().await?;
    check_gap(harness, "a period without a change", async { Ok(()) }).await?;
    for should_kill in [false, harness.deployment.owns_processes()] {
        let (cluster, options) = (harness.get_cluster(), ValidatorRotationOptions::default());
        let report =
            check_gap(harness, "the handover", rotate_validators(cluster, &options)).await?;
        finish_validator_rotation(cluster)?;
        let removed: BTreeSet<_> = report.removed.iter().collect();
        harness.report.print_note(format_args!(
            "validator epoch {} replaced {} members",
            report.validator_epoch,
            removed.len()
        ));
        if should_kill {
            let mut nodes = harness.list_nodes(NodeRole::Validator);
            nodes.retain(|node| removed.contains(&node.name) && !node.is_archive);
            check_gap(harness, "the loss of the retired members", async {
                harness.kill_nodes(&nodes)
            })
            .await?;
        }
        let new_fill = harness.create_probe_fill().await?;
        let epochs = [
            get_proven_epoch(harness, old_fill).await?,
            get_proven_epoch(harness, new_fill).await?,
        ];
        let claim =
            format_args!("an old and a new fill have proofs of validator epochs {epochs:?}");
        harness.report.check_claim(epochs == [0, report.validator_epoch.0], claim);
    }
    finish_checks(harness).await
}

pub async fn check_upgrade(harness: &Harness) -> Result<()> {
    let maker = harness.create_probe()?;
    harness.place_order(&maker, Side::Sell, 1).await?;
    let options = UpgradeOptions::default();
    let report =
        check_gap(harness, "the upgrade", upgrade_rules(harness.get_cluster(), &options)).await?;
    let versions = [report.previous_rules_version, report.rules_version];
    let claim = format_args!("the rules went from version {} to {}", versions[0], versions[1]);
    harness.report.check_claim(versions == [RulesVersion::V1, RulesVersion::NEWEST], claim);
    let mut makers = Vec::new();
    for id in harness.place_order(&harness.create_probe()?, Side::Buy, 1).await? {
        makers.push(harness.wait_for_fill(id).await?.fill.maker_account);
    }
    let claim = "an order that rested under the old rules filled under the new ones";
    harness.report.check_claim(makers == [maker.get_account_id()], claim);
    finish_checks(harness).await
}

/// A new client has only the genesis header and the anchor file.
pub async fn get_proven_epoch(harness: &Harness, fill_id: FillId) -> Result<u64> {
    let height = harness.wait_for_fill(fill_id).await?.height;
    let client = harness.get_cluster().connect_client().await?;
    let proof = client.get_fill_proof(fill_id, Some(height)).await?;
    Ok(client.get_verifier().verify_fill_proof(&proof)?.validator_epoch.0)
}

/// Checks the longest time between two blocks with fills, around `change`.
async fn check_gap<T>(
    harness: &Harness,
    name: &str,
    change: impl Future<Output = Result<T>>,
) -> Result<T> {
    let first_height = harness.lock_history().get_height();
    harness.wait_for_blocks(MARGIN_BLOCK_COUNT).await?;
    let start_time = get_wall_time();
    let result = change.await?;
    let duration_ms = get_wall_time().get_us_since(start_time) / MILLISECOND_US;
    harness.wait_for_blocks(MARGIN_BLOCK_COUNT).await?;
    let history = harness.lock_history();
    let heights = (first_height.0..=history.get_height().0).map(BlockHeight);
    let mut blocks: Vec<_> = heights.map(|height| history.get_block(height)).collect();
    blocks.dedup_by_key(|block| block.next_batch_sequence);
    let gaps = blocks
        .array_windows()
        .map(|[left, right]| right.received_at.get_us_since(left.received_at));
    let gap_ms = gaps.max().unwrap_or(u64::MAX) / MILLISECOND_US;
    let claim =
        format_args!("{name} took {duration_ms} ms, with at most {gap_ms} ms between final fills");
    harness.report.check_timing(gap_ms <= MAX_FINAL_GAP_MS, claim);
    Ok(result)
}

pub async fn finish_checks(harness: &Harness) -> Result<()> {
    harness.finish_load().await?;
    let expired_count = harness.lock_history().expired_receipt_count;
    harness
        .report
        .check_claim(expired_count == 0, format_args!("{expired_count} receipts expired"));
    harness.check_audit(true).await
}
