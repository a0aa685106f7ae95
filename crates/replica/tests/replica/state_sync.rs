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
    let block = Block::new(header, Vec::new());
    let vote = Vote::Finalize(block.get_reference());
    let message = vote.create_signing_message(&chain.genesis.chain_id, Tier::OrderLog, epoch);
    let node_signers = chain.matchers[&epoch].node_signers.iter();
    let signatures = node_signers.map(|signer| signer.sign_message(&message)).collect();
    let signature = QuorumSignature::List { signers: SignerBitmap(vec![0b1111]), signatures };
    let certificate = VoteCertificate { epoch, vote, signature };
    ProvenBlock { block, proof: FinalityProof { descendants: Vec::new(), certificate } }
}

/// Answers the node's next history request with `tip` alone.
fn starts_download(node: &mut TestNode, tip: ProvenBlock) -> bool {
    node.messages.clear();
    node.advance_time(5 * SECOND_US);
    let request = node.messages.drain(..).find_map(|(peer, message)| match message {
        PeerMessage::OrderLog(ChainMessage::GetHistory { from_height }) => {
            Some((peer, from_height))
        }
        _ => None,
    });
    let (peer, from_height) = request.expect("a stalled node asks for history");
    let history = ChainMessage::History { from_height, encoded_blocks: Vec::new(), tip: Some(tip) };
    node.receive_message(peer, &PeerMessage::OrderLog(history));
    (node.messages.iter()).any(|(_, message)| {
        matches!(message, PeerMessage::OrderLog(ChainMessage::GetManifest { .. }))
    })
}

fn start_matcher(chain: &TestChain) -> TestNode {
    TestNode::start(chain, ReplicaConfig::new(Role::Matcher), Default::default())
}

fn commit_transaction(chain: &mut TestChain, node: &mut TestNode, transaction: Transaction) {
    let block = chain.commit_block(1, &[transaction], &[]).unwrap();
    assert!(block.block.get_transactions()[0].outcome.is_ok());
    node.announce_block(chain, block);
}

/// Rotates to epoch 1, and returns the block that the seal names.
fn rotate_matchers(chain: &mut TestChain, node: &mut TestNode) -> ProvenBlock {
    let schedule = chain.create_schedule(4..8);
    commit_transaction(chain, node, schedule);
    let last = create_tip(chain, Epoch(0), BlockHeight(50));
    let (retired, successor) = (&chain.matchers[&Epoch(0)], &chain.matchers[&Epoch(1)].set);
    let seal = EpochSeal {
        final_log_height: BlockHeight(50),
        final_log_digest: last.block.get_digest(),
        ..retired.create_seal(successor, &[], 0)
    };
    commit_transaction(chain, node, retired.sign_seal(&chain.genesis.chain_id, seal));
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
