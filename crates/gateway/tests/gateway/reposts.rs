//! A request that has executed gets its first ack or `outcome_unknown`, whatever refuses a copy.

use std::{num::NonZeroU32, thread, time::Instant};

use bexley_client::{RefusalReason, SubmitError};
use bexley_types::*;
use serde_json::{Value, json};

use crate::{cluster::ClusterState, harness::*};

fn create_request(gateway: &TestGateway) -> SignedRequest {
    let actions = vec![Action::Place(gateway.create_order(Side::Buy, 100, 1))];
    gateway.cluster.lock().create_request(BUYER, actions)
}

/// Returns the answer over HTTP, after checking that the WebSocket gives the same one.
fn post_request(gateway: &TestGateway, signed: &SignedRequest) -> Value {
    let borsh = hex::encode(encode_value(signed));
    let answer = gateway.send_call("/v1/requests", Some(&json!({ "borsh": borsh }).to_string())).1;
    let mut socket = gateway.try_connect().unwrap();
    socket.send_message(&json!({ "op": "submit", "id": 1, "borsh": borsh }));
    let socket_answer = socket.read_unchecked()["data"].take();
    for name in ["code", "reason", "log_height", "results"] {
        assert_eq!(socket_answer[name], answer[name]);
    }
    answer
}

#[test]
fn a_failed_copy_of_an_executed_request_gets_the_first_ack() {
    let gateway = TestGateway::start();
    let executed = create_request(&gateway);
    let ack = post_request(&gateway, &executed);
    let (new, account) = (create_request(&gateway), AccountId(BUYER));
    for (error, expected_code) in [
        (SubmitError::Refused(RefusalReason::NoMatcherAvailable), "unavailable"),
        (SubmitError::Refused(RefusalReason::AccountQueueFull), "rate_limited"),
        (SubmitError::Rejected(RequestError::UnauthorizedKey { account }), "request_rejected"),
        (SubmitError::Timeout, "outcome_unknown"),
    ] {
        gateway.cluster.lock().submit_error = Some(error);
        assert_eq!(post_request(&gateway, &executed), ack);
        assert_eq!(post_request(&gateway, &new)["code"], expected_code);
        gateway.cluster.lock().staleness.is_log_stale = true;
        assert_eq!(post_request(&gateway, &new)["code"], "outcome_unknown");
        gateway.cluster.lock().staleness.is_log_stale = false;
        gateway.cluster.lock().is_log_readable = false;
        assert_eq!(post_request(&gateway, &executed)["code"], "outcome_unknown");
        gateway.cluster.lock().is_log_readable = true;
    }
}

#[test]
fn a_request_is_refused_only_while_the_log_proves_that_it_never_executes() {
    let gateway = TestGateway::start();
    let signed = create_request(&gateway);
    let refusal = RefusalReason::Request(RequestError::SettlementBacklog);
    gateway.cluster.lock().submit_error = Some(SubmitError::Refused(refusal));
    gateway.settle_fills_after(11 * SECOND_US);
    let error = post_request(&gateway, &signed);
    assert_eq!([&error["code"], &error["reason"]], ["request_refused", "settlement_backlog"]);
    gateway.cluster.lock().force_rotation();
    assert_eq!(post_request(&gateway, &signed)["code"], "outcome_unknown");
}

#[test]
fn an_executed_request_is_not_rejected_after_its_retention() {
    let gateway = TestGateway::start();
    let signed = create_request(&gateway);
    post_request(&gateway, &signed);
    gateway.settle_fills_after(600 * SECOND_US);
    let error = post_request(&gateway, &signed);
    assert_eq!([&error["code"], &error["reason"]], ["outcome_unknown", "expired"]);
}

#[test]
fn the_rate_limit_refuses_no_executed_request() {
    let gateway = TestGateway::start_with(|_, settings| {
        settings.max_weight_per_second = NonZeroU32::new(1).unwrap();
    });
    let executed = create_request(&gateway);
    let ack = gateway.relay_value("/v1/requests", &executed, 200);
    // It overdraws the budget of submissions by 150 s.
    gateway.call("/v1/requests", Some(&" ".repeat(600 << 10)), 400);
    assert_eq!(gateway.relay_value("/v1/requests", &executed, 200), ack);
    gateway.relay_value("/v1/requests", &create_request(&gateway), 429);
    let mut socket = gateway.wait_for_socket();
    let borsh = hex::encode(encode_value(&executed));
    socket.send_message(&json!({ "op": "submit", "id": 1, "borsh": borsh }));
    assert_eq!(socket.read_typed("ack")["data"], ack);
}

#[test]
fn lookups_on_a_websocket_leave_the_budget_of_submissions_to_the_resend() {
    let gateway = TestGateway::start_with(|_, settings| {
        settings.max_weight_per_second = NonZeroU32::new(1).unwrap();
    });
    let signed = create_request(&gateway);
    let mut expired = signed.clone();
    expired.request.expires_at.0 -= 11 * SECOND_US;
    let mut socket = gateway.wait_for_socket();
    for (id, signed) in [&expired; 9].into_iter().chain([&signed]).enumerate() {
        let borsh = hex::encode(encode_value(signed));
        socket.send_message(&json!({ "op": "submit", "id": id, "borsh": borsh }));
    }
    let answer = std::iter::repeat_with(|| socket.read_unchecked()).find(|it| it["id"] == 9);
    assert_eq!(answer.unwrap()["type"], "ack");
}

/// Posts a request whose block the follower lacks, and calls `end_lag` after the copy has failed.
fn post_during_lag(error: SubmitError, end_lag: impl FnOnce(&mut ClusterState)) -> (u16, Value) {
    let gateway = TestGateway::start();
    let signed = create_request(&gateway);
    let body = json!({ "borsh": hex::encode(encode_value(&signed)) }).to_string();
    gateway.cluster.lock().submit_error = Some(error);
    gateway.cluster.lock().delayed_request = Some(signed);
    thread::scope(|scope| {
        let call = scope.spawn(|| gateway.send_call("/v1/requests", Some(&body)));
        // The first read is for the call's deadline.
        wait_until("the copy has failed", || {
            call.is_finished() || gateway.cluster.lock().clock_read_count > 1
        });
        end_lag(&mut gateway.cluster.lock());
        call.join().unwrap()
    })
}

#[test]
fn a_gateway_that_lags_refuses_no_executed_request() {
    for error in [
        SubmitError::Refused(RefusalReason::NoMatcherAvailable),
        SubmitError::Refused(RefusalReason::AccountQueueFull),
        SubmitError::Rejected(RequestError::UnauthorizedKey { account: AccountId(BUYER) }),
    ] {
        let (status, answer) = post_during_lag(error.clone(), |cluster| {
            let signed = cluster.delayed_request.take().unwrap();
            cluster.execute_request(signed).unwrap();
        });
        assert_eq!(status, 200, "{answer}");
        let (_, answer) = post_during_lag(error, |cluster| cluster.staleness.is_log_stale = true);
        assert_eq!(answer["code"], "outcome_unknown");
    }
}

#[test]
fn a_gateway_that_lags_denies_no_executed_request_to_an_expired_copy() {
    for error in [SubmitError::Refused(RefusalReason::NoMatcherAvailable), SubmitError::Timeout] {
        let gateway = TestGateway::start();
        let mut copy = create_request(&gateway);
        let mut cluster = gateway.cluster.lock();
        (cluster.submit_error, cluster.delayed_request) = (Some(error), Some(copy.clone()));
        cluster.staleness.is_log_stale = true;
        copy.request.expires_at.0 = cluster.engine.get_position().log_time.0 - 1;
        drop(cluster);
        assert_eq!(post_request(&gateway, &copy)["code"], "outcome_unknown");
    }
}

#[test]
fn a_call_ends_within_5_s_of_its_expiry_while_the_matchers_and_the_log_are_slow() {
    let get_answer = |submit_error: Option<SubmitError>, is_executed: bool| {
        let gateway = TestGateway::start();
        let mut signed = create_request(&gateway);
        let mut cluster = gateway.cluster.lock();
        signed.request.expires_at = cluster.engine.get_position().log_time.add_us(20_000);
        if is_executed {
            cluster.execute_request(signed.clone()).unwrap();
        }
        // The matchers give `submit_error` or no answer. The log stays behind, and is not stale.
        (cluster.submit_error, cluster.unanswered_count) = (submit_error, Some(0));
        cluster.replayed_request_id = Some(signed.request.request_id);
        cluster.delayed_request = Some(signed.clone());
        drop(cluster);
        let start_time = Instant::now();
        let answer = post_request(&gateway, &signed);
        let elapsed = start_time.elapsed();
        assert!(elapsed.as_secs() < 2 * 5, "the two calls took {elapsed:?}");
        answer
    };
    thread::scope(|scope| {
        for error in [None, Some(SubmitError::Refused(RefusalReason::NoMatcherAvailable))] {
            let copy = error.clone();
            scope.spawn(move || assert_eq!(get_answer(copy, false)["code"], "outcome_unknown"));
            scope.spawn(move || assert_eq!(get_answer(error, true)["results"][0]["type"], "order"));
        }
    });
}
