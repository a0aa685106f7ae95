//! Inbound connections, up to the end of their handshake.
//!
//! A flood of connections evicts its own handshakes, so other source addresses still connect.

use std::{
    collections::{BTreeSet, HashMap},
    io::ErrorKind,
    net::{IpAddr, Ipv6Addr, SocketAddr},
};

use mio::net::TcpStream;

use super::{
    PeerTransport,
    state::{Link, LinkId},
};
use crate::NetworkError;

const MAX_ACCEPTS_PER_POLL: usize = 16;

#[derive(Default)]
pub(super) struct InboundHandshakes {
    links_by_source: HashMap<IpAddr, BTreeSet<LinkId>>,
    count: usize,
}

/// Returns the host to which per-address limits apply. One IPv6 host commonly controls a /64 prefix.
pub fn get_source(address: SocketAddr) -> IpAddr {
    match address.ip().to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

impl InboundHandshakes {
    pub fn get_count(&self) -> usize {
        self.count
    }

    fn insert_link(&mut self, address: SocketAddr, link_id: LinkId) {
        self.links_by_source.entry(get_source(address)).or_default().insert(link_id);
        self.count += 1;
    }

    pub fn remove_link(&mut self, address: SocketAddr, link_id: LinkId) {
        let source = get_source(address);
        let Some(link_ids) = self.links_by_source.get_mut(&source) else { return };
        self.count -= usize::from(link_ids.remove(&link_id));
        if link_ids.is_empty() {
            self.links_by_source.remove(&source);
        }
    }

    /// Returns the oldest handshake of the source that has the most.
    fn find_eviction_candidate(&self) -> Option<LinkId> {
        let link_sets = self.links_by_source.values();
        let largest = link_sets.max_by_key(|ids| (ids.len(), std::cmp::Reverse(ids.first())))?;
        largest.first().copied()
    }
}

impl PeerTransport {
    pub(super) fn accept_connections(&mut self) {
        for _ in 0..MAX_ACCEPTS_PER_POLL {
            if !self.is_listener_ready {
                return;
            }
            match self.listener.accept() {
                Ok((stream, address)) => {
                    if let Err(error) = self.start_inbound_handshake(stream, address) {
                        tracing::debug!(%address, %error, "cannot start an inbound handshake");
                    }
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.is_listener_ready = false;
                }
                // Usually the file descriptor limit. Without an eviction, maintenance retries.
                Err(error) => {
                    self.is_listener_ready = self.evict_handshake();
                    if !self.is_listener_ready {
                        tracing::warn!(%error, "cannot accept a peer connection");
                    }
                }
            }
        }
    }

    fn start_inbound_handshake(
        &mut self,
        stream: TcpStream,
        address: SocketAddr,
    ) -> Result<(), NetworkError> {
        let session = self.tls_acceptor.start_session()?;
        let link_id = self.register_link(Link::new(stream, session, address, None))?;
        self.inbound_handshakes.insert_link(address, link_id);
        if self.inbound_handshakes.count > self.limits.max_handshake_count {
            self.evict_handshake();
        }
        Ok(())
    }

    /// Returns whether there was a handshake to evict.
    fn evict_handshake(&mut self) -> bool {
        let candidate = self.inbound_handshakes.find_eviction_candidate();
        candidate.map(|link_id| self.fail_link(link_id, NetworkError::ConnectionLimit)).is_some()
    }
}
