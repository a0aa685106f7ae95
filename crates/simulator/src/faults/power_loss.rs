//! Power losses after which only some nodes return, or the epoch has closed. If all returned at once,
//! any of them could supply what the others lack.

use bexley_replica::Role;
use bexley_types::{Tier, compute_fault_limit};

use crate::{
    cluster::NodeId,
    simulation::{Event, Simulation},
};

impl Simulation {
    pub fn drop_all_unsynced_writes(&mut self, node: NodeId) {
        // Each call drops all unsynced writes of a log with probability 1/2.
        for _ in 0..32 {
            self.nodes[node].disk.lock_contents().drop_unsynced_writes(&mut self.random);
        }
    }

    fn stop_without_unsynced_writes(&mut self, node: NodeId) {
        self.stop_node(node, true);
        self.drop_all_unsynced_writes(node);
        if self.is_certificate_keeper(node) {
            self.checkers.remove_holder_of_lost_batches(node, &self.nodes[node].disk);
        } else {
            self.checkers.remove_certificate_holder(node);
        }
    }

    pub fn interrupt_power(&mut self, nodes: &[NodeId], until_us: u64) {
        for &node in nodes {
            self.stop_without_unsynced_writes(node);
            self.crash_node(node, true, until_us.min(self.scenario.healing_at_us));
        }
    }

    /// A committee loses power in steps. First `f` members miss some blocks. Another then pauses, so that
    /// a view times out, and outlasts the rest. Of those, `f` stay down while a quorum exists without them.
    pub(super) fn stagger_power_loss(&mut self) -> &'static str {
        let members = match self.random.choose_item(&[Tier::Settlement, Tier::OrderLog]) {
            Tier::Settlement => self.list_active_validators(),
            Tier::OrderLog => self.list_active_members(),
        };
        let (count, fault_limit) = (members.len(), compute_fault_limit(members.len()));
        let mut lagging = self.random.choose_several(members, count);
        let mut rest = lagging.split_off(fault_limit);
        let paused = rest.split_off(rest.len() - 1);
        let absent = rest.split_off(rest.len() - fault_limit);
        let pause_at_us = self.get_now_us() + self.random.draw_duration(500..3_500);
        let resume_at_us = pause_at_us + self.random.draw_duration(300..1_000);
        let until_us = resume_at_us + self.random.draw_duration(1..600);
        self.print_trace(format_args!("lagging {lagging:?} paused {paused:?} absent {absent:?}"));
        self.interrupt_power(&lagging, until_us);
        for (time_us, event) in [
            (pause_at_us, Event::PauseNodes { nodes: paused.clone(), until_us: resume_at_us }),
            (resume_at_us, Event::StartLongOutage(absent)),
            (resume_at_us, Event::InterruptPower { nodes: rest, until_us }),
            (until_us, Event::InterruptPower { nodes: paused, until_us }),
        ] {
            if time_us < self.scenario.healing_at_us {
                self.events.schedule_at(time_us, event);
            }
        }
        "fault.staggered_power_loss"
    }

    /// See `Conditions::stopped_archives`.
    pub fn start_long_outage(&mut self, nodes: &[NodeId]) {
        for &node in nodes {
            self.conditions.stopped_archives.insert(node);
            self.stop_without_unsynced_writes(node);
        }
    }

    /// The matchers return one by one, normally after the forced closure that follows.
    pub fn interrupt_matcher_power(&mut self) {
        if self.is_healed() {
            return;
        }
        self.coverage.record_path("epoch.power_loss_before_closure");
        for node in self.list_nodes(|node| node.role == Role::Matcher) {
            let until_us = self.get_now_us() + self.random.draw_duration(500..6_000);
            self.interrupt_power(&[node], until_us);
        }
    }

    /// Every node loses power, and only the matchers return until `end_validator_outage`.
    pub fn start_validator_outage(&mut self) {
        self.coverage.record_path("fault.power_loss_without_validators");
        for node in self.list_nodes(|_| true) {
            self.stop_without_unsynced_writes(node);
            let start_at_us = match self.nodes[node].role {
                Role::Validator => u64::MAX / 2,
                Role::Matcher => self.get_now_us() + self.random.draw_duration(8_000..9_000),
            };
            self.nodes[node].down_until_us = start_at_us;
            self.events.schedule_at(start_at_us, Event::StartNode(node));
        }
    }

    #[cfg(test)]
    pub fn end_validator_outage(&mut self) {
        for node in self.list_nodes(|node| node.role == Role::Validator) {
            self.nodes[node].down_until_us = 0;
            self.events.schedule_after(0, Event::StartNode(node));
        }
    }

    /// Returns an honest member of the active set through which no client can read or cancel.
    pub fn find_unavailable_matcher(&self) -> Option<NodeId> {
        self.list_active_members().into_iter().find(|member| {
            let node = &self.nodes[*member];
            let status = node.process.as_ref().map(|process| process.replica.get_status());
            node.is_deployed
                && !node.is_byzantine
                && !status.is_some_and(|status| status.is_ready && status.accepts_requests)
        })
    }
}
