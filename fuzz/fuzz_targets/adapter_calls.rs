//! A live adapter's REST calls and WebSocket messages, and its untrusted gateway's REST responses.
//!
//! The first item is a call. Each further item replaces one response of the gateway.
#![no_main]

#[expect(dead_code, reason = "only the nodes' answers are used")]
#[path = "../../crates/client/tests/client/mock/mod.rs"]
mod mock;

use std::{
    collections::VecDeque,
    fs,
    io::{self, BufRead, BufReader, Write},
    net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream},
    sync::{
        LazyLock, Mutex,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread,
    time::{Duration, Instant},
};

use bexley_adapter::{AccountKeys, Adapter, AdapterOptions};
use bexley_client::{Client, ClientOptions, get_wall_time};
use bexley_fuzz::{gateway::*, join_items, split_items};
use bexley_types::{AccountId, RequestError};
use hmac::{Hmac, KeyInit, Mac};
use serde_json::Value;
use tempfile::TempDir;
use tokio::runtime::Runtime;

/// A REST call starts with a method's first letter, and `!` makes it signed. `M` starts a market
/// stream's message, and `U` a user stream's.
const CALLS: &str = r#"Gping Gtime GexchangeInfo?symbols=["A1A0"] Gdepth?symbol=A1A0&limit=5
    Gtrades?symbol=A1A0&limit=2 GhistoricalTrades?symbol=A1A0&fromId=2 Gticker/24hr?symbol=A1A0
    GaggTrades?symbol=A1A0&endTime=1 Gklines?symbol=A1A0&interval=1s&startTime=1&limit=9
    Gklines?symbol=A1A0&interval=1m Gticker/price Gticker/bookTicker?symbol=A1A0
    G!account?omitZeroBalances=true&recvWindow=9000 G!myTrades?symbol=A1A0&startTime=1&limit=3
    G!myTrades?symbol=A1A0&orderId=2 G!allOrders?symbol=A1A0&orderId=1&limit=3
    G!openOrders?symbol=A1A0 G!order?symbol=A1A0&orderId=1 D!openOrders?symbol=A1A0
    D!order?symbol=A1A0&origClientOrderId=native-1 Gaccount?timestamp=1&signature=00
    P!order?symbol=A1A0&side=BUY&type=LIMIT&timeInForce=IOC&quantity=0.002&price=0.1
    P!order/test?symbol=A1A0&side=SELL&type=LIMIT_MAKER&quantity=1&price=1&newClientOrderId=a
    P!order/test?symbol=A1A0&side=BUY&type=MARKET&quantity=1&newOrderRespType=ACK
    P!order/cancelReplace?symbol=A1A0&cancelOrderId=1&cancelReplaceMode=ALLOW_FAILURE&side=BUY&type=LIMIT_MAKER&quantity=1&price=1
    M{"id":1,"method":"SUBSCRIBE","params":["a1a0@depth@100ms","a1a0@trade"]}
    M{"id":2,"method":"UNSUBSCRIBE","params":["a1a0@aggTrade"]} M{"method":"LIST_SUBSCRIPTIONS"}
    U{"id":"a","method":"time"} U{"id":3,"method":"userDataStream.unsubscribe"}
    U{"method":"userDataStream.subscribe.signature","params":{"apiKey":"a","timestamp":1,"signature":"00"}}"#;
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(50);
const MAX_CONNECTION_MESSAGE_COUNT: usize = 256;

static HARNESS: LazyLock<Harness> = LazyLock::new(Harness::start);
static FORGED_RESPONSES: Mutex<VecDeque<Vec<u8>>> = Mutex::new(VecDeque::new());
static GENUINE_RESPONSES: Mutex<Vec<Vec<u8>>> = Mutex::new(Vec::new());
/// Whether the adapter has received a forged response since the market stream was connected.
static HAS_DELIVERED_FORGERY: AtomicBool = AtomicBool::new(false);

struct Harness {
    address: SocketAddr,
    credentials: Value,
    market_socket: Mutex<JsonSocket>,
    /// The messages that `market_socket` has carried.
    market_messages: Mutex<Vec<Vec<u8>>>,
    user_socket: Mutex<JsonSocket>,
    _resources: (Runtime, TempDir),
}

/// Forwards one connection of the adapter. A WebSocket and `/v1/status` pass unchanged.
fn serve_proxy_connection(mut stream: TcpStream, gateway: SocketAddr) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let mut reader = BufReader::new(stream.try_clone()?);
    loop {
        let mut head = String::new();
        while reader.read_line(&mut head)? > "\r\n".len() {}
        let Some(path) = head.split(' ').nth(1) else { return Ok(()) };
        if path == "/v1/stream" {
            let mut upstream = TcpStream::connect(gateway)?;
            upstream.write_all(head.as_bytes())?;
            let mut upstream_reader = upstream.try_clone()?;
            thread::spawn(move || io::copy(&mut upstream_reader, &mut stream));
            return io::copy(&mut reader, &mut upstream).map(drop);
        }
        let (mut status, mut body) = send_call(gateway, "GET", &path[1..], &[], &[]).unwrap();
        if path != "/v1/status" {
            GENUINE_RESPONSES.lock().unwrap().push(body.clone());
            let forged = FORGED_RESPONSES.lock().unwrap().pop_front();
            HAS_DELIVERED_FORGERY.fetch_or(forged.is_some(), SeqCst);
            (status, body) = forged.map_or((status, body), |forged| (200, forged));
        }
        let head = format!("HTTP/1.1 {status} OK\r\ncontent-length: {}\r\n\r\n", body.len());
        stream.write_all(&[head.into_bytes(), body].concat())?;
    }
}

fn start_proxy(gateway: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            thread::spawn(move || serve_proxy_connection(stream, gateway));
        }
    });
    address
}

impl Harness {
    fn start() -> Self {
        let (runtime, directory) = (Runtime::new().unwrap(), TempDir::new().unwrap());
        let nodes = runtime.block_on(mock::MockCluster::start());
        // No order stays open for the next input.
        nodes.set_fault(
            mock::MATCHERS,
            mock::Fault::RefusesRequests(RequestError::InvalidSignature),
        );
        let (genesis, signer) = nodes.read(|state| {
            (state.chain.genesis.header.clone(), state.chain.genesis.create_owner(AccountId(1)))
        });
        let proxy = start_proxy(start_gateway(Some(genesis.clone()), &directory));
        let options = AdapterOptions {
            listen_address: (Ipv4Addr::LOCALHOST, 0).into(),
            gateway_urls: vec![format!("http://{proxy}")],
            state_directory: directory.path().join("adapter"),
            max_slippage_bps: 100,
            cancel_timeout: None,
            max_closed_order_count: 1_000_000,
        };
        // The mock nodes serve no order book, so a `MARKET` order waits for this timeout.
        let operation_timeout = Duration::from_millis(100);
        let client_options = ClientOptions { operation_timeout, ..Default::default() };
        let start_adapter = async || {
            let connect = Client::connect_with_options((*genesis).clone(), client_options.clone());
            let client = connect.await.ok()?;
            let keys =
                AccountKeys { account: AccountId(1), signer: signer.clone(), owner_signer: None };
            Adapter::start(&options, client, keys).await.ok()
        };
        let adapter = (0..100).find_map(|_| runtime.block_on(start_adapter())).unwrap();
        let address = adapter.get_local_address();
        runtime.spawn(adapter.serve_clients());
        let credentials = fs::read(options.get_credentials_path()).unwrap();
        Self {
            address,
            credentials: serde_json::from_slice(&credentials).unwrap(),
            market_socket: JsonSocket::connect(address, "ws").unwrap().into(),
            market_messages: Mutex::default(),
            user_socket: JsonSocket::connect(address, "ws-api/v3").unwrap().into(),
            _resources: (runtime, directory),
        }
    }

    fn sign_path(&self, path: &str) -> String {
        let (route, query) = path.split_once('?').unwrap_or((path, ""));
        let query = format!("{query}&timestamp={}", get_wall_time().0 / 1_000);
        let secret = self.credentials["secret"].as_str().unwrap();
        let mac = Hmac::<sha2::Sha256>::new_from_slice(secret.as_bytes()).unwrap();
        let signature = hex::encode(mac.chain_update(&query).finalize().into_bytes());
        format!("{route}?{query}&signature={signature}")
    }

    /// Returns whether the status is 200.
    fn send_rest_call(&self, method: &str, call: &[u8]) -> bool {
        let path = match call {
            [b'!', path @ ..] => self.sign_path(&escape_uri(path)),
            path => escape_uri(path),
        };
        let headers = [("x-mbx-apikey", self.credentials["apiKey"].as_str().unwrap())];
        let response = send_call(self.address, method, &format!("api/v3/{path}"), &headers, &[]);
        response.is_some_and(|(status, body)| {
            let body: Value = serde_json::from_slice(&body).unwrap();
            assert!(status == 200 || body["code"].is_i64(), "{body}");
            status == 200
        })
    }

    /// The adapter closes its market streams when a background call gets a forged response, which
    /// can be that of an earlier input. Without forgeries, the same messages must then get replies.
    fn send_market_message(&self, text: &[u8]) {
        let mut socket = self.market_socket.lock().unwrap();
        let mut messages = self.market_messages.lock().unwrap();
        messages.push(text.to_vec());
        if let Err(error) = socket.exchange_message(text, is_reply) {
            assert!(HAS_DELIVERED_FORGERY.load(SeqCst), "closed without a forgery: {error}");
            *socket = self.connect_without_forgeries();
            for message in messages.iter() {
                socket.exchange_message(message, is_reply).unwrap();
            }
        }
        if messages.len() >= MAX_CONNECTION_MESSAGE_COUNT {
            *socket = self.connect_without_forgeries();
            messages.clear();
        }
    }

    fn connect_without_forgeries(&self) -> JsonSocket {
        FORGED_RESPONSES.lock().unwrap().clear();
        let start_time = Instant::now();
        loop {
            // The adapter may still be reading the last forgery.
            thread::sleep(Duration::from_millis(100));
            if !HAS_DELIVERED_FORGERY.swap(false, SeqCst)
                && self.send_rest_call("GET", b"!openOrders")
            {
                return JsonSocket::connect(self.address, "ws").unwrap();
            }
            assert!(start_time.elapsed() < RECONNECT_TIMEOUT, "the adapter does not synchronize");
        }
    }

    /// Requires a reply on the market stream after forged responses have closed it.
    fn check_reconnection(&self) {
        let start_time = Instant::now();
        while self.market_socket.lock().unwrap().exchange_message(b"{}", is_reply).is_ok() {
            assert!(start_time.elapsed() < RECONNECT_TIMEOUT, "the market stream stays open");
            *FORGED_RESPONSES.lock().unwrap() = [b"invalid".to_vec()].into();
            thread::sleep(Duration::from_millis(10));
        }
        self.send_market_message(b"{}");
    }
}

fn is_reply(message: &Value) -> bool {
    message.get("id").is_some()
}

fn run_input(input: &[u8]) {
    let mut items = split_items(input);
    let call = items.next().unwrap_or_default();
    *FORGED_RESPONSES.lock().unwrap() = items.map(<[u8]>::to_vec).collect();
    GENUINE_RESPONSES.lock().unwrap().clear();
    match call {
        [b'G', call @ ..] => _ = HARNESS.send_rest_call("GET", call),
        [b'P', call @ ..] => _ = HARNESS.send_rest_call("POST", call),
        [b'D', call @ ..] => _ = HARNESS.send_rest_call("DELETE", call),
        [b'M', text @ ..] => HARNESS.send_market_message(text),
        [b'U', text @ ..] => {
            HARNESS.user_socket.lock().unwrap().exchange_message(text, is_reply).unwrap();
        }
        _ => {}
    }
}

/// Each call, alone and with the gateway's genuine responses.
fn create_seeds() -> Vec<Vec<u8>> {
    LazyLock::force(&HARNESS);
    let record_call = |call: &str| {
        run_input(call.as_bytes());
        let responses = GENUINE_RESPONSES.lock().unwrap().clone();
        [call.into(), join_items([call.into()].into_iter().chain(responses))]
    };
    let seeds = CALLS.split_whitespace().flat_map(record_call).collect();
    HARNESS.check_reconnection();
    seeds
}

bexley_fuzz::define_target!(run_input, create_seeds);
