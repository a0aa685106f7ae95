//! After a matcher stall, orders wait for the settlement blocks that became final meanwhile.

use bexley_types::{BlockHeight, LogPayload, OrderLogBlock, SECOND_US, Store, Tier, decode_value};

use super::{ARCHIVE, FIRST_SET, run_script};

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
            let bytes = simulation.nodes[ARCHIVE].disk.read_block(Tier::OrderLog, height).unwrap();
            let block: OrderLogBlock = decode_value(&bytes).unwrap();
            for payload in &block.payloads {
                if let (LogPayload::Requests(batch), Some(ledger_height)) = (payload, ledger_height)
                    && batch.get_requests().iter().any(|it| !it.request.is_cancel_only())
                {
                    assert!(ledger_height >= min_height, "{ledger_height} is below {min_height}");
                    order_count += 1;
                }
            }
            ledger_height = block.block.get_header().as_order_log().map(|it| it.settlement_height);
        }
        assert!(order_count > 0);
    });
}
