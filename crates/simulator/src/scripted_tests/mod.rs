//! Regression tests that script their faults, so that no change of the schedule can bypass them.
//! Every checker runs, and each script ends with the convergence goals.

mod bandwidth;
mod catch_up;
mod checkpoints;
mod history;
mod lease;
mod near_leaders;
mod outages;
mod power_loss;
mod regions;
mod rotation;
mod spare_matchers;
mod stale_ledger;
mod timing;
mod transaction_load;
mod validators;

use std::{fmt::Debug, str::FromStr};

use bexley_replica::Role;
use bexley_types::{
    Epoch, EpochStatus, GovernanceOperation, MILLISECOND_US, RulesVersion, SECOND_US, Tier,
};

use crate::{Options, cluster::NodeId, scenario::Scenario, simulation::Simulation};

const SEED_COUNT: u64 = 3;
const STEP_US: u64 = SECOND_US / 10;
const WAIT_TIMEOUT_US: u64 = 60 * SECOND_US;
/// Nodes 0 to 3 are the validators.
const FIRST_SET: [NodeId; 4] = [4, 5, 6, 7];
/// The only order log archive, unless a script adds one.
const ARCHIVE: NodeId = 8;

fn read_variable<T: FromStr<Err: Debug>>(name: &str) -> Option<T> {
    std::env::var(name).ok().map(|value| value.parse().expect(name))
}

fn run_script(has_prepared_keys: bool, script: impl Fn(&mut Simulation)) {
    run_sized_script((4, 4), has_prepared_keys, script);
}

/// Runs under `rules_version`, whichever the seed would choose.
fn run_versioned_script(rules_version: RulesVersion, script: impl Fn(&mut Simulation)) {
    run_configured_script((4, 4), false, |it| it.first_rules_version = rules_version, script);
}

/// Runs under the seed's rules, or the last ones without a ledger lease if those are older.
fn run_script_without_lease(counts: (u64, u64), script: impl Fn(&mut Simulation)) {
    let configure =
        |it: &mut Scenario| it.first_rules_version = it.first_rules_version.min(RulesVersion::V3);
    run_configured_script(counts, false, configure, script);
}

fn run_sized_script(counts: (u64, u64), has_prepared_keys: bool, script: impl Fn(&mut Simulation)) {
    run_configured_script(counts, has_prepared_keys, |_| {}, script);
}

/// The nodes start when `script` first lets time pass.
fn run_configured_script(
    (validator_count, matcher_count): (u64, u64),
    has_prepared_keys: bool,
    configure: impl Fn(&mut Scenario),
    script: impl Fn(&mut Simulation),
) {
    let first_seed = read_variable("BEXLEY_SCRIPT_SEED").unwrap_or(0);
    let seed_count = read_variable("BEXLEY_SCRIPT_SEED_COUNT").unwrap_or(SEED_COUNT);
    for seed in first_seed..first_seed + seed_count {
        println!("seed {seed}");
        let (validators, matchers) = (Some(validator_count), Some(matcher_count));
        let verbose = read_variable("BEXLEY_SCRIPT_VERBOSITY").unwrap_or(0);
        let options =
            Options { seed, validators, matchers, verbose, no_faults: true, ..Options::default() };
        let mut simulation = Simulation::with_scenario(&options, &configure);
        simulation.scenario.healing_at_us = 3_600 * SECOND_US;
        // It sets the number of prepared keys. The operator's steps are already drawn.
        simulation.scenario.rotation_count = 1;
        simulation.scenario.has_prepared_keys = has_prepared_keys;
        tracing::subscriber::with_default(simulation.logs.clone(), || {
            simulation.start_cluster();
            let archive = (validator_count + matcher_count) as NodeId;
            simulation.archives.insert(Tier::OrderLog, vec![archive]);
            script(&mut simulation);
            simulation.scenario.healing_at_us = simulation.get_now_us();
            simulation.run_until_converged().unwrap();
        });
    }
}

impl Simulation {
    fn advance_time(&mut self, duration_us: u64) {
        let end_us = self.get_now_us() + duration_us;
        while self.get_now_us() < end_us {
            let event = self.events.pop_event().unwrap();
            self.handle_event(event).unwrap();
        }
    }

    #[track_caller]
    fn wait_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) {
        let deadline_us = self.get_now_us() + WAIT_TIMEOUT_US;
        while !condition(self) {
            assert!(
                self.get_now_us() < deadline_us,
                "condition is false after {WAIT_TIMEOUT_US} us"
            );
            self.advance_time(STEP_US);
        }
    }

    /// Lets `duration_us` pass. Returns the longest part of it without a new final settlement block.
    fn measure_finality_gap_ms(&mut self, duration_us: u64) -> u64 {
        let get_height = |it: &Self| it.checkers.chains.get_tip(Tier::Settlement).height;
        let (mut final_at_us, mut max_gap_us) = (self.get_now_us(), 0);
        let end_us = final_at_us + duration_us;
        while self.get_now_us() < end_us {
            let height = get_height(self);
            self.advance_time(MILLISECOND_US);
            max_gap_us = max_gap_us.max(self.get_now_us() - final_at_us);
            if get_height(self) > height {
                final_at_us = self.get_now_us();
            }
        }
        max_gap_us / MILLISECOND_US
    }

    fn add_matchers(&mut self) -> Vec<NodeId> {
        (0..4).map(|_| self.add_node(Role::Matcher, self.nodes.len() as u64)).collect()
    }

    fn schedule_members(&mut self, members: &[NodeId]) -> Epoch {
        let epoch = self.checkers.get_last_epoch().matcher_set.epoch.next();
        self.propose_members(members.to_vec(), true);
        self.wait_until(Self::submit_proposal);
        epoch
    }

    fn activate_members(&mut self, members: &[NodeId]) {
        let epoch = self.schedule_members(members);
        self.wait_until(|it| it.checkers.get_last_epoch().matcher_set.epoch == epoch);
    }

    fn close_active_epoch(&mut self) {
        self.set_proposal(GovernanceOperation::CloseEpoch {
            epoch: self.checkers.get_last_epoch().matcher_set.epoch,
            expected_status: EpochStatus::Active,
            drain_period_us: 0,
        });
        self.wait_until(Self::submit_proposal);
    }

    fn restart_nodes(&mut self, nodes: &[NodeId]) {
        nodes.iter().for_each(|node| self.retire_node(*node));
        nodes.iter().for_each(|node| self.deploy_node(*node));
    }

    /// Stops `node`, and drops every write that it has not synced.
    fn cut_power(&mut self, node: NodeId) {
        self.retire_node(node);
        self.drop_all_unsynced_writes(node);
    }

    fn destroy_nodes(&mut self, nodes: &[NodeId]) {
        nodes.iter().for_each(|node| self.destroy_node(*node));
    }
}
