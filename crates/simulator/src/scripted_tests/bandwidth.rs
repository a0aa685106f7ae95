//! The simulator's bandwidth limits and bursts.

use bexley_types::{GovernanceOperation, MAX_ACTIONS_PER_REQUEST, MILLISECOND_US, SECOND_US};

use super::regions::run_regional_script;
use crate::{cluster::Bottleneck, regions::Region, simulation::Simulation};

impl Simulation {
    /// Places the resting orders for `send_fill_burst(fill_count)`. It takes 2 s, and 1 s more for
    /// each 50,000. About 45,000 fills make a full block.
    pub(super) fn prepare_fill_burst(&mut self, fill_count: u64) {
        for operation in [
            GovernanceOperation::SetAllowance { account: None, multiplier: 1_000 },
            GovernanceOperation::SetLimits {
                max_open_orders_per_account: 1_000_000,
                max_unresolved_receipts: self.scenario.parameters.max_unresolved_receipts,
            },
        ] {
            self.set_proposal(operation);
            self.wait_until(Self::submit_proposal);
        }
        self.advance_time(SECOND_US / 2);
        for _ in 0..fill_count.div_ceil(MAX_ACTIONS_PER_REQUEST as u64) {
            self.send_burst_sales();
            self.advance_time(5 * MILLISECOND_US);
        }
        self.advance_time(SECOND_US / 5);
    }
}

#[test]
fn a_burst_queues_at_a_limited_uplink_and_settles() {
    const UPLINK: Bottleneck = Bottleneck::RegionUplink(Region::VIRGINIA);
    const FILL_COUNT: u64 = 20_000;
    run_regional_script(
        |_| {},
        |simulation| {
            simulation.prepare_fill_burst(FILL_COUNT);
            simulation.set_bandwidth(UPLINK, Some(2_000_000));
            simulation.send_fill_burst(FILL_COUNT);
            simulation.wait_until(|it| it.bottlenecks[&UPLINK].queued_bytes > 1_000_000);
            assert!(simulation.count_final_burst_fills() < FILL_COUNT);
            simulation.set_bandwidth(UPLINK, None);
            simulation.wait_until(|it| it.count_final_burst_fills() == FILL_COUNT);
            assert!(simulation.measure_finality_gap_ms(SECOND_US) < 1_000);
        },
    );
}
