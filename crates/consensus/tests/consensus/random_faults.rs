//! Random schedules of faults. The harness checks safety throughout; each run then heals, and
//! must finalize again on every node.

use bexley_types::{MILLISECOND_US, Tier, compute_fault_limit};
use rand::Rng;

use crate::harness::{Cluster, Disk};

/// `BEXLEY_SEED_FACTOR=100` runs 100 times as many seeds.
fn get_seed_factor() -> u64 {
    std::env::var("BEXLEY_SEED_FACTOR").map_or(1, |factor| factor.parse().unwrap())
}

/// Only `faulty` nodes lose their disks, because a lost disk counts against f until it recovers.
fn inject_fault(cluster: &mut Cluster, faulty: &[usize]) {
    let node_count = cluster.nodes.len();
    let affected_count = cluster.random.random_range(1..=cluster.keys.node_signers.len() / 2);
    let affected = cluster.select_members(affected_count);
    match cluster.random.random_range(0..11) {
        0 => affected.into_iter().for_each(|index| cluster.kill_node(index)),
        1 => affected.into_iter().for_each(|index| cluster.start_node(index)),
        2 => affected.into_iter().for_each(|index| cluster.set_paused(index, true)),
        3 => (0..node_count).for_each(|index| cluster.start_node(index)),
        4 => (0..node_count).for_each(|index| {
            cluster.nodes[index].partition = cluster.random.random_bool(0.3).into()
        }),
        5 => cluster.loss_probability = cluster.random.random_range(0.0..0.3),
        6 => cluster.latency_us = 500..cluster.random.random_range(1_000..400 * MILLISECOND_US),
        7 => affected.into_iter().for_each(|index| cluster.nodes[index].compact_log()),
        8 => {
            for index in faulty {
                cluster.nodes[*index].disk = Disk::new(false);
                cluster.start_node(*index);
            }
        }
        _ => heal_cluster(cluster),
    }
}

fn heal_cluster(cluster: &mut Cluster) {
    (cluster.loss_probability, cluster.latency_us) = (0.0, 800..1_200);
    for index in 0..cluster.nodes.len() {
        cluster.nodes[index].partition = 0;
        cluster.set_paused(index, false);
    }
    cluster.start_stopped_nodes();
}

fn run_seeds(tier: Tier, member_count: usize, seed_count: u64, fault_count: usize) {
    run_configured_seeds((tier, member_count), seed_count, fault_count, |_| {});
}

fn run_configured_seeds(
    (tier, member_count): (Tier, usize),
    seed_count: u64,
    fault_count: usize,
    configure: fn(&mut Cluster),
) {
    for seed in 0..seed_count * get_seed_factor() {
        println!("seed {seed}");
        let mut cluster = Cluster::create_stopped(tier, member_count, seed);
        configure(&mut cluster);
        let mut faulty = cluster.select_members(compute_fault_limit(member_count));
        let twin_count = cluster.random.random_range(0..=faulty.len().min(8));
        for index in faulty.drain(..twin_count) {
            cluster.add_twin(index);
        }
        cluster.sync_delay_us = cluster.random.random_range(100..10_000);
        cluster.start_stopped_nodes();
        for _ in 0..fault_count {
            let duration_us = 1 << cluster.random.random_range(10..21);
            cluster.run_for_us(duration_us);
            inject_fault(&mut cluster, &faulty);
        }
        heal_cluster(&mut cluster);
        cluster.wait_for_blocks(5);
        cluster.wait_for_voters();
    }
}

#[test]
fn four_matchers_survive() {
    run_seeds(Tier::OrderLog, 4, 300, 30);
}

#[test]
fn twelve_matchers_survive() {
    run_seeds(Tier::OrderLog, 12, 60, 30);
}

#[test]
fn four_validators_survive() {
    run_seeds(Tier::Settlement, 4, 300, 30);
}

#[test]
fn smallest_grid_survives() {
    run_seeds(Tier::Settlement, 21, 60, 30);
}

#[test]
fn hundred_validators_survive() {
    run_seeds(Tier::Settlement, 100, 8, 20);
}

#[test]
fn thousand_validators_survive() {
    run_seeds(Tier::Settlement, 1_000, 1, 6);
}

#[test]
fn pipelined_validators_in_five_regions_survive() {
    for (member_count, seed_count) in [(4, 150), (21, 30), (100, 3)] {
        run_configured_seeds(
            (Tier::Settlement, member_count),
            seed_count,
            30,
            Cluster::set_five_regions,
        );
    }
}
