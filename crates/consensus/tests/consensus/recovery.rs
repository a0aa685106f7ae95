//! Restarts with intact, lost and old disks.

use bexley_consensus::{Input, Message, VoteRecord};
use bexley_types::{MILLISECOND_US, MemberIndex, SECOND_US, Tier, View, Vote, compute_fault_limit};

use crate::{
    harness::{Cluster, Disk},
    liveness::SHAPES,
};

pub fn list_votes(records: &[VoteRecord]) -> Vec<Vote> {
    let get_vote = |record: &VoteRecord| match record {
        VoteRecord::Vote(vote) => Some(*vote),
        _ => None,
    };
    records.iter().filter_map(get_vote).collect()
}

fn find_floor(cluster: &Cluster, index: usize) -> Option<View> {
    cluster.nodes[index].disk.records.iter().rev().find_map(|record| match record {
        VoteRecord::Floor(floor) => Some(*floor),
        _ => None,
    })
}

/// Stops `f` nodes other than node 0, so that every quorum needs node 0.
fn stop_f_others(cluster: &mut Cluster) {
    (1..=compute_fault_limit(cluster.nodes.len())).for_each(|index| cluster.kill_node(index));
}

#[test]
fn wiped_node_signs_only_above_a_stored_floor() {
    for (tier, member_count) in SHAPES.into_iter().chain([(Tier::Settlement, 1_000)]) {
        let mut cluster = Cluster::create_running(tier, member_count, 1);
        let leader = cluster.find_leader();
        let last_signed_view =
            list_votes(&cluster.nodes[leader].disk.records).last().unwrap().get_view();
        cluster.nodes[leader].disk = Disk::new(false);
        cluster.start_node(leader);
        cluster.wait_for_voters();
        cluster.wait_for_blocks(3);
        let (floor, votes) = (
            find_floor(&cluster, leader).unwrap(),
            list_votes(&cluster.nodes[leader].disk.records),
        );
        assert!(floor >= last_signed_view);
        assert!(!votes.is_empty() && votes.iter().all(|vote| vote.get_view() > floor));
    }
}

#[test]
fn log_that_starts_with_a_floor_is_trusted_afterwards() {
    let mut cluster = Cluster::create_running(Tier::OrderLog, 4, 2);
    cluster.nodes[0].disk = Disk::new(false);
    cluster.start_node(0);
    cluster.wait_for_voters();
    cluster.nodes[0].compact_log();
    stop_f_others(&mut cluster);
    cluster.start_node(0);
    cluster.wait_for_blocks(5);
    assert!(cluster.nodes[0].is_voting());
}

#[test]
fn intact_node_resumes_when_its_vote_is_needed() {
    for (tier, member_count) in SHAPES {
        let mut cluster = Cluster::create_running(tier, member_count, 3);
        stop_f_others(&mut cluster);
        cluster.wait_for_blocks(5);
        cluster.start_node(0);
        cluster.wait_for_blocks(5);
        assert_eq!(find_floor(&cluster, 0), None);
    }
}

#[test]
fn wiped_or_provably_old_node_stays_silent_without_a_voting_quorum() {
    for ((tier, member_count), is_wiped) in
        SHAPES.into_iter().flat_map(|shape| [(shape, false), (shape, true)])
    {
        let mut cluster = Cluster::create_running(tier, member_count, 4);
        let disk = if is_wiped { Disk::new(false) } else { cluster.nodes[0].disk.clone() };
        stop_f_others(&mut cluster);
        cluster.wait_for_blocks(5);
        cluster.nodes[0].disk = disk;
        // The second start shows that the evidence of an old log is stored.
        for _ in 0..2 {
            cluster.start_node(0);
            cluster.run_for_us(10 * SECOND_US);
            assert!(!cluster.nodes[0].is_voting());
            cluster.nodes[0].compact_log();
            cluster.filter = Box::new(|_, _, message| {
                if let Message::RecoveryResponse(response) = message {
                    (response.recipient_vote, response.certificates) = (None, Vec::new());
                }
                true
            });
        }
        cluster.start_stopped_nodes();
        cluster.wait_for_voters();
        cluster.wait_for_blocks(5);
        assert!(find_floor(&cluster, 0).unwrap() > View(0));
    }
}

#[test]
fn single_vote_held_by_a_peer_proves_a_log_old() {
    for tier in [Tier::OrderLog, Tier::Settlement] {
        let mut cluster = Cluster::create_running(tier, 4, 5);
        stop_f_others(&mut cluster);
        cluster.build_delay_us = 60 * SECOND_US;
        cluster.run_for_us(50 * MILLISECOND_US);
        let disk = cluster.nodes[0].disk.clone();
        cluster.set_paused(3, true);
        cluster.run_for_us(SECOND_US);
        cluster.start_node(3);
        cluster.nodes[0].disk = disk;
        cluster.start_node(0);
        cluster.run_for_us(10 * SECOND_US);
        assert!(!cluster.nodes[0].is_voting());
    }
}

/// Node 0 starts on an old disk that no peer detects, and votes above its lost votes. One of those
/// arrives after its next restart, while another member has lost its disk.
#[test]
fn lost_vote_below_the_last_one_does_not_stop_a_recovered_node() {
    for tier in [Tier::OrderLog, Tier::Settlement] {
        let mut cluster = Cluster::create_running(tier, 4, 11);
        let old_disk = cluster.nodes[0].disk.clone();
        cluster.wait_until(|cluster| cluster.find_leader() == 1);
        cluster.kill_node(1);
        cluster.wait_for_blocks(3);
        let lost_vote = cluster.nodes[0].disk.records.iter().rfind(|record| {
            matches!(record, VoteRecord::Certificate(it) if matches!(it.vote, Vote::Nullify(_)))
        });
        let Some(VoteRecord::Certificate(nullification)) = lost_vote.cloned() else {
            panic!("no view of node 1 was nullified")
        };
        cluster.start_node(1);
        cluster.wait_for_voters();
        cluster.kill_node(0);
        cluster.wait_for_blocks(5);

        // The restarted peers forget the newest vote of node 0.
        cluster.nodes[0].disk = old_disk;
        (1..4).for_each(|index| cluster.start_node(index));
        cluster.wait_for_blocks(3);
        cluster.start_node(0);
        cluster.wait_for_voters();
        cluster.wait_for_blocks(3);
        cluster.start_node(0);
        cluster.kill_node(1);
        cluster.nodes[1].disk = Disk::new(false);
        let message = Message::SyncResponse { certificates: vec![nullification], header: None };
        cluster.deliver_input(0, Input::MessageReceived { sender: MemberIndex(2), message });
        cluster.start_node(1);
        cluster.wait_for_voters();
        cluster.wait_for_blocks(3);
        assert_eq!(find_floor(&cluster, 0), None);

        // The stored gap does not stop it either when only `quorum - 1` others can answer.
        assert!(cluster.nodes[0].disk.records.contains(&VoteRecord::Gap));
        cluster.kill_node(1);
        cluster.start_node(0);
        cluster.wait_for_blocks(3);
    }
}

#[test]
fn answers_from_before_the_start_are_ignored() {
    let mut cluster = Cluster::create_running(Tier::OrderLog, 4, 6);
    let mut first_responses = std::collections::BTreeMap::new();
    cluster.filter = Box::new(move |sender, _, message| {
        if let Message::RecoveryResponse(response) = message {
            let first = first_responses.entry(sender).or_insert_with(|| response.clone());
            response.answers.clone_from(&first.answers);
        }
        true
    });
    cluster.start_node(0);
    cluster.wait_for_voters();
    cluster.start_node(0);
    cluster.run_for_us(10 * SECOND_US);
    assert!(!cluster.nodes[0].is_voting());
    // A recovering node still follows the chain.
    cluster.wait_for_blocks(5);
}

#[test]
fn resumes_after_power_loss_everywhere_at_any_moment() {
    for (tier, member_count) in [(Tier::OrderLog, 4), (Tier::Settlement, 23)] {
        let mut cluster = Cluster::create_running(tier, member_count, 7);
        for delay_us in (0..30_000).step_by(250) {
            cluster.run_for_us(delay_us);
            (0..member_count).for_each(|index| cluster.start_node(index));
            let height = cluster.get_height();
            cluster.wait_for_blocks(3);
            assert!(cluster.count_lost_views(height) <= 3);
        }
    }
}

#[test]
fn own_nullify_vote_counts_after_all_nodes_restart() {
    for (tier, member_count) in SHAPES {
        let mut cluster = Cluster::create_running(tier, member_count, 8);
        stop_f_others(&mut cluster);
        cluster.loss_probability = 1.0;
        cluster.run_for_us(5 * SECOND_US);
        let running = (0..member_count).filter(|index| cluster.nodes[*index].consensus.is_some());
        for index in running.collect::<Vec<_>>() {
            assert!(matches!(
                list_votes(&cluster.nodes[index].disk.records).last(),
                Some(Vote::Nullify(_))
            ));
            cluster.start_node(index);
        }
        cluster.loss_probability = 0.0;
        cluster.wait_for_blocks(3);
    }
}

#[test]
fn committed_state_may_be_ahead_of_or_behind_the_vote_log() {
    let mut cluster = Cluster::create_running(Tier::Settlement, 4, 9);
    cluster.kill_node(0);
    cluster.wait_for_blocks(20);
    cluster.nodes[0].disk.committed_height = cluster.get_height();
    cluster.nodes[1].disk.committed_height = 0;
    (0..4).for_each(|index| cluster.start_node(index));
    cluster.wait_for_blocks(5);
    assert!(cluster.nodes.iter().all(|node| node.is_voting()));
}

#[test]
fn rolling_restart_never_stalls_the_chain() {
    let mut cluster = Cluster::create_running(Tier::OrderLog, 12, 10);
    let height = cluster.get_height();
    for index in 0..12 {
        cluster.kill_node(index);
        cluster.run_for_us(50 * MILLISECOND_US);
        cluster.start_node(index);
        cluster.wait_for_voters();
    }
    assert!(cluster.find_longest_gap_us(height) < 20 * MILLISECOND_US);
}
