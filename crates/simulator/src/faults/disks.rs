//! Erases, damages and rolls back disks.
//!
//! A node with a lost or old disk counts against `f`, with the Byzantine members, until it votes
//! above everything that it signed before.

use bexley_types::{BlockHeight, Epoch, Store, Tier, compute_fault_limit};

use super::Fault;
use crate::{checkers::RecordSummary, cluster::NodeId, simulation::Simulation};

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

    /// Returns whether every current committee stays within `f` if `node` loses its disk.
    fn can_lose_disk(&self, node: NodeId) -> bool {
        let has_spare_fault = |epoch: Epoch, members: &[NodeId]| {
            let others = members.iter().filter(|member| **member != node);
            !members.contains(&node)
                || others.filter(|member| self.is_faulty(**member, epoch)).count()
                    < compute_fault_limit(members.len())
        };
        let tier = self.nodes[node].get_tier();
        let last_epoch = self.checkers.get_last_epoch().matcher_set.epoch;
        node != self.archives[&tier][0]
            && (self.operator.validator_sets.iter())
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
        if self.scenario.faults.contains(&Fault::RolledBackDisk) && !self.is_healed() {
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
