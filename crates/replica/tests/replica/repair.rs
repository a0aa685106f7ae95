//! Which blocks an archive accepts in place of damaged or missing ones.

use std::sync::Arc;

use bexley_ledger::fixtures::{TestChain, assemble_batch};
use bexley_replica::*;
use bexley_types::*;

use crate::{node::*, order_log::create_log};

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

fn start_order_log_archive(chain: &TestChain) -> TestNode {
    let mut config = ReplicaConfig::new(Role::Matcher);
    config.order_log.is_archive = true;
    TestNode::start(chain, config, Arc::default())
}

/// Epoch 0 is sealed after the batches 1 to 3, epoch 1 is closed, and an archive has no block of
/// either. Returns how many blocks it inserts of a log that epoch 0's keys sign over `batch_nonces`.
fn count_inserted_log_blocks(batch_nonces: &[u128]) -> usize {
    count_inserted_blocks_of_epoch(batch_nonces, Epoch(0))
}

/// The last supplied block claims `epoch`.
fn count_inserted_blocks_of_epoch(batch_nonces: &[u128], epoch: Epoch) -> usize {
    let mut chain = create_chain();
    let mut node = start_order_log_archive(&chain);
    let [sealed, mut supplied] = [&[1, 2, 3], batch_nonces].map(|nonces| {
        let batches = nonces.iter().map(|nonce| RequestBatch::new(*nonce, Vec::new()));
        create_log(&chain, &Vec::from_iter(batches.map(LogPayload::Requests)))
    });
    let last = &mut supplied.last_mut().unwrap().block;
    *last = Block::new(BlockHeader { epoch, ..last.get_header().clone() }, Vec::new());
    seal_first_epoch(&mut chain, &mut node, &sealed[2].block);
    close_second_epoch(&mut chain, &mut node);
    supply_log_blocks(&chain, &mut node, &supplied)
}

fn close_second_epoch(chain: &mut TestChain, node: &mut TestNode) {
    let closure = chain.create_proposal(GovernanceOperation::CloseEpoch {
        epoch: Epoch(1),
        expected_status: EpochStatus::Active,
        drain_period_us: 0,
    });
    commit_transaction(chain, node, closure);
    let schedule = chain.create_schedule(8..12);
    commit_transaction(chain, node, schedule);
    node.advance_time(SECOND_US);
}

/// Returns how many of `supplied`, which start at height 1, `node` inserts.
fn supply_log_blocks(chain: &TestChain, node: &mut TestNode, supplied: &[OrderLogBlock]) -> usize {
    let peer = chain.genesis.header.matchers.members[0].node_key;
    let end_height = BlockHeight(supplied.len() as u64 + 1);
    let encoded_blocks = supplied.iter().rev().map(encode_value).collect();
    let runs = ChainMessage::StoredHeights([BlockHeight(1)..end_height].into());
    for message in [runs, ChainMessage::Ancestors { end_height, encoded_blocks }] {
        node.receive_message(peer, &PeerMessage::OrderLog(message));
    }
    node.store.inserted_log_blocks.lock().unwrap().len()
}

#[test]
fn accepts_no_block_of_a_closed_generation_that_contradicts_a_seal() {
    assert_eq!(count_inserted_log_blocks(&[1, 2, 3]), 3);
    assert_eq!(count_inserted_log_blocks(&[1, 4]), 0, "a block that no child links to the seal");
    assert_eq!(count_inserted_log_blocks(&[1, 2, 4]), 0, "another block at the sealed height");
    assert_eq!(count_inserted_log_blocks(&[1, 2, 4, 5]), 0, "a block above the sealed height");
}

/// Epoch 0 is sealed at height 3, and a peer has only heights 1 and 2. Block 2 embeds a settled batch
/// of `batch_epoch` that names block 1. Returns how many of them an archive inserts.
fn count_blocks_inserted_from_a_batch(batch_epoch: Epoch, has_valid_proof: bool) -> usize {
    let mut chain = create_chain();
    let mut node = start_order_log_archive(&chain);
    let requests = LogPayload::Requests(RequestBatch::new(1, Vec::new()));
    let log_block_digest =
        create_log(&chain, &[requests.clone(), requests.clone()])[0].block.get_digest();
    let header =
        BatchHeader { epoch: batch_epoch, log_block_digest, ..chain.create_batch_header() };
    let batch = assemble_batch(header, []);
    let unrelated = create_chain().commit_block(1, &[], &[]).unwrap();
    let payload_digests = vec![batch.get_digest()];
    let header = BlockHeader { payload_digests, ..unrelated.block.get_header().clone() };
    let mut embedded = chain.finalize_block(Block::new(header, Vec::new()), vec![batch]);
    if !has_valid_proof {
        embedded.proof = unrelated.proof;
    }
    let log =
        create_log(&chain, &[requests.clone(), LogPayload::Settlement(embedded.into()), requests]);
    seal_first_epoch(&mut chain, &mut node, &log[2].block);
    close_second_epoch(&mut chain, &mut node);
    supply_log_blocks(&chain, &mut node, &log[..2])
}

#[test]
fn trusts_only_a_proven_batch_of_the_named_blocks_own_epoch() {
    assert_eq!(count_blocks_inserted_from_a_batch(Epoch(0), true), 1);
    assert_eq!(count_blocks_inserted_from_a_batch(Epoch(0), false), 0, "an invalid proof");
    assert_eq!(count_blocks_inserted_from_a_batch(Epoch(1), true), 0, "a batch of a later epoch");
}

#[test]
fn refuses_an_ancestor_that_claims_the_largest_epoch() {
    assert_eq!(count_inserted_blocks_of_epoch(&[1, 2, 3], Epoch(u64::MAX)), 0);
}

#[test]
fn ignores_a_block_in_the_answer_to_a_tip_request() {
    let config = ReplicaConfig::new(Role::Matcher);
    let mut node = TestNode::start(&create_chain(), config, Arc::default());
    let from_height = BlockHeight(u64::MAX);
    let peer = (0..100).find_map(|_| {
        node.advance_both_clocks(SECOND_US / 10);
        node.messages.drain(..).find_map(|(peer, message)| match message {
            PeerMessage::Settlement(ChainMessage::GetHistory { from_height: height }) => {
                (height == from_height).then_some(peer)
            }
            _ => None,
        })
    });
    let history =
        ChainMessage::History { from_height, encoded_blocks: vec![Vec::new()], tip: None };
    let peer = peer.expect("a stalled matcher asks for the tip");
    node.receive_message(peer, &PeerMessage::Settlement(history));
    node.advance_time(SECOND_US);
    assert_eq!(node.get_status().settlement.height, BlockHeight(0));
}
