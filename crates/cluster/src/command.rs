//! `bexley cluster`.

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use bexley_terminal::{block_on, output::Output};
use clap::{Args, Subcommand};
use serde_json::json;

use super::{
    Cluster, InitOptions, Launcher, NodeFilter, Signal, get_cluster_status, init_cluster,
    start_cluster, stop_cluster,
};

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Write genesis, keys and one configuration for each node
    Init(Box<InitOptions>),
    /// Start nodes as background processes. Without a filter, return when the cluster can trade
    Start {
        #[command(flatten)]
        directory: ClusterDirectory,
        #[command(flatten)]
        filter: NodeFilter,
        /// Fail if the nodes are not ready after this time
        #[arg(long, default_value_t = 300)]
        timeout_s: u64,
    },
    /// Stop the nodes that run on this machine
    Stop {
        #[command(flatten)]
        directory: ClusterDirectory,
        #[command(flatten)]
        filter: NodeFilter,
        /// Send SIGKILL at once, as in a crash
        #[arg(long)]
        kill: bool,
    },
    /// Show each node's state and height
    Status(ClusterDirectory),
}

#[derive(Args)]
pub struct ClusterDirectory {
    /// The directory that `cluster init` wrote
    #[arg(long, value_name = "DIR", env = "BEXLEY_DIRECTORY", hide_env_values = true)]
    directory: PathBuf,
}

impl ClusterDirectory {
    pub fn open_cluster(&self) -> Result<Cluster> {
        Cluster::open(&self.directory)
    }
}

impl ClusterCommand {
    pub fn run_command(self, output: Output) -> Result<()> {
        match self {
            Self::Init(options) => print_cluster(&init_cluster(&options)?, output),
            Self::Start { directory, filter, timeout_s } => {
                let (cluster, launcher) =
                    (directory.open_cluster()?, Launcher::for_current_executable()?);
                let timeout = Duration::from_secs(timeout_s);
                let names = block_on(start_cluster(&cluster, &filter, &launcher, timeout))?;
                output.print_result(
                    &json!({ "started": names }),
                    format!("Nodes started: {}", names.len()),
                )
            }
            Self::Stop { directory, filter, kill } => {
                let signal = if kill { Signal::KILL } else { Signal::TERM };
                let names = stop_cluster(&directory.open_cluster()?, &filter, signal)?;
                output.print_result(
                    &json!({ "stopped": names }),
                    format!("Nodes stopped: {}", names.len()),
                )
            }
            Self::Status(directory) => {
                output.print_report(&block_on(get_cluster_status(&directory.open_cluster()?))?)
            }
        }
    }
}

fn print_cluster(cluster: &Cluster, output: Output) -> Result<()> {
    let (chain_id, nodes) = (cluster.genesis.compute_chain_id(), &cluster.manifest.nodes);
    let config = cluster.load_node_config(&nodes[0])?;
    let settlement_us = config.settlement.min_block_interval_us;
    let order_log_us = config.order_log.min_block_interval_us;
    let report = json!({
        "directory": cluster.directory,
        "chain_id": chain_id,
        "node_count": nodes.len(),
        "settlement_interval_us": settlement_us,
        "order_log_interval_us": order_log_us,
    });
    let text = format!(
        "Generated {} nodes in {}\nChain ID: {chain_id}\n\
         Block intervals: settlement {} ms, order log {} ms",
        nodes.len(),
        cluster.directory.display(),
        settlement_us / 1_000,
        order_log_us / 1_000
    );
    output.print_result(&report, text)
}
