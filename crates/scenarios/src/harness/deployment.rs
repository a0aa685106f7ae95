//! The cluster that a scenario runs on, and its processes.
//!
//! A generated cluster ends with its `Deployment`. Its nodes also exit if this process is killed.

use std::{
    io::{self, PipeReader, PipeWriter},
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result};
use bexley_cluster::{
    Cluster, InitOptions, Launcher, NodeEntry, NodeFilter, NodeProcess, PortReservation, Signal,
    init_cluster, reserve_ports, start_cluster, stop_cluster,
};
use tempfile::TempDir;

const START_TIMEOUT: Duration = Duration::from_secs(300);

pub struct Deployment {
    pub cluster: Cluster,
    /// `None` for an existing cluster, whose processes the scenario leaves alone.
    owned: Option<OwnedProcesses>,
}

struct OwnedProcesses {
    /// Each node reads a copy.
    pipe_reader: PipeReader,
    _parent_pipe: PipeWriter,
    _ports: PortReservation,
    _directory: TempDir,
}

fn create_filter(nodes: &[&NodeEntry]) -> NodeFilter {
    assert!(!nodes.is_empty(), "an empty NodeFilter selects every node");
    NodeFilter { node_names: nodes.iter().map(|node| node.name.clone()).collect(), host: None }
}

impl Deployment {
    pub fn open(directory: &Path) -> Result<Self> {
        Ok(Self { cluster: Cluster::open(directory)?, owned: None })
    }

    /// Generates a cluster in a temporary directory, and returns once it can trade.
    pub async fn create(mut options: InitOptions, keeps_directory: bool) -> Result<Self> {
        let mut builder = tempfile::Builder::new();
        let directory =
            builder.prefix("bexley-scenario.").disable_cleanup(keeps_directory).tempdir()?;
        let ports = reserve_ports(options.count_port_slots())?;
        (options.directory, options.base_port) = (directory.path().into(), Some(ports.base_port));
        let (pipe_reader, writer) = io::pipe()?;
        let owned = OwnedProcesses {
            pipe_reader,
            _parent_pipe: writer,
            _ports: ports,
            _directory: directory,
        };
        let deployment = Self { cluster: init_cluster(&options)?, owned: Some(owned) };
        deployment.start_filtered(&NodeFilter::default(), &[]).await?;
        Ok(deployment)
    }

    pub fn owns_processes(&self) -> bool {
        self.owned.is_some()
    }

    async fn start_filtered(&self, filter: &NodeFilter, options: &[String]) -> Result<()> {
        let owned = self.owned.as_ref().context("the scenario did not start this cluster")?;
        let (parent_pipe, options) = (Some(owned.pipe_reader.try_clone()?), options.to_vec());
        let launcher = Launcher { parent_pipe, options, ..Launcher::for_current_executable()? };
        start_cluster(&self.cluster, filter, &launcher, START_TIMEOUT).await.map(drop)
    }

    /// Returns once each node answers.
    pub async fn start_nodes(&self, nodes: &[&NodeEntry], options: &[String]) -> Result<()> {
        self.start_filtered(&create_filter(nodes), options).await
    }

    /// Sends SIGKILL, and returns once each process has exited.
    pub fn kill_nodes(&self, nodes: &[&NodeEntry]) -> Result<()> {
        self.owned.as_ref().context("the scenario did not start this cluster")?;
        stop_cluster(&self.cluster, &create_filter(nodes), Signal::KILL).map(drop)
    }

    pub fn has_exited(&self, node: &NodeEntry) -> bool {
        self.owns_processes() && NodeProcess::find(&self.cluster.get_node_directory(node)).is_none()
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        if self.owns_processes()
            && let Err(error) = stop_cluster(&self.cluster, &NodeFilter::default(), Signal::KILL)
        {
            eprintln!("error: {error:#}");
        }
    }
}
