//! Every running node follows a change of the validators.

use std::collections::BTreeSet;

use bexley_replica::{ChainRecord, Record, Role};
use bexley_types::{
    AccountId, Action, BlockHeight, Epoch, GovernanceOperation, NodeKey, RulesVersion, SECOND_US,
    SnapshotId, Store, Tier, ValidatorChange, View, Vote, client_protocol::Query, decode_value,
};

use super::{ARCHIVE, FIRST_SET, WAIT_TIMEOUT_US, run_script};
use crate::{checkers::RecordSummary, cluster::NodeId, faults::Fault, simulation::Simulation};

impl Simulation {
    pub(super) fn activate_newest_rules(&mut self) {
        self.advance_time(SECOND_US);
        if self.scenario.first_rules_version < RulesVersion::NEWEST {
            self.propose_rules();
            self.wait_until(Self::submit_proposal);
            self.wait_until(|it| it.checkers.ledger.get_rules_version() == RulesVersion::NEWEST);
        }
    }

    /// Schedules a set of four new validators, without starting them.
    fn schedule_validators(&mut self) -> Vec<NodeId> {
        let removed = self.checkers.get_validators().iter_node_keys().collect();
        self.schedule_replacements(removed)
    }

    /// Replaces `nodes` by as many new validators.
    pub(super) fn replace_members(&mut self, nodes: &[NodeId]) {
        let validators = self.checkers.get_validators();
        let keys = validators.iter_node_keys();
        let removed = keys.filter(|key| nodes.contains(&self.nodes_by_key[key][0])).collect();
        let members = self.schedule_replacements(removed);
        self.activate_validators(&members);
        self.advance_time(2 * SECOND_US);
    }

    pub(super) fn schedule_replacements(&mut self, removed: Vec<NodeKey>) -> Vec<NodeId> {
        self.schedule_change(removed.len(), removed)
    }

    fn schedule_change(&mut self, added_count: usize, removed: Vec<NodeKey>) -> Vec<NodeId> {
        let epoch = self.checkers.get_validators().get_epoch().next();
        let members: Vec<_> = (0..added_count)
            .map(|_| self.add_node(Role::Validator, self.nodes.len() as u64))
            .collect();
        let added = members.iter().map(|node| self.create_record(*node, epoch)).collect();
        self.operator.validator_sets.push((epoch, members.clone()));
        let change = ValidatorChange { epoch, removed, added };
        let regions = self.list_declared_regions(&members);
        self.set_proposal(GovernanceOperation::for_validator_change(change, regions));
        self.wait_until(Self::submit_proposal);
        members
    }

    fn activate_validators(&mut self, members: &[NodeId]) {
        let epoch = self.checkers.get_validators().get_epoch().next();
        members.iter().for_each(|node| self.deploy_node(*node));
        self.wait_until(|it| it.checkers.get_validators().get_epoch() == epoch);
    }

    /// Returns whether `node` has logged a finalize vote for a block that ends a validator epoch.
    fn has_finalize_vote_for_end(&self, node: NodeId) -> bool {
        let contents = self.nodes[node].disk.lock_contents();
        contents.list_records().iter().any(|bytes| {
            let Ok(Record::Settlement(ChainRecord::Block { block, .. })) = decode_value(bytes)
            else {
                return false;
            };
            let (header, vote) = (block.get_header(), Vote::Finalize(block.get_reference()));
            header.ends_epoch()
                && contents.find_record(RecordSummary::Vote(header.epoch, vote)).is_some()
        })
    }

    fn replace_validators(&mut self) -> Vec<NodeId> {
        let members = self.schedule_validators();
        self.activate_validators(&members);
        members
    }
}

#[test]
fn a_validator_whose_peers_retired_during_its_pause_catches_up_from_the_archives() {
    run_script(false, |simulation| {
        simulation.activate_newest_rules();
        let members = simulation.replace_validators();
        simulation.advance_time(5 * SECOND_US);
        simulation.pause_nodes(&members[..1], simulation.get_now_us() + 30 * SECOND_US);
        simulation.advance_time(10 * SECOND_US);
        simulation.replace_validators();
        simulation.advance_time(3 * SECOND_US);
        simulation.destroy_nodes(&members[1..]);
        simulation.advance_time(20 * SECOND_US);
    });
}

/// The members that stay complete each change, so none waits for its joining member.
#[test]
fn replacing_one_validator_at_a_time_keeps_the_blocks_that_a_stopped_archive_lacks() {
    run_script(false, |simulation| {
        simulation.archives.insert(Tier::Settlement, vec![0]);
        simulation.activate_newest_rules();
        simulation.replace_members(&[0]);
        simulation.wait_until(|it| it.list_block_holders(Tier::Settlement, BlockHeight(1)) == [0]);
        simulation.retire_node(0);
        simulation.advance_time(SECOND_US);
        let height = simulation.checkers.chains.get_tip(Tier::Settlement).height;
        let old_members = [1, 2, 3, simulation.nodes.len() - 1];
        simulation.advance_time(40 * SECOND_US);
        for node in old_members {
            simulation.replace_members(&[node]);
            simulation.destroy_nodes(&[node]);
        }
        simulation.retire_node(0);
        let holders = simulation.list_block_holders(Tier::Settlement, height);
        assert!(holders.iter().any(|node| *node > old_members[3]), "{holders:?}");
        simulation.deploy_node(0);
    });
}

/// The archive knows the second set only as scheduled, and the third set knows only the first.
#[test]
fn an_archive_asks_the_scheduled_validators_once_its_own_set_is_gone() {
    run_script(false, |simulation| {
        simulation.archives.insert(Tier::Settlement, vec![0]);
        simulation.activate_newest_rules();
        let second_set = simulation.schedule_validators();
        let height = simulation.checkers.chains.get_tip(Tier::Settlement).height;
        simulation.wait_until(|it| {
            it.nodes[0].disk.lock_contents().has_durable_block(Tier::Settlement, height)
        });
        simulation.retire_node(0);
        simulation.activate_validators(&second_set);
        let third_set = simulation.replace_validators();
        simulation.destroy_nodes(&[1, 2, 3]);
        for node in &third_set {
            simulation.retire_node(*node);
            simulation.nodes[*node].disk.lock_contents().erase_blocks_and_snapshots();
        }
        simulation.advance_time(5 * SECOND_US);
        third_set.into_iter().chain([0]).for_each(|node| simulation.deploy_node(node));
    });
}

/// One member still runs, and tells the others of the newest set, which holds none of the blocks.
#[test]
fn validators_ask_the_previous_set_for_the_blocks_that_their_own_lacks() {
    run_script(false, |simulation| {
        let get_height = |it: &Simulation| it.checkers.chains.get_tip(Tier::Settlement).height;
        simulation.archives.insert(Tier::Settlement, vec![0]);
        simulation.activate_newest_rules();
        simulation.retire_node(0);
        simulation.replace_validators();
        let third_set = simulation.replace_validators();
        simulation.destroy_nodes(&[1, 2, 3]);
        // The erasure must not remove the block that a running member has synced for its first vote.
        simulation.wait_until(|it| it.checkers.chains.get_tip(Tier::Settlement).epoch == Epoch(2));
        simulation.advance_time(SECOND_US / 2);
        third_set[1..].iter().for_each(|node| simulation.retire_node(*node));
        simulation.advance_time(SECOND_US);
        for node in &third_set {
            simulation.nodes[*node].disk.lock_contents().erase_blocks_and_snapshots();
        }
        let height = get_height(simulation);
        third_set[1..].iter().for_each(|node| simulation.deploy_node(*node));
        simulation.wait_until(|it| get_height(it) > BlockHeight(height.0 + 5));
        simulation.deploy_node(0);
    });
}

/// The matchers cannot check the settlement blocks in the log until they learn of the new validators
/// again. Meanwhile they compact their vote logs, which hold the only copies of final blocks.
#[test]
fn matchers_keep_the_logged_blocks_whose_validators_they_forgot() {
    run_script(false, |simulation| {
        // Local snapshots can be fewer than five blocks apart.
        simulation.scenario.replica.min_local_snapshot_bytes = u64::MAX;
        simulation.activate_newest_rules();
        simulation.replace_validators();
        simulation.advance_time(2 * SECOND_US);
        simulation.wait_until(|it| {
            // An idle log may have fewer than five blocks between two checkpoints.
            let cancel = it.sign_request(AccountId(1), vec![Action::CancelAll { market: None }]);
            it.send_query(Query::SubmitRequest(cancel));
            let tip = it.checkers.chains.get_tip(Tier::OrderLog).height;
            let earlier_height = BlockHeight(tip.0 - 5);
            let has_synced = |node: &NodeId| {
                it.nodes[*node]
                    .disk
                    .lock_contents()
                    .has_durable_state(Tier::OrderLog, earlier_height)
            };
            !FIRST_SET.iter().chain([&ARCHIVE]).any(has_synced)
        });
        let (nodes, matchers) =
            (simulation.list_nodes(|_| true), [&FIRST_SET[..], &[ARCHIVE]].concat());
        nodes.iter().for_each(|node| simulation.cut_power(*node));
        for node in &matchers {
            let (disk, tier) = (simulation.nodes[*node].disk.clone(), Tier::Settlement);
            disk.lock_contents().prune_blocks(tier, BlockHeight(0)..BlockHeight(u64::MAX));
            for height in disk.list_snapshots(tier) {
                disk.delete_snapshot(SnapshotId { tier, height });
            }
            simulation.deploy_node(*node);
        }
        simulation.advance_time(15 * SECOND_US);
        simulation.restart_nodes(&matchers);
        nodes.into_iter().for_each(|node| simulation.deploy_node(node));
    });
}

/// The last blocks of both epochs fit in the replay's queue.
#[test]
fn a_matcher_that_replays_two_handovers_accepts_the_blocks_between_them() {
    run_script(false, |simulation| {
        let (second_archive, tier) = (simulation.add_matchers()[0], Tier::OrderLog);
        simulation.deploy_node(second_archive);
        simulation.archives.insert(tier, vec![second_archive, ARCHIVE]);
        simulation.scenario.replica.settlement.snapshot_stride = u64::MAX;
        simulation.activate_newest_rules();
        simulation.replace_validators();
        simulation.replace_validators();
        simulation.advance_time(15 * SECOND_US);
        simulation.restart_nodes(&[ARCHIVE]);
        simulation.advance_time(SECOND_US);
        let heights = simulation.nodes[ARCHIVE].disk.list_block_ranges(tier).remove(0);
        for height in (heights.start.0..heights.end.0 / 2).map(BlockHeight) {
            simulation.nodes[ARCHIVE].disk.lock_contents().damage_block(tier, height);
        }
    });
}

#[test]
fn a_member_that_knows_only_stopped_validators_catches_up() {
    run_script(false, |simulation| {
        simulation.archives.insert(Tier::Settlement, vec![0]);
        simulation.activate_newest_rules();
        simulation.retire_node(3);
        simulation.replace_members(&[0, 1, 2]);
        (0..3).for_each(|node| simulation.retire_node(node));
        let height = simulation.checkers.chains.get_tip(Tier::Settlement).height;
        simulation.deploy_node(3);
        simulation.advance_time(2 * SECOND_US);
        simulation
            .wait_until(|it| it.get_process(3).replica.get_status().settlement.height >= height);
        simulation.deploy_node(0);
    });
}

/// The recovered member sends no readiness report, and the new epoch then needs its votes.
#[test]
fn a_validator_that_once_lost_its_disk_votes_in_a_later_epoch() {
    for change_count in [1, 2] {
        run_script(false, |simulation| {
            simulation.archives.insert(Tier::Settlement, vec![2]);
            simulation.activate_newest_rules();
            simulation.wipe_member(3);
            simulation.retire_node(3);
            let mut replaced = 0;
            for _ in 0..change_count {
                simulation.replace_members(&[replaced]);
                simulation.destroy_nodes(&[replaced]);
                replaced = simulation.nodes.len() - 1;
            }
            simulation.retire_node(1);
            simulation.advance_time(2 * SECOND_US);
            let height = simulation.checkers.chains.get_tip(Tier::Settlement).height;
            simulation.deploy_node(3);
            simulation.wait_until(|it| {
                it.checkers.chains.get_tip(Tier::Settlement).height.0 > height.0 + 5
            });
            simulation.deploy_node(1);
        });
    }
}

/// Two outages raise the ledger's own limit to 40 s. Nodes 2 and 3 then report, and lose their disks.
#[test]
fn reports_from_before_a_third_outage_do_not_end_the_epoch() {
    run_script(false, |simulation| {
        let get_height = |it: &Simulation| it.checkers.chains.get_tip(Tier::Settlement).height.0;
        simulation.archives.insert(Tier::Settlement, vec![0]);
        simulation.activate_newest_rules();
        let removed = simulation.nodes[..2].iter().map(|node| node.key).collect::<BTreeSet<_>>();
        let joining = simulation.schedule_replacements(removed.into_iter().collect());
        simulation.advance_time(3 * SECOND_US);
        for _ in 0..2 {
            simulation.pause_nodes(&[0, 1], simulation.get_now_us() + 23 * SECOND_US);
            simulation.advance_time(26 * SECOND_US);
        }
        for node in [2, 3] {
            simulation.retire_node(node);
            simulation.nodes[node].disk.lock_contents().erase_all();
            simulation.checkers.votes.record_disk_loss(node, false);
        }
        simulation.deploy_node(joining[0]);
        simulation.advance_time(30 * SECOND_US);
        simulation.scenario.replica.settlement.restart_survivor_count = Some(2);
        simulation.deploy_node(2);
        let halted_height = get_height(simulation);
        simulation.wait_until(|it| get_height(it) > halted_height);
        simulation.scenario.replica.settlement.restart_survivor_count = None;
        for _ in 0..8 {
            let height = get_height(simulation);
            simulation.advance_time(5 * SECOND_US);
            let tip = simulation.checkers.chains.get_tip(Tier::Settlement);
            assert!(!tip.ends_epoch(), "the epoch ends while 2 of the 4 next validators run");
            assert!(tip.height.0 > height + 5, "{} blocks in 5 s", tip.height.0 - height);
        }
        simulation.activate_validators(&joining[1..]);
        let height = get_height(simulation);
        simulation.wait_until(|it| get_height(it) > height + 5);
        simulation.deploy_node(3);
    });
}

/// Two of four validators lose their disks after the epoch's last block is notarized, and restart
/// with survivors. Returns them 30 s after the epoch has ended.
fn restart_after_notarized_last_block(simulation: &mut Simulation) -> [usize; 2] {
    simulation.archives.insert(Tier::Settlement, vec![0]);
    simulation.activate_newest_rules();
    let joining = simulation.schedule_replacements(vec![simulation.nodes[0].key]);
    let (survivor, lost) = (1, [2, 3]);
    while !simulation.has_finalize_vote_for_end(survivor) {
        simulation.advance_time(1);
        assert_eq!(simulation.checkers.get_validators().get_epoch(), Epoch(0));
    }
    for node in lost {
        simulation.retire_node(node);
        simulation.nodes[node].disk.lock_contents().erase_all();
        simulation.checkers.votes.record_disk_loss(node, false);
    }
    simulation.deploy_node(joining[0]);
    simulation.advance_time(30 * SECOND_US);
    assert_eq!(simulation.checkers.get_validators().get_epoch(), Epoch(0));
    simulation.scenario.replica.settlement.restart_survivor_count = Some(2);
    simulation.restart_nodes(&lost);
    simulation.wait_until(|it| it.checkers.get_validators().get_epoch() == Epoch(1));
    simulation.advance_time(30 * SECOND_US);
    lost
}

fn get_tip_epoch(simulation: &Simulation) -> Epoch {
    simulation.checkers.chains.get_tip(Tier::Settlement).epoch
}

/// Only the operators know the next set's survivors: see `journal/bugs/restart-with-pending-change-halts-again.md`.
#[test]
fn a_restart_does_not_extend_to_the_epoch_after_its_notarized_last_block() {
    run_script(false, |simulation| {
        let lost = restart_after_notarized_last_block(simulation);
        assert_eq!(
            get_tip_epoch(simulation),
            Epoch(0),
            "epoch 1 used the survivor count of epoch 0"
        );
        simulation.scenario.replica.settlement.restart_epoch = Epoch(1);
        simulation.restart_nodes(&lost);
        simulation.wait_until(|it| get_tip_epoch(it) == Epoch(1));
    });
}

/// An expected failure: see `docs/known-issues.md`.
#[test]
#[should_panic(expected = "one restart did not resume the chain")]
fn one_restart_resumes_the_chain_after_a_notarized_last_block() {
    run_script(false, |simulation| {
        restart_after_notarized_last_block(simulation);
        assert_eq!(get_tip_epoch(simulation), Epoch(1), "one restart did not resume the chain");
    });
}

#[test]
fn a_retired_archive_starts_without_its_key() {
    run_script(false, |simulation| {
        simulation.activate_newest_rules();
        simulation.retire_node(0);
        simulation.replace_members(&[0]);
        simulation.nodes[0].keys.lock_signers().clear();
        simulation.deploy_node(0);
    });
}

#[test]
fn a_restart_applies_only_to_the_epoch_that_it_names() {
    run_script(false, |simulation| {
        simulation.activate_newest_rules();
        let members = simulation.replace_validators();
        simulation.advance_time(2 * SECOND_US);
        let lost = &members[..2];
        lost.iter().for_each(|node| simulation.retire_node(*node));
        simulation.advance_time(2 * SECOND_US);
        for node in lost {
            simulation.nodes[*node].disk.lock_contents().erase_all();
            simulation.checkers.votes.record_disk_loss(*node, false);
        }
        let height = simulation.checkers.chains.get_tip(Tier::Settlement).height;
        simulation.scenario.replica.settlement.restart_survivor_count = Some(2);
        for (epoch, should_resume) in [(0, false), (1, true)] {
            simulation.scenario.replica.settlement.restart_epoch = Epoch(epoch);
            simulation.restart_nodes(lost);
            simulation.advance_time(15 * SECOND_US);
            let has_resumed = simulation.checkers.chains.get_tip(Tier::Settlement).height > height;
            assert_eq!(has_resumed, should_resume, "restart_epoch {epoch}");
        }
    });
}

#[test]
fn an_order_log_archive_that_knows_only_stopped_nodes_catches_up() {
    run_script(false, |simulation| {
        simulation.archives.insert(Tier::Settlement, vec![0]);
        simulation.activate_newest_rules();
        simulation.retire_node(ARCHIVE);
        simulation.replace_members(&[0, 1, 2, 3]);
        (0..4).for_each(|node| simulation.retire_node(node));
        // The operator would deploy a retired member of the active set again at once.
        let until_us = simulation.get_now_us() + 2 * SECOND_US + WAIT_TIMEOUT_US;
        FIRST_SET.into_iter().for_each(|node| simulation.crash_node(node, false, until_us));
        let height = simulation.checkers.chains.get_tip(Tier::Settlement).height;
        simulation.deploy_node(ARCHIVE);
        simulation.advance_time(2 * SECOND_US);
        simulation.wait_until(|it| {
            it.get_process(ARCHIVE).replica.get_status().settlement.height >= height
        });
        simulation.deploy_node(0);
    });
}

#[test]
fn joining_validators_that_know_only_stopped_nodes_take_over() {
    run_script(false, |simulation| {
        simulation.archives.insert(Tier::Settlement, vec![0]);
        simulation.activate_newest_rules();
        simulation.replace_members(&[0, 1, 2, 3]);
        (0..4).for_each(|node| simulation.retire_node(node));
        simulation.replace_validators();
        simulation.deploy_node(0);
    });
}

#[test]
fn many_joining_validators_that_know_only_stopped_nodes_take_over_within_20_s() {
    run_script(false, |simulation| {
        simulation.archives.insert(Tier::Settlement, vec![0]);
        simulation.activate_newest_rules();
        simulation.replace_members(&[0, 1, 2, 3]);
        (0..4).for_each(|node| simulation.retire_node(node));
        let removed = simulation.checkers.get_validators().iter_node_keys().collect();
        let (members, start_us) =
            (simulation.schedule_change(32, removed), simulation.get_now_us());
        simulation.activate_validators(&members);
        let duration_us = simulation.get_now_us() - start_us;
        assert!(duration_us < 20 * SECOND_US, "duration_us={duration_us}");
        simulation.deploy_node(0);
    });
}

/// The vote checker's exception for an epoch's first views. The copy of the disk equals that of a first start.
#[test]
fn a_rolled_back_leader_signs_a_conflict_in_the_first_view_and_forks_nothing() {
    run_script(false, |simulation| {
        let find_first_vote = |it: &Simulation, node: NodeId| {
            let contents = it.nodes[node].disk.lock_contents();
            contents.iter_durable_records().find_map(|record| match *record {
                RecordSummary::Vote(_, Vote::Notarize(block)) if block.view == View(1) => {
                    Some(block)
                }
                _ => None,
            })
        };
        for node in &mut simulation.nodes {
            // A clock that is behind would give both blocks the timestamp of genesis.
            node.clock_skew_us = 0;
            node.backup = Some(node.disk.lock_contents().clone());
        }
        // The others would skip the view of a leader that starts later.
        let start_validators = |it: &mut Simulation| {
            for node in 0..4 {
                it.deploy_node(node);
                it.start_node(node).unwrap();
            }
        };
        start_validators(simulation);
        let (leader, lost_vote) = loop {
            assert!(simulation.get_now_us() < WAIT_TIMEOUT_US, "view 1 has no proposal");
            simulation.advance_time(1);
            if let Some(first) = (0..4).find_map(|it| Some((it, find_first_vote(simulation, it)?)))
            {
                break first;
            }
        };
        let now_us = simulation.get_now_us();
        for node in 0..4 {
            simulation.cut_power(node);
        }
        simulation.archives.insert(Tier::Settlement, vec![(leader + 1) % 4]);
        simulation.fail_disk(leader, Fault::RolledBackDisk, now_us).unwrap();
        start_validators(simulation);
        simulation.wait_until(|it| find_first_vote(it, leader).is_some());
        assert_ne!(find_first_vote(simulation, leader), Some(lost_vote));
    });
}
