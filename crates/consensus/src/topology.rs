//! The overlay and the leader order of one epoch.

use std::{collections::BTreeMap, sync::Arc};

use bexley_crypto::Committee;
use bexley_types::{EpochRegions, MemberIndex, RulesVersion};

use crate::{Grid, LeaderSchedule, Regions};

/// Safety needs one value for a whole epoch, and a rules version can start within an epoch. So a version with
/// another value must first store it with the epoch's regions.
pub const WIDE_AREA_LOOKAHEAD: u64 = RulesVersion::V4.get_config().wide_area_lookahead;
const _: () = assert!(RulesVersion::NEWEST.get_config().wide_area_lookahead == WIDE_AREA_LOOKAHEAD);

/// Who links to whom, and who leads. Consensus, block fetching and batch dissemination all route by
/// it, so it depends only on the committee and on the regions that the ledger fixed for its epoch,
/// which are equal on every node. Only `lookahead` affects safety.
pub struct Topology {
    pub committee: Arc<Committee>,
    pub regions: Regions,
    pub grid: Grid,
    pub leader_schedule: LeaderSchedule,
    /// The number of views above the current one in which a member may notarize. See `VotingRules`.
    pub lookahead: u64,
}

impl Topology {
    /// Returns the topology of a committee whose members declare no region.
    pub fn new(committee: Arc<Committee>) -> Arc<Self> {
        Self::with_regions(committee, &EpochRegions::default())
    }

    pub fn with_regions(committee: Arc<Committee>, declared: &EpochRegions) -> Arc<Self> {
        let regions = Regions::new(&committee, declared);
        let grid = Grid::new(&committee, &regions);
        let lookahead = if regions.is_wide_area() { WIDE_AREA_LOOKAHEAD } else { 0 };
        let leader_schedule = LeaderSchedule::new(&committee, &regions, lookahead);
        Arc::new(Self { committee, regions, grid, leader_schedule, lookahead })
    }

    /// Returns the groups within which one member relays a receipt batch: the rows, or the regions
    /// of a mesh. A region's only group is halved, so that a lost copy has a replacement nearby.
    pub fn list_batch_groups(&self) -> Vec<Vec<MemberIndex>> {
        let Self { grid, regions, .. } = self;
        if !regions.is_wide_area() {
            return grid.list_rows().to_vec();
        }
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for member in grid.list_rows().concat() {
            let mesh_region = regions.get_region(member).filter(|_| grid.is_mesh());
            groups.entry((grid.get_row_index(member), mesh_region)).or_default().push(member);
        }
        let split_group = |group: &Vec<MemberIndex>| {
            let region = regions.get_region(group[0]);
            let is_whole_region = region
                .is_some_and(|it| regions.list_members(it).len() == group.len())
                && group.iter().all(|member| regions.get_region(*member) == region);
            let length = group.len().div_ceil(if is_whole_region { 2 } else { 1 });
            group.chunks(length).map(<[_]>::to_vec).collect::<Vec<_>>()
        };
        groups.values().flat_map(split_group).collect()
    }

    /// Returns the neighbors of `member` that share its region but not its batch group.
    pub fn list_regional_batch_holders(&self, member: MemberIndex) -> Vec<MemberIndex> {
        let region = self.regions.get_region(member).filter(|_| self.regions.is_wide_area());
        let mut holders = self.grid.list_neighbors(member);
        holders.retain(|it| region.is_some() && self.regions.get_region(*it) == region);
        for group in self.list_batch_groups().iter().filter(|group| group.contains(&member)) {
            holders.retain(|holder| !group.contains(holder));
        }
        holders
    }
}
