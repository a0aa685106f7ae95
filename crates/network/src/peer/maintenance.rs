//! Timeouts, redials and memory budgets. Each scans all links, so each runs rarely.

use std::{
    io,
    time::{Duration, Instant},
};

use super::{
    PeerLimits, PeerTransport,
    state::{Link, LinkId, LinkPhase, Peer},
};
use crate::{NetworkError, socket::set_silence_timeout};

const MIN_MAINTENANCE_INTERVAL: Duration = Duration::from_millis(20);
const MAX_MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
/// The budgets are checked whenever traffic could have filled this fraction of the smaller one.
const CHECKS_PER_BUDGET: usize = 16;

impl PeerTransport {
    pub(super) fn schedule_maintenance(&mut self, time: Instant) {
        self.maintenance_time = self.maintenance_time.min(time);
    }

    pub(super) fn run_maintenance(&mut self, now: Instant) {
        self.maintenance_time = now + MAX_MAINTENANCE_INTERVAL;
        // Retries after a failed `accept`.
        self.is_listener_ready = true;
        for link_id in self.links.keys().copied().collect::<Vec<_>>() {
            self.check_link_timeouts(link_id, now);
        }
        let unlinked_peers = self.peers.iter().filter(|(_, peer)| {
            peer.link_id.is_none() && (peer.is_persistent || !peer.send_queue.is_empty())
        });
        for peer_key in unlinked_peers.map(|(key, _)| *key).collect::<Vec<_>>() {
            self.request_dial(peer_key);
        }
        self.maintenance_time = self.maintenance_time.max(now + MIN_MAINTENANCE_INTERVAL);
    }

    fn check_link_timeouts(&mut self, link_id: LinkId, now: Instant) {
        let link = &self.links[&link_id];
        let (operation, start, timeout) = match (link.phase, link.partial_frame_start) {
            (LinkPhase::Handshaking, _) => {
                ("handshake", link.phase_start, self.limits.handshake_timeout)
            }
            (LinkPhase::Closing, _) => ("close", link.phase_start, self.limits.frame_timeout),
            (LinkPhase::Established, Some(start)) => ("frame", start, self.limits.frame_timeout),
            (LinkPhase::Established, None) => {
                if let Err(error) = self.relax_silence_timeout(link_id, now) {
                    return self.fail_link(link_id, error.into());
                }
                let link = &self.links[&link_id];
                if let Some(peer_key) = link.peer_key.filter(|_| self.is_link_idle(link, now)) {
                    self.close_idle_link(link_id, peer_key, now);
                }
                return;
            }
        };
        if now >= start + timeout {
            self.fail_link(link_id, NetworkError::Timeout { operation, timeout });
        } else {
            self.schedule_maintenance(start + timeout);
        }
    }

    /// The remote host has acknowledged the last write, or the link would have failed by now.
    fn relax_silence_timeout(&mut self, link_id: LinkId, now: Instant) -> io::Result<()> {
        let PeerLimits { silence_timeout, idle_silence_timeout, .. } = self.limits;
        let link = self.get_link(link_id);
        let is_acknowledged = |time: &mut Instant| now >= *time + silence_timeout * 3 / 2;
        match link.is_write_blocked || link.last_write_time.take_if(is_acknowledged).is_none() {
            true => Ok(()),
            false => set_silence_timeout(&link.stream, idle_silence_timeout),
        }
    }

    fn is_link_idle(&self, link: &Link, now: Instant) -> bool {
        link.is_outbound
            && !link.is_write_blocked
            && now >= link.last_frame_time + self.limits.idle_timeout
            && link.peer_key.is_some_and(|peer_key| !self.peers[&peer_key].is_persistent)
    }

    pub(super) fn enforce_buffer_budgets(&mut self) {
        let registered_bytes = self.limits.max_registered_buffer_bytes;
        let unregistered_bytes = self.limits.max_unregistered_buffer_bytes;
        let interval_bytes = registered_bytes.min(unregistered_bytes) / CHECKS_PER_BUDGET;
        if self.unchecked_buffer_bytes > interval_bytes {
            self.unchecked_buffer_bytes = 0;
            self.reset_largest_peers(true, registered_bytes);
            self.reset_largest_peers(false, unregistered_bytes);
        }
    }

    fn reset_largest_peers(&mut self, is_registered: bool, limit_bytes: usize) {
        let mut usages: Vec<_> = (self.peers.iter())
            .filter(|(_, peer)| peer.is_registered() == is_registered)
            .map(|(peer_key, peer)| (self.get_buffered_bytes(peer), *peer_key))
            .filter(|(peer_bytes, _)| *peer_bytes > 0)
            .collect();
        let mut buffered_bytes: usize = usages.iter().map(|(peer_bytes, _)| peer_bytes).sum();
        usages.sort_unstable();
        while buffered_bytes > limit_bytes
            && let Some((peer_bytes, peer_key)) = usages.pop()
        {
            self.reset_peer(peer_key, NetworkError::BufferOverflow { buffered_bytes, limit_bytes });
            buffered_bytes -= peer_bytes;
        }
    }

    fn get_buffered_bytes(&self, peer: &Peer) -> usize {
        let decoder = peer.link_id.map(|link_id| self.links[&link_id].session.get_decoder());
        peer.send_queue.get_buffered_bytes() + decoder.map_or(0, |it| it.get_buffered_bytes())
    }
}

#[cfg(test)]
mod tests {
    use bexley_crypto::SecretSeed;
    use bexley_types::ChainId;
    use socket2::SockRef;

    use super::*;

    #[test]
    fn a_link_has_the_short_silence_timeout_only_after_a_write() {
        let limits = PeerLimits::default();
        let [mut sender, mut recipient] = [1, 2].map(|seed| {
            let (address, seed) = (([127, 0, 0, 1], 0).into(), SecretSeed([seed; 32]));
            PeerTransport::bind(address, &seed, ChainId::ZERO, limits.clone()).unwrap()
        });
        let peer_key = recipient.get_node_key();
        sender.add_peer(peer_key, recipient.get_local_address().to_string(), true);
        while sender.statistics.link_count == 0 {
            for transport in [&mut sender, &mut recipient] {
                transport.poll(Duration::from_millis(1), &mut Vec::new()).unwrap();
            }
        }
        for _ in 0..2 {
            let start_time = Instant::now();
            sender.send_frame(&peer_key, vec![1].into());
            sender.flush();
            for (time, expected) in [
                (start_time + limits.silence_timeout, limits.silence_timeout),
                (Instant::now() + 2 * limits.silence_timeout, limits.idle_silence_timeout),
            ] {
                sender.run_maintenance(time);
                let socket = SockRef::from(&sender.links.values().next().unwrap().stream);
                assert_eq!(socket.tcp_user_timeout().unwrap(), Some(expected));
            }
        }
    }
}
