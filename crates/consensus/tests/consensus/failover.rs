//! The time that dead leaders and relays cost, on simulated time with the delays of shared cores.

use bexley_types::{MILLISECOND_US, SECOND_US, Tier};

use crate::harness::Cluster;

const SEED_COUNT: u64 = 6;

/// A round takes about 35 ms, and a dial two round trips.
fn create_busy_cluster(tier: Tier, member_count: usize, seed: u64) -> Cluster {
    let mut cluster = Cluster::create_running(tier, member_count, seed);
    (cluster.latency_us, cluster.sync_delay_us) = (1_000..10_000, 5_000);
    (cluster.build_delay_us, cluster.dial_delay_us) = (5_000, 20_000);
    cluster.wait_for_blocks(12);
    cluster.run_for_us(seed * 7_919);
    cluster
}

#[test]
fn paused_leader_is_replaced_sooner_on_a_busy_chain() {
    for (tier, member_count, max_gap_ms) in
        [(Tier::OrderLog, 12, 220), (Tier::Settlement, 100, 420)]
    {
        for seed in 0..SEED_COUNT {
            let mut cluster = create_busy_cluster(tier, member_count, seed);
            let height = cluster.get_height();
            cluster.set_paused(cluster.find_leader(), true);
            cluster.wait_for_blocks(5);
            let gap_ms = cluster.find_longest_gap_us(height) / MILLISECOND_US;
            println!("{tier:?} seed {seed}, paused leader: gap {gap_ms} ms");
            assert!(gap_ms < max_gap_ms);
        }
    }
}

#[test]
fn silent_loss_of_three_in_ten_validators_is_routed_around() {
    for (loses_leader, seed) in (0..SEED_COUNT).flat_map(|seed| [(false, seed), (true, seed)]) {
        let mut cluster = create_busy_cluster(Tier::Settlement, 250, seed);
        let (height, leader) = (cluster.get_height(), cluster.find_leader());
        let mut members = cluster.select_members(250);
        members.sort_by_key(|member| (*member == leader) != loses_leader);
        members[..74].iter().for_each(|member| cluster.cut_power(*member));
        cluster.wait_for_blocks(4);
        let gap_ms = cluster.find_longest_gap_us(height) / MILLISECOND_US;
        let (lost_count, height) = (cluster.count_lost_views(height), cluster.get_height());
        // This spans the next change of leader.
        cluster.wait_for_blocks(36);
        let later_gap_ms = cluster.find_longest_gap_us(height) / MILLISECOND_US;
        println!("seed {seed}: {lost_count} lost views, gaps {gap_ms} and {later_gap_ms} ms");
        assert!(gap_ms < 350 + 250 * lost_count && later_gap_ms < 120);
        assert_eq!(lost_count > 0, loses_leader);
        assert_eq!(cluster.count_lost_views(height), 0);
    }
}

#[test]
fn sudden_slowdown_stretches_the_gaps_in_proportion() {
    for (tier, member_count) in [(Tier::OrderLog, 12), (Tier::Settlement, 100)] {
        for (factor, seed) in (0..SEED_COUNT).flat_map(|seed| [(3, seed), (8, seed)]) {
            let mut cluster = create_busy_cluster(tier, member_count, seed);
            let height = cluster.get_height();
            cluster.latency_us.end *= factor;
            cluster.sync_delay_us *= factor;
            cluster.build_delay_us *= factor;
            cluster.wait_for_blocks(10);
            let gap_ms = cluster.find_longest_gap_us(height) / MILLISECOND_US;
            println!("{tier:?} seed {seed}, {factor} times slower: gap {gap_ms} ms");
            assert!(gap_ms < 75 * factor);
        }
    }
}

/// The voters suddenly need two view timeouts for a block, as when they must fetch its payload.
#[test]
fn view_of_a_leader_that_keeps_asking_outlasts_its_timeout() {
    for seed in 0..SEED_COUNT {
        let mut cluster = create_busy_cluster(Tier::Settlement, 100, seed);
        let height = cluster.get_height();
        cluster.verification_delay_us = 500_000..500_001;
        cluster.wait_for_blocks(6);
        let gap_ms = cluster.find_longest_gap_us(height) / MILLISECOND_US;
        println!("seed {seed}: gap {gap_ms} ms, {} lost views", cluster.count_lost_views(height));
        assert!(gap_ms < 650 && cluster.count_lost_views(height) == 0);
    }
}

/// Each member is in one of three regions, 1, 35 or 75 ms apart.
#[test]
fn three_regions_lose_no_view_and_a_paused_leader_costs_a_few_rounds() {
    for (tier, member_count) in [(Tier::OrderLog, 12), (Tier::Settlement, 250)] {
        for seed in 0..3 {
            let mut cluster = Cluster::create_stopped(tier, member_count, seed);
            cluster.set_three_regions([0, 35 * MILLISECOND_US, 75 * MILLISECOND_US]);
            cluster.dial_delay_us = 200 * MILLISECOND_US;
            cluster.start_stopped_nodes();
            cluster.wait_for_blocks(10);
            let height = cluster.get_height();
            cluster.wait_for_blocks(60);
            assert_eq!(cluster.count_lost_views(height), 0, "{tier:?} seed {seed}");
            assert!(cluster.dialed_links.len() < member_count);
            let (latency_us, height) =
                (cluster.find_median_latency_us(height), cluster.get_height());
            cluster.set_paused(cluster.find_leader(), true);
            cluster.wait_for_blocks(5);
            let gap_us = cluster.find_longest_gap_us(height);
            println!("{tier:?} seed {seed}: latency {latency_us} us, gap {gap_us} us");
            assert!(gap_us < 7 * latency_us);
        }
    }
}

#[test]
fn five_regions_lose_no_view_and_a_paused_leader_costs_a_few_rounds() {
    for (member_count, seed) in [(100, 0), (100, 1), (100, 2), (250, 0), (1_000, 0)] {
        let mut cluster = Cluster::create_stopped(Tier::Settlement, member_count, seed);
        cluster.set_five_regions();
        cluster.dial_delay_us = 300 * MILLISECOND_US;
        cluster.start_stopped_nodes();
        cluster.wait_for_blocks(10);
        let (height, start_us) = (cluster.get_height(), cluster.now_us);
        cluster.wait_for_blocks(100);
        let interval_us = (cluster.now_us - start_us) / (cluster.get_height() - height) as u64;
        assert_eq!(cluster.count_lost_views(height), 0, "{member_count} members, seed {seed}");
        let (latency_us, height) = (cluster.find_median_latency_us(height), cluster.get_height());
        cluster.set_paused(cluster.find_leader(), true);
        cluster.wait_for_blocks(20);
        let gap_us = cluster.find_longest_gap_us(height);
        println!(
            "{member_count} members, seed {seed}: interval {interval_us} us, latency {latency_us} us, gap {gap_us} us"
        );
        assert!(gap_us < 7 * latency_us);
    }
}

/// Each voter suddenly needs 100 to 500 ms for a block. No relay or leader is at fault.
#[test]
fn saturation_loses_no_view_and_causes_few_dials() {
    for seed in 0..2 {
        let mut cluster = create_busy_cluster(Tier::Settlement, 250, seed);
        cluster.wait_for_blocks(70);
        let (height, dial_count) = (cluster.get_height(), cluster.dialed_links.len());
        let message_count = cluster.message_count;
        cluster.verification_delay_us = 100_000..500_000;
        cluster.wait_for_blocks(24);
        let blocks = &cluster.checker.chain[height..];
        let term_count = blocks.chunk_by(|left, right| left.0.proposer == right.0.proposer).count();
        let dial_count = cluster.dialed_links.len() - dial_count;
        let message_count = (cluster.message_count - message_count) / 250;
        println!("seed {seed}: {term_count} terms, {dial_count} dials, {message_count} messages");
        assert!(dial_count < 170);
        assert_eq!(cluster.count_lost_views(height), 0);
    }
}

/// Members 0 and 3 are near each other, and every quorum needs the distant member 1.
#[test]
fn timeouts_adapt_to_one_distant_member_whose_vote_is_needed() {
    for tier in [Tier::OrderLog, Tier::Settlement] {
        for delay_us in [120, 200, 500, 700].map(|delay_ms| delay_ms * MILLISECOND_US) {
            for seed in 0..6 {
                let mut cluster = Cluster::create_running(tier, 4, seed);
                cluster.is_idle = seed % 2 == 0;
                cluster.latency_us = 100..8_000;
                cluster.kill_node(2);
                cluster.set_three_regions([0, delay_us, delay_us]);
                cluster.run_for_us(60 * SECOND_US);
                let height = cluster.get_height();
                cluster.run_for_us(120 * SECOND_US);
                cluster.wait_for_blocks(1);
                assert_eq!(
                    cluster.count_lost_views(height),
                    0,
                    "{tier:?}, {delay_us} us, seed {seed}"
                );
            }
        }
    }
}
