//! Errors of the history store. None of them stops a running node.

use std::{io, path::PathBuf, time::Duration};

use bexley_storage::StorageError;

pub(crate) type Result<T> = std::result::Result<T, HistoryError>;

#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error("cannot {operation} {path}: {cause}")]
    File { operation: &'static str, path: PathBuf, cause: io::Error },
    #[error(
        "{path} must be TOML with the strings access_key_id, secret_access_key and an optional \
         session_token, and no other key"
    )]
    InvalidCredentials { path: PathBuf },
    #[error("cannot start the history threads: {0}")]
    Thread(#[source] io::Error),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Store(#[from] object_store::Error),
    #[error("object {path} differs from the digest in its name")]
    Damaged { path: String },
    #[error("the history store did not answer within {0:?}")]
    Timeout(Duration),
    #[error("the history store failed a moment ago")]
    Unavailable,
}

impl HistoryError {
    /// Whether the store answered that the data is absent, or with other data.
    pub fn is_data_loss(&self) -> bool {
        matches!(self, Self::Damaged { .. } | Self::Store(object_store::Error::NotFound { .. }))
    }

    pub(crate) fn for_file(
        operation: &'static str,
        path: impl Into<PathBuf>,
    ) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::File { operation, path: path.into(), cause }
    }
}
