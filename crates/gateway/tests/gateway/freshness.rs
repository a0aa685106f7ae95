//! Stale chains, closed candles, and the meaning of times.

use bexley_client::get_wall_time;
use bexley_node::Staleness;
use bexley_types::*;
use serde_json::json;

use crate::harness::*;

const LOG_PATHS: &str =
    "markets/0/book markets/0/ticker tickers accounts/1/orders accounts/1/orders/1";
const LEDGER_PATHS: &str = "assets markets epochs accounts/1 blocks blocks?after=1 markets/0/trades \
                            accounts/1/fills?after=start markets/0/candles?interval_s=60 fills/0-0-2";
const IMMUTABLE_PATHS: &str = "status genesis blocks/2 blocks?before=2 fills/0-0-1 \
                               fills/0-0-1/proof receipts/0/0 markets/0/trades?before=0-0-1";

/// Fill 1 is settled, and fill 2 is certified.
fn start_with_fills() -> TestGateway {
    let gateway = TestGateway::start();
    gateway.make_trades(1);
    gateway.settle_fills();
    gateway.make_trades(1);
    wait_until("fill 2 is certified", || gateway.send_call("/v1/fills/0-0-2", None).0 == 200);
    gateway
}

fn assert_stale(gateway: &TestGateway, paths: &str, is_stale: bool) {
    for path in paths.split_whitespace() {
        let body = gateway.call(&format!("/v1/{path}"), None, if is_stale { 503 } else { 200 });
        assert_eq!(body.get("reason") == Some(&json!("stale")), is_stale, "{path}");
    }
}

#[test]
fn only_the_reads_that_a_stale_chain_affects_are_refused() {
    let gateway = start_with_fills();
    for (is_log_stale, is_settlement_stale) in [(true, true), (true, false), (false, true)] {
        gateway.cluster.lock().staleness =
            Staleness { is_log_stale, is_settlement_stale, ..Default::default() };
        let status = gateway.get_json("/v1/status");
        assert_eq!(
            json!([status["is_ready"], status["is_log_stale"], status["is_settlement_stale"]]),
            json!([false, is_log_stale, is_settlement_stale])
        );
        assert_stale(&gateway, LOG_PATHS, is_log_stale);
        assert_stale(&gateway, LEDGER_PATHS, is_log_stale && is_settlement_stale);
        assert_stale(&gateway, IMMUTABLE_PATHS, false);
    }
}

#[test]
fn ledger_reads_are_refused_while_only_matchers_supply_settlement_blocks() {
    let gateway = start_with_fills();
    gateway.cluster.lock().staleness =
        Staleness { is_log_stale: false, is_settlement_stale: true, is_settlement_indirect: true };
    assert_stale(&gateway, LEDGER_PATHS, true);
    assert_stale(&gateway, "markets/0/book accounts/1/orders", false);
}

#[test]
fn a_cut_off_gateway_reports_nothing_as_missing_and_ends_its_subscriptions() {
    let gateway = start_with_fills();
    let topics = ["book:0", "orders:1", "trades:0", "fills:1", "blocks"];
    let mut sockets = topics.map(|topic| gateway.subscribe(topic, None));
    gateway.cluster.lock().staleness =
        Staleness { is_log_stale: true, is_settlement_stale: true, ..Default::default() };
    let paths =
        format!("blocks/9 fills/0-0-9 receipts/0/9 accounts/99 transactions/{}", Digest::ZERO);
    assert_stale(&gateway, &paths, true);
    for (socket, topic) in sockets.iter_mut().zip(topics) {
        while socket.read_unchecked()["data"]["reason"] != "stale" {}
        socket.send_message(&json!({ "op": "subscribe", "topic": topic }));
        assert_eq!(socket.read_typed("error")["data"]["reason"], "stale");
    }
    gateway.cluster.lock().staleness = Staleness::default();
    gateway.subscribe("book:0", None).read_typed("book_snapshot");
}

#[test]
fn a_candle_whose_interval_has_ended_is_returned_only_once_it_cannot_change() {
    let gateway = TestGateway::start();
    // The chain's time is a minute behind. Both fills are in one second of it.
    let time_us = gateway.cluster.lock().chain.header.timestamp.0;
    gateway.settle_fills_after(SECOND_US - time_us % SECOND_US);
    gateway.make_trades(1);
    gateway.settle_fills();
    gateway.make_trades(2);
    let path = "/v1/markets/0/candles?interval_s=1&limit=1000";
    assert_eq!(gateway.get_json(path), json!([]));
    gateway.settle_fills_after(5 * SECOND_US);
    wait_until("the candle is closed", || {
        gateway.settle_fills();
        gateway.get_json(path) != json!([])
    });
    let candle = &gateway.get_json(path)[0];
    assert_eq!(json!([candle["volume_lots"], candle["is_closed"]]), json!(["3", true]));
}

#[test]
fn the_current_candle_is_returned_as_open() {
    let gateway = TestGateway::start();
    gateway.skip_time(3_600 * SECOND_US);
    let end_time_us = get_wall_time().0 + 2 * 3_600 * SECOND_US;
    gateway.make_trades(1);
    gateway.settle_fills();
    let path = format!("/v1/markets/0/candles?interval_s=60&end_time_us={end_time_us}");
    assert_eq!(gateway.get_json(&path)[0]["is_closed"], false);
}

#[test]
fn candles_are_listed_while_the_chain_is_ahead_of_the_gateways_clock() {
    let gateway = TestGateway::start();
    gateway.skip_time(3_600 * SECOND_US);
    let start_time_us = gateway.cluster.lock().chain.header.timestamp.0 - SECOND_US;
    gateway.make_trades(1);
    gateway.settle_fills();
    for parameter in [format!("start_time_us={start_time_us}"), "limit=100".to_owned()] {
        let candles = gateway.get_json(&format!("/v1/markets/0/candles?interval_s=1&{parameter}"));
        assert_eq!(candles[0]["fill_count"], "1", "{parameter}");
    }
}

#[test]
fn a_gateway_whose_clock_is_fast_uses_the_time_of_the_chains() {
    let gateway = TestGateway::start();
    let chain_time_us = gateway.cluster.lock().chain.header.timestamp.0;
    gateway.cluster.lock().clock_lead_us = get_wall_time().0 - chain_time_us;
    gateway.make_trades(1);
    gateway.settle_fills();
    let status = gateway.get_json("/v1/status");
    let server_time_us: u64 = status["server_time_us"].as_str().unwrap().parse().unwrap();
    let elapsed_us = get_wall_time().0 - gateway.cluster.lock().clock_lead_us - chain_time_us;
    assert!((chain_time_us..=chain_time_us + elapsed_us).contains(&server_time_us), "{status}");
    // The throughput covers the last 10 s.
    assert!(status["fills_per_s"] == 0.1 || elapsed_us > 10 * SECOND_US, "{status}");
}

#[test]
fn a_ticker_has_the_time_of_its_book_and_old_blocks_add_no_throughput() {
    let gateway = start_with_fills();
    let [book, ticker] =
        ["book", "ticker"].map(|name| gateway.get_json(&format!("/v1/markets/0/{name}")));
    assert_eq!([&ticker["time_us"], &ticker["sequence"]], [&book["time_us"], &book["sequence"]]);
    let mut socket = gateway.subscribe("blocks", None);
    gateway.settle_fills();
    socket.read_typed("block");
    assert_eq!(gateway.get_json("/v1/status")["fills_per_s"], 0.0);
}

#[test]
fn a_ledger_time_has_a_name_that_says_so() {
    let gateway = start_with_fills();
    gateway.settle_fills_after(7 * SECOND_US);
    assert_eq!(gateway.get_json("/v1/status")["ledger_clock_us"], "7000000");
    for (path, name) in [("/v1/accounts/1", "lock_deadline"), ("/v1/receipts/0/0", "deadline")] {
        let body = gateway.get_json(path);
        assert_eq!(body[format!("{name}_ledger_us")], body[format!("{name}_us")]);
    }
}
