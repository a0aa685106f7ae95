//! Outbound connections, with exponential backoff.

use std::{
    io,
    net::SocketAddr,
    time::{Duration, Instant},
};

use bexley_types::NodeKey;

use super::{
    PeerTransport,
    resolver::Resolver,
    state::{DialState, Link, LinkId},
};
use crate::{NetworkError, socket::connect_stream, tls::start_outbound_session};

const MAX_DIALS_PER_POLL: usize = 8;
const MIN_BACKOFF: Duration = Duration::from_millis(25);
pub(super) const MAX_BACKOFF: Duration = Duration::from_secs(1);

impl PeerTransport {
    /// Queues a dial if the peer needs one and its backoff has ended.
    pub(super) fn request_dial(&mut self, peer_key: NodeKey) {
        let Some(peer) = self.peers.get_mut(&peer_key) else { return };
        let needs_link = peer.is_persistent || !peer.send_queue.is_empty();
        if !needs_link || peer.link_id.is_some() || peer.dial_state != DialState::Idle {
            return;
        }
        match peer.next_dial_time {
            Some(dial_time) if dial_time > Instant::now() => self.schedule_maintenance(dial_time),
            _ => {
                peer.dial_state = DialState::Queued;
                self.dial_queue.push_back(peer_key);
            }
        }
    }

    /// Ends the peer's dial, and delays the next one.
    pub(super) fn start_backoff(&mut self, peer_key: NodeKey) {
        let Some(peer) = self.peers.get_mut(&peer_key) else { return };
        let factor = 2u32.saturating_pow(peer.failure_count);
        let backoff = MIN_BACKOFF.saturating_mul(factor).min(MAX_BACKOFF);
        peer.next_dial_time = Some(Instant::now() + rand::random_range(backoff / 2..=backoff));
        peer.failure_count = peer.failure_count.saturating_add(1);
        peer.dial_state = DialState::Idle;
        self.request_dial(peer_key);
    }

    pub(super) fn start_dials(&mut self) {
        for _ in 0..MAX_DIALS_PER_POLL {
            let Some(peer_key) = self.dial_queue.pop_front() else { break };
            let Some(address) = self.get_dial_address(peer_key, DialState::Queued) else {
                continue;
            };
            match address.parse() {
                Ok(address) => self.connect_peer(peer_key, Ok(vec![address])),
                Err(_) => match self.start_lookup(peer_key, address) {
                    Ok(()) => self.set_dial_state(peer_key, DialState::Resolving),
                    Err(error) => self.fail_dial(peer_key, error.into()),
                },
            }
        }
        while let Some((peer_key, addresses)) =
            self.resolver.as_mut().and_then(Resolver::take_resolution)
        {
            if self.get_dial_address(peer_key, DialState::Resolving).is_some() {
                self.connect_peer(peer_key, addresses);
            }
        }
    }

    /// Returns `None` if an inbound link has made the dial unnecessary.
    fn get_dial_address(&self, peer_key: NodeKey, expected_state: DialState) -> Option<String> {
        self.peers.get(&peer_key).filter(|peer| peer.dial_state == expected_state)?.address.clone()
    }

    fn set_dial_state(&mut self, peer_key: NodeKey, dial_state: DialState) {
        self.peers.entry(peer_key).and_modify(|peer| peer.dial_state = dial_state);
    }

    fn start_lookup(&mut self, peer_key: NodeKey, address: String) -> io::Result<()> {
        let resolver = match self.resolver.take() {
            Some(resolver) => resolver,
            None => Resolver::start_threads(&self.poller.waker)?,
        };
        self.resolver.insert(resolver).request_lookup(peer_key, address);
        Ok(())
    }

    fn connect_peer(&mut self, peer_key: NodeKey, addresses: io::Result<Vec<SocketAddr>>) {
        match self.create_outbound_link(peer_key, addresses) {
            Ok(link_id) => {
                self.set_dial_state(peer_key, DialState::Handshaking(link_id));
                self.write_link(link_id);
            }
            Err(error) => self.fail_dial(peer_key, error),
        }
    }

    /// Successive failures rotate through `addresses`.
    fn create_outbound_link(
        &mut self,
        peer_key: NodeKey,
        addresses: io::Result<Vec<SocketAddr>>,
    ) -> Result<LinkId, NetworkError> {
        let addresses = addresses?;
        let index = (self.peers[&peer_key].failure_count as usize).checked_rem(addresses.len());
        let address = addresses[index.ok_or(io::Error::from(io::ErrorKind::AddrNotAvailable))?];
        let stream = connect_stream(address)?;
        let mut session = start_outbound_session(Some(&self.identity), peer_key)?;
        session.encrypt_bytes(&self.create_hello().encode_frame())?;
        self.register_link(Link::new(stream, session, address, Some(peer_key)))
    }
}
