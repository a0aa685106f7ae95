//! Archives that stay down after the other faults heal, until the last liveness goal.
//!
//! The goals need a running quorum, so an archive returns earlier if a committee has none without it.
//! All return in the three cases in which `docs/guarantees.md` says that progress needs an archive.

use bexley_types::{Epoch, Tier, compute_fault_limit, compute_readiness_threshold};

use crate::{
    cluster::NodeId,
    simulation::{Event, Simulation},
};

impl Simulation {
    pub(super) fn stop_archives(&mut self) -> &'static str {
        for tier in self.random.choose_subset(&[Tier::Settlement, Tier::OrderLog]) {
            for node in self.random.choose_subset(&self.archives[&tier]) {
                self.conditions.stopped_archives.insert(node);
                self.stop_node(node, true);
            }
        }
        "fault.archive_outage"
    }

    pub(super) fn restart_required_archives(&mut self) {
        if !self.is_healed() {
            return;
        }
        // If every member has skipped its snapshots, they must also know where an archive is.
        let skipping_nodes = self.list_nodes(|node| {
            node.process.is_some() && node.disk.lock_contents().has_unlisted_snapshot()
        });
        skipping_nodes.iter().for_each(|node| self.update_config(*node));
        if self.conditions.stopped_archives.is_empty() {
            return;
        }
        if self.is_next_embedded_block_unavailable()
            || !skipping_nodes.is_empty()
            || self.lacks_bootstrap_peer()
        {
            self.end_archive_outage();
        }
        let stopped = self.conditions.stopped_archives.clone();
        for node in stopped.into_iter().rev() {
            if self.is_required_for_quorum(node) {
                self.conditions.stopped_archives.remove(&node);
                self.events.schedule_after(0, Event::StartNode(node));
            }
        }
    }

    pub fn end_archive_outage(&mut self) {
        for node in std::mem::take(&mut self.conditions.stopped_archives) {
            self.events.schedule_after(0, Event::StartNode(node));
        }
    }

    fn is_next_embedded_block_unavailable(&self) -> bool {
        let content = self.checkers.chains.get_tip(Tier::OrderLog).as_order_log();
        let height = content.expect("the tip is an order log block").settlement_height.next();
        let members = [self.list_active_validators(), self.list_active_members()].concat();
        self.checkers.chains.has_block(Tier::Settlement, height)
            && !(self.list_block_holders(Tier::Settlement, height).iter()).any(|holder| {
                members.contains(holder) && !self.conditions.stopped_archives.contains(holder)
            })
    }

    /// A new validator knows only the validators of genesis and the archives.
    fn lacks_bootstrap_peer(&self) -> bool {
        let known =
            self.operator.validator_sets[0].1.iter().chain(&self.archives[&Tier::Settlement]);
        self.checkers.ledger.get_view().scheduled_validators.is_some()
            && known
                .map(|node| &self.nodes[*node])
                .all(|it| it.is_byzantine || it.process.is_none())
    }

    fn is_required_for_quorum(&self, node: NodeId) -> bool {
        let exceeds_limit = |epoch: Epoch, members: &[NodeId], max_count: usize| {
            let unavailable = members.iter().filter(|member| {
                self.is_faulty(**member, epoch)
                    || !self.nodes[**member].is_deployed
                    || self.conditions.stopped_archives.contains(member)
            });
            members.contains(&node) && unavailable.count() > max_count
        };
        let validator_epoch = self.checkers.chains.get_tip(Tier::Settlement).epoch;
        let matcher_epoch = self.checkers.get_last_epoch().matcher_set.epoch;
        self.operator.validator_sets.iter().any(|(epoch, members)| {
            let max_count = match *epoch > validator_epoch {
                true => members.len() - compute_readiness_threshold(members.len()),
                false => compute_fault_limit(members.len()),
            };
            *epoch >= validator_epoch && exceeds_limit(*epoch, members, max_count)
        }) || self.operator.iter_proposed_sets().any(|(epoch, members)| {
            epoch >= matcher_epoch
                && exceeds_limit(epoch, members, compute_fault_limit(members.len()))
        })
    }
}
