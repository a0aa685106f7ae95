//! Votes in one committee at a time, and keeps the vote log's records of every epoch.
//!
//! `start_voting` and `stop_voting` change the committee at any committed block.

mod records;
mod session;
mod trace;

use std::{collections::VecDeque, marker::PhantomData, sync::Arc};

use bexley_consensus::{ConsensusConfig, Input, Message, Topology, VoteRecord};
use bexley_crypto::Committee;
use bexley_types::{
    Block, BlockHeader, BlockReference, Digest, Epoch, FinalizedBlock, MemberIndex, MonotonicTime,
    NodeKey, RegionName, View, Vote, VoteCertificate,
};
use rand::Rng;

use self::{records::InactiveRecords, session::Session};
use super::{Application, CompleteBlock, state::ChainState};
use crate::{ChainRecord, EpochKey, context::Context};

/// Messages of an epoch that this node is about to enter are kept up to these limits.
const MAX_EARLY_MESSAGE_COUNT: usize = 128;
const MAX_EARLY_MESSAGE_BYTES: usize = 64 << 10;

/// What consensus needs from the rest of the chain. See `bexley_consensus::Output`.
pub(super) enum VoterEvent {
    BuildRequested {
        view: View,
        parent: Option<BlockReference>,
        consensus_data: Vec<u8>,
        max_wait_us: u64,
    },
    BlockReceived(Block),
    VerificationRequested {
        block: Block,
        arrived_at: MonotonicTime,
    },
    FinalizeVoteLogged(Vote),
    Finalized(VoteCertificate),
}

pub(super) struct Voter<A> {
    /// `None` while this node only follows.
    session: Option<Session>,
    inactive_records: InactiveRecords,
    early_messages: VecDeque<(NodeKey, Epoch, Message)>,
    has_yielded: bool,
    application: PhantomData<A>,
}

impl<A: Application> Voter<A> {
    pub fn new() -> Self {
        Self {
            session: None,
            inactive_records: InactiveRecords::default(),
            early_messages: VecDeque::new(),
            has_yielded: false,
            application: PhantomData,
        }
    }

    pub fn restore_record(&mut self, epoch: Epoch, record: VoteRecord) {
        self.inactive_records.add_records(epoch, [record]);
    }

    pub fn restore_first_epoch(&mut self, epoch: Epoch) {
        self.inactive_records.raise_first_epoch(epoch);
    }

    pub fn get_committee(&self) -> Option<&Arc<Committee>> {
        self.session.as_ref().map(|session| &session.committee)
    }

    pub fn get_member_index(&self) -> Option<MemberIndex> {
        self.session.as_ref().map(|session| session.member_index)
    }

    pub fn get_neighbors(&self) -> Option<&[NodeKey]> {
        self.session.as_ref().map(|session| &session.neighbors[..])
    }

    pub fn find_neighbor_toward(&self, proposer: MemberIndex) -> Option<NodeKey> {
        self.session.as_ref()?.find_neighbor_toward(proposer)
    }

    pub fn list_row_and_column(&self) -> [Vec<NodeKey>; 2] {
        self.session.as_ref().map(Session::list_row_and_column).unwrap_or_default()
    }

    pub fn list_regional_holders(&self) -> &[NodeKey] {
        self.session.as_ref().map_or(&[], |session| &session.regional_holders)
    }

    pub fn list_regional_group(&self) -> &[NodeKey] {
        self.session.as_ref().map_or(&[], |session| &session.regional_group)
    }

    pub fn is_in_grid(&self) -> bool {
        self.session.as_ref().is_some_and(|session| !session.topology.grid.is_mesh())
    }

    pub fn is_wide_area(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.topology.regions.is_wide_area())
    }

    pub fn set_matcher_region(
        &mut self,
        context: &mut Context<'_>,
        name: Option<&RegionName>,
    ) -> Vec<VoterEvent> {
        let Some(session) = &self.session else { return Vec::new() };
        let region = name.and_then(|name| session.topology.regions.find_region(name));
        let has_changed = region != session.consensus.get_matcher_region();
        self.handle_input(context, has_changed.then_some(Input::MatcherRegionChanged(region)))
    }

    pub fn find_grid_round_us(&self) -> Option<u64> {
        self.session.as_ref()?.find_grid_round_us()
    }

    /// See `Consensus::find_proposal`.
    pub fn find_proposal(&self, digest: &Digest) -> Option<(&BlockHeader, MonotonicTime)> {
        self.session.as_ref()?.consensus.find_proposal(digest)
    }

    pub fn get_view(&self) -> Option<View> {
        self.session.as_ref().map(|session| session.consensus.get_view())
    }

    /// Returns `false` also for a member that is recovering its vote log.
    pub fn is_voting(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.consensus.is_voting())
    }

    pub fn is_vote_log_trusted(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.consensus.is_vote_log_trusted())
    }

    pub fn get_leader(&self) -> Option<NodeKey> {
        let session = self.session.as_ref()?;
        session.committee.find_node_key(session.consensus.get_leader())
    }

    pub fn find_successor(&self) -> Option<NodeKey> {
        let session = self.session.as_ref()?;
        session.committee.find_node_key(session.consensus.find_successor()?)
    }

    pub fn list_vote_relays(&self) -> Vec<NodeKey> {
        let Some(Session { consensus, committee, .. }) = &self.session else { return Vec::new() };
        consensus.list_relays().into_iter().map(|relay| committee.get_node_key(relay)).collect()
    }

    pub fn is_distant(&self, peer: &NodeKey) -> bool {
        self.session.as_ref().is_some_and(|session| session.is_distant(peer))
    }

    pub fn find_route_to_leader(&self, context: &Context<'_>) -> Option<NodeKey> {
        let (session, leader) = self.session.as_ref().zip(self.get_leader())?;
        let neighbor = (session.is_distant(&leader))
            .then(|| session.find_neighbor_toward(session.consensus.get_leader()))
            .flatten()
            .filter(|it| session.is_distant(it) && !context.environment.is_link_down(it));
        neighbor.or(Some(leader))
    }

    pub fn are_neighbors(&self, left: &NodeKey, right: &NodeKey) -> bool {
        let Some(Session { topology, committee, .. }) = &self.session else { return false };
        let members = committee.find_member(left).zip(committee.find_member(right));
        members.is_some_and(|(left, right)| topology.grid.list_neighbors(left).contains(&right))
    }

    pub fn is_leader(&self) -> bool {
        self.session.as_ref().is_some_and(|it| it.consensus.get_leader() == it.member_index)
    }

    pub fn is_root_near_matchers(&self, block: &BlockReference) -> bool {
        self.session.as_ref().is_some_and(|it| it.consensus.is_root_near_matchers(block))
    }

    pub fn is_first_vote_syncing(&self) -> bool {
        self.session.as_ref().is_some_and(Session::is_first_vote_syncing)
    }

    /// Returns `false` for an epoch that this node has seen end.
    pub fn can_vote_in(&self, epoch: Epoch) -> bool {
        epoch >= self.inactive_records.get_first_epoch()
    }

    /// Joins the consensus of `topology`'s committee, if this node is a member. It is not voting, and the committed
    /// block is in the committee's epoch, or is the one from which the epoch starts.
    pub fn start_voting(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
        topology: &Arc<Topology>,
        key: EpochKey,
        is_first_start: bool,
    ) -> Vec<VoterEvent> {
        let committee = &topology.committee;
        let Some(member_index) = committee.find_member(&context.environment.node_key) else {
            return Vec::new();
        };
        let epoch = committee.get_epoch();
        tracing::info!(tier = ?A::TIER, %epoch, key.has_complete_vote_log, "joining consensus");
        tracing::trace!("member {member_index} row {}", topology.grid.get_row_index(member_index));
        let (mut restart_survivor_count, restart_epoch) =
            (state.config.restart_survivor_count, state.config.restart_epoch);
        if restart_survivor_count.take_if(|_| epoch != restart_epoch).is_some() {
            tracing::warn!(%epoch, %restart_epoch, "this node restarts only the epoch that --restart-epoch names");
        }
        let config = ConsensusConfig {
            topology: topology.clone(),
            member_index,
            node_signer: context.environment.node_signer.clone(),
            bls_signer: key.signer,
            committed: state.get_header().clone(),
            has_complete_vote_log: key.has_complete_vote_log,
            is_first_start,
            restart_survivor_count,
            idle_block_interval_us: state.config.idle_block_interval_us,
            min_block_interval_us: state.config.min_block_interval_us,
            min_view_timeout_us: state.config.min_view_timeout_us,
            random_seed: context.environment.rng.random(),
        };
        let records = self.inactive_records.take_records(epoch);
        self.session = Some(Session::new(context, config, records));
        let mut events = Vec::new();
        for node_key in committee.iter_node_keys() {
            if context.environment.is_link_down(&node_key) {
                events.extend(self.handle_link_change(context, &node_key, false));
            }
        }
        for (sender, epoch, message) in std::mem::take(&mut self.early_messages) {
            events.extend(self.handle_message(context, state, sender, epoch, message));
        }
        context.schedule_poll(context.now);
        events
    }

    pub fn stop_voting(&mut self) {
        if let Some(Session { consensus, committee, .. }) = self.session.take() {
            self.inactive_records.add_records(committee.get_epoch(), consensus.export_records());
        }
    }

    /// Appends every consensus record that must survive the deletion of the older ones.
    pub fn reappend_records(&mut self, context: &mut Context<'_>, committed_epoch: Epoch) {
        self.inactive_records.raise_first_epoch(committed_epoch);
        let active = (self.session.as_ref())
            .map(|session| (session.committee.get_epoch(), session.consensus.export_records()));
        self.inactive_records.reappend_records::<A>(context, active);
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
        sender: NodeKey,
        epoch: Epoch,
        message: Message,
    ) -> Vec<VoterEvent> {
        if let Some(committee) = self.get_committee().filter(|it| it.get_epoch() == epoch) {
            let sender = committee.find_member(&sender);
            let input = sender.map(|sender| Input::MessageReceived { sender, message });
            return self.handle_input(context, input);
        }
        if epoch >= state.get_header().epoch
            && context.environment.is_registered(&sender)
            && borsh::object_length(&message).is_ok_and(|bytes| bytes <= MAX_EARLY_MESSAGE_BYTES)
        {
            if self.early_messages.len() == MAX_EARLY_MESSAGE_COUNT {
                self.early_messages.pop_front();
            }
            self.early_messages.push_back((sender, epoch, message));
        }
        Vec::new()
    }

    pub fn handle_link_change(
        &mut self,
        context: &mut Context<'_>,
        peer: &NodeKey,
        is_connected: bool,
    ) -> Vec<VoterEvent> {
        let member = self.get_committee().and_then(|committee| committee.find_member(peer));
        self.handle_input(context, member.map(|member| Input::LinkChanged { member, is_connected }))
    }

    pub fn handle_vote_log_sync(&mut self, context: &mut Context<'_>) -> Vec<VoterEvent> {
        let synced_end = context.environment.synced_record_count;
        let input = self.session.as_mut().and_then(|session| session.record_sync(synced_end));
        self.handle_input(context, input)
    }

    pub fn handle_certificate_verdict(
        &mut self,
        context: &mut Context<'_>,
        certificate: VoteCertificate,
        is_valid: bool,
    ) -> Vec<VoterEvent> {
        self.handle_input(context, Some(Input::CertificateVerified { certificate, is_valid }))
    }

    /// Appends `proposal` to the vote log, and then proposes it. The vote's sync covers both.
    pub fn propose_block(
        &mut self,
        context: &mut Context<'_>,
        proposal: CompleteBlock<A::Payload>,
    ) -> Vec<VoterEvent> {
        let (now, own_key) = (context.now, context.environment.node_key);
        context.environment.bundles.encode_own_block(now, own_key, &proposal.block);
        let input = Input::BlockBuilt(proposal.block.clone());
        Self::append_block(context, proposal);
        self.handle_input(context, Some(input))
    }

    /// Logs this node's vote for `block`, which is in the vote log and still being verified.
    pub fn log_vote(
        &mut self,
        context: &mut Context<'_>,
        block: BlockReference,
    ) -> Vec<VoterEvent> {
        self.handle_input(context, Some(Input::BlockLogged(block)))
    }

    /// A valid `block` is in the vote log, so the vote's sync covers it.
    pub fn handle_verdict(
        &mut self,
        context: &mut Context<'_>,
        block: BlockReference,
        is_valid: bool,
    ) -> Vec<VoterEvent> {
        self.handle_input(context, Some(Input::BlockVerified { block, is_valid }))
    }

    pub fn append_record(context: &mut Context<'_>, epoch: Epoch, record: VoteRecord) {
        context.append_record(&A::wrap_record(ChainRecord::Consensus { epoch, record }));
    }

    pub fn append_block(context: &mut Context<'_>, complete: CompleteBlock<A::Payload>) {
        let CompleteBlock { block, payloads } = complete;
        context.append_record(&A::wrap_record(ChainRecord::Block { block, payloads }));
    }

    pub fn handle_commit(
        &mut self,
        context: &mut Context<'_>,
        finalized: &FinalizedBlock<A::Payload>,
    ) -> Vec<VoterEvent> {
        let header = finalized.block.get_header();
        let input = self.get_committee().filter(|it| it.get_epoch() == header.epoch).map(|_| {
            Input::BlockCommitted { header: header.clone(), proof: finalized.proof.clone() }
        });
        if let Some(session) = self.session.as_mut().filter(|_| input.is_some()) {
            session.record_commit(context, header.view);
        }
        self.handle_input(context, input)
    }

    /// Also returns whether the chain's poll should end, so that the driver sends the new frames and
    /// starts the sync before other work. It never does so twice in a row.
    pub fn poll(&mut self, context: &mut Context<'_>) -> (Vec<VoterEvent>, bool) {
        let Some(session) = &mut self.session else { return (Vec::new(), false) };
        let (events, has_io) = session.poll::<A>(context);
        self.has_yielded = has_io && !self.has_yielded;
        (events, self.has_yielded)
    }

    fn handle_input(&mut self, context: &mut Context<'_>, input: Option<Input>) -> Vec<VoterEvent> {
        let pair = self.session.as_mut().zip(input);
        pair.map(|(session, input)| session.handle_input::<A>(context, input)).unwrap_or_default()
    }
}
