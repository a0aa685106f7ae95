//! `bexley key`: the Ed25519 key files of traders, issuers and governors.

use std::path::PathBuf;

use anyhow::Result;
use bexley_cluster::keys::{create_key_file, load_signer};
use bexley_terminal::output::Output;
use clap::Subcommand;
use serde_json::json;

#[derive(Subcommand)]
pub enum KeyCommand {
    /// Write a new key with mode 0600, and print its public key
    Create {
        /// The file to create
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Print a key file's public key
    Show {
        /// The key file
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
    },
}

impl KeyCommand {
    pub fn run_command(self, output: Output) -> Result<()> {
        let public_key = match self {
            Self::Create { output: path } => create_key_file(&path)?,
            Self::Show { key } => load_signer(&key)?.get_public_key(),
        };
        output.print_result(&json!({ "public_key": public_key }), public_key)
    }
}
