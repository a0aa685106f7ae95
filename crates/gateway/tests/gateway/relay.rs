//! The best levels, the aggregated trades, and every stream through a relay.

use std::{
    io::{self, Read, Write},
    net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use bexley_gateway::relay::{Relay, RelaySettings};
use bexley_types::*;
use clap::Parser;
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::harness::{BUYER, SELLER, TestGateway, TestSocket, connect_socket, wait_until};

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    settings: RelaySettings,
}

pub fn start_relay(gateways: &[SocketAddr]) -> Relay {
    let urls = gateways.iter().map(|address| format!("--gateway=http://{address}"));
    let arguments = ["relay", "--listen=127.0.0.1:0", "--threads=2"].map(String::from);
    Relay::start(&Arguments::parse_from(arguments.into_iter().chain(urls)).settings).unwrap()
}

fn send_subscription(address: SocketAddr, topic: &str, after: Option<&str>) -> TestSocket {
    let mut socket = connect_socket(address).unwrap();
    socket.send_message(&json!({ "op": "subscribe", "topic": topic, "after": after }));
    socket
}

pub fn subscribe(address: SocketAddr, topic: &str, after: Option<&str>) -> TestSocket {
    let mut socket = send_subscription(address, topic, after);
    socket.read_typed("subscribed");
    socket
}

fn read_cursors(socket: &mut TestSocket, count: usize) -> Vec<String> {
    let messages = std::iter::repeat_with(|| socket.read_unchecked());
    messages.filter_map(|it| Some(it["cursor"].as_str()?.to_owned())).take(count).collect()
}

fn read_status(relay: &Relay) -> Value {
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    let response = agent.get(format!("http://{}/v1/status", relay.get_address())).call();
    serde_json::from_reader(response.unwrap().into_body().into_reader()).unwrap()
}

/// Forwards connections to a gateway, until it fails like one that is killed or paused.
struct Proxy {
    address: SocketAddr,
    /// Both sides of each connection; `None` after the failure.
    streams: Arc<Mutex<Option<Vec<[TcpStream; 2]>>>>,
    held_streams: Vec<[TcpStream; 2]>,
    /// While it is set, each connection carries 40 bytes a second.
    is_slow: Arc<AtomicBool>,
}

fn forward_bytes(mut from: TcpStream, mut to: TcpStream, is_slow: &AtomicBool) -> io::Result<()> {
    let mut buffer = [0; 8 << 10];
    while let byte_count @ 1.. = from.read(&mut buffer)? {
        let is_slow = is_slow.load(Relaxed);
        for chunk in buffer[..byte_count].chunks(if is_slow { 1 } else { byte_count }) {
            to.write_all(chunk)?;
            thread::sleep(Duration::from_millis(25) * u32::from(is_slow));
        }
    }
    Ok(())
}

impl Proxy {
    fn start(target: SocketAddr) -> Self {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let (address, streams) =
            (listener.local_addr().unwrap(), Arc::new(Mutex::new(Some(vec![]))));
        let (shared, is_slow) = (streams.clone(), Arc::<AtomicBool>::default());
        let slow_flag = is_slow.clone();
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let Some(streams) = &mut *shared.lock() else { return };
                let pair = [client, TcpStream::connect(target).unwrap()];
                for [from, to] in [[0, 1], [1, 0]] {
                    let [from, to] = [from, to].map(|it: usize| pair[it].try_clone().unwrap());
                    to.set_nodelay(true).unwrap();
                    let is_slow = slow_flag.clone();
                    thread::spawn(move || forward_bytes(from, to, &is_slow));
                }
                streams.push(pair);
            }
        });
        Self { address, streams, held_streams: Vec::new(), is_slow }
    }

    /// If `is_silent`, the relay's side of each connection stays open.
    fn fail_connections(&mut self, is_silent: bool) {
        self.held_streams = self.streams.lock().take().unwrap();
        for stream in self.held_streams.iter().flat_map(|pair| &pair[usize::from(is_silent)..]) {
            let _ = stream.shutdown(Shutdown::Both);
        }
    }
}

fn start_gateway() -> TestGateway {
    TestGateway::start_with(|_, settings| {
        settings.relay_addresses = vec![Ipv4Addr::LOCALHOST.into()]
    })
}

#[test]
fn the_best_levels_come_only_when_they_change() {
    let gateway = start_gateway();
    let relay = start_relay(&[gateway.get_address()]);
    (101..=106).for_each(|price_ticks| gateway.place_order(SELLER, Side::Sell, price_ticks, 1));
    let addresses = [gateway.get_address(), relay.get_address()];
    let mut deep_socket = subscribe(addresses[0], "book:0:20", None);
    let mut sockets = addresses.map(|address| subscribe(address, "book:0:5", None));
    let read_prices = |socket: &mut TestSocket| {
        let asks = socket.read_typed("book_snapshot")["data"]["asks"].take();
        Vec::from_iter(asks.as_array().unwrap().iter().map(|it| it[0].as_str().unwrap().to_owned()))
            .join(" ")
    };
    assert_eq!(sockets.each_mut().map(read_prices), ["101 102 103 104 105"; 2]);
    // The earlier changes are published first, so that only a deeper level changes in one interval.
    for price_ticks in [107, 108] {
        gateway.place_order(SELLER, Side::Sell, price_ticks, 1);
        while !read_prices(&mut deep_socket).ends_with(&price_ticks.to_string()) {}
    }
    let unchanged_sequence = gateway.get_json("/v1/markets/0/book")["sequence"].take();
    gateway.place_order(BUYER, Side::Buy, 101, 1);
    for socket in &mut sockets {
        let mut book = socket.read_typed("book_snapshot")["data"].take();
        while book["asks"][0][0] == "101" {
            assert_ne!(book["sequence"], unchanged_sequence);
            book = socket.read_typed("book_snapshot")["data"].take();
        }
        assert_eq!(book["asks"], gateway.get_json("/v1/markets/0/book?depth=5")["asks"]);
    }
}

#[test]
fn aggregated_trades_are_equal_live_and_in_a_replay() {
    let gateway = start_gateway();
    let relay = start_relay(&[gateway.get_address()]);
    let addresses = [gateway.get_address(), relay.get_address()];
    let live_sockets = addresses.map(|address| subscribe(address, "aggregated_trades:0", None));
    for (price_ticks, lots) in [(100, 1), (100, 2), (101, 4)] {
        gateway.place_order(SELLER, Side::Sell, price_ticks, lots);
    }
    gateway.place_order(BUYER, Side::Buy, 101, 9);
    gateway.place_order(SELLER, Side::Sell, 99, 2);
    gateway.settle_fills();
    gateway.settle_fills();
    gateway.make_trades(2);
    gateway.settle_fills();
    let replays = addresses.map(|address| subscribe(address, "aggregated_trades:0", Some("0")));
    let mut results = live_sockets
        .into_iter()
        .chain(replays)
        .map(|mut socket| [(); 2].map(|()| socket.read_typed("aggregated_trades")));
    let messages = results.next().unwrap();
    let names = ["fill_count", "last_price_ticks", "buys", "sells"];
    assert_eq!(
        json!(messages.each_ref().map(|it| names.map(|name| &it["data"][name]))),
        json!([
            [4, "101", [["100", "3"], ["101", "4"]], [["101", "2"]]],
            [2, "100", [["100", "2"]], []]
        ])
    );
    results.for_each(|other| assert_eq!(other, messages));
}

#[test]
fn a_failover_loses_and_repeats_no_item() {
    let gateway = start_gateway();
    let mut proxies = [(); 2].map(|()| Proxy::start(gateway.get_address()));
    let relay = start_relay(&[proxies[0].address, proxies[1].address, gateway.get_address()]);
    let topics = ["trades:0", "fills:1", "aggregated_trades:0", "blocks", "orders:2"];
    let open_sockets = |address| topics.map(|topic| subscribe(address, topic, None));
    let (direct_sockets, relayed_sockets) =
        (open_sockets(gateway.get_address()), open_sockets(relay.get_address()));
    let mut blocks = subscribe(relay.get_address(), "blocks", None);
    let mut book = subscribe(relay.get_address(), "book:0", None);
    // The first failure precedes every item, so the relay has only the cursors of its first pages.
    for (proxy, is_silent) in proxies.iter_mut().zip([false, true]) {
        proxy.fail_connections(is_silent);
        for _ in 0..2 {
            gateway.make_trades(3);
            gateway.settle_fills();
        }
        read_cursors(&mut blocks, 2);
    }
    gateway.make_trades(3);
    gateway.settle_fills();
    let sockets = direct_sockets.into_iter().zip(relayed_sockets);
    for ((mut direct, mut relayed), count) in sockets.zip([15, 15, 5, 5, 6]) {
        assert_eq!(read_cursors(&mut relayed, count), read_cursors(&mut direct, count));
    }
    gateway.place_order(SELLER, Side::Sell, 777, 1);
    let mut sequence = book.read_typed("book_snapshot")["data"]["sequence"].take();
    let parse_height = |value: &Value| value.as_str().unwrap().parse::<u64>().unwrap();
    loop {
        let mut update = book.read_typed("book_update")["data"].take();
        let heights = parse_height(&update["previous_sequence"])..parse_height(&update["sequence"]);
        assert!(heights.contains(&parse_height(&sequence)), "{update} after {sequence}");
        sequence = update["sequence"].take();
        if update["asks"].to_string().contains("777") {
            break;
        }
    }
}

#[test]
fn every_cursor_resumes_at_a_relay_that_started_before_or_after_it() {
    let gateway = start_gateway();
    let topics = ["trades:0", "fills:1", "aggregated_trades:0", "blocks", "orders:2"];
    let mut direct_sockets = topics.map(|topic| gateway.subscribe(topic, None));
    let make_block = || {
        gateway.make_trades(200);
        gateway.settle_fills();
    };
    let relay = start_relay(&[gateway.get_address()]);
    (0..4).for_each(|_| make_block());
    let _leases = topics.map(|topic| subscribe(relay.get_address(), topic, None));
    (0..2).for_each(|_| make_block());
    let (mut expected, mut resumed) = (Vec::new(), Vec::new());
    for ((topic, socket), count) in
        topics.iter().zip(&mut direct_sockets).zip([1_200, 1_200, 6, 6, 7])
    {
        expected.push(read_cursors(socket, count));
        // It includes cursors inside a block, at its end, and more than a page before the relay's.
        for index in (0..count).filter(|index| count < 200 || index % 100 == 99) {
            let after = Some(&*expected[expected.len() - 1][index]);
            resumed.push((expected.len() - 1, index, subscribe(relay.get_address(), topic, after)));
        }
    }
    make_block();
    for ((cursors, socket), count) in
        expected.iter_mut().zip(&mut direct_sockets).zip([200, 200, 1, 1, 1])
    {
        cursors.extend(read_cursors(socket, count));
    }
    for (topic_index, index, mut socket) in resumed {
        let later = &expected[topic_index][index + 1..];
        assert_eq!(read_cursors(&mut socket, later.len()), later, "{}", topics[topic_index]);
    }
}

#[test]
fn a_forced_closure_reaches_live_and_resumed_subscribers() {
    let gateway = start_gateway();
    let relay = start_relay(&[gateway.get_address()]);
    let mut socket = subscribe(relay.get_address(), "trades:0", None);
    gateway.make_trades(1);
    gateway.settle_fills();
    gateway.make_trades(1);
    assert_eq!(socket.read_fills(3), ["0-0-1 certified", "0-0-1 settled", "0-0-2 certified"]);
    gateway.cluster.lock().force_rotation();
    gateway.settle_fills();
    assert_eq!(socket.read_fills(1), ["0-0-2 void"]);
    socket.read_typed("generation_started");
    subscribe(relay.get_address(), "trades:0", Some("0-0-1")).read_typed("generation_started");
}

#[test]
fn a_bad_request_gets_an_error_and_affects_no_other_subscriber() {
    let gateway = start_gateway();
    let relay = start_relay(&[gateway.get_address()]);
    let mut healthy = subscribe(relay.get_address(), "trades:0", None);
    for (topic, after, code) in [
        ("book:999:20", None, "not_found"),
        ("book:0:21", None, "invalid_argument"),
        ("trades:0", Some("0-0-99"), "unknown_cursor"),
        ("trades:0", Some("1"), "invalid_argument"),
        ("blocks", Some("a&b"), "invalid_argument"),
        ("blocks", Some(&*"9".repeat(65)), "invalid_argument"),
    ] {
        let error = send_subscription(relay.get_address(), topic, after).read_typed("error");
        assert_eq!(error["data"]["code"], code, "{error}");
    }
    healthy.send_message(&json!({ "op": "submit", "id": 7, "borsh": "00" }));
    assert_eq!(healthy.read_typed("error")["id"], 7);
    gateway.make_trades(1);
    assert_eq!(healthy.read_fills(1), ["0-0-1 certified"]);
    healthy.send_message(&json!({ "op": "unsubscribe", "topic": "trades:0" }));
    healthy.read_typed("unsubscribed");
    drop(healthy);
    wait_until("only the status call is connected", || {
        read_status(&relay)["connection_count"] == 1
    });
}

#[test]
fn a_relay_without_a_gateway_of_its_chain_ends_its_subscriptions() {
    let gateway = start_gateway();
    let other_chain = TestGateway::start_with(|config, _| config.market_count += 1);
    let mut proxy = Proxy::start(gateway.get_address());
    let relay = start_relay(&[proxy.address, other_chain.get_address()]);
    let mut socket = subscribe(relay.get_address(), "blocks", None);
    assert_eq!(read_status(&relay)["chain_id"], gateway.get_json("/v1/status")["chain_id"]);
    proxy.fail_connections(false);
    (0..3).for_each(|_| other_chain.settle_fills());
    assert_eq!(socket.read_typed("error")["data"]["reason"], "stale");
    let error = send_subscription(relay.get_address(), "blocks", None).read_typed("error");
    assert_eq!(error["data"]["code"], "unavailable");
    assert_eq!(read_status(&relay)["is_ready"], false);
}

#[test]
fn a_client_that_stops_reading_is_closed_and_delays_nobody() {
    let gateway = start_gateway();
    let relay = start_relay(&[gateway.get_address()]);
    let [_stalled, _other_worker, mut healthy] =
        ["trades:0", "blocks", "trades:0"].map(|topic| subscribe(relay.get_address(), topic, None));
    // 2 MB exceed the buffers of a socket that never reads.
    for _ in 0..10 {
        gateway.make_trades(250);
        gateway.settle_fills();
        read_cursors(&mut healthy, 250);
    }
    wait_until("the stalled client is closed", || read_status(&relay)["connection_count"] == 3);
    gateway.make_trades(1);
    assert_eq!(healthy.read_fills(1), ["0-0-2501 certified"]);
}

#[test]
fn a_message_that_takes_seconds_is_no_silence_of_the_gateway() {
    let gateway = start_gateway();
    let proxy = Proxy::start(gateway.get_address());
    let relay = start_relay(&[proxy.address]);
    let mut socket = subscribe(relay.get_address(), "book:0:5", None);
    socket.read_typed("book_snapshot");
    proxy.is_slow.store(true, Relaxed);
    gateway.place_order(SELLER, Side::Sell, 101, 1);
    assert_eq!(socket.read_typed("book_snapshot")["data"]["asks"][0][0], "101");
}
