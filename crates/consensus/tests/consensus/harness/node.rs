//! One simulated process: a consensus instance, its disk, and a minimal replica.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use bexley_consensus::{
    Consensus, ConsensusConfig, Input, Message, Output, VoteRecord, find_retained_region,
};
use bexley_types::*;
use rand::Rng;

use super::{Cluster, Event};

const PAIRING_US: u64 = 1_600;
/// A node that polls this often in a row without an output has a wrong deadline.
const MAX_IDLE_POLL_COUNT: u32 = 5_000;

#[derive(Clone)]
pub struct Disk {
    /// The durable records.
    pub records: Vec<VoteRecord>,
    pub has_complete_vote_log: bool,
    pub committed_height: usize,
}

impl Disk {
    pub fn new(has_complete_vote_log: bool) -> Self {
        Self { records: Vec::new(), has_complete_vote_log, committed_height: 0 }
    }
}

pub struct Node {
    pub member: MemberIndex,
    pub consensus: Option<Consensus>,
    pub disk: Disk,
    /// Exempts the node from the checks on votes.
    pub is_byzantine: bool,
    /// A paused node keeps its links, and takes no step.
    pub is_paused: bool,
    /// Nodes reach each other only within one partition.
    pub partition: u8,
    /// By height: when this process committed the blocks up to it.
    pub commit_times_us: BTreeMap<usize, u64>,
    pub(super) start_count: u32,
    pub(super) inbox: VecDeque<Input>,
    pub(super) wake_at_us: u64,
    pub(super) busy_until_us: u64,
    unsynced_records: VecDeque<VoteRecord>,
    synced_count: u64,
    idle_poll_count: u32,
}

impl Node {
    pub(super) fn new(member: MemberIndex) -> Self {
        Self {
            member,
            consensus: None,
            disk: Disk::new(true),
            is_byzantine: false,
            is_paused: false,
            partition: 0,
            commit_times_us: BTreeMap::new(),
            start_count: 0,
            inbox: VecDeque::new(),
            wake_at_us: u64::MAX,
            busy_until_us: 0,
            unsynced_records: VecDeque::new(),
            synced_count: 0,
            idle_poll_count: 0,
        }
    }

    pub fn is_voting(&self) -> bool {
        self.consensus.as_ref().is_some_and(Consensus::is_voting)
    }

    /// Replaces the vote log with the exported records, as a replica does at a checkpoint.
    pub fn compact_log(&mut self) {
        if let Some(consensus) = &self.consensus {
            self.disk.records = consensus.export_records();
        }
    }

    fn assert_durable(&self, vote: Vote) {
        let is_durable =
            self.disk.records.iter().rev().any(|record| *record == VoteRecord::Vote(vote));
        let is_unsynced = self.unsynced_records.contains(&VoteRecord::Vote(vote));
        assert!(is_durable || !is_unsynced, "member {} sent {vote:?} before its sync", self.member);
    }
}

impl Cluster {
    pub(super) fn get_committed_header(&self, height: usize) -> &BlockHeader {
        height.checked_sub(1).map_or(&self.keys.anchor, |index| &self.checker.chain[index].0)
    }

    /// It is fixed for each member, as its machine is.
    pub fn get_verification_delay_us(&self, index: usize) -> u64 {
        let Range { start, end } = self.verification_delay_us;
        start + index as u64 * 7_919_993 % (end - start)
    }

    pub fn create_config(&mut self, index: usize) -> ConsensusConfig {
        let node = &self.nodes[index];
        let member = usize::from(node.member.0);
        let is_validator = self.keys.committee.get_tier() == Tier::Settlement;
        let [min_ms, idle_ms, timeout_ms] =
            if is_validator { [25, 200, 250] } else { [3, 100, 150] };
        ConsensusConfig {
            is_first_start: false,
            restart_survivor_count: self.restart_survivor_count,
            topology: self.topology.clone(),
            member_index: node.member,
            node_signer: self.keys.node_signers[member].clone(),
            bls_signer: self.keys.bls_signers[member].clone(),
            committed: self.get_committed_header(node.disk.committed_height).clone(),
            has_complete_vote_log: node.disk.has_complete_vote_log,
            idle_block_interval_us: idle_ms * MILLISECOND_US,
            min_block_interval_us: self.min_block_interval_us.unwrap_or(min_ms * MILLISECOND_US),
            min_view_timeout_us: timeout_ms * MILLISECOND_US,
            random_seed: self.random.random(),
        }
    }

    pub fn start_node(&mut self, index: usize) {
        self.cut_power(index);
        let config = self.create_config(index);
        let node = &mut self.nodes[index];
        node.consensus =
            Some(Consensus::new(config, node.disk.records.clone(), MonotonicTime(self.now_us)));
        self.report_link(index, true);
        self.wake_node(index, self.now_us);
    }

    /// Drops the node's unsynced records. Its peers see no link close.
    pub fn cut_power(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        *node = Node {
            disk: node.disk.clone(),
            is_byzantine: node.is_byzantine,
            partition: node.partition,
            start_count: node.start_count + 1,
            ..Node::new(node.member)
        };
    }

    pub fn kill_node(&mut self, index: usize) {
        self.cut_power(index);
        self.report_link(index, false);
    }

    pub(super) fn complete_sync(&mut self, index: usize, record_count: u64) {
        let node = &mut self.nodes[index];
        let new_count = record_count.saturating_sub(node.synced_count);
        node.synced_count += new_count;
        for record in node.unsynced_records.drain(..new_count as usize) {
            if let (VoteRecord::Vote(vote), false) = (&record, node.is_byzantine) {
                self.checker.check_vote(node.member, *vote);
            }
            node.disk.records.push(record);
        }
    }

    /// Handles the inbox and polls once. The outputs take effect after the pairings' CPU time.
    pub(super) fn step_node(&mut self, index: usize) {
        let (node, now) = (&mut self.nodes[index], MonotonicTime(self.now_us));
        node.wake_at_us = u64::MAX;
        let Some(consensus) = node.consensus.as_mut().filter(|_| !node.is_paused) else { return };
        let (mut outputs, pairing_count) = (Vec::new(), self.keys.get_pairing_count());
        let has_input = !node.inbox.is_empty();
        node.inbox.drain(..).for_each(|input| consensus.handle_input(now, input, &mut outputs));
        if outputs.is_empty() && consensus.get_deadline() <= now {
            consensus.poll(now, &mut outputs);
        }
        let is_idle = !has_input && outputs.is_empty();
        node.idle_poll_count = if is_idle { node.idle_poll_count + 1 } else { 0 };
        assert!(node.idle_poll_count < MAX_IDLE_POLL_COUNT, "member {} spins", node.member);
        node.busy_until_us =
            now.0 + 1 + PAIRING_US * (self.keys.get_pairing_count() - pairing_count);
        let deadline = consensus.get_deadline();
        outputs.into_iter().for_each(|output| self.apply_output(index, output));
        self.wake_node(index, deadline.0);
    }

    fn apply_output(&mut self, index: usize, output: Output) {
        match output {
            Output::Send { recipients, message } => {
                self.check_message(index, &message);
                recipients
                    .into_iter()
                    .for_each(|member| self.send_message(index, member, message.clone()));
            }
            Output::Persist(record) => {
                let node = &mut self.nodes[index];
                node.unsynced_records.push_back(record);
                let record_count = node.synced_count + node.unsynced_records.len() as u64;
                if self.reports_sync_early {
                    self.deliver_input(index, Input::RecordsSynced { record_count });
                }
                self.schedule_input(
                    index,
                    self.sync_delay_us,
                    Input::RecordsSynced { record_count },
                );
            }
            Output::BuildBlock { view, .. } if view > self.last_proposal_view => {}
            Output::BuildBlock { view, parent, mut consensus_data, max_wait_us } => {
                if let Some(mask) = self.forced_absent_mask {
                    *consensus_data.last_chunk_mut().unwrap() = mask.to_le_bytes();
                }
                let block = self.build_block(index, view, parent, consensus_data);
                let wait_us = if self.is_idle { max_wait_us } else { 0 };
                self.schedule_input(index, wait_us + self.build_delay_us, Input::BlockBuilt(block));
            }
            Output::BlockReceived(_) => {}
            Output::VerifyBlock(_) if self.stalled_verifiers.contains(&index) => {}
            Output::VerifyBlock(block) => {
                let delay_us = self.get_verification_delay_us(index);
                if self.keys.committee.get_tier() == Tier::Settlement {
                    self.schedule_input(index, 0, Input::BlockLogged(block.get_reference()));
                }
                let is_refuser =
                    self.refusing_nodes.is_empty() || self.refusing_nodes.contains(&index);
                let is_valid = (!is_refuser
                    || Some(block.get_header().proposer) != self.invalid_proposer)
                    && !(self.refuses_near_blocks
                        && find_retained_region(block.get_header()).is_some());
                self.schedule_input(
                    index,
                    delay_us,
                    Input::BlockVerified { block: block.get_reference(), is_valid },
                );
            }
            Output::VerifyCertificate { certificate, is_urgent } => {
                let is_valid = self.keys.committee.verify_vote_certificate(&certificate).is_ok();
                self.schedule_input(
                    index,
                    if is_urgent { self.urgent_check_us } else { self.deferred_check_us },
                    Input::CertificateVerified { certificate, is_valid },
                );
            }
            Output::Finalized(certificate) => self.commit_blocks(index, certificate),
        }
    }

    fn check_message(&self, index: usize, message: &Message) {
        let node = &self.nodes[index];
        match message {
            Message::Vote(signed) => node.assert_durable(signed.vote),
            Message::VoteSum { vote, signers, .. } if signers.contains(node.member) => {
                node.assert_durable(*vote)
            }
            _ => {}
        }
    }

    pub fn build_block(
        &mut self,
        index: usize,
        view: View,
        parent: Option<BlockReference>,
        consensus_data: Vec<u8>,
    ) -> Block {
        let parent = parent
            .map_or(&self.keys.anchor, |parent| self.checker.blocks[&parent.digest].get_header());
        let header = BlockHeader {
            view,
            height: parent.height.next(),
            parent_view: parent.view,
            parent_digest: parent.compute_digest(),
            proposer: self.nodes[index].member,
            timestamp: Timestamp(self.now_us),
            consensus_data,
            payload_digests: Vec::from_iter((!self.is_idle).then(|| Digest(self.random.random()))),
            ..parent.clone()
        };
        let block = Block::new(header, Vec::new());
        self.checker.blocks.insert(block.get_digest(), block.clone());
        block
    }

    fn commit_blocks(&mut self, index: usize, certificate: VoteCertificate) {
        let Vote::Finalize(block) = certificate.vote else {
            panic!("{certificate:?} is not a finalization")
        };
        self.checker.check_finalization(block, self.now_us);
        let height = block.height.0 as usize;
        if height > self.nodes[index].disk.committed_height {
            self.nodes[index].disk.committed_height = height;
            self.nodes[index].commit_times_us.insert(height, self.now_us);
            let header = self.get_committed_header(height).clone();
            let proof = FinalityProof { descendants: Vec::new(), certificate };
            self.schedule_input(index, 100, Input::BlockCommitted { header, proof });
        }
    }

    fn schedule_input(&mut self, index: usize, delay_us: u64, input: Input) {
        let time_us = self.nodes[index].busy_until_us + delay_us;
        self.schedule_event(time_us, index, Event::Input(Box::new(input)));
    }
}
