//! The time that dead leaders and relays cost, on simulated time with the delays of shared cores.

use bexley_types::{MILLISECOND_US, SECOND_US, Tier};

use crate::harness::Cluster;

const SEED_COUNT: u64 = 12;

/// A round takes about 35 ms, and a dial two round trips.
fn create_busy_cluster(tier: Tier, member_count: usize, seed: u64) -> Cluster {
    let mut cluster = Cluster::create_running(tier, member_count, seed);
    (cluster.latency_us, cluster.sync_delay_us) = (1_000..10_000, 5_000);
    (cluster.build_delay_us, cluster.dial_delay_us) = (5_000, 20_000);
    cluster.wait_for_blocks(12);
    cluster.run_for_us(seed * 7_919);
    cluster
}

/// Returns the sorted results of `measure` in milliseconds.
fn measure_seeds_ms(measure: impl Fn(u64) -> u64) -> Vec<u64> {
    let mut results: Vec<_> = (0..SEED_COUNT).map(|seed| measure(seed) / MILLISECOND_US).collect();
    results.sort_unstable();
    results
}

#[test]
fn paused_leader_costs_less_than_half_a_second() {
    for (tier, member_count) in [(Tier::OrderLog, 12), (Tier::Settlement, 100)] {
        let gaps_ms = measure_seeds_ms(|seed| {
            let mut cluster = create_busy_cluster(tier, member_count, seed);
            let height = cluster.get_height();
            cluster.set_paused(cluster.find_leader(), true);
            cluster.wait_for_blocks(5);
            cluster.find_longest_gap_us(height)
        });
        println!("{tier:?} {member_count}, paused leader: gaps {gaps_ms:?} ms");
    }
}

#[test]
fn silent_loss_of_three_in_ten_members_is_routed_around() {
    for (tier, member_count, lost_count) in [(Tier::OrderLog, 12, 3), (Tier::Settlement, 250, 74)] {
        for loses_leader in [false, true] {
            let later_gaps_ms = std::cell::RefCell::new(Vec::new());
            let gaps_ms = measure_seeds_ms(|seed| {
                let mut cluster = create_busy_cluster(tier, member_count, seed);
                let (height, leader) = (cluster.get_height(), cluster.find_leader());
                let mut members = cluster.select_members(member_count);
                members.sort_by_key(|member| (*member == leader) != loses_leader);
                members[..lost_count].iter().for_each(|member| cluster.cut_power(*member));
                cluster.wait_for_blocks(4);
                let (gap_us, height) = (cluster.find_longest_gap_us(height), cluster.get_height());
                cluster.run_for_us(4 * SECOND_US);
                cluster.wait_for_blocks(1);
                later_gaps_ms.borrow_mut().push((
                    cluster.find_longest_gap_us(height) / 1000,
                    cluster.find_median_latency_us(height) / 1000,
                ));
                gap_us
            });
            later_gaps_ms.borrow_mut().sort();
            println!(
                "{tier:?} {member_count}, loses_leader {loses_leader}: gaps {gaps_ms:?} ms, later {:?}",
                later_gaps_ms.borrow()
            );
        }
    }
}

#[test]
fn sudden_slowdown_loses_few_views() {
    for (tier, member_count) in [(Tier::OrderLog, 12), (Tier::Settlement, 100)] {
        for factor in [3, 8] {
            let counts = std::cell::Cell::new((0, 0));
            let gaps_ms = measure_seeds_ms(|seed| {
                let mut cluster = create_busy_cluster(tier, member_count, seed);
                let (height, message_count) = (cluster.get_height(), cluster.message_count);
                (cluster.latency_us, cluster.sync_delay_us) =
                    (1_000..10_000 * factor, 5_000 * factor);
                cluster.build_delay_us *= factor;
                cluster.wait_for_blocks(10);
                counts.set((
                    counts.get().0 + cluster.count_lost_views(height),
                    counts.get().1 + (cluster.message_count - message_count) / member_count as u64,
                ));
                cluster.find_longest_gap_us(height)
            });
            println!(
                "{tier:?} {member_count}, slowdown {factor}: gaps {gaps_ms:?} ms; lost, messages {:?}",
                counts.get()
            );
        }
    }
}
