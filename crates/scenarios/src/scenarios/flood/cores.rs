//! Gives the floods, and optionally the nodes, cores of their own, as if on other machines.

use std::fs;

use anyhow::{Context, Result, ensure};
use bexley_cluster::{Cluster, NodeEntry, NodeProcess};
use bexley_node::NodeRole;
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

pub const FLOOD_CORE_COUNT: usize = 2;
/// A smaller machine has no cores to spare, so the floods share all of them.
const MIN_CORE_COUNT: usize = 8;
/// With `pin_nodes`, this process, the gateway and the validators each get this many.
const SERVICE_CORE_COUNT: usize = 2;

fn list_cores() -> Result<Vec<usize>> {
    let cores = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|core| cores.is_set(*core)).collect())
}

fn create_cpu_set(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|core| set.set(*core));
    set
}

/// The process's later threads and children inherit the cores.
fn pin_process(process_id: u32, cores: &[usize]) -> Result<()> {
    for task in fs::read_dir(format!("/proc/{process_id}/task"))? {
        let thread_id = Pid::from_raw(task?.file_name().to_string_lossy().parse()?);
        sched_setaffinity(thread_id, &create_cpu_set(cores))?;
    }
    Ok(())
}

/// Returns the floods' cores, and moves this process to the others.
pub fn reserve_flood_cores() -> Result<CpuSet> {
    let cores = list_cores()?;
    if cores.len() < MIN_CORE_COUNT {
        return Ok(create_cpu_set(&cores));
    }
    let (other_cores, flood_cores) = cores.split_at(cores.len() - FLOOD_CORE_COUNT);
    pin_process(std::process::id(), other_cores)?;
    Ok(create_cpu_set(flood_cores))
}

/// Divides this process's cores among itself, the gateways, the validators and each matcher.
pub fn pin_nodes(cluster: &Cluster) -> Result<()> {
    let (cores, matcher_count) = (list_cores()?, cluster.list_nodes(NodeRole::Matcher).count());
    let required_count = 3 * SERVICE_CORE_COUNT + matcher_count;
    ensure!(
        cores.len() >= required_count,
        "--pin-nodes needs {} cores",
        required_count + FLOOD_CORE_COUNT
    );
    let (own_cores, cores) = cores.split_at(SERVICE_CORE_COUNT);
    let (gateway_cores, cores) = cores.split_at(SERVICE_CORE_COUNT);
    let (validator_cores, cores) = cores.split_at(SERVICE_CORE_COUNT);
    let mut matcher_cores = cores.chunks(cores.len() / matcher_count);
    for node @ NodeEntry { name, role, .. } in &cluster.manifest.nodes {
        let node_cores = match role {
            NodeRole::Matcher => matcher_cores.next().expect("each matcher has a chunk"),
            NodeRole::Validator => validator_cores,
            NodeRole::Gateway => gateway_cores,
        };
        let process = NodeProcess::find(&cluster.get_node_directory(node));
        pin_process(process.with_context(|| format!("{name} has exited"))?.get_pid(), node_cores)?;
    }
    pin_process(std::process::id(), own_cores)
}
