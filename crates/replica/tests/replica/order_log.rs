//! What a lagging follower stores and serves of the order log blocks that peers send it.

use bexley_ledger::fixtures::TestChain;
use bexley_replica::*;
use bexley_types::{client_protocol::*, *};

use crate::node::*;

/// Returns blocks of epoch 0 from height 1, the last of which ends the epoch.
pub fn create_log(chain: &TestChain, payloads: &[LogPayload]) -> Vec<OrderLogBlock> {
    let genesis_header = BlockHeader::from_genesis(&chain.genesis.header);
    let mut parent = BlockHeader::create_order_log_anchor(&genesis_header, Epoch(0));
    let create_block = |(payload, height): (&LogPayload, u64)| {
        let content = OrderLogContent {
            settlement_height: BlockHeight(matches!(payload, LogPayload::Settlement(_)).into()),
            ends_epoch: height == payloads.len() as u64,
        };
        let header = BlockHeader {
            view: View(height),
            height: BlockHeight(height),
            parent_view: parent.view,
            parent_digest: parent.compute_digest(),
            payload_digests: vec![payload.get_digest()],
            content: BlockContent::OrderLog(content),
            ..parent.clone()
        };
        let ProvenBlock { block, proof } = finalize_log_header(chain, header);
        parent = block.get_header().clone();
        OrderLogBlock { block, proof, payloads: vec![payload.clone()] }
    };
    payloads.iter().zip(1..).map(create_block).collect()
}

/// Returns a follower with an empty log after a rotation, the sealed log, and a forged one.
fn start_lagging_node() -> (TestNode, Vec<OrderLogBlock>, Vec<OrderLogBlock>) {
    let mut chain = create_chain();
    let mut node = start_matcher(&chain);
    let create_payload = |nonce| LogPayload::Requests(RequestBatch::new(nonce, Vec::new()));
    let sealed = create_log(&chain, &[1, 2, 3].map(create_payload));
    seal_first_epoch(&mut chain, &mut node, &sealed[2].block);
    (node, sealed, create_log(&chain, &[4, 5].map(create_payload)))
}

fn get_log_height(node: &TestNode) -> u64 {
    node.get_status().order_log.unwrap().height.0
}

fn read_order_book(node: &mut TestNode) -> Response {
    let (market, min_log_height) = (MarketId(0), BlockHeight(0));
    node.send_query(Query::GetOrderBook { market, max_level_count: 1, min_log_height })
}

#[test]
fn serves_and_stores_nothing_from_a_retired_epochs_block_that_the_seal_does_not_name() {
    let (mut node, _, forged) = start_lagging_node();
    node.send_log_history(&forged[..1], None);
    assert_eq!((get_log_height(&node), node.log_blocks.len()), (1, 0));
    assert_eq!(read_order_book(&mut node), Response::Error(CallError::Syncing));
    assert!(!node.get_status().is_ready);
    assert!(!node.events.iter().any(|event| matches!(event, Event::OrderLogExecuted { .. })));
}

#[test]
fn serves_the_sealed_block() {
    let (mut node, sealed, _) = start_lagging_node();
    node.send_log_history(&sealed, None);
    assert!(matches!(read_order_book(&mut node), Response::OrderBook { .. }));
    assert!(node.get_status().is_ready);
    assert_eq!(node.log_blocks, sealed);
}

#[test]
fn stores_no_forged_block_that_it_committed_before_its_ledger_had_the_seal() {
    for is_forged in [false, true] {
        let mut chain = create_chain();
        let mut node = start_matcher(&chain);
        let create_payload = |nonce| LogPayload::Requests(RequestBatch::new(nonce, Vec::new()));
        let [sealed, forged] =
            [[1, 2, 3], [4, 5, 6]].map(|nonces| create_log(&chain, &nonces.map(create_payload)));
        node.send_log_history(if is_forged { &forged } else { &sealed }, None);
        assert_eq!((get_log_height(&node), node.log_blocks.len()), (3, 0));
        // The ledger's blocks are too old to make it ready.
        node.advance_both_clocks(60 * SECOND_US);
        seal_first_epoch(&mut chain, &mut node, &sealed[2].block);
        assert_eq!(node.get_status().settlement.height, BlockHeight(2));
        assert_eq!(node.log_blocks, if is_forged { Vec::new() } else { sealed });
    }
}

/// Returns a follower that has deferred block 1 of the sealed log, and whose store has then recovered
/// from a read error of the segment that starts at index `first_index`.
fn relist_behind_deferred_block(first_index: usize) -> (TestNode, Vec<OrderLogBlock>) {
    let (mut node, sealed, _) = start_lagging_node();
    node.send_log_history(&sealed[..1], None);
    assert_eq!((get_log_height(&node), node.log_blocks.len()), (1, 0));
    *node.store.unlisted_log_blocks.lock().unwrap() = sealed[first_index..].to_vec();
    (0..4).for_each(|_| node.advance_time(5 * SECOND_US));
    assert!(!node.store.has_unlisted_blocks(Tier::OrderLog), "the segment stays unlisted");
    (node, sealed)
}

#[test]
fn replays_a_relisted_segment_behind_a_deferred_block() {
    let (node, _) = relist_behind_deferred_block(0);
    assert_eq!((get_log_height(&node), node.log_blocks.len()), (3, 0));
    assert!(node.get_status().is_ready);
}

#[test]
fn appends_no_deferred_block_below_a_relisted_segment() {
    let (mut node, sealed) = relist_behind_deferred_block(2);
    node.send_log_history(&sealed[1..], None);
    assert_eq!((get_log_height(&node), node.log_blocks.len()), (3, 0));
}

#[test]
fn ignores_an_announcement_of_a_retired_epoch() {
    let (mut node, _, mut forged) = start_lagging_node();
    let OrderLogBlock { block, proof, payloads } = forged.remove(0);
    let (block, sent_at) = (ProvenBlock { block, proof }, Timestamp(0));
    let retired_member = create_chain().genesis.header.matchers.members[0].node_key;
    let announcement = ChainMessage::Announcement { block, payloads, sent_at };
    node.receive_message(retired_member, &PeerMessage::OrderLog(announcement));
    assert_eq!(get_log_height(&node), 0);
}

#[test]
fn replaces_a_log_that_retired_keys_ended_early() {
    let mut chain = create_chain();
    let mut node = start_matcher(&chain);
    let log = create_log(&chain, &[LogPayload::Requests(RequestBatch::new(0, Vec::new()))]);
    let mut header = BlockHeader { height: BlockHeight(50), ..log[0].block.get_header().clone() };
    // A node that has not diverged has no use for a snapshot at its own height.
    header.checkpoints.published = Some(Checkpoint { height: BlockHeight(1), root: Digest::ZERO });
    let sealed = finalize_log_header(&chain, header);
    seal_first_epoch(&mut chain, &mut node, &sealed.block);
    node.send_log_history(&log, None);
    node.send_log_history(&[], Some(sealed));
    assert!(node.messages.iter().any(|(_, message)| {
        matches!(message, PeerMessage::OrderLog(ChainMessage::GetManifest { .. }))
    }));
}

#[test]
fn stores_an_embedded_settlement_block_only_with_a_valid_proof() {
    for has_own_copy in [false, true] {
        let mut chain = create_chain();
        let mut node = start_matcher(&chain);
        let genuine = chain.commit_block(1, &[], &[]).unwrap();
        let mut damaged = genuine.clone();
        damaged.proof = chain.commit_block(1, &[], &[]).unwrap().proof;
        if has_own_copy {
            node.announce_block(&chain, genuine.clone());
        }
        let [genuine_log, damaged_log] = [genuine.clone(), damaged]
            .map(|block| create_log(&chain, &[LogPayload::Settlement(block.into())]));
        node.send_log_history(&damaged_log, None);
        if !has_own_copy {
            assert_eq!(get_log_height(&node), 0);
            node.send_log_history(&genuine_log, None);
            // It stores the log once its ledger is ready.
            node.announce_block(&chain, genuine);
        }
        assert_eq!(node.log_blocks, genuine_log);
    }
}
