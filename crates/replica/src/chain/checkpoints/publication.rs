//! When a leader publishes a checkpoint's root.
//!
//! A voter without the root withholds its vote, so a block that precedes a quorum's scans costs a view
//! timeout, and so does each later leader's. Members therefore report their finished scans to their
//! neighbors, and a leader waits for those reports. They affect no vote. See
//! `journal/checkpoint-publication.md`.

use std::collections::BTreeMap;

use bexley_types::{
    BlockHeader, BlockHeight, ChainParameters, CheckpointState, NodeKey, SECOND_US, Timestamp,
    compute_fault_limit,
};

use super::rules::{awaits_publication, is_book_start};

/// After this many times `checkpoint_delay_us`, a leader publishes without the reports.
const MAX_DELAY_FACTOR: u64 = 3;
/// In block time. A repetition replaces a lost report, and reaches a restarted neighbor.
const REPORT_INTERVAL_US: u64 = SECOND_US;

#[derive(Default)]
pub(in crate::chain) struct ScanReports {
    /// The checkpoint of each neighbor's last report.
    reported_heights: BTreeMap<NodeKey, BlockHeight>,
    /// This node's next report is due at a later checkpoint, or at a later timestamp.
    next_report: (BlockHeight, Timestamp),
}

impl ScanReports {
    /// `sender` has the root of the checkpoint at `height`.
    pub fn record_report(&mut self, neighbors: &[NodeKey], sender: NodeKey, height: BlockHeight) {
        if neighbors.contains(&sender) {
            self.reported_heights.insert(sender, height);
        }
        if self.reported_heights.len() > neighbors.len() {
            self.reported_heights.retain(|node_key, _| neighbors.contains(node_key));
        }
    }

    /// Returns whether this node, which has the started checkpoint's root, reports that now.
    pub fn take_due_report(
        &mut self,
        parameters: &ChainParameters,
        committed: &BlockHeader,
    ) -> bool {
        let (checkpoints, timestamp) = (&committed.checkpoints, committed.timestamp);
        let height = checkpoints.started_height;
        let is_due = awaits_publication(checkpoints) && (height, timestamp) > self.next_report;
        if is_due {
            let publishable_at = checkpoints.started_at.add_us(parameters.checkpoint_delay_us);
            self.next_report = (height, timestamp.max(publishable_at).add_us(REPORT_INTERVAL_US));
        }
        is_due
    }

    /// Returns whether this node, which has the root, lets a child of `parent` publish it. In a mesh,
    /// `neighbors` are all other members. In a grid, they are a sample.
    pub fn allows_publication(
        &self,
        parameters: &ChainParameters,
        parent: &BlockHeader,
        neighbors: &[NodeKey],
    ) -> bool {
        let CheckpointState { started_height, started_at, .. } = parent.checkpoints;
        let lacks_root = |key: &&NodeKey| self.reported_heights.get(key) != Some(&started_height);
        neighbors.iter().filter(lacks_root).count() <= compute_fault_limit(neighbors.len() + 1)
            || is_book_start(parent)
            || parent.timestamp.get_us_since(started_at)
                >= parameters.checkpoint_delay_us.saturating_mul(MAX_DELAY_FACTOR)
    }
}
