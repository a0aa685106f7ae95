//! Starts and stops a cluster's nodes on this machine. Both are idempotent.

use std::{
    collections::BTreeSet,
    fs::File,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bexley_terminal::progress::create_progress_bar;
use clap::Args;
use rayon::prelude::*;

use super::{
    Cluster, NodeEntry,
    capacity::{Machine, NodeCounts, needs_huge_pages},
    hosts::is_local_host,
    process::{Launcher, NodeProcess, Signal},
    readiness::Startup,
    relays::RelayEntry,
};

const SIGNAL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default, Args)]
pub struct NodeFilter {
    /// Select these nodes only
    #[arg(long = "node", value_name = "NAME", value_delimiter = ',')]
    pub node_names: Vec<String>,
    /// Select the nodes of this host in the hosts file
    #[arg(long, value_name = "NAME")]
    pub host: Option<String>,
}

impl NodeFilter {
    fn is_empty(&self) -> bool {
        self.node_names.is_empty() && self.host.is_none()
    }

    fn is_selected(&self, name: &String, host: &String) -> bool {
        (self.node_names.is_empty() || self.node_names.contains(name))
            && self.host.as_ref().is_none_or(|other| other == host)
    }

    fn select_relays<'a>(&self, cluster: &'a Cluster) -> Vec<&'a RelayEntry> {
        cluster.manifest.relays.iter().filter(|it| self.is_selected(&it.name, &it.host)).collect()
    }

    fn select_nodes<'a>(&self, cluster: &'a Cluster) -> Result<Vec<&'a NodeEntry>> {
        let relays = self.select_relays(cluster);
        for name in self.node_names.iter().filter(|name| relays.iter().all(|it| it.name != **name))
        {
            cluster.find_node(name)?;
        }
        let nodes =
            cluster.manifest.nodes.iter().filter(|node| self.is_selected(&node.name, &node.host));
        let nodes: Vec<_> = nodes.collect();
        let host = self.host.as_deref().unwrap_or_default();
        ensure!(!nodes.is_empty() || !relays.is_empty(), "host {host:?} has no selected node");
        Ok(nodes)
    }

    fn select_local_nodes<'a>(&self, cluster: &'a Cluster) -> Result<Vec<&'a NodeEntry>> {
        let nodes = self.select_nodes(cluster)?;
        // `--host` states which machine this is, even if its name resolves to a translated address.
        if self.host.is_some() {
            return Ok(nodes);
        }
        let hosts: BTreeSet<_> = nodes.iter().map(|node| &node.host).collect();
        let local_hosts: BTreeSet<_> =
            hosts.into_par_iter().filter(|host| is_local_host(host)).collect();
        let (local_nodes, remote_nodes): (Vec<_>, Vec<_>) =
            nodes.into_iter().partition(|node| local_hosts.contains(&node.host));
        if let Some(NodeEntry { name, host, .. }) = remote_nodes.first() {
            ensure!(self.is_empty(), "{name} runs on {host}; start it there, with --host {host}");
            eprintln!("Each other host starts its own nodes, as in `cluster start --host {host}`");
        }
        Ok(local_nodes)
    }
}

/// With a filter, it returns when each selected node answers. Without one, it starts the nodes
/// whose host is this machine, and returns when the cluster can trade. Returns the names of the
/// nodes that were not running. After an error, the other nodes keep running.
pub async fn start_cluster(
    cluster: &Cluster,
    filter: &NodeFilter,
    launcher: &Launcher,
    timeout: Duration,
) -> Result<Vec<String>> {
    let nodes = filter.select_local_nodes(cluster)?;
    let counts = NodeCounts::count_roles(nodes.iter().map(|node| node.role));
    let manifest = &cluster.manifest;
    counts.check_machine(Machine::detect(), manifest.account_count, manifest.nodes.len())?;
    let (mut started_names, deadline) = (Vec::new(), Instant::now() + timeout);
    for relay in filter.select_relays(cluster) {
        if filter.host.is_some() || is_local_host(&relay.host) {
            let is_new = relay.start_process(cluster, launcher, deadline)?;
            started_names.extend(is_new.then(|| relay.name.clone()));
        }
    }
    loop {
        let (processes, names) = spawn_nodes(cluster, &nodes, launcher)?;
        started_names.extend(names);
        let startup =
            Startup::new(cluster, nodes.iter().copied().zip(processes).collect(), timeout);
        let mut result = startup.wait_for_answers().await;
        if result.is_ok() && filter.is_empty() {
            result = startup.wait_for_trading().await;
        }
        // A process that was killed just before this command may have still been exiting.
        if startup.find_exited_node().is_none_or(|node| started_names.contains(&node.name)) {
            return result.map(|()| started_names);
        }
    }
}

/// Returns each node's process, and the names of the nodes whose process is new.
fn spawn_nodes(
    cluster: &Cluster,
    nodes: &[&NodeEntry],
    launcher: &Launcher,
) -> Result<(Vec<NodeProcess>, Vec<String>)> {
    let progress = create_progress_bar("Starting nodes", nodes.len() as u64);
    // Keeps two commands from starting one node twice, which would overwrite its PID file.
    let lock = File::open(&cluster.directory)?;
    lock.lock().with_context(|| format!("cannot lock {}", cluster.directory.display()))?;
    let spawn_node = |node: &&NodeEntry| {
        let directory = cluster.get_node_directory(node);
        let has_large_heap = needs_huge_pages(node.role, cluster.manifest.account_count);
        match NodeProcess::find(&directory) {
            Some(process) => Ok((process, None)),
            None => Ok((launcher.spawn_node(&directory, has_large_heap)?, Some(node.name.clone()))),
        }
    };
    let (processes, names): (Vec<_>, Vec<_>) =
        nodes.par_iter().map(spawn_node).inspect(|_| progress.inc(1)).collect::<Result<_>>()?;
    Ok((processes, names.into_iter().flatten().collect()))
}

/// Sends `signal`, which is normally `TERM`, and `KILL` to a node that outlives it. Returns the
/// names of the nodes that were running, once they have exited.
pub fn stop_cluster(cluster: &Cluster, filter: &NodeFilter, signal: Signal) -> Result<Vec<String>> {
    let relays = filter.select_relays(cluster).into_iter();
    let (names, mut processes): (Vec<_>, Vec<_>) = (filter.select_nodes(cluster)?.into_iter())
        .filter_map(|node| {
            Some((node.name.clone(), NodeProcess::find(&cluster.get_node_directory(node))?))
        })
        .chain(relays.filter_map(|relay| Some((relay.name.clone(), relay.find_process(cluster)?))))
        .unzip();
    for signal in [signal, Signal::KILL] {
        for process in &processes {
            process.send_signal(signal)?;
            // A paused process handles no signal but `KILL`.
            process.send_signal(Signal::CONT)?;
        }
        let deadline = Instant::now() + SIGNAL_TIMEOUT;
        processes.retain(|process| !process.wait_for_exit(deadline));
    }
    let pids: Vec<_> = processes.iter().map(NodeProcess::get_pid).collect();
    ensure!(pids.is_empty(), "processes {pids:?} did not exit after SIGKILL");
    Ok(names)
}
