//! Settled batches of every age are resubmitted after each event that could lose the replay record.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use bexley_client::{ClientError, NodeConnection, get_wall_time};
use bexley_cluster::{InitOptions, NodeEntry};
use bexley_node::NodeRole;
use bexley_types::{
    BlockHeight, CertifiedBatch, Tier,
    client_protocol::{CallError, Query, Response, Subscription},
};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::Size;
use crate::{
    harness::{Harness, RestartDisk},
    node::control::FaultCommand,
};

const CONCURRENT_SUBMISSION_COUNT: usize = 32;
const CONCURRENT_NODE_COUNT: usize = 64;
const PRUNING_POLL_INTERVAL: Duration = Duration::from_millis(500);

pub fn configure_cluster(options: &mut InitOptions, size: Size) {
    options.parameters.checkpoint_interval_ms = Some(size.select_value(4_000, 15_000));
}

pub async fn run_checks(harness: &Harness) -> Result<()> {
    let (matchers, _) = harness.split_matchers(&harness.get_active_set().await?);
    let validators = harness.list_nodes(NodeRole::Validator);
    harness.wait_for_blocks(20).await?;
    check_replays(harness, "on the running cluster").await?;
    harness.wait_for_settlement_of(&harness.rotate_matchers(&matchers).await?).await?;
    check_replays(harness, "after a rotation").await?;
    restart_all_nodes(harness).await?;
    check_replays(harness, "after kill -9 of all nodes").await?;

    let pruning_nodes: Vec<_> = validators.into_iter().filter(|node| !node.is_archive).collect();
    let waits = stream::iter(&pruning_nodes).map(|node| wait_for_missing_history(harness, node));
    waits.buffer_unordered(CONCURRENT_NODE_COUNT).try_collect::<Vec<_>>().await?;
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
    let started_at = harness.restart_nodes(&nodes, RestartDisk::Intact).await?;
    let measure_elapsed = || Duration::from_micros(get_wall_time().get_us_since(started_at));
    let load_duration = measure_elapsed();
    harness.wait_for_fill(harness.create_probe_fill().await?).await?;
    harness.report.print_note(format_args!(
        "all nodes had loaded their state {load_duration:.1?} after the first start, and a new \
         order's fill was final after {:.1?}",
        measure_elapsed()
    ));
    Ok(())
}

/// Returns the height at which the node's history starts, once that is above 1.
async fn wait_for_missing_history(harness: &Harness, node: &NodeEntry) -> Result<BlockHeight> {
    let find_first_height = async |connection: &NodeConnection| {
        // A subscription to stored blocks would stream them at each poll.
        let query = Query::GetStoredHeights { tier: Tier::Settlement };
        let Response::StoredHeights { runs, .. } = connection.query(query).await? else {
            bail!("GetStoredHeights got another response");
        };
        if runs.first().is_none_or(|(first_height, _)| *first_height <= BlockHeight(1)) {
            tokio::time::sleep(PRUNING_POLL_INTERVAL).await;
            bail!("it stores the heights {runs:?}");
        }
        let subscription = Subscription::Blocks { from_height: BlockHeight(1) };
        match connection.subscribe(subscription).await?.recv().await {
            Err(ClientError::Call(CallError::Pruned { first_height })) => Ok(first_height),
            Err(error) => Err(error.into()),
            Ok(_) => bail!("it serves block 1, which it does not list"),
        }
    };
    Ok(harness.wait_for_node(node, "drop block 1", find_first_height).await?.0)
}

async fn restore_from_peers(harness: &Harness, node: &NodeEntry) -> Result<BlockHeight> {
    harness.restart_nodes(&[node], RestartDisk::Erased).await?;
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
