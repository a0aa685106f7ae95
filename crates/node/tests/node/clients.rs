use std::sync::Arc;

use bexley_node::NodeRole;
use bexley_replica::{Caller, Output};
use bexley_types::{client_protocol::*, *};

use crate::{fixtures::*, harness::*};

const OVERLOADED: Response = Response::Request(Err(RequestError::Overloaded));

fn create_ack(request_id: u64) -> Response {
    Response::Request(Ok(RequestAck { log_height: BlockHeight(request_id), results: Vec::new() }))
}

/// Sends a request whose `call_id` is `request_id`, and asserts that it reaches the replica next.
async fn admit_request(
    node: &mut TestNode,
    client: &mut TestClient,
    request_id: u64,
    is_cancel: bool,
) -> Caller {
    client.send_call(request_id, Call::Query(create_request(request_id, is_cancel))).await;
    let (caller, query) = node.receive_query().await;
    assert_eq!(query, create_request(request_id, is_cancel));
    caller
}

#[tokio::test]
async fn keeps_each_connections_order_and_routes_its_responses() {
    const REQUEST_COUNT: u64 = 2_000;
    let files = NodeFiles::create(NodeRole::Matcher);
    let mut node = files.start().await;
    let mut clients = [node.connect().await, node.connect().await];
    for call_id in 0..REQUEST_COUNT {
        for (client, parity) in clients.iter_mut().zip(0..) {
            client
                .send_call(call_id, Call::Query(create_request(2 * call_id + parity, false)))
                .await;
        }
    }
    let mut responses = Vec::new();
    for _ in 0..2 * REQUEST_COUNT {
        let (caller, Query::SubmitRequest(signed)) = node.receive_query().await else {
            panic!("expected a request");
        };
        responses.push(Output::Respond { caller, response: create_ack(signed.request.request_id) });
    }
    node.emit_outputs(responses).await;
    for (client, parity) in clients.iter_mut().zip(0..) {
        for call_id in 0..REQUEST_COUNT {
            assert_eq!(client.receive_response(call_id).await, create_ack(2 * call_id + parity));
        }
    }
}

#[tokio::test]
async fn refuses_over_each_limit_but_admits_cancels() {
    let mut files = NodeFiles::create(NodeRole::Matcher);
    files.config.limits.max_pending_queries = 4;
    files.config.limits.max_pending_queries_per_connection = 2;
    let mut node = files.start().await;
    let mut client = node.connect().await;
    let first_caller = admit_request(&mut node, &mut client, 1, false).await;
    admit_request(&mut node, &mut client, 2, false).await;
    client.send_call(3, Call::Query(create_request(3, false))).await;
    assert_eq!(client.receive_response(3).await, OVERLOADED);
    let cancel_caller = admit_request(&mut node, &mut client, 4, true).await;
    client.send_call(5, Call::Query(create_request(5, true))).await;
    assert_eq!(client.receive_response(5).await, OVERLOADED);
    client.assert_idle().await;

    // The closed connection's queries still count against the node's limit.
    client = node.connect().await;
    admit_request(&mut node, &mut client, 6, false).await;
    client.send_call(7, Call::Query(Query::GetLedger { min_height: BlockHeight(0) })).await;
    assert_eq!(client.receive_response(7).await, Response::Error(CallError::Overloaded));
    let respond = |caller| Output::Respond { caller, response: create_ack(0) };
    node.emit_outputs([first_caller, cancel_caller].map(respond)).await;
    admit_request(&mut node, &mut client, 8, false).await;
}

#[tokio::test]
async fn an_address_with_invalid_signatures_gets_one_request_per_connection_until_an_ack() {
    let files = NodeFiles::create(NodeRole::Matcher);
    let mut node = files.start().await;
    let [mut flooder, mut client, mut other] =
        [node.connect().await, node.connect().await, node.connect().await];
    let mut refusals = Vec::new();
    for request_id in 100..356 {
        let caller = admit_request(&mut node, &mut flooder, request_id, false).await;
        let response = Response::Request(Err(RequestError::InvalidSignature));
        refusals.push(Output::Respond { caller, response });
    }
    node.emit_outputs(refusals).await;
    let caller = admit_request(&mut node, &mut client, 1, true).await;
    client.assert_idle().await;
    client.send_call(2, Call::Query(create_request(2, true))).await;
    other.assert_idle().await;
    admit_request(&mut node, &mut other, 3, true).await;
    node.emit_outputs([Output::Respond { caller, response: create_ack(1) }]).await;
    assert_eq!(node.receive_query().await.1, create_request(2, true));
    admit_request(&mut node, &mut client, 4, true).await;
}

#[tokio::test]
async fn refuses_malformed_and_oversized_frames() {
    let files = NodeFiles::create(NodeRole::Validator);
    let node = files.start().await;
    let mut client = node.connect().await;
    for (frame, call_id) in [(&[9, 0, 0, 0, 0, 0, 0, 0, 200][..], 9), (&[1], 0)] {
        client.send_frame(frame).await;
        let response = client.receive_response(call_id).await;
        assert!(matches!(response, Response::Error(CallError::Malformed { .. })), "{response:?}");
    }
    client.assert_idle().await;
    let limit = MAX_CLIENT_FRAME_BYTES as u64;
    client.send_frame(&vec![0; MAX_CLIENT_FRAME_BYTES + 1]).await;
    let expected = CallError::FrameTooLarge { byte_count: limit + 1, limit };
    assert_eq!(client.receive_response(0).await, Response::Error(expected));
}

#[tokio::test]
async fn closes_connections_over_the_limit() {
    let mut files = NodeFiles::create(NodeRole::Validator);
    files.config.limits.max_client_connections = 1;
    let node = files.start().await;
    let client = node.connect().await;
    assert!(node.try_connect().await.is_none());
    drop(client);
    wait_until(async || node.try_connect().await.is_some()).await;
}

#[tokio::test]
async fn limits_the_connections_of_one_address() {
    let mut files = NodeFiles::create(NodeRole::Validator);
    files.config.limits.max_client_connections_per_address = 1;
    let node = files.start().await;
    let client = node.connect().await;
    assert!(node.try_connect().await.is_none());
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
    let mut stream = socket.connect(node.handle.get_addresses().client).await.unwrap();
    // Only an admitted connection reaches the handshake.
    tokio::io::AsyncWriteExt::write_all(&mut stream, b"not a TLS record").await.unwrap();
    node.wait_for_metric("bexley_client_connections_dropped_total{reason=\"handshake\"} 1").await;
    drop(client);
    wait_until(async || node.try_connect().await.is_some()).await;
}

#[tokio::test]
async fn a_flood_of_reads_is_not_ahead_of_a_request() {
    let mut files = NodeFiles::create(NodeRole::Matcher);
    files.config.limits.max_pending_queries = 256;
    let mut node = files.start().await;
    let query = Query::GetTradingAccount { account: AccountId(0), min_log_height: BlockHeight(0) };
    let mut clients = Vec::new();
    for _ in 0..16 {
        let mut client = node.connect().await;
        for call_id in 0..16 {
            client.send_call(call_id, Call::Query(query.clone())).await;
        }
        client.assert_idle().await;
        clients.push(client);
    }
    for _ in 0..4 {
        assert_eq!(node.receive_query().await.1, query);
    }
    admit_request(&mut node, &mut clients[0], 99, false).await;
}

#[tokio::test]
async fn answers_a_connections_reads_in_order_and_refuses_those_beyond_its_queue() {
    let files = NodeFiles::create(NodeRole::Validator);
    let mut node = files.start().await;
    let mut client = node.connect().await;
    let call = Call::Query(Query::GetLedger { min_height: BlockHeight(0) });
    client.send_call(0, call.clone()).await;
    let mut caller = node.receive_query().await.0;
    for call_id in 1..=1_025 {
        client.send_call(call_id, call.clone()).await;
    }
    assert_eq!(client.receive_response(1_025).await, Response::Error(CallError::Overloaded));
    for call_id in 0..3 {
        node.emit_outputs([Output::Respond { caller, response: create_ack(call_id) }]).await;
        assert_eq!(client.receive_response(call_id).await, create_ack(call_id));
        caller = node.receive_query().await.0;
    }
}

#[tokio::test]
async fn drops_a_client_that_does_not_read() {
    let files = NodeFiles::create(NodeRole::Matcher);
    let mut node = files.start().await;
    let (mut slow_client, mut other_client) = (node.connect().await, node.connect().await);
    // 100 responses of about 1 MiB exceed the outbox limit and the socket buffers.
    let block = Arc::new(create_block(1, 0, vec![create_batch(0, 0, &[1; 25_000]); 4]));
    let mut callers = Vec::new();
    for request_id in 0..100 {
        callers.push(admit_request(&mut node, &mut slow_client, request_id, false).await);
    }
    for caller in callers {
        node.emit_outputs([Output::Respond {
            caller,
            response: Response::Block(Arc::clone(&block)),
        }])
        .await;
        other_client.assert_idle().await;
    }
    node.wait_for_metric("bexley_client_connections_dropped_total{reason=\"slow_reader\"} 1").await;
}

#[tokio::test]
async fn admits_only_cancels_while_disk_space_is_low() {
    let mut files = NodeFiles::create(NodeRole::Matcher);
    files.config.limits.min_available_disk_bytes = 1 << 62;
    let mut node = files.start().await;
    assert!(matches!(node.receive_input().await, bexley_replica::Input::DiskSpaceLow));
    let mut client = node.connect().await;
    client.send_call(1, Call::Query(create_request(1, false))).await;
    let refusal = client.receive_response(1).await;
    assert_eq!(refusal, Response::Request(Err(RequestError::DiskSpaceLow)));
    assert_eq!(refusal.to_wire_version_2(), Some(OVERLOADED));
    admit_request(&mut node, &mut client, 2, true).await;
}

#[tokio::test]
async fn concurrent_status_calls_of_a_connection_are_not_refused() {
    let files = NodeFiles::create(NodeRole::Validator);
    let node = files.start().await;
    let mut client = node.connect().await;
    for call_id in 0..64 {
        client.queue_call(call_id, Call::Query(Query::GetStatus));
    }
    client.send_call(64, Call::Query(Query::GetStatus)).await;
    for _ in 0..=64 {
        assert!(matches!(client.receive_frame().await.response, Response::Status(_)));
    }
    node.wait_for_metric("bexley_queries_overloaded_total 0").await;
}
