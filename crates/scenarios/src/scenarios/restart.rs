//! All validators but f + 1 lose their disks under load, and the runbook restarts the chain.

use std::{fs, path::PathBuf, process::Command};

use anyhow::{Result, ensure};
use bexley_cluster::NodeEntry;
use bexley_node::NodeRole;
use bexley_types::{client_protocol::ChainStatus, compute_fault_limit};

use super::governance::{finish_checks, get_proven_epoch};
use crate::harness::Harness;

/// The blocks that a backup lacks, and those that show that the chain advances.
const BLOCK_COUNT: u64 = 20;

pub async fn run_checks(harness: &Harness) -> Result<()> {
    let validators = harness.list_nodes(NodeRole::Validator);
    let survivor_count = compute_fault_limit(validators.len()) + 1;
    // The first validator is an archive that survives, and the second one that restores a backup.
    let lost = &validators[1..=validators.len() - survivor_count];
    let backup = back_up_data(harness, lost[0]).await?;
    let old_fill = harness.create_probe_fill().await?;
    harness.wait_for_fill(old_fill).await?;
    harness.wait_for_blocks(BLOCK_COUNT).await?;

    harness.kill_nodes(lost)?;
    for node in lost {
        fs::remove_dir_all(get_data_directory(harness, node)?)?;
    }
    fs::rename(backup, get_data_directory(harness, lost[0])?)?;
    harness.start_nodes(lost).await?;
    let height = harness.lock_history().get_height();
    let mut voting_count = 0;
    for node in lost {
        let status = wait_for_status(harness, node, "catch up", |it| it.height >= height).await?;
        voting_count += usize::from(status.is_voting);
    }
    let claim = format_args!("{} validators lost their disks, and {voting_count} vote", lost.len());
    harness.report.check_claim(voting_count == 0, claim);
    let last = wait_for_status(harness, validators[0], "answer", |_| true).await?;

    harness.kill_nodes(lost)?;
    let option = format!("--restart-with-survivors={survivor_count}");
    harness.start_nodes_with(lost, &[option]).await?;
    harness.wait_for_blocks(BLOCK_COUNT).await?;
    let block = harness.get_client().stream_blocks(last.height).recv().await;
    let claim = format_args!("{survivor_count} survivors restarted it, with block {}", last.height);
    harness.report.check_claim(block.block.get_digest() == last.block_digest, claim);

    for node in lost {
        wait_for_status(harness, node, "vote", |status| status.is_voting).await?;
        harness.kill_nodes(&[node])?;
        harness.start_nodes(&[node]).await?;
        wait_for_status(harness, node, "vote without the option", |it| it.is_voting).await?;
    }
    let new_fill = harness.create_probe_fill().await?;
    let epochs =
        [get_proven_epoch(harness, old_fill).await?, get_proven_epoch(harness, new_fill).await?];
    harness.report.check_claim(epochs == [0, 0], "a new client verifies an old and a new fill");
    finish_checks(harness).await
}

fn get_data_directory(harness: &Harness, node: &NodeEntry) -> Result<PathBuf> {
    Ok(harness.get_cluster().load_node_config(node)?.data_directory)
}

/// Copies the data directory of the stopped node, without its vote log.
async fn back_up_data(harness: &Harness, node: &NodeEntry) -> Result<PathBuf> {
    let source = get_data_directory(harness, node)?;
    let backup = source.with_file_name("backup");
    harness.kill_nodes(&[node])?;
    let status = Command::new("cp").arg("--archive").args([&source, &backup]).status()?;
    ensure!(status.success(), "cannot copy {}: {status}", source.display());
    fs::remove_dir_all(backup.join("vote_log"))?;
    harness.start_nodes(&[node]).await?;
    wait_for_status(harness, node, "vote after its backup", |status| status.is_voting).await?;
    Ok(backup)
}

async fn wait_for_status(
    harness: &Harness,
    node: &NodeEntry,
    action: &str,
    is_met: impl Fn(&ChainStatus) -> bool,
) -> Result<ChainStatus> {
    let connection = harness.open_connection(node);
    let find_status = async || Some(connection.get_status().await.ok()?.settlement).filter(&is_met);
    harness.wait_for(&format!("{} to {action}", node.name), find_status).await
}
