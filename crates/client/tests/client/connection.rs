use bexley_client::{ClientError, NodeConnection, NodeEndpoint};
use bexley_types::{
    ActionEffect, BlockHeight,
    client_protocol::{CallError, Query, Response, Subscription},
};
use tokio::task::JoinSet;

use crate::mock::*;

fn open_connection(cluster: &MockCluster, edit: impl FnOnce(&mut NodeEndpoint)) -> NodeConnection {
    let genesis = cluster.read(|state| state.chain.genesis.header.clone());
    let mut endpoint = NodeEndpoint::from(&genesis.matchers.members[0]);
    edit(&mut endpoint);
    NodeConnection::open(endpoint, genesis.compute_chain_id())
}

#[tokio::test]
async fn routes_each_pipelined_response_to_its_call() {
    let cluster = MockCluster::start().await;
    let connection = open_connection(&cluster, |_| {});
    let calls = (0..5_000).map(|order_count| {
        let (connection, request) = (connection.clone(), create_request(0, order_count.into()));
        async move {
            let response = connection.query(Query::SubmitRequest(request)).await;
            let Ok(Response::Request(Ok(ack))) = response else { panic!("{response:?}") };
            ack.results == [Ok(ActionEffect::Cancelled { order_count })]
        }
    });
    assert_eq!(limit_time(JoinSet::from_iter(calls).join_all()).await, [true; 5_000]);
}

#[tokio::test]
async fn unsubscribes_when_an_unread_stream_is_dropped() {
    let cluster = MockCluster::start().await;
    cluster.update(|state| state.commit_empty_blocks(50));
    let connection = open_connection(&cluster, |_| {});
    let subscription = Subscription::Blocks { from_height: BlockHeight(1) };
    let mut stream = connection.subscribe(subscription).await.unwrap();
    assert!(matches!(stream.recv().await, Ok(Response::Block(_))));
    drop(stream);
    assert!(limit_time(connection.get_status()).await.unwrap().is_ready);
    assert_eq!(cluster.read(|state| state.unsubscribe_count), 1);
}

#[tokio::test]
async fn reports_call_errors_and_disconnection() {
    let cluster = MockCluster::start().await;
    let connection = open_connection(&cluster, |_| {});
    let subscription = Subscription::OrderLog { from_height: BlockHeight(1) };
    let error = connection.subscribe(subscription).await.unwrap().recv().await.unwrap_err();
    assert_eq!(error, ClientError::Call(CallError::Unsupported));
    cluster.set_fault([0], Fault::Down);
    for _ in 0..2 {
        let result = limit_time(connection.get_status()).await;
        assert!(matches!(result, Err(ClientError::Connection { .. })), "{result:?}");
    }
    assert!(connection.is_closed());
}

#[tokio::test]
async fn refuses_a_node_with_another_key() {
    let cluster = MockCluster::start().await;
    let other_key = cluster.read(|state| state.chain.genesis.header.validators[0].node_key);
    let connection = open_connection(&cluster, |endpoint| endpoint.node_key = other_key);
    let error = limit_time(connection.get_status()).await.unwrap_err();
    assert!(error.to_string().contains("node key"), "{error}");
}

#[tokio::test]
async fn uses_the_listed_address_while_the_announced_one_hangs() {
    let (cluster, listener) =
        (MockCluster::start().await, std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let announced_address = Some(listener.local_addr().unwrap().to_string());
    let connection = open_connection(&cluster, |it| it.announced_address = announced_address);
    connection.get_status().await.unwrap();
}
