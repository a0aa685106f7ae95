//! A slow scan delays its checkpoint, and no block.

use bexley_types::{RulesVersion, SECOND_US, Tier};

use super::{
    FIRST_SET,
    regions::{VALIDATOR_COUNT, run_regional_script},
    run_configured_script,
};
use crate::{cluster::NodeId, regions::Region, scenario::Scenario, simulation::Simulation};

const DELAY_US: u64 = 4 * SECOND_US;
const SKIPPED_VIEWS: &str = "settlement_views_skipped_total";

fn use_short_checkpoints(scenario: &mut Scenario) {
    scenario.first_rules_version = RulesVersion::V4;
    scenario.parameters.checkpoint_interval_us = 3 * DELAY_US;
    scenario.parameters.checkpoint_delay_us = DELAY_US;
}

impl Simulation {
    fn is_checkpoint_published(&self, tier: Tier) -> bool {
        let checkpoints = self.checkers.chains.get_tip(tier).checkpoints;
        checkpoints.published.map(|it| it.height) == Some(checkpoints.started_height)
    }

    fn wait_for_publication(&mut self, tier: Tier) {
        self.wait_until(|it| !it.is_checkpoint_published(tier));
        self.wait_until(|it| it.is_checkpoint_published(tier));
    }

    fn delay_scans(&mut self, node: NodeId, duration_us: u64) {
        self.get_process(node).background_busy_until_us = self.get_now_us() + duration_us;
    }

    /// Returns the longest time without a new settlement block.
    fn measure_longest_gap_us(&mut self, duration_us: u64) -> u64 {
        let get_height = |it: &Self| it.checkers.chains.get_tip(Tier::Settlement).height;
        let (end_us, mut longest_gap_us) = (self.get_now_us() + duration_us, 0);
        while self.get_now_us() < end_us {
            let (height, start_us) = (get_height(self), self.get_now_us());
            self.wait_until(|it| get_height(it) > height);
            longest_gap_us = longest_gap_us.max(self.get_now_us() - start_us);
        }
        longest_gap_us
    }
}

#[test]
fn a_leader_publishes_a_root_only_after_a_quorum_has_scanned() {
    for (tier, members, counter_name) in [
        (Tier::Settlement, [0, 1, 2, 3], SKIPPED_VIEWS),
        (Tier::OrderLog, FIRST_SET, "order_log_views_skipped_total"),
    ] {
        run_configured_script((4, 4), false, use_short_checkpoints, |simulation| {
            simulation.advance_time(2 * DELAY_US);
            simulation.wait_for_publication(tier);
            // The next checkpoint starts two delays from now. These scans end one and two delays late.
            let now_us = simulation.get_now_us();
            for (node, delay_count) in [(members[0], 4), (members[1], 5)] {
                simulation.delay_scans(node, delay_count * DELAY_US);
            }
            let skipped_count = simulation.coverage.get_count(counter_name);
            simulation.wait_for_publication(tier);
            assert_eq!(simulation.coverage.get_count(counter_name), skipped_count);
            let delay_count = (simulation.get_now_us() - now_us) / DELAY_US;
            assert_eq!(delay_count, 4, "the quorum needs only the first of the late scans");
        });
    }
}

/// The other regions are exactly a quorum.
#[test]
fn a_slow_scan_costs_no_view_while_a_region_is_down() {
    run_regional_script(use_short_checkpoints, |simulation| {
        simulation.advance_time(DELAY_US);
        let stopped = simulation.list_nodes(|node| node.region == Region::FRANKFURT);
        stopped.iter().for_each(|node| simulation.retire_node(*node));
        simulation.advance_time(DELAY_US);
        simulation.wait_for_publication(Tier::Settlement);
        let is_distant = |node: &NodeId| simulation.nodes[*node].region != Region::default();
        let slow_node =
            (0..VALIDATOR_COUNT).filter(is_distant).find(|node| !stopped.contains(node));
        simulation.delay_scans(slow_node.unwrap(), 7 * DELAY_US);
        let skipped_count = simulation.coverage.get_count(SKIPPED_VIEWS);
        assert!(simulation.measure_longest_gap_us(7 * DELAY_US - SECOND_US) < SECOND_US);
        assert!(!simulation.is_checkpoint_published(Tier::Settlement));
        simulation.wait_for_publication(Tier::Settlement);
        assert_eq!(simulation.coverage.get_count(SKIPPED_VIEWS), skipped_count);
        stopped.iter().for_each(|node| simulation.deploy_node(*node));
    });
}

/// The leader counts the stopped member's report, so its publication fails once.
#[test]
fn a_member_that_stops_after_its_report_costs_one_failed_publication() {
    run_configured_script((4, 4), false, use_short_checkpoints, |simulation| {
        simulation.advance_time(2 * DELAY_US);
        simulation.wait_for_publication(Tier::Settlement);
        simulation.delay_scans(0, 8 * DELAY_US);
        simulation.wait_until(|it| {
            let tip = it.checkers.chains.get_tip(Tier::Settlement);
            !it.is_checkpoint_published(Tier::Settlement)
                && tip.timestamp >= tip.checkpoints.started_at.add_us(DELAY_US - SECOND_US)
        });
        simulation.retire_node(1);
        let count_failed_views = |it: &Simulation| {
            let tip = it.checkers.chains.get_tip(Tier::Settlement);
            tip.view.0 - tip.height.0
        };
        let initial_count = count_failed_views(simulation);
        simulation.advance_time(4 * DELAY_US);
        // The stopped member may also have been the leader.
        assert!(count_failed_views(simulation) - initial_count <= 2);
        assert!(!simulation.is_checkpoint_published(Tier::Settlement));
        simulation.wait_for_publication(Tier::Settlement);
        simulation.deploy_node(1);
    });
}

#[test]
fn a_stall_logs_what_it_waits_for() {
    run_configured_script((4, 4), false, use_short_checkpoints, |simulation| {
        simulation.advance_time(DELAY_US);
        let stopped = [0, 1];
        stopped.iter().for_each(|node| simulation.retire_node(*node));
        simulation.logs.warnings.clear();
        simulation.advance_time(3 * SECOND_US);
        let is_stall_report = |(node, line): &&(NodeId, String)| {
            *node == 2
                && line.contains("a quorum's votes")
                && line.contains("disconnected_neighbor_count=2")
        };
        let report_count = simulation.logs.warnings.iter().filter(is_stall_report).count();
        assert!((1..=2).contains(&report_count), "{:?}", simulation.logs.warnings);
        stopped.iter().for_each(|node| simulation.deploy_node(*node));
    });
}
