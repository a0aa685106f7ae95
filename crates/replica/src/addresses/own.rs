//! Derives the address at which others reach one of this node's ports.

use std::net::SocketAddr;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OwnAddress {
    /// The `host:port` that the operator configured.
    Public(String),
    Listening(SocketAddr),
}

impl OwnAddress {
    /// `listed_address` is the chain's. It supplies the host if the socket has none that others can
    /// use.
    pub(super) fn resolve_address(&self, listed_address: &str) -> String {
        let socket = match self {
            Self::Public(address) => return address.clone(),
            Self::Listening(socket) => socket,
        };
        let is_listed_on_loopback =
            listed_address.parse::<SocketAddr>().is_ok_and(|listed| listed.ip().is_loopback());
        let lacks_host =
            socket.ip().is_unspecified() || (socket.ip().is_loopback() && !is_listed_on_loopback);
        match listed_address.rsplit_once(':').filter(|_| lacks_host) {
            Some((host, _)) => format!("{host}:{}", socket.port()),
            None => socket.to_string(),
        }
    }
}
