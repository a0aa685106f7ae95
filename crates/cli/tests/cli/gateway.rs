//! A gateway process on a real cluster.

use std::{fs, io::Read, net::TcpStream, process::Command, time::Duration};

use bexley_client::{get_wall_time, sign_owner_command, sign_request};
use bexley_crypto::{CryptoProvider, NativeCrypto, derive_test_seed};
use bexley_types::*;
use serde_json::{Value, json};

use crate::{
    adapter::ChildGuard,
    support::{EXECUTABLE, TIMEOUT, TestCluster, Workspace, wait_until},
};

const BUYER: AccountId = AccountId(1);

/// Posts `borsh` if there is one. It returns the body whatever the status.
pub fn call_gateway(test: &TestCluster, path: &str, borsh: Option<Vec<u8>>) -> Value {
    let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
    let agent = config.timeout_global(Some(Duration::from_secs(90))).build().new_agent();
    let url = test.cluster.find_node("gateway-0").unwrap().url.as_ref().unwrap();
    let url = format!("{url}/v1/{path}");
    let response = match borsh {
        Some(bytes) => (agent.post(url).content_type("application/json"))
            .send(json!({ "borsh": hex::encode(bytes) }).to_string()),
        None => agent.get(url).call(),
    };
    serde_json::from_reader(response.unwrap().into_body().into_reader()).unwrap()
}

pub fn wait_for_json(test: &TestCluster, path: &str, condition: impl Fn(&Value) -> bool) -> Value {
    let mut body = Value::Null;
    wait_until(path, || {
        body = call_gateway(test, path, None);
        body["code"].is_null() && condition(&body)
    });
    body
}

/// Returns what `proof verify` prints for the gateway's proof at `path`.
fn verify_proof(test: &TestCluster, kind: &str, path: &str) -> Value {
    let proof = json!({ kind: wait_for_json(test, path, |_| true)["json"] });
    fs::write(test.get_path("proof.json"), proof.to_string()).unwrap();
    test.call("proof verify proof.json")
}

#[test]
fn relays_signed_bytes_and_serves_proofs() {
    let test = TestCluster::start("--gateways 1");
    let status = call_gateway(&test, "status", None);
    let chain_id: ChainId = status["chain_id"].as_str().unwrap().parse().unwrap();
    assert_eq!(chain_id, test.cluster.genesis.compute_chain_id());
    assert!(
        test.get_node_status("gateway-0")["url"].as_str().unwrap().starts_with("http://127.0.0.1:")
    );
    assert_eq!(call_gateway(&test, "demo-key", None), Value::Null);
    let seed = derive_test_seed(test.cluster.manifest.account_seed, BUYER);
    let signer = NativeCrypto.create_ed25519_signer(&seed);

    let operation =
        OwnerOperation::Transfer { recipient: AccountId(0), asset: AssetId(0), amount: Amount(1) };
    let transfer = sign_owner_command(&*signer, &chain_id, OwnerCommand::new(BUYER, 0, operation));
    let result = call_gateway(&test, "transactions", Some(encode_value(&transfer)));
    let path = format!("accounts/1?min_height={}", result["height"].as_str().unwrap());
    assert_eq!(wait_for_json(&test, &path, |_| true)["balances"][0]["available"], "999999999");

    test.place_order(0, "sell", 5);
    let order = NewOrder {
        client_order_id: ClientOrderId(7),
        market: MarketId(0),
        side: Side::Buy,
        time_in_force: TimeInForce::Ioc,
        self_trade_mode: SelfTradeMode::default(),
        price_ticks: 100,
        quantity_lots: 2,
    };
    let request = Request {
        book_generation: BookGeneration(0),
        account: BUYER,
        public_key: signer.get_public_key(),
        request_id: 1,
        expires_at: get_wall_time().add_us(50 * SECOND_US),
        actions: vec![Action::Place(order)],
    };
    let unsigned = SignedRequest { request: request.clone(), signature: Ed25519Signature::ZERO };
    assert_eq!(
        call_gateway(&test, "requests", Some(encode_value(&unsigned)))["reason"],
        "invalid_signature"
    );
    let ack = call_gateway(
        &test,
        "requests",
        Some(encode_value(&sign_request(&*signer, &chain_id, request))),
    );
    assert_eq!(ack["results"][0]["filled_lots"], "2");
    let path = format!("markets/0/book?min_log_height={}", ack["log_height"].as_str().unwrap());
    assert_eq!(wait_for_json(&test, &path, |_| true)["asks"], json!([["100", "3"]]));
    assert_eq!(verify_proof(&test, "fill", "fills/0-0-1/proof")["outcome"], "settled");
    assert_eq!(verify_proof(&test, "balance", "accounts/1/proof")["account"]["account"], 1);
}

#[test]
fn rebuilds_its_history_on_an_empty_disk_and_follows_both_kinds_of_rotation() {
    let test =
        TestCluster::start("--gateways 1 --standby-matchers 4 --checkpoint-interval-ms 1000");
    test.place_order(0, "sell", 5);
    test.buy_and_prove();
    let first_fill = wait_for_json(&test, "fills/0-0-1", |fill| fill["status"] == "settled");
    test.call("cluster stop --kill --node gateway-0");
    fs::remove_dir_all(test.get_node_status("gateway-0")["data_directory"].as_str().unwrap())
        .unwrap();
    test.call("admin rotate-matchers");
    test.buy_and_prove();
    test.call("cluster start --node gateway-0");
    let page = wait_for_json(&test, "accounts/1/fills", |page| page["fills"][1].is_object());
    assert_eq!((&page["fills"][0], &page["fills"][1]["epoch"]), (&first_fill, &json!("1")));
    assert_eq!(verify_proof(&test, "fill", "fills/0-0-1/proof")["epoch"], 0);
    wait_for_json(&test, "markets/0/book", |book| book["asks"] == json!([["100", "3"]]));

    test.call("admin rotate-matchers --force --drain-period-ms 500");
    test.place_order(0, "sell", 9);
    test.buy_and_prove();
    wait_for_json(&test, "fills/1-0-1", |fill| fill["status"] == "settled");
    wait_for_json(&test, "markets/0/book", |book| book["asks"] == json!([["100", "8"]]));
}

fn get_health_code(test: &TestCluster, node: &str) -> u16 {
    let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
    let address = test.cluster.find_node(node).unwrap().metrics_address.clone();
    let url = format!("http://{}/health", json!(address).as_str().unwrap());
    config.build().new_agent().get(url).call().unwrap().status().as_u16()
}

#[test]
fn candles_survive_a_halt_and_a_cut_off_node_serves_nothing_as_current() {
    let test = TestCluster::start("--gateways 1");
    let candles_path = "markets/0/candles?interval_s=1&limit=1000";
    test.place_order(0, "sell", 5);
    for node in ["validator-2", "validator-3"] {
        test.call(&format!("cluster stop --kill --node {node}"));
    }
    test.place_order(1, "buy", 2);
    let status = wait_for_json(&test, "status", |status| status["is_settlement_stale"] == true);
    assert_eq!(get_health_code(&test, "validator-0"), 503);
    assert_eq!(test.get_node_status("validator-0")["state"], "syncing");
    wait_for_json(&test, "markets/0/book", |book| book["asks"] == json!([["100", "3"]]));
    wait_for_json(&test, "accounts/1", |_| true);
    for node in ["validator-2", "validator-3"] {
        test.call(&format!("cluster start --node {node}"));
    }
    let candles = wait_for_json(&test, candles_path, |candles| candles[0]["is_closed"] == true);
    let parse_time = |time: &Value| time.as_str().unwrap().parse::<u64>().unwrap();
    let end_time_us = parse_time(&candles[0]["start_time_us"]) + SECOND_US;
    assert!(end_time_us > parse_time(&status["candles_closed_before_us"]));
    wait_until("the gateway is healthy", || get_health_code(&test, "gateway-0") == 200);

    for role in ["matcher", "validator"] {
        for index in 0..4 {
            test.call(&format!("cluster stop --kill --node {role}-{index}"));
        }
    }
    for path in ["markets/0/book", "accounts/1"] {
        wait_until(path, || call_gateway(&test, path, None)["reason"] == "stale");
    }
    assert_eq!(get_health_code(&test, "gateway-0"), 503);
}

#[test]
fn http_connections_leave_half_of_a_low_descriptor_limit_to_the_gateway() {
    let test = TestCluster::generate(Workspace::new(), "--gateways 1");
    let node = test.cluster.find_node("gateway-0").unwrap();
    let mut command = Command::new("sh");
    command.args(["-c", "ulimit -n 400; exec \"$0\" node --config \"$1\"", EXECUTABLE]);
    let _gateway = ChildGuard(command.arg(test.cluster.get_config_path(node)).spawn().unwrap());
    let address = node.url.as_ref().unwrap().trim_start_matches("http://");
    wait_until("the gateway listens", || TcpStream::connect(address).is_ok());
    let mut connections = Vec::from_iter((0..210).map(|_| TcpStream::connect(address).unwrap()));
    // The gateway closes an idle connection after 30 s, so the first shows that this is not the cause.
    let last = connections.last_mut().unwrap();
    last.set_read_timeout(Some(TIMEOUT)).unwrap();
    assert_eq!(last.read(&mut [0]).unwrap(), 0);
    connections[0].set_nonblocking(true).unwrap();
    assert!(connections[0].read(&mut [0]).is_err(), "the first connection is closed too");
}
