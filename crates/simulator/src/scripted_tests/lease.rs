//! The ledger lease bounds, in true time, how long orders execute without a final settlement block.

use bexley_types::{
    AccountId, Action, ActionError, BlockHeight, MarketId, Request, RulesVersion, SECOND_US, Side,
    Tier, client_protocol::Query, compute_fault_limit,
};

use super::{ARCHIVE, FIRST_SET, STEP_US, run_configured_script};
use crate::{cluster::NodeId, scenario::Scenario, simulation::Simulation};

const LEASE_US: u64 = 10 * SECOND_US;
const HOUR_US: u64 = 3_600 * SECOND_US;
const VALIDATORS: [NodeId; 4] = [0, 1, 2, 3];

/// A cancel-all and an order in one request, which enters the log even in a settlement backlog.
pub(super) struct Requote {
    signed_at_us: u64,
    /// The newest final settlement block at that time.
    final_height: BlockHeight,
    request: Request,
}

/// The default `receipt_ttl_us`, so that half of it does not shorten the lease.
pub(super) fn use_default_lease(scenario: &mut Scenario) {
    scenario.first_rules_version = RulesVersion::NEWEST;
    scenario.parameters.receipt_ttl_us = 600 * SECOND_US;
    scenario.parameters.max_unresolved_receipts = 1_000_000;
}

fn run_lease_script(script: impl Fn(&mut Simulation)) {
    run_configured_script((4, 4), false, use_default_lease, |simulation| {
        simulation.advance_time(2 * SECOND_US);
        script(simulation);
    });
}

impl Simulation {
    /// Sends one requote per step.
    pub(super) fn send_requotes(&mut self, duration_us: u64) -> Vec<Requote> {
        let send_requote = |_| {
            let order = self.create_order(MarketId(0), Side::Buy, 1_000);
            let actions = vec![Action::CancelAll { market: None }, Action::Place(order)];
            let signed = self.sign_request(AccountId(1), actions);
            // One query in ten goes to any matcher, which may be the archive.
            (0..4).for_each(|_| self.send_query(Query::SubmitRequest(signed.clone())));
            let signed_at_us = self.get_now_us();
            let final_height = self.checkers.chains.get_tip(Tier::Settlement).height;
            self.advance_time(STEP_US);
            Requote { signed_at_us, final_height, request: signed.request }
        };
        (0..duration_us / STEP_US).map(send_requote).collect()
    }

    /// Returns how many of `requotes` executed their cancel, and how many their order.
    pub(super) fn count_executions(&self, requotes: &[Requote]) -> [usize; 2] {
        let acks =
            requotes.iter().filter_map(|it| self.checkers.order_log.find_result(&it.request));
        [0, 1].map(|index| acks.clone().filter(|ack| ack.results[index].is_ok()).count())
    }

    /// Returns the longest time from a block's finality to the signing of an order that executed
    /// without that block.
    fn measure_exposure_us(&self, requotes: &[Requote]) -> u64 {
        let measure_order = |requote: &Requote| {
            let ack = self.checkers.order_log.find_result(&requote.request)?;
            ack.results[1].as_ref().ok()?;
            let parent_height = BlockHeight(ack.log_height.0 - 1);
            let parent = self.checkers.chains.find_block(Tier::OrderLog, parent_height)?;
            let ledger_height = parent.get_header().as_order_log()?.settlement_height;
            let first_later = requotes.iter().find(|it| it.final_height > ledger_height)?;
            Some(requote.signed_at_us.saturating_sub(first_later.signed_at_us))
        };
        requotes.iter().filter_map(measure_order).max().unwrap_or(0)
    }

    /// The fault ends within `duration_us`. Orders must keep the bound, and then execute again.
    #[track_caller]
    fn check_exposure(&mut self, duration_us: u64, max_exposure_us: u64) -> Vec<Requote> {
        let mut requotes = self.send_requotes(duration_us);
        (0..self.nodes.len()).for_each(|node| self.refresh_links(node));
        requotes.extend(self.send_requotes(15 * SECOND_US));
        self.advance_time(2 * SECOND_US);
        let exposure_us = self.measure_exposure_us(&requotes);
        assert!(exposure_us <= max_exposure_us, "an order lacked a block for {exposure_us} us");
        let [_, order_count] = self.count_executions(&requotes[requotes.len() - 20..]);
        assert!(order_count >= 15, "{order_count} of the last 20 orders executed");
        requotes
    }

    fn isolate_validators(&mut self, duration_us: u64) {
        VALIDATORS.iter().for_each(|node| self.nodes[*node].partition_side = 1);
        self.conditions.partition_until_us = self.get_now_us() + duration_us;
    }

    /// The lease, and the spread of the honest clocks.
    fn compute_bound_us(&self) -> u64 {
        let members = self.list_active_members();
        let skews_us = Vec::from_iter(members.iter().map(|node| self.nodes[*node].clock_skew_us));
        LEASE_US + skews_us.iter().max().unwrap().abs_diff(*skews_us.iter().min().unwrap())
    }
}

#[test]
fn a_partition_between_the_tiers_stops_orders_after_the_lease_and_no_cancel() {
    run_lease_script(|simulation| {
        simulation.isolate_validators(30 * SECOND_US);
        let requotes = simulation.check_exposure(30 * SECOND_US, simulation.compute_bound_us());
        let [_, early_order_count] = simulation.count_executions(&requotes[..80]);
        let [cancel_count, late_order_count] = simulation.count_executions(&requotes[120..290]);
        assert!(early_order_count >= 70, "{early_order_count} of 80 orders within the lease");
        assert!(cancel_count >= 160, "{cancel_count} of 170 cancels after the lease");
        assert_eq!(late_order_count, 0);
    });
}

#[test]
fn validators_that_answer_late_after_a_matcher_stall_extend_no_lease() {
    for (stall_s, silence_s) in [(20, 9), (7, 20)] {
        run_lease_script(|simulation| {
            simulation.pause_nodes(&FIRST_SET, simulation.get_now_us() + stall_s * SECOND_US);
            let duration_us = (stall_s + silence_s) * SECOND_US;
            simulation.isolate_validators(duration_us);
            simulation.check_exposure(duration_us, simulation.compute_bound_us());
        });
    }
}

#[test]
fn an_isolated_validator_that_answers_with_an_old_tip_extends_no_lease() {
    (0..4).for_each(|step| check_isolated_validators(4, 20 * SECOND_US + step * SECOND_US / 3));
}

#[test]
fn f_of_31_validators_that_answer_with_an_old_tip_extend_no_lease() {
    check_isolated_validators(31, 20 * SECOND_US);
}

/// The matchers stall for `stall_us`, and are partitioned together with f validators for 3 s longer.
fn check_isolated_validators(validator_count: usize, stall_us: u64) {
    run_configured_script((validator_count as u64, 4), false, use_default_lease, |simulation| {
        simulation.advance_time(2 * SECOND_US);
        let matchers = simulation.list_active_members();
        simulation.delay_syncs(&matchers, simulation.get_now_us() + stall_us);
        for node in compute_fault_limit(validator_count)..validator_count {
            simulation.nodes[node].partition_side = 1;
        }
        let duration_us = stall_us + 3 * SECOND_US;
        simulation.conditions.partition_until_us = simulation.get_now_us() + duration_us;
        (0..simulation.nodes.len()).for_each(|node| simulation.refresh_links(node));
        // `send_requotes` rounds down, and `check_exposure` must redial after the partition.
        simulation.check_exposure(duration_us + STEP_US, simulation.compute_bound_us());
    });
}

/// At these paces, the blocks resemble those of a chain whose clock is wrong.
#[test]
fn a_slowly_arriving_backlog_extends_no_lease() {
    for backlog_interval_us in [SECOND_US / 20, SECOND_US / 12] {
        run_lease_script(|simulation| {
            simulation.conditions.backlog_interval_us = backlog_interval_us;
            simulation.pause_nodes(&FIRST_SET, simulation.get_now_us() + 30 * SECOND_US);
            simulation.check_exposure(90 * SECOND_US, simulation.compute_bound_us());
        });
    }
}

#[test]
fn validators_clocks_that_are_an_hour_ahead_extend_no_lease() {
    run_lease_script(|simulation| {
        simulation.step_node_clocks(&VALIDATORS, HOUR_US as i64, u64::MAX);
        simulation.restart_nodes(&VALIDATORS);
        simulation.advance_time(10 * SECOND_US);
        simulation.isolate_validators(20 * SECOND_US);
        simulation.check_exposure(20 * SECOND_US, simulation.compute_bound_us());
    });
}

/// A restarted log that is ahead continues from its last timestamp, so its lease still looks valid.
#[test]
fn a_restart_extends_no_lease_while_log_time_is_ahead() {
    run_lease_script(|simulation| {
        let (nodes, matchers) =
            (simulation.list_nodes(|_| true), [&FIRST_SET[..], &[ARCHIVE]].concat());
        let until_us = simulation.get_now_us() + 5 * SECOND_US;
        simulation.step_node_clocks(&nodes, HOUR_US as i64, until_us);
        simulation.restart_nodes(&nodes);
        simulation.advance_time(5 * SECOND_US);
        simulation.restart_nodes(&nodes);
        simulation.clients.follows_log_time = true;
        simulation.advance_time(5 * SECOND_US);
        let restart_at_us = simulation.get_now_us() + 40 * SECOND_US;
        matchers.iter().for_each(|node| simulation.crash_node(*node, false, restart_at_us));
        simulation.isolate_validators(41 * SECOND_US);
        // Log time then advances at half speed.
        simulation.check_exposure(41 * SECOND_US, 2 * simulation.compute_bound_us());
    });
}

#[test]
fn a_matcher_stall_within_the_lease_holds_no_order() {
    run_lease_script(|simulation| {
        simulation.pause_nodes(&FIRST_SET, simulation.get_now_us() + 4 * SECOND_US);
        simulation.isolate_validators(9 * SECOND_US);
        simulation.advance_time(5 * SECOND_US);
        let requotes = simulation.send_requotes(2 * SECOND_US);
        simulation.advance_time(3 * SECOND_US);
        let [_, order_count] = simulation.count_executions(&requotes);
        assert!(order_count >= 15, "{order_count} of 20 orders executed");
    });
}

/// Sends one order per step, and returns each one's request.
fn send_orders(simulation: &mut Simulation, duration_us: u64, step_us: u64) -> Vec<Request> {
    let send_order = |_| {
        let order = simulation.create_order(MarketId(0), Side::Buy, 1_000);
        let mut signed = simulation.sign_request(AccountId(1), vec![Action::Place(order)]);
        signed.request.expires_at = simulation.get_wall_time().add_us(3 * LEASE_US);
        let message = signed.request.create_signing_message(&simulation.genesis.chain_id);
        signed.signature = simulation.genesis.create_owner(AccountId(1)).sign_message(&message);
        (0..4).for_each(|_| simulation.send_query(Query::SubmitRequest(signed.clone())));
        simulation.advance_time(step_us);
        signed.request
    };
    (0..duration_us / step_us).map(send_order).collect()
}

#[track_caller]
fn check_no_order_failed_for_backlog(simulation: &Simulation, requests: &[Request]) {
    let acks = requests.iter().filter_map(|it| simulation.checkers.order_log.find_result(it));
    let results = Vec::from_iter(acks.map(|ack| ack.results[0]));
    assert!(results.len() >= 5, "only {} orders reached the log", results.len());
    assert!(!results.contains(&Err(ActionError::SettlementBacklog)), "{results:?}");
}

#[test]
fn an_order_that_a_stall_delays_beyond_the_lease_executes_after_the_renewal() {
    // A paused matcher receives the batches only after the lease has ended.
    for paused_nodes in [&[][..], &FIRST_SET[..2], &FIRST_SET[2..]] {
        run_lease_script(|simulation| {
            simulation.advance_time(2 * SECOND_US);
            let until_us = simulation.get_now_us() + LEASE_US + SECOND_US;
            match paused_nodes.is_empty() {
                true => simulation.delay_syncs(&FIRST_SET, until_us),
                false => simulation.pause_nodes(paused_nodes, until_us),
            }
            let requests = send_orders(simulation, 2 * SECOND_US, STEP_US);
            simulation.advance_time(LEASE_US + 4 * SECOND_US);
            check_no_order_failed_for_backlog(simulation, &requests);
        });
    }
}

#[test]
fn no_order_is_admitted_so_late_that_it_misses_the_lease() {
    run_lease_script(|simulation| {
        simulation.advance_time(2 * SECOND_US);
        simulation.isolate_validators(2 * LEASE_US);
        simulation.advance_time(LEASE_US - 3 * SECOND_US);
        let requests = send_orders(simulation, 4 * SECOND_US, STEP_US / 50);
        simulation.advance_time(2 * SECOND_US);
        check_no_order_failed_for_backlog(simulation, &requests);
    });
}

#[test]
fn an_idle_exchange_keeps_its_lease_with_one_batch_a_second() {
    run_lease_script(|simulation| {
        simulation.clients.is_stopped = true;
        let count_batches = |it: &Simulation| it.checkers.order_log.iter_batches().len();
        let initial_count = count_batches(simulation);
        simulation.advance_time(60 * SECOND_US);
        let batch_count = count_batches(simulation) - initial_count;
        assert!((45..=63).contains(&batch_count), "{batch_count} batches in 60 s");
        let requotes = simulation.send_requotes(STEP_US);
        simulation.advance_time(SECOND_US);
        assert_eq!(simulation.count_executions(&requotes), [1, 1]);
    });
}

#[test]
fn the_activation_of_the_lease_refuses_no_order() {
    let configure = |scenario: &mut Scenario| {
        use_default_lease(scenario);
        scenario.first_rules_version = RulesVersion::V3;
    };
    run_configured_script((4, 4), false, configure, |simulation| {
        simulation.advance_time(15 * SECOND_US);
        simulation.propose_rules();
        let mut requotes = Vec::new();
        while !simulation.submit_proposal() {
            requotes.extend(simulation.send_requotes(STEP_US));
        }
        requotes.extend(simulation.send_requotes(15 * SECOND_US));
        assert_eq!(simulation.checkers.ledger.get_rules_version(), RulesVersion::NEWEST);
        let [cancel_count, order_count] = simulation.count_executions(&requotes);
        assert!(
            order_count == cancel_count && order_count > 130,
            "{order_count} of {cancel_count}"
        );
    });
}
