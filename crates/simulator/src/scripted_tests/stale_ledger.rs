//! After a matcher stall, orders wait for the settlement blocks that became final meanwhile. Under
//! the rules without a lease that is an estimate; `lease` tests the bound.

use bexley_types::{
    AccountId, Action, BlockHeader, BlockHeight, LogPayload, MarketId, OrderLogBlock, SECOND_US,
    Side, Store, Tier, Timestamp, client_protocol::Query, compute_fault_limit, decode_value,
};

use super::{
    ARCHIVE, FIRST_SET, STEP_US, lease::use_default_lease, run_configured_script, run_script,
    run_script_without_lease,
};
use crate::{cluster::NodeId, faults::Condition, simulation::Simulation};

impl Simulation {
    /// No new vote log sync of `nodes` ends before `until_us`.
    pub(super) fn delay_syncs(&mut self, nodes: &[NodeId], until_us: u64) {
        nodes.iter().for_each(|node| self.get_process(*node).vote_log_busy_until_us = until_us);
    }

    fn read_log_block(&self, height: BlockHeight) -> OrderLogBlock {
        let archive = self.archives[&Tier::OrderLog][0];
        decode_value(&self.nodes[archive].disk.read_block(Tier::OrderLog, height).unwrap()).unwrap()
    }

    /// Returns how many actions other than cancels block `height` executed.
    fn count_executed_orders(&self, height: BlockHeight) -> usize {
        let mut order_count = 0;
        for payload in &self.read_log_block(height).payloads {
            let LogPayload::Requests(batch) = payload else { continue };
            for request in batch.get_requests().iter().map(|it| &it.request) {
                // A retry has the result of an earlier block.
                let ack = self.checkers.order_log.find_result(request);
                let Some(ack) = ack.filter(|it| it.log_height == height) else { continue };
                for (action, result) in request.get_actions().iter().zip(&ack.results) {
                    order_count += usize::from(result.is_ok() && !action.is_cancel());
                }
            }
        }
        order_count
    }

    /// Returns the timestamp of an order log block without its proposer's clock skew.
    fn compute_proposal_time(&self, header: &BlockHeader) -> Timestamp {
        let members = &self.checkers.get_last_epoch().matcher_set.members;
        let node = self.nodes_by_key[&members[usize::from(header.proposer.0)].node_key][0];
        Timestamp(header.timestamp.0.saturating_add_signed(-self.nodes[node].clock_skew_us))
    }
}

fn has_orders(payload: &LogPayload) -> bool {
    matches!(payload, LogPayload::Requests(batch)
        if batch.get_requests().iter().any(|it| !it.request.is_cancel_only()))
}

#[test]
fn no_order_executes_on_the_ledger_from_before_a_matcher_stall() {
    check_matcher_stall(2, 0, 0);
}

#[test]
fn no_order_executes_while_resumed_matchers_read_old_settlement_blocks() {
    check_matcher_stall(4, SECOND_US / 20, 0);
}

/// The blocks arrive at about the pace of the chain, as they would with a fast clock.
#[test]
fn no_order_executes_while_resumed_matchers_read_old_settlement_blocks_slowly() {
    check_matcher_stall(4, SECOND_US / 8, 0);
}

#[test]
fn no_order_executes_while_resumed_matchers_reconnect_to_the_validators() {
    check_matcher_stall(4, 0, 3 * SECOND_US);
}

/// With a `reconnect_delay_us`, the validators are unreachable until that long after the pause.
fn check_matcher_stall(paused_count: usize, backlog_interval_us: u64, reconnect_delay_us: u64) {
    run_script_without_lease((4, 4), |simulation| {
        simulation.advance_time(2 * SECOND_US);
        simulation.conditions.backlog_interval_us = backlog_interval_us;
        let paused_at = simulation.get_wall_time();
        let resume_at_us = simulation.get_now_us() + 20 * SECOND_US;
        simulation.pause_nodes(&FIRST_SET[..paused_count], resume_at_us);
        if reconnect_delay_us > 0 {
            (0..4).for_each(|node| simulation.nodes[node].partition_side = 1);
            simulation.conditions.partition_until_us = resume_at_us + reconnect_delay_us;
        }
        check_orders_await_the_ledger(simulation, paused_at);
    });
}

/// That validator answers with an old tip. Whether it does so just after the stall depends on the timing.
#[test]
fn no_order_executes_after_a_stall_in_which_only_an_isolated_validator_answered() {
    (0..4).for_each(|step| check_isolated_validators(4, 20 * SECOND_US + step * SECOND_US / 3));
}

#[test]
fn no_order_executes_after_a_stall_in_which_only_f_of_31_validators_answered() {
    check_isolated_validators(31, 20 * SECOND_US);
}

/// The matchers stall, cut off together with f validators.
fn check_isolated_validators(validator_count: usize, stall_us: u64) {
    run_script_without_lease((validator_count as u64, 4), |simulation| {
        simulation.advance_time(2 * SECOND_US);
        // The current view still gets its proposal.
        let paused_at = simulation.get_wall_time().add_us(SECOND_US);
        let resume_at_us = simulation.get_now_us() + stall_us;
        simulation.delay_syncs(&[0, 1, 2, 3].map(|index| validator_count + index), resume_at_us);
        for node in compute_fault_limit(validator_count)..validator_count {
            simulation.nodes[node].partition_side = 1;
        }
        simulation.conditions.partition_until_us = resume_at_us + 3 * SECOND_US;
        (0..simulation.nodes.len()).for_each(|node| simulation.refresh_links(node));
        check_orders_await_the_ledger(simulation, paused_at);
    });
}

/// A cancel-all behind a held order could expire in the longer wait.
#[test]
fn one_validators_answer_ends_the_wait_if_the_others_were_down_before_the_stall() {
    run_script(false, |simulation| {
        simulation.advance_time(2 * SECOND_US);
        (1..4).for_each(|node| simulation.retire_node(node));
        simulation.advance_time(10 * SECOND_US);
        simulation.pause_nodes(&FIRST_SET[2..], simulation.get_now_us() + 7 * SECOND_US);
        simulation.advance_time(8 * SECOND_US);
        let first_height = simulation.checkers.chains.get_tip(Tier::OrderLog).height.next();
        for _ in 0..35 {
            let order = simulation.create_order(MarketId(0), Side::Buy, 1);
            // With a cancel, it also enters the log in a settlement backlog.
            let actions = vec![Action::CancelAll { market: None }, Action::Place(order)];
            let signed = simulation.sign_request(AccountId(1), actions);
            simulation.send_query(Query::SubmitRequest(signed));
            simulation.advance_time(STEP_US);
        }
        let last_height = simulation.checkers.chains.get_tip(Tier::OrderLog).height;
        (1..4).for_each(|node| simulation.deploy_node(node));
        simulation.advance_time(10 * SECOND_US);
        let has_order = (first_height.0..=last_height.0).any(|height| {
            simulation.read_log_block(BlockHeight(height)).payloads.iter().any(has_orders)
        });
        assert!(has_order, "no order has executed 4.5 s after the stall");
    });
}

/// The order log has stalled at `paused_at`, for about 20 s.
fn check_orders_await_the_ledger(simulation: &mut Simulation, paused_at: Timestamp) {
    simulation.advance_time(15 * SECOND_US);
    let min_height = simulation.checkers.chains.get_tip(Tier::Settlement).height;
    let stalled_height = simulation.checkers.chains.get_tip(Tier::OrderLog).height;
    simulation.advance_time(20 * SECOND_US);
    let last_height = simulation.checkers.chains.get_tip(Tier::OrderLog).height;
    simulation.advance_time(2 * SECOND_US);
    let (mut ledger_height, mut order_count) = (None::<BlockHeight>, 0);
    for height in (stalled_height.0..=last_height.0).map(BlockHeight) {
        let block = simulation.read_log_block(height);
        // A block that was proposed before the pause may become final after it.
        if let Some(ledger_height) = ledger_height
            && simulation.compute_proposal_time(block.block.get_header()) > paused_at
            && block.payloads.iter().any(has_orders)
        {
            assert!(
                ledger_height >= min_height,
                "an order executed on settlement_height {ledger_height}, below {min_height}"
            );
            order_count += 1;
        }
        ledger_height = block.block.get_header().as_order_log().map(|it| it.settlement_height);
    }
    assert!(order_count > 0);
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
        check_most_blocks_have_orders(simulation, first_height, last_height);
    });
}

fn check_most_blocks_have_orders(
    simulation: &Simulation,
    first_height: BlockHeight,
    last_height: BlockHeight,
) {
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
}

/// Each block of both chains takes longer than a stall, while the validators answer requests.
#[test]
fn orders_execute_while_every_sync_is_slow() {
    const SYNC_US: u64 = 3_300_000;
    run_script(false, |simulation| {
        simulation.advance_time(2 * SECOND_US);
        let nodes: Vec<_> = (0..ARCHIVE).collect();
        let [first_height, last_height] = [(); 2].map(|()| {
            for _ in 0..60 {
                simulation.delay_syncs(&nodes, simulation.get_now_us() + SYNC_US);
                simulation.advance_time(SYNC_US);
            }
            simulation.checkers.chains.get_tip(Tier::OrderLog).height
        });
        simulation.advance_time(5 * SECOND_US);
        check_most_blocks_have_orders(simulation, first_height, last_height);
    });
}

/// The SDK drops the orders that have waited once it gets `RequestError::Overloaded`.
#[test]
fn a_stale_ledger_after_slow_syncs_is_not_reported_as_a_full_queue() {
    run_script(false, |simulation| {
        simulation.advance_time(2 * SECOND_US);
        simulation.delay_syncs(&FIRST_SET, simulation.get_now_us() + 6 * SECOND_US);
        for _ in 0..100 {
            let order = simulation.create_order(MarketId(0), Side::Buy, 1);
            let signed = simulation.sign_request(AccountId(1), vec![Action::Place(order)]);
            simulation.send_query(Query::SubmitRequest(signed));
            simulation.advance_time(STEP_US);
        }
        assert_eq!(simulation.coverage.get_count("client.overload_refusal"), 0);
        assert!(simulation.coverage.get_count("client.stale_ledger_refusal") > 0);
    });
}

/// Clients resend such a burst after a stall. It exceeds each matcher's window.
fn check_burst(slow_nodes: &[usize], sync_us: u64, burst_step: u32) {
    run_script(false, |simulation| {
        simulation.advance_time(2 * SECOND_US);
        for step in 0..burst_step + 10 {
            simulation.delay_syncs(slow_nodes, simulation.get_now_us() + sync_us);
            for index in (0..200).filter(|_| step == burst_step) {
                let order = simulation.create_order(MarketId(0), Side::Buy, 1);
                let actions = vec![Action::Place(order); 64];
                let signed = simulation.sign_request(AccountId(1 + index % 3), actions);
                simulation.send_query(Query::SubmitRequest(signed));
            }
            simulation.advance_time(sync_us);
        }
        simulation.advance_time(2 * SECOND_US);
        let refusal_count = simulation.coverage.get_count("client.overload_refusal");
        assert!(
            refusal_count == 0,
            "{refusal_count} refusals with sync_us {sync_us} and burst_step {burst_step}"
        );
    });
}

#[test]
fn a_burst_of_orders_is_not_refused_while_syncs_take_1_s() {
    for sync_us in [SECOND_US / 50, SECOND_US] {
        check_burst(&FIRST_SET, sync_us, 50);
    }
}

#[test]
fn a_burst_of_orders_is_not_refused_when_syncs_start_to_take_1_s() {
    for burst_step in [0, 1, 4, 10] {
        check_burst(&FIRST_SET, SECOND_US, burst_step);
    }
}

#[test]
fn a_matcher_with_a_fast_disk_refuses_no_burst_when_the_others_become_slow() {
    for burst_step in [0, 1, 4] {
        check_burst(&FIRST_SET[2..], SECOND_US, burst_step);
    }
}

/// The matchers learn of later final blocks, and cannot fetch those before them.
#[test]
fn orders_execute_in_a_partition_that_let_some_announcements_pass() {
    run_script(false, |simulation| {
        simulation.advance_time(2 * SECOND_US);
        (0..4).for_each(|node| simulation.nodes[node].partition_side = 1);
        simulation.conditions.partition_until_us = simulation.get_now_us() + 40 * SECOND_US;
        for (is_one_way, duration_us) in
            [(false, SECOND_US / 2), (true, SECOND_US / 2), (false, 8 * SECOND_US)]
        {
            simulation.conditions.is_partition_one_way = is_one_way;
            simulation.advance_time(duration_us);
        }
        let first_height = simulation.checkers.chains.get_tip(Tier::OrderLog).height;
        simulation.advance_time(25 * SECOND_US);
        let last_height = simulation.checkers.chains.get_tip(Tier::OrderLog).height;
        simulation.advance_time(7 * SECOND_US);
        (0..simulation.nodes.len()).for_each(|node| simulation.refresh_links(node));
        assert!((first_height.0..last_height.0).any(|height| {
            simulation.read_log_block(BlockHeight(height)).payloads.iter().any(has_orders)
        }));
    });
}

#[test]
fn no_order_executes_while_restarted_matchers_await_a_long_history() {
    check_slow_restart(0, 40 * SECOND_US);
}

#[test]
fn the_log_advances_while_matchers_of_unequal_heights_download_a_snapshot() {
    check_slow_restart(2 * SECOND_US, 120 * SECOND_US);
}

/// Half of the matchers stop `stop_interval_us` after the others. No long response then reaches them.
fn check_slow_restart(stop_interval_us: u64, outage_us: u64) {
    run_script(false, |simulation| {
        simulation.advance_time(2 * SECOND_US);
        let restart_at_us = simulation.get_now_us() + 2 * stop_interval_us + outage_us;
        let until_us = restart_at_us + 20 * SECOND_US;
        // Without their archive the validators prune nothing, so each history has blocks.
        simulation.archives.insert(Tier::Settlement, vec![0]);
        simulation.crash_node(0, false, until_us);
        simulation.crash_node(ARCHIVE, false, restart_at_us);
        for nodes in FIRST_SET.chunks(2) {
            nodes.iter().for_each(|node| simulation.crash_node(*node, false, restart_at_us));
            simulation.advance_time(stop_interval_us);
        }
        simulation.advance_time(outage_us);
        check_slow_link(simulation, until_us);
    });
}

/// The matchers commit the blocks of the pause's first second, and have lost the later ones.
#[test]
fn no_order_executes_while_resumed_matchers_await_a_long_history() {
    run_script(false, |simulation| {
        simulation.advance_time(2 * SECOND_US);
        let resume_at_us = simulation.get_now_us() + 60 * SECOND_US;
        let until_us = resume_at_us + 20 * SECOND_US;
        simulation.archives.insert(Tier::Settlement, vec![0]);
        simulation.crash_node(0, false, until_us);
        simulation.pause_nodes(&[&FIRST_SET[..], &[ARCHIVE]].concat(), resume_at_us);
        simulation.advance_time(SECOND_US);
        (0..4).for_each(|node| simulation.nodes[node].partition_side = 1);
        simulation.conditions.partition_until_us = resume_at_us;
        simulation.advance_time(59 * SECOND_US);
        check_slow_link(simulation, until_us);
    });
}

fn check_slow_link(simulation: &mut Simulation, until_us: u64) {
    let stalled_height = simulation.checkers.chains.get_tip(Tier::OrderLog).height;
    simulation.conditions.chunks_held_until_us = until_us;
    simulation.conditions.histories_held_until_us = until_us;
    let [middle_height, last_height] = [(); 2].map(|()| {
        simulation.advance_time(9 * SECOND_US);
        simulation.checkers.chains.get_tip(Tier::OrderLog).height
    });
    assert!(last_height.0 > middle_height.0 + 10, "the log halts at {last_height}");
    simulation.advance_time(20 * SECOND_US);
    // Blocks that were proposed before the stop may become final after it.
    for height in stalled_height.0 + 3..=last_height.0 {
        let block = simulation.read_log_block(BlockHeight(height));
        assert!(!block.payloads.iter().any(has_orders), "block {height} holds an order");
    }
}

/// On a slow link, one response of a snapshot download delays every other frame for this long.
#[test]
fn no_order_executes_while_lagging_matchers_receive_no_settlement_data() {
    check_stale_ledger(20 * SECOND_US, 12 * SECOND_US);
}

/// The validators prune the blocks of a partition, and their only archive is down when it ends. The
/// matchers still hold order batches, download a snapshot, and cannot bring the log's ledger up to date.
/// That holds only without a lease; see `check_stale_ledger`.
#[test]
fn matchers_that_cannot_obtain_the_settlement_blocks_execute_only_cancels() {
    [0, 15 * SECOND_US].into_iter().for_each(|download_us| check_stale_ledger(download_us, 0));
}

/// The validators send nothing in the last `silence_us` of the download.
///
/// Under a lease, they keep the blocks that the log has not embedded, so orders resume without the
/// archive. Until then, orders may enter the log, which must refuse them.
fn check_stale_ledger(download_us: u64, silence_us: u64) {
    let script = |simulation: &mut Simulation| {
        let has_lease = simulation.scenario.first_rules_version.get_config().has_ledger_lease;
        let run_workload = |simulation: &mut Simulation, duration_us| match has_lease {
            true => drop(simulation.send_requotes(duration_us)),
            false => simulation.advance_time(duration_us),
        };
        simulation.archives.insert(Tier::Settlement, vec![0]);
        simulation.advance_time(2 * SECOND_US);
        FIRST_SET.iter().for_each(|node| simulation.nodes[*node].partition_side = *node as u8);
        simulation.nodes[ARCHIVE].partition_side = 1;
        simulation.conditions.partition_until_us = simulation.get_now_us() + 40 * SECOND_US;
        simulation.advance_time(39 * SECOND_US);
        let stalled_height = simulation.checkers.chains.get_tip(Tier::OrderLog).height;
        let min_height = simulation.checkers.chains.get_tip(Tier::Settlement).height;
        simulation.retire_node(0);
        simulation.advance_time(SECOND_US);
        (0..simulation.nodes.len()).for_each(|node| simulation.refresh_links(node));
        simulation.conditions.chunks_held_until_us = simulation.get_now_us() + download_us;
        run_workload(simulation, download_us - silence_us);
        simulation.pause_nodes(&[1, 2, 3], simulation.get_now_us() + silence_us);
        run_workload(simulation, silence_us + 3 * SECOND_US);
        let mut cancels = Vec::new();
        for _ in 0..20 {
            let cancel =
                simulation.sign_request(AccountId(1), vec![Action::CancelAll { market: None }]);
            cancels.push(cancel.clone());
            simulation.send_query(Query::SubmitRequest(cancel));
            simulation.advance_time(SECOND_US / 4);
        }
        let last_height = simulation.checkers.chains.get_tip(Tier::OrderLog).height;
        simulation.deploy_node(0);
        simulation.advance_time(10 * SECOND_US);
        // The archive defers these blocks until its settlement chain is current. Its chunk request
        // can time out as long after the chunks resume as they were held.
        simulation.wait_until(|it| {
            it.nodes[ARCHIVE].disk.lock_contents().has_intact_block(Tier::OrderLog, last_height)
        });
        let mut total_order_count = 0;
        // Blocks that were proposed before the partition may become final after it.
        for height in (stalled_height.0 + 3..=last_height.0).map(BlockHeight) {
            for payload in &simulation.read_log_block(height).payloads {
                assert!(has_lease || !has_orders(payload), "block {height} holds an order");
                if let LogPayload::Requests(batch) = payload {
                    cancels.retain(|cancel| !batch.get_requests().contains(cancel));
                }
            }
            let parent = simulation.read_log_block(BlockHeight(height.0 - 1));
            let ledger_height = parent.block.get_header().as_order_log().unwrap().settlement_height;
            let order_count = simulation.count_executed_orders(height);
            assert!(
                order_count == 0 || ledger_height >= min_height,
                "block {height} executed an order on settlement_height {ledger_height}, below {min_height}"
            );
            total_order_count += order_count;
        }
        // One request in ten goes to any matcher, which may be the archive.
        assert!(cancels.len() <= 4, "{} of 20 cancels are in no block", cancels.len());
        assert!(!has_lease || total_order_count > 0, "no order executed without the archive");
    };
    run_script_without_lease((4, 4), script);
    run_configured_script((4, 4), false, use_default_lease, script);
}
