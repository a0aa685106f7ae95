//! Failure scenarios on clusters of real processes; see `docs/scenarios.md`.
//!
//! This binary is also the clusters' node executable: the production node, with a filter around its
//! replica. All code that forges, withholds or crashes on purpose is in this crate.

mod forgery;
mod harness;
mod history;
mod node;
mod scenarios;

use std::process::ExitCode;

use anyhow::Result;
use bexley_cluster::{ClusterCommand, capacity::raise_descriptor_limit, node::NodeCommand};
use bexley_terminal::output::Output;
use clap::Parser;

#[global_allocator]
static ALLOCATOR: bexley_allocator::Allocator = bexley_allocator::Allocator;

#[derive(Parser)]
enum Command {
    /// Run a scenario, print each check, and fail on a violation
    Run(scenarios::RunArguments),
    /// Like `bexley cluster`, but it starts nodes that accept fault commands from any client
    #[command(subcommand)]
    Cluster(ClusterCommand),
    /// Like `bexley node`, but the node accepts fault commands from any client
    Node(NodeCommand),
}

fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Run(arguments) => bexley_terminal::block_on(scenarios::run_scenario(arguments)),
        Command::Cluster(command) => command.run_command(Output::new(false)),
        Command::Node(command) => node::run_node(command),
    }
}

fn main() -> ExitCode {
    bexley_cluster::heap::disable_purging();
    raise_descriptor_limit();
    match run_command(Command::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
