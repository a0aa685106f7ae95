//! The vote log: what a node must remember in order never to sign a conflict.
//!
//! Its directory holds numbered segments, `first_segment` (the oldest live number),
//! `synced_position`, and one mark for each epoch whose key has used no other log. A log that is
//! missing or damaged is replaced as a whole, marks included, by one rename.

mod allocator;
mod committer;
mod marks;
mod queue;
mod recovery;
mod segment;

use std::path::{Path, PathBuf};

pub use self::marks::{has_complete_vote_log, register_epoch_key};
pub(crate) use self::{allocator::AllocatorCommand, queue::VoteQueue};
use self::{allocator::SegmentAllocator, committer::Committer, segment::VoteSegment};
use crate::{
    error::Result,
    files::{FileLock, PAGE_BYTES, create_directory, remove_path, rename_path},
    record::write_value_file,
};

const FIRST_SEGMENT_FILE: &str = "first_segment";
const SYNCED_POSITION_FILE: &str = "synced_position";

#[derive(Debug, Default, PartialEq, Eq)]
pub struct RecoveredVoteLog {
    /// Oldest first. Empty if the log was missing or damaged.
    pub records: Vec<Vec<u8>>,
}

pub(crate) struct OpenVoteLog {
    pub committer: Committer,
    pub allocator: SegmentAllocator,
}

fn get_log_directory(data_directory: &Path) -> PathBuf {
    data_directory.join("vote_log")
}

/// Returns the records, oldest first, and changes nothing. It can fail while the node runs.
pub fn read_vote_log(data_directory: &Path) -> Result<Vec<Vec<u8>>> {
    Ok(recovery::scan_log(&get_log_directory(data_directory))?.records)
}

/// Excludes key generation from recovery, which may replace the log.
fn lock_log_directory(data_directory: &Path) -> Result<FileLock> {
    FileLock::wait_for_lock(&data_directory.join("vote_log.lock"))
}

fn has_log(data_directory: &Path) -> bool {
    get_log_directory(data_directory).join(FIRST_SEGMENT_FILE).exists()
}

/// Creates an empty log with no marks, and keeps the previous one for inspection.
fn replace_log(data_directory: &Path) -> Result<()> {
    let directory = get_log_directory(data_directory);
    if directory.exists() {
        let damaged_directory = directory.with_added_extension("damaged");
        remove_path(&damaged_directory)?;
        rename_path(&directory, &damaged_directory)?;
    }
    let new_directory = directory.with_added_extension("tmp");
    remove_path(&new_directory)?;
    create_directory(&new_directory)?;
    VoteSegment::create_segment(&new_directory, 0, PAGE_BYTES as u64, drop)?;
    write_value_file(&new_directory.join(FIRST_SEGMENT_FILE), &0u64)?;
    rename_path(&new_directory, &directory)
}

pub(crate) fn open_vote_log(data_directory: &Path) -> Result<(OpenVoteLog, RecoveredVoteLog)> {
    let _lock = lock_log_directory(data_directory)?;
    let directory = get_log_directory(data_directory);
    let scan = match recovery::scan_log(&directory) {
        Err(error) if error.is_data_loss() => {
            if directory.exists() {
                tracing::warn!(%error, "the vote log is incomplete; starting an empty one");
            }
            replace_log(data_directory)?;
            recovery::scan_log(&directory)?
        }
        result => result?,
    };
    let segment = scan.start_next_segment(&directory)?;
    let (allocator, spare_segments) = SegmentAllocator::new(&directory, scan.first_number);
    let committer = Committer::new(&directory, segment, spare_segments)?;
    Ok((OpenVoteLog { committer, allocator }, RecoveredVoteLog { records: scan.records }))
}
