//! A node whose vote log was erased signs again only above a stored floor that covers its lost votes.
//!
//! Without that floor, it conflicts with a lost vote only if views also stall at the same one, which
//! few seeds reach. So this checks the cause.

use std::collections::BTreeMap;

use bexley_types::{Epoch, View};

use super::votes::{RecordSummary, VoteSender};
use crate::{
    cluster::NodeId,
    report::{CheckResult, require},
};

#[derive(Default)]
pub(crate) struct LostLogChecker {
    signed_views: BTreeMap<NodeId, BTreeMap<Epoch, View>>,
    /// The `signed_views` of a node when its vote log was erased.
    lost_views: BTreeMap<NodeId, BTreeMap<Epoch, View>>,
}

impl LostLogChecker {
    pub fn record_erasure(&mut self, node: NodeId) {
        self.lost_views.insert(node, self.signed_views.get(&node).cloned().unwrap_or_default());
    }

    /// A backup may predate the erasure, and then looks complete.
    pub fn record_rollback(&mut self, node: NodeId) {
        self.lost_views.remove(&node);
    }

    pub fn check_vote(&mut self, sender: &VoteSender<'_>, epoch: Epoch, view: View) -> CheckResult {
        let node = sender.node;
        let signed_view = self.signed_views.entry(node).or_default().entry(epoch).or_default();
        *signed_view = view.max(*signed_view);
        let lost_view = self.lost_views.get_mut(&node).and_then(|views| views.remove(&epoch));
        let Some(lost_view) = lost_view else { return Ok(()) };
        let has_floor = sender.disk.lock_contents().iter_durable_records().any(|record| {
            matches!(record, RecordSummary::Floor(logged_epoch, floor)
                if *logged_epoch == epoch && *floor >= lost_view)
        });
        require!(
            has_floor,
            DurableVotes,
            "node {node} signs in view {view} of epoch {epoch} without a floor, after it lost its \
             votes up to view {lost_view}"
        );
        Ok(())
    }
}
