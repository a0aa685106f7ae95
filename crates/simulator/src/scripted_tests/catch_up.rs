//! A node that is behind recovers from whatever its peers still hold, also while its chain is halted.

use bexley_types::{
    AccountId, BlockHeight, Epoch, RulesVersion, SECOND_US, SnapshotId, Store, Tier,
    client_protocol::{MAX_BLOCK_AGE_US, Query},
};

use super::{
    ARCHIVE, FIRST_SET, STEP_US, WAIT_TIMEOUT_US, run_script, run_sized_script,
    run_versioned_script,
};
use crate::{
    cluster::{NodeId, ReadErrors},
    faults::{Condition, Fault},
    random::Random,
    simulation::Simulation,
};

const TIER: Tier = Tier::Settlement;

impl Simulation {
    fn get_ledger_height(&self) -> BlockHeight {
        self.checkers.chains.get_tip(TIER).height
    }

    fn store_every_snapshot(&mut self) {
        let config = &mut self.scenario.replica;
        (config.settlement.snapshot_stride, config.order_log.snapshot_stride) = (1, 1);
    }

    /// Waits until `node` has pruned every settlement block that is final now.
    fn wait_for_ledger_pruning(&mut self, node: NodeId) {
        self.advance_time(SECOND_US);
        let height = self.get_ledger_height();
        self.advance_time(SECOND_US);
        self.wait_until(|it| !it.has_block(node, TIER, height));
    }

    /// Waits until `node` has committed a block of `tier` that is not final yet.
    #[track_caller]
    fn wait_for_new_block(&mut self, node: NodeId, tier: Tier) {
        let height = BlockHeight(self.checkers.chains.get_tip(tier).height.0 + 3);
        self.wait_until(|it| {
            it.nodes[node].disk.list_block_ranges(tier).last().is_some_and(|run| run.end > height)
        });
    }

    /// Removes the snapshot that the settlement tip publishes from every disk.
    fn delete_published_snapshot(&mut self) {
        let height = self.checkers.chains.get_tip(TIER).checkpoints.published.unwrap().height;
        self.nodes.iter().for_each(|it| it.disk.delete_snapshot(SnapshotId { tier: TIER, height }));
    }
}

#[test]
fn a_lagging_archive_takes_a_snapshot_if_no_peer_has_its_next_block() {
    run_script(false, |simulation| {
        simulation.store_every_snapshot();
        simulation.archives.insert(TIER, vec![0]);
        simulation.advance_time(2 * SECOND_US);
        simulation.retire_node(1);
        // Peers keep their last blocks in memory too.
        simulation.advance_time(60 * SECOND_US);
        simulation.wait_for_ledger_pruning(2);
        simulation.wait_for_ledger_pruning(3);
        simulation.retire_node(0);
        simulation.advance_time(2 * SECOND_US);
        simulation.archives.insert(TIER, vec![0, 1]);
        simulation.deploy_node(1);
        simulation.wait_for_new_block(1, TIER);
        simulation.deploy_node(0);
    });
}

#[test]
fn an_order_log_archive_skips_a_book_start_that_no_peer_has() {
    run_script(false, |simulation| {
        simulation.store_every_snapshot();
        simulation.archives.insert(TIER, vec![0]);
        simulation.advance_time(2 * SECOND_US);
        simulation.retire_node(ARCHIVE);
        simulation.close_active_epoch();
        let new_set = simulation.add_matchers();
        simulation.activate_members(&new_set);
        // Under the first rules, only a receipt batch resumes the checkpoints.
        simulation.restart_probe();
        simulation.wait_until(|it| it.run_probe().is_none());
        (1..4).for_each(|node| simulation.wait_for_ledger_pruning(node));
        simulation.retire_node(0);
        simulation.deploy_node(ARCHIVE);
        simulation.wait_for_new_block(ARCHIVE, Tier::OrderLog);
        simulation.deploy_node(0);
    });
}

#[test]
fn validators_prune_after_a_forced_closure_without_trading() {
    run_script(false, |simulation| {
        simulation.store_every_snapshot();
        simulation.archives.insert(TIER, vec![0]);
        simulation.clients.is_stopped = true;
        simulation.activate_newest_rules();
        simulation.close_active_epoch();
        let new_set = simulation.add_matchers();
        simulation.activate_members(&new_set);
        simulation.wait_for_ledger_pruning(3);
    });
}

#[test]
fn checkpoints_continue_after_a_forced_closure_without_a_new_set() {
    run_script(false, |simulation| {
        simulation.activate_newest_rules();
        simulation.close_active_epoch();
        let closure_height = simulation.get_ledger_height();
        simulation.advance_time(30 * SECOND_US);
        let started_height = simulation.checkers.chains.get_tip(TIER).checkpoints.started_height;
        assert!(started_height > closure_height, "no checkpoint follows the closure");
        let new_set = simulation.add_matchers();
        simulation.activate_members(&new_set);
    });
}

#[test]
fn a_halted_chain_resumes_by_replay_if_no_peer_has_the_published_snapshot() {
    run_script(false, |simulation| {
        simulation.archives.insert(TIER, vec![0, 1]);
        simulation.advance_time(2 * SECOND_US);
        simulation.retire_node(3);
        simulation.advance_time(100 * SECOND_US);
        simulation.retire_node(2);
        simulation.advance_time(5 * SECOND_US);
        for node in 0..2 {
            let disk = &simulation.nodes[node].disk;
            for height in disk.list_snapshots(TIER) {
                disk.delete_snapshot(SnapshotId { tier: TIER, height });
            }
        }
        simulation.deploy_node(3);
        simulation.wait_for_new_block(3, TIER);
        simulation.deploy_node(2);
    });
}

#[test]
fn a_halted_chain_resumes_from_an_earlier_snapshot_if_the_blocks_are_pruned_too() {
    run_script(false, |simulation| {
        simulation.store_every_snapshot();
        simulation.archives.insert(TIER, vec![0]);
        simulation.advance_time(2 * SECOND_US);
        simulation.retire_node(3);
        simulation.wait_for_ledger_pruning(1);
        simulation.wait_for_ledger_pruning(2);
        // From now on, nodes 1 and 2 keep the snapshot that they hold, and store hardly any other.
        let get_published =
            |it: &Simulation| it.checkers.chains.get_tip(TIER).checkpoints.published;
        simulation.scenario.replica.settlement.snapshot_stride = 1 << 20;
        simulation.restart_nodes(&[1, 2]);
        for _ in 0..2 {
            let published = get_published(simulation);
            simulation.wait_until(|it| get_published(it) != published);
        }
        simulation.retire_node(0);
        simulation.advance_time(5 * SECOND_US);
        simulation.delete_published_snapshot();
        simulation.store_every_snapshot();
        simulation.deploy_node(3);
        simulation.wait_for_new_block(3, TIER);
        simulation.deploy_node(0);
    });
}

#[test]
fn a_chain_resumes_after_read_errors_at_the_start_of_every_node() {
    run_script(false, |simulation| {
        simulation.wait_for_pruning();
        let (nodes, until_us) =
            (simulation.list_nodes(|_| true), simulation.get_now_us() + SECOND_US);
        for node in &simulation.nodes {
            let generators = [0, 1].map(Random::new);
            node.disk.lock_contents().read_errors =
                Some(ReadErrors { percent: 100, unlists_blocks: false, until_us, generators });
        }
        simulation.restart_nodes(&nodes);
    });
}

#[derive(Clone, Copy, PartialEq)]
enum BlockFailure {
    Listed,
    Unlisted,
    /// The blocks are in an open segment that the start cannot read.
    UnreadSegment,
    /// The same, and the snapshots become readable 10 s before that segment.
    LateUnreadSegment,
}

/// Every node but the archives starts during read errors, after it has pruned its first blocks.
/// Both chains must resume within 30 s, while the archives are down.
fn check_resumption_without_archives(simulation: &mut Simulation, failure: BlockFailure) {
    let unlists_blocks = failure == BlockFailure::Unlisted;
    simulation.store_every_snapshot();
    simulation.archives.insert(TIER, vec![0]);
    simulation.wait_for_pruning();
    let members = [&[1, 2, 3], &FIRST_SET[..]].concat();
    members.iter().for_each(|node| simulation.wait_for_ledger_pruning(*node));
    // The chain halts at a checkpoint, so that no commit follows the snapshot of nodes 2 and 3.
    let get_checkpoint_height =
        |it: &Simulation| it.checkers.chains.get_tip(TIER).checkpoints.started_height;
    let (height, deadline_us) =
        (get_checkpoint_height(simulation), simulation.get_now_us() + WAIT_TIMEOUT_US);
    while get_checkpoint_height(simulation) == height {
        assert!(simulation.get_now_us() < deadline_us, "no checkpoint follows {height}");
        simulation.advance_time(1);
    }
    [0, 1, ARCHIVE].into_iter().for_each(|node| simulation.retire_node(node));
    simulation.advance_time(5 * SECOND_US);
    let set_read_errors = |it: &mut Simulation, percent| {
        for node in &members {
            let (until_us, generators) = (u64::MAX, [0, 1].map(Random::new));
            it.nodes[*node].disk.lock_contents().read_errors =
                Some(ReadErrors { percent, unlists_blocks, until_us, generators });
        }
    };
    set_read_errors(simulation, 100);
    members.iter().for_each(|node| simulation.retire_node(*node));
    if matches!(failure, BlockFailure::UnreadSegment | BlockFailure::LateUnreadSegment) {
        for node in 1..4 {
            let mut contents = simulation.nodes[node].disk.lock_contents();
            let write_count = contents.get_write_count();
            contents.sync_blocks(write_count);
            contents.hide_open_segment(TIER, BlockHeight(0));
            contents.is_open_segment_unreadable = failure == BlockFailure::LateUnreadSegment;
        }
    }
    members.iter().for_each(|node| simulation.deploy_node(*node));
    // The first retry fails too.
    simulation.advance_time(7 * SECOND_US);
    for node in members.iter().filter(|_| unlists_blocks) {
        let disk = &simulation.nodes[*node].disk;
        for run in disk.list_block_ranges(TIER) {
            (run.start.0..run.end.0).for_each(|it| _ = disk.read_block(TIER, BlockHeight(it)));
        }
    }
    set_read_errors(simulation, 0);
    if failure == BlockFailure::LateUnreadSegment {
        simulation.advance_time(10 * SECOND_US);
        for node in &simulation.nodes {
            node.disk.lock_contents().is_open_segment_unreadable = false;
        }
    }
    let get_heights = |it: &Simulation| [it.get_ledger_height().0, it.get_log_height().0];
    let halted_heights = get_heights(simulation);
    simulation.advance_time(30 * SECOND_US);
    let mut heights = get_heights(simulation).into_iter().zip(halted_heights);
    assert!(heights.all(|(new, old)| new > old + 5), "a chain stays halted");
    [0, ARCHIVE].into_iter().for_each(|node| simulation.deploy_node(node));
}

#[test]
fn members_load_the_snapshots_that_they_skipped_without_an_archive() {
    run_script(false, |it| check_resumption_without_archives(it, BlockFailure::Listed));
}

#[test]
fn members_read_their_unlisted_blocks_again_without_an_archive() {
    run_script(false, |it| check_resumption_without_archives(it, BlockFailure::Unlisted));
}

#[test]
fn members_read_their_open_segments_again_without_an_archive() {
    run_script(false, |it| check_resumption_without_archives(it, BlockFailure::UnreadSegment));
}

#[test]
fn members_load_a_listed_snapshot_once_its_block_is_readable() {
    run_script(false, |it| check_resumption_without_archives(it, BlockFailure::LateUnreadSegment));
}

#[test]
fn the_order_log_embeds_the_settlement_blocks_of_its_outage_without_an_archive() {
    run_versioned_script(RulesVersion::NEWEST, |simulation| {
        simulation.store_every_snapshot();
        simulation.archives.insert(TIER, vec![0]);
        simulation.advance_time(2 * SECOND_US);
        let matchers = [&FIRST_SET[..], &[ARCHIVE]].concat();
        let until_us = simulation.get_now_us() + 30 * SECOND_US;
        matchers.iter().for_each(|node| simulation.crash_node(*node, false, until_us));
        simulation.advance_time(29 * SECOND_US);
        simulation.retire_node(0);
        let (height, log_height) = (simulation.get_ledger_height(), simulation.get_log_height());
        let is_log_current = |it: &mut Simulation| {
            let content = it.checkers.chains.get_tip(Tier::OrderLog).as_order_log();
            content.is_some_and(|content| content.settlement_height > height)
        };
        simulation.advance_time(60 * SECOND_US);
        assert!(simulation.get_log_height().0 > log_height.0 + 5, "the order log is halted");
        let has_resumed = is_log_current(simulation);
        simulation.deploy_node(0);
        simulation.wait_until(is_log_current);
        assert!(has_resumed, "the order log needed a settlement archive");
        simulation.wait_until(|it| it.list_block_holders(TIER, height) == [0]);
    });
}

#[test]
fn validators_that_start_far_behind_commit_a_block_that_is_only_in_their_vote_logs() {
    run_script(false, |simulation| {
        simulation.archives.insert(TIER, vec![0]);
        simulation.scenario.replica.settlement.min_block_interval_us = SECOND_US / 100;
        simulation.scenario.replica.settlement.idle_block_interval_us = SECOND_US / 50;
        simulation.wait_until(|it| it.get_ledger_height().0 > 350);
        simulation.wait_until(|it| {
            let height = it.get_ledger_height();
            height.0 > 700 && (0..4).all(|node| it.nodes[node].disk.get_durable_end(TIER) < height)
        });
        let until_us = simulation.get_now_us() + 3 * SECOND_US;
        for node in 0..4 {
            simulation.cut_power(node);
            let generators = [0, 1].map(Random::new);
            simulation.nodes[node].disk.lock_contents().read_errors =
                Some(ReadErrors { percent: 100, unlists_blocks: false, until_us, generators });
            simulation.deploy_node(node);
        }
    });
}

#[test]
fn a_download_that_outlasts_its_timeouts_and_several_checkpoints_ends() {
    run_sized_script((7, 4), false, |simulation| {
        simulation.store_every_snapshot();
        simulation.advance_time(2 * SECOND_US);
        simulation.retire_node(6);
        simulation.advance_time(100 * SECOND_US);
        simulation.nodes[6].chunk_delay_us = Some(4 * SECOND_US);
        let download_count = simulation.coverage.get_count("replica.state_sync");
        simulation.deploy_node(6);
        simulation.wait_for_new_block(6, TIER);
        assert_eq!(simulation.coverage.get_count("replica.state_sync"), download_count + 1);
    });
}

/// After `outage_us`, `node` has twice the bandwidth that it used before.
fn check_catch_up_on_slow_link(node: NodeId, outage_us: u64) {
    run_script(false, |simulation| {
        simulation.store_every_snapshot();
        simulation.archives.insert(TIER, vec![0, 1, 2]);
        simulation.advance_time(10 * SECOND_US);
        simulation.retire_node(node);
        simulation.advance_time(outage_us);
        let downlink = &mut simulation.nodes[node].downlink;
        downlink.bytes_per_second = Some(2 * downlink.received_bytes / 10);
        simulation.deploy_node(node);
        simulation.advance_time(60 * SECOND_US);
        simulation.wait_until(|it| {
            let tip_time = it.checkers.chains.get_tip(TIER).timestamp;
            let status = it.get_process(node).replica.get_status();
            status.is_ready && tip_time.get_us_since(status.settlement.timestamp) < SECOND_US
        });
        simulation.nodes[node].downlink.bytes_per_second = None;
    });
}

#[test]
fn a_validator_replays_blocks_on_a_slow_link() {
    check_catch_up_on_slow_link(3, 40 * SECOND_US);
}

#[test]
fn a_matcher_replays_blocks_on_a_slow_link() {
    check_catch_up_on_slow_link(ARCHIVE, 20 * SECOND_US);
}

#[test]
fn a_node_replays_blocks_soon_after_its_download_stalls() {
    run_script(false, |simulation| {
        simulation.store_every_snapshot();
        simulation.archives.insert(TIER, vec![0, 1, 2]);
        simulation.advance_time(2 * SECOND_US);
        simulation.retire_node(3);
        simulation.advance_time(100 * SECOND_US);
        // The chain now needs the vote of node 3, which gets manifests and no chunk.
        simulation.retire_node(2);
        simulation.nodes[3].chunk_delay_us = Some(3_600 * SECOND_US);
        simulation.deploy_node(3);
        let started_at_us = simulation.get_now_us();
        simulation.wait_for_new_block(3, TIER);
        let elapsed_us = simulation.get_now_us() - started_at_us;
        assert!(elapsed_us < 15 * SECOND_US, "the chain resumed after {elapsed_us} us");
        simulation.deploy_node(2);
    });
}

#[test]
fn a_balance_proof_needs_no_node_that_stored_the_checkpoint() {
    let has_proof = |simulation: &mut Simulation| {
        let proof_count = simulation.coverage.get_count("client.balance_proof");
        for _ in 0..100 {
            simulation.send_query(Query::GetBalanceProof { account: AccountId(1) });
            simulation.advance_time(STEP_US);
        }
        simulation.coverage.get_count("client.balance_proof") > proof_count
    };
    run_script(false, |simulation| {
        simulation.archives.insert(TIER, vec![0]);
        simulation.scenario.replica.settlement.snapshot_stride = 1 << 20;
        simulation.advance_time(2 * SECOND_US);
        simulation.store_every_snapshot();
        simulation.restart_nodes(&[0]);
        simulation.advance_time(20 * SECOND_US);
        assert!(has_proof(simulation), "node 0 stores no checkpoint");
        simulation.retire_node(0);
        assert!(has_proof(simulation), "no node proves a balance");
        simulation.deploy_node(0);
    });
}

/// Two matchers return with a ledger snapshot that is newer than the order log's ledger.
fn check_order_log_resumes_without_settlement_archive(restarts_holders: bool) {
    run_script(false, |simulation| {
        simulation.store_every_snapshot();
        simulation.archives.insert(TIER, vec![0]);
        simulation.advance_time(2 * SECOND_US);
        let until_us = simulation.get_now_us() + 101 * SECOND_US;
        FIRST_SET[..2].iter().for_each(|node| simulation.crash_node(*node, false, until_us));
        simulation.advance_time(100 * SECOND_US);
        simulation.retire_node(0);
        if restarts_holders {
            simulation.restart_nodes(&FIRST_SET[2..]);
        }
        let height = simulation.get_ledger_height();
        simulation.wait_until(|it| {
            let content = it.checkers.chains.get_tip(Tier::OrderLog).as_order_log();
            content.is_some_and(|content| content.settlement_height > height)
        });
        simulation.deploy_node(0);
    });
}

#[test]
fn matchers_accept_proposed_settlement_blocks_that_their_state_sync_skipped() {
    check_order_log_resumes_without_settlement_archive(false);
}

#[test]
fn matchers_keep_and_read_the_settlement_blocks_that_their_log_lacks() {
    check_order_log_resumes_without_settlement_archive(true);
}

/// Otherwise, disk losses in turn leave a final block on no disk at the next power loss.
#[test]
fn a_wiped_validator_syncs_the_fetched_blocks_when_it_votes_again() {
    run_script(false, |simulation| {
        simulation.advance_time(SECOND_US);
        for node in 1..4 {
            let (height, now_us) = (simulation.get_ledger_height(), simulation.get_now_us());
            simulation.fail_disk(node, Fault::EmptyDisk, now_us).unwrap();
            simulation.wait_until(|it| !it.is_faulty(node, Epoch(0)));
            simulation.advance_time(SECOND_US / 20);
            assert!(simulation.nodes[node].disk.get_durable_end(TIER) > height);
        }
    });
}

/// Limits the link from a follower's publisher to `bandwidth_percent` of its traffic.
fn check_follower_with_limited_publisher(bandwidth_percent: u64) {
    run_script(false, |simulation| {
        simulation.advance_time(5 * SECOND_US);
        FIRST_SET.iter().for_each(|it| simulation.get_link_queue(ARCHIVE, *it).received_bytes = 0);
        simulation.advance_time(10 * SECOND_US);
        let traffic =
            FIRST_SET.map(|it| (simulation.get_link_queue(ARCHIVE, it).received_bytes, it));
        let (byte_count, publisher) = traffic.into_iter().max().unwrap();
        simulation.get_link_queue(ARCHIVE, publisher).bytes_per_second =
            Some(byte_count / 10 * bandwidth_percent / 100);
        let mut max_lag_us = 0;
        for _ in 0..40 {
            simulation.advance_time(SECOND_US);
            let position = simulation.get_process(ARCHIVE).replica.get_status().log_position;
            let tip_time = simulation.checkers.chains.get_tip(Tier::OrderLog).timestamp;
            max_lag_us = max_lag_us.max(tip_time.get_us_since(position.unwrap().log_time));
        }
        assert!(
            max_lag_us < MAX_BLOCK_AGE_US,
            "the follower's order log lagged by {max_lag_us} us"
        );
        simulation.get_link_queue(ARCHIVE, publisher).bytes_per_second = None;
    });
}

#[test]
fn a_follower_stays_current_if_its_publisher_has_spare_bandwidth() {
    check_follower_with_limited_publisher(1_000);
}

#[test]
fn a_follower_replaces_a_slow_publisher() {
    check_follower_with_limited_publisher(70);
}

/// Three of the four validators are archives. No frame of an archive arrives for `silence_us`.
fn check_wiped_matcher(silence_us: u64) {
    run_script(false, |simulation| {
        simulation.store_every_snapshot();
        simulation.archives.insert(TIER, vec![0, 1, 2]);
        simulation.advance_time(20 * SECOND_US);
        let (node, now_us) = (FIRST_SET[3], simulation.get_now_us());
        simulation.fail_disk(node, Fault::EmptyDisk, now_us).unwrap();
        for archive in [0, 1, 2, ARCHIVE] {
            simulation.get_link_queue(node, archive).temporary_limit =
                Condition { severity: 1, until_us: now_us + silence_us };
        }
        simulation.wait_until(|it| {
            it.nodes[node].process.as_ref().is_some_and(|it| it.replica.get_status().is_ready)
        });
        let elapsed_us = simulation.get_now_us() - now_us;
        // It allows one history timeout for each of the four archives.
        assert!(elapsed_us < 6 * SECOND_US, "the wiped matcher was ready after {elapsed_us} us");
        simulation.advance_time(silence_us.saturating_sub(elapsed_us));
    });
}

#[test]
fn a_wiped_matcher_that_reaches_the_archives_is_ready_soon() {
    check_wiped_matcher(0);
}

#[test]
fn a_wiped_matcher_avoids_silent_archives() {
    check_wiped_matcher(40 * SECOND_US);
}
