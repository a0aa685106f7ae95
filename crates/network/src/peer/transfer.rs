//! Reading and writing sockets.
//!
//! A ready link gets one read per poll, in round-robin order. Registered peers, unregistered peers
//! and handshakes have separate queues and budgets, so that none of them starves another. Epoll is
//! edge-triggered, and a short read drains a socket, so a message costs one read and one write.

use std::{
    collections::VecDeque,
    io::{ErrorKind, Read},
    time::Instant,
};

use super::{
    PeerEvent, PeerTransport,
    poller::LISTENER_TOKEN,
    state::{Link, LinkId, LinkPhase},
};
use crate::{
    NetworkError,
    frame::PREFIX_BYTES,
    socket::{select_bulk_congestion_control, set_silence_timeout},
};

pub(super) const READ_BUFFER_BYTES: usize = 128 << 10;
/// The plaintext per system call, which also bounds the ciphertext that a blocked link holds.
const WRITE_CHUNK_BYTES: usize = 128 << 10;
/// A read's fixed cost, as the number of bytes that take as long to decrypt and copy.
const READ_OVERHEAD_BYTES: usize = 4 << 10;
/// A backlog behind a full socket that no burst of receipt batches reaches.
const MIN_BULK_BACKLOG_BYTES: usize = 256 << 10;
/// See `PeerLimits::frame_timeout`.
const FRAME_RENEWAL_BYTES: usize = 128 << 10;

#[derive(Clone, Copy)]
enum ReadClass {
    Registered,
    Unregistered,
    Handshake,
}

impl ReadClass {
    const ALL: [Self; 3] = [Self::Registered, Self::Unregistered, Self::Handshake];

    /// The bytes that one poll may read, counting `READ_OVERHEAD_BYTES` for each read.
    fn get_budget_bytes(self) -> usize {
        match self {
            Self::Registered => 4 << 20,
            Self::Unregistered => 128 << 10,
            // A handshake step takes up to 0.15 ms.
            Self::Handshake => 8 * READ_OVERHEAD_BYTES,
        }
    }
}

#[derive(Default)]
pub(super) struct ReadQueues([VecDeque<LinkId>; ReadClass::ALL.len()]);

impl ReadQueues {
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(VecDeque::is_empty)
    }
}

impl PeerTransport {
    pub(super) fn dispatch_readiness(&mut self) {
        let events = std::mem::replace(&mut self.poller.events, mio::Events::with_capacity(0));
        for event in &events {
            let link_id = event.token();
            self.is_listener_ready |= link_id == LISTENER_TOKEN;
            let Some(link) = self.links.get_mut(&link_id) else { continue };
            link.has_hangup |= event.is_read_closed() || event.is_error();
            let is_readable = event.is_readable() || link.has_hangup;
            if event.is_writable() && std::mem::take(&mut link.is_write_blocked) {
                self.write_link(link_id);
            }
            if is_readable {
                self.queue_read(link_id);
            }
        }
        self.poller.events = events;
    }

    fn get_read_class(&self, link: &Link) -> ReadClass {
        match link.peer_key.and_then(|peer_key| self.peers.get(&peer_key)) {
            _ if link.phase == LinkPhase::Handshaking => ReadClass::Handshake,
            Some(peer) if peer.is_registered() => ReadClass::Registered,
            _ => ReadClass::Unregistered,
        }
    }

    fn queue_read(&mut self, link_id: LinkId) {
        let Some(link) = self.links.get(&link_id).filter(|link| !link.is_read_queued) else {
            return;
        };
        let class = self.get_read_class(link);
        self.read_queues.0[class as usize].push_back(link_id);
        self.get_link(link_id).is_read_queued = true;
    }

    pub(super) fn read_ready_links(&mut self, now: Instant) {
        let mut buffer = std::mem::take(&mut self.read_buffer);
        for class in ReadClass::ALL {
            let mut budget_bytes = class.get_budget_bytes();
            let mut remaining_count = self.read_queues.0[class as usize].len();
            while remaining_count > 0 && budget_bytes > 0 {
                let Some(link_id) = self.read_queues.0[class as usize].pop_front() else { break };
                remaining_count -= 1;
                if self.links.contains_key(&link_id) {
                    let byte_count =
                        self.read_link(link_id, &mut buffer, now).unwrap_or_else(|error| {
                            self.fail_link(link_id, error);
                            0
                        });
                    budget_bytes = budget_bytes.saturating_sub(byte_count + READ_OVERHEAD_BYTES);
                }
            }
        }
        self.read_buffer = buffer;
    }

    /// Reads once, and returns the byte count.
    fn read_link(
        &mut self,
        link_id: LinkId,
        buffer: &mut [u8],
        now: Instant,
    ) -> Result<usize, NetworkError> {
        let link = self.get_link(link_id);
        link.is_read_queued = false;
        let byte_count = match link.stream.read(buffer) {
            Ok(0) => return Err(NetworkError::Closed),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(0),
            result => result?,
        };
        let may_have_more = byte_count == buffer.len() || link.has_hangup;
        let was_handshaking = link.phase == LinkPhase::Handshaking;
        let mut ciphertext = &buffer[..byte_count];
        if was_handshaking && let Some(hello) = link.session.decrypt_frame(&mut ciphertext, 0)? {
            self.handle_hello(link_id, &hello, now)?;
        }
        self.unchecked_buffer_bytes += byte_count;
        if self.receive_frames(link_id, ciphertext, now)? {
            self.handle_remote_close(link_id);
        }
        if was_handshaking {
            self.write_link(link_id);
        }
        if may_have_more {
            self.queue_read(link_id);
        }
        Ok(byte_count)
    }

    /// Returns whether the remote side has closed the session.
    fn receive_frames(
        &mut self,
        link_id: LinkId,
        mut ciphertext: &[u8],
        now: Instant,
    ) -> Result<bool, NetworkError> {
        let (limit_bytes, renewal_bytes) = match self.get_read_class(&self.links[&link_id]) {
            ReadClass::Registered => (self.limits.max_frame_bytes, FRAME_RENEWAL_BYTES),
            ReadClass::Unregistered => (self.limits.max_unregistered_frame_bytes, usize::MAX),
            ReadClass::Handshake => return Ok(self.links[&link_id].session.is_closed_by_remote()),
        };
        let link = self.links.get_mut(&link_id).expect("the link is open");
        let sender = link.peer_key.expect("the link is past its handshake");
        link.partial_frame_bytes += ciphertext.len();
        while let Some(frame) = link.session.decrypt_frame(&mut ciphertext, limit_bytes)? {
            (link.last_frame_time, link.partial_frame_start) = (now, None);
            self.statistics.received_bytes += (PREFIX_BYTES + frame.len()) as u64;
            self.events.push(PeerEvent::FrameReceived { sender, frame });
        }
        if link.session.get_decoder().has_partial_frame()
            && (link.partial_frame_start.is_none() || link.partial_frame_bytes >= renewal_bytes)
        {
            (link.partial_frame_start, link.partial_frame_bytes) = (Some(now), 0);
        }
        Ok(link.session.is_closed_by_remote())
    }

    /// Writes until nothing is left or the socket is full.
    pub(super) fn write_link(&mut self, link_id: LinkId) {
        if let Err(error) = self.write_queued_frames(link_id) {
            self.fail_link(link_id, error.into());
        }
    }

    fn write_queued_frames(&mut self, link_id: LinkId) -> std::io::Result<()> {
        let Some(link) = self.links.get_mut(&link_id).filter(|link| !link.is_write_blocked) else {
            return Ok(());
        };
        link.write_ciphertext()?;
        let peer_key = link.peer_key.filter(|_| link.phase == LinkPhase::Established);
        let Some(peer) = peer_key.and_then(|peer_key| self.peers.get_mut(&peer_key)) else {
            return Ok(());
        };
        while !link.is_write_blocked && !peer.send_queue.is_empty() {
            self.write_buffer.clear();
            peer.send_queue.drain_into(&mut self.write_buffer, WRITE_CHUNK_BYTES);
            self.statistics.sent_bytes += self.write_buffer.len() as u64;
            link.last_frame_time = Instant::now();
            link.session.encrypt_bytes(&self.write_buffer)?;
            link.write_ciphertext()?;
            if link.last_write_time.replace(link.last_frame_time).is_none() {
                set_silence_timeout(&link.stream, self.limits.silence_timeout)?;
            }
        }
        if peer.send_queue.get_buffered_bytes() >= MIN_BULK_BACKLOG_BYTES
            && !std::mem::replace(&mut link.is_bulk, true)
        {
            select_bulk_congestion_control(&link.stream)?;
        }
        Ok(())
    }
}
