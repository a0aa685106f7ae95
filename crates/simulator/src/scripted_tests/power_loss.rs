//! After a power loss, the vote logs hold the only copies of the newest final blocks.

use bexley_replica::Role;
use bexley_types::{BlockHeight, Epoch, MILLISECOND_US, SECOND_US, Store, Tier};

use super::{ARCHIVE, FIRST_SET, run_configured_script, run_script};
use crate::{
    cluster::NodeId,
    faults::Condition,
    scenario::Scenario,
    simulation::{Event, Simulation},
};

const VALIDATORS: [NodeId; 4] = [0, 1, 2, 3];

/// Both chains make a block every `interval_us`, if their votes allow it. No snapshot covers them.
fn run_fast_script(interval_us: u64, script: impl Fn(&mut Simulation)) {
    let configure = |scenario: &mut Scenario| {
        scenario.latency_us = 300;
        scenario.parameters.checkpoint_interval_us = 60 * SECOND_US;
        scenario.replica.min_local_snapshot_bytes = u64::MAX;
        for chain in [&mut scenario.replica.settlement, &mut scenario.replica.order_log] {
            (chain.min_block_interval_us, chain.idle_block_interval_us) =
                (interval_us, interval_us);
        }
    };
    run_configured_script((4, 4), false, configure, script);
}

impl Simulation {
    fn get_final_height(&self, tier: Tier) -> BlockHeight {
        self.checkers.chains.get_tip(tier).height
    }

    /// Returns `false` if one of `nodes` has synced one of the last `block_count` blocks.
    fn has_unsynced_blocks(&self, nodes: &[NodeId], tier: Tier, block_count: u64) -> bool {
        nodes.iter().all(|node| {
            self.nodes[*node].disk.get_durable_end(tier).0 + block_count
                < self.get_final_height(tier).0
        })
    }

    /// The first member misses `block_count` blocks, which the others then hold only in their vote logs.
    /// The second one then notarizes a block after the others have nullified its view, so that no
    /// finalization follows from the logged votes.
    fn stagger_power_cuts(&mut self, tier: Tier, members: [NodeId; 4], block_count: u64) {
        self.advance_time(2 * SECOND_US);
        self.wait_until(|it| it.get_final_height(tier).0 > 10);
        self.conditions.skips_compactions = true;
        self.start_long_outage(&members[..1]);
        let end_height = self.get_final_height(tier).0 + block_count;
        self.wait_until(|it| {
            it.get_final_height(tier).0 > end_height
                && members[2..].iter().any(|node| it.list_leaders().contains(node))
        });
        self.pause_nodes(&members[1..2], self.get_now_us() + SECOND_US);
        self.advance_time(SECOND_US - 1);
        self.start_long_outage(&members[2..]);
        self.advance_time(SECOND_US);
        self.start_long_outage(&self.list_nodes(|_| true));
        self.conditions.skips_compactions = false;
    }

    fn wait_for_new_blocks(&mut self, tier: Tier) {
        let height = self.get_final_height(tier);
        self.wait_until(|it| it.get_final_height(tier).0 > height.0 + 10);
    }

    /// The operator would at once restart an active matcher that is only retired.
    fn end_long_outage(&mut self, nodes: &[NodeId]) {
        for &node in nodes {
            self.conditions.stopped_archives.remove(&node);
            self.events.schedule_after(0, Event::StartNode(node));
        }
    }

    /// Closes the epoch while its members are down, and starts them one by one in the next generation.
    fn check_log_survives_closure(&mut self, returning: &[NodeId]) {
        let height = self.get_final_height(Tier::OrderLog);
        self.close_active_epoch();
        let members = self.add_matchers();
        self.activate_members(&members);
        for &node in returning.iter().chain(&[ARCHIVE]) {
            self.end_long_outage(&[node]);
            self.advance_time(6 * SECOND_US);
        }
        self.wait_until(|it| {
            (1..=height.0).all(|height| it.has_block(ARCHIVE, Tier::OrderLog, BlockHeight(height)))
        });
    }

    /// Cuts the matchers' power when the first of them commits a block, so no disk holds its certificate.
    fn cut_matcher_power_at_commit(&mut self) {
        self.advance_time(2 * SECOND_US);
        let matchers = self.list_nodes(|node| node.role == Role::Matcher);
        self.conditions.skips_compactions = true;
        self.wait_until(|it| it.has_unsynced_blocks(&matchers, Tier::OrderLog, 20));
        let height = self.get_final_height(Tier::OrderLog);
        while self.get_final_height(Tier::OrderLog) == height {
            self.advance_time(1);
        }
        self.start_long_outage(&matchers);
        self.conditions.skips_compactions = false;
    }
}

/// A vote log of release 0.4.0 may have no finalization, so the lagging member fetches each notarized
/// block. A pool holds 32 proposals, and proofs up to 512 blocks ahead.
fn check_bare_quorum_resumes(tier: Tier, members: [NodeId; 4], block_count: u64) {
    for has_finalizations in [true, false] {
        run_fast_script(10 * MILLISECOND_US, |simulation| {
            simulation.stagger_power_cuts(tier, members, block_count);
            for node in members.into_iter().filter(|_| !has_finalizations) {
                simulation.nodes[node].disk.lock_contents().delete_finalizations();
            }
            simulation.end_long_outage(&members[..3]);
            simulation.wait_for_new_blocks(tier);
            simulation.end_archive_outage();
        });
    }
}

#[test]
fn a_bare_quorum_of_matchers_resumes() {
    check_bare_quorum_resumes(Tier::OrderLog, FIRST_SET, 100);
}

#[test]
fn a_bare_quorum_of_validators_resumes() {
    check_bare_quorum_resumes(Tier::Settlement, VALIDATORS, 100);
}

#[test]
fn a_bare_quorum_resumes_from_more_blocks_than_the_backlog_has_proofs_for() {
    check_bare_quorum_resumes(Tier::OrderLog, FIRST_SET, 560);
}

#[test]
fn a_restart_with_survivors_keeps_the_blocks_of_their_vote_logs() {
    run_fast_script(10 * MILLISECOND_US, |simulation| {
        simulation.stagger_power_cuts(Tier::Settlement, VALIDATORS, 100);
        for node in [0, 3] {
            simulation.nodes[node].disk.lock_contents().erase_all();
            simulation.checkers.votes.record_disk_loss(node, false);
        }
        simulation.end_long_outage(&[1, 2]);
        simulation.advance_time(SECOND_US);
        simulation.scenario.replica.settlement.restart_survivor_count = Some(2);
        simulation.end_long_outage(&[0, 3]);
        simulation.wait_for_new_blocks(Tier::Settlement);
        simulation.end_archive_outage();
    });
}

#[test]
fn a_forced_closure_keeps_every_final_block() {
    run_fast_script(20 * MILLISECOND_US, |simulation| {
        simulation.cut_matcher_power_at_commit();
        simulation.check_log_survives_closure(&FIRST_SET);
    });
}

/// The closed epoch finalizes no descendant, so only the votes of the last block's signers prove it.
/// An expected failure: see `docs/known-issues.md`.
#[test]
#[should_panic(expected = "condition is false")]
fn a_forced_closure_keeps_the_last_block_without_one_of_its_signers() {
    run_fast_script(20 * MILLISECOND_US, |simulation| {
        simulation.start_long_outage(&FIRST_SET[..1]);
        simulation.cut_matcher_power_at_commit();
        simulation.destroy_node(FIRST_SET[3]);
        simulation.check_log_survives_closure(&FIRST_SET[..3]);
    });
}

#[test]
fn matchers_that_return_without_validators_serve_clients() {
    run_fast_script(50 * MILLISECOND_US, |simulation| {
        simulation.advance_time(2 * SECOND_US);
        let matchers = simulation.list_nodes(|node| node.role == Role::Matcher);
        simulation.conditions.skips_compactions = true;
        simulation.wait_until(|it| it.has_unsynced_blocks(&matchers, Tier::Settlement, 20));
        simulation.conditions.skips_compactions = false;
        simulation.start_validator_outage();
        simulation.wait_until(|it| it.find_unavailable_matcher().is_none());
        simulation.end_validator_outage();
    });
}

/// A slow order log embeds the blocks of two validator epochs in one order log block.
#[test]
fn matchers_that_return_without_new_validators_serve_clients() {
    run_fast_script(100 * MILLISECOND_US, |simulation| {
        simulation.activate_newest_rules();
        let joining = simulation.schedule_replacements(vec![simulation.nodes[3].key]);
        simulation.advance_time(SECOND_US);
        simulation.conditions.skips_compactions = true;
        simulation.conditions.matcher_latency_us =
            Condition { severity: 600 * MILLISECOND_US, until_us: u64::MAX };
        simulation.deploy_node(joining[0]);
        simulation.wait_until(|it| it.checkers.chains.get_tip(Tier::Settlement).epoch == Epoch(1));
        let height = simulation.get_final_height(Tier::Settlement);
        simulation.conditions.matcher_latency_us = Condition::default();
        simulation.wait_until(|it| {
            let content = it.checkers.chains.get_tip(Tier::OrderLog).as_order_log();
            content.unwrap().settlement_height.0 > height.0 + 5
        });
        simulation.start_validator_outage();
        simulation.conditions.skips_compactions = false;
        simulation.wait_until(|it| it.find_unavailable_matcher().is_none());
        simulation.end_validator_outage();
    });
}

/// Schedules a set that does not run yet, and returns its members.
fn schedule_stopped_set(simulation: &mut Simulation) -> Vec<NodeId> {
    simulation.advance_time(SECOND_US);
    let members = simulation.add_matchers();
    simulation.propose_members(members.clone(), false);
    simulation.wait_until(Simulation::submit_proposal);
    simulation.advance_time(2 * SECOND_US);
    members
}

#[test]
fn a_handover_does_not_start_without_validators() {
    run_script(false, |simulation| {
        let members = schedule_stopped_set(simulation);
        simulation.start_long_outage(&VALIDATORS);
        members.iter().for_each(|node| simulation.deploy_node(*node));
        simulation.advance_time(30 * SECOND_US);
        assert!(simulation.get_process(members[0]).replica.get_readiness().is_log_ready);
        assert_eq!(simulation.find_unavailable_matcher(), None);
        simulation.end_archive_outage();
        simulation.wait_until(|it| it.checkers.get_last_epoch().matcher_set.epoch == Epoch(1));
    });
}

/// An expected failure: see `docs/known-issues.md`.
#[test]
#[should_panic(expected = "no matcher takes a cancel")]
fn matchers_take_cancels_if_the_validators_stop_before_the_seal() {
    run_script(false, |simulation| {
        schedule_stopped_set(simulation).iter().for_each(|node| simulation.deploy_node(*node));
        while !simulation.checkers.chains.get_tip(Tier::OrderLog).ends_epoch() {
            simulation.advance_time(1);
        }
        simulation.start_long_outage(&VALIDATORS);
        simulation.advance_time(30 * SECOND_US);
        let processes = simulation.nodes.iter().filter_map(|node| node.process.as_ref());
        let statuses: Vec<_> = processes.map(|process| process.replica.get_status()).collect();
        assert!(statuses.iter().any(|it| it.accepts_requests), "no matcher takes a cancel");
    });
}
