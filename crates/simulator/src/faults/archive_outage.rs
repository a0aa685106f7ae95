//! Archives that stay down after the other faults heal, until the last liveness goal.
//!
//! The goals need a running quorum, so an archive returns earlier if a committee has none without it.
//! All return if only they hold a settlement block that the order log lacks, as `docs/guarantees.md` says.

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
        if !self.is_healed() || self.conditions.stopped_archives.is_empty() {
            return;
        }
        if self.is_next_embedded_block_unavailable() {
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
