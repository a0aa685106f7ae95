//! The overlay and the leader order of one epoch.

use std::{collections::BTreeMap, sync::Arc};

use bexley_crypto::Committee;
use bexley_types::{EpochRegions, MemberIndex};

use crate::{Grid, LeaderSchedule, Regions};

/// Who links to whom, and who leads. Consensus, block fetching and batch dissemination all route by
/// it, so it depends only on the committee and on the regions that the ledger fixed for its epoch,
/// which are equal on every node. It affects only liveness.
pub struct Topology {
    pub committee: Arc<Committee>,
    pub regions: Regions,
    pub grid: Grid,
    pub leader_schedule: LeaderSchedule,
}

impl Topology {
    /// Returns the topology of a committee whose members declare no region.
    pub fn new(committee: Arc<Committee>) -> Arc<Self> {
        Self::with_regions(committee, &EpochRegions::default())
    }

    pub fn with_regions(committee: Arc<Committee>, declared: &EpochRegions) -> Arc<Self> {
        let regions = Regions::new(&committee, declared);
        let grid = Grid::new(&committee, &regions);
        let leader_schedule = LeaderSchedule::new(&committee);
        Arc::new(Self { committee, regions, grid, leader_schedule })
    }

    /// Returns the groups within which one member relays a receipt batch: the rows, or the regions
    /// of a mesh.
    pub fn list_batch_groups(&self) -> Vec<Vec<MemberIndex>> {
        if !(self.grid.is_mesh() && self.regions.is_wide_area()) {
            return self.grid.list_rows().to_vec();
        }
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for member in self.grid.list_rows().concat() {
            groups.entry(self.regions.get_region(member)).or_default().push(member);
        }
        groups.into_values().collect()
    }
}
