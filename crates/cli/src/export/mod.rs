//! `bexley export`: the stored chains as CSV. It verifies no signature; `bexley audit` does.

mod actions;
mod fills;
#[cfg(test)]
mod tests;

use std::path::PathBuf;

pub use actions::export_actions;
use anyhow::Result;
use clap::{Args, Subcommand};
pub use fills::export_fills;

use crate::{chain::ChainOptions, output::Output};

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
