//! Which order log tips make a node replace its state.

use bexley_ledger::fixtures::TestChain;
use bexley_replica::*;
use bexley_types::*;

use crate::node::*;

/// Returns a final block of `epoch` that publishes a checkpoint at its own height.
fn create_tip(chain: &TestChain, epoch: Epoch, height: BlockHeight) -> ProvenBlock {
    let mut header = BlockHeader::create_order_log_anchor(&chain.header, epoch);
    header.height = height;
    header.checkpoints.published = Some(Checkpoint { height, root: Digest::ZERO });
    finalize_log_header(chain, header)
}

/// Answers the node's next history request with `tip` alone.
fn starts_download(node: &mut TestNode, tip: ProvenBlock) -> bool {
    node.send_log_history(&[], Some(tip));
    (node.messages.iter()).any(|(_, message)| {
        matches!(message, PeerMessage::OrderLog(ChainMessage::GetManifest { .. }))
    })
}

/// Rotates to epoch 1, and returns the block that the seal names.
fn rotate_matchers(chain: &mut TestChain, node: &mut TestNode) -> ProvenBlock {
    let last = create_tip(chain, Epoch(0), BlockHeight(50));
    seal_first_epoch(chain, node, &last.block);
    last
}

#[test]
fn retired_keys_cannot_name_a_snapshot() {
    let mut chain = create_chain();
    let mut node = start_matcher(&chain);
    rotate_matchers(&mut chain, &mut node);
    assert!(!starts_download(&mut node, create_tip(&chain, Epoch(0), BlockHeight(1_000))));
    assert!(starts_download(&mut node, create_tip(&chain, Epoch(1), BlockHeight(1_000))));
}

#[test]
fn the_sealed_block_names_a_snapshot() {
    let mut chain = create_chain();
    let mut node = start_matcher(&chain);
    let last = rotate_matchers(&mut chain, &mut node);
    assert!(starts_download(&mut node, last));
}

#[test]
fn no_epoch_names_a_snapshot_until_the_settlement_chain_is_current() {
    let mut chain = create_chain();
    let (mut node, tip) = (start_matcher(&chain), create_tip(&chain, Epoch(0), BlockHeight(9)));
    assert!(!starts_download(&mut node, tip.clone()));
    let block = chain.commit_block(1, &[], &[]).unwrap();
    node.announce_block(&chain, block);
    assert!(starts_download(&mut node, tip));
}

#[test]
fn compromised_keys_cannot_outrun_a_forced_closure() {
    let mut chain = create_chain();
    let mut node = start_matcher(&chain);
    let block = chain.commit_block(1, &[], &[]).unwrap();
    node.announce_block(&chain, block);
    let next_generation_height = BookGeneration(1).get_anchor_height().next();
    assert!(!starts_download(&mut node, create_tip(&chain, Epoch(0), next_generation_height)));
    let (epoch, expected_status) = (Epoch(0), EpochStatus::Active);
    let operation =
        GovernanceOperation::CloseEpoch { epoch, expected_status, drain_period_us: SECOND_US };
    let closure = chain.create_proposal(operation);
    commit_transaction(&mut chain, &mut node, closure);
    assert!(!starts_download(&mut node, create_tip(&chain, epoch, BlockHeight(9))));
}
