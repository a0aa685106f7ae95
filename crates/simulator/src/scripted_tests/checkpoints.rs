//! A slow scan delays its checkpoint, and no block.

use bexley_types::{RulesVersion, SECOND_US, Tier};

use super::{FIRST_SET, run_configured_script};
use crate::{scenario::Scenario, simulation::Simulation};

const DELAY_US: u64 = 4 * SECOND_US;

#[test]
fn a_leader_publishes_a_root_only_after_a_quorum_has_scanned() {
    let configure = |scenario: &mut Scenario| {
        scenario.first_rules_version = RulesVersion::V4;
        scenario.parameters.checkpoint_interval_us = 3 * DELAY_US;
        scenario.parameters.checkpoint_delay_us = DELAY_US;
    };
    for (tier, members, counter_name) in [
        (Tier::Settlement, [0, 1, 2, 3], "settlement_views_skipped_total"),
        (Tier::OrderLog, FIRST_SET, "order_log_views_skipped_total"),
    ] {
        run_configured_script((4, 4), false, configure, |simulation| {
            let get_checkpoints = |it: &Simulation| it.checkers.chains.get_tip(tier).checkpoints;
            let is_published = |it: &mut Simulation| {
                let checkpoints = get_checkpoints(it);
                checkpoints.published.map(|it| it.height) == Some(checkpoints.started_height)
            };
            simulation.advance_time(2 * DELAY_US);
            simulation.wait_until(|it| !is_published(it));
            simulation.wait_until(is_published);
            // The next checkpoint starts two delays from now. These scans end one and two delays late.
            let now_us = simulation.get_now_us();
            for (node, delay_count) in [(members[0], 4), (members[1], 5)] {
                simulation.get_process(node).background_busy_until_us =
                    now_us + delay_count * DELAY_US;
            }
            let skipped_count = simulation.coverage.get_count(counter_name);
            simulation.wait_until(|it| !is_published(it));
            simulation.wait_until(is_published);
            assert_eq!(simulation.coverage.get_count(counter_name), skipped_count);
            let delay_count = (simulation.get_now_us() - now_us) / DELAY_US;
            assert_eq!(delay_count, 4, "the quorum needs only the first of the late scans");
        });
    }
}
