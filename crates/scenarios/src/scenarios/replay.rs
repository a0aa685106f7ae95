//! Settled batches of every age are resubmitted after each event that could lose the replay record.

use std::fs;

use anyhow::{Context, Result};
use bexley_client::ClientError;
use bexley_cluster::{InitOptions, NodeEntry};
use bexley_node::NodeRole;
use bexley_types::{
    BlockHeight, CertifiedBatch,
    client_protocol::{CallError, Subscription},
};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::Size;
use crate::{harness::Harness, node::control::FaultCommand};

const CONCURRENT_SUBMISSION_COUNT: usize = 8;

pub fn configure_cluster(options: &mut InitOptions, size: Size) {
    options.parameters.checkpoint_interval_ms = Some(size.select_value(4_000, 15_000));
}

pub async fn run_checks(harness: &Harness) -> Result<()> {
    let (matchers, validators) =
        (harness.list_nodes(NodeRole::Matcher), harness.list_nodes(NodeRole::Validator));
    harness.wait_for_blocks(20).await?;
    check_replays(harness, "on the running cluster").await?;
    harness.wait_for_settlement_of(&harness.rotate_matchers(&matchers).await?).await?;
    check_replays(harness, "after a rotation").await?;
    restart_all_nodes(harness).await?;
    check_replays(harness, "after kill -9 of all nodes").await?;

    let pruning_nodes: Vec<_> = validators.into_iter().filter(|node| !node.is_archive).collect();
    for node in &pruning_nodes {
        wait_for_missing_history(harness, node).await?;
    }
    check_replays(harness, &format!("after {} validators pruned", pruning_nodes.len())).await?;
    restart_all_nodes(harness).await?;
    check_replays(harness, "after kill -9 of all nodes, which restart from snapshots").await?;

    let node = pruning_nodes.last().context("every validator is an archive")?;
    let first_height = restore_from_peers(harness, node).await?;
    let stage = format!(
        "after {} lost its disk and restored a snapshot below block {first_height}",
        node.name
    );
    check_replays(harness, &stage).await?;
    harness.finish_load().await?;
    harness.check_audit(true).await
}

async fn restart_all_nodes(harness: &Harness) -> Result<()> {
    let nodes: Vec<_> = harness.get_cluster().manifest.nodes.iter().collect();
    harness.kill_nodes(&nodes)?;
    harness.start_nodes(&nodes).await?;
    harness.wait_for_fill(harness.create_probe_fill().await?).await.map(drop)
}

/// Returns the height at which the node's history starts, once that is above 1.
async fn wait_for_missing_history(harness: &Harness, node: &NodeEntry) -> Result<BlockHeight> {
    let connection = harness.open_connection(node);
    let find_first_height = async || {
        let subscription = Subscription::Blocks { from_height: BlockHeight(1) };
        match connection.subscribe(subscription).await.ok()?.recv().await {
            Err(ClientError::Call(CallError::Pruned { first_height })) => Some(first_height),
            _ => None,
        }
    };
    harness.wait_for(&format!("{} to drop block 1", node.name), find_first_height).await
}

async fn restore_from_peers(harness: &Harness, node: &NodeEntry) -> Result<BlockHeight> {
    harness.kill_nodes(&[node])?;
    fs::remove_dir_all(harness.get_cluster().load_node_config(node)?.data_directory)?;
    harness.start_nodes(&[node]).await?;
    harness.connect_validators().await?;
    wait_for_missing_history(harness, node).await
}

/// A client resubmits each settled batch whose certificate is in a block, and a matcher redelivers
/// those at ages that are powers of two. `History` fails the run if any settles again.
async fn check_replays(harness: &Harness, stage: &str) -> Result<()> {
    let batches = harness.lock_history().certified_batches.clone();
    let validators = &harness.connect_validators().await?;
    let ages = (0..=batches.len().ilog2()).map(|exponent| 1 << exponent).chain([batches.len()]);
    for age in ages {
        let command = FaultCommand::Deliver(batches[batches.len() - age].clone());
        harness.send_command(&harness.list_nodes(NodeRole::Matcher)[..1], command).await?;
    }
    let is_consumed = async |certified: &CertifiedBatch| {
        let reasons = harness.submit_batch(validators, certified).await?;
        anyhow::Ok(reasons.is_some_and(|reasons| {
            reasons.iter().all(|reason| reason.contains("already consumed"))
        }))
    };
    let results = stream::iter(&batches).map(is_consumed).buffered(CONCURRENT_SUBMISSION_COUNT);
    let results: Vec<_> = results.try_collect().await?;
    let refused_count = results.into_iter().filter(|is_consumed| *is_consumed).count();
    harness.wait_for_blocks(3).await?;
    let claim = format_args!(
        "{stage}, each of {} validators refused {refused_count} of {} settled batches as consumed",
        validators.len(),
        batches.len()
    );
    harness.report.check_claim(refused_count == batches.len(), claim);
    Ok(())
}
