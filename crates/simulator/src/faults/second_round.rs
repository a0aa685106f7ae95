//! A second round of faults, long after the cluster has recovered from the first.
//!
//! In the interval, the nodes compact their vote logs and prune what the first recovery used. Some
//! nodes may be down throughout it, and one of them then catches up on a slow link.

use bexley_types::SECOND_US;

use super::Conditions;
use crate::{
    cluster::NodeId,
    scenario::SecondRound,
    simulation::{Event, Simulation},
};

/// The slow link has this multiple of the traffic that the busiest node received in the interval.
const BANDWIDTH_FACTOR: u64 = 4;

impl Simulation {
    pub fn schedule_second_round(&mut self, SecondRound { interval_us, duration_us }: SecondRound) {
        let start_us = self.get_now_us() + interval_us;
        self.print_trace(format_args!("the second round starts at {start_us} us"));
        self.coverage.record_path("fault.second_round");
        self.scenario.healing_at_us = start_us + duration_us;
        self.conditions = Conditions { round_start_us: start_us, ..Conditions::default() };
        self.convergence = Default::default();
        self.operator.start_second_round(start_us);
        self.clients.is_stopped = false;
        self.events.schedule_after(0, Event::RunClient);
        self.nodes.iter_mut().for_each(|node| node.downlink.received_bytes = 0);
        let stopped = match self.random.draw_index(3) {
            0 => Vec::new(),
            1 => self.choose_target_nodes(),
            _ => self.random.choose_several(self.list_nodes(|node| node.is_deployed), 1),
        };
        stopped.iter().for_each(|node| self.crash_node(*node, true, start_us));
        // Only then do both chains keep running, so that the measured traffic is their usual one.
        let has_quorums = stopped.len() == 1 && self.scenario.behaviors.is_empty();
        let slow_node = has_quorums.then(|| stopped[0]);
        self.events.schedule_at(start_us, Event::StartSecondRound { interval_us, slow_node });
    }

    pub fn start_second_round(&mut self, interval_us: u64, slow_node: Option<NodeId>) {
        let max_bytes = self.nodes.iter().map(|node| node.downlink.received_bytes).max();
        if let Some((node, max_bytes)) = slow_node.zip(max_bytes) {
            let bytes_per_second = BANDWIDTH_FACTOR * max_bytes * SECOND_US / interval_us;
            self.print_trace(format_args!("node {node} has bytes_per_second={bytes_per_second}"));
            self.coverage.record_path("fault.permanent_slow_link");
            self.nodes[node].downlink.bytes_per_second = Some(bytes_per_second);
        }
        self.restart_probe();
        self.schedule_fault();
        self.events.schedule_at(self.scenario.healing_at_us, Event::HealFaults);
    }
}
