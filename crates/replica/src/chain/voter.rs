//! Connects the consensus core of the current epoch to the vote log and the peers.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bexley_consensus::{self as consensus, Consensus, ConsensusConfig, Grid, VoteRecord};
use bexley_crypto::Committee;
use bexley_types::{Epoch, FinalizedBlock, MemberIndex, MonotonicTime, NodeKey, View};
use rand::Rng;

use super::{
    Application, Chain, ChainCompletion,
    proposal::{BuildRequest, VerificationRequest},
    trace::{describe_input, describe_output},
};
use crate::{ChainMessage, ChainRecord, EpochKey, JobPriority, Output, context::Context};

/// Messages of an epoch that this node is about to enter are kept up to these limits.
const MAX_EARLY_MESSAGE_COUNT: usize = 128;
const MAX_EARLY_MESSAGE_BYTES: usize = 64 << 10;

pub(super) struct Voter {
    consensus: Consensus,
    pub committee: Arc<Committee>,
    pub member_index: MemberIndex,
    pub grid: Grid,
    pub neighbors: Vec<NodeKey>,
    /// The vote log's length after each record of `consensus` that is not yet durable.
    unsynced_record_ends: VecDeque<u64>,
    synced_record_count: u64,
    pub build_request: Option<BuildRequest>,
    pub verification_request: Option<VerificationRequest>,
}

impl Voter {
    pub fn get_node_key(&self, member: MemberIndex) -> Option<NodeKey> {
        self.committee.find_node_key(member)
    }
}

#[derive(Default)]
pub(super) struct Voting {
    pub voter: Option<Voter>,
    /// The records of epochs without a running voter. Compaction must preserve them.
    inactive_records: BTreeMap<Epoch, Vec<VoteRecord>>,
    /// A node whose blocks are damaged can fall back to an epoch whose records it has deleted.
    first_epoch: Epoch,
    early_messages: VecDeque<(NodeKey, Epoch, consensus::Message)>,
    has_yielded: bool,
    pub proposed_at: MonotonicTime,
}

impl Voting {
    pub fn get_view(&self) -> Option<View> {
        self.voter.as_ref().map(|voter| voter.consensus.get_view())
    }

    pub fn is_voting(&self) -> bool {
        self.voter.as_ref().is_some_and(|voter| voter.consensus.is_voting())
    }
}

impl<A: Application> Chain<A> {
    pub fn get_voting_committee(&self) -> Option<&Arc<Committee>> {
        self.voting.voter.as_ref().map(|voter| &voter.committee)
    }

    /// Returns `false` for an epoch that this node has seen end.
    pub fn can_vote_in(&self, epoch: Epoch) -> bool {
        epoch >= self.voting.first_epoch
    }

    pub fn get_leader(&self) -> Option<NodeKey> {
        let voter = self.voting.voter.as_ref()?;
        voter.get_node_key(voter.consensus.get_leader())
    }

    pub fn has_unsynced_vote(&self) -> bool {
        self.voting.voter.as_ref().is_some_and(|voter| !voter.unsynced_record_ends.is_empty())
    }

    pub fn is_leader(&self) -> bool {
        let voter = self.voting.voter.as_ref();
        voter.is_some_and(|voter| voter.consensus.get_leader() == voter.member_index)
    }

    /// Joins `committee`'s consensus, if this node is a member. The committed block is in the
    /// committee's epoch, or is the one from which the epoch starts.
    pub fn start_voting(
        &mut self,
        context: &mut Context<'_>,
        committee: Arc<Committee>,
        key: EpochKey,
    ) {
        self.stop_voting();
        let Some(member_index) = committee.find_member(&context.environment.node_key) else {
            return;
        };
        let epoch = committee.get_epoch();
        tracing::info!(tier = ?A::TIER, %epoch, key.has_complete_vote_log, "joining consensus");
        let config = self.create_consensus_config(context, &committee, member_index, key);
        let records = self.voting.inactive_records.remove(&epoch).unwrap_or_default();
        let consensus = Consensus::new(config, records, context.now);
        let members = committee.get_members();
        let neighbors = (consensus.list_neighbors().into_iter())
            .map(|neighbor| &members[usize::from(neighbor.0)])
            .inspect(|member| context.register_peer(member.node_key, &member.peer_address, true))
            .map(|member| member.node_key)
            .collect::<Vec<_>>();
        self.sync_peers.clone_from(&neighbors);
        self.checkpoints.stride =
            super::checkpoint::compute_snapshot_stride(members.len(), self.config.is_archive);
        self.voting.voter = Some(Voter {
            consensus,
            grid: Grid::new(&committee),
            committee: committee.clone(),
            member_index,
            neighbors,
            unsynced_record_ends: VecDeque::new(),
            synced_record_count: 0,
            build_request: None,
            verification_request: None,
        });
        for member in members {
            if context.environment.is_link_down(&member.node_key) {
                self.handle_link_change(context, &member.node_key, false);
            }
        }
        for (sender, epoch, message) in std::mem::take(&mut self.voting.early_messages) {
            self.handle_consensus_message(context, sender, epoch, message);
        }
        context.schedule_poll(context.now);
    }

    fn create_consensus_config(
        &self,
        context: &mut Context<'_>,
        committee: &Arc<Committee>,
        member_index: MemberIndex,
        key: EpochKey,
    ) -> ConsensusConfig {
        ConsensusConfig {
            committee: committee.clone(),
            member_index,
            node_signer: context.environment.node_signer.clone(),
            bls_signer: key.signer,
            committed: self.committed.get_header().clone(),
            has_complete_vote_log: key.has_complete_vote_log,
            idle_block_interval_us: self.config.idle_block_interval_us,
            min_block_interval_us: self.config.min_block_interval_us,
            min_view_timeout_us: self.config.min_view_timeout_us,
            random_seed: context.environment.rng.random(),
        }
    }

    pub fn stop_voting(&mut self) {
        if let Some(voter) = self.voting.voter.take() {
            let records = voter.consensus.export_records();
            self.voting.inactive_records.insert(voter.committee.get_epoch(), records);
        }
    }

    pub(super) fn restore_records(&mut self, records: Vec<ChainRecord<A::Payload>>) {
        for record in records {
            match record {
                ChainRecord::Consensus { epoch, record } => {
                    self.voting.inactive_records.entry(epoch).or_default().push(record);
                }
                ChainRecord::FirstEpoch(epoch) => {
                    self.voting.first_epoch = self.voting.first_epoch.max(epoch);
                }
                ChainRecord::Block { block, payloads } => {
                    if block.get_header().height > self.get_height() {
                        self.pool.insert_block(block, &payloads).is_in_vote_log = true;
                    }
                }
            }
        }
    }

    /// Appends every record that must survive the deletion of the older ones.
    pub fn reappend_records(&mut self, context: &mut Context<'_>) {
        let first_epoch = self.voting.first_epoch.max(self.committed.get_header().epoch);
        self.voting.first_epoch = first_epoch;
        self.voting.inactive_records.retain(|epoch, _| *epoch >= first_epoch);
        if first_epoch > Epoch(0) {
            context.append_record(&A::wrap_record(ChainRecord::FirstEpoch(first_epoch)));
        }
        let active = (self.voting.voter.as_ref())
            .map(|voter| (voter.committee.get_epoch(), voter.consensus.export_records()));
        for (epoch, records) in self.voting.inactive_records.clone().into_iter().chain(active) {
            for record in records {
                context.append_record(&A::wrap_record(ChainRecord::Consensus { epoch, record }));
            }
        }
        let logged_blocks = self.pool.iter_blocks().filter(|pooled| pooled.is_in_vote_log);
        for complete in logged_blocks.filter_map(|pooled| pooled.get_complete_block()) {
            let record = ChainRecord::Block { block: complete.block, payloads: complete.payloads };
            context.append_record(&A::wrap_record(record));
        }
    }

    pub(super) fn handle_consensus_message(
        &mut self,
        context: &mut Context<'_>,
        sender: NodeKey,
        epoch: Epoch,
        message: consensus::Message,
    ) {
        let committee = self.get_voting_committee();
        if let Some(committee) = committee.filter(|committee| committee.get_epoch() == epoch) {
            if let Some(sender) = committee.find_member(&sender) {
                self.drive_consensus(
                    context,
                    consensus::Input::MessageReceived { sender, message },
                );
            }
        } else if epoch >= self.committed.get_header().epoch
            && context.environment.is_registered(&sender)
            && borsh::object_length(&message).is_ok_and(|bytes| bytes <= MAX_EARLY_MESSAGE_BYTES)
        {
            if self.voting.early_messages.len() == MAX_EARLY_MESSAGE_COUNT {
                self.voting.early_messages.pop_front();
            }
            self.voting.early_messages.push_back((sender, epoch, message));
        }
    }

    pub fn handle_link_change(
        &mut self,
        context: &mut Context<'_>,
        peer: &NodeKey,
        is_connected: bool,
    ) {
        if let Some(member) = self.get_voting_committee().and_then(|set| set.find_member(peer)) {
            self.drive_consensus(context, consensus::Input::LinkChanged { member, is_connected });
        }
        if !is_connected {
            self.catch_up.handle_link_loss(peer);
        }
    }

    pub fn handle_vote_log_sync(&mut self, context: &mut Context<'_>) {
        let Some(voter) = &mut self.voting.voter else { return };
        let synced_end = context.environment.synced_record_count;
        let newly_synced_count =
            voter.unsynced_record_ends.partition_point(|end| *end <= synced_end);
        if newly_synced_count > 0 {
            voter.unsynced_record_ends.drain(..newly_synced_count);
            voter.synced_record_count += newly_synced_count as u64;
            let record_count = voter.synced_record_count;
            self.drive_consensus(context, consensus::Input::RecordsSynced { record_count });
        }
    }

    pub(super) fn notify_commit(
        &mut self,
        context: &mut Context<'_>,
        finalized: &FinalizedBlock<A::Payload>,
    ) {
        let header = finalized.block.get_header();
        if self.get_voting_committee().is_some_and(|set| set.get_epoch() == header.epoch) {
            let (header, proof) = (header.clone(), finalized.proof.clone());
            self.drive_consensus(context, consensus::Input::BlockCommitted { header, proof });
        }
    }

    /// Returns whether the poll should end, so that the driver sends the new frames and starts
    /// the sync before any block executes. It never does so twice in a row.
    pub(super) fn poll_consensus(&mut self, context: &mut Context<'_>) -> bool {
        let Some(voter) = &mut self.voting.voter else { return false };
        let mut outputs = Vec::new();
        voter.consensus.poll(context.now, &mut outputs);
        let has_io = outputs.iter().any(|output| {
            matches!(output, consensus::Output::Send { .. } | consensus::Output::Persist(_))
        });
        self.apply_consensus_outputs(context, outputs);
        self.voting.has_yielded = has_io && !self.voting.has_yielded;
        if self.voting.has_yielded {
            context.schedule_poll(context.now);
        }
        self.voting.has_yielded
    }

    pub(super) fn drive_consensus(&mut self, context: &mut Context<'_>, input: consensus::Input) {
        let Some(voter) = &mut self.voting.voter else { return };
        tracing::trace!(tier = ?A::TIER, "{}", describe_input(&input));
        let mut outputs = Vec::new();
        voter.consensus.handle_input(context.now, input, &mut outputs);
        self.apply_consensus_outputs(context, outputs);
    }

    fn apply_consensus_outputs(
        &mut self,
        context: &mut Context<'_>,
        outputs: Vec<consensus::Output>,
    ) {
        for output in outputs {
            self.apply_consensus_output(context, output);
        }
        if let Some(voter) = &self.voting.voter {
            context.schedule_poll(voter.consensus.get_deadline());
        }
    }

    fn apply_consensus_output(&mut self, context: &mut Context<'_>, output: consensus::Output) {
        let Some(voter) = &mut self.voting.voter else { return };
        let epoch = voter.committee.get_epoch();
        tracing::trace!(tier = ?A::TIER, "{}", describe_output(&output));
        match output {
            consensus::Output::Send { recipients, message } => {
                let keys = recipients.into_iter().filter_map(|member| voter.get_node_key(member));
                Self::send_to(context, keys, ChainMessage::Consensus { epoch, message });
            }
            consensus::Output::Persist(record) => {
                context.append_record(&A::wrap_record(ChainRecord::Consensus { epoch, record }));
                voter.unsynced_record_ends.push_back(context.environment.appended_record_count);
                context.outputs.push(Output::SyncVoteLog);
            }
            consensus::Output::BuildBlock { view, parent, consensus_data } => {
                let requested_at = context.now;
                voter.build_request = Some(BuildRequest {
                    view,
                    parent,
                    consensus_data,
                    requested_at,
                    started_at: None,
                });
                context.schedule_poll(context.now);
            }
            consensus::Output::BlockReceived(block) => self.add_block(block),
            consensus::Output::VerifyBlock(block) => {
                let received_at = context.wall_time;
                voter.verification_request = Some(VerificationRequest { block, received_at });
                context.schedule_poll(context.now);
            }
            consensus::Output::VerifyCertificate { certificate, is_urgent } => {
                let committee = voter.committee.clone();
                let priority =
                    if is_urgent { JobPriority::Critical } else { JobPriority::Deferred };
                context.run_job(priority, move |_| {
                    let is_valid = committee.verify_vote_certificate(&certificate).is_ok();
                    ChainCompletion::<A>::CertificateVerified { certificate, is_valid }
                });
            }
            consensus::Output::Finalized(certificate) => {
                self.record_finalization(certificate);
                context.schedule_poll(context.now);
            }
        }
    }
}
