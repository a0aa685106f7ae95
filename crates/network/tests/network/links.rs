use std::{sync::OnceLock, thread, time::Duration};

use bexley_crypto::{CryptoProvider, NativeCrypto, SecretSeed};
use bexley_network::{PeerEvent, PeerLimits};
use bexley_types::ChainId;
use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::fixtures::*;

#[test]
fn authenticates_the_sender_by_its_signing_key() {
    let (mut dialer, mut listener) = (TestPeer::new(1), TestPeer::new(2));
    connect_peers(&mut dialer, &mut listener);
    dialer.send_frame(&listener, "frame");
    dialer.transport.flush();
    let mut events = Vec::new();
    while events.is_empty() {
        listener.transport.poll(Duration::MAX, &mut events).unwrap();
    }
    let sender = NativeCrypto.create_ed25519_signer(&SecretSeed([1; 32])).get_public_key();
    assert_eq!(events, [PeerEvent::FrameReceived { sender, frame: "frame".into() }]);
}

#[test]
fn delivers_frames_of_every_size_in_order() {
    let (mut dialer, mut listener) = (TestPeer::new(1), TestPeer::new(2));
    dialer.add_peer(&listener, false);
    listener.add_peer(&dialer, false);
    let sizes = [0, 1, 16_380, 16_384, 32 << 20, 0].into_iter().chain(131_060..131_080);
    let expected: Vec<Bytes> = sizes.chain(0..2_000).map(create_frame).collect();
    expected.iter().for_each(|frame| dialer.send_frame(&listener, frame.clone()));
    poll_until([&mut dialer, &mut listener], |[_, peer]| peer.frames.len() == expected.len());
    assert!(listener.frames == expected);
    let sent_bytes = dialer.transport.get_statistics().sent_bytes;
    assert_eq!(sent_bytes, listener.transport.get_statistics().received_bytes);
}

#[test]
fn resolves_simultaneous_dials_without_loss_in_any_interleaving() {
    for seed in 0..200 {
        let mut random = StdRng::seed_from_u64(seed);
        let [mut first, mut second] = [1, 2].map(TestPeer::new);
        first.add_peer(&second, true);
        second.add_peer(&first, true);
        let expected: Vec<Bytes> = (0..20).map(create_frame).collect();
        for frame in &expected {
            first.send_frame(&second, frame.clone());
            second.send_frame(&first, frame.clone());
            if random.random() { first.poll_events() } else { second.poll_events() }
        }
        poll_until([&mut first, &mut second], |peers| {
            peers.iter().all(|peer| peer.frames.len() >= expected.len() || peer.has_failure())
        });
        for (peer, other_key) in [(&first, second.key), (&second, first.key)] {
            assert_eq!(peer.link_changes, [(other_key, true)], "seed {seed}");
            assert_eq!(peer.frames, expected, "seed {seed}");
        }
    }
}

#[test]
fn ignores_the_delayed_hello_of_a_cancelled_dial() {
    static HELLO_WITHHELD: OnceLock<()> = OnceLock::new();
    static HELLO_RELEASED: OnceLock<()> = OnceLock::new();
    // Offset 300 is in the dialer's second TLS flight, which its hello follows.
    let delay_hello = |offset, byte| {
        if offset == 300 {
            HELLO_WITHHELD.set(()).unwrap();
            HELLO_RELEASED.wait();
        }
        Some(byte)
    };
    let mut peers = [1, 2].map(TestPeer::new);
    peers.sort_by_key(|peer| peer.key);
    let [mut lower, mut higher] = peers;
    higher.transport.add_peer(lower.key, start_proxy(lower.get_address(), delay_hello), true);
    poll_until([&mut lower, &mut higher], |_| HELLO_WITHHELD.get().is_some());
    connect_peers(&mut lower, &mut higher);
    HELLO_RELEASED.set(()).unwrap();
    poll_until([&mut lower], |[lower]| {
        lower.transport.get_statistics().inbound_handshake_count == 0
    });
    assert_eq!(lower.link_changes, [(higher.key, true)]);
}

#[test]
fn replaces_the_stale_link_of_a_restarted_peer() {
    let (mut stale, mut listener) = (TestPeer::new(1), TestPeer::new(2));
    connect_peers(&mut stale, &mut listener);
    let mut restarted = TestPeer::new(1);
    connect_peers(&mut restarted, &mut listener);
    listener.send_frame(&restarted, "reply");
    poll_until([&mut restarted, &mut listener], |[peer, _]| peer.frames == ["reply"]);
    assert_eq!(listener.link_changes, [true, false, true].map(|state| (stale.key, state)));
    assert_eq!(listener.get_link_count(), 1);
}

#[test]
fn redials_a_persistent_peer_after_a_failure() {
    let limits = PeerLimits { max_frame_bytes: 100, ..PeerLimits::default() };
    let (mut dialer, mut listener) = (TestPeer::new(1), TestPeer::with_limits(2, limits));
    listener.add_peer(&dialer, false);
    dialer.add_peer(&listener, true);
    dialer.send_frame(&listener, create_frame(101));
    poll_until([&mut dialer, &mut listener], |[dialer, _]| dialer.link_changes.len() == 3);
    assert_eq!(dialer.link_changes, [true, false, true].map(|state| (listener.key, state)));
    assert!(listener.frames.is_empty());
}

#[test]
fn refuses_a_listener_with_another_key_and_drops_the_queue() {
    let [mut dialer, mut expected, mut other_peer] = [1, 2, 3].map(TestPeer::new);
    dialer.transport.add_peer(expected.key, other_peer.get_address().to_string(), false);
    dialer.send_frame(&expected, "dropped");
    poll_until([&mut dialer, &mut other_peer], |[dialer, _]| dialer.has_failure());
    assert!(other_peer.link_changes.is_empty() && other_peer.frames.is_empty());

    dialer.add_peer(&expected, false);
    dialer.send_frame(&expected, "delivered");
    poll_until([&mut dialer, &mut expected], |[_, peer]| !peer.frames.is_empty());
    assert_eq!(expected.frames, ["delivered"]);
}

#[test]
fn refuses_another_chain() {
    let mut dialer = TestPeer::bind_peer(1, ChainId([8; 32]), PeerLimits::default());
    let mut listener = TestPeer::new(2);
    dialer.add_peer(&listener, true);
    poll_until([&mut dialer, &mut listener], |[dialer, _]| dialer.link_changes.len() == 2);
    assert_eq!(dialer.link_changes, [(listener.key, false); 2]);
    assert!(listener.link_changes.is_empty());
}

#[test]
fn resolves_an_address_on_another_thread() {
    let (mut dialer, mut listener) = (TestPeer::new(1), TestPeer::new(2));
    dialer.transport.add_peer(listener.key, "an address without a port".into(), true);
    poll_until([&mut dialer], |[dialer]| dialer.has_failure());
    // Only `getaddrinfo` parses this short form of the loopback address.
    let address = format!("127.1:{}", listener.get_address().port());
    dialer.transport.add_peer(listener.key, address, true);
    poll_until([&mut dialer, &mut listener], |[dialer, _]| dialer.get_link_count() == 1);
    assert_eq!(listener.link_changes, [(dialer.key, true)]);
}

#[test]
fn closes_an_idle_link_without_an_event_or_a_lost_frame() {
    let limits = PeerLimits { idle_timeout: Duration::ZERO, ..PeerLimits::default() };
    let (mut dialer, mut listener) = (TestPeer::with_limits(1, limits), TestPeer::new(2));
    listener.add_peer(&dialer, false);
    connect_peers(&mut dialer, &mut listener);
    poll_until([&mut dialer], |[dialer]| dialer.get_link_count() == 0);
    listener.send_frame(&dialer, "in flight");
    poll_until([&mut listener, &mut dialer], |[listener, dialer]| {
        listener.get_link_count() == 0 && dialer.frames == ["in flight"]
    });
    connect_peers(&mut dialer, &mut listener);
    assert!(!dialer.has_failure() && !listener.has_failure());
}

#[test]
fn delivers_the_last_frames_of_a_peer_that_exits() {
    let (mut dialer, mut listener) = (TestPeer::new(1), TestPeer::new(2));
    connect_peers(&mut dialer, &mut listener);
    dialer.send_frame(&listener, "last");
    dialer.transport.flush();
    drop(dialer);
    poll_until([&mut listener], |[listener]| listener.has_failure());
    assert_eq!(listener.frames, ["last"]);
    assert_eq!(listener.transport.get_statistics().unregistered_peer_count, 0);
}

#[test]
fn closes_a_link_whose_ciphertext_is_altered() {
    let (mut dialer, mut listener) = (TestPeer::new(1), TestPeer::new(2));
    let flip_bit = |offset, byte| Some(byte ^ u8::from(offset == 5_000));
    dialer.transport.add_peer(listener.key, start_proxy(listener.get_address(), flip_bit), false);
    dialer.send_frame(&listener, create_frame(10_000));
    poll_until([&mut dialer, &mut listener], |[_, listener]| listener.has_failure());
    assert!(listener.frames.is_empty());
}

#[test]
fn wakes_from_another_thread_without_an_event() {
    let mut peer = TestPeer::new(1);
    peer.poll_events();
    let waker = peer.transport.create_waker();
    let waking_thread = thread::spawn(move || waker.wake());
    let mut events = Vec::new();
    peer.transport.poll(Duration::MAX, &mut events).unwrap();
    waking_thread.join().unwrap();
    assert!(events.is_empty());
}
