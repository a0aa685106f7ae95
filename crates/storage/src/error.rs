//! Storage errors, and the exit that follows a failed write.

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
};

use bexley_types::ChainId;

/// `EX_IOERR` of `sysexits.h`.
pub const STORAGE_FAILURE_EXIT_CODE: i32 = 74;

pub(crate) type Result<T> = std::result::Result<T, StorageError>;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("cannot {operation} {path}: {cause}")]
    Io { operation: &'static str, path: PathBuf, cause: io::Error },
    #[error("data directory {path} is in use by another process")]
    Locked { path: PathBuf },
    #[error("data directory {path} belongs to chain {actual}, expected {expected}")]
    ChainMismatch { path: PathBuf, expected: ChainId, actual: ChainId },
    #[error("{path} has format version {actual}, expected {expected}")]
    UnsupportedVersion { path: PathBuf, expected: u16, actual: u16 },
    #[error("{path} is damaged at offset {offset}")]
    Damaged { path: PathBuf, offset: u64 },
    #[error("{path} has no entry at index {index}")]
    MissingEntry { path: PathBuf, index: u64 },
    #[error("chunk {chunk_index} of {path} differs from its digest in the manifest")]
    ChunkMismatch { path: PathBuf, chunk_index: u32 },
    #[error("chunk_bytes {chunk_bytes} exceeds limit_bytes {limit_bytes}")]
    ChunkTooLarge { chunk_bytes: usize, limit_bytes: usize },
}

impl StorageError {
    pub(crate) fn for_damage(path: &Path, offset: u64) -> Self {
        Self::Damaged { path: path.to_owned(), offset }
    }

    /// Whether the device failed the operation. The data may be intact.
    pub(crate) fn is_device_error(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if cause.raw_os_error() == Some(libc::EIO))
    }

    /// Whether the data is gone, as opposed to unreadable for now (`EIO` or `EMFILE`, say).
    pub(crate) fn is_data_loss(&self) -> bool {
        match self {
            Self::Io { cause, .. } => {
                matches!(cause.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof)
            }
            Self::Damaged { .. } | Self::MissingEntry { .. } => true,
            _ => false,
        }
    }
}

pub(crate) trait IoContext<T> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T> {
        self.map_err(|cause| StorageError::Io { operation, path: path.to_owned(), cause })
    }
}

/// Turns lost data into `None`, and keeps every other error.
pub(crate) fn allow_data_loss<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_data_loss() => Ok(None),
        result => result.map(Some),
    }
}

pub(crate) fn exit_on_error<T>(result: Result<T>) -> T {
    result.unwrap_or_else(|error| {
        // Standard error may be a file on the disk that failed.
        // One write keeps other threads' output out of the line.
        let _ = io::stderr().write_all(format!("fatal storage error: {error}\n").as_bytes());
        std::process::exit(STORAGE_FAILURE_EXIT_CODE)
    })
}
