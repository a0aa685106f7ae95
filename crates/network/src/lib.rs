//! Authenticated, encrypted transport.
//!
//! Every connection is TLS 1.3 with self-signed Ed25519 certificates, and the dialer pins the
//! listener's node key. Inside it, each frame has a 4-byte little-endian length prefix. The first
//! frame in each direction states the protocol version and the chain ID.
//!
//! [`PeerTransport`] links nodes, with mutual authentication, on the caller's thread.
//! [`connect_to_node`] and [`ClientAcceptor`] link anonymous clients to a node, on Tokio.

mod client;
mod error;
mod frame;
mod frame_budget;
mod hello;
mod peer;
mod session;
mod socket;
#[cfg(test)]
mod tests;
mod tls;

pub use client::{ClientAcceptor, FrameReader, FrameWriter, connect_to_node};
pub use error::NetworkError;
pub use peer::{PeerEvent, PeerLimits, PeerStatistics, PeerTransport, TransportWaker, get_source};
