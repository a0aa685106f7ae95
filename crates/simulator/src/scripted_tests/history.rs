//! No block is lost while an archive is down or damaged.

use bexley_types::{
    BlockHeight, RulesVersion, SECOND_US, SnapshotId, Store, Tier, client_protocol::EpochStart,
};

use super::{ARCHIVE, FIRST_SET, run_script, run_versioned_script};
use crate::{cluster::NodeId, simulation::Simulation};

impl Simulation {
    pub(super) fn has_block(&self, node: NodeId, tier: Tier, height: BlockHeight) -> bool {
        self.nodes[node].disk.lock_contents().has_intact_block(tier, height)
    }

    /// New members then start from a snapshot, and the archives hold the only copies of block 1.
    pub(super) fn wait_for_pruning(&mut self) {
        self.advance_time(SECOND_US);
        self.wait_until(|it| {
            FIRST_SET.iter().all(|node| !it.has_block(*node, Tier::OrderLog, BlockHeight(1)))
        });
    }

    pub(super) fn get_log_height(&self) -> BlockHeight {
        self.checkers.chains.get_tip(Tier::OrderLog).height
    }
}

#[test]
fn a_matcher_stores_local_snapshots_and_keeps_the_published_one() {
    run_script(false, |simulation| {
        let config = &mut simulation.scenario.replica;
        (config.settlement.snapshot_stride, config.order_log.snapshot_stride) = (1, 1);
        config.min_local_snapshot_bytes = 0;
        let (node, tier) = (FIRST_SET[0], Tier::OrderLog);
        simulation.advance_time(20 * SECOND_US);
        simulation.wait_until(|it| {
            let checkpoints = it.checkers.chains.get_tip(tier).checkpoints;
            let heights = it.nodes[node].disk.list_snapshots(tier);
            matches!(heights[..], [published, local]
                if published == checkpoints.started_height && local > published)
        });
        simulation.restart_nodes(&FIRST_SET);
    });
}

#[test]
fn rotations_keep_the_blocks_that_a_stopped_archive_lacks() {
    run_script(false, |simulation| {
        simulation.wait_for_pruning();
        simulation.retire_node(ARCHIVE);
        for _ in 0..2 {
            simulation.advance_time(12 * SECOND_US);
            let (old_set, new_set) = (simulation.list_active_members(), simulation.add_matchers());
            simulation.activate_members(&new_set);
            simulation.destroy_nodes(&old_set);
        }
        assert!(simulation.coverage.get_count("inserted_blocks_total") > 0);
        simulation.deploy_node(ARCHIVE);
    });
}

/// No node can copy that block, so `admin check-disks` reports the holder's disk as needed.
#[test]
fn an_archive_obtains_a_block_from_a_member_that_was_stopped_during_a_rotation() {
    run_script(false, |simulation| {
        let ([holder, others @ ..], tier) = (FIRST_SET, Tier::OrderLog);
        simulation.wait_for_pruning();
        simulation.retire_node(ARCHIVE);
        simulation.advance_time(3 * SECOND_US);
        let height = simulation.get_log_height();
        simulation.advance_time(12 * SECOND_US);
        simulation.crash_node(holder, false, simulation.get_now_us() + 90 * SECOND_US);
        for node in others {
            simulation.nodes[node].disk.lock_contents().damage_block(tier, height);
        }
        let new_set = simulation.add_matchers();
        simulation.activate_members(&new_set);
        simulation.advance_time(90 * SECOND_US);
        [holder, ARCHIVE].into_iter().for_each(|node| simulation.deploy_node(node));
        simulation.wait_until(|it| it.has_block(ARCHIVE, tier, height));
    });
}

#[test]
fn an_archive_obtains_a_closed_generation_from_a_holder_that_returns_late() {
    run_script(false, |simulation| {
        simulation.wait_for_pruning();
        simulation.retire_node(ARCHIVE);
        simulation.advance_time(5 * SECOND_US);
        let height = simulation.get_log_height();
        simulation.advance_time(SECOND_US);
        FIRST_SET.into_iter().for_each(|node| simulation.retire_node(node));
        simulation.close_active_epoch();
        // The simulated operator may have restarted the set while it was still active.
        FIRST_SET.into_iter().for_each(|node| simulation.retire_node(node));
        let new_set = simulation.add_matchers();
        simulation.activate_members(&new_set);
        simulation.deploy_node(ARCHIVE);
        simulation.advance_time(45 * SECOND_US);
        assert!(!simulation.has_block(ARCHIVE, Tier::OrderLog, height));
        assert!(simulation.coverage.get_count("replica.block_pruned") > 0);
        FIRST_SET.into_iter().for_each(|node| simulation.deploy_node(node));
        simulation.wait_until(|it| it.has_block(ARCHIVE, Tier::OrderLog, height));
        simulation.wait_until(|it| !it.has_block(FIRST_SET[0], Tier::OrderLog, height));
    });
}

/// The runbook of a forced closure lets an operator remove an old matcher whose gauge is 0.
#[test]
fn pruning_counts_as_blocked_while_a_matcher_holds_a_closed_generation() {
    run_script(false, |simulation| {
        let (holder, tier) = (FIRST_SET[0], Tier::OrderLog);
        simulation.wait_for_pruning();
        simulation.retire_node(ARCHIVE);
        simulation.advance_time(3 * SECOND_US);
        let height = simulation.get_log_height();
        simulation.wait_until(|it| it.has_block(holder, tier, height));
        simulation.close_active_epoch();
        let new_set = simulation.add_matchers();
        simulation.activate_members(&new_set);
        simulation.advance_time(20 * SECOND_US);
        // Like a long checkpoint interval, this delays its next snapshot of a checkpoint.
        let config = &mut simulation.scenario.replica.order_log;
        let stride = std::mem::replace(&mut config.snapshot_stride, 1 << 20);
        simulation.retire_node(holder);
        simulation.advance_time(10 * SECOND_US);
        simulation.deploy_node(holder);
        simulation.advance_time(180 * SECOND_US);
        assert!(simulation.get_process(holder).replica.get_status().is_ready);
        assert!(simulation.has_block(holder, tier, height));
        assert!(!simulation.has_block(ARCHIVE, tier, height));
        assert!(simulation.get_process(holder).is_pruning_blocked, "the gauge is 0");

        simulation.scenario.replica.order_log.snapshot_stride = stride;
        simulation.restart_nodes(&[holder]);
        simulation.deploy_node(ARCHIVE);
        simulation.wait_until(|it| !it.has_block(holder, tier, height));
        simulation.wait_until(|it| !it.get_process(holder).is_pruning_blocked);
    });
}

#[test]
fn an_archive_fetches_the_epochs_before_one_whose_sealed_block_is_lost() {
    run_script(false, |simulation| {
        let (holder, tier) = (simulation.add_matchers()[0], Tier::OrderLog);
        simulation.deploy_node(holder);
        simulation.archives.insert(tier, vec![ARCHIVE, holder]);
        simulation.wait_for_pruning();
        simulation.retire_node(ARCHIVE);
        simulation.advance_time(3 * SECOND_US);
        let linked_height = simulation.get_log_height();
        let sets = [(); 3].map(|()| simulation.add_matchers());
        simulation.activate_members(&sets[0]);
        simulation.advance_time(5 * SECOND_US);
        let held_height = simulation.get_log_height();
        simulation.wait_until(|it| it.has_block(holder, tier, held_height));
        simulation.advance_time(3 * SECOND_US);
        simulation.retire_node(holder);
        simulation.activate_members(&sets[1]);
        for set in [&FIRST_SET[..], &sets[0], &sets[1]] {
            simulation.destroy_nodes(set);
        }
        simulation.close_active_epoch();
        simulation.activate_members(&sets[2]);
        // The archive learns of the closure before it can replay the holder's blocks.
        simulation.deploy_node(ARCHIVE);
        simulation.pause_nodes(&[holder], simulation.get_now_us() + 10 * SECOND_US);
        simulation.advance_time(10 * SECOND_US);
        simulation.deploy_node(holder);
        simulation.wait_until(|it| it.has_block(ARCHIVE, tier, linked_height));
        // Only a later block could hold a settled batch that names the holder's last one.
        let heights = (held_height.0..).map(BlockHeight);
        let last_height = heights.take_while(|it| simulation.has_block(holder, tier, *it)).last();
        simulation.advance_time(20 * SECOND_US);
        assert!(!simulation.has_block(ARCHIVE, tier, last_height.unwrap()));
    });
}

#[test]
fn an_archive_fetches_a_sealed_block_whose_parent_and_child_are_lost() {
    run_script(false, |simulation| {
        let (holder, tier) = (simulation.add_matchers()[0], Tier::OrderLog);
        simulation.deploy_node(holder);
        simulation.archives.insert(tier, vec![ARCHIVE, holder]);
        simulation.wait_for_pruning();
        let sets = [(); 2].map(|()| simulation.add_matchers());
        simulation.activate_members(&sets[0]);
        let EpochStart::Handover { final_log_height: sealed_height, .. } =
            simulation.checkers.get_last_epoch().start
        else {
            panic!("epoch 1 does not start with a handover");
        };
        simulation.advance_time(3 * SECOND_US);
        simulation.destroy_nodes(&[&FIRST_SET[..], &sets[0]].concat());
        simulation.close_active_epoch();
        simulation.activate_members(&sets[1]);
        simulation.advance_time(5 * SECOND_US);
        for height in [sealed_height.0 - 1, sealed_height.0 + 1].map(BlockHeight) {
            simulation
                .nodes
                .iter()
                .for_each(|it| it.disk.lock_contents().damage_block(tier, height));
        }
        simulation.nodes[ARCHIVE].disk.lock_contents().damage_block(tier, sealed_height);
        simulation.wait_until(|it| it.has_block(ARCHIVE, tier, sealed_height));
    });
}

/// Only the blocks after the last settled batch need the lost block.
#[test]
fn an_archive_repairs_the_ancestors_of_a_lost_block_of_a_sealed_epoch() {
    run_versioned_script(RulesVersion::NEWEST, |simulation| {
        let (holder, tier) = (simulation.add_matchers()[0], Tier::OrderLog);
        simulation.deploy_node(holder);
        simulation.archives.insert(tier, vec![ARCHIVE, holder]);
        simulation.wait_for_pruning();
        let [first_height, repairable_height, lost_height] = [3, 2, 3].map(|duration_s| {
            let height = simulation.get_log_height();
            simulation.advance_time(duration_s * SECOND_US);
            height
        });
        let new_set = simulation.add_matchers();
        simulation.activate_members(&new_set);
        simulation.advance_time(5 * SECOND_US);
        let disk = simulation.nodes[holder].disk.clone();
        let lost_block = disk.read_block(tier, lost_height).unwrap();
        for node in &simulation.nodes {
            node.disk.lock_contents().damage_block(tier, lost_height);
        }
        for height in (first_height.0..lost_height.0).map(BlockHeight) {
            simulation.nodes[ARCHIVE].disk.lock_contents().damage_block(tier, height);
        }
        let has_blocks_through = |it: &Simulation, last_height: BlockHeight| {
            (first_height.0..=last_height.0)
                .all(|height| it.has_block(ARCHIVE, tier, BlockHeight(height)))
        };
        simulation.wait_until(|it| has_blocks_through(it, repairable_height));
        disk.insert_blocks(tier, lost_height, &[lost_block]);
        simulation.wait_until(|it| has_blocks_through(it, lost_height));
    });
}

#[test]
fn an_archive_that_stops_between_a_closure_and_the_next_set_replays_the_book_start() {
    run_script(false, |simulation| {
        simulation.wait_for_pruning();
        simulation.close_active_epoch();
        simulation.advance_time(10 * SECOND_US);
        simulation.retire_node(ARCHIVE);
        let new_set = simulation.add_matchers();
        simulation.activate_members(&new_set);
        // Beyond the lag at which a node prefers a snapshot to the blocks.
        simulation.advance_time(100 * SECOND_US);
        let height = simulation.get_log_height();
        simulation.deploy_node(ARCHIVE);
        simulation.wait_until(|it| it.has_block(ARCHIVE, Tier::OrderLog, height));
    });
}

#[test]
fn an_archive_that_is_far_behind_starts_from_a_snapshot_and_fetches_the_older_blocks() {
    run_script(false, |simulation| {
        simulation.wait_for_pruning();
        for node in [0, ARCHIVE] {
            simulation.retire_node(node);
        }
        simulation.advance_time(305 * SECOND_US);
        let height = simulation.get_log_height();
        // Otherwise the archive can replay the whole log before its ledger lets it trust a snapshot.
        simulation.pause_nodes(&FIRST_SET, simulation.get_now_us() + 3 * SECOND_US);
        for node in [0, ARCHIVE] {
            simulation.deploy_node(node);
        }
        simulation
            .wait_until(|it| it.find_unarchived_height(ARCHIVE, Tier::OrderLog, height).is_none());
        assert!(simulation.coverage.get_count("inserted_blocks_total") > 100);
    });
}

#[test]
fn a_standby_keeps_a_closed_generation_until_the_archive_lists_it_as_a_follower() {
    run_script(false, |simulation| {
        let standby = simulation.add_matchers()[0];
        simulation.deploy_node(standby);
        simulation.wait_for_pruning();
        simulation.retire_node(ARCHIVE);
        simulation.advance_time(3 * SECOND_US);
        let height = simulation.get_log_height();
        simulation.wait_until(|it| it.has_block(standby, Tier::OrderLog, height));
        simulation.destroy_nodes(&FIRST_SET);
        simulation.close_active_epoch();
        let new_set = simulation.add_matchers();
        simulation.activate_members(&new_set);
        simulation.deploy_node(ARCHIVE);
        simulation.advance_time(3 * SECOND_US);
        let later_height = simulation.get_log_height();
        simulation.advance_time(SECOND_US);
        simulation.wait_until(|it| !it.has_block(standby, Tier::OrderLog, later_height));
        assert!(simulation.has_block(standby, Tier::OrderLog, height));
        assert!(!simulation.has_block(ARCHIVE, Tier::OrderLog, height));
    });
}

#[test]
fn running_archives_repair_each_others_blocks_below_their_snapshots() {
    run_script(false, |simulation| {
        let second_archive = simulation.add_matchers()[0];
        simulation.deploy_node(second_archive);
        simulation.archives.insert(Tier::OrderLog, vec![ARCHIVE, second_archive]);
        simulation.wait_for_pruning();
        let damage = [(ARCHIVE, Tier::OrderLog, 1), (second_archive, Tier::OrderLog, 2)];
        for (node, tier, height) in damage.into_iter().chain([(0, Tier::Settlement, 1)]) {
            simulation.nodes[node].disk.lock_contents().damage_block(tier, BlockHeight(height));
            simulation.wait_until(|it| it.has_block(node, tier, BlockHeight(height)));
            assert_eq!(simulation.nodes[node].start_count, 1);
        }
        assert_eq!(simulation.coverage.get_count("inserted_blocks_total"), 3);
    });
}

#[test]
fn archives_that_replay_up_to_different_gaps_discard_no_block() {
    run_script(false, |simulation| {
        let archives = [ARCHIVE, simulation.add_matchers()[0]];
        simulation.deploy_node(archives[1]);
        simulation.archives.insert(Tier::OrderLog, archives.to_vec());
        simulation.wait_for_pruning();
        for (node, height) in archives.into_iter().zip([1, 2].map(BlockHeight)) {
            simulation.retire_node(node);
            let (disk, tier) = (simulation.nodes[node].disk.clone(), Tier::OrderLog);
            disk.lock_contents().damage_block(tier, height);
            for height in disk.list_snapshots(tier) {
                disk.delete_snapshot(SnapshotId { tier, height });
            }
            simulation.deploy_node(node);
        }
    });
}

#[test]
fn a_matcher_without_snapshots_discards_no_block_above_a_gap() {
    run_script(false, |simulation| {
        let (node, tier) = (FIRST_SET[0], Tier::OrderLog);
        simulation.wait_for_pruning();
        simulation.retire_node(node);
        // It finds no snapshot on a peer either, and so commits block 1 again.
        for holder in FIRST_SET.into_iter().chain([ARCHIVE]) {
            let disk = &simulation.nodes[holder].disk;
            for height in disk.list_snapshots(tier) {
                disk.delete_snapshot(SnapshotId { tier, height });
            }
        }
        simulation.deploy_node(node);
    });
}

#[test]
fn archives_that_start_during_an_outage_of_their_stores_list_the_blocks_afterwards() {
    run_script(false, |simulation| {
        let (archives, tier) = ([0, 1, 2, 3], Tier::Settlement);
        simulation.archives.insert(tier, archives.to_vec());
        simulation.wait_for_pruning();
        let disks = archives.map(|node| simulation.nodes[node].disk.clone());
        simulation.wait_until(|_| disks.iter().all(|disk| !disk.list_snapshots(tier).is_empty()));
        let block = disks[0].read_block(tier, BlockHeight(1)).unwrap();
        for disk in &disks {
            disk.lock_contents().history_outage = Some((tier, BlockHeight(2), u64::MAX));
        }
        simulation.restart_nodes(&archives);
        // A restarted node lists its whole oldest segment again.
        simulation.nodes[FIRST_SET[0]].disk.insert_blocks(tier, BlockHeight(1), &[block]);
        simulation.wait_until(|it| it.coverage.get_count("damaged_blocks_total") >= 4);
        disks.iter().for_each(|disk| disk.lock_contents().history_outage = None);
        simulation.wait_until(|it| !it.has_block(FIRST_SET[0], tier, BlockHeight(1)));
    });
}

#[test]
fn an_archive_confirms_no_adopted_block_without_reading_it() {
    run_script(false, |simulation| {
        let (tier, height) = (Tier::OrderLog, BlockHeight(1));
        simulation.wait_for_pruning();
        let disk = simulation.nodes[ARCHIVE].disk.clone();
        let blocks = [disk.read_block(tier, height).unwrap()];
        disk.lock_contents().prune_blocks(tier, height..height.next());
        simulation.restart_nodes(&[ARCHIVE]);
        simulation.advance_time(SECOND_US);
        // Its history store lists the block after the start, but cannot supply it.
        disk.insert_blocks(tier, height, &blocks);
        disk.lock_contents().history_outage = Some((tier, height.next(), u64::MAX));
        simulation.nodes[FIRST_SET[0]].disk.insert_blocks(tier, height, &blocks);
        simulation.wait_until(|it| it.coverage.get_count("damaged_blocks_total") > 0);
        disk.lock_contents().history_outage = None;
    });
}
