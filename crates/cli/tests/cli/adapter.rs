//! The adapter while one node gives false answers.

use std::{
    io::{BufRead, BufReader, Write, read_to_string},
    process::Stdio,
};

use bexley_client::get_wall_time;
use bexley_terminal::files::read_json;
use bexley_types::client_protocol::Response;
use hmac::{Hmac, KeyInit, Mac};
use serde_json::Value;
use sha2::Sha256;

use crate::{
    forging_proxy::ProxiedCluster,
    support::{TestCluster, wait_until},
};

/// Kills its process when it is dropped.
pub struct ChildGuard(pub std::process::Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

/// Starts the adapter of account 0 with its owner key, and also returns its address.
fn start_adapter(test: &TestCluster) -> (ChildGuard, String) {
    let mut command = test.create_command(&format!(
        "adapter --directory net --json --account 0 --state-directory adapter --listen 127.0.0.1:0 --gateway {}",
        test.get_node_status("gateway-0")["url"].as_str().unwrap()
    ));
    let mut process = ChildGuard(command.stdout(Stdio::piped()).spawn().unwrap());
    let line = BufReader::new(process.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
    let report: Value = serde_json::from_str(&line).unwrap();
    let address = report["url"].as_str().unwrap().trim_start_matches("http://");
    (process, address.to_owned())
}

/// Calls `/api/v3/order` with the credentials in the state directory `adapter`.
pub fn call_signed(test: &TestCluster, url: &str, method: &str, parameters: &str) -> Value {
    let credentials: Value = read_json(&test.get_path("adapter/credentials.json")).unwrap();
    let [api_key, secret] = ["apiKey", "secret"].map(|key| credentials[key].as_str().unwrap());
    let query = format!("{parameters}&recvWindow=60000&timestamp={}", get_wall_time().0 / 1000);
    let mac = Hmac::<Sha256>::new_from_slice(secret.as_bytes()).unwrap().chain_update(&query);
    let signature = hex::encode(mac.finalize().into_bytes());
    let request = ureq::http::Request::builder().method(method).header("X-MBX-APIKEY", api_key);
    let request = request.uri(format!("{url}/api/v3/order?{query}&signature={signature}"));
    let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build();
    let response = config.new_agent().run(request.body(()).unwrap()).unwrap();
    serde_json::from_reader(response.into_body().into_reader()).unwrap()
}

fn read_symbols(address: &str) -> Value {
    let mut stream = std::net::TcpStream::connect(address).unwrap();
    stream.write_all(b"GET /api/v3/exchangeInfo HTTP/1.0\r\n\r\n").unwrap();
    let response = read_to_string(stream).unwrap();
    let body: Value = serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
    body["symbols"].clone()
}

#[test]
fn adapter_ignores_one_false_ledger_and_account() {
    let cluster = ProxiedCluster::start("--gateways 1");
    let expected = read_symbols(&start_adapter(&cluster.test).1);
    assert_eq!(expected.as_array().unwrap().len(), 2);
    let read_deadline =
        || cluster.test.call("account show --account 0")["account"]["lock_deadline"].take();
    cluster.test.call("account set-lock-deadline --account 0 --duration-s 900");
    let first_deadline = read_deadline();
    let (_adapter, address) = start_adapter(cluster.set_forgery(|response| match response {
        Response::Ledger(view) => view.markets[0].base_atoms_per_lot *= 10,
        Response::Account { account: Some(view), .. } => view.balances.clear(),
        _ => {}
    }));
    wait_until("the adapter renews the lock", || read_deadline() != first_deadline);
    for node in &cluster.test.cluster.manifest.nodes {
        cluster.set_faulty_node(node.node_key);
        assert_eq!(read_symbols(&address), expected);
    }
}

#[test]
fn adapter_sizes_a_market_order_despite_one_false_book() {
    let cluster = ProxiedCluster::start("--gateways 1");
    cluster.test.place_order(1, "buy", 1_000);
    let (_adapter, address) = start_adapter(&cluster.test);
    cluster.set_forgery(|response| {
        if let Response::OrderBook { book: Some(book), .. } = response {
            book.bids.iter_mut().for_each(|level| level.price_ticks /= 2);
        }
    });
    let (url, nodes) = (format!("http://{address}"), &cluster.test.cluster.manifest.nodes);
    for node in nodes.iter().filter(|node| node.name.starts_with("matcher")) {
        cluster.set_faulty_node(node.node_key);
        let parameters = "symbol=COIN0USD&side=SELL&type=MARKET&quoteOrderQty=0.001";
        let mut order = Value::Null;
        wait_until("the adapter takes the order", || {
            order = call_signed(&cluster.test, &url, "POST", parameters);
            assert!(order["code"].as_i64().is_none_or(|code| code >= -1021), "{order}");
            order["code"].is_null()
        });
        assert_eq!(order["origQty"], "0.010", "{order}");
    }
}
