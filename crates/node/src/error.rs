//! The reasons that a node does not start, or stops.

use std::{
    io,
    path::{Path, PathBuf},
};

use bexley_types::PROTOCOL_VERSION;

/// Each message includes its cause.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("cannot {operation} {path}: {cause}")]
    File { operation: &'static str, path: PathBuf, cause: io::Error },
    #[error("{path} is malformed: {reason}")]
    MalformedFile { path: PathBuf, reason: String },
    #[error("invalid configuration: {reason}")]
    InvalidConfig { reason: String },
    #[error("key file {path} has mode {mode:04o}, which allows group or world access; use 0600")]
    KeyPermissions { path: PathBuf, mode: u32 },
    #[error("{path} has protocol_version {version}, but this build has {PROTOCOL_VERSION}")]
    ProtocolVersion { path: PathBuf, version: u16 },
    #[error("cannot {operation}: {cause}")]
    System { operation: &'static str, cause: io::Error },
}

impl NodeError {
    pub(crate) fn for_file(operation: &'static str, path: &Path) -> impl Fn(io::Error) -> Self {
        move |cause| Self::File { operation, path: path.to_owned(), cause }
    }

    pub(crate) fn for_content(path: &Path, reason: impl ToString) -> Self {
        Self::MalformedFile { path: path.to_owned(), reason: reason.to_string() }
    }

    pub(crate) fn for_system(operation: &'static str) -> impl Fn(io::Error) -> Self {
        move |cause| Self::System { operation, cause }
    }
}
