//! Erases, damages and rolls back disks.
//!
//! A node with a lost or old disk counts against `f`, with the Byzantine members, until it votes
//! above everything that it signed before.

use bexley_types::{BlockHeight, Epoch, Store, Tier, compute_fault_limit};

use super::Fault;
use crate::{
    checkers::RecordSummary,
    cluster::{NodeId, ReadErrors},
    random::Random,
    simulation::Simulation,
};

impl Simulation {
    /// Damages a block of the second archive without stopping it, if the first one holds the block.
    pub(super) fn damage_archived_block(&mut self) {
        let tier = self.random.choose_item(&[Tier::Settlement, Tier::OrderLog]);
        let [first, second, ..] = self.archives[&tier][..] else { return };
        let runs = self.nodes[first].disk.list_block_ranges(tier);
        let Some(run) = runs.get(self.random.draw_index(runs.len().max(1))) else { return };
        let height = BlockHeight(self.random.draw_integer(run.start.0..run.end.0));
        if self.nodes[first].disk.lock_contents().has_durable_block(tier, height) {
            self.print_trace(format_args!("node {second} gets damage in {tier:?} {height}"));
            self.nodes[second].disk.lock_contents().damage_block(tier, height);
        }
    }

    /// Half of the time, the nodes also start during the errors.
    pub(super) fn inject_read_errors(&mut self, until_us: u64) -> &'static str {
        let percent = self.random.choose_item(&[2, 20, 100]);
        let (unlists_blocks, restarts) = (self.random.draw_bool(50), self.random.draw_bool(50));
        self.print_trace(format_args!("percent={percent} unlists_blocks={unlists_blocks}"));
        for node in self.choose_target_nodes() {
            let seed = self.random.draw_integer(0..u64::MAX);
            let generators = [seed, !seed].map(Random::new);
            self.nodes[node].disk.lock_contents().read_errors =
                Some(ReadErrors { percent, unlists_blocks, until_us, generators });
            if restarts {
                self.crash_node(node, false, self.get_now_us());
            }
        }
        "fault.read_errors"
    }

    /// The blocks below an archive's oldest snapshot count as moved.
    pub(super) fn stop_history_stores(&mut self, until_us: u64) -> &'static str {
        let tier = self.random.choose_item(&[Tier::Settlement, Tier::OrderLog]);
        for node in self.random.choose_subset(&self.archives[&tier]) {
            let disk = &self.nodes[node].disk;
            let moved_end = disk.list_snapshots(tier).first().copied().unwrap_or_default();
            disk.lock_contents().history_outage = Some((tier, moved_end, until_us));
        }
        "fault.history_store_outage"
    }

    /// Returns whether `holder` has an intact, durable copy of each durable block of `node`.
    pub fn holds_blocks_of(&self, holder: NodeId, node: NodeId, tier: Tier) -> bool {
        let heights = self.nodes[node].disk.lock_contents().list_durable_heights(tier);
        let contents = self.nodes[holder].disk.lock_contents();
        (heights.into_iter())
            .all(|it| contents.has_durable_block(tier, it) && contents.has_intact_block(tier, it))
    }

    /// Returns whether the first archive holds the blocks that `node` has confirmed, and is not
    /// `node`. For that, it may make another honest archive the first.
    fn preserve_archived_blocks(&mut self, node: NodeId) -> bool {
        let tier = self.nodes[node].get_tier();
        let archives = &self.archives[&tier];
        if node != archives[0] {
            // Until archives are replaced, the first one confirms each pruned block.
            return !archives.contains(&node)
                || !self.operator.replaced_archives.contains_key(&tier)
                || self.holds_blocks_of(archives[0], node, tier);
        }
        let index = archives.iter().position(|other| {
            *other != node
                && !self.nodes[*other].is_byzantine
                && self.holds_blocks_of(*other, node, tier)
        });
        let Some(index) = index else { return false };
        self.coverage.record_path("fault.first_archive_disk");
        self.archives.entry(tier).or_default().swap(0, index);
        true
    }

    /// Returns whether every current committee stays within `f` if `node` loses its disk.
    fn can_lose_disk(&self, node: NodeId) -> bool {
        let has_spare_fault = |epoch: Epoch, members: &[NodeId]| {
            let others = members.iter().filter(|member| **member != node);
            !members.contains(&node)
                || others.filter(|member| self.is_faulty(**member, epoch)).count()
                    < compute_fault_limit(members.len())
        };
        let last_epoch = self.checkers.get_last_epoch().matcher_set.epoch;
        (self.operator.validator_sets.iter())
            .all(|(epoch, members)| has_spare_fault(*epoch, members))
            && (self.operator.iter_proposed_sets())
                .all(|(epoch, members)| epoch < last_epoch || has_spare_fault(epoch, members))
    }

    /// `node` has voted above its lost votes in `epoch`. Once it has proven its new log, it stops
    /// counting against `f` in later validator epochs, so that another member can fail in them.
    pub fn recover_later_epochs(&mut self, node: NodeId, epoch: Epoch) {
        let machine = &mut self.nodes[node];
        let is_proof = |record: &RecordSummary| matches!(record, RecordSummary::LogPrecedesEnd(proven) if *proven <= epoch);
        if machine.get_tier() == Tier::Settlement
            && machine.unrecovered_epochs.last().is_some_and(|last| *last > epoch)
            && machine.disk.lock_contents().iter_durable_records().any(is_proof)
        {
            machine.unrecovered_epochs.retain(|it| *it < epoch);
            self.coverage.record_path("validators.later_epochs_recovered");
        }
    }

    pub fn is_faulty(&self, node: NodeId, epoch: Epoch) -> bool {
        self.nodes[node].is_byzantine || self.nodes[node].unrecovered_epochs.contains(&epoch)
    }

    /// Copies the disks of random nodes, for later rollbacks.
    pub fn take_backups(&mut self) {
        if self.scenario.faults.contains(&Fault::RolledBackDisk) && self.is_in_fault_round() {
            for node in &mut self.nodes {
                if self.random.draw_bool(if node.backup.is_none() { 50 } else { 10 }) {
                    node.backup = Some(node.disk.lock_contents().clone());
                }
            }
        }
    }

    /// Returns `None` if the fault would exceed `f`.
    pub fn fail_disk(&mut self, node: NodeId, fault: Fault, until_us: u64) -> Option<&'static str> {
        let disk = self.nodes[node].disk.clone();
        if !self.can_lose_disk(node)
            || (fault == Fault::RolledBackDisk && self.nodes[node].backup.is_none())
            || !self.preserve_archived_blocks(node)
        {
            return None;
        }
        self.print_trace(format_args!("node {node} gets {fault:?}"));
        self.crash_node(node, true, until_us);
        let (machine, mut contents) = (&mut self.nodes[node], disk.lock_contents());
        machine.unrecovered_epochs.extend(machine.keys.list_epochs());
        if machine.get_tier() == Tier::Settlement {
            // A validator's key also serves later epochs.
            machine
                .unrecovered_epochs
                .extend((0..=self.scenario.validator_rotation_count).map(Epoch));
        }
        self.checkers.remove_certificate_holder(node);
        self.checkers.votes.record_disk_loss(node, fault == Fault::RolledBackDisk);
        Some(match (fault, &machine.backup) {
            (Fault::RolledBackDisk, Some(backup)) => {
                contents.restore_backup(backup);
                self.checkers.votes.lost_logs.record_rollback(node);
                "fault.rolled_back_disk"
            }
            (Fault::DamagedDisk, _) => {
                contents.damage_stored_data(&mut self.random);
                if self.random.draw_bool(50) {
                    contents.discard_vote_log();
                    self.checkers.votes.lost_logs.record_erasure(node);
                }
                "fault.damaged_disk"
            }
            _ => {
                contents.erase_all();
                self.checkers.votes.lost_logs.record_erasure(node);
                "fault.empty_disk"
            }
        })
    }
}
