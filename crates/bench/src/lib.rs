//! `bexley bench`: replays a trace open-loop through the SDK. `docs/benchmarking.md` defines the
//! method and each field.
//!
//! The trace is read (`plan`), signed ahead of schedule (`signing`) and sent at its own times
//! (`replay`). Outcomes and verified blocks are timestamped where they arrive, and `recorder`
//! turns them into `measurements`, which merge across shards into a `report`.

mod connections;
mod distribution;
mod history;
mod measurements;
pub mod node_metrics;
mod node_report;
mod plan;
mod recorder;
mod replay;
mod report;
mod signing;
#[cfg(test)]
mod tests;
mod transfers;

use std::path::PathBuf;

use anyhow::{Context, Result};
use bexley_cluster::{Cluster, DIRECTORY_VARIABLE};
use bexley_terminal::{files::read_json, output::Output};
use bexley_types::SECOND_US;
use clap::{Args, value_parser};
pub use report::BenchReport;
use serde::Deserialize;

use self::{measurements::Measurements, plan::Shard};

#[derive(Debug, Args)]
pub struct BenchArguments {
    /// The directory of a generated cluster
    #[arg(long, value_name = "DIR", env = DIRECTORY_VARIABLE, hide_env_values = true, required_unless_present = "merge")]
    directory: Option<PathBuf>,
    /// The CSV file to replay
    #[arg(long, value_name = "FILE", required_unless_present = "merge")]
    trace: Option<PathBuf>,
    /// Combine the --json outputs of every --shard of one run, instead of running
    #[arg(long, num_args = 1.., value_name = "FILE", conflicts_with = "trace")]
    merge: Vec<PathBuf>,
    #[command(flatten)]
    options: BenchOptions,
}

#[derive(Debug, Args)]
struct BenchOptions {
    /// Record every request, response and verified block, as JSON lines
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Exclude the start of the trace from percentiles and rates
    #[arg(long, default_value_t = 0)]
    warmup_seconds: u32,
    /// An action without an ack or a final fill this long after its scheduled send is a miss
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u32).range(1..=50))]
    timeout_seconds: u32,
    /// Send each account's actions within a window of this length as one request
    #[arg(long, value_parser = value_parser!(u64).range(1..=SECOND_US))]
    batch_window_us: Option<u64>,
    /// Send only part I, from 0, of N of the accounts
    #[arg(long, value_name = "I/N", requires = "start_at")]
    shard: Option<Shard>,
    /// The Unix time, in seconds, at which the trace starts
    #[arg(long)]
    start_at: Option<u32>,
    /// SDK clients, each with one connection per matcher [default: one per 50,000 actions/s at the trace's peak]
    #[arg(long, value_parser = value_parser!(u16).range(1..=16_384))]
    clients: Option<u16>,
    /// Also submit this many ledger transactions a second: transfers between test accounts
    #[arg(long, value_name = "RATE", value_parser = value_parser!(u32).range(1..=20_000))]
    transactions_per_second: Option<u32>,
}

pub fn run_bench(arguments: BenchArguments, output: Output) -> Result<()> {
    let (Some(directory), Some(trace)) = (&arguments.directory, &arguments.trace) else {
        return output.print_report(&BenchReport::new(&merge_shard_files(&arguments.merge)?));
    };
    let measurements = replay::replay_trace(&Cluster::open(directory)?, trace, &arguments.options)?;
    let mut report = BenchReport::new(&measurements);
    report.measurements = arguments.options.shard.map(|_| measurements);
    output.print_and_log_report(&report)
}

fn merge_shard_files(paths: &[PathBuf]) -> Result<Measurements> {
    #[derive(Deserialize)]
    struct ShardFile {
        measurements: Measurements,
    }
    let files: Result<Vec<ShardFile>> = paths.iter().map(|path| read_json(path)).collect();
    let files = files.context("--merge takes the output of `bench --json --shard`")?;
    Measurements::merge_shards(files.into_iter().map(|file| file.measurements).collect())
}
