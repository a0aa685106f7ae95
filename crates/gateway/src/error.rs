//! The errors that stop a gateway.

use std::{io, net::SocketAddr, sync::Arc};

use bexley_api::{ApiError, ErrorCode};
use bexley_node::NodeError;

use crate::index::IndexError;

#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error("cannot listen on {setting} {address}: {source}")]
    Bind { setting: &'static str, address: SocketAddr, source: io::Error },
    #[error("cannot start the gateway's threads: {0}")]
    Thread(#[from] io::Error),
    #[error(
        "the gateway's index failed: {0}; delete its directory to rebuild it from the archives"
    )]
    Index(#[from] IndexError),
    #[error(transparent)]
    Node(#[from] Arc<NodeError>),
}

impl From<IndexError> for ApiError {
    fn from(error: IndexError) -> Self {
        tracing::error!(%error, "an index read failed");
        Self::new(ErrorCode::Internal, "the gateway cannot read its index")
    }
}
