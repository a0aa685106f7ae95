//! Progress and its cost, without faults and with crash faults. All times are simulated.

use bexley_consensus::{Message, SignedVote};
use bexley_crypto::NativeCrypto;
use bexley_types::{MILLISECOND_US, MemberIndex, SECOND_US, Tier, View, Vote, compute_fault_limit};

use crate::harness::Cluster;

pub const SHAPES: [(Tier, usize); 5] = [
    (Tier::OrderLog, 4),
    (Tier::OrderLog, 12),
    (Tier::Settlement, 4),
    (Tier::Settlement, 23),
    (Tier::Settlement, 100),
];

#[test]
fn finalizes_every_view_with_two_pairings_per_node_and_no_dial() {
    for (tier, member_count) in SHAPES.into_iter().chain([(Tier::Settlement, 1_000)]) {
        let mut cluster = Cluster::create_running(tier, member_count, 1);
        let (height, pairing_count) = (cluster.get_height(), cluster.keys.get_pairing_count());
        let message_count = cluster.message_count;
        cluster.wait_for_blocks(100);
        let node_view_count = (100 * member_count) as f64;
        let pairings = (cluster.keys.get_pairing_count() - pairing_count) as f64 / node_view_count;
        let messages = (cluster.message_count - message_count) as f64 / node_view_count;
        let (latency_us, dial_count) =
            (cluster.find_median_latency_us(height), cluster.dialed_links.len());
        println!(
            "{tier:?} {member_count}: {latency_us} us, {pairings:.2} pairings, {messages:.2} messages, {dial_count} dials"
        );
        assert_eq!(cluster.count_lost_views(0), 0);
        assert!(pairings < 2.05);
        assert!(
            messages
                < if cluster.topology.grid.is_mesh() { 2.0 * member_count as f64 } else { 5.5 }
        );
        assert!(dial_count < member_count / 4 + 1);
    }
}

#[test]
fn finalizes_with_real_signatures() {
    for (tier, member_count) in [(Tier::OrderLog, 4), (Tier::Settlement, 4), (Tier::Settlement, 21)]
    {
        let mut cluster = Cluster::new(NativeCrypto::new_shared(), tier, member_count, 2);
        cluster.start_stopped_nodes();
        cluster.wait_for_blocks(5);
        assert_eq!(cluster.count_lost_views(0), 0);
    }
}

#[test]
fn new_matcher_epoch_finalizes_within_a_few_round_trips() {
    for seed in 0..50 {
        let mut cluster = Cluster::create_stopped(Tier::OrderLog, 12, seed);
        for index in cluster.select_members(12) {
            cluster.start_node(index);
            cluster.run_for_us(seed * 100);
        }
        let started_at_us = cluster.now_us;
        cluster.wait_for_blocks(1);
        assert!(cluster.now_us - started_at_us <= 15 * MILLISECOND_US, "seed {seed}");
    }
}

#[test]
fn starts_with_f_members_absent() {
    for (tier, member_count) in SHAPES.into_iter().chain([(Tier::Settlement, 1_000)]) {
        let mut cluster = Cluster::create_stopped(tier, member_count, 3);
        for index in cluster.select_members(member_count - compute_fault_limit(member_count)) {
            cluster.start_node(index);
            cluster.run_for_us(MILLISECOND_US);
        }
        cluster.wait_for_voters();
        println!(
            "{tier:?} {member_count}: voting at {} us, {} messages, {} dials",
            cluster.now_us,
            cluster.message_count,
            cluster.dialed_links.len()
        );
        assert!(cluster.dialed_links.len() <= member_count);
        cluster.wait_for_blocks(10);
    }
}

#[test]
fn failed_leader_costs_one_view_and_few_connections() {
    for (tier, member_count) in SHAPES.into_iter().chain([(Tier::Settlement, 1_000)]) {
        let mut cluster = Cluster::create_running(tier, member_count, 4);
        for is_killed in [false, true] {
            let (height, leader) = (cluster.get_height(), cluster.find_leader());
            if is_killed {
                cluster.kill_node(leader)
            } else {
                cluster.set_paused(leader, true)
            }
            cluster.wait_for_blocks(20);
            let gap_us = cluster.find_longest_gap_us(height);
            println!(
                "{tier:?} {member_count}: is_killed {is_killed}, gap {gap_us} us, {} dials",
                cluster.dialed_links.len()
            );
            assert!(gap_us < 600 * MILLISECOND_US);
            assert_eq!(cluster.count_lost_views(height), 1);
            assert!(cluster.dialed_links.len() < 100);
            cluster.set_paused(leader, false);
            cluster.start_stopped_nodes();
            cluster.wait_for_blocks(10);
        }
    }
}

#[test]
fn absent_members_stop_costing_views() {
    for (tier, member_count, absent_count, block_count) in [
        (Tier::OrderLog, 12, 3, 5_000),
        (Tier::Settlement, 100, 30, 1_000),
        (Tier::Settlement, 1_000, 300, 200),
    ] {
        let mut cluster = Cluster::create_running(tier, member_count, 5);
        let first_height = cluster.get_height();
        cluster.select_members(absent_count).into_iter().for_each(|index| cluster.cut_power(index));
        cluster.wait_for_blocks(100);
        let height = cluster.get_height();
        cluster.wait_for_blocks(block_count);
        let gaps_us = [first_height, height].map(|height| cluster.find_longest_gap_us(height));
        println!(
            "{tier:?} {member_count}: gaps {gaps_us:?} us, latency {} us, {} dials",
            cluster.find_median_latency_us(height),
            cluster.dialed_links.len()
        );
        assert_eq!(cluster.count_lost_views(height), 0);
        assert!(gaps_us[1] < 200 * MILLISECOND_US);
    }
}

#[test]
fn survives_the_loss_of_the_leaders_column_and_of_whole_rows() {
    for (member_count, is_silent) in [(100, false), (100, true), (1_000, true)] {
        let mut cluster = Cluster::create_running(Tier::Settlement, member_count, 6);
        let leader = MemberIndex(cluster.find_leader() as u16);
        let mut members = cluster.topology.grid.list_column(leader);
        members.extend(cluster.topology.grid.get_row(leader));
        members.extend(cluster.topology.grid.list_rows().iter().flatten());
        let mut stopped_count = 0;
        for index in members
            .into_iter()
            .filter(|member| *member != leader)
            .map(|member| usize::from(member.0))
        {
            if stopped_count < compute_fault_limit(member_count)
                && cluster.nodes[index].consensus.is_some()
            {
                stopped_count += 1;
                if is_silent { cluster.cut_power(index) } else { cluster.kill_node(index) }
            }
        }
        let height = cluster.get_height();
        cluster.wait_for_blocks(10);
        println!(
            "{member_count}: is_silent {is_silent}, gap {} us",
            cluster.find_longest_gap_us(height)
        );
        assert_eq!(cluster.count_lost_views(height), 0);
        cluster.wait_for_blocks(70);
    }
}

#[test]
fn timeouts_adapt_to_a_slow_network_and_return() {
    for (tier, member_count) in SHAPES {
        for latency_ms in [50, 500] {
            let mut cluster = Cluster::create_running(tier, member_count, 7);
            let fast_latency_us = cluster.latency_us.clone();
            cluster.latency_us = latency_ms * 900..latency_ms * 1_100;
            cluster.wait_for_blocks(10);
            let height = cluster.get_height();
            cluster.wait_for_blocks(20);
            assert_eq!(cluster.count_lost_views(height), 0, "{tier:?} {member_count} {latency_ms}");

            cluster.latency_us = fast_latency_us;
            cluster.wait_for_blocks(100);
            let height = cluster.get_height();
            cluster.set_paused(cluster.find_leader(), true);
            cluster.wait_for_blocks(5);
            assert!(cluster.find_longest_gap_us(height) < 600 * MILLISECOND_US);
        }
    }
}

#[test]
fn idle_chain_changes_leader_every_few_seconds() {
    for (tier, member_count) in [(Tier::OrderLog, 12), (Tier::Settlement, 23)] {
        let mut cluster = Cluster::create_running(tier, member_count, 8);
        cluster.is_idle = true;
        cluster.run_for_us(30 * SECOND_US);
        let terms =
            cluster.checker.chain.chunk_by(|left, right| left.0.proposer == right.0.proposer);
        let longest_term_us = terms.map(|term| term[term.len() - 1].1 - term[0].1).max();
        assert!(longest_term_us.unwrap() < 3 * SECOND_US);
        assert_eq!(cluster.count_lost_views(0), 0);
    }
}

#[test]
fn long_outage_dials_gradually_and_ends_by_itself() {
    let mut cluster = Cluster::create_running(Tier::Settlement, 1_000, 9);
    cluster.select_members(400).into_iter().for_each(|index| cluster.nodes[index].partition = 1);
    cluster.run_for_us(10 * SECOND_US);
    cluster.nodes.iter_mut().for_each(|node| node.partition = 0);
    let healed_at_us = cluster.now_us;
    cluster.wait_for_blocks(2);
    println!(
        "healed after {} us, {} dials",
        cluster.now_us - healed_at_us,
        cluster.dialed_links.len()
    );
    assert!(cluster.now_us - healed_at_us < 3 * SECOND_US);
    assert!(cluster.dialed_links.len() < 20_000);
}

#[test]
fn slow_start_of_a_large_cluster_stays_on_the_grid() {
    let mut cluster = Cluster::create_stopped(Tier::Settlement, 1_000, 10);
    for index in 0..1_000 {
        cluster.start_node(index);
        cluster.run_for_us(10 * MILLISECOND_US);
    }
    cluster.wait_for_voters();
    println!(
        "voting at {} us, {} messages, {} dials",
        cluster.now_us,
        cluster.message_count,
        cluster.dialed_links.len()
    );
    assert!(cluster.dialed_links.len() < 2_000);
    cluster.wait_for_blocks(2);
}

#[test]
fn absent_members_cost_views_without_reputation() {
    let mut cluster = Cluster::create_running(Tier::OrderLog, 12, 5);
    cluster.forced_absent_mask = Some(0);
    cluster.select_members(3).into_iter().for_each(|index| cluster.cut_power(index));
    cluster.wait_for_blocks(100);
    let height = cluster.get_height();
    cluster.wait_for_blocks(5_000);
    println!(
        "{} lost views, gap {} us",
        cluster.count_lost_views(height),
        cluster.find_longest_gap_us(height)
    );
    assert!(cluster.count_lost_views(height) >= 6);
}

/// Returns the next term's block count.
fn measure_next_term(cluster: &mut Cluster) -> usize {
    let get_proposer = |cluster: &Cluster| cluster.checker.chain.last().unwrap().0.proposer;
    let [start_height, end_height] = [(); 2].map(|()| {
        let proposer = get_proposer(cluster);
        cluster.wait_until(|cluster| get_proposer(cluster) != proposer);
        cluster.get_height()
    });
    end_height - start_height
}

/// They stay present by their finalize votes.
#[test]
fn mesh_members_without_timely_notarize_votes_do_not_lead() {
    let mut cluster = Cluster::create_running(Tier::OrderLog, 12, 5);
    cluster.stalled_verifiers = cluster.select_members(2);
    cluster.wait_for_blocks(300);
    let height = cluster.get_height();
    cluster.wait_for_blocks(12 * 256);
    let blocks = cluster.checker.chain[height..].iter();
    let mut leaders: Vec<_> = blocks.map(|(header, _)| usize::from(header.proposer.0)).collect();
    leaders.sort_unstable();
    leaders.dedup();
    assert!(leaders.iter().all(|it| !cluster.stalled_verifiers.contains(it)), "{leaders:?}");
    assert_eq!((leaders.len(), cluster.count_lost_views(height)), (10, 0));
}

#[test]
fn slow_mesh_leader_ends_its_term_without_losing_a_view() {
    let mut cluster = Cluster::create_running(Tier::OrderLog, 12, 5);
    cluster.wait_for_blocks(100);
    let height = cluster.get_height();
    assert!(measure_next_term(&mut cluster) >= 200);
    cluster.build_delay_us = 15 * MILLISECOND_US;
    let (slow_height, slow_leader) = (cluster.get_height(), cluster.find_leader());
    cluster.wait_until(|cluster| cluster.find_leader() != slow_leader);
    assert!(cluster.get_height() - slow_height <= 12);
    assert_eq!(cluster.count_lost_views(height), 0);
}

#[test]
fn slow_leader_ends_its_term_without_losing_a_view() {
    let mut cluster = Cluster::create_running(Tier::Settlement, 23, 5);
    cluster.wait_for_blocks(100);
    let height = cluster.get_height();
    assert_eq!(measure_next_term(&mut cluster), 32);
    cluster.sync_delay_us = 15 * MILLISECOND_US;
    assert!(measure_next_term(&mut cluster) <= 5);
    assert_eq!(cluster.count_lost_views(height), 0);
}

/// The first estimate of a round exceeds the idle interval, so the first leaders wait longer.
#[test]
fn members_that_vote_late_do_not_lead() {
    let mut cluster = Cluster::create_running(Tier::Settlement, 36, 1);
    cluster.verification_delay_us = 1_000..60_001;
    cluster.wait_for_blocks(64);
    let (height, mut members) = (cluster.get_height(), Vec::from_iter(0..36));
    cluster.wait_for_blocks(800);
    members.sort_by_key(|member| cluster.get_verification_delay_us(*member));
    let has_led = |member: &&usize| {
        let mut blocks = cluster.checker.chain[height + 32..].iter();
        blocks.any(|(header, _)| usize::from(header.proposer.0) == **member)
    };
    assert_eq!(members[30..].iter().filter(has_led).count(), 0);
    assert!(members[..24].iter().filter(has_led).count() >= 18);
    assert_eq!(cluster.count_lost_views(height), 0);
}

#[test]
fn member_that_is_still_verifying_skips_the_notarization_unless_its_vote_is_needed() {
    let mut cluster = Cluster::create_running(Tier::Settlement, 36, 1);
    let late_members = cluster.select_members(9);
    cluster.stalled_verifiers.clone_from(&late_members);
    cluster.wait_for_blocks(3);
    let (height, pairing_count) = (cluster.get_height(), cluster.keys.get_pairing_count());
    cluster.wait_for_blocks(20);
    let pairings_per_block = (cluster.keys.get_pairing_count() - pairing_count) as f64 / 20.0;
    assert!(pairings_per_block < 2.0 * 36.0 - 6.0, "{pairings_per_block} pairings per block");

    // Eleven prompt members withhold their finalize votes, so the quorum of 25 needs the late ones.
    // The next block comes later than the postponement ends, so its notarization does not end that.
    cluster.build_delay_us = 150 * MILLISECOND_US;
    let prompt_members = (0..36).filter(|member| !late_members.contains(member));
    let withholders: Vec<_> = prompt_members.take(11).map(|it| MemberIndex(it as u16)).collect();
    cluster.filter = Box::new(move |sender, _, message| {
        !withholders.contains(&sender)
            || !matches!(message, Message::Vote(SignedVote { vote: Vote::Finalize(_), .. }))
    });
    cluster.wait_for_blocks(20);
    let gap_ms = cluster.find_longest_gap_us(height) / MILLISECOND_US;
    assert!(gap_ms < 280, "a gap of {gap_ms} ms");
    assert_eq!(cluster.count_lost_views(height), 0);
}

#[test]
fn wait_for_a_proposal_does_not_count_as_a_round() {
    let mut cluster = Cluster::create_stopped(Tier::Settlement, 400, 8);
    cluster.is_idle = true;
    cluster.start_stopped_nodes();
    cluster.wait_for_blocks(8);
    let height = cluster.get_height();
    cluster.wait_for_blocks(5);
    assert!(cluster.find_longest_gap_us(height) < 240 * MILLISECOND_US);
}

#[test]
fn a_final_header_predicts_the_proposers_of_the_next_two_blocks() {
    let mut cluster = Cluster::create_running(Tier::Settlement, 23, 1);
    cluster.wait_for_blocks(100);
    let schedule = &cluster.topology.clone().leader_schedule;
    let mut term_count = 0;
    for [(parent, _), (child, _), (grandchild, _)] in cluster.checker.chain.array_windows() {
        let [leader, successor] = schedule.predict_leaders(Some(parent));
        assert_eq!(child.proposer, leader);
        assert!([leader, successor].contains(&grandchild.proposer));
        term_count += usize::from(grandchild.proposer != leader);
    }
    assert!(term_count > 1);
}

#[test]
fn a_finalization_that_arrives_during_the_check_of_another_needs_no_further_block() {
    let mut cluster = Cluster::create_running(Tier::Settlement, 36, 1);
    let view = cluster.checker.chain.last().unwrap().0.view;
    cluster.wait_for_blocks(1);
    (cluster.deferred_check_us, cluster.last_proposal_view) =
        (40 * MILLISECOND_US, View(view.0 + 3));
    cluster.run_for_us(200 * MILLISECOND_US);
    let height = cluster.get_height();
    assert_eq!(cluster.checker.chain[height - 1].0.view, cluster.last_proposal_view);
    assert!(cluster.nodes.iter().all(|node| node.disk.committed_height == height));
}
