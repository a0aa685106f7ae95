//! Bad input, rate limits and slow clients.

use std::num::NonZeroU32;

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
          accounts/1/proof?height=2005",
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
    for query in [format!("start_time_us={}", u64::MAX), "start_time_us=9&end_time_us=0".to_owned()]
    {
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
    socket.send_message(&json!("x".repeat(2_000)));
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
        settings.max_weight_per_second = NonZeroU32::new(100).unwrap()
    });
    let mut socket = None;
    wait_until("the upgrade is admitted", || {
        socket = gateway.try_connect();
        socket.is_some()
    });
    let mut socket = socket.unwrap().0;
    let closure = std::iter::repeat_with(|| {
        socket.send(Message::Ping(Default::default())).unwrap();
        socket.read().unwrap()
    })
    .find(|message| !message.is_pong());
    assert_eq!(closure.unwrap().to_text().unwrap(), "rate_limited");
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
        let messages: Vec<_> = (0..200).map(|_| reader.read_unchecked()).collect();
        let expected_ids = list_fill_ids(fill_count + 1..=fill_count + 100);
        assert_eq!(list_fields(&messages[100..].into(), "cursor"), expected_ids);
        fill_count += 100;
        gateway.try_connect().is_some()
    });
    let received_count = std::iter::from_fn(|| stalled.0.read().ok()).count() as u64;
    assert!(received_count < 2 * fill_count);
}
