use std::{
    io::{ErrorKind, Read, Write},
    net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream},
    thread,
    time::{Duration, Instant},
};

use bexley_crypto::SecretSeed;
use bexley_network::{PeerEvent, PeerLimits, PeerTransport};
use bexley_types::{ChainId, NodeKey};
use bytes::Bytes;
use rustix::net::{AddressFamily, SocketType};

pub const CHAIN_ID: ChainId = ChainId([7; 32]);
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub struct TestPeer {
    pub transport: PeerTransport,
    pub key: NodeKey,
    pub frames: Vec<Bytes>,
    pub link_changes: Vec<(NodeKey, bool)>,
}

impl TestPeer {
    pub fn new(seed: u8) -> Self {
        Self::with_limits(seed, PeerLimits::default())
    }

    pub fn with_limits(seed: u8, limits: PeerLimits) -> Self {
        Self::bind_peer(seed, CHAIN_ID, limits)
    }

    pub fn bind_peer(seed: u8, chain_id: ChainId, limits: PeerLimits) -> Self {
        let address = SocketAddr::from(([127, 0, 0, 1], 0));
        let transport =
            PeerTransport::bind(address, &SecretSeed([seed; 32]), chain_id, limits).unwrap();
        let key = transport.get_node_key();
        Self { transport, key, frames: Vec::new(), link_changes: Vec::new() }
    }

    pub fn get_address(&self) -> SocketAddr {
        self.transport.get_local_address()
    }

    pub fn add_peer(&mut self, other: &Self, is_persistent: bool) {
        self.transport.add_peer(other.key, other.get_address().to_string(), is_persistent);
    }

    pub fn send_frame(&mut self, recipient: &Self, frame: impl Into<Bytes>) {
        self.transport.send_frame(&recipient.key, frame.into());
    }

    pub fn poll_events(&mut self) {
        let mut events = Vec::new();
        self.transport.poll(Duration::from_micros(100), &mut events).unwrap();
        for event in events {
            match event {
                PeerEvent::FrameReceived { frame, .. } => self.frames.push(frame),
                PeerEvent::LinkChanged { peer, is_connected } => {
                    self.link_changes.push((peer, is_connected));
                }
            }
        }
    }

    pub fn get_link_count(&self) -> usize {
        self.transport.get_statistics().link_count
    }

    pub fn has_failure(&self) -> bool {
        self.link_changes.iter().any(|(_, is_connected)| !is_connected)
    }
}

pub fn poll_until<const N: usize>(
    mut peers: [&mut TestPeer; N],
    mut condition: impl FnMut(&[&mut TestPeer; N]) -> bool,
) {
    let start = Instant::now();
    while !condition(&peers) {
        assert!(start.elapsed() < TEST_TIMEOUT, "the condition is false after {TEST_TIMEOUT:?}");
        peers.iter_mut().for_each(|peer| peer.poll_events());
    }
}

/// Leaves `dialer` unregistered at `listener`, unless the test has registered it.
pub fn connect_peers(dialer: &mut TestPeer, listener: &mut TestPeer) {
    dialer.add_peer(listener, false);
    dialer.send_frame(listener, "first");
    poll_until([dialer, listener], |[_, listener]| !listener.frames.is_empty());
    listener.frames.clear();
}

pub fn create_frame(byte_count: usize) -> Bytes {
    (0..byte_count).map(|index| (index % 251) as u8).collect()
}

/// Consumes what `stream` has received.
pub fn is_stream_closed(mut stream: &TcpStream) -> bool {
    stream.set_nonblocking(true).unwrap();
    !stream.read_to_end(&mut Vec::new()).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

/// Relays one connection to `target`. `filter` maps each byte of the dialer, with its offset, to
/// the byte to forward. Later connections are never accepted.
pub fn start_proxy(target: SocketAddr, filter: fn(usize, u8) -> Option<u8>) -> String {
    start_proxy_from(Ipv4Addr::LOCALHOST, target, filter)
}

/// Like `start_proxy`, and `target` sees the loopback address `source`.
pub fn start_proxy_from(
    source: Ipv4Addr,
    target: SocketAddr,
    filter: fn(usize, u8) -> Option<u8>,
) -> String {
    let socket = rustix::net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
    rustix::net::bind(&socket, &SocketAddr::from((source, 0))).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        let inbound = listener.accept().unwrap().0;
        rustix::net::connect(&socket, &target).unwrap();
        let outbound = TcpStream::from(socket);
        thread::scope(|scope| {
            scope.spawn(|| copy_stream(&outbound, &inbound, |_, byte| Some(byte)));
            copy_stream(&inbound, &outbound, filter);
        });
    });
    address
}

fn copy_stream(mut source: &TcpStream, mut sink: &TcpStream, filter: fn(usize, u8) -> Option<u8>) {
    let (mut buffer, mut offset) = ([0; 4_096], 0);
    while let Ok(byte_count @ 1..) = source.read(&mut buffer) {
        let bytes = (offset..).zip(&buffer[..byte_count]);
        let output: Vec<u8> = bytes.filter_map(|(offset, byte)| filter(offset, *byte)).collect();
        let _ = sink.write_all(&output);
        offset += byte_count;
    }
    let _ = sink.shutdown(Shutdown::Both);
}
