//! Which blocks an archive accepts in place of damaged ones.

use std::sync::Arc;

use bexley_replica::*;
use bexley_types::*;

use crate::node::*;

/// Block 3 of a running archive is damaged. Returns whether it takes `supply_block`'s result.
fn accepts_replacement(supply_block: impl FnOnce(SettlementBlock) -> SettlementBlock) -> bool {
    let (mut chain, store) = (create_chain(), Arc::<MemoryStore>::default());
    let peer = chain.genesis.header.validators[0].node_key;
    let mut config = ReplicaConfig::new(Role::Validator);
    (config.settlement.is_archive, config.settlement.scrub_interval_us) = (true, SECOND_US);
    config.settlement.archives.push(PeerAddress { node_key: peer, address: "archive:1".into() });
    let mut node = TestNode::start(&chain, config, store.clone());
    let blocks: Vec<_> = (0..5).map(|_| chain.commit_block(1, &[], &[]).unwrap()).collect();
    blocks.iter().for_each(|block| node.announce_block(&chain, block.clone()));
    store.damaged_heights.lock().unwrap().insert(BlockHeight(3));
    (0..3).for_each(|_| node.advance_time(SECOND_US));
    let runs = vec![BlockHeight(1)..BlockHeight(4), BlockHeight(5)..BlockHeight(6)];
    node.receive_message(peer, &PeerMessage::Settlement(ChainMessage::StoredHeights(runs)));
    let encoded_blocks = vec![encode_value(&supply_block(blocks[2].clone()))];
    let ancestors = ChainMessage::Ancestors { end_height: BlockHeight(4), encoded_blocks };
    node.receive_message(peer, &PeerMessage::Settlement(ancestors));
    store.read_block(Tier::Settlement, BlockHeight(3)).is_some()
}

#[test]
fn accepts_only_the_proven_parent_of_the_next_block() {
    assert!(accepts_replacement(|block| block));
    let mut fork = create_chain();
    let forked = (0..3).map(|_| fork.commit_block(2, &[], &[]).unwrap()).last().unwrap();
    let proof = forked.proof.clone();
    assert!(!accepts_replacement(|_| forked));
    assert!(!accepts_replacement(|block| SettlementBlock { proof, ..block }));
}
