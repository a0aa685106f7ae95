//! The reasons that a node does not start, or stops.

use std::{
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use bexley_network::NetworkError;
use bexley_storage::StorageError;
use bexley_types::{Digest, GENESIS_FORMAT_VERSION};

/// Each message includes its cause.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error(transparent)]
    History(#[from] bexley_history::HistoryError),
    #[error("cannot {operation} {path}: {cause}")]
    File { operation: &'static str, path: PathBuf, cause: io::Error },
    #[error("{path} is malformed: {reason}")]
    MalformedFile { path: PathBuf, reason: String },
    #[error("invalid configuration: {reason}")]
    InvalidConfig { reason: String },
    #[error("key file {path} has mode {mode:04o}, which allows group or world access; use 0600")]
    KeyPermissions { path: PathBuf, mode: u32 },
    #[error("{path} has protocol_version {version}, but this build has {GENESIS_FORMAT_VERSION}")]
    ProtocolVersion { path: PathBuf, version: u16 },
    #[error("{path} has root {root}, but the genesis header has state_root {state_root}")]
    GenesisRoot { path: PathBuf, root: Digest, state_root: Digest },
    #[error("cannot listen on {field} {address}: {cause}")]
    Listen { field: &'static str, address: SocketAddr, cause: io::Error },
    #[error("the peer transport failed: {0}")]
    PeerTransport(NetworkError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("the replica cannot start: {reason}")]
    ReplicaStart { reason: String },
    #[error("the replica stopped: {reason}")]
    ReplicaStopped { reason: String },
    #[error("the {thread_name} thread panicked")]
    Panicked { thread_name: &'static str },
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
