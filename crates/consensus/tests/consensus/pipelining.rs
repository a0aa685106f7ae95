//! Several blocks in flight in five regions, and what a failed leader then costs.

use bexley_consensus::{Broadcast, Input, Message};
use bexley_types::{Block, BlockHeader, MILLISECOND_US, MemberIndex, SECOND_US, View};

use crate::{harness::Cluster, near_leaders::create_wide_area_cluster};

/// Runs for `duration_us`, and returns the longest gap between finalizations and the lost views.
fn measure_gap_ms(cluster: &mut Cluster, duration_us: u64) -> (u64, u64) {
    let height = cluster.get_height();
    cluster.run_for_us(duration_us);
    cluster.wait_for_blocks(1);
    (cluster.find_longest_gap_us(height) / MILLISECOND_US, cluster.count_lost_views(height))
}

#[test]
fn blocks_follow_the_least_interval_across_changes_of_leader() {
    for member_count in [7, 100] {
        let mut cluster = create_wide_area_cluster(member_count, 0);
        let height = cluster.get_height();
        let (gap_ms, lost_count) = measure_gap_ms(&mut cluster, 10 * SECOND_US);
        let blocks = &cluster.checker.chain[height..];
        let term_count = blocks.chunk_by(|left, right| left.0.proposer == right.0.proposer).count();
        println!(
            "{member_count} members: {} blocks, {term_count} terms, gap {gap_ms} ms",
            blocks.len()
        );
        assert!(term_count >= 5 && lost_count == 0);
        assert!(blocks.len() > 350 && gap_ms < 50);
    }
}

#[test]
fn a_killed_or_paused_leader_costs_one_view_and_under_700_ms() {
    for seed in 0..8 {
        let mut cluster = create_wide_area_cluster(100, seed);
        cluster.run_for_us(seed * 250 * MILLISECOND_US);
        match seed % 2 {
            0 => cluster.kill_node(cluster.find_leader()),
            _ => cluster.set_paused(cluster.find_leader(), true),
        }
        let (gap_ms, lost_count) = measure_gap_ms(&mut cluster, 3 * SECOND_US);
        println!("seed {seed}: gap {gap_ms} ms, {lost_count} lost views");
        assert!(gap_ms < 700 && lost_count <= 1);
    }
}

/// From one view on, only the leader's region receives its proposals. Its members vote for five blocks, none of
/// which is notarized, and must still be able to vote for the next leader's.
#[test]
fn votes_for_a_failed_leaders_blocks_cost_no_further_view() {
    for member_count in [7, 100] {
        let mut cluster = create_wide_area_cluster(member_count, 0);
        let previous_leader = cluster.find_leader();
        cluster.wait_until(|it| it.find_leader() != previous_leader);
        let leader = MemberIndex(cluster.find_leader() as u16);
        let first_view = View(cluster.checker.chain.last().unwrap().0.view.0 + 12);
        let regions = &cluster.topology.regions;
        let near_members = regions.list_members(regions.get_matcher_region().unwrap()).to_vec();
        let failed_views = first_view..View(first_view.0 + 5);
        cluster.filter = Box::new(move |_, recipient, message| match message {
            Message::Broadcast { content: Broadcast::Proposal(proposal), .. } => {
                let header = proposal.block.get_header();
                !failed_views.contains(&header.view) || near_members.contains(&recipient)
            }
            _ => true,
        });
        let height = cluster.get_height();
        let (gap_ms, lost_count) = measure_gap_ms(&mut cluster, 3 * SECOND_US);
        let abandoned = cluster.checker.blocks.values().map(|block| block.get_header());
        let abandoned = abandoned.filter(|it| {
            it.proposer == leader && (first_view.0..first_view.0 + 10).contains(&it.view.0)
        });
        println!("{member_count} members: gap {gap_ms} ms");
        assert_eq!((abandoned.count(), lost_count), (5, 1));
        let mut headers = cluster.checker.chain[height..].iter().map(|(header, _)| header);
        assert_eq!(headers.find(|it| it.view >= first_view).unwrap().view.0, first_view.0 + 5);
    }
}

#[test]
fn an_invalid_block_in_flight_costs_one_view_without_a_timeout() {
    let mut cluster = create_wide_area_cluster(100, 0);
    cluster.invalid_proposer = Some(MemberIndex(cluster.find_leader() as u16));
    let (gap_ms, lost_count) = measure_gap_ms(&mut cluster, 3 * SECOND_US);
    println!("gap {gap_ms} ms");
    assert!(gap_ms < 600 && lost_count == 1);
}

/// With the paused members, neither the refusers nor the others are a quorum.
#[test]
fn a_split_vote_is_not_extended() {
    for (member_count, paused_count, refuser_count, max_gap_ms) in
        [(100, 30, 5, 900), (100, 30, 28, 900), (7, 2, 1, 1_400)]
    {
        let mut cluster = create_wide_area_cluster(member_count, 0);
        let mut members = cluster.select_members(member_count);
        members.drain(..paused_count).for_each(|index| cluster.set_paused(index, true));
        cluster.run_for_us(5 * SECOND_US);
        // A term that is about to end would have no block left to refuse.
        let previous_leader = cluster.find_leader();
        while cluster.find_leader() == previous_leader {
            cluster.wait_for_blocks(1);
        }
        let leader = cluster.find_leader();
        members.retain(|index| *index != leader);
        cluster.refusing_nodes = members[..refuser_count].to_vec();
        cluster.invalid_proposer = Some(MemberIndex(leader as u16));
        let (gap_ms, lost_count) = measure_gap_ms(&mut cluster, 2 * SECOND_US);
        println!(
            "{member_count} members, {refuser_count} refuse: gap {gap_ms} ms, {lost_count} lost"
        );
        assert!(lost_count > 0 && gap_ms < max_gap_ms);
    }
}

#[test]
fn false_refusals_lose_no_view() {
    let mut cluster = create_wide_area_cluster(100, 0);
    let height = cluster.get_height();
    for _ in 0..100 {
        let view = cluster.checker.chain.last().unwrap().0.view.0;
        for (index, offset) in (0..100).flat_map(|index| (4..12).map(move |offset| (index, offset)))
        {
            let message = Message::Refusal(View(view + offset));
            let sender = MemberIndex((index as u16 + 1) % 100);
            cluster.deliver_input(index, Input::MessageReceived { sender, message });
        }
        cluster.run_for_us(25 * MILLISECOND_US);
    }
    assert!(cluster.get_height() > height + 75 && cluster.count_lost_views(height) == 0);
}

#[test]
fn members_that_lose_their_disks_vote_again() {
    let mut cluster = create_wide_area_cluster(100, 0);
    for index in cluster.select_members(30) {
        cluster.nodes[index].disk = crate::harness::Disk::new(false);
        cluster.start_node(index);
    }
    cluster.wait_for_voters();
    cluster.wait_for_blocks(20);
}

/// After a block with a payload, the voters wait least. The leader's rounds reach the most distant member,
/// whose own seem much shorter.
#[test]
fn an_idle_leaders_wait_loses_no_view_with_exactly_a_quorum() {
    let count_lost_views = |seed| {
        let mut cluster = create_wide_area_cluster([25, 7, 36][seed as usize % 3], seed);
        let (member_count, leader) = (cluster.nodes.len(), cluster.find_leader());
        let mut members = cluster.select_members(member_count);
        members.retain(|index| *index != leader);
        members[..(member_count - 1) / 3].iter().for_each(|index| cluster.kill_node(*index));
        cluster.run_for_us(3 * SECOND_US);
        cluster.wait_for_blocks(1);
        let height = cluster.get_height();
        for step_index in 0..40 {
            cluster.is_idle = step_index % 2 == 0;
            cluster.run_for_us(if cluster.is_idle { 700 } else { 30 } * MILLISECOND_US);
        }
        // A killed leader or a new leader's dead relays cost views too.
        let chain = &cluster.checker.chain[height..];
        let loses_idle_block = |pair: &[(BlockHeader, u64)]| {
            let (parent, child) = (&pair[0].0, &pair[1].0);
            let mut headers = cluster.checker.blocks.values().map(Block::get_header);
            !parent.payload_digests.is_empty()
                && child.view > parent.view.next()
                && headers.any(|it| {
                    it.view == parent.view.next()
                        && it.timestamp.get_us_since(parent.timestamp) > 100 * MILLISECOND_US
                })
        };
        chain.windows(2).filter(|pair| loses_idle_block(pair)).count()
    };
    let lost_counts = Vec::from_iter((0..12).map(count_lost_views));
    assert!(lost_counts.iter().all(|count| *count == 0), "lost_counts is {lost_counts:?}");
}
