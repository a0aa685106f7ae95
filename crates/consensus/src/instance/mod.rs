//! One member's consensus state machine.
//!
//! Handlers check and store what arrives, and forward what must travel at once.
//! `run_protocol_steps` then derives the next votes from the state alone, so the order of arrival
//! does not matter.

mod certificates;
mod collection;
mod proposing;
mod recovery;
mod recovery_relay;
mod relay;
mod synchronization;
mod views;
mod voting;

use std::collections::{BTreeMap, VecDeque};

use bexley_crypto::Ed25519Check;
use bexley_types::{Ed25519Signature, MemberIndex, MonotonicTime, SigningMessage, View, Vote};

use self::{
    certificates::CertificateCheck, recovery::Recovery, recovery_relay::RecoveryRelay,
    synchronization::Synchronizer, views::ViewState, voting::PendingVote,
};
use crate::{
    ConsensusConfig, Grid, Input, Message, Output, VoteKind, VoteRecord, VotingRules,
    certificate_queue::CertificateQueue,
    chain::Chain,
    leaders::{LeaderSchedule, Term},
    peers::Peers,
    proposals::ProposalStore,
    relay_table::RelayTable,
    timeouts::Timeouts,
    view_durations::ViewDurations,
    vote_pool::VotePool,
};

/// Divided by the member count, this is the distance from the current view within which votes
/// and proposals are kept: 64 views for 12 members, and 4 for 1,000.
const VIEW_WINDOW_BUDGET: usize = 1_024;

pub struct Consensus {
    config: ConsensusConfig,
    grid: Grid,
    neighbors: Vec<MemberIndex>,
    schedule: LeaderSchedule,
    view_window: u64,
    now: MonotonicTime,
    /// The first poll since which the timers were skipped.
    busy_since: Option<MonotonicTime>,
    outputs: Vec<Output>,

    rules: VotingRules,
    /// The newest vote of each kind.
    last_votes: BTreeMap<VoteKind, Vote>,
    /// Votes that are persisted but not yet sent, in order.
    pending_votes: VecDeque<PendingVote>,
    persisted_count: u64,
    synced_count: u64,

    chain: Chain,
    /// The term of the current view. It is stale while the tip's header is missing.
    term: Term,
    view_state: ViewState,
    next_proposal_at: MonotonicTime,
    timeouts: Timeouts,
    view_durations: ViewDurations,
    proposals: ProposalStore,
    pools: BTreeMap<(View, VoteKind), VotePool>,
    certificate_queue: CertificateQueue,
    certificate_checks: Vec<CertificateCheck>,

    peers: Peers,
    relay_table: RelayTable,
    synchronizer: Synchronizer,
    recovery: Recovery,
    recovery_relay: RecoveryRelay,
}

impl Consensus {
    /// `records` are this epoch's entries of the vote log. They may hold duplicates.
    pub fn new(config: ConsensusConfig, records: Vec<VoteRecord>, now: MonotonicTime) -> Self {
        let committee = &config.committee;
        let member_count = committee.get_members().len();
        let grid = Grid::new(committee);
        let view_window = (VIEW_WINDOW_BUDGET / member_count).clamp(4, 64);
        let mut consensus = Self {
            neighbors: grid.list_neighbors(config.member_index),
            schedule: LeaderSchedule::new(committee),
            view_window: view_window as u64,
            now,
            busy_since: None,
            outputs: Vec::new(),
            rules: VotingRules::new(committee.get_quorum_size(), config.has_complete_vote_log),
            last_votes: BTreeMap::new(),
            pending_votes: VecDeque::new(),
            persisted_count: 0,
            synced_count: 0,
            chain: Chain::default(),
            term: Term::default(),
            view_state: ViewState::new(now, 0),
            next_proposal_at: now,
            timeouts: Timeouts::new(config.min_view_timeout_us, member_count),
            view_durations: ViewDurations::default(),
            proposals: ProposalStore::new(view_window),
            pools: BTreeMap::new(),
            certificate_queue: CertificateQueue::default(),
            certificate_checks: Vec::new(),
            peers: Peers::new(member_count),
            relay_table: RelayTable::new(&grid, config.member_index),
            synchronizer: Synchronizer::default(),
            recovery: Recovery::new(&config.random_seed, now),
            recovery_relay: RecoveryRelay::default(),
            grid,
            config,
        };
        consensus.replay_records(records);
        consensus
    }

    /// Forwards and queues. Call [`Self::poll`] when the deadline has passed.
    pub fn handle_input(&mut self, now: MonotonicTime, input: Input, outputs: &mut Vec<Output>) {
        self.now = now;
        match input {
            Input::MessageReceived { sender, message } if self.is_peer(sender) => {
                self.handle_message(sender, message);
            }
            Input::LinkChanged { member, is_connected } if self.is_peer(member) => {
                self.handle_link_change(member, is_connected);
            }
            Input::MessageReceived { .. } | Input::LinkChanged { .. } => {}
            Input::BlockBuilt(block) => self.handle_built_block(block),
            Input::BlockVerified { block, is_valid } => self.handle_verdict(block, is_valid),
            Input::CertificateVerified { certificate, is_valid } => {
                self.finish_certificate_check(certificate, is_valid)
            }
            Input::RecordsSynced { record_count } => {
                self.synced_count = self.synced_count.max(record_count);
            }
            Input::BlockCommitted { header, proof } => self.handle_commit(header, proof),
        }
        self.run_protocol_steps();
        outputs.append(&mut self.outputs);
    }

    /// Fires due timers and does at most one expensive signature step, so that the caller can
    /// send between steps.
    pub fn poll(&mut self, now: MonotonicTime, outputs: &mut Vec<Output>) {
        self.now = now;
        let has_worked = self.send_due_sums()
            || self.sign_pending_vote()
            || self.form_certificate()
            || self.verify_queued_certificate()
            || self.verify_recovery_responses();
        // Timers wait for queued work, which may make them unnecessary, but not without bound.
        let busy_us = now.get_us_since(*self.busy_since.get_or_insert(now));
        if !has_worked || busy_us > self.timeouts.get_widening_delay_us() {
            self.busy_since = None;
            self.poll_view_timer();
            self.poll_collections();
            self.poll_synchronizer();
            self.poll_recovery();
        }
        self.poll_recovery_relay();
        self.run_protocol_steps();
        outputs.append(&mut self.outputs);
    }

    /// Returns when to call [`Self::poll`]. It is in the past while work is queued.
    pub fn get_deadline(&self) -> MonotonicTime {
        let has_work = !self.outputs.is_empty()
            || self.pending_votes.iter().any(PendingVote::is_unsigned)
            || self.pools.values().any(|pool| pool.candidate.is_some());
        if has_work {
            return MonotonicTime(0);
        }
        let pool_deadlines = self.pools.values().flat_map(|pool| {
            let send_times = pool.relay_tasks.values().map(|task| task.send_at);
            send_times.chain(pool.collection.as_ref().map(|collection| collection.widen_at))
        });
        let deadlines = [
            self.get_certificate_deadline(),
            self.view_state.get_deadline(),
            self.get_proposal_deadline(),
            self.synchronizer.get_deadline(),
            self.get_recovery_deadline(),
            self.recovery_relay.get_deadline(),
        ];
        pool_deadlines.chain(deadlines).min().unwrap_or(MonotonicTime::MAX)
    }

    pub fn get_view(&self) -> View {
        self.rules.get_view()
    }

    pub fn get_leader(&self) -> MemberIndex {
        self.schedule.get_leader(&self.term)
    }

    /// Returns whether recovery is complete.
    pub fn is_voting(&self) -> bool {
        self.rules.is_voting()
    }

    /// Returns the members to which this node keeps a link. The relation is symmetric.
    pub fn list_neighbors(&self) -> Vec<MemberIndex> {
        self.neighbors.clone()
    }

    fn is_peer(&self, member: MemberIndex) -> bool {
        usize::from(member.0) < self.get_member_count() && member != self.config.member_index
    }

    fn handle_message(&mut self, sender: MemberIndex, message: Message) {
        if self.peers.is_banned(sender) {
            return;
        }
        match message {
            Message::Broadcast { hop, content } => self.handle_broadcast(sender, hop, content),
            Message::Vote(signed) => self.handle_vote(sender, signed),
            Message::VoteSum { vote, signers, sum } => self.handle_sum(sender, vote, signers, sum),
            Message::SumRejected(vote) => self.handle_rejected_sum(sender, vote),
            Message::SyncRequest(request) => self.handle_sync_request(sender, request),
            Message::SyncResponse { certificates, header } => {
                self.handle_sync_response(sender, certificates, header);
            }
            Message::RecoveryQuery { route, nonce } => self.handle_query(sender, route, nonce),
            Message::RecoveryBatch(batch_digest) => self.handle_batch(sender, batch_digest),
            Message::RecoveryBatchAnswer { batch_digest, answer, certificate } => {
                self.handle_batch_answer(sender, batch_digest, answer, certificate);
            }
            Message::RecoveryResponse(response) => self.handle_response(sender, response),
        }
    }

    fn handle_link_change(&mut self, member: MemberIndex, is_connected: bool) {
        // A link that was dialed on demand also closes when it is idle.
        if self.is_neighbor(member) {
            self.peers.record_link(member, is_connected);
        }
        if is_connected {
            self.query_new_peer(member);
        } else {
            self.route_around(member);
        }
    }

    fn run_protocol_steps(&mut self) {
        self.cast_finalize_vote();
        self.review_proposals();
        self.request_block();
        self.cast_nullify_vote();
        self.release_votes();
        self.schedule_synchronization();
    }

    fn get_member_count(&self) -> usize {
        self.config.committee.get_members().len()
    }

    fn is_neighbor(&self, member: MemberIndex) -> bool {
        self.neighbors.binary_search(&member).is_ok()
    }

    fn is_in_own_row(&self, member: MemberIndex) -> bool {
        self.grid.get_row_index(member) == self.grid.get_row_index(self.config.member_index)
    }

    fn list_own_row(&self) -> Vec<MemberIndex> {
        self.grid.get_row(self.config.member_index).to_vec()
    }

    /// Omits this node from `recipients`.
    fn send_message(
        &mut self,
        recipients: impl IntoIterator<Item = MemberIndex>,
        message: Message,
    ) {
        let own_index = self.config.member_index;
        let recipients: Vec<_> =
            recipients.into_iter().filter(|member| *member != own_index).collect();
        if !recipients.is_empty() {
            self.outputs.push(Output::Send { recipients, message });
        }
    }

    fn persist_record(&mut self, record: VoteRecord) {
        self.persisted_count += 1;
        self.outputs.push(Output::Persist(record));
    }

    /// Returns `None` if `member` is out of range.
    fn create_node_key_check(
        &self,
        member: MemberIndex,
        message: SigningMessage,
        signature: Ed25519Signature,
    ) -> Option<Ed25519Check> {
        let public_key = self.config.committee.find_node_key(member)?;
        Some(Ed25519Check { public_key, message, signature })
    }

    fn verify_node_signature(
        &self,
        member: MemberIndex,
        message: SigningMessage,
        signature: Ed25519Signature,
    ) -> bool {
        self.create_node_key_check(member, message, signature)
            .is_some_and(|check| self.config.committee.get_crypto().verify_ed25519(&check))
    }

    fn is_in_window(&self, view: View) -> bool {
        view > self.chain.get_finalized_view()
            && view.0.abs_diff(self.get_view().0) <= self.view_window
    }

    /// Returns `None` outside the view window.
    fn open_pool(&mut self, vote: &Vote) -> Option<&mut VotePool> {
        let is_in_window = self.is_in_window(vote.get_view());
        is_in_window.then(|| self.pools.entry(get_pool_key(vote)).or_default())
    }
}

fn get_pool_key(vote: &Vote) -> (View, VoteKind) {
    (vote.get_view(), vote.into())
}
