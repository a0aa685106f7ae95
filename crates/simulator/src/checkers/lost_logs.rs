//! A node whose vote log was erased signs in an epoch only once its new log proves that safe.
//!
//! Otherwise it conflicts with a lost vote only if no peer shows it that vote and views stall at the
//! same one, which few seeds reach. So this checks the cause.

use std::collections::{BTreeMap, BTreeSet};

use bexley_types::{Epoch, Tier, View};

use super::votes::{RecordSummary, VoteSender};
use crate::{
    cluster::NodeId,
    report::{CheckResult, require},
};

struct Erasure {
    /// The node's `signed_views` at that time.
    lost_views: BTreeMap<Epoch, View>,
    /// The epochs in which it has signed since.
    checked_epochs: BTreeSet<Epoch>,
}

#[derive(Default)]
pub(crate) struct LostLogChecker {
    signed_views: BTreeMap<NodeId, BTreeMap<Epoch, View>>,
    erasures: BTreeMap<NodeId, Erasure>,
}

impl LostLogChecker {
    pub fn record_erasure(&mut self, node: NodeId) {
        let lost_views = self.signed_views.get(&node).cloned().unwrap_or_default();
        self.erasures.insert(node, Erasure { lost_views, checked_epochs: BTreeSet::new() });
    }

    /// A backup may predate the erasure, and then looks complete.
    pub fn record_rollback(&mut self, node: NodeId) {
        self.erasures.remove(&node);
    }

    /// A node that has lost votes of `epoch` needs a floor above them. A validator that has not cannot
    /// know that, so it needs some floor too, unless its readiness report, its key or its proof is newer
    /// than the erasure.
    pub fn check_vote(
        &mut self,
        sender: &VoteSender<'_>,
        (tier, epoch): (Tier, Epoch),
        view: View,
    ) -> CheckResult {
        let node = sender.node;
        let signed_view = self.signed_views.entry(node).or_default().entry(epoch).or_default();
        *signed_view = view.max(*signed_view);
        let Some(erasure) = self.erasures.get_mut(&node) else { return Ok(()) };
        if !erasure.checked_epochs.insert(epoch) {
            return Ok(());
        }
        let (lost_view, contents) = (erasure.lost_views.get(&epoch), sender.disk.lock_contents());
        let min_floor = lost_view.copied().unwrap_or(View(1));
        let has_floor = contents.iter_durable_records().any(|record| {
            matches!(record, RecordSummary::Floor(logged_epoch, floor)
                if *logged_epoch == epoch && *floor >= min_floor)
        });
        let is_log_older_than_epoch = tier == Tier::OrderLog
            || !contents.complete_epochs.is_empty()
            || contents.iter_durable_records().any(|record| match *record {
                RecordSummary::VoteLogNonce(reported) => reported == epoch,
                RecordSummary::LogPrecedesEnd(proven) => proven < epoch,
                _ => false,
            });
        require!(
            has_floor || (lost_view.is_none() && is_log_older_than_epoch),
            DurableVotes,
            "node {node} signs in view {view} of epoch {epoch} with no floor of {min_floor}, after \
             its vote log was erased"
        );
        Ok(())
    }
}
