use std::{
    future::{Ready, ready},
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    task::{Context, Poll},
};

use axum::{
    Json, Router,
    extract::{Path, Query, WebSocketUpgrade},
    routing::get,
};
use bexley_api::ErrorCode;
use bexley_types::SECOND_US;
use hyper_util::client::legacy::connect::dns::Name;
use serde_json::{Value, json};
use tokio::net::TcpListener;

use super::*;
use crate::history::{CandleSearch, TradeQuery, limit_items};

async fn start_mock_gateway(first_fill_height: &str) -> GatewayClient {
    serve_routes(create_routes(first_fill_height, false)).await
}

pub async fn serve_routes(router: Router) -> GatewayClient {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    GatewayClient::new(&[url]).unwrap()
}

/// The gateway is in a settlement halt, so it is not ready.
pub fn create_routes(first_fill_height: &str, is_log_stale: bool) -> Router {
    let status = json!({
        "chain_id": "", "protocol_version": 1, "server_time_us": "0", "is_ready": false,
        "matcher_epoch": "0", "book_generation": 0, "height": "9", "indexed_height": "9",
        "first_fill_height": first_fill_height, "log_height": "9", "log_settlement_height": "9",
        "fill_count": "0", "unresolved_receipt_count": "0", "fills_per_s": 0.0,
        "is_log_stale": is_log_stale, "is_settlement_stale": true, "log_time_us": "0",
        "settlement_time_us": "0", "ledger_clock_us": "0", "candles_closed_before_us": "1900000000000000",
    });
    let account = json!({
        "account": 1, "height": "9", "log_height": "9", "log_time_us": "0", "owner_key": "",
        "log_settlement_height": "9", "next_nonce": "0", "lock_deadline_ledger_us": "0",
        "lock_deadline_us": "0", "trading_keys": [], "balances": [],
    });
    let syncing = bexley_api::ApiError::new(ErrorCode::Syncing, "the node is syncing");
    Router::new()
        .route("/v1/status", get(move || async { Json(status) }))
        .route("/v1/accounts/1", get(move || async { Json(account) }))
        .route("/v1/accounts/1/fills", get(async || Json(json!({}))))
        .route("/v1/accounts/2/fills", get(move || async { syncing }))
}

pub fn create_candle(start_us: u64) -> Value {
    json!({
        "start_time_us": start_us.to_string(), "open_ticks": "1", "high_ticks": "1",
        "low_ticks": "1", "close_ticks": "1", "volume_lots": "1",
        "turnover_tick_lots": "1", "fill_count": "1", "is_closed": true,
    })
}

pub fn create_fill(market: u16, sequence: u64, height: u64) -> Value {
    json!({
        "id": format!("0-{market}-{sequence}"), "market": market, "status": "settled",
        "fill_sequence": sequence.to_string(), "time_us": "5", "price_ticks": "1",
        "quantity_lots": "1", "taker_side": "sell", "maker_account": 1, "maker_fee_ppm": 0,
        "maker_client_order_id": "7", "taker_account": 2, "taker_client_order_id": "9",
        "taker_fee_ppm": 0, "epoch": "0", "receipt_sequence": "0", "height": height.to_string(),
    })
}

/// Account 1 has one fill in market 0, and then 150 pages of fills in market 1. The counter is
/// that of the page reads.
async fn start_busy_gateway(first_fill_height: &str) -> (GatewayClient, Arc<AtomicUsize>) {
    let page_count = Arc::new(AtomicUsize::new(0));
    let counter = page_count.clone();
    let get_page = move |Query(query): Query<Value>| async move {
        let index = counter.fetch_add(1, SeqCst);
        let is_first = query["after"] == "start" || query["after"].is_null() && index == 150;
        let fills = Vec::from_iter(is_first.then(|| create_fill(0, 1, 1)));
        let cursor = (index < 150).then(|| format!("0-1-{}", index + 1));
        Json(json!({ "fills": fills, "next_cursor": cursor, "certified": [] }))
    };
    let get_trades = async |Query(query): Query<Value>| {
        let fills = Vec::from_iter(query["before"].is_null().then(|| create_fill(0, 1, 1)));
        Json(json!({ "fills": fills, "certified": [] }))
    };
    let get_fill = async |Path(id): Path<String>| {
        Json(if id == "0-0-1" { create_fill(0, 1, 1) } else { create_fill(1, 1, 2) })
    };
    let router = create_routes(first_fill_height, false)
        .route("/v1/accounts/1/markets/0/fills", get(get_page))
        .route("/v1/markets/0/trades", get(get_trades))
        .route("/v1/fills/{id}", get(get_fill));
    (serve_routes(router).await, page_count)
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
        gateways.select_gateway("", 1).await.unwrap();
        assert_eq!(gateways.get_url(), urls[1]);
    }
    let error = gateways.select_gateway("other", 1).await.unwrap_err();
    assert!(error.to_string().contains("expected other"), "{error}");
}

#[tokio::test]
async fn selects_a_pruned_gateway_once_the_others_have_failed_to_synchronize() {
    let mut urls = Vec::new();
    for first_fill_height in ["1", "3", "1"] {
        urls.push(start_mock_gateway(first_fill_height).await.get_url().to_owned());
    }
    let gateways = GatewayClient::new(&urls).unwrap();
    for (expected_index, was_synced) in
        [(0, false), (2, false), (0, false), (1, true), (2, true), (0, true), (2, true)]
    {
        gateways.select_gateway("", 1).await.unwrap();
        assert_eq!(gateways.get_url(), urls[expected_index]);
        gateways.check_health().await.unwrap();
        gateways.record_failure(was_synced);
    }
}

#[tokio::test]
async fn candle_search_finds_the_first_and_last_trade_in_closed_intervals() {
    const PERIOD_START_S: u64 = 1_400 * 15 * 86_400;
    let times_s = [7, 59, 60, 3_599, 3_600, 90_001, 1_295_999, 1_296_000, 99_000_061]
        .map(|offset_s| PERIOD_START_S + offset_s);
    for end_s in times_s.into_iter().flat_map(|time_s| [time_s, time_s + 1, time_s + 2_000_000]) {
        // Market m lacks the first m trades.
        let list_candles = async move |Path(market): Path<usize>, Query(query): Query<Value>| {
            let [interval_s, end_us, limit] = ["interval_s", "end_time_us", "limit"]
                .map(|name| query[name].as_str().unwrap().parse::<u64>().unwrap());
            assert!(end_us <= end_s * SECOND_US && (1..=1_000).contains(&limit));
            let range_us = end_us - limit * interval_s * SECOND_US..end_us;
            let starts_us = times_s[market..].iter().map(|it| (it - it % interval_s) * SECOND_US);
            Json(Value::from_iter(starts_us.filter(|it| range_us.contains(it)).map(create_candle)))
        };
        let router = Router::new().route("/v1/markets/{market}/candles", get(list_candles));
        let gateway = serve_routes(router).await;
        for market in 0..times_s.len() {
            let search = CandleSearch { gateway: &gateway, market: market as u16 };
            let first = search.find_first_candle(end_s * SECOND_US).await.unwrap();
            let last = search.find_last_candle(end_s * SECOND_US).await.unwrap();
            let expected_s = times_s[market..].iter().copied().filter(|time_s| *time_s < end_s);
            assert_eq!(
                [first, last].map(|it| it.map(|candle| candle.start_time_us.0 / SECOND_US)),
                [expected_s.clone().min(), expected_s.max()]
            );
        }
    }
}

#[tokio::test]
async fn skips_a_stale_gateway_and_reports_a_syncing_one_as_not_ready() {
    let urls = [serve_routes(create_routes("1", true)).await, start_mock_gateway("1").await]
        .map(|gateway| gateway.get_url().to_owned());
    let gateways = GatewayClient::new(&urls).unwrap();
    gateways.select_gateway("", 1).await.unwrap();
    assert_eq!(gateways.get_url(), urls[1]);
    let error = start_mock_gateway("1").await.select_gateway("", 2).await.unwrap_err();
    assert!(matches!(error, StartError::GatewayNotReady { .. }), "{error}");
}

#[tokio::test]
async fn reports_a_restarting_gateway_as_not_ready_but_a_wrong_url_as_unusable() {
    let closed_socket = tokio::net::TcpSocket::new_v4().unwrap();
    closed_socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let proxy = Router::new().fallback(async || axum::http::StatusCode::BAD_GATEWAY);
    for (url, is_transient) in [
        (format!("http://{}", closed_socket.local_addr().unwrap()), true),
        (serve_routes(proxy).await.get_url().to_owned(), true),
        (serve_routes(Router::new()).await.get_url().to_owned(), false),
        (start_mock_gateway("1").await.get_url().replace("http", "https"), false),
    ] {
        let error = GatewayClient::new(&[url]).unwrap().select_gateway("", 1).await.unwrap_err();
        assert_eq!(matches!(error, StartError::GatewayNotReady { .. }), is_transient, "{error}");
    }
}

#[tokio::test]
async fn repeats_a_rate_limited_call() {
    let call_count = Arc::new(AtomicUsize::new(0));
    let answer_call = move || async move {
        match call_count.fetch_add(1, SeqCst) {
            ..3 => Err(bexley_api::ApiError::new(ErrorCode::RateLimited, "")),
            index => Ok(Json(index)),
        }
    };
    let gateway = serve_routes(Router::new().route("/v1/count", get(answer_call))).await;
    assert_eq!(gateway.get_json::<usize>("/count").await.unwrap(), 3);
}

#[tokio::test]
async fn selection_opens_new_connections() {
    use axum::serve::ListenerExt;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let gateway = GatewayClient::new(&[format!("http://{}", listener.local_addr().unwrap())]);
    let (gateway, connection_count) = (gateway.unwrap(), Arc::new(AtomicUsize::new(0)));
    let counter = connection_count.clone();
    let listener = listener.tap_io(move |_| _ = counter.fetch_add(1, SeqCst));
    tokio::spawn(axum::serve(listener, create_routes("1", false)).into_future());
    for _ in 0..10 {
        let previous_count = connection_count.load(SeqCst);
        gateway.select_gateway("", 1).await.unwrap();
        assert!(connection_count.load(SeqCst) > previous_count);
    }
}

#[tokio::test]
async fn silent_stream_fails_after_the_call_timeout() {
    let accept_socket = async |upgrade: WebSocketUpgrade| {
        upgrade.on_upgrade(async |_socket| std::future::pending().await)
    };
    let gateway = serve_routes(Router::new().route("/v1/stream", get(accept_socket))).await;
    let mut stream = gateway.open_stream().await.unwrap();
    tokio::time::pause();
    let result = timeout(CALL_TIMEOUT + Duration::from_secs(1), stream.receive_message()).await;
    assert!(result.unwrap().is_err());
}

#[tokio::test]
async fn trades_are_found_among_many_fills_of_other_markets() {
    let create_query = || TradeQuery { account: Some(1), limit: 500, ..TradeQuery::default() };
    let (first_trade_id, last_trade_id) = (Some(1), Some(1));
    for (query, expected_page_count) in [
        (create_query(), 151),
        (TradeQuery { start_time_us: Some(5), end_time_us: Some(5), ..create_query() }, 2),
        (TradeQuery { first_trade_id, last_trade_id, is_first_known: true, ..create_query() }, 0),
    ] {
        let (gateway, page_count) = start_busy_gateway("1").await;
        assert_eq!(query.list_fills(&gateway).await.unwrap().len(), 1);
        assert_eq!(page_count.load(SeqCst), expected_page_count);
    }
}

#[tokio::test]
async fn trades_are_refused_once_the_gateway_has_deleted_fills() {
    let (gateway, _) = start_busy_gateway("3").await;
    let query = TradeQuery { limit: 500, ..TradeQuery::default() };
    assert!(query.list_fills(&gateway).await.unwrap_err().to_string().contains("below height 3"));
    assert!(gateway.check_health().await.is_err());
}

/// Market 0 has the fills 1 to 9, and the gateway retains those from 5 on.
async fn start_pruned_gateway() -> GatewayClient {
    let parse_sequence = |id: &str| id.strip_prefix("0-0-").map(|it| it.parse::<u64>().unwrap());
    let get_trades = async move |Query(query): Query<Value>| {
        let limit: u64 = query["limit"].as_str().unwrap().parse().unwrap();
        let after = query["after"].as_str().map_or(9u64.checked_sub(limit), parse_sequence);
        let sequences = (5..=9).filter(|sequence| Some(*sequence) > after);
        let fills = Vec::from_iter(sequences.map(|sequence| create_fill(0, sequence, 3)));
        Json(json!({ "fills": fills, "certified": [] }))
    };
    let get_fill = async move |Path(id): Path<String>| match parse_sequence(&id).unwrap() {
        ..5 => Err(bexley_api::ApiError::new(ErrorCode::FillPruned, "")),
        sequence => Ok(Json(create_fill(0, sequence, 3))),
    };
    let router = create_routes("3", false)
        .route("/v1/markets/0/trades", get(get_trades))
        .route("/v1/fills/{id}", get(get_fill));
    serve_routes(router).await
}

#[tokio::test]
async fn a_pruned_gateway_answers_only_the_queries_that_need_no_deleted_fill() {
    let gateway = start_pruned_gateway().await;
    gateway.select_gateway("", 1).await.unwrap();
    gateway.check_health().await.unwrap();
    for (first_trade_id, limit, expected_count) in
        [(None, 5, Some(5)), (None, 6, None), (Some(6), 9, Some(4)), (Some(4), 2, None)]
    {
        let query = TradeQuery { first_trade_id, limit, ..TradeQuery::default() };
        assert_eq!(query.list_fills(&gateway).await.ok().map(|fills| fills.len()), expected_count);
    }
}

/// Market 0 has three fills in each book generation, at `times_us`. A page holds at most two.
async fn start_gateway_with_generations(times_us: &'static [u64]) -> GatewayClient {
    let format_id = |index: usize| format!("{}-0-{}", index / 3, index % 3 + 1);
    let find_index = move |id: &Value| (0..times_us.len()).find(|index| *id == format_id(*index));
    let get_fill = move |index: usize| {
        let mut fill = create_fill(0, index as u64 % 3 + 1, 3);
        (fill["id"], fill["time_us"]) =
            (format_id(index).into(), times_us[index].to_string().into());
        fill
    };
    let get_trades = async move |Query(query): Query<Value>| {
        let limit = if query["limit"] == "1" { 1 } else { 2 };
        let (indexes, cursor) = if query["after"].is_null() {
            let end = find_index(&query["before"]).unwrap_or(times_us.len());
            (end.saturating_sub(limit)..end, (end > limit).then(|| end - limit))
        } else {
            let start = find_index(&query["after"]).map_or(0, |index| index + 1);
            let end = times_us.len().min(start + limit);
            (start..end, (end < times_us.len()).then(|| end - 1))
        };
        let fills = Vec::from_iter(indexes.map(get_fill));
        Json(json!({ "fills": fills, "next_cursor": cursor.map(format_id), "certified": [] }))
    };
    let find_fill =
        async move |Path(id): Path<String>| Json(get_fill(find_index(&id.into()).unwrap()));
    let router = create_routes("1", false)
        .route("/v1/markets/0/trades", get(get_trades))
        .route("/v1/fills/{id}", get(find_fill));
    serve_routes(router).await
}

#[tokio::test]
async fn trades_are_found_by_time_after_closures_have_reset_the_log_time() {
    const TIMES_US: &[u64] = &[1, 7, 8, 2, 3, 3, 3, 6, 9, 4, 5, 8];
    let gateway = start_gateway_with_generations(TIMES_US).await;
    let bounds = [None, Some(2), Some(3), Some(7), Some(9)];
    for (start_time_us, end_time_us) in
        bounds.iter().flat_map(|start| bounds.map(|end| (*start, end)))
    {
        for limit in [2, 100] {
            let times_us = start_time_us.unwrap_or(0)..=end_time_us.unwrap_or(u64::MAX);
            let expected = TIMES_US.iter().copied().filter(|time_us| times_us.contains(time_us));
            let expected = limit_items(expected.collect(), limit, start_time_us.is_some());
            let query = TradeQuery { start_time_us, end_time_us, limit, ..TradeQuery::default() };
            let fills = query.list_fills(&gateway).await.unwrap();
            let actual = Vec::from_iter(fills.iter().map(|fill| fill.time_us.0));
            assert_eq!(actual, expected, "{start_time_us:?} to {end_time_us:?}, limit {limit}");
        }
    }
}

#[tokio::test]
async fn a_reset_of_the_log_time_before_100_closures_hides_no_trade() {
    // Generation 0 has the latest times.
    let times_us = Vec::from_iter([1_000, 1_001, 1_002].into_iter().chain(1..=3 * 102));
    let gateway = start_gateway_with_generations(times_us.leak()).await;
    let query = TradeQuery { start_time_us: Some(1_000), limit: 9, ..TradeQuery::default() };
    let fills = query.list_fills(&gateway).await.unwrap();
    assert_eq!(Vec::from_iter(fills.iter().map(|fill| fill.time_us.0)), [1_000, 1_001, 1_002]);
}

#[tokio::test]
async fn stream_accepts_a_large_frame() {
    let send_frame = async |upgrade: WebSocketUpgrade| {
        upgrade.on_upgrade(async |mut socket| {
            let text = format!("{}{}", json!({ "type": "subscribed" }), " ".repeat(17 << 20));
            socket.send(text.into()).await.unwrap();
            while socket.recv().await.is_some() {}
        })
    };
    let gateway = serve_routes(Router::new().route("/v1/stream", get(send_frame))).await;
    gateway.open_stream().await.unwrap().receive_message().await.unwrap();
}

#[derive(Clone)]
struct FixedResolver(Vec<SocketAddr>);

impl Service<Name> for FixedResolver {
    type Response = std::vec::IntoIter<SocketAddr>;
    type Error = io::Error;
    type Future = Ready<io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, _: Name) -> Self::Future {
        ready(Ok(self.0.clone().into_iter()))
    }
}

#[tokio::test]
async fn a_silent_address_leaves_time_for_the_next_one() {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let listeners = [socket.listen(1).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap()];
    let addresses = listeners.each_ref().map(|listener| listener.local_addr().unwrap());
    // A listener whose backlog is full answers no SYN.
    let mut backlog = Vec::new();
    while let Ok(stream) =
        timeout(Duration::from_millis(200), TcpStream::connect(addresses[0])).await
    {
        backlog.push(stream.unwrap());
    }
    let mut connector = create_tcp_connector(FixedResolver(addresses.to_vec()));
    let connect = connector.call("http://gateway.invalid".parse().unwrap());
    let stream = timeout(CALL_TIMEOUT, connect).await.unwrap().unwrap().into_inner();
    assert_eq!(stream.peer_addr().unwrap(), addresses[1]);
}
