//! Links between nodes, driven by one thread.
//!
//! - A peer has at most one established link, and its frames arrive in order and at most once.
//! - Frames are lost only with a `LinkChanged` event whose `is_connected` is false, or if the
//!   recipient has neither a link nor an address.
//! - No call blocks except `poll`, and the work of one `poll` is bounded.

mod accept;
mod close;
mod dial;
mod handshake;
mod limits;
mod maintenance;
mod poller;
mod resolver;
mod send_queue;
mod state;
mod transfer;

use std::{
    collections::{HashMap, VecDeque},
    net::{IpAddr, SocketAddr},
    time::{Duration, Instant},
};

use bexley_crypto::SecretSeed;
use bexley_types::{ChainId, NodeKey};
use bytes::Bytes;
use mio::{Interest, net::TcpListener};

use self::{
    accept::InboundHandshakes,
    poller::{FIRST_LINK_TOKEN, LISTENER_TOKEN, Poller},
    resolver::Resolver,
    state::{Link, LinkId, Peer},
    transfer::ReadQueues,
};
pub use self::{accept::get_source, limits::PeerLimits, poller::TransportWaker};
use crate::{
    NetworkError,
    hello::{Hello, HelloId},
    socket::bind_listener,
    tls::{Identity, Service, TlsAcceptor},
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PeerEvent {
    /// `sender` is authenticated, but may be unregistered.
    FrameReceived { sender: NodeKey, frame: Bytes },
    /// `is_connected` is true for each new link, and false for each failed link or dial. An idle
    /// link to a registered peer closes without an event.
    LinkChanged { peer: NodeKey, is_connected: bool },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerStatistics {
    /// Established links.
    pub link_count: usize,
    pub unregistered_peer_count: usize,
    pub inbound_handshake_count: usize,
    /// Frames and their prefixes, without TLS overhead.
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

pub struct PeerTransport {
    identity: Identity,
    tls_acceptor: TlsAcceptor,
    /// The latest hello that this transport created.
    hello: Hello,
    limits: PeerLimits,
    poller: Poller,
    listener: TcpListener,
    local_address: SocketAddr,
    is_listener_ready: bool,
    resolver: Option<Resolver>,
    peers: HashMap<NodeKey, Peer>,
    links: HashMap<LinkId, Link>,
    next_link_id: LinkId,
    inbound_handshakes: InboundHandshakes,
    dial_queue: VecDeque<NodeKey>,
    flush_queue: VecDeque<NodeKey>,
    read_queues: ReadQueues,
    read_buffer: Vec<u8>,
    write_buffer: Vec<u8>,
    /// The bytes queued or read since the buffer budgets were last enforced.
    unchecked_buffer_bytes: usize,
    maintenance_time: Instant,
    events: Vec<PeerEvent>,
    statistics: PeerStatistics,
}

impl PeerTransport {
    pub fn bind(
        address: SocketAddr,
        node_seed: &SecretSeed,
        chain_id: ChainId,
        limits: PeerLimits,
    ) -> Result<Self, NetworkError> {
        let mut listener =
            bind_listener(address).map_err(|cause| NetworkError::Bind { address, cause })?;
        let poller = Poller::new()?;
        poller.get_registry().register(&mut listener, LISTENER_TOKEN, Interest::READABLE)?;
        let identity = Identity::new(node_seed);
        Ok(Self {
            tls_acceptor: TlsAcceptor::new(&identity, Service::Peer),
            identity,
            hello: Hello::new(chain_id, HelloId { instance_id: rand::random(), sequence: 0 }),
            limits,
            poller,
            local_address: listener.local_addr()?,
            listener,
            is_listener_ready: false,
            resolver: None,
            peers: HashMap::new(),
            links: HashMap::new(),
            next_link_id: FIRST_LINK_TOKEN,
            inbound_handshakes: InboundHandshakes::default(),
            dial_queue: VecDeque::new(),
            flush_queue: VecDeque::new(),
            read_queues: ReadQueues::default(),
            read_buffer: vec![0; transfer::READ_BUFFER_BYTES],
            write_buffer: Vec::new(),
            unchecked_buffer_bytes: 0,
            maintenance_time: Instant::now(),
            events: Vec::new(),
            statistics: PeerStatistics::default(),
        })
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    pub fn get_node_key(&self) -> NodeKey {
        self.identity.node_key
    }

    pub fn get_statistics(&self) -> PeerStatistics {
        let inbound_handshake_count = self.inbound_handshakes.get_count();
        PeerStatistics { inbound_handshake_count, ..self.statistics }
    }

    /// Returns the host at the other end of the established link to `peer_key`.
    pub fn find_source(&self, peer_key: &NodeKey) -> Option<IpAddr> {
        Some(get_source(self.links.get(&self.peers.get(peer_key)?.link_id?)?.remote_address))
    }

    pub fn create_waker(&self) -> TransportWaker {
        self.poller.waker.clone()
    }

    /// Registers `peer_key`, or replaces its `host:port` and `is_persistent`. A persistent peer is
    /// dialed whenever it has no link; any other is dialed when a frame waits for it. The
    /// transport's own key is ignored.
    pub fn add_peer(&mut self, peer_key: NodeKey, address: String, is_persistent: bool) {
        if peer_key == self.identity.node_key {
            return;
        }
        let peer = self.peers.entry(peer_key).or_default();
        if peer.link_id.is_some() && !peer.is_registered() {
            self.statistics.unregistered_peer_count -= 1;
        }
        (peer.address, peer.is_persistent) = (Some(address), is_persistent);
        self.request_dial(peer_key);
    }

    /// Queues `frame` until `flush` or `poll`.
    pub fn send_frame(&mut self, recipient: &NodeKey, frame: Bytes) {
        let Some(peer) = self.peers.get_mut(recipient) else { return };
        let (frame_bytes, limit_bytes) = (frame.len(), self.limits.max_frame_bytes);
        if frame_bytes > limit_bytes {
            let error = NetworkError::FrameTooLarge { frame_bytes, limit_bytes };
            tracing::error!(%recipient, %error, "cannot send a frame");
            return self.reset_peer(*recipient, error);
        }
        peer.send_queue.push_frame(frame);
        self.unchecked_buffer_bytes += frame_bytes;
        let buffered_bytes = peer.send_queue.get_buffered_bytes();
        let limit_bytes = self.limits.max_send_queue_bytes;
        if buffered_bytes > limit_bytes {
            let error = NetworkError::BufferOverflow { buffered_bytes, limit_bytes };
            self.reset_peer(*recipient, error);
        } else if !std::mem::replace(&mut peer.is_flush_queued, true) {
            self.flush_queue.push_back(*recipient);
        }
    }

    /// Writes the queued frames, in the order in which their recipients were first named.
    pub fn flush(&mut self) {
        while let Some(peer_key) = self.flush_queue.pop_front() {
            let Some(peer) = self.peers.get_mut(&peer_key) else { continue };
            peer.is_flush_queued = false;
            match peer.link_id {
                Some(link_id) => self.write_link(link_id),
                None => self.request_dial(peer_key),
            }
        }
        self.enforce_buffer_budgets();
    }

    /// Flushes, waits at most `timeout` for activity, and appends to `events`. It may return early
    /// with no event. An error means that epoll failed.
    pub fn poll(
        &mut self,
        timeout: Duration,
        events: &mut Vec<PeerEvent>,
    ) -> Result<(), NetworkError> {
        self.flush();
        let now = Instant::now();
        let timeout = if self.has_pending_work() { Duration::ZERO } else { timeout };
        let deadline = now + timeout.min(self.maintenance_time.saturating_duration_since(now));
        self.poller.wait_for_events(now, deadline)?;
        self.dispatch_readiness();
        let now = Instant::now();
        self.read_ready_links(now);
        self.accept_connections();
        if now >= self.maintenance_time {
            self.run_maintenance(now);
        }
        self.start_dials();
        events.append(&mut self.events);
        Ok(())
    }

    fn has_pending_work(&self) -> bool {
        self.is_listener_ready
            || !(self.events.is_empty()
                && self.dial_queue.is_empty()
                && self.read_queues.is_empty())
    }
}
