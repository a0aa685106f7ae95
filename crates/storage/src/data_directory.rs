//! Opening a node's data directory.

use std::{path::Path, sync::Arc};

use bexley_types::{ChainId, Store};

use crate::{
    RecoveredVoteLog, StorageError, StorageWriter,
    chain_id_file::ChainIdFile,
    files::{FileLock, create_directory},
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
        let chain_id_file = ChainIdFile::open(path, *chain_id)?;
        let (vote_log, recovered) = open_vote_log(path)?;
        let store = Arc::new(DiskStore::open(path, genesis_snapshot_path, chain_id_file)?);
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
