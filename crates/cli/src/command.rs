//! The top-level commands.

use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Parser, Subcommand};

use crate::output::Output;

/// An order-book exchange settled by certified execution receipts
#[derive(Parser)]
#[command(name = "bexley", version)]
pub struct Arguments {
    /// Print the result as one JSON object
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Create traces of trader actions
    #[command(subcommand)]
    Workload(crate::workload::WorkloadCommand),
    /// Replay a trace against a cluster, and measure latency and throughput
    Bench(crate::bench::BenchArguments),
    /// Check a cluster's stored chain against each promise, and its validators against each other
    Audit(crate::audit::AuditArguments),
    /// Write a cluster's actions or fills as CSV
    #[command(subcommand)]
    Export(crate::export::ExportCommand),
}

impl Arguments {
    pub fn run_command(self) -> Result<()> {
        let output = Output::new(self.json);
        match self.command {
            Command::Workload(command) => crate::workload::run_workload(command, output),
            Command::Bench(arguments) => crate::bench::run_bench(arguments, output),
            Command::Audit(arguments) => crate::audit::run_audit(arguments, output),
            Command::Export(command) => crate::export::run_export(command, output),
        }
    }
}

/// Parses the process's arguments, runs the command and prints its error.
pub fn run_main() -> ExitCode {
    match Arguments::parse().run_command() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// Runs `future` on a new multi-threaded runtime.
pub fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Runtime::new().context("cannot start the async runtime")?;
    let result = runtime.block_on(future);
    runtime.shutdown_background();
    result
}
