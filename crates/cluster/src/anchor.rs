//! The anchor file: the SDK's `Anchor`, which the commands keep beside `genesis.json`.
//!
//! With it, a command reaches a network whose genesis validators are gone, refuses what retired
//! keys sign, and verifies a proof offline. It exists once the validators or an address have changed.
//! `Anchor::matchers` has a second file, because earlier releases refuse an unknown field.

use std::{
    io::{Write, stderr},
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Context, Result};
use bexley_client::{Anchor, Client, ClientError, ClientOptions, Verifier};
use bexley_terminal::files::{add_version, read_versioned_file, replace_json_file};
use bexley_types::{GenesisHeader, MatcherSet};

use crate::manifest::MANIFEST_FILE;

#[derive(Clone)]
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

    pub(crate) fn read_anchor(&self) -> Result<Option<Anchor>> {
        self.path.exists().then(|| read_versioned_file(&self.path)).transpose()
    }

    fn get_matchers_path(&self) -> PathBuf {
        self.path.with_extension("matchers.json")
    }

    /// Ignores a damaged file, since it is only a hint.
    fn read_matchers(&self) -> Option<MatcherSet> {
        read_versioned_file(&self.get_matchers_path()).ok()
    }

    /// It takes an anchor of any age, because a proof names the epoch whose keys it trusts.
    pub fn create_verifier(&self) -> Result<Verifier> {
        let verifier = Verifier::new(&self.genesis)?;
        let handovers = self.read_anchor()?.map(|anchor| anchor.handovers);
        (verifier.add_handovers(&handovers.unwrap_or_default()))
            .with_context(|| format!("{} is invalid", self.path.display()))?;
        Ok(verifier)
    }

    /// Starts from the stored anchor, and stores each newer one that the nodes prove.
    pub async fn connect_client(&self, mut options: ClientOptions) -> Result<Client> {
        options.anchor = self.read_anchor()?;
        let (file, last_anchor) = (Arc::new(self.clone()), Mutex::new(options.anchor.clone()));
        options.anchor_observer = Some(Arc::new(move |anchor| {
            let mut last_anchor = last_anchor.lock().expect("no holder panics");
            if anchor.should_replace(last_anchor.as_ref())
                || anchor.matchers.as_ref()
                    != last_anchor.as_ref().and_then(|it| it.matchers.as_ref())
            {
                *last_anchor = Some(anchor.clone());
                let file = file.clone();
                tokio::task::spawn_blocking(move || file.write_anchor(&anchor));
            }
        }));
        // Genesis does not expire, and a generated cluster's directory holds every validator's key.
        if options.anchor.is_none() || self.path.with_file_name(MANIFEST_FILE).exists() {
            options.max_anchor_age = Duration::MAX;
        }
        options.anchor.get_or_insert_default().matchers = self.read_matchers();
        let client = match Client::connect_with_options(self.genesis.clone(), options).await {
            Err(error @ ClientError::AnchorExpired { .. }) => {
                Err(error).with_context(|| format!("{} has expired", self.path.display()))?
            }
            result => result.context("cannot reach the chain")?,
        };
        self.store_anchor(&client);
        Ok(client)
    }

    /// Does nothing unless `client` knows more than the file. A failure only prints a warning.
    pub fn store_anchor(&self, client: &Client) {
        self.write_anchor(&client.get_anchor());
    }

    fn write_anchor(&self, anchor: &Anchor) {
        let write_file = || -> Result<()> {
            if anchor.should_replace(self.read_anchor()?.as_ref()) {
                let anchor = Anchor { matchers: None, ..anchor.clone() };
                replace_json_file(&self.path, &add_version(&anchor)?)?;
            }
            if let Some(matchers) = &anchor.matchers
                && self.read_matchers().is_none_or(|stored| stored.epoch < matchers.epoch)
            {
                // The directory may be read-only, and nothing expires without this hint.
                _ = replace_json_file(&self.get_matchers_path(), &add_version(matchers)?);
            }
            Ok(())
        };
        if let Err(error) = write_file() {
            _ = writeln!(stderr(), "warning: the anchor is not stored: {error:#}");
        }
    }
}
