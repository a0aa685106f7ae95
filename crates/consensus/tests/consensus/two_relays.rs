//! The grid with `uses_two_relays`. All times are simulated.

use bexley_types::{MILLISECOND_US, MemberIndex, Tier};

use crate::harness::{Cluster, Variant};

fn start_cluster(member_count: usize, variant: Variant) -> Cluster {
    Cluster::create_stopped(Tier::Settlement, member_count, 1).with_variant(variant).start_voting()
}

#[test]
fn second_relays_use_symmetric_persistent_links() {
    for member_count in [21, 23, 100, 250] {
        let mut cluster = start_cluster(member_count, Variant::TwoRelays);
        for member in (0..member_count as u16).map(MemberIndex) {
            for neighbor in cluster.grid.list_neighbors(member, true) {
                assert!(cluster.grid.list_neighbors(neighbor, true).contains(&member));
            }
        }
        cluster.wait_for_blocks(100);
        assert_eq!(cluster.count_lost_views(0), 0);
        assert!(cluster.dialed_links.len() < member_count / 4 + 1);
    }
}

#[test]
fn silent_column_delays_a_block_only_with_one_relay() {
    let [one_relay_gap_us, two_relay_gap_us] =
        [Variant::Default, Variant::TwoRelays].map(|variant| {
            let mut cluster = start_cluster(100, variant);
            let (height, leader) = (cluster.get_height(), cluster.find_leader());
            let column = cluster.grid.list_column(MemberIndex(leader as u16));
            let indexes = column.into_iter().map(|member| usize::from(member.0));
            indexes.filter(|index| *index != leader).for_each(|index| cluster.cut_power(index));
            cluster.wait_for_blocks(5);
            cluster.find_longest_gap_us(height)
        });
    println!("gap with one relay {one_relay_gap_us} us, with two {two_relay_gap_us} us");
    assert!(one_relay_gap_us > 50 * MILLISECOND_US);
    assert!(two_relay_gap_us < 30 * MILLISECOND_US);
}
