//! How the transfer, the verification and the commit of histories overlap.

use bexley_replica::*;
use bexley_types::*;

use crate::node::*;

const BLOCKS_PER_HISTORY: usize = 2;

fn start_follower(block_count: usize) -> (TestNode, Vec<SettlementBlock>) {
    let mut chain = create_chain();
    let node = TestNode::start(&chain, ReplicaConfig::new(Role::Validator), Default::default());
    (node, (0..block_count).map(|_| chain.commit_block(1, &[], &[]).unwrap()).collect())
}

/// Removes all sent messages, and returns the peer and `from_height` of the history request among them.
fn take_request(node: &mut TestNode) -> Option<(NodeKey, BlockHeight)> {
    node.messages.drain(..).find_map(|(peer, message)| match message {
        PeerMessage::Settlement(ChainMessage::GetHistory { from_height }) => {
            Some((peer, from_height))
        }
        _ => None,
    })
}

/// Answers as a peer that has `blocks`.
fn answer_request(
    node: &mut TestNode,
    (peer, from_height): (NodeKey, BlockHeight),
    blocks: &[SettlementBlock],
) {
    let SettlementBlock { block, proof, .. } = blocks.last().unwrap().clone();
    let requested = blocks.iter().skip(from_height.0 as usize - 1).take(BLOCKS_PER_HISTORY);
    let (encoded_blocks, tip) =
        (requested.map(encode_value).collect(), Some(ProvenBlock { block, proof }));
    let history = ChainMessage::History { from_height, encoded_blocks, tip };
    node.receive_message(peer, &PeerMessage::Settlement(history));
}

/// Answers each request at once, and returns their heights.
fn answer_requests(node: &mut TestNode, blocks: &[SettlementBlock]) -> Vec<u64> {
    let heights = std::iter::from_fn(|| {
        let request = take_request(node)?;
        answer_request(node, request, blocks);
        Some(request.1.0)
    });
    heights.collect()
}

#[test]
fn catches_up_although_transfer_and_verification_together_are_slower_than_the_chain() {
    const BLOCK_INTERVAL_MS: usize = 14;
    const TRANSFER_MS: usize = 20;
    const INITIAL_LAG: usize = 70;
    const DURATION_MS: usize = 3_000;
    let (mut node, blocks) = start_follower(INITIAL_LAG + DURATION_MS / BLOCK_INTERVAL_MS);
    node.critical_job_us = 15 * MILLISECOND_US;
    let mut pending = None;
    let lags = (0..DURATION_MS).map(|time_ms| {
        let tip_height = INITIAL_LAG + time_ms / BLOCK_INTERVAL_MS;
        node.advance_time(MILLISECOND_US);
        if let Some((request, _)) = pending.take_if(|(_, due_ms)| *due_ms == time_ms) {
            answer_request(&mut node, request, &blocks[..tip_height]);
        }
        pending = pending.or(take_request(&mut node).map(|it| (it, time_ms + TRANSFER_MS)));
        tip_height - node.get_status().settlement.height.0 as usize
    });
    let min_lag = lags.min().unwrap();
    assert!(min_lag <= BLOCKS_PER_HISTORY, "the node stayed {min_lag} blocks behind");
}

#[test]
fn holds_at_most_three_unverified_histories_and_commits_none_of_them() {
    let (mut node, blocks) = start_follower(20);
    node.critical_job_us = MILLISECOND_US;
    node.advance_time(0);
    assert_eq!(answer_requests(&mut node, &blocks), [1, 3, 5]);
    assert_eq!(node.get_status().settlement.height.0, 0);
    node.advance_time(MILLISECOND_US);
    assert_eq!(node.get_status().settlement.height.0, 6);
    assert_eq!(answer_requests(&mut node, &blocks), [7, 9, 11]);
}

#[test]
fn a_history_is_not_continued_with_a_block_that_is_here() {
    let mut chain = create_chain();
    let mut node = TestNode::start(&chain, ReplicaConfig::new(Role::Validator), Default::default());
    let blocks: Vec<_> = (0..8).map(|_| chain.commit_block(1, &[], &[]).unwrap()).collect();
    node.advance_time(0);
    let request = take_request(&mut node).unwrap();
    blocks[2..6].iter().for_each(|block| node.announce_block(&chain, block.clone()));
    node.critical_job_us = MILLISECOND_US;
    answer_request(&mut node, request, &blocks);
    assert_eq!(take_request(&mut node), None);
    node.advance_time(MILLISECOND_US);
    assert_eq!(answer_requests(&mut node, &blocks), [7]);
}

#[test]
fn requests_an_invalid_block_again_and_commits_no_later_one_before_it() {
    let (mut node, blocks) = start_follower(20);
    let mut forged = blocks.clone();
    forged[1].proof = blocks[0].proof.clone();
    node.critical_job_us = MILLISECOND_US;
    node.advance_time(0);
    assert_eq!(answer_requests(&mut node, &forged), [1, 3, 5]);
    node.advance_time(MILLISECOND_US);
    assert_eq!(node.get_status().settlement.height.0, 1);
    // The blocks from 3 to 6 are here already.
    assert_eq!(answer_requests(&mut node, &blocks), [2]);
    node.advance_time(MILLISECOND_US);
    assert_eq!(node.get_status().settlement.height.0, 6);
    assert_eq!(answer_requests(&mut node, &blocks)[0], 7);
}

#[test]
fn commits_in_order_when_later_histories_are_verified_first() {
    let (mut node, blocks) = start_follower(7);
    node.critical_job_us = MILLISECOND_US;
    node.advance_time(0);
    assert_eq!(answer_requests(&mut node, &blocks), [1, 3, 5]);
    node.running_jobs.make_contiguous().reverse();
    node.running_jobs[2].0 = node.now.monotonic.add_us(2 * MILLISECOND_US);
    for expected_height in [0, 6] {
        node.advance_time(MILLISECOND_US);
        assert_eq!(node.get_status().settlement.height.0, expected_height);
    }
    assert_eq!(answer_requests(&mut node, &blocks), [7]);
}

#[test]
fn does_not_prefer_a_peer_that_claims_a_distant_tip_and_sends_no_valid_block() {
    const ROUND_COUNT: usize = 200;
    let (mut node, blocks) = start_follower(20);
    // Each block is at a wrong height.
    let (forged, mut repeat_count, mut last_peer) = (&blocks[1..], 0, None);
    node.critical_job_us = MILLISECOND_US;
    for _ in 0..ROUND_COUNT {
        node.advance_time(SECOND_US);
        let request = take_request(&mut node).unwrap();
        repeat_count += usize::from(last_peer == Some(request.0));
        answer_request(&mut node, request, forged);
        while let Some(continuation) = take_request(&mut node) {
            last_peer = Some(continuation.0);
            answer_request(&mut node, continuation, forged);
        }
    }
    // A random one of four peers repeats in a quarter of the rounds, and a preferred one in 81%.
    assert!((1..ROUND_COUNT / 2).contains(&repeat_count), "{repeat_count} repeats");
    assert_eq!(node.get_status().settlement.height.0, 0);
}
