//! Checksummed segment logs and snapshots.
//!
//! A [`DataDirectory`] holds one node's vote log, two block logs and snapshots. All of them are
//! sequences of the same checksummed records. A failed write or sync of an open directory stops
//! the process, because the kernel may have dropped the dirty pages and a retry proves nothing.

mod block_log;
mod chain_id_file;
mod data_directory;
mod error;
mod files;
mod indexed_segment;
mod record;
mod scratch_file;
mod sealed_blocks;
mod snapshot;
mod snapshot_writer;
mod spare_files;
mod store;
mod vote_log;
mod writer;

pub use block_log::BlockLogReader;
pub use data_directory::DataDirectory;
pub use error::{STORAGE_FAILURE_EXIT_CODE, StorageError};
pub use sealed_blocks::{SealedBlocks, write_paced_file};
pub use snapshot::{SnapshotFile, write_snapshot_file};
pub use store::list_snapshot_files;
pub use vote_log::{RecoveredVoteLog, has_complete_vote_log, read_vote_log, register_epoch_key};
pub use writer::StorageWriter;
