//! The overlay and the leader order of one epoch.

use std::sync::Arc;

use bexley_crypto::Committee;

use crate::{Grid, LeaderSchedule};

/// Who links to whom, and who leads. Consensus, block fetching and batch dissemination all route by
/// it, so it depends only on the committee, which is equal on every node. It affects only liveness.
pub struct Topology {
    pub committee: Arc<Committee>,
    pub grid: Grid,
    pub leader_schedule: LeaderSchedule,
}

impl Topology {
    pub fn new(committee: Arc<Committee>) -> Arc<Self> {
        let (grid, leader_schedule) = (Grid::new(&committee), LeaderSchedule::new(&committee));
        Arc::new(Self { committee, grid, leader_schedule })
    }
}
