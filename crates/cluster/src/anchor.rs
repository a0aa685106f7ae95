//! The anchor file: the validator handovers that commands have verified, beside `genesis.json`.
//!
//! With it, a command reaches a network whose genesis validators are gone, refuses what retired
//! keys sign, and verifies a proof offline. It is verified on each use, so anyone may supply it.

use std::{
    io::Write,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use bexley_client::{Client, ClientOptions, Verifier};
use bexley_terminal::files::{add_version, read_versioned_file};
use bexley_types::{GenesisHeader, ValidatorHandover};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

#[derive(Serialize, Deserialize)]
struct AnchorContent {
    handovers: Vec<Arc<ValidatorHandover>>,
}

pub struct AnchorFile {
    pub path: PathBuf,
    genesis: GenesisHeader,
}

impl AnchorFile {
    /// `directory` holds the file of `genesis`, and possibly those of other chains.
    pub fn new(directory: &Path, genesis: GenesisHeader) -> Self {
        let chain_id = genesis.compute_chain_id().to_string();
        Self { path: directory.join(format!("anchor-{}.json", &chain_id[..8])), genesis }
    }

    pub(crate) fn read_handovers(&self) -> Result<Vec<Arc<ValidatorHandover>>> {
        match self.path.exists() {
            true => Ok(read_versioned_file::<AnchorContent>(&self.path)?.handovers),
            false => Ok(Vec::new()),
        }
    }

    pub fn create_verifier(&self) -> Result<Verifier> {
        let verifier = Verifier::new(&self.genesis)?;
        (verifier.add_handovers(&self.read_handovers()?))
            .with_context(|| format!("{} is invalid", self.path.display()))?;
        Ok(verifier)
    }

    /// Starts from the stored handovers, and stores the newer ones that the nodes prove.
    pub async fn connect_client(&self, options: ClientOptions) -> Result<Client> {
        let options = ClientOptions { validator_handovers: self.read_handovers()?, ..options };
        let client = Client::connect_with_options(self.genesis.clone(), options).await;
        let client = client.context("cannot reach the chain")?;
        self.store_handovers(client.get_verifier());
        Ok(client)
    }

    /// Does nothing unless `verifier` has more handovers. A failure costs only a later download.
    pub fn store_handovers(&self, verifier: &Verifier) {
        let handovers = verifier.get_handovers();
        let write_file = || -> Result<()> {
            if handovers.len() > self.read_handovers()?.len() {
                let mut file = NamedTempFile::new_in(self.path.parent().expect("it has a name"))?;
                file.write_all(add_version(&AnchorContent { handovers })?.to_string().as_bytes())?;
                file.as_file().sync_all()?;
                file.persist(&self.path)?;
            }
            Ok(())
        };
        if let Err(error) = write_file() {
            eprintln!("warning: cannot write {}: {error:#}", self.path.display());
        }
    }
}
