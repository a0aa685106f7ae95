//! Bad input, rate limits and slow clients.

use std::{
    io::{Read, Write},
    num::NonZeroU32,
};

use bexley_types::*;
use serde_json::json;
use tokio_tungstenite::tungstenite::Message;

use crate::harness::*;

#[test]
fn bad_calls_get_stable_codes() {
    let gateway = TestGateway::start();
    for (status, code, paths) in [
        (
            400,
            "invalid_argument",
            "markets/x/book markets/70000/book markets/0/book?depth=0 markets/0/book?dept=1 \
          markets/0/trades?limit=1001 markets/0/trades?after=1 markets/0/trades?after=0-1-1 \
          markets/0/trades?after=start&before=0-0-1 markets/0/candles markets/0/candles?interval_s=0 \
          markets/0/candles?interval_s=17 fills/0-0 owners/zz blocks/-1 blocks/18446744073709551616 stream \
          accounts/1/proof?height=2005 markets/0/candles?interval_s=1&start_time_us=1800000000 \
          markets/0/candles?interval_s=1&end_time_us=1800000000000 \
          markets/0/candles?interval_s=1&start_time_us=1800000000000000000 \
          markets/0/candles?interval_s=1&end_time_us=1800000000000000000",
        ),
        (400, "unknown_cursor", "markets/0/trades?after=0-0-1 accounts/1/fills?before=0-0-1"),
        (
            404,
            "not_found",
            "unknown markets/2/book markets/2/trades markets/2/ticker accounts/99 \
          accounts/99/orders fills/0-0-1 fills/0-0-1/proof receipts/0/0 blocks/0 blocks/18446744073709551615",
        ),
        (405, "method_not_allowed", "requests"),
        (503, "syncing", "markets/0/book?min_log_height=1000"),
    ] {
        for path in paths.split_whitespace() {
            assert_eq!(gateway.call(&format!("/v1/{path}"), None, status)["code"], code, "{path}");
        }
    }
    for body in ["", "{}", r#"{"borsh":"0"}"#, r#"{"borsh":"00"}"#, r#"{"borsh":"00","other":1}"#] {
        assert_eq!(gateway.call("/v1/requests", Some(body), 400)["code"], "invalid_argument");
    }
    let oversized_body = " ".repeat((640 << 10) + 1);
    assert_eq!(gateway.call("/v1/requests", Some(&oversized_body), 413)["code"], "body_too_large");
}

#[test]
fn extreme_cursors_and_times_give_empty_lists() {
    let gateway = TestGateway::start();
    gateway.make_trades(1);
    gateway.settle_fills();
    for query in [format!("after={}", u64::MAX), "before=0".to_owned()] {
        assert_eq!(gateway.get_json(&format!("/v1/blocks?{query}"))["blocks"], json!([]));
    }
    for query in [
        format!("start_time_us={}", u64::MAX),
        "start_time_us=9&end_time_us=0".to_owned(),
        format!("start_time_us=0&end_time_us={}", i64::MAX),
    ] {
        assert_eq!(
            gateway.get_json(&format!("/v1/markets/0/candles?interval_s=60&{query}")),
            json!([])
        );
    }
}

#[test]
fn a_bad_message_gets_an_error_and_an_oversized_one_closes_the_socket() {
    let gateway = TestGateway::start();
    let mut socket = gateway.try_connect().unwrap();
    for (message, code) in [
        (json!("subscribe"), "invalid_argument"),
        (json!({ "op": "subscribe", "topic": "book" }), "invalid_argument"),
        (json!({ "op": "subscribe", "topic": "blocks", "after": "x" }), "invalid_argument"),
        (json!({ "op": "subscribe", "topic": "book:9" }), "not_found"),
        (json!({ "op": "subscribe", "topic": "trades:0", "after": "0-0-5" }), "unknown_cursor"),
        (json!({ "op": "subscribe", "topic": "book:0", "after": "1000" }), "syncing"),
    ] {
        socket.send_message(&message);
        assert_eq!(socket.read_typed("error")["data"]["code"], code, "{message}");
    }
    socket.send_message(&json!("x".repeat(33_000)));
    assert!(!matches!(socket.0.read(), Ok(Message::Text(_))));
}

#[test]
fn the_rate_limit_refuses_calls_and_then_admits_them_again() {
    let gateway = TestGateway::start_with(|_, settings| {
        settings.max_weight_per_second = NonZeroU32::new(20).unwrap()
    });
    wait_until("a call is refused", || {
        gateway.send_call("/v1/genesis", None).1["code"] == "rate_limited"
    });
    wait_until("a call is admitted", || gateway.send_call("/v1/genesis", None).0 == 200);
}

#[test]
fn pings_beyond_the_rate_limit_close_the_socket() {
    let gateway = TestGateway::start_with(|_, settings| {
        // Each ping waits for its pong, so a loaded machine cannot exceed a high limit.
        settings.max_weight_per_second = NonZeroU32::new(2).unwrap()
    });
    let mut socket = gateway.wait_for_socket().0;
    let mut answer = Message::Pong(Default::default());
    wait_until("a ping gets no pong", || {
        socket.send(Message::Ping(Default::default())).unwrap();
        answer = socket.read().unwrap();
        !answer.is_pong()
    });
    assert_eq!(answer.to_text().unwrap(), "rate_limited");
}

#[test]
fn reads_beyond_the_rate_limit_do_not_close_a_socket_at_its_ping() {
    let gateway = TestGateway::start_with(|_, settings| {
        settings.max_weight_per_second = NonZeroU32::new(1).unwrap()
    });
    let mut socket = gateway.wait_for_socket().0;
    wait_until("a read overdraws by 20 s", || gateway.send_call("/v1/genesis", None).0 == 200);
    socket.send(Message::Ping(Default::default())).unwrap();
    assert!(std::iter::repeat_with(|| socket.read().unwrap()).any(|message| message.is_pong()));
}

#[test]
fn a_connection_has_at_most_1024_topics() {
    let gateway = TestGateway::start_with(|_, settings| {
        settings.max_weight_per_second = NonZeroU32::new(1_000_000).unwrap()
    });
    let mut socket = gateway.try_connect().unwrap();
    for account in 0..=1_024 {
        socket.send_message(&json!({ "op": "subscribe", "topic": format!("fills:{account}") }));
        let message = socket.read_unchecked();
        let expected =
            if account < 1_024 { &json!(null) } else { &json!("too_many_subscriptions") };
        assert_eq!(&message["data"]["code"], expected);
    }
}

#[test]
fn a_client_that_stops_reading_is_dropped_and_another_gets_every_fill() {
    let gateway = TestGateway::start_with(|_, settings| settings.max_websocket_connections = 2);
    let [mut stalled, mut reader] = [(); 2].map(|()| gateway.subscribe("trades:0", None));
    assert!(gateway.try_connect().is_none());
    let mut fill_count = 0;
    wait_until("the stalled client's permit is free", || {
        gateway.make_trades(100);
        gateway.settle_fills();
        let read_fill = |index| {
            let message = reader.read_unchecked();
            let expected_status = if index < 100 { "certified" } else { "settled" };
            assert_eq!(message["data"]["status"], expected_status, "{message}");
            message
        };
        let messages: Vec<_> = (0..200).map(read_fill).collect();
        let expected_ids = list_fill_ids(fill_count + 1..=fill_count + 100);
        assert_eq!(list_fields(&messages[100..].into(), "cursor"), expected_ids);
        fill_count += 100;
        gateway.try_connect().is_some()
    });
    let received_count = std::iter::from_fn(|| stalled.0.read().ok()).count() as u64;
    assert!(received_count < 2 * fill_count);
}

/// Its list of orders takes about 2 MB.
fn start_with_10000_orders(max_weight_per_second: u32) -> TestGateway {
    let gateway = TestGateway::start_with(|_, settings| {
        settings.max_weight_per_second = NonZeroU32::new(max_weight_per_second).unwrap()
    });
    for _ in 0..50 {
        let create_ask = |_| Action::Place(gateway.create_order(Side::Sell, 100, 1));
        gateway.execute_actions(SELLER, (0..200).map(create_ask));
    }
    gateway
}

#[test]
fn a_large_answer_exhausts_the_weight_of_reads_and_not_that_of_orders() {
    let gateway = start_with_10000_orders(2);
    wait_until("the list is admitted", || {
        gateway.send_call("/v1/accounts/1/orders", None).0 == 200
    });
    assert_eq!(gateway.call("/v1/markets", None, 429)["code"], "rate_limited");
    let order = Action::Place(gateway.create_order(Side::Buy, 1, 1));
    let request = gateway.cluster.lock().create_request(BUYER, vec![order]);
    gateway.relay_value("/v1/requests", &request, 200);
}

#[test]
fn unread_answers_are_bounded_and_their_connections_are_closed() {
    let gateway = start_with_10000_orders(1_000_000);
    let mut streams = Vec::new();
    wait_until("the address is at its byte limit", || {
        let mut stream = gateway.open_connection();
        stream.write_all(b"GET /v1/accounts/1/orders HTTP/1.1\r\nHost: test\r\n\r\n").unwrap();
        let mut status_line = [0; 12];
        stream.read_exact(&mut status_line).unwrap();
        streams.push(stream);
        assert!(streams.len() < 100);
        &status_line == b"HTTP/1.1 429"
    });
    gateway.get_json("/v1/accounts/1");
    wait_until("the bytes are free", || gateway.send_call("/v1/accounts/1/orders", None).0 == 200);
}

#[test]
fn pages_of_a_list_add_up_to_the_whole_list() {
    let gateway = TestGateway::start_with(|config, _| config.market_count = 100);
    let pairs = (1..=100).flat_map(|base| (1..base).map(move |quote| [base, quote].map(AssetId)));
    for [base_asset, quote_asset] in pairs.take(2_900) {
        let mut cluster = gateway.cluster.lock();
        let market = Market { base_asset, quote_asset, ..cluster.chain.genesis.config.market };
        let listing = cluster.chain.create_proposal(GovernanceOperation::ListMarket(market));
        cluster.commit_block(0, &[listing]);
    }
    gateway.make_trades(1);
    gateway.settle_fills();
    (0..2_100).for_each(|_| gateway.place_order(SELLER, Side::Sell, 100, 1));
    for (path, field, key, count) in [
        ("tickers", "", "market", 3_000),
        ("markets", "", "market", 3_000),
        ("accounts/1/orders", "/orders", "client_order_id", 2_100),
    ] {
        let read_list = |query: &str| {
            let body = gateway.send_call(&format!("/v1/{path}?{query}"), None).1;
            body.pointer(field).unwrap().as_array().unwrap().clone()
        };
        let mut items = read_list("limit=1000");
        for _ in 0..3 {
            let cursor = items.last().unwrap()[key].to_string().replace('"', "");
            items.extend(read_list(&format!("limit=1000&after={cursor}")));
        }
        let mut expected = read_list("");
        assert_eq!(expected.len(), count);
        items.sort_by_cached_key(ToString::to_string);
        expected.sort_by_cached_key(ToString::to_string);
        assert!(items == expected, "{path}");
    }
}

#[test]
fn an_address_has_a_limited_number_of_connections() {
    let gateway = TestGateway::start_with(|_, settings| settings.max_connections_per_address = 8);
    let mut sockets = Vec::new();
    wait_until("8 sockets are open", || {
        sockets.extend(gateway.try_connect());
        sockets.len() == 8
    });
    assert!(gateway.try_connect().is_none());
}

#[test]
fn a_chunked_order_has_the_weight_of_its_length() {
    let gateway = TestGateway::start_with(|_, settings| {
        settings.max_weight_per_second = NonZeroU32::new(10).unwrap()
    });
    for _ in 0..5 {
        let actions = vec![Action::CancelAll { market: None }];
        let signed = gateway.cluster.lock().create_request(BUYER, actions);
        let body = json!({ "borsh": hex::encode(encode_value(&signed)) }).to_string();
        let mut stream = gateway.open_connection();
        let head = "POST /v1/requests HTTP/1.1\r\nconnection: close\r\n\
                    content-type: application/json\r\ntransfer-encoding: chunked";
        write!(stream, "{head}\r\n\r\n{:x}\r\n{body}\r\n0\r\n\r\n", body.len()).unwrap();
        let response = std::io::read_to_string(stream).unwrap();
        assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    }
}

#[test]
fn a_flood_of_empty_fragments_closes_the_socket() {
    let gateway = TestGateway::start();
    let mut socket = gateway.wait_for_socket().0;
    // Masked, empty frames without the final bit: one of text, and then continuations.
    socket.get_mut().write_all(&[0x01, 0x80, 0, 0, 0, 0]).unwrap();
    let frames = [0x00, 0x80, 0, 0, 0, 0].repeat(1 << 16);
    assert!((0..256).any(|_| socket.get_mut().write_all(&frames).is_err()));
}
