//! The hello exchange, which selects one link per peer.
//!
//! The dialer sends no frame until the listener has accepted its hello, so a link that is refused
//! or cancelled carries none. Accepting a hello cancels the listener's own dial. When two hellos
//! cross, the dial of the lower key wins. Otherwise the newest link replaces the established one,
//! which is how a restarted peer reconnects.

use std::{collections::HashMap, net::IpAddr, time::Instant};

use bexley_types::NodeKey;
use mio::{Interest, Token};

use super::{
    PeerEvent, PeerTransport,
    accept::get_source,
    state::{DialState, Link, LinkId, LinkPhase},
};
use crate::{
    NetworkError,
    hello::{Hello, HelloId, Refusal},
    socket::configure_stream,
};

impl PeerTransport {
    pub(super) fn register_link(&mut self, mut link: Link) -> Result<LinkId, NetworkError> {
        let link_id = self.next_link_id;
        self.next_link_id = Token(link_id.0 + 1);
        configure_stream(&link.stream, self.limits.idle_silence_timeout)?;
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poller.get_registry().register(&mut link.stream, link_id, interest)?;
        self.schedule_maintenance(link.phase_start + self.limits.handshake_timeout);
        self.links.insert(link_id, link);
        Ok(link_id)
    }

    pub(super) fn create_hello(&mut self) -> Hello {
        self.hello.id.sequence += 1;
        self.hello
    }

    pub(super) fn handle_hello(
        &mut self,
        link_id: LinkId,
        frame: &[u8],
        now: Instant,
    ) -> Result<(), NetworkError> {
        let link = &self.links[&link_id];
        let peer_key = link.session.get_remote_key()?;
        let remote_hello_id = self.hello.check_remote_hello(frame).map(|(id, _)| id);
        if !link.is_outbound {
            if remote_hello_id.is_ok() && !self.peers.contains_key(&peer_key) {
                self.evict_unregistered_peer(get_source(link.remote_address));
            }
            let refusal =
                remote_hello_id.as_ref().ok().and_then(|id| self.find_refusal(peer_key, *id));
            let mut reply = self.create_hello();
            reply.refusal = refusal;
            self.get_link(link_id).session.encrypt_bytes(&reply.encode_frame())?;
            refusal.map_or(Ok(()), Err)?;
        }
        self.establish_link(link_id, peer_key, remote_hello_id?, now);
        Ok(())
    }

    /// At the limit, closes the newest link of the source address with the most unregistered
    /// peers, unless `new_source` would then have more than it. One host cannot hold every slot.
    fn evict_unregistered_peer(&mut self, new_source: IpAddr) {
        if self.statistics.unregistered_peer_count < self.limits.max_unregistered_peer_count {
            return;
        }
        let mut links_by_source = HashMap::<IpAddr, Vec<LinkId>>::new();
        let unregistered_peers = self.peers.values().filter(|peer| !peer.is_registered());
        for link_id in unregistered_peers.filter_map(|peer| peer.link_id) {
            let source = get_source(self.links[&link_id].remote_address);
            links_by_source.entry(source).or_default().push(link_id);
        }
        let new_count = links_by_source.get(&new_source).map_or(0, Vec::len) + 1;
        let largest = links_by_source.into_values().max_by_key(Vec::len);
        let evictable = largest.filter(|link_ids| link_ids.len() > new_count);
        if let Some(link_id) = evictable.and_then(|link_ids| link_ids.into_iter().max()) {
            self.fail_link(link_id, NetworkError::ConnectionLimit);
        }
    }

    fn find_refusal(&self, peer_key: NodeKey, hello_id: HelloId) -> Option<Refusal> {
        let Some(peer) = self.peers.get(&peer_key) else {
            let peer_count = self.statistics.unregistered_peer_count;
            let is_full = peer_count >= self.limits.max_unregistered_peer_count;
            return is_full.then_some(Refusal::ConnectionLimit);
        };
        let is_duplicate = match (peer.link_id, peer.dial_state) {
            // The peer cancelled this dial when it accepted the established link.
            (Some(link_id), _) => hello_id.is_before(self.links[&link_id].remote_hello_id),
            // This side's hello leaves when TLS completes, and the peer may have accepted it.
            (None, DialState::Handshaking(link_id)) => {
                self.identity.node_key < peer_key && self.links[&link_id].session.is_tls_complete()
            }
            (None, _) => false,
        };
        is_duplicate.then_some(Refusal::DuplicateLink)
    }

    fn establish_link(
        &mut self,
        link_id: LinkId,
        peer_key: NodeKey,
        remote_hello_id: HelloId,
        now: Instant,
    ) {
        let link = self.get_link(link_id);
        link.enter_phase(LinkPhase::Established, now);
        (link.peer_key, link.remote_hello_id) = (Some(peer_key), remote_hello_id);
        let address = link.remote_address;
        self.inbound_handshakes.remove_link(address, link_id);

        let peer = self.peers.entry(peer_key).or_default();
        peer.send_queue.rewind_frame();
        if let DialState::Handshaking(dial_link_id) = std::mem::take(&mut peer.dial_state)
            && dial_link_id != link_id
        {
            self.links.remove(&dial_link_id);
        }
        if let Some(stale_link_id) = peer.link_id.replace(link_id) {
            self.links.remove(&stale_link_id);
            self.events.push(PeerEvent::LinkChanged { peer: peer_key, is_connected: false });
        } else {
            self.statistics.link_count += 1;
            self.statistics.unregistered_peer_count += usize::from(!peer.is_registered());
        }
        self.events.push(PeerEvent::LinkChanged { peer: peer_key, is_connected: true });
        tracing::debug!(peer = %peer_key, %address, "link established");
    }

    pub(super) fn get_link(&mut self, link_id: LinkId) -> &mut Link {
        self.links.get_mut(&link_id).expect("the caller holds the ID of an open link")
    }
}
