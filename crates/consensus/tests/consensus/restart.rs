//! The restart of a chain after more than `f` members have lost their disks.

use bexley_types::{MILLISECOND_US, SECOND_US, Tier, View, Vote, compute_fault_limit};
use rand::Rng;

use crate::{
    harness::{Cluster, Disk},
    recovery::list_votes,
};

/// Erases all disks but `survivor_count` at a random instant, before which the lost members and the
/// fewest survivors may have finalized blocks alone. Returns each lost member with its last view.
fn lose_disks(cluster: &mut Cluster, survivor_count: usize) -> Vec<(usize, View)> {
    let member_count = cluster.nodes.len();
    let lost = cluster.select_members(member_count - survivor_count);
    let survivors: Vec<_> = (0..member_count).filter(|index| !lost.contains(index)).collect();
    if cluster.random.random() {
        for index in &survivors[..compute_fault_limit(member_count).min(survivor_count)] {
            cluster.nodes[*index].partition = 1;
        }
    }
    cluster.loss_probability = [0.0, 0.2][cluster.random.random_range(0..2)];
    let duration_us = cluster.random.random_range(0..800 * MILLISECOND_US);
    cluster.run_for_us(duration_us);
    cluster.loss_probability = 0.0;
    for index in survivors {
        cluster.nodes[index].partition = 0;
        if cluster.random.random() {
            cluster.cut_power(index);
        }
    }
    let erase_disk = |index: usize| {
        cluster.kill_node(index);
        let node = &mut cluster.nodes[index];
        let votes = list_votes(&std::mem::replace(&mut node.disk, Disk::new(false)).records);
        // It may nullify a view that it has finalized. The checker still detects a fork.
        node.is_byzantine = true;
        (index, votes.last().map_or(View(0), Vote::get_view))
    };
    lost.into_iter().map(erase_disk).collect()
}

#[test]
fn keeps_every_finalized_block_with_f_plus_1_survivors() {
    for (member_count, seed_count) in [(4, 200), (7, 100), (40, 10), (100, 2)] {
        for seed in 0..seed_count {
            let mut cluster = Cluster::create_running(Tier::Settlement, member_count, seed);
            let survivor_count = compute_fault_limit(member_count) + 1;
            let lost = lose_disks(&mut cluster, survivor_count);
            cluster.restart_survivor_count = Some(survivor_count);
            cluster.start_stopped_nodes();
            // The only survivor that knows the last blocks may answer late.
            let is_survivor = |index: &usize| lost.iter().all(|(other, _)| other != index);
            let informed = (0..member_count).rfind(is_survivor).unwrap();
            cluster.nodes[informed].partition = cluster.random.random_range(0..2);
            let delay_us = cluster.random.random_range(0..5 * SECOND_US);
            cluster.run_for_us(delay_us);
            cluster.nodes[informed].partition = 0;
            // A restarting member may crash again.
            cluster.start_node(lost[0].0);
            let height = cluster.get_height() + 5;
            cluster
                .wait_until(|it| it.nodes.iter().all(|node| node.disk.committed_height >= height));
            for (index, last_view) in lost {
                let votes = list_votes(&cluster.nodes[index].disk.records);
                let is_safe =
                    |vote: &Vote| matches!(vote, Vote::Nullify(_)) || vote.get_view() > last_view;
                assert!(votes.iter().all(is_safe), "seed {seed}: {votes:?} after view {last_view}");
            }
        }
    }
}

#[test]
fn stays_stalled_without_the_option_or_with_too_few_survivors() {
    for (survivor_count, required_count) in [(3, None), (3, Some(4)), (2, Some(1))] {
        let mut cluster = Cluster::create_running(Tier::Settlement, 7, 1);
        let lost = lose_disks(&mut cluster, survivor_count);
        cluster.restart_survivor_count = required_count;
        cluster.start_stopped_nodes();
        cluster.run_for_us(60 * SECOND_US);
        assert!(
            lost.iter()
                .all(|(index, _)| list_votes(&cluster.nodes[*index].disk.records).is_empty())
        );
    }
}
