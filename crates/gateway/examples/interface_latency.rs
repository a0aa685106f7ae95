//! Times the ack of the same request through the SDK, REST and the WebSocket, in turn, and two reads.
//!
//! `scripts/interface-benchmark` runs it.

use std::{
    net::{SocketAddr, TcpStream},
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use bexley_client::{Client, NodeConnection, Trader};
use bexley_crypto::{CryptoProvider, NativeCrypto, derive_test_seed};
use bexley_node::read_genesis;
use bexley_types::{client_protocol::Query, *};
use clap::Parser;
use serde_json::{Value, json};
use tokio::runtime::Runtime;
use tokio_tungstenite::tungstenite::{self, Message, WebSocket};

const ACCOUNT: AccountId = AccountId(0);
/// Longer than an order log block, so that a request does not arrive at a fixed phase of one.
const MAX_PAUSE_US: u64 = 10_000;
const READ_COUNT: usize = 300;

#[derive(Parser)]
struct Options {
    gateway_address: SocketAddr,
    genesis_file: PathBuf,
    #[arg(long)]
    account_seed: u64,
    /// Requests for each interface and size
    #[arg(long)]
    rounds: usize,
}

struct Interfaces {
    runtime: Runtime,
    client: Client,
    agent: ureq::Agent,
    requests_url: String,
    socket: WebSocket<TcpStream>,
}

/// Returns the number of actions that succeeded.
type Submit = fn(&mut Interfaces, SignedRequest) -> Result<usize>;

impl Interfaces {
    fn submit_by_sdk(&mut self, signed: SignedRequest) -> Result<usize> {
        let ack = self.runtime.block_on(self.client.submit_request(signed))?;
        Ok(ack.results.iter().flatten().count())
    }

    fn submit_by_rest(&mut self, signed: SignedRequest) -> Result<usize> {
        let body = json!({ "borsh": hex::encode(encode_value(&signed)) }).to_string();
        let request = self.agent.post(&self.requests_url).content_type("application/json");
        Ok(count_orders(&request.send(body)?.body_mut().read_to_string()?.parse()?))
    }

    fn submit_by_websocket(&mut self, signed: SignedRequest) -> Result<usize> {
        let message =
            json!({ "op": "submit", "id": 0, "borsh": hex::encode(encode_value(&signed)) });
        self.socket.send(Message::text(message.to_string()))?;
        loop {
            if let Message::Text(text) = self.socket.read()? {
                return Ok(count_orders(&text.parse::<Value>()?["data"]));
            }
        }
    }
}

fn count_orders(ack: &Value) -> usize {
    ack["results"].as_array().into_iter().flatten().filter(|it| it["type"] == "order").count()
}

/// It crosses nothing, and so leaves the book unchanged.
fn create_order() -> Action {
    Action::Place(NewOrder {
        client_order_id: ClientOrderId(rand::random()),
        market: MarketId(0),
        side: Side::Buy,
        time_in_force: TimeInForce::Ioc,
        self_trade_mode: SelfTradeMode::default(),
        price_ticks: 1,
        quantity_lots: 1,
    })
}

fn connect_interfaces(options: &Options) -> Result<Interfaces> {
    let (runtime, address) = (Runtime::new()?, options.gateway_address);
    let client = runtime.block_on(Client::connect(read_genesis(&options.genesis_file)?))?;
    let stream = TcpStream::connect(address)?;
    stream.set_nodelay(true)?;
    Ok(Interfaces {
        runtime,
        client,
        agent: ureq::Agent::config_builder().proxy(None).build().new_agent(),
        requests_url: format!("http://{address}/v1/requests"),
        socket: tungstenite::client(format!("ws://{address}/v1/stream"), stream)?.0,
    })
}

/// A read of an order waits for the matcher's executor, and one of its status does not.
fn print_read_times(Interfaces { runtime, client, .. }: &Interfaces) -> Result<()> {
    let _guard = runtime.enter();
    let endpoint = (&client.get_matcher_set().members[0]).into();
    let node = NodeConnection::open(endpoint, *client.get_chain_id());
    let (client_order_id, min_log_height) = (ClientOrderId(0), BlockHeight(0));
    let order_query = Query::GetOrder { account: ACCOUNT, client_order_id, min_log_height };
    for (name, query) in [("Status read", Query::GetStatus), ("Order read", order_query)] {
        let mut times_ms = Vec::new();
        for _ in 0..READ_COUNT {
            thread::sleep(Duration::from_micros(rand::random_range(0..MAX_PAUSE_US)));
            let started_at = Instant::now();
            runtime.block_on(node.query(query.clone()))?;
            times_ms.push(started_at.elapsed().as_secs_f64() * 1e3);
        }
        print_percentiles(name, times_ms);
    }
    Ok(())
}

fn print_percentiles(label: &str, mut times_ms: Vec<f64>) {
    times_ms.sort_by(f64::total_cmp);
    let [p50, p99] = [50, 99].map(|percent| times_ms[times_ms.len() * percent / 100]);
    println!("{label:>28}: p50 {p50:6.2} ms, p99 {p99:6.2} ms");
}

fn main() -> Result<()> {
    let options = Options::parse();
    let mut interfaces = connect_interfaces(&options)?;
    let signer =
        NativeCrypto.create_ed25519_signer(&derive_test_seed(options.account_seed, ACCOUNT));
    let trader = Trader::new(interfaces.client.clone(), ACCOUNT, signer);
    let submitters: [(&str, Submit); 3] = [
        ("Rust SDK", Interfaces::submit_by_sdk),
        ("REST", Interfaces::submit_by_rest),
        ("WebSocket", Interfaces::submit_by_websocket),
    ];
    for order_count in [1, MAX_ACTIONS_PER_REQUEST] {
        let mut times_ms = submitters.map(|_| Vec::new());
        for _ in 0..options.rounds {
            for ((name, submit), times_ms) in submitters.iter().zip(&mut times_ms) {
                thread::sleep(Duration::from_micros(rand::random_range(0..MAX_PAUSE_US)));
                let started_at = Instant::now();
                let signed =
                    trader.sign_actions((0..order_count).map(|_| create_order()).collect());
                ensure!(submit(&mut interfaces, signed)? == order_count, "{name}: an order failed");
                times_ms.push(started_at.elapsed().as_secs_f64() * 1e3);
            }
        }
        for ((name, _), times_ms) in submitters.into_iter().zip(times_ms) {
            print_percentiles(&format!("{name:<17} {order_count:>3} orders"), times_ms);
        }
    }
    print_read_times(&interfaces)
}
