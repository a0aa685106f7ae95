//! The grid with `uses_pipelined_votes`. All times are simulated.

use std::{cell::Cell, rc::Rc};

use bexley_consensus::{Broadcast, Message, VoteRecord, create_block_vote};
use bexley_crypto::NativeCrypto;
use bexley_types::{Block, BlockHeader, MILLISECOND_US, SECOND_US, Tier, Vote};

use crate::harness::{Cluster, Variant};

fn start_cluster(member_count: usize) -> Cluster {
    let cluster = Cluster::create_stopped(Tier::Settlement, member_count, 1);
    cluster.with_variant(Variant::PipelinedVotes).start_voting()
}

fn is_pipelined(header: &BlockHeader) -> bool {
    matches!(create_block_vote(&Block::from_header(header.clone())), Vote::Pipelined { .. })
}

fn count_pipelined_blocks(cluster: &Cluster) -> usize {
    cluster.checker.chain.iter().filter(|(header, _)| is_pipelined(header)).count()
}

fn list_logged_votes(cluster: &Cluster, index: usize) -> Vec<Vote> {
    let get_vote = |record: &VoteRecord| match record {
        VoteRecord::Vote(vote) => Some(*vote),
        _ => None,
    };
    cluster.nodes[index].disk.records.iter().filter_map(get_vote).collect()
}

#[test]
fn costs_one_vote_and_one_pairing_per_block() {
    for member_count in [23, 100, 1_000] {
        let mut cluster = start_cluster(member_count);
        let (height, pairing_count) = (cluster.get_height(), cluster.keys.get_pairing_count());
        let (message_count, vote_count) =
            (cluster.message_count, list_logged_votes(&cluster, 0).len());
        cluster.wait_for_blocks(100);
        let node_view_count = (100 * member_count) as f64;
        let pairings = (cluster.keys.get_pairing_count() - pairing_count) as f64 / node_view_count;
        let messages = (cluster.message_count - message_count) as f64 / node_view_count;
        let latency_us = cluster.find_median_latency_us(height);
        println!("{member_count}: {latency_us} us, {pairings:.2} pairings, {messages:.2} messages");
        assert_eq!(cluster.count_lost_views(0), 0);
        assert!(pairings < 1.1 && messages < 2.5);
        assert!(list_logged_votes(&cluster, 0).len() - vote_count < 110);
    }
}

#[test]
fn finalizes_with_real_signatures() {
    let cluster = Cluster::new(NativeCrypto::new_shared(), Tier::Settlement, 21, 2);
    let cluster = cluster.with_variant(Variant::PipelinedVotes).start_voting();
    assert_eq!(cluster.count_lost_views(0), 0);
    assert!(count_pipelined_blocks(&cluster) >= 8);
}

#[test]
fn mesh_and_first_block_of_a_term_are_not_pipelined() {
    assert_eq!(count_pipelined_blocks(&start_cluster(20)), 0);
    let mut cluster = start_cluster(23);
    cluster.wait_for_blocks(100);
    let terms = cluster.checker.chain.chunk_by(|left, right| left.0.proposer == right.0.proposer);
    for term in terms {
        assert!(!is_pipelined(&term[0].0));
        assert!(term[1..].iter().all(|(header, _)| is_pipelined(header)));
    }
}

#[test]
fn idle_leader_finalizes_without_a_child_block() {
    let mut cluster = start_cluster(23);
    cluster.build_delay_us = 200 * MILLISECOND_US;
    cluster.wait_for_blocks(2);
    let height = cluster.get_height();
    cluster.run_for_us(10 * SECOND_US);
    assert!(cluster.find_median_latency_us(height) < 250 * MILLISECOND_US);
    assert_eq!(cluster.count_lost_views(0), 0);
}

#[test]
fn failed_leader_costs_at_most_two_views() {
    let mut cluster = start_cluster(100);
    let height = cluster.get_height();
    cluster.set_paused(cluster.find_leader(), true);
    cluster.wait_for_blocks(20);
    assert!((1..=2).contains(&cluster.count_lost_views(height)));
    assert!(cluster.find_longest_gap_us(height) < 600 * MILLISECOND_US);
}

#[test]
fn round_that_outlasts_the_view_timeout_loses_no_later_view() {
    let mut cluster = start_cluster(23);
    let (height, leader) = (cluster.get_height(), cluster.find_leader());
    let message_count = cluster.message_count;
    cluster.wait_for_blocks(1);
    cluster.wait_until(|cluster| cluster.message_count > message_count);
    // The members vote and then time out. Their nullify votes reach no root.
    cluster.filter = Box::new(|_, _, message| {
        !matches!(message, Message::Broadcast { content: Broadcast::NullifyRequest { .. }, .. })
    });
    cluster.set_paused(leader, true);
    cluster.run_for_us(300 * MILLISECOND_US);
    let votes = list_logged_votes(&cluster, (leader + 1) % 23);
    assert!(matches!(votes.last(), Some(Vote::Nullify(_))));
    cluster.set_paused(leader, false);
    cluster.wait_for_blocks(5);
    assert_eq!(cluster.count_lost_views(height), 0);
}

#[test]
fn node_that_nullified_the_parent_view_abstains_for_one_view() {
    let mut cluster = start_cluster(23);
    let leader = cluster.find_leader();
    let voter = (leader + 1) % 23;
    // The voter receives nothing, while the leader builds slowly enough to stay in its view.
    let is_isolated = Rc::new(Cell::new(true));
    let drops_messages = is_isolated.clone();
    cluster.filter =
        Box::new(move |_, recipient, _| !drops_messages.get() || usize::from(recipient.0) != voter);
    let view = cluster.nodes[voter].consensus.as_ref().unwrap().get_view();
    cluster
        .wait_until(|cluster| cluster.nodes[leader].consensus.as_ref().unwrap().get_view() > view);
    (0..23).filter(|index| *index != voter).for_each(|index| cluster.set_paused(index, true));
    cluster.wait_until(|cluster| list_logged_votes(cluster, voter).contains(&Vote::Nullify(view)));
    is_isolated.set(false);
    (0..23).for_each(|index| cluster.set_paused(index, false));
    cluster.wait_for_blocks(10);
    let votes = list_logged_votes(&cluster, voter);
    assert!(
        !votes
            .iter()
            .any(|vote| vote.get_finalized_block().is_some_and(|block| block.view == view))
    );
    assert!(matches!(votes.last(), Some(Vote::Pipelined { .. })));
}

#[test]
fn node_without_the_switch_signs_no_pipelined_vote() {
    let mut cluster = start_cluster(23);
    let voter = (cluster.find_leader() + 1) % 23;
    cluster.variant = Variant::Default;
    cluster.start_node(voter);
    cluster.wait_for_voters();
    let vote_count = list_logged_votes(&cluster, voter).len();
    cluster.wait_for_blocks(70);
    let votes = list_logged_votes(&cluster, voter).split_off(vote_count);
    assert!(votes.iter().any(|vote| matches!(vote, Vote::Nullify(_))));
    assert!(!votes.iter().any(|vote| matches!(vote, Vote::Pipelined { .. })));
}
