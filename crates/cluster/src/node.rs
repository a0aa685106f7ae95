//! `bexley node`.

use std::{io, path::PathBuf, process, thread};

use anyhow::{Result, ensure};
use bexley_gateway::run_gateway;
use bexley_node::{
    NodeConfig, NodeOptions, NodeRole, init_logging, restore_time_slice, shorten_time_slice,
    start_node,
};
use bexley_types::Epoch;
use clap::Args;

use crate::initial_data::install_initial_data;

#[derive(Args)]
pub struct NodeCommand {
    /// The node's TOML file
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// Exit at the end of standard input, so that the node cannot outlive its parent
    #[arg(long)]
    exit_on_stdin_close: bool,
    /// Restart a chain that has stalled because more than f validators lost their disks: vote once
    /// COUNT validators with intact disks agree. At least f + 1 are always required
    #[arg(long, value_name = "COUNT")]
    restart_with_survivors: Option<usize>,
    /// The validator epoch in which the chain has stalled: a survivor's `bexley_validator_epoch` metric
    #[arg(long, value_name = "EPOCH", default_value_t = 0, requires = "restart_with_survivors")]
    restart_epoch: u64,
}

pub(crate) fn exit_on_stdin_close() {
    thread::spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        process::exit(0);
    });
}

impl NodeCommand {
    /// Returns after SIGTERM or SIGINT. A test binary passes `options` that inject faults.
    pub fn run_command(self, options: NodeOptions) -> Result<()> {
        if self.exit_on_stdin_close {
            exit_on_stdin_close();
        }
        let mut config = NodeConfig::load(&self.config)?;
        config.restart_survivor_count = self.restart_with_survivors;
        config.restart_epoch = Epoch(self.restart_epoch);
        ensure!(
            config.role == NodeRole::Validator || self.restart_with_survivors.is_none(),
            "--restart-with-survivors is for validators; for matchers, close the epoch"
        );
        let _log_guard = init_logging(&config.log);
        install_initial_data(&self.config, &config)?;
        crate::heap::prefault_for_loading(&config);
        if config.role != NodeRole::Validator {
            shorten_time_slice();
        }
        let node = start_node(config.clone(), options)?;
        crate::heap::start_prefaulting(node.clone(), config.role);
        match &config.gateway {
            Some(settings) => {
                // The follower's threads may preempt those that serve the connections.
                restore_time_slice();
                Ok(run_gateway(&node, settings, &config.data_directory)?)
            }
            None => Ok(node.wait()?),
        }
    }
}
