//! A wrong clock or a slow period must cost no more time than it lasts.

use std::collections::BTreeSet;

use bexley_replica::Role;
use bexley_types::{
    AccountId, Action, MarketId, SECOND_US, Side, Tier, client_protocol::Query, compute_fault_limit,
};

use super::{ARCHIVE, STEP_US, run_script, run_script_without_lease, run_sized_script};
use crate::{cluster::NodeId, faults::Condition, simulation::Simulation};

const HOUR_US: u64 = 3_600 * SECOND_US;
/// A probe takes two orders, one per step, and then the blocks that settle their fill.
const MAX_TRADE_US: u64 = 4 * SECOND_US;

impl Simulation {
    /// Returns the time until a new trade has settled. Its requests expire by the true time.
    fn measure_trade_us(&mut self) -> u64 {
        let started_at_us = self.get_now_us();
        self.restart_probe();
        self.wait_until(|it| it.run_probe().is_none());
        self.get_now_us() - started_at_us
    }

    #[track_caller]
    fn assert_trades_settle(&mut self, duration_us: u64) {
        let end_us = self.get_now_us() + duration_us;
        while self.get_now_us() < end_us {
            let trade_us = self.measure_trade_us();
            assert!(trade_us < MAX_TRADE_US, "a trade takes {trade_us} us");
        }
    }

    fn list_role(&self, roles: &[Role]) -> Vec<NodeId> {
        self.list_nodes(|node| roles.contains(&node.role))
    }

    fn get_timestamp_lead_us(&self, tier: Tier) -> u64 {
        self.checkers.chains.get_tip(tier).timestamp.get_us_since(self.get_wall_time())
    }
}

#[test]
fn trading_continues_through_a_short_step_of_every_clock() {
    let committees = [&[Role::Validator][..], &[Role::Matcher], &[Role::Validator, Role::Matcher]];
    for roles in committees {
        for step_us in [30 * SECOND_US as i64, HOUR_US as i64, -(HOUR_US as i64)] {
            run_script(false, |simulation| {
                simulation.measure_trade_us();
                let until_us = simulation.get_now_us() + 4 * SECOND_US;
                simulation.step_node_clocks(&simulation.list_role(roles), step_us, until_us);
                simulation.assert_trades_settle(10 * SECOND_US);
            });
        }
    }
}

#[test]
fn trading_continues_through_a_long_step_of_the_matchers_clocks() {
    run_script(false, |simulation| {
        simulation.measure_trade_us();
        let until_us = simulation.get_now_us() + 90 * SECOND_US;
        let matchers = simulation.list_role(&[Role::Matcher]);
        simulation.step_node_clocks(&matchers, HOUR_US as i64, until_us);
        simulation.assert_trades_settle(100 * SECOND_US);
    });
}

#[test]
fn settlement_continues_after_its_timestamps_were_an_hour_ahead() {
    run_script(false, |simulation| {
        simulation.measure_trade_us();
        let until_us = simulation.get_now_us() + 6 * SECOND_US;
        let validators = simulation.list_role(&[Role::Validator]);
        simulation.step_node_clocks(&validators, HOUR_US as i64, until_us);
        simulation.restart_nodes(&validators);
        simulation.advance_time(6 * SECOND_US);
        // A start adopts the corrected clock at once.
        simulation.restart_nodes(&validators);
        simulation.measure_trade_us();
        let lead_us = simulation.get_timestamp_lead_us(Tier::Settlement);
        assert!(lead_us > HOUR_US - 60 * SECOND_US);
        simulation.assert_trades_settle(20 * SECOND_US);
        // The ledger clock follows the timestamps, which advance at half speed.
        let decrease_us = lead_us - simulation.get_timestamp_lead_us(Tier::Settlement);
        assert!((8 * SECOND_US..14 * SECOND_US).contains(&decrease_us), "{decrease_us}");
    });
}

#[test]
fn trading_resumes_once_matchers_that_started_with_a_wrong_clock_are_corrected() {
    for step_us in [30 * SECOND_US, HOUR_US] {
        run_script(false, |simulation| {
            simulation.measure_trade_us();
            let until_us = simulation.get_now_us() + 20 * SECOND_US;
            let matchers = simulation.list_role(&[Role::Matcher]);
            simulation.step_node_clocks(&matchers, step_us as i64, until_us);
            simulation.restart_nodes(&matchers);
            simulation.advance_time(20 * SECOND_US);
            simulation.assert_trades_settle(5 * SECOND_US);
        });
    }
}

#[test]
fn matchers_resume_after_an_outage_although_the_validators_clocks_stay_behind() {
    run_script(false, |simulation| {
        simulation.measure_trade_us();
        let lag_us = 10 * SECOND_US;
        let matchers = simulation.list_role(&[Role::Matcher]);
        let validators = simulation.list_role(&[Role::Validator]);
        simulation.step_node_clocks(&validators, -(lag_us as i64), 100 * SECOND_US);
        simulation.restart_nodes(&validators);
        simulation.advance_time(3 * lag_us);
        simulation.pause_nodes(&matchers, simulation.get_now_us() + 6 * SECOND_US);
        simulation.advance_time(6 * SECOND_US);
        let height = simulation.checkers.chains.get_tip(Tier::OrderLog).height;
        simulation.advance_time(lag_us);
        assert!(simulation.checkers.chains.get_tip(Tier::OrderLog).height.0 > height.0 + 5);
        simulation.advance_time(60 * SECOND_US);
    });
}

/// The matchers start with a wrong clock while no validator runs to contradict it.
#[test]
fn forced_closure_resets_a_log_time_that_is_an_hour_ahead() {
    run_script(false, |simulation| {
        simulation.measure_trade_us();
        let until_us = simulation.get_now_us() + 18 * SECOND_US;
        let matchers = simulation.list_role(&[Role::Matcher]);
        simulation.pause_nodes(&simulation.list_role(&[Role::Validator]), until_us);
        simulation.advance_time(3 * SECOND_US);
        simulation.step_node_clocks(&matchers, HOUR_US as i64, until_us);
        simulation.restart_nodes(&matchers);
        simulation.advance_time(15 * SECOND_US);
        assert!(simulation.get_timestamp_lead_us(Tier::OrderLog) > HOUR_US - 60 * SECOND_US);
        simulation.restart_nodes(&matchers);
        simulation.close_active_epoch();
        let new_set = simulation.add_matchers();
        simulation.activate_members(&new_set);
        simulation.measure_trade_us();
    });
}

/// The generation's empty first batch has expired when the set closes it.
#[test]
fn a_set_that_starts_later_than_the_receipt_ttl_trades() {
    run_script(false, |simulation| {
        simulation.activate_newest_rules();
        simulation.close_active_epoch();
        let new_set = simulation.add_matchers();
        simulation.propose_members(new_set.clone(), false);
        simulation.wait_until(Simulation::submit_proposal);
        simulation.advance_time(2 * simulation.scenario.parameters.receipt_ttl_us);
        new_set.into_iter().for_each(|node| simulation.deploy_node(node));
        simulation.measure_trade_us();
        simulation.assert_trades_settle(5 * SECOND_US);
    });
}

#[test]
fn corrected_clocks_are_adopted() {
    run_script(false, |simulation| {
        simulation.measure_trade_us();
        let nodes = simulation.list_nodes(|_| true);
        let until_us = simulation.get_now_us() + 70 * SECOND_US;
        simulation.step_node_clocks(&nodes, -(HOUR_US as i64), until_us);
        simulation.restart_nodes(&nodes);
        simulation.advance_time(70 * SECOND_US + 70 * SECOND_US);
        for tier in [Tier::Settlement, Tier::OrderLog] {
            let timestamp = simulation.checkers.chains.get_tip(tier).timestamp;
            assert!(timestamp.0.abs_diff(simulation.get_wall_time().0) < 2 * SECOND_US);
        }
        simulation.assert_trades_settle(5 * SECOND_US);
    });
}

#[test]
fn lost_batches_are_resent_but_those_of_slow_blocks_are_not() {
    run_script(false, |simulation| {
        // A validator whose clock is ahead makes its blocks seem newer than a batch.
        simulation.nodes.iter_mut().for_each(|node| node.clock_skew_us = 0);
        let count_resends = |it: &Simulation| it.coverage.get_count("batch_resends_total");
        simulation.measure_trade_us();
        let (initial_count, until_us) =
            (count_resends(simulation), simulation.get_now_us() + 20 * SECOND_US);
        simulation.conditions.disk_delay_us = Condition { severity: SECOND_US / 2, until_us };
        simulation.advance_time(20 * SECOND_US);
        assert_eq!(count_resends(simulation), initial_count);
        simulation.conditions.receipts_held_until_us = simulation.get_now_us() + 2 * SECOND_US;
        simulation.measure_trade_us();
        assert!(count_resends(simulation) > initial_count);
    });
}

#[test]
fn the_leader_pulls_a_withheld_batch_that_has_no_successor() {
    run_script_without_lease((4, 4), |simulation| {
        simulation.clients.is_stopped = true;
        simulation.nodes.iter_mut().for_each(|node| node.clock_skew_us = 0);
        simulation.advance_time(2 * SECOND_US);
        let get_next_sequence =
            |it: &Simulation| it.checkers.ledger.get_replay_position().next_batch_sequence;
        for sequence in 0..5 {
            simulation.conditions.receipts_held_until_us = u64::MAX;
            for (account, side) in [(AccountId(1), Side::Sell), (AccountId(2), Side::Buy)] {
                let order = simulation.create_order(MarketId(0), side, 1_000);
                let signed = simulation.sign_request(account, vec![Action::Place(order)]);
                // One query in ten goes to any matcher, which may be the archive.
                (0..4).for_each(|_| simulation.send_query(Query::SubmitRequest(signed.clone())));
            }
            while simulation.checkers.certificate_holders.get(&sequence).map_or(0, |it| it.len())
                < 4
            {
                assert!(simulation.get_now_us() < 60 * SECOND_US, "no batch {sequence}");
                simulation.advance_time(1);
            }
            simulation.conditions.receipts_held_until_us = 0;
            simulation.wait_until(|it| get_next_sequence(it) > sequence);
            simulation.advance_time(SECOND_US);
            let resend_count = simulation.coverage.get_count("batch_resends_total");
            assert_eq!(resend_count, 0, "batch {sequence} waited for its resend");
        }
    });
}

#[test]
fn a_backlog_without_a_successor_settles_in_a_few_blocks() {
    run_script(false, |simulation| {
        simulation.clients.is_stopped = true;
        simulation.advance_time(2 * SECOND_US);
        simulation.conditions.receipts_held_until_us = u64::MAX;
        simulation.wait_until(|it| {
            for (account, side) in [(AccountId(1), Side::Sell), (AccountId(2), Side::Buy)] {
                let order = it.create_order(MarketId(0), side, 1_000);
                let signed = it.sign_request(account, vec![Action::Place(order)]);
                (0..4).for_each(|_| it.send_query(Query::SubmitRequest(signed.clone())));
            }
            it.checkers.certificate_holders.len() >= 8
        });
        simulation.advance_time(SECOND_US);
        simulation.conditions.receipts_held_until_us = 0;
        let mut positions = BTreeSet::new();
        simulation.wait_until(|it| {
            positions.insert(it.checkers.ledger.get_replay_position().next_batch_sequence);
            positions.last() >= Some(&8)
        });
        assert!(positions.len() <= 4, "the ledger passed {positions:?}");
    });
}

/// Pauses `f + 1` members of both committees for 100 s, lets them vote again while messages take up
/// to `delay_us`, and then pauses `f`, the leaders among them.
#[test]
fn timeouts_forget_a_slow_period_that_has_ended() {
    for (validator_count, matcher_count, delay_us) in
        [(4, 4, 0), (7, 12, 0), (7, 12, 3 * SECOND_US), (22, 4, 3 * SECOND_US)]
    {
        run_sized_script((validator_count, matcher_count), false, |simulation| {
            simulation.measure_trade_us();
            let validators: Vec<_> = (0..validator_count as usize).collect();
            let committees = [validators, simulation.list_active_members()];
            let resumed_at_us = simulation.get_now_us() + 100 * SECOND_US;
            for members in &committees {
                let paused = &members[..=compute_fault_limit(members.len())];
                simulation.pause_nodes(paused, resumed_at_us);
            }
            simulation.advance_time(100 * SECOND_US);
            if delay_us > 0 {
                let until_us = resumed_at_us + 40 * SECOND_US;
                simulation.conditions.delay_us = Condition { severity: delay_us, until_us };
                simulation.advance_time(40 * SECOND_US + delay_us);
            }
            simulation.measure_trade_us();
            simulation.measure_trade_us();

            let leaders = simulation.list_leaders();
            let until_us = simulation.get_now_us() + 20 * SECOND_US;
            for mut members in committees {
                members.sort_by_key(|member| !leaders.contains(member));
                simulation.pause_nodes(&members[..compute_fault_limit(members.len())], until_us);
            }
            let mut gaps_us = [0; 2];
            while simulation.get_now_us() < until_us {
                simulation.advance_time(STEP_US);
                for tier in [Tier::Settlement, Tier::OrderLog] {
                    let timestamp = simulation.checkers.chains.get_tip(tier).timestamp;
                    let age_us = simulation.get_wall_time().get_us_since(timestamp);
                    gaps_us[tier as usize] = age_us.max(gaps_us[tier as usize]);
                }
            }
            assert!(gaps_us.iter().all(|gap_us| *gap_us < 3 * SECOND_US), "gaps of {gaps_us:?} us");
        });
    }
}

#[test]
fn trading_resumes_after_all_matchers_restart_while_the_validators_are_paused() {
    for pause_us in [2 * SECOND_US, 8 * SECOND_US, 40 * SECOND_US] {
        for restart_percent in [0, 50, 95] {
            run_script(false, |simulation| {
                simulation.measure_trade_us();
                let until_us = simulation.get_now_us() + pause_us;
                simulation.pause_nodes(&simulation.list_role(&[Role::Validator]), until_us);
                simulation.advance_time(pause_us / 100 * restart_percent);
                simulation.restart_nodes(&simulation.list_role(&[Role::Matcher]));
                simulation.advance_time(until_us - simulation.get_now_us());
                simulation.assert_trades_settle(3 * SECOND_US);
            });
        }
    }
}

/// Node 0 loses its links and regains them while it is paused. Its vote is needed afterwards.
#[test]
fn a_pause_that_is_extended_keeps_the_order_of_link_changes() {
    run_script(false, |simulation| {
        simulation.measure_trade_us();
        let (validators, now_us) = ([0, 1, 2], simulation.get_now_us());
        simulation.destroy_node(3);
        simulation.pause_nodes(&validators, now_us + 3 * SECOND_US);
        simulation.nodes[0].partition_side = 1;
        simulation.conditions.partition_until_us = now_us + SECOND_US;
        simulation.refresh_links(0);
        simulation.advance_time(2 * SECOND_US);
        simulation.pause_nodes(&validators, now_us + 5 * SECOND_US);
        simulation.refresh_links(0);
        simulation.advance_time(4 * SECOND_US);
        simulation.assert_trades_settle(5 * SECOND_US);
    });
}

/// The archive follows both chains without voting, as a gateway does.
#[test]
fn a_follower_that_starts_with_a_fast_clock_becomes_ready() {
    for lead_us in [10 * SECOND_US, 600 * SECOND_US] {
        run_script(false, |simulation| {
            simulation.advance_time(2 * SECOND_US);
            simulation.nodes[ARCHIVE].clock_skew_us = lead_us as i64;
            simulation.restart_nodes(&[ARCHIVE]);
            simulation.advance_time(8 * SECOND_US);
            let readiness = simulation.get_process(ARCHIVE).replica.get_readiness();
            assert!(readiness.is_settlement_ready && readiness.is_log_ready, "{readiness:?}");
            for measured_us in [readiness.settlement_clock_lead_us, readiness.log_clock_lead_us] {
                assert!(measured_us.abs_diff(lead_us) < 3 * SECOND_US, "{readiness:?}");
            }
        });
    }
}
