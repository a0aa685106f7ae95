//! The file `chain_id`, which every release checks before it changes a data directory.
//!
//! From rules version 3 on, its format version is the newest rules version that the node has executed.
//! An older binary therefore refuses the directory, instead of taking its snapshots for damaged.

use std::path::{Path, PathBuf};

use bexley_types::{ChainId, RulesVersion};

use crate::{
    StorageError,
    error::{Result, allow_data_loss},
    record::{read_versioned_value_file, write_value_file, write_versioned_value_file},
};

pub(crate) struct ChainIdFile {
    path: PathBuf,
    chain_id: ChainId,
    /// The newest rules that need no rewrite of the file.
    recorded_version: RulesVersion,
}

impl ChainIdFile {
    /// Records `expected` if the directory has no readable chain ID.
    pub fn open(data_directory: &Path, expected: ChainId) -> Result<Self> {
        let path = data_directory.join("chain_id");
        let content = allow_data_loss(read_versioned_value_file(&path, RulesVersion::NEWEST.0))?;
        let mut recorded_version = RulesVersion::V2;
        match content {
            Some((_, actual)) if actual != expected => {
                let path = data_directory.to_owned();
                return Err(StorageError::ChainMismatch { path, expected, actual });
            }
            Some((version, _)) => recorded_version = recorded_version.max(RulesVersion(version)),
            None => write_value_file(&path, &expected)?,
        }
        Ok(Self { path, chain_id: expected, recorded_version })
    }

    /// Returns whether every release that accepts the directory reads compressed snapshots.
    pub fn allows_compression(&self) -> bool {
        self.recorded_version >= RulesVersion::V4
    }

    pub fn record_rules_version(&mut self, version: RulesVersion) -> Result<()> {
        if version > self.recorded_version {
            write_versioned_value_file(&self.path, version.0, &self.chain_id)?;
            self.recorded_version = version;
        }
        Ok(())
    }
}
