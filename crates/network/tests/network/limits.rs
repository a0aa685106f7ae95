use std::{
    io::Write,
    net::{SocketAddr, TcpListener, TcpStream},
    time::Duration,
};

use bexley_network::PeerLimits;
use socket2::{Domain, Socket, Type};

use crate::fixtures::*;

const SHORT_TIMEOUT: Duration = Duration::from_millis(100);

/// Withholds everything after the handshake and the first TLS record of a frame.
fn truncate_stream(offset: usize, byte: u8) -> Option<u8> {
    (offset < 20_000).then_some(byte)
}

/// Sends the start of one frame of `frame_bytes`, and waits until the listener closes the link.
fn assert_partial_frame_is_refused(limits: PeerLimits, frame_bytes: usize) {
    let (mut dialer, mut listener) = (TestPeer::new(1), TestPeer::with_limits(2, limits));
    let address = start_proxy(listener.get_address(), truncate_stream);
    dialer.transport.add_peer(listener.key, address, false);
    dialer.send_frame(&listener, create_frame(frame_bytes));
    poll_until([&mut dialer, &mut listener], |[_, listener]| listener.has_failure());
    assert!(listener.frames.is_empty());
}

fn create_limits_without_timeouts() -> PeerLimits {
    let timeout = Duration::from_secs(3_600);
    PeerLimits {
        frame_timeout: timeout,
        handshake_timeout: timeout,
        silence_timeout: timeout,
        ..PeerLimits::default()
    }
}

#[test]
fn refuses_an_oversized_frame_from_its_prefix() {
    let limits = create_limits_without_timeouts();
    assert_partial_frame_is_refused(limits.clone(), limits.max_unregistered_frame_bytes + 1);
}

#[test]
fn closes_the_link_of_a_slow_sender() {
    let limits = PeerLimits { frame_timeout: SHORT_TIMEOUT, ..PeerLimits::default() };
    assert_partial_frame_is_refused(limits, 100_000);
}

#[test]
fn a_registered_peers_frame_may_outlast_the_timeout_while_it_advances() {
    let limits =
        PeerLimits { frame_timeout: Duration::from_secs(4), ..create_limits_without_timeouts() };
    let (mut dialer, mut listener) = (TestPeer::new(1), TestPeer::with_limits(2, limits));
    let address = start_proxy(listener.get_address(), |offset, byte| {
        if offset % (64 << 10) == 0 {
            std::thread::sleep(Duration::from_millis(100));
        }
        Some(byte)
    });
    listener.add_peer(&dialer, false);
    dialer.transport.add_peer(listener.key, address, false);
    dialer.send_frame(&listener, create_frame(4 << 20));
    poll_until([&mut dialer, &mut listener], |[_, it]| it.has_failure() || !it.frames.is_empty());
    assert_eq!(listener.frames.len(), 1);
}

#[test]
fn counts_partial_frames_against_the_buffer_budget() {
    let limits =
        PeerLimits { max_unregistered_buffer_bytes: 10_000, ..create_limits_without_timeouts() };
    assert_partial_frame_is_refused(limits, 100_000);
}

#[test]
fn limits_unregistered_peers_but_not_registered_ones() {
    let limits = PeerLimits { max_unregistered_peer_count: 1, ..PeerLimits::default() };
    let mut listener = TestPeer::with_limits(1, limits);
    let [mut admitted, mut refused, mut registered] = [2, 3, 4].map(TestPeer::new);
    connect_peers(&mut admitted, &mut listener);
    refused.add_peer(&listener, true);
    poll_until([&mut refused, &mut listener], |[refused, _]| refused.has_failure());
    listener.add_peer(&registered, false);
    connect_peers(&mut registered, &mut listener);
    assert_eq!(listener.link_changes, [(admitted.key, true), (registered.key, true)]);

    listener.add_peer(&admitted, false);
    poll_until([&mut refused, &mut listener], |[refused, _]| refused.get_link_count() == 1);
}

#[test]
fn resets_the_link_when_its_send_queue_overflows() {
    let limits = PeerLimits { max_send_queue_bytes: 1 << 20, ..create_limits_without_timeouts() };
    let (mut sender, mut paused) = (TestPeer::with_limits(1, limits), TestPeer::new(2));
    connect_peers(&mut sender, &mut paused);
    let frame = create_frame(100_000);
    for _ in 0..1_000 {
        sender.send_frame(&paused, frame.clone());
        sender.poll_events();
    }
    assert_eq!(sender.link_changes[..2], [(paused.key, true), (paused.key, false)]);
}

#[test]
fn resets_the_largest_unregistered_peer_when_the_budget_overflows() {
    let limits =
        PeerLimits { max_unregistered_buffer_bytes: 1 << 20, ..create_limits_without_timeouts() };
    let mut listener = TestPeer::with_limits(1, limits);
    let [mut paused, mut healthy, mut registered] = [2, 3, 4].map(TestPeer::new);
    listener.add_peer(&registered, false);
    for peer in [&mut paused, &mut healthy, &mut registered] {
        connect_peers(peer, &mut listener);
    }
    listener.link_changes.clear();
    let frame = create_frame(30 << 20);
    listener.send_frame(&paused, frame.clone());
    listener.send_frame(&registered, frame);
    listener.send_frame(&healthy, "small");
    poll_until([&mut listener, &mut healthy, &mut registered], |[_, healthy, registered]| {
        healthy.frames.len() == 1 && registered.frames.len() == 1
    });
    assert_eq!(listener.link_changes, [(paused.key, false)]);
}

#[test]
fn detects_a_peer_that_acknowledges_nothing() {
    let limits = PeerLimits { silence_timeout: Duration::from_secs(1), ..PeerLimits::default() };
    let (mut sender, mut paused) = (TestPeer::with_limits(1, limits), TestPeer::new(2));
    connect_peers(&mut sender, &mut paused);
    sender.send_frame(&paused, create_frame(30 << 20));
    poll_until([&mut sender], |[sender]| sender.has_failure());
    assert_eq!(sender.get_link_count(), 0);
}

#[test]
fn times_out_handshakes_in_both_directions() {
    let limits = PeerLimits { handshake_timeout: SHORT_TIMEOUT, ..PeerLimits::default() };
    let (mut peer, other) = (TestPeer::with_limits(1, limits), TestPeer::new(2));
    let silent_listener = TcpListener::bind("127.0.0.1:0").unwrap();
    peer.transport.add_peer(other.key, silent_listener.local_addr().unwrap().to_string(), true);
    let silent_dialer = TcpStream::connect(peer.get_address()).unwrap();
    poll_until([&mut peer], |[peer]| peer.has_failure() && is_stream_closed(&silent_dialer));
    assert_eq!(peer.transport.get_statistics().inbound_handshake_count, 0);
}

#[test]
fn closes_malformed_and_oversized_handshakes() {
    let mut peer = TestPeer::with_limits(1, create_limits_without_timeouts());
    // Two full TLS records of a ClientHello that announces 60,000 bytes.
    let mut record = [&[22, 3, 1, 0x40, 0, 1, 0, 0xea, 0x60][..], &[0; 16_380]].concat();
    record.extend_from_within(..);
    for input in [&b"GET / HTTP/1.1\r\n\r\n"[..], &[0xff; 100], &record] {
        let mut stream = TcpStream::connect(peer.get_address()).unwrap();
        stream.write_all(input).unwrap();
        poll_until([&mut peer], |_| is_stream_closed(&stream));
    }
    assert!(peer.link_changes.is_empty());
}

fn connect_from_second_address(target: SocketAddr) -> TcpStream {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from(([127, 0, 0, 2], 0)).into()).unwrap();
    socket.connect(&target.into()).unwrap();
    socket.into()
}

#[test]
fn completes_a_handshake_during_a_connection_flood() {
    let limits = PeerLimits { max_handshake_count: 8, ..create_limits_without_timeouts() };
    let mut listener = TestPeer::with_limits(1, limits.clone());
    let mut dialer = TestPeer::with_limits(2, limits);
    dialer.add_peer(&listener, true);
    // The dialer's handshake is the oldest, and stays incomplete for the whole flood.
    dialer.poll_events();
    let flood: Vec<_> =
        (0..100).map(|_| connect_from_second_address(listener.get_address())).collect();
    poll_until([&mut listener], |[listener]| {
        assert!(listener.transport.get_statistics().inbound_handshake_count <= 8);
        flood.iter().filter(|stream| !is_stream_closed(stream)).count() == 7
    });
    poll_until([&mut dialer, &mut listener], |[dialer, _]| !dialer.link_changes.is_empty());
    assert_eq!(dialer.link_changes, [(listener.key, true)]);
}

#[test]
fn reads_other_links_while_one_has_a_backlog() {
    let [mut listener, mut busy, mut light] = [1, 2, 3].map(TestPeer::new);
    connect_peers(&mut busy, &mut listener);
    connect_peers(&mut light, &mut listener);
    listener.add_peer(&busy, false);
    (0..1_000).for_each(|_| busy.send_frame(&listener, create_frame(10_000)));
    busy.transport.flush();
    light.send_frame(&listener, "light");
    light.transport.flush();
    poll_until([&mut listener, &mut busy], |[listener, _]| listener.frames.len() == 1_001);
    let index = listener.frames.iter().position(|frame| frame == "light").unwrap();
    assert!(index < 100, "the frame arrived at index {index}");
}

#[test]
fn one_source_address_cannot_hold_every_unregistered_slot() {
    let limits = PeerLimits { max_unregistered_peer_count: 2, ..PeerLimits::default() };
    let mut listener = TestPeer::with_limits(1, limits);
    let [mut older, mut newer, mut gateway] = [2, 3, 4].map(TestPeer::new);
    connect_peers(&mut older, &mut listener);
    connect_peers(&mut newer, &mut listener);
    let source = [127, 0, 0, 2].into();
    let address = start_proxy_from(source, listener.get_address(), |_, byte| Some(byte));
    gateway.transport.add_peer(listener.key, address, true);
    poll_until([&mut gateway, &mut listener], |[_, listener]| listener.link_changes.len() == 4);
    assert_eq!(listener.link_changes[2..], [(newer.key, false), (gateway.key, true)]);
}
