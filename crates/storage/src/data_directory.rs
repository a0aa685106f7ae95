//! Opening a node's data directory.

use std::{path::Path, sync::Arc};

use bexley_types::{ChainId, Store};

use crate::{
    RecoveredVoteLog, StorageError, StorageWriter,
    error::allow_data_loss,
    files::{FileLock, create_directory},
    record::{read_value_file, write_value_file},
    store::DiskStore,
    vote_log::{OpenVoteLog, open_vote_log},
};

/// A recovered data directory. It holds the directory's lock, and passes it to its writer.
pub struct DataDirectory {
    lock: FileLock,
    store: Arc<DiskStore>,
    vote_log: OpenVoteLog,
}

impl DataDirectory {
    /// Creates or recovers the directory at `path`. Everything that it recovers is durable.
    pub fn open(
        path: &Path,
        chain_id: &ChainId,
        genesis_snapshot_path: &Path,
    ) -> Result<(Self, RecoveredVoteLog), StorageError> {
        create_directory(path)?;
        let lock = FileLock::try_lock(&path.join("lock"))?
            .ok_or_else(|| StorageError::Locked { path: path.to_owned() })?;
        check_chain_id(path, *chain_id)?;
        let (vote_log, recovered) = open_vote_log(path)?;
        let store = Arc::new(DiskStore::open(path, genesis_snapshot_path)?);
        Ok((Self { lock, store, vote_log }, recovered))
    }

    pub fn get_store(&self) -> Arc<dyn Store> {
        self.store.clone()
    }

    /// Starts the writer threads. One of them calls `on_vote_log_synced` with the number of this
    /// writer's vote records that are durable; the call must not block.
    pub fn start_writer(self, on_vote_log_synced: Box<dyn Fn(u64) + Send>) -> StorageWriter {
        StorageWriter::start_threads(self.lock, self.store, self.vote_log, on_vote_log_synced)
    }
}

/// Records `expected` if the directory has no readable chain ID.
fn check_chain_id(data_directory: &Path, expected: ChainId) -> Result<(), StorageError> {
    let path = data_directory.join("chain_id");
    match allow_data_loss(read_value_file(&path))? {
        Some(actual) if actual == expected => Ok(()),
        Some(actual) => {
            Err(StorageError::ChainMismatch { path: data_directory.to_owned(), expected, actual })
        }
        None => write_value_file(&path, &expected),
    }
}
