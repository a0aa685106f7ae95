//! `bexley audit` and `bexley export`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use bexley_audit::{
    audit_cluster,
    export::{export_actions, export_fills},
};
use bexley_terminal::output::Output;
use clap::{Args, Subcommand};

use crate::chain::ChainOptions;

#[derive(Args)]
pub struct AuditArguments {
    /// Also replay the order log through the matching engine, and confirm every receipt
    #[arg(long)]
    rematch: bool,
    #[command(flatten)]
    chain: ChainOptions,
}

pub fn run_audit(arguments: AuditArguments, output: Output) -> Result<()> {
    let report = audit_cluster(&arguments.chain.open_cluster()?, arguments.rematch)?;
    output.print_report(&report)?;
    ensure!(report.passed, "the audit failed: {}", report.violations[0]);
    Ok(())
}

#[derive(Subcommand)]
pub enum ExportCommand {
    /// Write every action that reached a book, in execution order, as a trace
    Actions(ExportArguments),
    /// Write every settled fill, in settlement order
    Fills(ExportArguments),
}

#[derive(Args)]
pub struct ExportArguments {
    /// The CSV file to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    chain: ChainOptions,
}

pub fn run_export(command: ExportCommand, output: Output) -> Result<()> {
    let (ExportCommand::Actions(arguments) | ExportCommand::Fills(arguments)) = &command;
    let cluster = arguments.chain.open_cluster()?;
    let row_count = match command {
        ExportCommand::Actions(_) => export_actions(&cluster, &arguments.output)?,
        ExportCommand::Fills(_) => export_fills(&cluster, &arguments.output)?,
    };
    output.print_row_count(row_count, &arguments.output)
}
