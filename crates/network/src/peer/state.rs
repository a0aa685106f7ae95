//! What the transport stores for each peer and each TCP connection.

use std::{
    io::{self, IoSlice, Write},
    net::SocketAddr,
    time::Instant,
};

use bexley_types::NodeKey;
use mio::{Token, net::TcpStream};

use super::send_queue::SendQueue;
use crate::{hello::HelloId, session::Session};

/// Never reused, and ascending in order of creation.
pub(super) type LinkId = Token;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum DialState {
    #[default]
    Idle,
    Queued,
    Resolving,
    Handshaking(LinkId),
}

/// An unregistered peer exists only while it has a link.
#[derive(Default)]
pub(super) struct Peer {
    /// `None` for an unregistered peer.
    pub address: Option<String>,
    pub is_persistent: bool,
    /// The established link. While there is one, `dial_state` is `Idle`.
    pub link_id: Option<LinkId>,
    pub dial_state: DialState,
    pub failure_count: u32,
    pub next_dial_time: Option<Instant>,
    pub send_queue: SendQueue,
    pub is_flush_queued: bool,
}

impl Peer {
    pub fn is_registered(&self) -> bool {
        self.address.is_some()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LinkPhase {
    Handshaking,
    Established,
    /// This side has sent `close_notify` on an idle link, and reads the frames still in flight.
    Closing,
}

pub(super) struct Link {
    pub stream: TcpStream,
    pub session: Session,
    pub remote_address: SocketAddr,
    /// `None` during an inbound handshake.
    pub peer_key: Option<NodeKey>,
    pub remote_hello_id: HelloId,
    pub is_outbound: bool,
    pub phase: LinkPhase,
    pub phase_start: Instant,
    pub last_frame_time: Instant,
    /// The last write, while the socket has `silence_timeout` instead of `idle_silence_timeout`.
    pub last_write_time: Option<Instant>,
    pub partial_frame_start: Option<Instant>,
    /// The ciphertext since `partial_frame_start`.
    pub partial_frame_bytes: usize,
    pub is_read_queued: bool,
    pub is_write_blocked: bool,
    /// Whether a backlog has made it leave Reno.
    pub is_bulk: bool,
    /// Epoll has reported a hangup or an error, so a short read is not the last one.
    pub has_hangup: bool,
}

impl Link {
    /// `dialed_key` is `None` for an inbound link.
    pub fn new(
        stream: TcpStream,
        session: Session,
        remote_address: SocketAddr,
        dialed_key: Option<NodeKey>,
    ) -> Self {
        let now = Instant::now();
        Self {
            stream,
            session,
            remote_address,
            peer_key: dialed_key,
            remote_hello_id: HelloId::default(),
            is_outbound: dialed_key.is_some(),
            phase: LinkPhase::Handshaking,
            phase_start: now,
            last_frame_time: now,
            last_write_time: None,
            partial_frame_start: None,
            partial_frame_bytes: 0,
            is_read_queued: false,
            is_write_blocked: false,
            is_bulk: false,
            has_hangup: false,
        }
    }

    pub fn enter_phase(&mut self, phase: LinkPhase, now: Instant) {
        (self.phase, self.phase_start, self.last_frame_time) = (phase, now, now);
    }

    /// Writes the pending ciphertext, or sets `is_write_blocked`.
    pub fn write_ciphertext(&mut self) -> io::Result<()> {
        let result = self.session.write_ciphertext(&mut SocketWriter(&self.stream));
        self.is_write_blocked =
            result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock);
        if self.is_write_blocked { Ok(()) } else { result }
    }
}

/// Writes with `sendmsg`, which skips the file layer of `writev` and never raises `SIGPIPE`.
struct SocketWriter<'a>(&'a TcpStream);

impl Write for SocketWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        let flags = rustix::net::SendFlags::NOSIGNAL;
        Ok(rustix::net::sendmsg(self.0, slices, &mut Default::default(), flags)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
