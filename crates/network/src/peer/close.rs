//! The ways in which a link ends.

use std::time::Instant;

use bexley_types::NodeKey;

use super::{
    PeerEvent, PeerTransport,
    dial::MAX_BACKOFF,
    state::{Link, LinkId, LinkPhase},
};
use crate::NetworkError;

impl PeerTransport {
    pub(super) fn fail_link(&mut self, link_id: LinkId, error: NetworkError) {
        let Some(mut link) = self.links.remove(&link_id) else { return };
        // Best effort: a TLS alert or a refusal tells the remote side the cause.
        let _ = link.write_ciphertext();
        match (link.phase, link.peer_key) {
            (LinkPhase::Handshaking, Some(peer_key)) => self.fail_dial(peer_key, error),
            (LinkPhase::Established, Some(peer_key)) => {
                tracing::debug!(peer = %peer_key, %error, "link failed");
                self.detach_link(peer_key, link.phase_start);
                self.report_failure(peer_key);
                self.start_backoff(peer_key);
            }
            _ => {
                tracing::debug!(address = %link.remote_address, %error, "connection closed");
                self.inbound_handshakes.remove_link(link.remote_address, link_id);
            }
        }
    }

    pub(super) fn fail_dial(&mut self, peer_key: NodeKey, error: NetworkError) {
        let peer = &self.peers[&peer_key];
        let (address, failure_count) = (peer.address.as_deref(), peer.failure_count);
        let is_unreachable = matches!(
            error,
            NetworkError::Io(_) | NetworkError::Closed | NetworkError::Timeout { .. }
        );
        // The peer's own dial is about to arrive, and will carry the queued frames.
        let is_duplicate = matches!(error, NetworkError::DuplicateLink);
        if is_unreachable || is_duplicate || !(failure_count + 1).is_power_of_two() {
            tracing::debug!(peer = %peer_key, address, %error, "dial failed");
        } else {
            tracing::warn!(peer = %peer_key, address, %error, "dial failed");
        }
        if !is_duplicate {
            self.report_failure(peer_key);
        }
        self.start_backoff(peer_key);
    }

    /// Drops the peer's queued frames, and its link if it has one.
    pub(super) fn reset_peer(&mut self, peer_key: NodeKey, error: NetworkError) {
        match self.peers[&peer_key].link_id {
            Some(link_id) => self.fail_link(link_id, error),
            None => self.report_failure(peer_key),
        }
    }

    pub(super) fn close_idle_link(&mut self, link_id: LinkId, peer_key: NodeKey, now: Instant) {
        let link = self.get_link(link_id);
        let established_time = link.phase_start;
        link.enter_phase(LinkPhase::Closing, now);
        link.session.queue_close_notify();
        self.detach_link(peer_key, established_time);
        self.write_link(link_id);
    }

    /// Handles `close_notify`. The kernel still delivers what this side has written.
    pub(super) fn handle_remote_close(&mut self, link_id: LinkId) {
        let Link { phase, phase_start, peer_key, is_write_blocked, .. } = self.links[&link_id];
        let is_lossless = phase == LinkPhase::Established && !is_write_blocked;
        match peer_key.filter(|key| is_lossless && self.peers[key].is_registered()) {
            Some(peer_key) => {
                self.links.remove(&link_id);
                self.detach_link(peer_key, phase_start);
                self.start_backoff(peer_key);
            }
            None => self.fail_link(link_id, NetworkError::Closed),
        }
    }

    fn detach_link(&mut self, peer_key: NodeKey, established_time: Instant) {
        self.statistics.link_count -= 1;
        let peer = self.peers.get_mut(&peer_key).expect("an established link has a peer");
        peer.link_id = None;
        // A peer that accepts links and closes them at once keeps its backoff.
        if established_time.elapsed() > MAX_BACKOFF {
            peer.failure_count = 0;
        }
        if !peer.is_registered() {
            self.peers.remove(&peer_key);
            self.statistics.unregistered_peer_count -= 1;
        }
    }

    fn report_failure(&mut self, peer_key: NodeKey) {
        self.peers.entry(peer_key).and_modify(|peer| peer.send_queue = Default::default());
        self.events.push(PeerEvent::LinkChanged { peer: peer_key, is_connected: false });
    }
}
