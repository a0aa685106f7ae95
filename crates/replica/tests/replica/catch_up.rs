//! Where a node looks for final blocks that history requests do not return.

use bexley_replica::*;
use bexley_types::*;

use crate::node::*;

/// After a power loss everywhere, final blocks can be in vote logs only, which serve no history.
#[test]
fn fetches_a_distant_parent_once_commits_stall() {
    let mut chain = create_chain();
    let mut node = TestNode::start(&chain, ReplicaConfig::new(Role::Validator), Default::default());
    let last = (0..40).map(|_| chain.commit_block(1, &[], &[]).unwrap()).last().unwrap();
    let parent_digest = last.block.get_header().parent_digest;
    node.announce_block(&chain, last);
    let mut requests_parent_within = |duration_us: u64| {
        (0..10).for_each(|_| node.advance_time(duration_us / 10));
        node.messages.iter().any(|(_, message)| {
            matches!(message, PeerMessage::Settlement(ChainMessage::GetBlock { digest })
                if *digest == parent_digest)
        })
    };
    assert!(!requests_parent_within(SECOND_US));
    assert!(requests_parent_within(2 * SECOND_US));
}

/// The closed set may be gone, and the next one needs the blocks of a sealed backlog.
#[test]
fn follows_the_order_log_of_an_archive_after_a_forced_closure() {
    let (mut chain, node_key) = (create_chain(), Ed25519PublicKey([7; 32]));
    let mut config = ReplicaConfig::new(Role::Matcher);
    config.order_log.archives.push(PeerAddress { node_key, address: "archive:1".into() });
    let mut node = TestNode::start(&chain, config, Default::default());
    let subscribes_to_archive = |node: &mut TestNode| {
        (0..60).for_each(|_| node.advance_time(SECOND_US));
        node.messages.iter().any(|(peer, message)| {
            *peer == node_key
                && matches!(message, PeerMessage::OrderLog(ChainMessage::Subscribe { .. }))
        })
    };
    assert!(!subscribes_to_archive(&mut node));
    let (epoch, expected_status) = (Epoch(0), EpochStatus::Active);
    let closure = GovernanceOperation::CloseEpoch { epoch, expected_status, drain_period_us: 0 };
    let closure = chain.create_proposal(closure);
    let block = chain.commit_block(1, &[closure], &[]).unwrap();
    node.announce_block(&chain, block);
    assert!(subscribes_to_archive(&mut node));
}

#[test]
fn stops_before_the_first_block_of_rules_that_it_lacks() {
    let mut chain = create_chain();
    let mut node = TestNode::start(&chain, ReplicaConfig::new(Role::Validator), Default::default());
    let activation =
        RulesActivation { version: RulesVersion::NEWEST.next(), height: BlockHeight(3) };
    let proposal = chain.create_proposal(GovernanceOperation::ActivateRules(activation));
    commit_transaction(&mut chain, &mut node, proposal);
    assert_eq!(node.stop_reason, None);
    let block = chain.commit_block(1, &[], &[]).unwrap();
    node.announce_block(&chain, block);
    let expected = format!("block 3 executes under rules version {}", activation.version);
    assert!(node.stop_reason.unwrap().starts_with(&expected));
}

/// On a slow link, announcements would leave too little bandwidth for the remaining histories.
#[test]
fn a_ready_follower_subscribes_only_once_its_histories_are_fast() {
    const SLOW_US: u64 = SECOND_US * 11 / 10;
    let mut chain = create_chain();
    let blocks: Vec<_> = (0..20).map(|_| chain.commit_block(1, &[], &[]).unwrap()).collect();
    // Answers the next request for blocks, and returns whether the node has subscribed meanwhile.
    let send_history = |node: &mut TestNode, last_height: usize, tip_height: usize, latency_us| {
        let SettlementBlock { block, proof, .. } = blocks[tip_height - 1].clone();
        let tip = Some(ProvenBlock { block, proof });
        loop {
            let request = node.messages.drain(..).find_map(|(peer, message)| match message {
                PeerMessage::Settlement(ChainMessage::GetHistory { from_height }) => {
                    Some((peer, from_height))
                }
                _ => None,
            });
            let Some((peer, from_height)) = request else {
                node.advance_time(SECOND_US / 100);
                continue;
            };
            node.advance_time(latency_us);
            let has_subscribed = node.messages.iter().any(|(_, message)| {
                matches!(message, PeerMessage::Settlement(ChainMessage::Subscribe { .. }))
            });
            let requested = blocks[..last_height].iter().skip(from_height.0 as usize - 1);
            let encoded_blocks = requested.map(encode_value).collect();
            let history = ChainMessage::History { from_height, encoded_blocks, tip: tip.clone() };
            node.receive_message(peer, &PeerMessage::Settlement(history));
            if from_height != BlockHeight(u64::MAX) {
                assert_eq!(node.get_status().settlement.height.0, last_height as u64);
                return has_subscribed;
            }
        }
    };
    // Over a long round trip no history is fast, and the tenth ends the catch-up.
    for (last_height, last_latency_us) in [(7, 0), (14, SLOW_US)] {
        let mut node = start_matcher(&create_chain());
        send_history(&mut node, 2, 5, 0);
        for height in 5..last_height {
            assert!(!send_history(&mut node, height, height, SLOW_US), "subscribed at {height}");
            assert!(node.replica.get_readiness().is_settlement_ready);
        }
        send_history(&mut node, last_height, last_height, last_latency_us);
        let height = last_height + 1;
        assert!(send_history(&mut node, height, height, SLOW_US), "no subscription at {height}");
    }
}

#[test]
fn a_follower_replaces_a_publisher_whose_announcements_have_invalid_proofs() {
    for is_proof_valid in [true, false] {
        let mut chain = create_chain();
        let mut node = start_matcher(&chain);
        let mut publishers = Vec::new();
        for _ in 0..200 {
            publishers.extend(node.messages.drain(..).filter_map(|(peer, message)| {
                matches!(message, PeerMessage::Settlement(ChainMessage::Subscribe { .. }))
                    .then_some(peer)
            }));
            if let Some(publisher) = publishers.last() {
                let SettlementBlock { block, mut proof, payloads } =
                    chain.commit_block(SECOND_US / 20, &[], &[]).unwrap();
                if !is_proof_valid {
                    proof = chain.commit_block(0, &[], &[]).unwrap().proof;
                    chain = create_chain();
                }
                let (block, sent_at) = (ProvenBlock { block, proof }, node.now.wall);
                let message = ChainMessage::Announcement { block, payloads, sent_at };
                node.receive_message(*publisher, &PeerMessage::Settlement(message));
            }
            node.advance_both_clocks(SECOND_US / 20);
        }
        publishers.dedup();
        assert_eq!(publishers.len() == 1, is_proof_valid, "{} publishers", publishers.len());
    }
}

/// An archive without a snapshot adopts its whole history store while it runs.
#[test]
fn a_running_node_replays_a_long_history_in_several_polls() {
    const BLOCK_COUNT: u64 = 1_000;
    let (mut chain, store) = (create_chain(), std::sync::Arc::<MemoryStore>::default());
    let mut node = TestNode::start(&chain, ReplicaConfig::new(Role::Validator), store.clone());
    let blocks: Vec<_> =
        (0..BLOCK_COUNT).map(|_| encode_value(&chain.commit_block(1, &[], &[]).unwrap())).collect();
    store.insert_blocks(Tier::Settlement, BlockHeight(1), &blocks);
    node.now.monotonic = node.now.monotonic.add_us(6 * SECOND_US);
    node.replica.poll(node.now, &mut Vec::new());
    let height = node.get_status().settlement.height;
    assert!((1..BLOCK_COUNT).contains(&height.0), "one poll reached height {height}");
    node.advance_time(0);
    assert_eq!(node.get_status().settlement.height.0, BLOCK_COUNT);
}

#[test]
fn a_starting_node_asks_four_silent_validators_for_their_tips_within_2_s() {
    let mut node = start_matcher(&create_chain());
    (0..200).for_each(|_| node.advance_time(SECOND_US / 100));
    let recipients = node.messages.iter().filter_map(|(peer, message)| {
        matches!(message, PeerMessage::Settlement(ChainMessage::GetHistory { .. })).then_some(peer)
    });
    assert_eq!(recipients.collect::<std::collections::BTreeSet<_>>().len(), 4);
}
