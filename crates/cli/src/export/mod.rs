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

use crate::{cluster::Cluster, output::Output};

#[derive(Debug, Subcommand)]
pub enum ExportCommand {
    /// Write every action that reached a book, in execution order, as a trace
    Actions(ExportArguments),
    /// Write every settled fill, in settlement order
    Fills(ExportArguments),
}

#[derive(Debug, Args)]
pub struct ExportArguments {
    /// The directory of a generated cluster, running or stopped
    #[arg(long)]
    directory: PathBuf,
    /// The CSV file to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

pub fn run_export(command: ExportCommand, output: Output) -> Result<()> {
    let (ExportCommand::Actions(arguments) | ExportCommand::Fills(arguments)) = &command;
    let cluster = Cluster::open(&arguments.directory)?;
    let row_count = match command {
        ExportCommand::Actions(_) => export_actions(&cluster, &arguments.output)?,
        ExportCommand::Fills(_) => export_fills(&cluster, &arguments.output)?,
    };
    output.print_row_count(row_count, &arguments.output)
}
