//! What one peer, or one host with many keys, can make a node do.

use std::net::IpAddr;

use bexley_ledger::fixtures::{TestChain, create_unlock_receipt};
use bexley_matching::MatchingEngine;
use bexley_replica::*;
use bexley_types::*;

use crate::{node::*, order_log::create_log};

const SUBSCRIBE: PeerMessage =
    PeerMessage::Settlement(ChainMessage::Subscribe { with_payloads: false });

/// Reports a link from the key `key_byte` on the host `host_byte`. No socket exists.
fn connect_peer(node: &mut TestNode, key_byte: u8, host_byte: u8) -> NodeKey {
    let peer = Ed25519PublicKey([key_byte; 32]);
    let source = Some(IpAddr::from([127, 0, 0, host_byte]));
    node.handle_input(Input::LinkChanged { peer, is_connected: true, source });
    peer
}

/// Returns the number of messages with which `node` answers `request`.
fn count_responses(node: &mut TestNode, peer: NodeKey, request: &PeerMessage) -> usize {
    node.messages.clear();
    node.receive_message(peer, request);
    node.messages.iter().filter(|(recipient, _)| *recipient == peer).count()
}

fn list_subscribers(chain: &mut TestChain, node: &mut TestNode) -> Vec<NodeKey> {
    node.messages.clear();
    let block = chain.commit_block(1, &[], &[]).unwrap();
    node.announce_block(chain, block);
    let is_announcement = |(_, message): &&(NodeKey, PeerMessage)| {
        matches!(message, PeerMessage::Settlement(ChainMessage::Announcement { .. }))
    };
    node.messages.iter().filter(is_announcement).map(|(recipient, _)| *recipient).collect()
}

#[test]
fn new_keys_do_not_renew_a_hosts_request_budget() {
    let chain = create_chain();
    let mut node = TestNode::start(&chain, ReplicaConfig::new(Role::Validator), Default::default());
    let request = PeerMessage::Settlement(ChainMessage::GetHistory { from_height: BlockHeight(1) });
    let first_key = connect_peer(&mut node, 1, 1);
    assert!((0..3_000).any(|_| count_responses(&mut node, first_key, &request) == 0));
    let (second_key, other_host) = (connect_peer(&mut node, 2, 1), connect_peer(&mut node, 3, 2));
    let validator = chain.genesis.header.validators[0].node_key;
    let response_counts =
        [second_key, other_host, validator].map(|peer| count_responses(&mut node, peer, &request));
    assert_eq!(response_counts, [0, 1, 1]);
}

#[test]
fn one_host_cannot_hold_every_subscription() {
    let mut chain = create_chain();
    let mut node = TestNode::start(&chain, ReplicaConfig::new(Role::Validator), Default::default());
    for (key_byte, host_byte) in (0..40).map(|key| (key, 1)).chain([(100, 2), (41, 1)]) {
        let peer = connect_peer(&mut node, key_byte, host_byte);
        node.receive_message(peer, &SUBSCRIBE);
    }
    let subscribers = list_subscribers(&mut chain, &mut node);
    assert_eq!(subscribers.len(), 32);
    assert!(subscribers.contains(&Ed25519PublicKey([100; 32])));
}

#[test]
fn many_hosts_cannot_exclude_a_configured_follower() {
    let (mut chain, node_key) = (create_chain(), Ed25519PublicKey([40; 32]));
    let mut config = ReplicaConfig::new(Role::Validator);
    config.followers.push(PeerAddress { node_key, address: "127.0.0.1:1".into() });
    let mut node = TestNode::start(&chain, config, Default::default());
    for index in 0..=40 {
        let peer = connect_peer(&mut node, index, index);
        node.receive_message(peer, &SUBSCRIBE);
    }
    let subscribers = list_subscribers(&mut chain, &mut node);
    assert_eq!((subscribers.len(), subscribers.last()), (33, Some(&node_key)));
}

#[test]
fn drops_a_members_large_frames_while_it_is_over_its_decoding_budget() {
    let mut chain = create_chain();
    let mut node = TestNode::start(&chain, ReplicaConfig::new(Role::Validator), Default::default());
    let receipts =
        (0..10_000).map(|index| create_unlock_receipt(index, AccountId(1), AssetId(0), 1));
    let batch = chain.create_batch(&receipts.collect::<Vec<_>>());
    let flood = PeerMessage::Settlement(ChainMessage::Payloads(vec![batch.clone()]));
    let [sender, other] = [0, 1].map(|index| chain.genesis.header.validators[index].node_key);
    (0..120).for_each(|_| node.receive_message(sender, &flood));
    let SettlementBlock { block, proof, payloads } = chain.commit_block(1, &[], &[batch]).unwrap();
    let (block, sent_at) = (ProvenBlock { block, proof }, Timestamp(0));
    let announcement =
        PeerMessage::Settlement(ChainMessage::Announcement { block, payloads, sent_at });
    let heights = [sender, other].map(|peer| {
        node.receive_message(peer, &announcement);
        node.get_status().settlement.height.0
    });
    assert_eq!(heights, [0, 1]);
}

#[test]
fn limits_the_certificates_that_a_peer_can_request() {
    let chain = create_chain();
    let mut node = start_matcher(&chain);
    let request = Request {
        book_generation: BookGeneration(0),
        account: AccountId(1),
        public_key: chain.genesis.create_owner(AccountId(1)).get_public_key(),
        request_id: 0,
        expires_at: chain.header.timestamp.add_us(SECOND_US),
        actions: vec![Action::Unlock { asset: AssetId(0), amount: Amount(1) }],
    };
    let signed = SignedRequest { request, signature: Ed25519Signature::ZERO };
    let log = create_log(&chain, &[LogPayload::Requests(RequestBatch::new(0, vec![signed]))]);
    node.send_log_history(&log, None);
    let anchor = BlockHeader::create_order_log_anchor(&chain.header, Epoch(0));
    let mut engine = MatchingEngine::new(chain.ledger.clone(), &anchor);
    let batches = engine.execute_block(&log[0].block, &log[0].payloads).unwrap().closed_batches;
    let certificate = chain.genesis.matchers.certify_batch(&batches[0]);
    let message = MatcherMessage::BatchCertificate { batch_sequence: 0, certificate };
    let matcher = chain.genesis.header.matchers.members[0].node_key;
    node.receive_message(matcher, &PeerMessage::Matcher(message));

    let request =
        PeerMessage::Matcher(MatcherMessage::GetCertificates { batch_sequences: vec![0; 64] });
    let peer = connect_peer(&mut node, 1, 1);
    let response_count: usize =
        (0..1_000).map(|_| count_responses(&mut node, peer, &request)).sum();
    assert!((8_000..9_000).contains(&response_count), "{response_count}");
    assert_eq!(count_responses(&mut node, matcher, &request), 64);
}
