//! Leaders from the matchers' region, and the cases in which the full order takes over.

use std::collections::BTreeSet;

use bexley_consensus::{Input, RegionIndex};
use bexley_types::{BlockHeader, MILLISECOND_US, SECOND_US, Tier};

use crate::harness::Cluster;

pub fn create_wide_area_cluster(member_count: usize, seed: u64) -> Cluster {
    let mut cluster = Cluster::create_stopped(Tier::Settlement, member_count, seed);
    cluster.set_five_regions();
    cluster.dial_delay_us = 300 * MILLISECOND_US;
    cluster.start_stopped_nodes();
    cluster.wait_for_blocks(10);
    cluster.wait_for_voters();
    cluster.run_for_us(2 * SECOND_US + seed * 7_919);
    cluster
}

fn get_region(cluster: &Cluster, header: &BlockHeader) -> RegionIndex {
    cluster.topology.regions.get_region(header.proposer).unwrap()
}

fn list_proposer_regions(cluster: &Cluster, height: usize) -> BTreeSet<RegionIndex> {
    cluster.checker.chain[height..].iter().map(|(header, _)| get_region(cluster, header)).collect()
}

fn set_matcher_region(
    cluster: &mut Cluster,
    members: impl Iterator<Item = usize>,
    region: RegionIndex,
) {
    members
        .for_each(|index| cluster.deliver_input(index, Input::MatcherRegionChanged(Some(region))));
}

#[test]
fn leaders_take_turns_in_the_matchers_region_and_follow_it() {
    for member_count in [7, 100] {
        let mut cluster = create_wide_area_cluster(member_count, 0);
        let first_region = cluster.topology.regions.get_matcher_region().unwrap();
        let second_region = RegionIndex((first_region.0 + 1) % 5);
        let first_height = cluster.get_height();
        for region in [first_region, second_region] {
            set_matcher_region(&mut cluster, 0..member_count, region);
            cluster.run_for_us(SECOND_US);
            let height = cluster.get_height();
            cluster.run_for_us(12 * SECOND_US);
            assert_eq!(list_proposer_regions(&cluster, height), BTreeSet::from([region]));
            let proposers = cluster.checker.chain[height..].iter().map(|it| it.0.proposer);
            let region_size = cluster.topology.regions.list_members(region).len();
            assert!(BTreeSet::from_iter(proposers).len() >= region_size.min(5));
        }
        assert_eq!(cluster.count_lost_views(first_height), 0);
    }
}

#[test]
fn the_full_order_takes_over_from_near_leaders_whose_blocks_are_refused() {
    for seed in 0..4 {
        let mut cluster = create_wide_area_cluster(100, seed);
        let height = cluster.get_height();
        cluster.refuses_near_blocks = true;
        cluster.run_for_us(9 * SECOND_US);
        let gap_ms = cluster.find_longest_gap_us(height) / MILLISECOND_US;
        println!("seed {seed}: gap {gap_ms} ms");
        assert!(gap_ms < 1_200);
        assert_eq!(cluster.count_lost_views(height), 2);
        assert!(list_proposer_regions(&cluster, height).len() > 1);
        cluster.refuses_near_blocks = false;
        cluster.run_for_us(4 * SECOND_US);
        let height = cluster.get_height();
        cluster.wait_for_blocks(40);
        let near_region = cluster.topology.regions.get_matcher_region();
        assert_eq!(list_proposer_regions(&cluster, height), near_region.into_iter().collect());
    }
}

/// The near members want to keep the lead after the matchers have moved.
#[test]
fn a_region_without_the_matchers_cannot_keep_the_lead() {
    let mut cluster = create_wide_area_cluster(100, 0);
    let regions = cluster.topology.clone();
    let old_region = regions.regions.get_matcher_region().unwrap();
    let new_region = RegionIndex((old_region.0 + 1) % 5);
    let is_old = |index: &usize| regions.regions.is_near_matchers(cluster.nodes[*index].member);
    let others: Vec<_> = (0..100).filter(|index| !is_old(index)).collect();
    set_matcher_region(&mut cluster, others.into_iter(), new_region);
    cluster.run_for_us(20 * SECOND_US);
    let height = cluster.get_height();
    cluster.wait_for_blocks(40);
    assert_eq!(list_proposer_regions(&cluster, height), BTreeSet::from([new_region]));
}

#[test]
fn the_loss_of_the_near_region_costs_a_few_views_once() {
    for seed in 0..4 {
        let mut cluster = create_wide_area_cluster(100, seed);
        let (topology, height) = (cluster.topology.clone(), cluster.get_height());
        let near_region = topology.regions.get_matcher_region().unwrap();
        for member in topology.regions.list_members(near_region) {
            cluster.cut_power(member.0.into());
        }
        cluster.run_for_us(8 * SECOND_US);
        let gap_ms = cluster.find_longest_gap_us(height) / MILLISECOND_US;
        println!("seed {seed}: gap {gap_ms} ms, {} failed views", cluster.count_lost_views(height));
        assert!(gap_ms < 4_000);
        let height = cluster.get_height();
        cluster.run_for_us(20 * SECOND_US);
        assert_eq!(cluster.count_lost_views(height), 0);
        assert!(cluster.find_longest_gap_us(height) < SECOND_US);
    }
}

#[test]
fn near_leaders_cannot_skip_the_periodic_term_of_the_full_order() {
    let mut cluster = create_wide_area_cluster(7, 0);
    let (topology, height) = (cluster.topology.clone(), cluster.get_height());
    (cluster.is_idle, cluster.forced_absent_mask) = (true, Some(0));
    cluster.run_for_us(129 * 2_500 * MILLISECOND_US);
    let blocks = &cluster.checker.chain[height..];
    let distant = blocks.iter().filter(|it| !topology.regions.is_near_matchers(it.0.proposer));
    assert_eq!(distant.count(), 1);
    assert_eq!(cluster.count_lost_views(height), 0);
}
