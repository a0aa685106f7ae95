//! A live gateway's REST calls and WebSocket messages.
#![no_main]

use std::{
    net::SocketAddr,
    sync::{LazyLock, Mutex},
};

use bexley_fuzz::{gateway::*, gateway_cluster::MockCluster};
use bexley_types::{AccountId, Amount, AssetId, Side, encode_value};
use serde_json::{Value, json};
use tempfile::TempDir;

static DIRECTORY: LazyLock<TempDir> = LazyLock::new(|| TempDir::new().unwrap());
static ADDRESS: LazyLock<SocketAddr> = LazyLock::new(|| start_gateway(None, &DIRECTORY));
static SOCKET: LazyLock<Mutex<JsonSocket>> =
    LazyLock::new(|| JsonSocket::connect(*ADDRESS, "v1/stream").unwrap().into());

const PATHS: &str = "status genesis validators epochs assets markets tickers demo-key blocks/2
    blocks?after=1&limit=2 blocks?before=4 markets/0/units?price=0.1&quantity=0.002
    markets/0/book?depth=2&min_log_height=1 markets/0/ticker markets/0/trades?after=start&limit=2
    markets/0/trades?before=0-0-3 markets/0/candles?interval_s=60&limit=5
    markets/0/candles?interval_s=1&start_time_us=1&end_time_us=9000000000000000
    accounts/1?min_height=1&min_log_height=1 accounts/1/orders accounts/1/orders/1 accounts/1/proof
    accounts/1/fills?after=0-0-1 accounts/2/markets/0/fills?before=0-0-4 fills/0-0-1
    fills/0-0-2/proof receipts/0/1 rules members time/proof headers/2/proof validators/handovers/0
    markets/0/price-bands markets/0/runs accounts/1/sessions accounts/1/settings
    accounts/1/order-history?limit=2 accounts/1/order-history?client_order_id=1
    accounts/1/order-history?updated_after=0 accounts/1/order-history?after=start
    accounts/1/order-history?before=3-0 accounts/1/statement?from_us=0&limit=2
    accounts/1/requests/1?book_generation=0&expires_at_us=1800000010000000
    accounts/1/payments/00000000000000000000000000000001
    assets/0/payments/00000000000000000000000000000001
    withdrawals?asset=0&after=0 withdrawals/1 withdrawals/1/proof";

fn send_rest_call(method: &str, path: &str, body: &[u8]) {
    let (path, headers) = (format!("v1/{path}"), [("content-type", "application/json")]);
    if let Some((status, body)) = send_call(*ADDRESS, method, &path, &headers, body) {
        let response: Value = serde_json::from_slice(&body).unwrap();
        assert!(status != 500 && (status == 200 || response["code"].is_string()), "{response}");
    }
}

fn send_stream_message(text: &[u8]) {
    let is_reply = |message: &Value| {
        matches!(message["type"].as_str().unwrap(), "subscribed" | "unsubscribed" | "error")
    };
    let mut socket = SOCKET.lock().unwrap();
    let reply = socket.exchange_message(text, is_reply).unwrap();
    if reply["type"] == "subscribed" {
        let message = json!({ "op": "unsubscribe", "topic": reply["topic"] }).to_string();
        socket
            .exchange_message(message.as_bytes(), |reply| reply["type"] == "unsubscribed")
            .unwrap();
    }
}

/// The first byte selects a path, a message, a JSON body, or the Borsh value of a body.
fn run_input(input: &[u8]) {
    let wrap_value = |value| json!({ "borsh": hex::encode(value) }).to_string().into_bytes();
    match input {
        [b'G', path @ ..] => send_rest_call("GET", &escape_uri(path), &[]),
        // A longer message closes the connection.
        [b'W', text @ ..] if text.len() <= 300 => send_stream_message(text),
        [b'J', body @ ..] => send_rest_call("POST", "requests", body),
        [b'R', value @ ..] => send_rest_call("POST", "requests", &wrap_value(value)),
        [b'T', value @ ..] => send_rest_call("POST", "transactions", &wrap_value(value)),
        _ => {}
    }
}

fn create_seeds() -> Vec<Vec<u8>> {
    LazyLock::force(&SOCKET);
    let cluster = MockCluster::new(Default::default());
    let state = cluster.lock();
    let request = state.create_request(1, vec![create_order(1, Side::Buy, 1)]);
    let deposit = state.chain.create_deposit(AccountId(1), AssetId(0), Amount(1));
    let mut texts: Vec<_> = PATHS.split_whitespace().map(|path| format!("G{path}")).collect();
    texts.push(format!("Gowners/{}", request.request.public_key));
    texts.push(format!("J{}", json!({ "borsh": hex::encode(encode_value(&request)) })));
    let cursors = [("book:0", "2"), ("orders:1", "2"), ("blocks", "2"), ("trades:0", "0-0-1")];
    for (topic, cursor) in cursors.into_iter().chain([("fills:1", "start")]) {
        for after in [Some(cursor), None] {
            texts
                .push(format!("W{}", json!({ "op": "subscribe", "topic": topic, "after": after })));
        }
    }
    let values = [encode_value(&(b'R', request)), encode_value(&(b'T', deposit))];
    texts.into_iter().map(String::into_bytes).chain(values).collect()
}

bexley_fuzz::define_target!(run_input, create_seeds);
