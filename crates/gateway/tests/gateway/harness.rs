//! A running gateway, with blocking HTTP and WebSocket clients.

use std::{
    net::{Ipv4Addr, SocketAddr, TcpStream},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use bexley_gateway::{Gateway, index::Index};
use bexley_ledger::fixtures::TestConfig;
use bexley_node::GatewaySettings;
use bexley_types::*;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio_tungstenite::tungstenite::{self, Message, WebSocket};

use crate::{
    cluster::MockCluster,
    schema::{check_component, check_response},
};

pub const SELLER: u32 = 1;
pub const BUYER: u32 = 2;
/// Only ends a test that would otherwise hang.
const TIMEOUT: Duration = Duration::from_secs(120);
const MEMORY_DIRECTORY: &str = "/dev/shm";
const MIN_FREE_BYTES: u64 = 2 << 30;

pub struct TestGateway {
    gateway: Option<Gateway>,
    pub cluster: Arc<MockCluster>,
    settings: GatewaySettings,
    directory: TempDir,
    next_order_id: AtomicU64,
}

/// A new index takes over 100 syncs, which last minutes on a disk that other programs saturate.
pub fn create_directory() -> TempDir {
    let has_space = rustix::fs::statvfs(MEMORY_DIRECTORY)
        .is_ok_and(|status| status.f_bavail * status.f_frsize >= MIN_FREE_BYTES);
    let directory = has_space.then(|| TempDir::new_in(MEMORY_DIRECTORY).ok()).flatten();
    directory.unwrap_or_else(|| TempDir::new().unwrap())
}

pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let start_time = Instant::now();
    while !condition() {
        assert!(start_time.elapsed() < TIMEOUT, "timeout waiting until {description}");
        thread::sleep(Duration::from_millis(5));
    }
}

/// Returns the field `name` of each of `values`, which must be a string.
pub fn list_fields(values: &Value, name: &str) -> Vec<String> {
    let get_field = |value: &Value| value[name].as_str().unwrap().to_owned();
    values.as_array().unwrap().iter().map(get_field).collect()
}

pub fn list_fill_ids(sequences: impl IntoIterator<Item = u64>) -> Vec<String> {
    sequences.into_iter().map(|sequence| format!("0-0-{sequence}")).collect()
}

impl TestGateway {
    pub fn start() -> Self {
        Self::start_with(|_, _| {})
    }

    pub fn start_with(configure: impl FnOnce(&mut TestConfig, &mut GatewaySettings)) -> Self {
        let mut config = TestConfig::default();
        let mut settings = GatewaySettings::new((Ipv4Addr::LOCALHOST, 0).into());
        configure(&mut config, &mut settings);
        let (cluster, directory) = (Arc::new(MockCluster::new(config)), create_directory());
        let mut test =
            Self { gateway: None, cluster, settings, directory, next_order_id: 1.into() };
        test.restart_gateway(false);
        test
    }

    pub fn restart_gateway(&mut self, deletes_index: bool) {
        self.replace_gateway(deletes_index);
        self.settle_fills();
    }

    /// Returns the data directory.
    pub fn stop_gateway(&mut self) -> &Path {
        self.gateway = None;
        self.directory.path()
    }

    /// Does not wait for the index.
    pub fn replace_gateway(&mut self, deletes_index: bool) {
        self.gateway = None;
        if deletes_index {
            self.directory = create_directory();
        }
        let events = self.cluster.lock().events.subscribe();
        let (backend, directory) = (self.cluster.clone(), self.directory.path());
        let gateway =
            Gateway::start(backend, events, &self.settings, directory, |error| panic!("{error}"));
        self.gateway = Some(gateway.unwrap());
    }

    pub fn get_index(&self) -> &Index {
        self.gateway.as_ref().unwrap().get_index()
    }

    pub fn get_address(&self) -> SocketAddr {
        self.gateway.as_ref().unwrap().get_address()
    }

    /// Posts `body` if there is one. It does not check the response's schema.
    pub fn send_call(&self, path: &str, body: Option<&str>) -> (u16, Value) {
        let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        let agent = config.timeout_global(Some(TIMEOUT)).build().new_agent();
        let url = format!("http://{}{path}", self.get_address());
        let response = match body {
            Some(body) => agent.post(url).content_type("application/json").send(body),
            None => agent.get(url).call(),
        };
        let (head, body) = response.unwrap().into_parts();
        (head.status.as_u16(), serde_json::from_reader(body.into_reader()).unwrap())
    }

    #[track_caller]
    pub fn call(&self, path: &str, body: Option<&str>, expected_status: u16) -> Value {
        let (status, response) = self.send_call(path, body);
        assert_eq!(status, expected_status, "{path}: {response}");
        check_response(if body.is_some() { "post" } else { "get" }, path, status, &response)
            .unwrap();
        response
    }

    #[track_caller]
    pub fn get_json(&self, path: &str) -> Value {
        self.call(path, None, 200)
    }

    #[track_caller]
    pub fn relay_value(
        &self,
        path: &str,
        value: &impl borsh::BorshSerialize,
        status: u16,
    ) -> Value {
        let body = json!({ "borsh": hex::encode(encode_value(value)) });
        self.call(path, Some(&body.to_string()), status)
    }

    /// Client order IDs count from 1 across all accounts.
    pub fn create_order(&self, side: Side, price_ticks: u64, quantity_lots: u64) -> NewOrder {
        NewOrder {
            client_order_id: ClientOrderId(self.next_order_id.fetch_add(1, Relaxed)),
            market: MarketId(0),
            side,
            time_in_force: TimeInForce::Gtc,
            self_trade_mode: SelfTradeMode::default(),
            price_ticks,
            quantity_lots,
        }
    }

    /// Executes `actions` in one log block. All must succeed.
    pub fn execute_actions(&self, account: u32, actions: impl IntoIterator<Item = Action>) {
        let mut cluster = self.cluster.lock();
        let request = cluster.create_request(account, actions.into_iter().collect());
        for result in cluster.execute_request(request).unwrap().results {
            result.unwrap();
        }
    }

    pub fn place_order(&self, account: u32, side: Side, price_ticks: u64, quantity_lots: u64) {
        self.execute_actions(
            account,
            [Action::Place(self.create_order(side, price_ticks, quantity_lots))],
        );
    }

    /// Makes `fill_count` fills of one lot at 100 ticks, in one batch.
    pub fn make_trades(&self, fill_count: u64) {
        let asks = (0..fill_count).map(|_| Action::Place(self.create_order(Side::Sell, 100, 1)));
        self.execute_actions(SELLER, asks);
        self.place_order(BUYER, Side::Buy, 100, fill_count);
    }

    /// Commits a block, and waits until the gateway has indexed it.
    pub fn settle_fills(&self) {
        self.settle_fills_after(0);
    }

    /// Commits a block `elapsed_us` later, and another one that renews the ledger lease.
    pub fn skip_time(&self, elapsed_us: u64) {
        self.settle_fills_after(elapsed_us);
        self.settle_fills();
    }

    pub fn settle_fills_after(&self, elapsed_us: u64) {
        let height = self.cluster.lock().commit_block(elapsed_us, &[]).get_header().height;
        wait_until("the block is indexed", || {
            let status = self.send_call("/v1/status", None).1;
            status["indexed_height"] == height.to_string().as_str() && status["is_ready"] == true
        });
    }

    pub fn open_connection(&self) -> TcpStream {
        open_connection(self.get_address())
    }

    pub fn try_connect(&self) -> Option<TestSocket> {
        connect_socket(self.get_address())
    }

    pub fn wait_for_socket(&self) -> TestSocket {
        let mut socket = None;
        wait_until("the upgrade is admitted", || {
            socket = self.try_connect();
            socket.is_some()
        });
        socket.unwrap()
    }

    /// Returns after the confirmation.
    pub fn subscribe(&self, topic: &str, after: Option<&str>) -> TestSocket {
        let mut socket = self.try_connect().unwrap();
        socket.send_message(&json!({ "op": "subscribe", "topic": topic, "after": after }));
        socket.read_typed("subscribed");
        socket
    }
}

fn open_connection(address: SocketAddr) -> TcpStream {
    let stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.set_write_timeout(Some(TIMEOUT)).unwrap();
    stream
}

pub fn connect_socket(address: SocketAddr) -> Option<TestSocket> {
    let result = tungstenite::client(format!("ws://{address}/v1/stream"), open_connection(address));
    result.ok().map(|(socket, _)| TestSocket(socket))
}

pub struct TestSocket(pub WebSocket<TcpStream>);

impl TestSocket {
    pub fn send_message(&mut self, message: &Value) {
        self.0.send(Message::text(message.to_string())).unwrap();
    }

    /// Does not check the schema, which would dominate a long stream.
    pub fn read_unchecked(&mut self) -> Value {
        // The gateway's pings restart the socket's own timeout.
        let start_time = Instant::now();
        loop {
            assert!(start_time.elapsed() < TIMEOUT, "timeout waiting for a text message");
            if let Message::Text(text) = self.0.read().unwrap() {
                return serde_json::from_str(&text).unwrap();
            }
        }
    }

    #[track_caller]
    pub fn read_checked(&mut self) -> Value {
        let message = self.read_unchecked();
        check_component("ServerMessage", &message).unwrap();
        message
    }

    #[track_caller]
    pub fn read_typed(&mut self, expected_type: &str) -> Value {
        let message = self.read_checked();
        assert_eq!(message["type"], expected_type, "{message}");
        message
    }

    /// Returns `ID STATUS` for each of the next `message_count` messages.
    pub fn read_fills(&mut self, message_count: usize) -> Vec<String> {
        let describe_fill =
            |fill: &Value| format!("{} {}", fill["id"], fill["status"]).replace('"', "");
        (0..message_count).map(|_| describe_fill(&self.read_typed("fill")["data"])).collect()
    }
}
