//! A node that has a peer and no recent block, as in a minority partition.

use bexley_node::NodeRole;
use bexley_replica::Output;
use bexley_types::{client_protocol::*, *};

use crate::harness::*;

/// Returns the node of `files[0]`, and its peer.
async fn start_with_peer(files: &[NodeFiles; 2]) -> (TestNode, TestNode) {
    let (mut node, peer) = (files[0].start().await, files[1].start().await);
    let address = peer.handle.get_addresses().peer.to_string();
    node.emit_outputs([Output::AddPeer { peer: peer.node_key, address, is_persistent: true }])
        .await;
    node.receive_input().await;
    node.wait_for_metric("bexley_peer_connections 1").await;
    (node, peer)
}

#[tokio::test]
async fn a_matcher_whose_log_has_stalled_serves_accounts_but_no_book_or_order() {
    let mut files = [NodeRole::Matcher; 2].map(NodeFiles::create);
    // Only the lack of progress makes a block with this timestamp stale.
    let log_time = files[0].status.settlement.timestamp.add_us(3_600 * SECOND_US);
    files[0].status.log_position = Some(LogPosition { log_time, ..LogPosition::default() });
    let (mut node, _peer) = start_with_peer(&files).await;
    wait_until(async || node.handle.get_staleness().is_log_stale).await;

    let (mut client, account) = (node.connect().await, AccountId(1));
    client.send_call(1, Call::Query(Query::GetStatus)).await;
    assert!(matches!(client.receive_response(1).await, Response::Status(it) if !it.is_ready));
    let (min_height, min_log_height) = Default::default();
    let create_book_query = |max_level_count| Query::GetOrderBook {
        market: MarketId(0),
        max_level_count,
        min_log_height,
    };
    for (query, is_expected_served) in [
        (create_book_query(1), false),
        (Query::GetOrder { account, client_order_id: ClientOrderId(1), min_log_height }, false),
        (create_book_query(0), true),
        (Query::GetTradingAccount { account, min_log_height }, true),
        (Query::GetAccount { selector: AccountSelector::Id(account), min_height }, true),
        (Query::GetLedger { min_height }, true),
    ] {
        client.send_call(1, Call::Query(query.clone())).await;
        let caller = tokio::select! {
            (caller, _) = node.receive_query() => Some(caller),
            Response::Error(CallError::Unavailable { .. }) = client.receive_response(1) => None,
        };
        assert_eq!(caller.is_some(), is_expected_served, "{query:?}");
        if let Some(caller) = caller {
            let response = Response::Error(CallError::Unsupported);
            node.emit_outputs([Output::Respond { caller, response }]).await;
            client.receive_response(1).await;
        }
    }
}

#[tokio::test]
async fn a_validator_without_a_recent_block_is_not_ready_on_its_client_port() {
    let mut files = [NodeRole::Validator; 2].map(NodeFiles::create);
    files[0].status.settlement.timestamp = Timestamp(0);
    let (node, _peer) = start_with_peer(&files).await;
    let mut client = node.connect().await;
    client.send_call(1, Call::Query(Query::GetStatus)).await;
    let Response::Status(status) = client.receive_response(1).await else {
        panic!("expected a status");
    };
    assert!(!status.is_ready, "is_ready is true without a recent block");
}
