//! Why a connection failed.

use std::{io, net::SocketAddr, time::Duration};

use bexley_types::{ChainId, DecodeError, NodeKey};

#[derive(Debug, thiserror::Error)]
pub enum NetworkError {
    #[error("cannot listen on {address}: {cause}")]
    Bind { address: SocketAddr, cause: io::Error },
    #[error("cannot connect to {address}: {cause}")]
    Connect { address: String, cause: io::Error },
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("TLS failure: {0}")]
    Tls(rustls::Error),
    #[error("the remote node key is {actual}, expected {expected}")]
    NodeKeyMismatch { expected: NodeKey, actual: NodeKey },
    #[error(
        "the remote wire versions {remote:?} share none with this build's {local:?}; upgrade the older side"
    )]
    VersionMismatch { local: std::ops::RangeInclusive<u16>, remote: std::ops::RangeInclusive<u16> },
    #[error("the remote chain ID is {remote}, expected {local}")]
    ChainMismatch { local: ChainId, remote: ChainId },
    #[error("the remote port serves another protocol; check for swapped peer and client addresses")]
    ServiceMismatch,
    #[error(transparent)]
    MalformedHello(#[from] DecodeError),
    #[error("the handshake exceeds {limit_bytes} bytes")]
    HandshakeTooLarge { limit_bytes: usize },
    #[error("frame_bytes {frame_bytes} exceeds limit_bytes {limit_bytes}")]
    FrameTooLarge { frame_bytes: usize, limit_bytes: usize },
    #[error("buffered_bytes {buffered_bytes} exceeds limit_bytes {limit_bytes}")]
    BufferOverflow { buffered_bytes: usize, limit_bytes: usize },
    #[error("the {operation} did not complete within {timeout:?}")]
    Timeout { operation: &'static str, timeout: Duration },
    #[error("the listener is at its connection limit")]
    ConnectionLimit,
    #[error("another link to this peer takes precedence")]
    DuplicateLink,
    #[error("the remote side closed the connection")]
    Closed,
}

impl From<rustls::Error> for NetworkError {
    fn from(error: rustls::Error) -> Self {
        use rustls::{AlertDescription, CertificateError, Error};
        if let Error::InvalidCertificate(CertificateError::Other(cause)) = &error
            && let Some(&Self::NodeKeyMismatch { expected, actual }) = cause.0.downcast_ref()
        {
            return Self::NodeKeyMismatch { expected, actual };
        }
        match error {
            Error::NoApplicationProtocol
            | Error::AlertReceived(AlertDescription::NoApplicationProtocol) => {
                Self::ServiceMismatch
            }
            error => Self::Tls(error),
        }
    }
}
