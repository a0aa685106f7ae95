use std::ops::Range;

use bexley_node::NodeRole;
use bexley_types::{client_protocol::*, *};

use crate::{fixtures::*, harness::*};

const CALL_ID: u64 = 7;

async fn subscribe(node: &TestNode, subscription: Subscription) -> TestClient {
    let mut client = node.connect().await;
    client.subscribe(CALL_ID, subscription).await;
    client
}

fn select_blocks(from_height: u64) -> Subscription {
    Subscription::Blocks { from_height: BlockHeight(from_height) }
}

async fn expect_heights(client: &mut TestClient, heights: Range<u64>) {
    for expected in heights {
        let height = match client.receive_response(CALL_ID).await {
            Response::Block(block) => block.block.get_header().height,
            Response::OrderLogBlock(block) => block.block.get_header().height,
            response => panic!("expected block {expected}, not {response:?}"),
        };
        assert_eq!(height.0, expected);
    }
}

async fn expect_error(client: &mut TestClient, call_id: u64, error: CallError) {
    assert_eq!(client.receive_response(call_id).await, Response::Error(error));
}

/// Returns the receipts' leaf indexes, after it checks their paths.
fn verify_extract(extract: &BatchExtract) -> Vec<u32> {
    for proven in &extract.receipts {
        assert_eq!(proven.path.compute_root(&proven.receipt), Some(extract.header.receipts_root));
    }
    extract.receipts.iter().map(|proven| proven.path.leaf_index).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn streams_history_and_live_blocks_without_gap_or_duplicate() {
    let files = NodeFiles::create(NodeRole::Validator);
    let node = files.start().await;
    let mut readers = Vec::new();
    for height in 1..=600 {
        node.emit_outputs(finalize_empty_blocks(height..=height)).await;
        if height % 50 == 0 {
            for from_height in [0, height, (height + 10).min(600)] {
                let mut client = subscribe(&node, select_blocks(from_height)).await;
                readers.push(tokio::spawn(async move {
                    expect_heights(&mut client, from_height.max(1)..601).await;
                    client.assert_idle().await;
                }));
            }
        }
    }
    for reader in readers {
        reader.await.unwrap();
    }
}

#[tokio::test]
async fn reports_absent_heights_as_pruned() {
    let files = NodeFiles::create(NodeRole::Validator);
    let node = files.start().await;
    node.emit_outputs(finalize_empty_blocks(5..8)).await;
    let mut client = subscribe(&node, select_blocks(4)).await;
    expect_error(&mut client, CALL_ID, CallError::Pruned { first_height: BlockHeight(5) }).await;
    client.subscribe(CALL_ID, select_blocks(5)).await;
    expect_heights(&mut client, 5..8).await;
    // The replica installed a snapshot.
    node.emit_outputs(finalize_empty_blocks(20..21)).await;
    expect_error(&mut client, CALL_ID, CallError::Pruned { first_height: BlockHeight(20) }).await;
}

#[tokio::test]
async fn extracts_one_market_with_valid_paths() {
    let files = NodeFiles::create(NodeRole::Validator);
    let node = files.start().await;
    let batches = vec![create_batch(0, 0, &[2, 1, 3, 1, 2]), create_batch(0, 1, &[2])];
    node.emit_outputs(finalize_block(create_block(1, 0, batches.clone()))).await;
    let mut clients = Vec::new();
    for (market, expected) in
        [(9, [vec![], vec![]]), (1, [vec![1, 3], vec![]]), (2, [vec![0, 4], vec![0]])]
    {
        let subscription =
            Subscription::MarketBlocks { market: MarketId(market), from_height: BlockHeight(1) };
        clients.push((subscribe(&node, subscription).await, expected));
    }
    for height in [1, 2] {
        for (client, expected) in &mut clients {
            let Response::BlockExtract(extract) = client.receive_response(CALL_ID).await else {
                panic!("expected an extract");
            };
            assert_eq!(extract.header.height.0, height);
            assert_eq!(extract.batches.iter().map(verify_extract).collect::<Vec<_>>(), *expected);
        }
        node.emit_outputs(finalize_block(create_block(height + 1, 0, batches.clone()))).await;
    }
}

#[tokio::test]
async fn stored_and_live_blocks_are_served_without_their_batches() {
    let files = NodeFiles::create(NodeRole::Validator);
    let node = files.start().await;
    let create_test_block = |height| create_block(height, 0, vec![create_batch(0, height, &[1])]);
    node.emit_outputs(finalize_block(create_test_block(1))).await;
    let from_height = BlockHeight(1);
    let mut client = subscribe(&node, Subscription::Transactions { from_height }).await;
    for height in [1, 2] {
        let block = create_test_block(height);
        let expected = BlockTransactions { block: block.block.clone(), proof: block.proof.clone() };
        assert_eq!(
            client.receive_response(CALL_ID).await,
            Response::BlockTransactions(expected.into())
        );
        node.emit_outputs(finalize_block(create_test_block(height + 1))).await;
    }
}

async fn expect_certified(client: &mut TestClient, generation: u32, batch_sequence: u64) {
    let Response::CertifiedExtract(extract) = client.receive_response(CALL_ID).await else {
        panic!("expected a certified extract");
    };
    let header = extract.batch.header;
    assert_eq!((header.book_generation.0, header.batch_sequence), (generation, batch_sequence));
    assert_eq!(verify_extract(&extract.batch), [1]);
}

#[tokio::test]
async fn certified_receipts_start_with_the_unresolved_batches() {
    let files = NodeFiles::create(NodeRole::Matcher);
    let node = files.start().await;
    let subscription = Subscription::CertifiedReceipts { market: MarketId(1) };
    let create_match = |generation, sequence| create_batch(generation, sequence, &[0, 1]);
    let batches =
        [create_match(0, 0), create_match(0, 1), create_batch(0, 2, &[0]), create_match(0, 3)];
    node.emit_outputs(batches.map(certify_batch)).await;
    node.emit_outputs(finalize_block(create_block(1, 0, vec![create_match(0, 0)]))).await;
    let mut client = subscribe(&node, subscription.clone()).await;
    expect_certified(&mut client, 0, 1).await;
    expect_certified(&mut client, 0, 3).await;

    // A forced closure voids batches 1 to 3, and generation 1 reuses their sequences.
    node.emit_outputs(finalize_block(create_block(2, 1, Vec::new()))).await;
    let mut late_client = subscribe(&node, subscription).await;
    late_client.assert_idle().await;
    node.emit_outputs([create_match(0, 4), create_match(1, 1)].map(certify_batch)).await;
    expect_certified(&mut client, 1, 1).await;
    expect_certified(&mut late_client, 1, 1).await;
}

#[tokio::test]
async fn order_log_ends_explicitly_before_a_new_generation() {
    let files = NodeFiles::create(NodeRole::Matcher);
    let node = files.start().await;
    node.emit_outputs((1..3).flat_map(execute_log_block)).await;
    let mut client = subscribe(&node, Subscription::OrderLog { from_height: BlockHeight(0) }).await;
    expect_heights(&mut client, 1..3).await;
    let first_height = BookGeneration(1).get_anchor_height().0 + 1;
    node.emit_outputs([3, first_height].into_iter().flat_map(execute_log_block)).await;
    expect_heights(&mut client, 3..4).await;
    let from_height = BlockHeight(first_height);
    expect_error(&mut client, CALL_ID, CallError::Pruned { first_height: from_height }).await;
    client.subscribe(CALL_ID, Subscription::OrderLog { from_height }).await;
    expect_heights(&mut client, first_height..first_height + 1).await;
}

#[tokio::test]
async fn limits_subscriptions_and_frees_an_ended_one() {
    let mut files = NodeFiles::create(NodeRole::Validator);
    files.config.limits.max_subscriptions_per_connection = 1;
    let node = files.start().await;
    let mut client = subscribe(&node, Subscription::OrderLog { from_height: BlockHeight(1) }).await;
    expect_error(&mut client, CALL_ID, CallError::Unsupported).await;
    client.subscribe(1, select_blocks(1)).await;
    client.subscribe(2, select_blocks(1)).await;
    expect_error(&mut client, 2, CallError::Overloaded).await;
    client.send_call(1, Call::Unsubscribe).await;
    client.subscribe(CALL_ID, select_blocks(2)).await;
    client.assert_idle().await;
    node.emit_outputs(finalize_empty_blocks(1..3)).await;
    expect_heights(&mut client, 2..3).await;
    client.subscribe(CALL_ID, select_blocks(u64::MAX)).await;
    client.assert_idle().await;
}
