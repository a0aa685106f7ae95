//! Order entry over the WebSocket.

use std::{
    collections::BTreeMap,
    num::NonZeroU32,
    time::{Duration, Instant},
};

use bexley_types::*;
use serde_json::{Value, json};
use tokio_tungstenite::tungstenite::Message;

use crate::harness::*;

fn create_submission(gateway: &TestGateway, id: u32, actions: Vec<Action>) -> Value {
    let mut signed = gateway.cluster.lock().create_request(SELLER, actions);
    signed.request.request_id = 1_000 + u64::from(id);
    json!({ "op": "submit", "id": id, "borsh": hex::encode(encode_value(&signed)) })
}

#[test]
fn pipelined_requests_execute_in_order_and_each_gets_its_ack() {
    let gateway = TestGateway::start();
    let mut socket = gateway.try_connect().unwrap();
    for id in (0..200).step_by(2) {
        let order = gateway.create_order(Side::Sell, 100, 1);
        let cancel =
            Action::Cancel { client_order_id: order.client_order_id, market: order.market };
        socket.send_message(&create_submission(&gateway, id, vec![Action::Place(order)]));
        socket.send_message(&create_submission(&gateway, id + 1, vec![cancel]));
    }
    let answers = (0..200).map(|_| socket.read_unchecked());
    let types: BTreeMap<_, _> = answers
        .map(|mut answer| (answer["id"].as_u64(), answer["data"]["results"][0]["type"].take()))
        .collect();
    assert_eq!(Vec::from_iter(types.into_values()), ["order", "cancelled"].repeat(100));
}

#[test]
fn unlisted_keys_of_an_address_have_one_share_and_do_not_block_an_owner() {
    let gateway = TestGateway::start();
    gateway.cluster.lock().unanswered_count = Some(0);
    let mut socket = gateway.try_connect().unwrap();
    let actions = vec![Action::CancelAll { market: None }; MAX_ACTIONS_PER_REQUEST];
    let mut signed = gateway.cluster.lock().create_request(SELLER, actions.clone());
    for id in 1_000..1_300 {
        signed.request.account = AccountId(id);
        let borsh = hex::encode(encode_value(&signed));
        socket.send_message(&json!({ "op": "submit", "id": id, "borsh": borsh }));
    }
    socket.send_message(&create_submission(&gateway, 0, actions));
    let answer = std::iter::repeat_with(|| socket.read_unchecked()).find(|it| it["id"] == 0);
    assert_eq!(answer.unwrap()["type"], "ack");
    let expected_count = 5_462_usize.div_ceil(signed.request.estimate_refusal_cost());
    assert_eq!(gateway.cluster.lock().unanswered_count, Some(expected_count));
}

#[test]
fn replays_of_an_address_are_bounded_with_a_listed_key_and_with_a_syncing_follower() {
    for is_ledger_readable in [true, false] {
        let gateway = TestGateway::start();
        let mut socket = gateway.try_connect().unwrap();
        let actions = vec![Action::CancelAll { market: None }; MAX_ACTIONS_PER_REQUEST];
        let mut cluster = gateway.cluster.lock();
        let mut signed = cluster.create_request(SELLER, actions.clone());
        signed.request.request_id = u64::MAX;
        (cluster.unanswered_count, cluster.replayed_request_id) = (Some(0), Some(u64::MAX));
        cluster.is_ledger_readable = is_ledger_readable;
        drop(cluster);
        let borsh = hex::encode(encode_value(&signed));
        for id in 1..300 {
            socket.send_message(&json!({ "op": "submit", "id": id, "borsh": borsh }));
        }
        socket.send_message(&create_submission(&gateway, 0, actions[..1].to_vec()));
        let answer = std::iter::repeat_with(|| socket.read_unchecked()).find(|it| it["id"] == 0);
        assert_eq!(answer.unwrap()["type"], "ack");
        let cost = signed.request.estimate_refusal_cost();
        let expected_count = 2 * 5_462_usize.div_ceil(cost);
        assert_eq!(gateway.cluster.lock().unanswered_count, Some(expected_count));
    }
}

#[test]
fn the_largest_request_fits_and_a_bad_one_gets_an_error_with_its_id() {
    let gateway = TestGateway::start();
    let mut socket = gateway.try_connect().unwrap();
    socket.send_message(&json!({ "op": "submit", "id": 7, "borsh": "00" }));
    let error = socket.read_typed("error");
    assert_eq!(json!([error["id"], error["data"]["code"]]), json!([7, "invalid_argument"]));
    let time_in_force = TimeInForce::GoodTillTime { expires_at: Timestamp(u64::MAX) };
    let create_ask =
        |_| Action::Place(NewOrder { time_in_force, ..gateway.create_order(Side::Sell, 100, 1) });
    let actions = (0..MAX_ACTIONS_PER_REQUEST).map(create_ask).collect();
    socket.send_message(&create_submission(&gateway, 8, actions));
    let ack = socket.read_typed("ack");
    assert_eq!(ack["data"]["results"].as_array().unwrap().len(), MAX_ACTIONS_PER_REQUEST);
}

#[test]
fn an_ack_does_not_wait_for_a_snapshot_on_its_connection() {
    let gateway = TestGateway::start();
    let mut socket = gateway.try_connect().unwrap();
    // The snapshot waits for a height that the log does not reach.
    socket.send_message(&json!({ "op": "subscribe", "topic": "book:0", "after": "1000" }));
    for id in 0..3 {
        socket.send_message(&create_submission(
            &gateway,
            id,
            vec![Action::CancelAll { market: None }],
        ));
        assert_eq!(socket.read_unchecked()["type"], "ack");
    }
}

#[test]
fn unanswered_requests_of_an_address_have_a_byte_limit_that_spares_a_cancel() {
    let gateway = TestGateway::start_with(|_, settings| {
        settings.max_weight_per_second = NonZeroU32::MAX;
    });
    let order = Action::Place(gateway.create_order(Side::Sell, 100, 1));
    let mut cluster = gateway.cluster.lock();
    let mut signed = cluster.create_request(SELLER, vec![order]);
    signed.request.request_id = u64::MAX;
    (cluster.unanswered_count, cluster.replayed_request_id) = (Some(0), Some(u64::MAX));
    drop(cluster);
    let borsh = hex::encode(encode_value(&signed));
    let mut sockets = Vec::from_iter((0..14).map(|_| gateway.try_connect().unwrap()));
    for (socket, request_count) in sockets.iter_mut().zip([4_000; 13].into_iter().chain([500])) {
        for id in 1..=request_count {
            socket.send_message(&json!({ "op": "submit", "id": id, "borsh": borsh }));
        }
        let cancel = vec![Action::CancelAll { market: None }];
        socket.send_message(&create_submission(&gateway, 0, cancel));
        let answer = std::iter::repeat_with(|| socket.read_unchecked()).find(|it| it["id"] == 0);
        assert_eq!(answer.unwrap()["type"], "ack");
    }
    // 64 MiB at 1,280 bytes each, and then 32 KiB for the last connection.
    let relayed_count = gateway.cluster.lock().unanswered_count.unwrap();
    assert!((52_428..=52_428 + 26).contains(&relayed_count), "{relayed_count}");
}

#[test]
fn a_connection_without_memory_is_still_read_while_its_lookups_wait() {
    let gateway = TestGateway::start_with(|_, settings| {
        settings.max_weight_per_second = NonZeroU32::MAX;
    });
    let order = Action::Place(gateway.create_order(Side::Sell, 100, 1));
    let mut cluster = gateway.cluster.lock();
    let mut signed = cluster.create_request(SELLER, vec![order; MAX_ACTIONS_PER_REQUEST]);
    signed.request.request_id = u64::MAX;
    (cluster.unanswered_count, cluster.replayed_request_id) = (Some(0), Some(u64::MAX));
    // The follower never reaches the gateway's clock, so no lookup ends.
    cluster.delayed_request = Some(signed.clone());
    drop(cluster);
    let (borsh, mut socket) = (hex::encode(encode_value(&signed)), gateway.try_connect().unwrap());
    let cancel = create_submission(&gateway, 0, vec![Action::CancelAll { market: None }]);
    for id in 1..=1_050 {
        socket.send_message(&json!({ "op": "submit", "id": id, "borsh": borsh }));
    }
    assert_eq!(socket.read_typed("error")["data"]["code"], "outcome_unknown");
    socket.send_message(&cancel);
    let answer = std::iter::repeat_with(|| socket.read_unchecked()).find(|it| it["id"] == 0);
    assert_eq!(answer.unwrap()["type"], "ack");
}

#[test]
fn pipelined_requests_share_their_wait_for_the_cluster() {
    let gateway = TestGateway::start();
    gateway.cluster.lock().is_connected.send_replace(false);
    let (mut socket, start_time) = (gateway.try_connect().unwrap(), Instant::now());
    for id in 0..100 {
        let cancel = vec![Action::CancelAll { market: None }];
        socket.send_message(&create_submission(&gateway, id, cancel));
    }
    for _ in 0..100 {
        assert_eq!(socket.read_typed("error")["data"]["code"], "unavailable");
        // Consecutive waits would take 400 s.
        assert!(start_time.elapsed() < Duration::from_secs(60));
    }
}

#[test]
fn cancels_that_were_read_are_relayed_after_their_connection_closes() {
    let gateway = TestGateway::start();
    gateway.cluster.lock().unanswered_count = Some(0);
    let mut signed =
        gateway.cluster.lock().create_request(SELLER, vec![Action::CancelAll { market: None }]);
    signed.request.account = AccountId(1_000);
    let message = json!({ "op": "submit", "id": 0, "borsh": hex::encode(encode_value(&signed)) });
    let mut socket = gateway.try_connect().unwrap();
    gateway.cluster.lock().is_connected.send_replace(false);
    (0..3).for_each(|_| socket.send_message(&message));
    socket.0.close(None).unwrap();
    while socket.0.read().is_ok() {}
    gateway.cluster.lock().is_connected.send_replace(true);
    wait_until("each is relayed", || gateway.cluster.lock().unanswered_count == Some(3));
}

#[test]
fn a_connection_with_the_most_unanswered_requests_still_answers_a_ping() {
    let gateway = TestGateway::start_with(|_, settings| {
        settings.max_weight_per_second = NonZeroU32::MAX;
    });
    let mut cluster = gateway.cluster.lock();
    let mut signed = cluster.create_request(SELLER, vec![Action::CancelAll { market: None }]);
    (signed.request.request_id, signed.request.expires_at) = (u64::MAX, Timestamp::MAX);
    (cluster.unanswered_count, cluster.replayed_request_id) = (Some(0), Some(u64::MAX));
    drop(cluster);
    let (borsh, mut socket) = (hex::encode(encode_value(&signed)), gateway.try_connect().unwrap());
    for id in 0..4_096 {
        socket.send_message(&json!({ "op": "submit", "id": id, "borsh": borsh }));
    }
    socket.0.send(Message::Ping(Default::default())).unwrap();
    assert_eq!(socket.0.read().unwrap(), Message::Pong(Default::default()));
}
