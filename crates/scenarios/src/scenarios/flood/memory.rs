//! Watches the resident memory of the cluster's nodes on this machine.

use std::{fs, time::Duration};

use anyhow::{Context, Result};
use bexley_cluster::{Cluster, NodeEntry, NodeProcess};

pub const MAX_GROWTH_MIB: u64 = 1_024;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

fn read_resident_mib(cluster: &Cluster, node: &NodeEntry) -> Result<u64> {
    let process = NodeProcess::find(&cluster.get_node_directory(node));
    let pid = process.with_context(|| format!("{} is not running here", node.name))?.get_pid();
    let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:"));
    let resident_kib = line.context("no RssAnon")?.trim_end_matches("kB").trim().parse::<u64>()?;
    Ok(resident_kib >> 10)
}

/// Returns the largest growth of any node during `duration`, with the node's name. It returns early
/// above `MAX_GROWTH_MIB`, so that the caller ends the flood before the machine runs out of memory.
pub async fn measure_growth_mib(cluster: &Cluster, duration: Duration) -> Result<(u64, &str)> {
    let is_local =
        |node: &&NodeEntry| NodeProcess::find(&cluster.get_node_directory(node)).is_some();
    let nodes: Vec<_> = cluster.manifest.nodes.iter().filter(is_local).collect();
    let read_sizes = || nodes.iter().map(|node| read_resident_mib(cluster, node));
    let initial_sizes: Vec<_> = read_sizes().collect::<Result<_>>()?;
    let (deadline, mut largest) = (tokio::time::Instant::now() + duration, (0, ""));
    while tokio::time::Instant::now() < deadline && largest.0 <= MAX_GROWTH_MIB {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        for ((size, initial_size), node) in read_sizes().zip(&initial_sizes).zip(&nodes) {
            largest = largest.max((size?.saturating_sub(*initial_size), node.name.as_str()));
        }
    }
    Ok(largest)
}
