//! A gateway on a loopback port, over a fixed history, and blocking clients for it and the adapter.
//!
//! The clients keep their connections, because one per input would exhaust the ephemeral ports.

use std::{
    error::Error,
    net::{Ipv4Addr, SocketAddr, TcpStream},
    num::NonZeroU32,
    sync::{Arc, LazyLock},
    thread,
    time::Duration,
};

use bexley_client::{ClientError, FinalTransaction, NodeEndpoint, SubmitError};
use bexley_gateway::{Backend, Gateway};
use bexley_ledger::fixtures::TestConfig;
use bexley_node::{GatewaySettings, Staleness};
use bexley_types::{client_protocol::*, *};
use futures_util::{FutureExt, future::BoxFuture, stream::BoxStream};
use percent_encoding::{AsciiSet, CONTROLS, percent_encode};
use serde_json::Value;
use tempfile::TempDir;
use tungstenite::{Message, WebSocket};

use crate::gateway_cluster::MockCluster;

/// The bytes that a URI cannot hold. `#` would end it.
const ESCAPED_BYTES: &AsciiSet =
    &CONTROLS.add(b' ').add(b'"').add(b'#').add(b'<').add(b'>').add(b'`');

/// Refuses every submission, so that no input changes the history for the next one.
struct FixedBackend {
    cluster: MockCluster,
    genesis: Arc<GenesisHeader>,
}

impl Backend for FixedBackend {
    fn probe_node(&self, endpoint: NodeEndpoint) -> BoxFuture<'_, Option<NodeStatus>> {
        self.cluster.probe_node(endpoint)
    }

    fn get_genesis(&self) -> Arc<GenesisHeader> {
        self.genesis.clone()
    }

    fn get_status(&self) -> NodeStatus {
        self.cluster.get_status()
    }

    fn get_staleness(&self) -> Staleness {
        self.cluster.get_staleness()
    }

    fn get_max_log_time(&self) -> Timestamp {
        self.cluster.get_max_log_time()
    }

    fn query(&self, query: Query) -> BoxFuture<'_, Response> {
        self.cluster.query(query)
    }

    fn read_local_block(&self, height: BlockHeight) -> Option<SettlementBlock> {
        (height.0 > 0).then(|| self.cluster.read_local_block(height))?
    }

    fn stream_archived_blocks(&self, height: BlockHeight) -> BoxStream<'_, Arc<SettlementBlock>> {
        self.cluster.stream_archived_blocks(height)
    }

    fn submit_request(
        &self,
        _: SignedRequest,
        _: u64,
    ) -> BoxFuture<'_, Result<RequestAck, ClientError>> {
        async { Err(SubmitError::Timeout.into()) }.boxed()
    }

    fn submit_transaction(
        &self,
        _: Transaction,
    ) -> BoxFuture<'_, Result<FinalTransaction, ClientError>> {
        async { Err(SubmitError::Timeout.into()) }.boxed()
    }
}

pub fn create_order(client_order_id: u64, side: Side, price_ticks: u64) -> Action {
    Action::Place(NewOrder {
        client_order_id: ClientOrderId(client_order_id),
        market: MarketId(0),
        side,
        time_in_force: TimeInForce::Gtc,
        self_trade_mode: SelfTradeMode::default(),
        price_ticks,
        quantity_lots: 2,
    })
}

/// Accounts 1 and 2 trade in each of five blocks, and leave orders on both sides of market 0.
pub fn commit_trades(cluster: &MockCluster) {
    let mut cluster = cluster.lock();
    for index in 0..5 {
        for (account, side, resting_price) in [(1, Side::Sell, 200), (2, Side::Buy, 50)] {
            let orders = [(2 * index, 100 + index), (2 * index + 1, resting_price + index)];
            let actions = orders.map(|(id, price_ticks)| create_order(id, side, price_ticks));
            let request = cluster.create_request(account, actions.into());
            cluster.execute_request(request).unwrap();
        }
        cluster.commit_block(2 * SECOND_US, &[]);
    }
}

/// Starts a gateway that runs until the process ends. It reports `genesis` instead of its own.
pub fn start_gateway(genesis: Option<Arc<GenesisHeader>>, directory: &TempDir) -> SocketAddr {
    let cluster = MockCluster::new(TestConfig::default());
    let events = cluster.lock().events.subscribe();
    let own_genesis = cluster.get_genesis();
    let backend = Arc::new(FixedBackend { cluster, genesis: genesis.unwrap_or(own_genesis) });
    let mut settings = GatewaySettings::new((Ipv4Addr::LOCALHOST, 0).into());
    settings.max_weight_per_second = NonZeroU32::new(1_000_000_000).unwrap();
    let (data_directory, on_failure) =
        (directory.path().join("gateway"), |error| panic!("{error}"));
    let gateway = Gateway::start(backend.clone(), events, &settings, &data_directory, on_failure);
    let gateway = Box::leak(Box::new(gateway.unwrap()));
    commit_trades(&backend.cluster);
    while gateway.get_index().get_height() < backend.get_status().settlement.height {
        thread::sleep(Duration::from_millis(1));
    }
    gateway.get_address()
}

pub fn escape_uri(bytes: &[u8]) -> String {
    percent_encode(bytes, ESCAPED_BYTES).to_string()
}

/// Returns the status and the body, or `None` if `path`, which follows a `/`, is no valid URI.
pub fn send_call(
    address: SocketAddr,
    method: &str,
    path: &str,
    headers: &[(&str, &str)],
    body: &[u8],
) -> Option<(u16, Vec<u8>)> {
    static AGENT: LazyLock<ureq::Agent> = LazyLock::new(|| {
        let config = ureq::Agent::config_builder().http_status_as_error(false);
        config.proxy(None).max_redirects(0).allow_non_standard_methods(true).build().new_agent()
    });
    let builder = ureq::http::Request::builder().method(method);
    let builder =
        headers.iter().fold(builder, |builder, (key, value)| builder.header(*key, *value));
    let request = builder.uri(format!("http://{address}/{path}")).body(body).ok()?;
    // The server closes a connection whose request body it did not read.
    let mut response = AGENT.run(request.clone()).or_else(|_| AGENT.run(request)).unwrap();
    Some((response.status().as_u16(), response.body_mut().read_to_vec().unwrap()))
}

pub struct JsonSocket(WebSocket<TcpStream>);

impl JsonSocket {
    pub fn connect(address: SocketAddr, path: &str) -> Result<Self, Box<dyn Error>> {
        let stream = TcpStream::connect(address)?;
        stream.set_nodelay(true)?;
        Ok(Self(tungstenite::client(format!("ws://{address}/{path}"), stream)?.0))
    }

    /// Returns the first later message that `is_reply` accepts. It fails if the connection ends.
    pub fn exchange_message(
        &mut self,
        text: &[u8],
        is_reply: fn(&Value) -> bool,
    ) -> tungstenite::Result<Value> {
        self.0.send(Message::text(&*String::from_utf8_lossy(text)))?;
        loop {
            if let Message::Text(text) = self.0.read()?
                && let Some(reply) = Some(serde_json::from_str(&text).unwrap()).filter(is_reply)
            {
                return Ok(reply);
            }
        }
    }
}
