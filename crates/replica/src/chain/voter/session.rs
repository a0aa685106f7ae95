//! This node's consensus instance for one committee, connected to the vote log and the peers.

use std::{collections::VecDeque, sync::Arc};

use bexley_consensus::{Consensus, ConsensusConfig, Input, Message, Output, Topology, VoteRecord};
use bexley_crypto::Committee;
use bexley_types::{MemberIndex, NodeKey, View, Vote};

use super::{
    VoterEvent,
    trace::{describe_input, describe_output},
};
use crate::{
    ChainMessage, ChainRecord, JobPriority, PeerMessage,
    chain::{Application, ChainCompletion},
    context::Context,
};

/// A record of the consensus instance that is not yet durable.
struct UnsyncedRecord {
    /// The vote log's length after it.
    end: u64,
    vote: Option<Vote>,
    is_first_vote_of_view: bool,
}

pub(super) struct Session {
    pub consensus: Consensus,
    pub committee: Arc<Committee>,
    pub member_index: MemberIndex,
    pub neighbors: Vec<NodeKey>,
    /// See `Topology::list_regional_batch_holders`.
    pub regional_holders: Vec<NodeKey>,
    /// The members of this node's region in its batch group, itself among them.
    pub regional_group: Vec<NodeKey>,
    pub topology: Arc<Topology>,
    unsynced_records: VecDeque<UnsyncedRecord>,
    synced_record_count: u64,
    last_voted_view: View,
    /// Whether the session began without a vote log, so that it expects peers to hold its old votes.
    has_lost_log: bool,
    /// The view of the session's first vote, until a block of at least that view is committed.
    first_voted_view: Option<View>,
}

impl Session {
    pub fn new(
        context: &mut Context<'_>,
        config: ConsensusConfig,
        records: Vec<VoteRecord>,
    ) -> Self {
        let (topology, member_index) = (config.topology.clone(), config.member_index);
        let committee = topology.committee.clone();
        let has_lost_log = records.is_empty() && !config.is_first_start;
        let consensus = Consensus::new(config, records, context.now);
        let neighbors = (consensus.list_neighbors().into_iter())
            .map(|neighbor| &committee.get_members()[usize::from(neighbor.0)])
            .inspect(|member| context.register_peer(member.node_key, &member.peer_address, true))
            .map(|member| member.node_key)
            .collect();
        let holders = topology.list_regional_batch_holders(member_index).into_iter();
        let region = topology.regions.get_region(member_index);
        let group = topology.list_batch_groups().into_iter().find(|it| it.contains(&member_index));
        let group =
            group.into_iter().flatten().filter(|it| topology.regions.get_region(*it) == region);
        Self {
            regional_group: group.map(|member| committee.get_node_key(member)).collect(),
            regional_holders: holders.map(|holder| committee.get_node_key(holder)).collect(),
            consensus,
            topology,
            committee,
            member_index,
            neighbors,
            unsynced_records: VecDeque::new(),
            synced_record_count: 0,
            last_voted_view: View(0),
            has_lost_log,
            first_voted_view: None,
        }
    }

    /// Syncs the blocks that were not final yet at the session's first vote, once they are.
    pub fn record_commit(&mut self, context: &mut Context<'_>, view: View) {
        if self.first_voted_view.take_if(|first_view| *first_view <= view).is_some() {
            context.outputs.push(crate::Output::SyncBlocks);
        }
    }

    pub fn is_first_vote_syncing(&self) -> bool {
        self.unsynced_records.iter().any(|record| record.is_first_vote_of_view)
    }

    /// Returns `proposer` if it is a neighbor, and otherwise the member of this node's column in
    /// its row. A batch that one row missed is thus pulled from another row.
    pub fn find_neighbor_toward(&self, proposer: MemberIndex) -> Option<NodeKey> {
        let proposer_key = self.committee.find_node_key(proposer)?;
        if self.neighbors.contains(&proposer_key) {
            return Some(proposer_key);
        }
        let proposer_row = self.topology.grid.get_row(proposer);
        let column = self.topology.grid.list_column(self.member_index);
        self.committee.find_node_key(column.into_iter().find(|it| proposer_row.contains(it))?)
    }

    /// Returns whether `peer` is a member of a wide-area committee outside this node's region.
    pub fn is_distant(&self, peer: &NodeKey) -> bool {
        let regions = &self.topology.regions;
        let own_region = regions.get_region(self.member_index);
        regions.is_wide_area()
            && self
                .committee
                .find_member(peer)
                .is_some_and(|it| regions.get_region(it) != own_region)
    }

    /// Omits this node from both.
    pub fn list_row_and_column(&self) -> [Vec<NodeKey>; 2] {
        let own_index = self.member_index;
        [self.topology.grid.get_row(own_index), &self.topology.grid.list_column(own_index)].map(
            |members| {
                let others = members.iter().filter(|member| **member != own_index);
                others.map(|member| self.committee.get_node_key(*member)).collect()
            },
        )
    }

    /// Returns the median time from a proposal to its notarization, or `None` in a mesh.
    pub fn find_grid_round_us(&self) -> Option<u64> {
        (!self.topology.grid.is_mesh()).then(|| self.consensus.get_round_us())
    }

    /// Returns the input that reports the records among the vote log's first `synced_end`.
    pub fn record_sync(&mut self, synced_end: u64) -> Option<Input> {
        let synced_count = self.unsynced_records.partition_point(|it| it.end <= synced_end);
        self.unsynced_records.drain(..synced_count);
        self.synced_record_count += synced_count as u64;
        (synced_count > 0)
            .then_some(Input::RecordsSynced { record_count: self.synced_record_count })
    }

    pub fn handle_input<A: Application>(
        &mut self,
        context: &mut Context<'_>,
        input: Input,
    ) -> Vec<VoterEvent> {
        tracing::trace!(tier = ?A::TIER, "{}", describe_input(&input));
        let mut outputs = Vec::new();
        self.consensus.handle_input(context.now, input, &mut outputs);
        self.apply_outputs::<A>(context, outputs)
    }

    /// Also returns whether it sent a message or appended a record.
    pub fn poll<A: Application>(&mut self, context: &mut Context<'_>) -> (Vec<VoterEvent>, bool) {
        let mut outputs = Vec::new();
        self.consensus.poll(context.now, &mut outputs);
        let has_io =
            outputs.iter().any(|it| matches!(it, Output::Send { .. } | Output::Persist(_)));
        (self.apply_outputs::<A>(context, outputs), has_io)
    }

    fn apply_outputs<A: Application>(
        &mut self,
        context: &mut Context<'_>,
        outputs: Vec<Output>,
    ) -> Vec<VoterEvent> {
        context.schedule_poll(self.consensus.get_deadline());
        outputs.into_iter().filter_map(|output| self.apply_output::<A>(context, output)).collect()
    }

    fn apply_output<A: Application>(
        &mut self,
        context: &mut Context<'_>,
        output: Output,
    ) -> Option<VoterEvent> {
        tracing::trace!(tier = ?A::TIER, "{}", describe_output(&output));
        let epoch = self.committee.get_epoch();
        match output {
            Output::Send { recipients, message } => {
                assert!(
                    !self.has_unsynced_vote(&message),
                    "a vote leaves before its record is synced"
                );
                let keys = recipients.into_iter().filter_map(|it| self.committee.find_node_key(it));
                match context.environment.bundles.find_compact_form(&message) {
                    Some(it) => {
                        context.send_message(keys, &PeerMessage::CompactProposal(it.into()))
                    }
                    None => {
                        A::send_message(context, keys, ChainMessage::Consensus { epoch, message })
                    }
                }
                None
            }
            Output::Persist(record) => {
                let is_expected = self.has_lost_log && self.last_voted_view == View(0);
                if matches!(record, VoteRecord::MissingVote(_) | VoteRecord::Gap) && !is_expected {
                    tracing::warn!(tier = ?A::TIER, "a peer holds a vote that the vote log lacks");
                    context.increment_counter("missing_votes_total", 1);
                }
                let vote = if let VoteRecord::Vote(vote) = record { Some(vote) } else { None };
                context.append_record(&A::wrap_record(ChainRecord::Consensus { epoch, record }));
                let end = context.environment.appended_record_count;
                // A lost vote log may have held the only durable copy of a block that is fetched again.
                if let Some(vote) = vote.filter(|_| self.last_voted_view == View(0)) {
                    self.first_voted_view = Some(vote.get_view());
                    context.outputs.push(crate::Output::SyncBlocks);
                }
                let is_first_vote_of_view = vote
                    .map(|vote| vote.get_view())
                    .is_some_and(|view| std::mem::replace(&mut self.last_voted_view, view) < view);
                self.unsynced_records.push_back(UnsyncedRecord {
                    end,
                    vote,
                    is_first_vote_of_view,
                });
                context.environment.disk_latency.record_request(context.now, end);
                context.outputs.push(crate::Output::SyncVoteLog);
                vote.filter(|vote| matches!(vote, Vote::Finalize(_)))
                    .map(VoterEvent::FinalizeVoteLogged)
            }
            Output::VerifyCertificate { certificate, is_urgent } => {
                let committee = self.committee.clone();
                let priority =
                    if is_urgent { JobPriority::Critical } else { JobPriority::Deferred };
                let requested_at = context.now;
                context.run_job(priority, move |_| {
                    let is_valid = committee.verify_vote_certificate(&certificate).is_ok();
                    ChainCompletion::<A>::CertificateVerified {
                        certificate,
                        is_valid,
                        is_urgent,
                        requested_at,
                    }
                });
                None
            }
            Output::BuildBlock { view, parent, consensus_data, max_wait_us } => {
                Some(VoterEvent::BuildRequested { view, parent, consensus_data, max_wait_us })
            }
            Output::BlockReceived(block) => Some(VoterEvent::BlockReceived(block)),
            Output::VerifyBlock(block) => {
                let proposal = self.consensus.find_proposal(&block.get_digest());
                let arrived_at = proposal.map_or(context.now, |(_, arrived_at)| arrived_at);
                Some(VoterEvent::VerificationRequested { block, arrived_at })
            }
            Output::Finalized(certificate) => Some(VoterEvent::Finalized(certificate)),
        }
    }

    /// Returns whether `message` holds a vote of this node whose record is not durable. No peer
    /// has that signature yet, so none can make this node relay it.
    fn has_unsynced_vote(&self, message: &Message) -> bool {
        let Message::Vote(signed) = message else { return false };
        self.unsynced_records.iter().any(|record| record.vote == Some(signed.vote))
    }
}
