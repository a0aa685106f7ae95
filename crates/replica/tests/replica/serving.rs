//! What a node gives to a peer that it does not know.

use std::sync::Arc;

use bexley_ledger::fixtures::{TestChain, create_unlock_receipt};
use bexley_replica::*;
use bexley_types::*;

use crate::node::*;

const UNREGISTERED_PEER: NodeKey = Ed25519PublicKey([7; 32]);

#[test]
fn frame_tags_identify_exactly_the_requests() {
    for tags in (0..8).flat_map(|first| (0..32).map(move |second| [first, second])) {
        let bytes = [&tags[..], &[0; 1_024]].concat();
        let Ok(message) = <PeerMessage as borsh::BorshDeserialize>::deserialize(&mut &bytes[..])
        else {
            assert!(!PeerMessage::is_request_frame(&bytes), "{tags:?}");
            continue;
        };
        let text = format!("{message:?}");
        let is_request = ["Get", "LimitResponse", "Subscribe", "ValidatorEpoch"]
            .iter()
            .any(|name| text.starts_with(name) || text.contains(&format!("({name}")));
        assert_eq!(PeerMessage::is_request_frame(&bytes), is_request, "{text}");
    }
}

#[test]
fn serves_a_repeated_payload_once() {
    let mut chain = create_chain();
    let mut node = TestNode::start(&chain, ReplicaConfig::new(Role::Validator), Default::default());
    let batch = chain.create_batch(&[create_unlock_receipt(0, AccountId(1), AssetId(0), 1)]);
    let block = chain.commit_block(1, &[], std::slice::from_ref(&batch)).unwrap();
    node.announce_block(&chain, block);
    let digests = vec![batch.get_digest(), Digest::ZERO, batch.get_digest()];
    node.receive_message(
        UNREGISTERED_PEER,
        &PeerMessage::Settlement(ChainMessage::GetPayloads { digests }),
    );
    let response = node.messages.iter().find(|(peer, _)| *peer == UNREGISTERED_PEER);
    let Some((_, PeerMessage::Settlement(ChainMessage::Payloads(payloads)))) = response else {
        panic!("{response:?}")
    };
    assert_eq!(*payloads, [batch]);
}

/// The store has five blocks, and a snapshot after the last.
fn create_store_with_snapshot() -> (TestChain, Arc<MemoryStore>) {
    let (mut chain, store) = (create_chain(), Arc::<MemoryStore>::default());
    for height in (1..=5).map(BlockHeight) {
        let block = chain.commit_block(1, &[], &[]).unwrap();
        store.blocks.lock().unwrap().insert(height, encode_value(&block));
    }
    let mut chunks =
        [encode_value(&chain.header)].into_iter().chain(chain.ledger.clone().into_chunks());
    store
        .write_snapshot(SnapshotId { tier: Tier::Settlement, height: BlockHeight(5) }, &mut chunks);
    (chain, store)
}

#[test]
fn a_response_limit_applies_to_the_next_request() {
    let (chain, store) = create_store_with_snapshot();
    let mut node = TestNode::start(&chain, ReplicaConfig::new(Role::Validator), store);
    let request = ChainMessage::GetHistory { from_height: BlockHeight(1) };
    for message in [ChainMessage::LimitResponse { limit_bytes: 1 }, request.clone(), request] {
        node.receive_message(UNREGISTERED_PEER, &PeerMessage::Settlement(message));
    }
    let block_counts = node.messages.iter().filter_map(|(_, message)| match message {
        PeerMessage::Settlement(ChainMessage::History { encoded_blocks, .. }) => {
            Some(encoded_blocks.len())
        }
        _ => None,
    });
    assert_eq!(Vec::from_iter(block_counts), [1, 5]);
}

/// Restarts an archive from a snapshot after five blocks, and asks it twice.
fn request_durable_end(
    is_archive: bool,
    damaged_height: u64,
    first_height: u64,
) -> Option<BlockHeight> {
    let (chain, store) = create_store_with_snapshot();
    store.damaged_heights.lock().unwrap().insert(BlockHeight(damaged_height));
    let mut config = ReplicaConfig::new(Role::Validator);
    config.settlement.is_archive = is_archive;
    let mut node = TestNode::start(&chain, config, store);
    let request =
        ChainMessage::GetDurableHeights { heights: BlockHeight(first_height)..BlockHeight(9) };
    (0..2).for_each(|_| {
        node.receive_message(UNREGISTERED_PEER, &PeerMessage::Settlement(request.clone()))
    });
    node.messages.iter().find_map(|(_, message)| match message {
        PeerMessage::Settlement(ChainMessage::DurableHeights(heights)) => Some(heights.end),
        _ => None,
    })
}

#[test]
fn archive_confirms_only_blocks_that_it_can_read() {
    assert_eq!(request_durable_end(true, 0, 1), Some(BlockHeight(6)));
    assert_eq!(request_durable_end(true, 2, 3), Some(BlockHeight(6)));
    assert_eq!(request_durable_end(true, 2, 2), None);
    assert_eq!(request_durable_end(true, 3, 1), Some(BlockHeight(3)));
}

/// The ledger may list such a node as an archive, but it prunes.
#[test]
fn a_node_that_is_not_configured_as_an_archive_confirms_nothing() {
    assert_eq!(request_durable_end(false, 0, 1), None);
}

#[test]
fn a_node_that_restarts_at_its_snapshot_serves_that_block_as_its_tip() {
    let (chain, store) = create_store_with_snapshot();
    let mut node = TestNode::start(&chain, ReplicaConfig::new(Role::Validator), store);
    let request = ChainMessage::GetHistory { from_height: BlockHeight(1) };
    node.receive_message(UNREGISTERED_PEER, &PeerMessage::Settlement(request));
    let tip = node.messages.iter().find_map(|(_, message)| match message {
        PeerMessage::Settlement(ChainMessage::History { tip, .. }) => tip.as_ref(),
        _ => None,
    });
    assert_eq!(tip.map(|tip| tip.block.get_header()), Some(&chain.header));
}
