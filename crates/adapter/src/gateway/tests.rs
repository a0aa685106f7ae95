use axum::{Json, Router, routing::get};
use serde_json::json;
use tokio::net::TcpListener;

use super::GatewayClient;

async fn start_mock_gateway(first_fill_height: &str) -> GatewayClient {
    let status = json!({
        "chain_id": "", "protocol_version": 1, "server_time_us": "0", "is_ready": true,
        "matcher_epoch": "0", "book_generation": 0, "height": "9", "indexed_height": "9",
        "first_fill_height": first_fill_height, "log_height": "9", "log_settlement_height": "9",
        "fill_count": "0", "unresolved_receipt_count": "0", "fills_per_s": 0.0,
        "is_log_stale": false, "is_settlement_stale": false, "log_time_us": "0",
        "settlement_time_us": "0", "ledger_clock_us": "0", "candles_closed_before_us": "0",
    });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let router = Router::new().route("/v1/status", get(move || async { Json(status) }));
    tokio::spawn(axum::serve(listener, router).into_future());
    GatewayClient::new(&[url]).unwrap()
}

#[tokio::test]
async fn refuses_a_gateway_that_has_deleted_fills() {
    start_mock_gateway("1").await.check_retention().await.unwrap();
    let error = start_mock_gateway("3").await.check_retention().await.unwrap_err();
    assert!(error.to_string().contains("below height 3"), "{error}");
}

#[tokio::test]
async fn selects_only_a_gateway_of_the_chain_with_every_fill() {
    let urls = [start_mock_gateway("3").await, start_mock_gateway("1").await]
        .map(|gateway| gateway.get_url().to_owned());
    let gateways = GatewayClient::new(&urls).unwrap();
    for _ in 0..2 {
        gateways.select_gateway("").await.unwrap();
        assert_eq!(gateways.get_url(), urls[1]);
    }
    let error = gateways.select_gateway("other").await.unwrap_err();
    assert!(error.to_string().contains("expected other"), "{error}");
}
