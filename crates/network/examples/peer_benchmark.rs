//! Measures a peer transport on loopback: timeouts, memory, fan-out, round trips and throughput.

use std::{
    fs,
    net::SocketAddr,
    thread,
    time::{Duration, Instant},
};

use bexley_crypto::SecretSeed;
use bexley_network::{PeerEvent, PeerLimits, PeerTransport};
use bexley_types::ChainId;
use bytes::Bytes;

fn create_transport() -> PeerTransport {
    let (address, seed) = (SocketAddr::from(([127, 0, 0, 1], 0)), SecretSeed(rand::random()));
    PeerTransport::bind(address, &seed, ChainId::ZERO, PeerLimits::default()).unwrap()
}

fn poll_frames(transport: &mut PeerTransport, timeout: Duration) -> usize {
    let mut events = Vec::new();
    transport.poll(timeout, &mut events).unwrap();
    events.iter().filter(|event| matches!(event, PeerEvent::FrameReceived { .. })).count()
}

fn wait_for_frames(transport: &mut PeerTransport, mut frame_count: usize) {
    while frame_count > 0 {
        frame_count -= poll_frames(transport, Duration::MAX);
    }
}

fn print_durations(name: &str, sample_count: usize, mut measure: impl FnMut()) {
    let mut samples = Vec::new();
    for _ in 0..sample_count {
        let start = Instant::now();
        measure();
        samples.push(start.elapsed());
    }
    samples.sort();
    let [p50, p99] = [50, 99].map(|percent| samples[sample_count * percent / 100]);
    println!("{name}: p50 {p50:.1?}, p99 {p99:.1?}");
}

fn read_resident_bytes() -> usize {
    let statistics = fs::read_to_string("/proc/self/statm").unwrap();
    statistics.split(' ').nth(1).unwrap().parse::<usize>().unwrap() * 4_096
}

/// Links `peer_count` transports to each other, on this thread.
fn create_mesh(peer_count: usize) -> Vec<PeerTransport> {
    let mut peers: Vec<_> = (0..peer_count).map(|_| create_transport()).collect();
    let (start, resident_bytes) = (Instant::now(), read_resident_bytes());
    for dialer in 0..peer_count {
        for listener in (0..peer_count).filter(|listener| *listener != dialer) {
            let (key, address) =
                (peers[listener].get_node_key(), peers[listener].get_local_address());
            peers[dialer].add_peer(key, address.to_string(), dialer < listener);
        }
    }
    while peers.iter().any(|peer| peer.get_statistics().link_count < peer_count - 1) {
        peers.iter_mut().for_each(|peer| _ = poll_frames(peer, Duration::ZERO));
    }
    let endpoint_count = peer_count * (peer_count - 1);
    let endpoint_bytes = (read_resident_bytes() - resident_bytes) / endpoint_count;
    let endpoint_time = start.elapsed() / endpoint_count as u32;
    println!("per link endpoint: {endpoint_time:.0?} to connect, {endpoint_bytes} bytes resident");
    peers
}

fn main() {
    let mut peers = create_mesh(32);
    let keys: Vec<_> = peers.iter().map(PeerTransport::get_node_key).collect();
    let (mut local, mut remote) = (peers.remove(0), peers.remove(0));
    print_durations("200 us timeout", 1_000, || {
        _ = poll_frames(&mut local, Duration::from_micros(200))
    });

    let (small_frame, large_frame) = (Bytes::from(vec![0; 200]), Bytes::from(vec![0; 1 << 20]));
    print_durations("200 bytes to 30 peers", 200, || {
        keys[2..].iter().for_each(|key| local.send_frame(key, small_frame.clone()));
        local.flush();
    });
    thread::scope(|scope| {
        scope.spawn(|| {
            for frame_count in [[1; 10_000].as_slice(), &[16; 100]].concat() {
                wait_for_frames(&mut remote, frame_count);
                remote.send_frame(&keys[0], small_frame.clone());
            }
            remote.flush();
        });
        let mut run_exchange = |frame: &Bytes, frame_count| {
            (0..frame_count).for_each(|_| local.send_frame(&keys[1], frame.clone()));
            wait_for_frames(&mut local, 1);
        };
        print_durations("round trip of 200 bytes", 10_000, || run_exchange(&small_frame, 1));
        print_durations("16 MiB one way", 100, || run_exchange(&large_frame, 16));
    });
}
