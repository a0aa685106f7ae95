//! After a matcher stall, orders wait for the settlement blocks that became final meanwhile.

use bexley_types::{BlockHeight, LogPayload, OrderLogBlock, SECOND_US, Store, Tier, decode_value};

use super::{ARCHIVE, FIRST_SET, run_script};
use crate::{faults::Condition, simulation::Simulation};

impl Simulation {
    fn read_log_block(&self, height: BlockHeight) -> OrderLogBlock {
        decode_value(&self.nodes[ARCHIVE].disk.read_block(Tier::OrderLog, height).unwrap()).unwrap()
    }
}

fn has_orders(payload: &LogPayload) -> bool {
    matches!(payload, LogPayload::Requests(batch)
        if batch.get_requests().iter().any(|it| !it.request.is_cancel_only()))
}

#[test]
fn no_order_executes_on_the_ledger_from_before_a_matcher_stall() {
    run_script(false, |simulation| {
        simulation.advance_time(2 * SECOND_US);
        simulation.pause_nodes(&FIRST_SET[..2], simulation.get_now_us() + 20 * SECOND_US);
        simulation.advance_time(15 * SECOND_US);
        let min_height = simulation.checkers.chains.get_tip(Tier::Settlement).height;
        let stalled_height = simulation.checkers.chains.get_tip(Tier::OrderLog).height;
        simulation.advance_time(20 * SECOND_US);
        let last_height = simulation.checkers.chains.get_tip(Tier::OrderLog).height;
        simulation.advance_time(2 * SECOND_US);
        let (mut ledger_height, mut order_count) = (None::<BlockHeight>, 0);
        for height in (stalled_height.0..=last_height.0).map(BlockHeight) {
            let block = simulation.read_log_block(height);
            if let Some(ledger_height) = ledger_height
                && block.payloads.iter().any(has_orders)
            {
                assert!(ledger_height >= min_height, "{ledger_height} is below {min_height}");
                order_count += 1;
            }
            ledger_height = block.block.get_header().as_order_log().map(|it| it.settlement_height);
        }
        assert!(order_count > 0);
    });
}

#[test]
fn orders_execute_while_every_view_of_the_matchers_is_slow() {
    run_script(false, |simulation| {
        simulation.scenario.replica.clock_tolerance_us = 10 * SECOND_US;
        simulation.advance_time(2 * SECOND_US);
        let until_us = simulation.get_now_us() + 200 * SECOND_US;
        simulation.conditions.matcher_latency_us = Condition { severity: SECOND_US, until_us };
        simulation.advance_time(60 * SECOND_US);
        let first_height = simulation.checkers.chains.get_tip(Tier::OrderLog).height;
        simulation.advance_time(60 * SECOND_US);
        let last_height = simulation.checkers.chains.get_tip(Tier::OrderLog).height;
        simulation.conditions.matcher_latency_us = Condition::default();
        simulation.advance_time(5 * SECOND_US);
        let order_block_count = (first_height.0..last_height.0)
            .filter(|height| {
                simulation.read_log_block(BlockHeight(*height)).payloads.iter().any(has_orders)
            })
            .count() as u64;
        let block_count = last_height.0 - first_height.0;
        assert!(
            block_count > 10 && order_block_count * 2 > block_count,
            "{order_block_count} of {block_count}"
        );
    });
}
