//! Trading resumes after a forced closure, and pauses while the validators' disks are low.

use bexley_replica::Input;
use bexley_types::{BookGeneration, Epoch, RequestBatch, RulesVersion, SECOND_US, Store, Tier};

use super::{ARCHIVE, FIRST_SET, run_script, run_versioned_script};
use crate::{
    cluster::{NodeId, ProcessEvent},
    faults::Fault,
    simulation::Simulation,
};

impl Simulation {
    pub(super) fn wipe_member(&mut self, node: NodeId) {
        self.retire_node(node);
        self.nodes[node].disk.lock_contents().erase_all();
        self.checkers.votes.record_disk_loss(node, false);
        self.deploy_node(node);
        self.advance_time(8 * SECOND_US);
    }

    /// Returns whether the probe's trade settles meanwhile.
    fn trade_with_low_disks(&mut self, validators: &[NodeId]) -> bool {
        (0..20).any(|step| {
            for node in validators {
                let event = ProcessEvent::Input(Input::DiskSpaceLow.into());
                self.schedule_process_event(*node, self.get_now_us(), event);
            }
            self.advance_time(SECOND_US / 2);
            step > 0 && self.run_probe().is_none()
        })
    }

    /// Hands over with unsettled batches, and returns the new members.
    fn rotate_with_backlog(&mut self) -> Vec<NodeId> {
        self.conditions.receipts_held_until_us = u64::MAX;
        self.advance_time(SECOND_US);
        self.wait_until(|it| {
            let next_sequence = it.checkers.ledger.get_replay_position().next_batch_sequence;
            it.checkers.certificate_holders.contains_key(&next_sequence)
        });
        let second_set = self.add_matchers();
        self.activate_members(&second_set);
        second_set
    }

    fn destroy_sets_with_backlog(&mut self) {
        let second_set = self.rotate_with_backlog();
        self.advance_time(5 * SECOND_US);
        self.destroy_nodes(&[&FIRST_SET[..], &second_set].concat());
        self.advance_time(SECOND_US);
        self.conditions.receipts_held_until_us = 0;
        self.close_active_epoch();
    }

    fn wait_for_backlog_timeout(&mut self) {
        self.scenario.healing_at_us = self.get_now_us();
        self.convergence.is_complete = true;
        self.advance_time(11 * SECOND_US);
        self.convergence.is_complete = false;
    }
}

#[test]
fn a_forced_rotation_trades_on_members_that_were_each_wiped_once() {
    run_script(true, |simulation| {
        simulation.advance_time(2 * SECOND_US);
        FIRST_SET.into_iter().for_each(|node| simulation.wipe_member(node));
        simulation.close_active_epoch();
        simulation.activate_members(&FIRST_SET);
    });
}

#[test]
fn members_that_restart_after_a_book_start_need_no_peer_for_their_state() {
    run_script(false, |simulation| {
        // No periodic order log checkpoint is due to be stored, except on the archive.
        simulation.scenario.replica.order_log.snapshot_stride = u64::MAX;
        simulation.close_active_epoch();
        let members = simulation.add_matchers();
        simulation.activate_members(&members);
        let start_height = simulation.checkers.chains.get_tip(Tier::Settlement).height;
        simulation.wait_until(|it| {
            let list_snapshots =
                |node: &NodeId| it.nodes[*node].disk.list_snapshots(Tier::Settlement);
            members.iter().all(|node| list_snapshots(node).first() > Some(&start_height))
        });
        simulation.destroy_nodes(&FIRST_SET);
        simulation.retire_node(ARCHIVE);
        simulation.restart_nodes(&members);
        simulation.wait_until(|it| it.run_probe().is_none());
        simulation.deploy_node(ARCHIVE);
    });
}

/// A member that has missed the book start may be needed for the second block.
#[test]
fn the_first_block_after_a_book_start_publishes_its_state() {
    run_script(false, |simulation| {
        simulation.close_active_epoch();
        let members = simulation.add_matchers();
        simulation.activate_members(&members);
        let anchor_height = BookGeneration(1).get_anchor_height();
        simulation
            .wait_until(|it| it.checkers.chains.has_block(Tier::OrderLog, anchor_height.next()));
        let mut headers = simulation.checkers.chains.iter_headers(Tier::OrderLog);
        let first = headers.find(|header| header.height == anchor_height.next()).unwrap();
        assert_eq!(first.checkpoints.published.map(|it| it.height), Some(anchor_height));
    });
}

#[test]
fn a_member_that_is_wiped_during_an_epoch_proves_nothing_about_it() {
    run_script(true, |simulation| {
        simulation.close_active_epoch();
        simulation.activate_members(&FIRST_SET);
        simulation.advance_time(2 * SECOND_US);
        let (node, now_us) = (FIRST_SET[0], simulation.get_now_us());
        simulation.fail_disk(node, Fault::EmptyDisk, now_us).unwrap();
        simulation.wait_until(|it| it.has_requalified_key(node, Epoch(2)));
        assert!(!simulation.has_requalified_key(node, Epoch(1)));
    });
}

/// Members with intact vote logs and no blocks fall back to an epoch that has ended.
#[test]
fn no_member_signs_in_an_epoch_whose_records_are_deleted() {
    run_script(false, |simulation| {
        simulation.advance_time(2 * SECOND_US);
        simulation.activate_members(&FIRST_SET);
        simulation.advance_time(10 * SECOND_US);
        (0..=ARCHIVE).for_each(|node| simulation.retire_node(node));
        for node in FIRST_SET {
            simulation.nodes[node].disk.lock_contents().erase_blocks_and_snapshots();
            simulation.deploy_node(node);
        }
        simulation.advance_time(10 * SECOND_US);
        (0..=ARCHIVE).for_each(|node| simulation.deploy_node(node));
    });
}

#[test]
fn a_scheduled_set_delivers_a_backlog_that_only_a_restarted_archive_holds() {
    run_script(false, |simulation| {
        simulation.destroy_sets_with_backlog();
        simulation.retire_node(ARCHIVE);
        simulation.deploy_node(ARCHIVE);
        simulation.wait_for_backlog_timeout();
        assert!(!simulation.is_backlog_lost());
        simulation.scenario.healing_at_us = u64::MAX / 2;
        let third_set = simulation.add_matchers();
        simulation.activate_members(&third_set);
    });
}

#[test]
fn the_old_set_keeps_its_sealed_backlog_through_a_power_loss() {
    run_script(false, |simulation| {
        simulation.retire_node(ARCHIVE);
        let second_set = simulation.rotate_with_backlog();
        FIRST_SET.into_iter().for_each(|node| simulation.cut_power(node));
        simulation.destroy_nodes(&second_set);
        simulation.conditions.receipts_held_until_us = 0;
        simulation.close_active_epoch();
        FIRST_SET.into_iter().chain([ARCHIVE]).for_each(|node| simulation.deploy_node(node));
        let third_set = simulation.add_matchers();
        simulation.activate_members(&third_set);
    });
}

/// The old set learns of the closure before it can send anything, and no later set has its log.
#[test]
fn the_old_set_delivers_its_sealed_backlog_after_its_successor_is_closed() {
    run_script(false, |simulation| {
        simulation.retire_node(ARCHIVE);
        let second_set = simulation.rotate_with_backlog();
        simulation.destroy_nodes(&second_set);
        simulation.close_active_epoch();
        simulation.advance_time(2 * SECOND_US);
        simulation.conditions.receipts_held_until_us = 0;
        let sequence = simulation.checkers.ledger.get_replay_position().next_batch_sequence;
        simulation.wait_until(|it| {
            it.checkers.ledger.get_replay_position().next_batch_sequence > sequence
        });
        simulation.deploy_node(ARCHIVE);
        let third_set = simulation.add_matchers();
        simulation.activate_members(&third_set);
    });
}

#[test]
fn the_operator_closes_a_sealed_epoch_whose_backlog_is_destroyed() {
    run_script(false, |simulation| {
        simulation.retire_node(ARCHIVE);
        simulation.destroy_sets_with_backlog();
        simulation.deploy_node(ARCHIVE);
        simulation.wait_for_backlog_timeout();
        assert!(simulation.is_backlog_lost());
        simulation.close_lost_backlog();
    });
}

#[test]
fn the_operator_closes_a_sealed_epoch_whose_backlog_is_lost_in_a_process_crash() {
    run_script(false, |simulation| {
        simulation.advance_time(SECOND_US);
        simulation.get_process(ARCHIVE).vote_log_busy_until_us = u64::MAX / 2;
        simulation.destroy_sets_with_backlog();
        simulation.cut_power(ARCHIVE);
        simulation.deploy_node(ARCHIVE);
        simulation.wait_for_backlog_timeout();
        assert!(simulation.is_backlog_lost());
        simulation.close_lost_backlog();
    });
}

#[test]
fn new_orders_are_refused_only_while_more_than_f_validators_are_low_on_disk() {
    run_script(false, |simulation| assert!(simulation.trade_with_low_disks(&[0])));
    run_script(false, |simulation| {
        simulation.advance_time(SECOND_US);
        assert!(!simulation.trade_with_low_disks(&[0, 1]));
    });
}

/// Nodes 0 to 3 are validators.
#[test]
fn leaders_mark_their_blocks_while_low_disk_space_refuses_orders() {
    for (rules_version, nodes, expected) in [
        (RulesVersion::V5, &[0][..], false),
        (RulesVersion::V5, &[0, 1], true),
        (RulesVersion::V5, &FIRST_SET, true),
        (RulesVersion::V4, &[0, 1], false),
    ] {
        run_versioned_script(rules_version, |simulation| {
            simulation.advance_time(SECOND_US);
            for _ in 0..10 {
                for node in nodes {
                    let event = ProcessEvent::Input(Input::DiskSpaceLow.into());
                    simulation.schedule_process_event(*node, simulation.get_now_us(), event);
                }
                simulation.advance_time(SECOND_US / 2);
            }
            let marker = RequestBatch::get_refusal_marker().get_digest();
            let mut headers = simulation.checkers.chains.iter_headers(Tier::OrderLog).rev().take(3);
            assert_eq!(
                headers.any(|it| it.payload_digests.contains(&marker)),
                expected,
                "{nodes:?}"
            );
        });
    }
}

#[test]
fn a_new_set_starts_from_a_checkpoint_that_follows_the_forced_closure() {
    run_script(false, |simulation| {
        let tier = Tier::Settlement;
        simulation.archives.insert(tier, vec![0]);
        simulation.activate_newest_rules();
        simulation.close_active_epoch();
        simulation.advance_time(SECOND_US);
        let height = simulation.checkers.chains.get_tip(tier).height;
        simulation.advance_time(SECOND_US);
        simulation.wait_until(|it| it.list_block_holders(tier, height) == [0]);
        let nodes = simulation.list_nodes(|_| true);
        nodes.iter().for_each(|node| simulation.retire_node(*node));
        simulation.deploy_node(ARCHIVE);
        simulation.advance_time(2 * SECOND_US);
        let restored_height =
            simulation.get_process(ARCHIVE).replica.get_status().settlement.height;
        assert!(restored_height > height, "the archive restarts at {restored_height}");
        (1..4).chain(FIRST_SET).for_each(|node| simulation.deploy_node(node));
        let new_set = simulation.add_matchers();
        simulation.activate_members(&new_set);
        let anchor_height = simulation.checkers.ledger.get_book_generation().get_anchor_height();
        simulation.wait_until(|it| it.has_block(ARCHIVE, Tier::OrderLog, anchor_height.next()));
        simulation.deploy_node(0);
    });
}

#[test]
fn the_log_does_not_end_for_a_set_whose_members_have_stopped() {
    run_script(false, |simulation| {
        simulation.advance_time(SECOND_US);
        let members = simulation.add_matchers();
        simulation.propose_members(members.clone(), false);
        simulation.wait_until(Simulation::submit_proposal);
        for running in members.chunks(2) {
            running.iter().for_each(|node| simulation.deploy_node(*node));
            simulation.advance_time(8 * SECOND_US);
            running.iter().for_each(|node| simulation.retire_node(*node));
            simulation.advance_time(5 * SECOND_US);
            assert!(!simulation.checkers.chains.get_tip(Tier::OrderLog).ends_epoch());
        }
        members.iter().for_each(|node| simulation.deploy_node(*node));
        simulation.wait_until(|it| it.checkers.get_last_epoch().matcher_set.epoch == Epoch(1));
    });
}

#[test]
fn a_log_does_not_end_with_more_batches_than_a_seal_holds() {
    run_script(false, |simulation| {
        simulation.scenario.replica.max_seal_batch_count = 1;
        simulation.advance_time(SECOND_US);
        simulation.conditions.receipts_held_until_us = u64::MAX;
        // The random clients may not close two batches before backpressure starts.
        let end_us = simulation.get_now_us() + SECOND_US;
        simulation.wait_until(|it| {
            it.run_probe();
            it.get_now_us() >= end_us
        });
        simulation.wait_until(|it| {
            let next_sequence = it.checkers.ledger.get_replay_position().next_batch_sequence;
            it.checkers.certificate_holders.contains_key(&(next_sequence + 1))
        });
        let members = simulation.add_matchers();
        let epoch = simulation.schedule_members(&members);
        simulation.advance_time(5 * SECOND_US);
        assert!(simulation.checkers.get_last_epoch().matcher_set.epoch < epoch);
        assert!(!simulation.checkers.chains.get_tip(Tier::OrderLog).ends_epoch());
        simulation.conditions.receipts_held_until_us = 0;
        simulation.wait_until(|it| it.checkers.get_last_epoch().matcher_set.epoch == epoch);
    });
}
