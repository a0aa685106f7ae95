//! The assignment of members to rows.

use std::sync::Arc;

use bexley_consensus::Topology;
use bexley_crypto::FakeCrypto;
use bexley_types::{EpochRegions, MemberIndex, Tier};

use crate::harness::TestCommittee;

/// Region `i` has `region_sizes[i]` members. The remaining members declare none.
fn create_topology(member_count: usize, region_sizes: &[usize]) -> Arc<Topology> {
    let keys = TestCommittee::new(FakeCrypto::new_shared(), Tier::Settlement, member_count, 0);
    let names = (region_sizes.iter().enumerate())
        .flat_map(|(index, size)| vec![format!("region-{index}").parse().unwrap(); *size]);
    let validators = keys.committee.iter_node_keys().zip(names).collect();
    let declared = EpochRegions { validators, matcher_region: "region-0".parse().ok() };
    Topology::with_regions(keys.committee, &declared)
}

fn count_mixed_rows(topology: &Topology) -> usize {
    let row_indexes = 0..topology.grid.list_rows().len();
    row_indexes.filter(|index| topology.grid.get_row_region(*index).is_none()).count()
}

#[test]
fn one_region_has_the_rows_of_a_committee_without_regions() {
    for member_count in (21..150).chain([999, 1_000]) {
        let expected = create_topology(member_count, &[]);
        let rows = expected.grid.list_rows();
        assert_eq!(rows.len(), member_count.isqrt());
        assert!(rows.iter().all(|row| row.len() + 1 >= rows[0].len()));
        let actual = create_topology(member_count, &[member_count]);
        assert_eq!(actual.grid.list_rows(), rows);
        assert!(!actual.regions.is_wide_area());
    }
}

#[test]
fn uneven_shares_give_no_mixed_row() {
    for (scale, row_count) in [(1, 11), (10, 34)] {
        let topology = create_topology(100 * scale, &[28, 30, 15, 17, 10].map(|it| it * scale));
        assert_eq!((topology.grid.list_rows().len(), count_mixed_rows(&topology)), (row_count, 0));
        let members = (0..100 * scale as u16).map(MemberIndex);
        let near_count = members.filter(|it| topology.regions.is_near_matchers(*it)).count();
        assert_eq!(near_count, 28 * scale);
        for root in topology.grid.list_rows().concat() {
            let column = topology.grid.list_column(root);
            let neighbors = topology.grid.list_neighbors(column[0]);
            assert!(column[1..].iter().all(|relay| neighbors.contains(relay)));
        }
    }
}

#[test]
fn small_regions_share_rows_and_bound_the_link_count() {
    let cases: [(usize, &[usize], usize); 6] = [
        (21, &[20, 1], 1),
        (100, &[60, 39], 1),
        (100, &[90, 4, 3, 3], 1),
        (100, &[1; 100], 10),
        (1_000, &[17; 58], 1),
        (1_000, &[966, 34], 0),
    ];
    for (member_count, region_sizes, mixed_count) in cases {
        let topology = create_topology(member_count, region_sizes);
        let grid = &topology.grid;
        assert_eq!(count_mixed_rows(&topology), mixed_count, "{region_sizes:?}");
        assert!(grid.list_rows().iter().all(|row| 2 * row.len() >= grid.get_max_row_length()));
        let members: Vec<_> = (0..member_count as u16).map(MemberIndex).collect();
        let mut assigned = grid.list_rows().concat();
        assigned.sort_unstable();
        assert_eq!(assigned, members);
        let max_link_count = members.iter().map(|it| grid.list_neighbors(*it).len()).max();
        assert!(max_link_count <= Some(4 * member_count.isqrt()), "{region_sizes:?}");
    }
}
