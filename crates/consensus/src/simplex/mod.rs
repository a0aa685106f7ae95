//! The Simplex protocol: views, proposals, and this node's votes. It knows nothing of routing.
//!
//! It takes verified certificates, and reports what the other components act on as [`Event`]s.
//! A notarize vote goes only to a valid child of the tip, from the leader that the tip and the
//! view determine, when every view between them is nullified. With a lookahead, it may also go to a
//! valid child of the block for which this node voted in the view before.

mod chain;
mod contested_views;
mod finality_lag;
mod leaders;
mod pipeline;
mod proposals;
mod rules;
mod timeouts;
mod view_state;
mod voter;

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use bexley_types::{
    Block, BlockHeader, BlockReference, MILLISECOND_US, MemberIndex, MonotonicTime, SECOND_US,
    View, Vote, VoteCertificate,
};

pub(crate) use self::{chain::Chain, proposals::ProposalStore, timeouts::Timeouts};
use self::{
    chain::get_block_reference,
    leaders::Term,
    pipeline::{Pipeline, Review},
    timeouts::{MAX_TIMEOUTS_PER_ROUND, Pace},
    view_state::ViewState,
    voter::Voter,
};
pub use self::{
    leaders::{
        LeaderSchedule, count_failed_views, find_lookahead, find_retained_region,
        is_continued_term, release_region, release_term,
    },
    rules::{MemberState, VoteKind, VotingRules, compute_proposal_limit},
};
use crate::{
    Output, Proposal, RegionIndex, SignedVote, Topology, VoteRecord, context::Context,
    create_proposal_message,
};

/// Divided by the member count, this is the distance from the current view within which votes
/// and proposals are kept: 64 views for 12 members, and 4 for 1,000. Twice the lookahead adds to it.
const VIEW_WINDOW_BUDGET: usize = 1_024;

/// After near leaders have lost the lead by nullified views, this node marks their region's members as
/// absent for so long.
const NEAR_SUSPENSION_US: u64 = 10 * SECOND_US;

/// After a nullification, for a leader outside the matchers' region. The rounds and the votes of the
/// nearest quorum say nothing of it, and the certificate and its proposal each cross an ocean or two.
const MIN_DISTANT_LEADER_TIMEOUT_US: u64 = 400 * MILLISECOND_US;

/// A member of the matchers' region without a vote in this many views counts as absent.
const MAX_NEAR_SILENT_VIEW_COUNT: u64 = 32;
/// For this long after the matchers have moved, a block may still name their previous region.
const REGION_CHANGE_DELAY_US: u64 = SECOND_US;

pub(crate) enum Event {
    /// `has_late_leader`: the previous view timed out, and then turned out to be notarized.
    ViewEntered {
        has_late_leader: bool,
    },
    ViewAbandoned,
    /// A certificate was added, so older votes may be obsolete.
    ChainAdvanced,
    /// This node's proposal may leave. Its notarize vote follows once it is durable.
    ProposalReleased(Proposal),
    /// This node's vote is durable.
    VoteReleased(SignedVote),
}

pub(crate) struct Simplex {
    voter: Voter,
    chain: Chain,
    proposals: ProposalStore,
    topology: Arc<Topology>,
    /// The term of the current view. It is stale while the tip's header is missing.
    term: Term,
    pipeline: Pipeline,
    /// The term of the view after the pipeline's last block, if it has one.
    next_term: Term,
    matcher_region: Option<RegionIndex>,
    /// When `matcher_region` changed, plus `REGION_CHANGE_DELAY_US`.
    region_enforced_from: MonotonicTime,
    /// See `NEAR_SUSPENSION_US`.
    suspension: Option<(RegionIndex, MonotonicTime)>,
    view_window: u64,
    view_state: ViewState,
    /// See `contested_views.rs`.
    contested_views: BTreeSet<View>,
    timeouts: Timeouts,
    /// No view times out earlier. See `postpone_timeout`.
    min_timeout_at: MonotonicTime,
    /// The last two views that ended with their notarization, and when. The newest is last.
    notarization_times: [(View, MonotonicTime); 2],
    next_proposal_at: MonotonicTime,
    events: VecDeque<Event>,
}

/// Starting, and reading the state.
impl Simplex {
    pub fn new(context: &mut Context, records: Vec<VoteRecord>) -> Self {
        let lookahead = context.topology.lookahead;
        let view_window =
            (VIEW_WINDOW_BUDGET / context.get_member_count()).clamp(4, 64) + 2 * lookahead as usize;
        let mut simplex = Self {
            voter: Voter::new(context, &records),
            chain: Chain::new(lookahead, context.config.committed.height),
            proposals: ProposalStore::new(view_window),
            topology: context.topology.clone(),
            term: Term::default(),
            pipeline: Pipeline::default(),
            next_term: Term::default(),
            matcher_region: context.topology.regions.get_matcher_region(),
            region_enforced_from: context.now,
            suspension: None,
            view_window: view_window as u64,
            view_state: ViewState::new(context.now, 0),
            contested_views: BTreeSet::new(),
            timeouts: Timeouts::new(&context.config),
            min_timeout_at: context.now,
            notarization_times: Default::default(),
            next_proposal_at: context.now,
            events: VecDeque::new(),
        };
        simplex.replay_chain(context, records);
        simplex.enter_view(context, false);
        // The last votes may be needed for a quorum. They are persisted again, because a record
        // can survive a crash of the process without being durable.
        for vote in simplex.voter.list_last_votes() {
            if simplex.is_in_window(vote.get_view()) && !simplex.voter.is_unverified(&vote) {
                simplex.persist_vote(context, vote, None);
            }
        }
        simplex
    }

    fn replay_chain(&mut self, context: &mut Context, records: Vec<VoteRecord>) {
        let (committed, epoch) = (&context.config.committed, context.get_committee().get_epoch());
        if committed.epoch == epoch && committed.view > View(0) {
            self.chain.record_committed(committed.clone());
        }
        for record in records {
            match record {
                VoteRecord::Certificate(certificate)
                    if certificate.epoch == epoch
                        && self.chain.needs_certificate(&certificate.vote) =>
                {
                    self.insert_certificate(context, certificate);
                }
                VoteRecord::Header(header) => {
                    self.chain.insert_header(get_block_reference(&header), *header);
                }
                _ => {}
            }
        }
    }

    pub fn export_records(&self) -> Vec<VoteRecord> {
        let certificates = self.chain.iter_certificates().cloned().map(VoteRecord::Certificate);
        let headers = self.chain.iter_headers().cloned().map(Box::new).map(VoteRecord::Header);
        let votes = self.voter.list_last_votes().into_iter().map(VoteRecord::Vote);
        let floors = self.voter.export_recovery_records();
        floors.chain(certificates).chain(headers).chain(votes).collect()
    }

    pub fn get_rules(&self) -> &VotingRules {
        self.voter.get_rules()
    }

    pub fn get_chain(&self) -> &Chain {
        &self.chain
    }

    pub fn get_proposals(&self) -> &ProposalStore {
        &self.proposals
    }

    pub fn get_timeouts(&self) -> &Timeouts {
        &self.timeouts
    }

    pub fn get_view_state(&self) -> &ViewState {
        &self.view_state
    }

    pub fn get_view(&self) -> View {
        self.get_rules().get_view()
    }

    pub fn get_leader(&self) -> MemberIndex {
        self.topology.leader_schedule.get_leader(&self.term)
    }

    pub fn get_matcher_region(&self) -> Option<RegionIndex> {
        self.matcher_region
    }

    /// Returns the number of nullifications between the tip and the current view.
    pub fn count_failures(&self) -> u64 {
        self.topology.leader_schedule.count_failures(self.chain.get_tip_view(), self.get_view())
    }

    /// Returns the lowest view in which an honest member can have been when it signed `vote`.
    pub fn compute_signer_view(&self, vote: &Vote) -> View {
        match vote {
            Vote::Notarize(block) => View(block.view.0.saturating_sub(self.topology.lookahead)),
            Vote::Nullify(_) | Vote::Finalize(_) => vote.get_view(),
        }
    }

    /// Returns the leader after `view_count` more nullifications.
    pub fn find_successor(&self, view_count: u64) -> Option<MemberIndex> {
        let (schedule, tip) = (&self.topology.leader_schedule, self.chain.get_tip_header());
        let term = schedule.compute_next_term(tip, self.count_failures() + view_count);
        self.chain.get_missing_tip().is_none().then(|| schedule.get_leader(&term))
    }

    /// Returns the index of `member` in an order that depends on the current view alone.
    pub fn compute_rank(&self, member: MemberIndex) -> u64 {
        self.topology.leader_schedule.compute_rank(member, self.get_view())
    }

    /// Returns whether votes and proposals of `view` are kept.
    pub fn is_in_window(&self, view: View) -> bool {
        view > self.chain.get_finalized_view()
            && view.0.abs_diff(self.get_view().0) <= self.view_window
    }

    /// Returns whether `vote` notarizes the block that this node is still verifying.
    pub fn is_verifying_block_of(&self, vote: &Vote) -> bool {
        matches!(vote, Vote::Notarize(block) if self.pipeline.review == Review::Verifying(*block))
            && !self.view_state.is_abandoned
    }

    /// Returns when the notarization of the current view's block is overdue, in a wide-area committee
    /// and until this node abandons the view.
    pub fn find_notarization_deadline(&self) -> Option<MonotonicTime> {
        let is_waiting = self.topology.regions.is_wide_area() && !self.view_state.is_abandoned;
        let block = self.pipeline.get_current_block().filter(|_| is_waiting)?;
        let received_at = self.proposals.find_proposal(&block.digest)?.received_at;
        Some(received_at.add_us(self.timeouts.get_slow_round_us() * 3 / 2))
    }

    pub fn get_deadline(&self, context: &Context) -> MonotonicTime {
        match self.voter.has_unsigned_vote() {
            true => MonotonicTime(0),
            false => (self.view_state.timeout_at.min(self.view_state.leader_check_at))
                .max(self.get_min_timeout_time())
                .min(self.get_proposal_deadline(context)),
        }
    }

    pub fn take_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }
}

/// Certificates and views.
impl Simplex {
    /// `certificate` is verified, and the chain needs it.
    pub fn accept_certificate(&mut self, context: &mut Context, certificate: VoteCertificate) {
        let (previous_view, previous_tip) = (self.get_view(), self.chain.get_tip());
        let ends_current_view = certificate.vote.get_view() == previous_view;
        self.measure_last_round(context, &certificate.vote);
        if ends_current_view {
            self.adapt_timeouts(context, &certificate.vote);
        } else if self.topology.regions.is_wide_area() {
            if let Vote::Finalize(block) = certificate.vote
                && let Some(stored) = self.proposals.find_proposal(&block.digest)
            {
                self.timeouts
                    .record_finalize_round(context.now.get_us_since(stored.received_at) / 2);
            }
        } else if let Vote::Finalize(block) = certificate.vote
            && let Some((_, at)) = self.notarization_times.iter().find(|it| it.0 == block.view)
            && (context.topology.grid.is_mesh() || block.view.next() == previous_view)
        {
            // In a mesh, a distant member's finalize vote arrives with its next vote, in either order.
            self.timeouts.record_finalize_round(context.now.get_us_since(*at));
        }
        self.insert_certificate(context, certificate);
        self.resolve_tip_header(context);
        if (self.get_view(), self.chain.get_tip()) != (previous_view, previous_tip) {
            let view = self.get_view();
            self.pipeline.advance_to(self.chain.get_tip().filter(|tip| tip.view.next() == view));
            self.update_term();
        }
        if self.get_view() != previous_view {
            self.enter_view(context, ends_current_view && self.view_state.has_timed_out);
        }
        let window_start = self.get_view().0.saturating_sub(self.view_window);
        // Across regions, a finalization follows later notarizations.
        let oldest_view = match self.topology.regions.is_wide_area() {
            true => self.chain.get_finalized_view(),
            false => self.chain.get_tip_view(),
        };
        self.proposals.prune_below(oldest_view.max(View(window_start)));
        self.events.push_back(Event::ChainAdvanced);
    }

    fn insert_certificate(&mut self, context: &mut Context, certificate: VoteCertificate) {
        let view = certificate.vote.get_view();
        if matches!(certificate.vote, Vote::Finalize(_)) && view > self.chain.get_finalized_view() {
            context.outputs.push(Output::Finalized(certificate.clone()));
        }
        self.voter.record_certificate(&certificate.vote);
        self.chain.insert_certificate(certificate);
    }

    /// A nullify round counts too, because no notarization forms while the timeout is too short.
    fn measure_last_round(&mut self, context: &Context, vote: &Vote) {
        let started_at = match vote {
            Vote::Notarize(block) => {
                self.proposals.find_proposal(&block.digest).map(|stored| stored.received_at)
            }
            Vote::Nullify(view) => {
                self.view_state.timed_out_at.filter(|_| *view == self.get_view())
            }
            Vote::Finalize(_) => None,
        };
        if let Some(started_at) = started_at {
            self.timeouts.record_last_round(context.now.get_us_since(started_at));
        }
    }

    /// `vote` is that of the certificate that ends the current view.
    fn adapt_timeouts(&mut self, context: &Context, vote: &Vote) {
        let ViewState { entered_at, has_timed_out, is_shortened, has_absent_leader, .. } =
            self.view_state;
        match vote {
            Vote::Nullify(_) if has_absent_leader => self.timeouts.record_absent_leader(),
            Vote::Nullify(_) if has_timed_out && !is_shortened => self.timeouts.record_timeout(),
            Vote::Nullify(_) => {}
            Vote::Notarize(block) | Vote::Finalize(block) => {
                self.notarization_times = [self.notarization_times[1], (block.view, context.now)];
                let due_at = self.view_state.proposal_due_at;
                if let Some(stored) = self.proposals.find_proposal(&block.digest) {
                    // A pipelined round starts before its view.
                    let started_at = match self.topology.lookahead {
                        0 => stored.received_at.clamp(entered_at, due_at),
                        _ => stored.received_at.min(due_at),
                    };
                    self.timeouts.record_round(context.now.get_us_since(started_at));
                }
            }
        }
    }

    pub fn record_commit(&mut self, header: BlockHeader) {
        self.chain.record_committed(header);
        self.update_term();
    }

    /// Takes a peer's unauthenticated `header`, which counts only once it is the tip's.
    pub fn offer_header(&mut self, header: BlockHeader) {
        if header.view >= self.chain.get_tip_view() {
            self.chain.offer_header(get_block_reference(&header), header);
            self.update_term();
        }
    }

    /// Starts the current view, or restarts its timer when this node begins to vote.
    fn enter_view(&mut self, context: &mut Context, follows_timeout: bool) {
        self.view_state =
            ViewState::new(context.now, self.timeouts.get_proposal_timeout_us(self.get_pace()));
        self.view_state.proposal_due_at =
            context.now.add_us(self.timeouts.get_proposal_wait_us(self.get_pace()));
        if self.get_pace() == Pace::Immediate {
            self.view_state.leader_check_at =
                context.now.add_us(self.timeouts.get_absent_leader_timeout_us());
        }
        if self.pipeline.get_current_block().is_some() {
            self.start_vote_timer(context);
        }
        context.peers.record_view_entry(context.now);
        self.update_term();
        if self.get_pace() == Pace::Immediate && self.has_distant_leader() {
            let min_time = context.now.add_us(MIN_DISTANT_LEADER_TIMEOUT_US);
            let ViewState { leader_check_at, timeout_at, .. } = &mut self.view_state;
            (*leader_check_at, *timeout_at) =
                (min_time.max(*leader_check_at), min_time.max(*timeout_at));
        }
        if self.term.is_first_block() {
            self.timeouts.record_term_start();
        } else if self.topology.lookahead > 0 {
            self.deduct_notarization_delay(context);
        }
        if let Some(region) = self.term.find_failed_region() {
            self.suspension = Some((region, context.now.add_us(NEAR_SUSPENSION_US)));
        }
        let has_late_leader = follows_timeout
            && self.chain.get_missing_tip().is_none()
            && !self.term.is_first_block();
        self.events.push_back(Event::ViewEntered { has_late_leader });
    }

    fn has_distant_leader(&self) -> bool {
        let regions = &self.topology.regions;
        regions.is_wide_area() && regions.get_region(self.get_leader()) != self.matcher_region
    }

    /// A pipelining leader does not wait for the notarization of its last block, so a late one gives it no
    /// more time to propose.
    fn deduct_notarization_delay(&mut self, context: &Context) {
        let parent = self.chain.get_tip().and_then(|tip| self.proposals.find_proposal(&tip.digest));
        if let Some(parent) = parent.filter(|_| self.pipeline.get_current_block().is_none()) {
            let expected_at = parent.received_at.add_us(self.timeouts.get_slow_round_us());
            let timeout_us = self.timeouts.get_proposal_timeout_us(self.get_pace());
            let min_timeout_at = context.now.add_us(self.timeouts.get_view_timeout_us() / 4);
            let timeout_at = expected_at.add_us(timeout_us).max(min_timeout_at);
            self.view_state.timeout_at = self.view_state.timeout_at.min(timeout_at);
        }
    }

    /// Returns the pace of the current view.
    fn get_pace(&self) -> Pace {
        match self.count_failures() {
            0 => Pace::after_block(self.chain.get_tip_header()),
            _ => Pace::Immediate,
        }
    }

    /// Replaces the wait for the current view's proposal by the wait for its notarization.
    fn start_vote_timer(&mut self, context: &Context) {
        if !self.view_state.has_timed_out {
            let timeout_us = self.timeouts.get_view_timeout_us();
            self.view_state.timeout_at =
                context.now.add_us(timeout_us.max(self.timeouts.get_min_vote_timeout_us()));
            self.view_state.max_timeout_at =
                context.now.add_us(MAX_TIMEOUTS_PER_ROUND * timeout_us);
            self.view_state.is_shortened = false;
            self.limit_contested_view();
        }
    }

    fn update_term(&mut self) {
        if self.chain.get_missing_tip().is_none() {
            self.term = self
                .topology
                .leader_schedule
                .compute_term(self.chain.get_tip_header(), self.get_view());
        }
    }

    /// A repeated proposal shows that the leader is alive and short of votes, which the next leader
    /// would be too. Its next repeat can be two view timeouts away.
    fn extend_view(&mut self, context: &Context) {
        let ViewState { timeout_at, max_timeout_at, .. } = &mut self.view_state;
        let extended_at = context.now.add_us(2 * self.timeouts.get_view_timeout_us());
        *timeout_at = extended_at.min(*max_timeout_at).max(*timeout_at);
    }

    /// Leaves the leader half a view timeout to propose, unless it has.
    pub fn shorten_view(&mut self, context: &Context) {
        if self.pipeline.get_current_block().is_some() {
            return;
        }
        self.view_state.timeout_at = context.now.add_us(self.timeouts.get_view_timeout_us() / 2);
        self.view_state.is_shortened = true;
    }

    /// This node's vote has left `delay_us` after its cause. The other members' disks, links and cores may be
    /// as slow, so they get as long again, and at most a view timeout.
    fn postpone_timeout(&mut self, context: &Context, delay_us: u64) {
        let time = context.now.add_us(delay_us.min(self.timeouts.get_view_timeout_us()));
        self.min_timeout_at = self.min_timeout_at.max(time);
    }

    /// A nullify vote could not leave before the earlier votes are durable.
    fn get_min_timeout_time(&self) -> MonotonicTime {
        if self.voter.has_unsynced_vote() { MonotonicTime::MAX } else { self.min_timeout_at }
    }

    pub fn poll_view_timer(&mut self, context: &Context) {
        if context.now < self.get_min_timeout_time() {
            return;
        }
        if context.now >= self.view_state.leader_check_at {
            self.view_state.leader_check_at = MonotonicTime::MAX;
            let voted_view = context.peers.get_voted_view(self.get_leader());
            if voted_view.0.saturating_add(1 + self.topology.lookahead) < self.get_view().0
                && self.get_leader() != context.get_own_index()
            {
                self.abandon_view_without_proposal();
                self.view_state.has_absent_leader = self.view_state.is_abandoned;
            }
        }
        if context.now >= self.view_state.timeout_at {
            self.view_state.timeout_at = MonotonicTime::MAX;
            self.view_state.has_timed_out = true;
            self.view_state.timed_out_at = Some(context.now);
            self.abandon_view();
        }
    }

    /// Abandons the view, unless its proposal has arrived or its leader is uncertain.
    pub fn abandon_view_without_proposal(&mut self) {
        if self.chain.can_extend_tip(self.get_view()) && self.pipeline.get_current_block().is_none()
        {
            self.abandon_view();
        }
    }

    fn abandon_view(&mut self) {
        if !std::mem::replace(&mut self.view_state.is_abandoned, true) {
            self.events.push_back(Event::ViewAbandoned);
        }
    }
}

/// Proposals.
impl Simplex {
    /// Returns the view, the parent and the term of this node's next notarize vote.
    fn get_next_slot(&self) -> (View, Option<BlockReference>, &Term) {
        match self.pipeline.get_last_block() {
            Some(parent) => (parent.view.next(), Some(parent), &self.next_term),
            None => (self.get_view(), self.chain.get_tip(), &self.term),
        }
    }

    fn get_next_leader(&self) -> MemberIndex {
        self.topology.leader_schedule.get_leader(self.get_next_slot().2)
    }

    /// Returns when this node asks for a block, if it leads the next one and has not asked yet.
    pub fn get_proposal_deadline(&self, context: &Context) -> MonotonicTime {
        let is_due = self.get_next_leader() == context.get_own_index()
            && !self.pipeline.has_requested_block
            && self.can_propose()
            && self.is_proposal_within_lag();
        if is_due { self.next_proposal_at } else { MonotonicTime::MAX }
    }

    pub fn set_matcher_region(&mut self, context: &Context, region: Option<RegionIndex>) {
        self.matcher_region = region;
        self.region_enforced_from = context.now.add_us(REGION_CHANGE_DELAY_US);
    }

    /// Returns whether `header` keeps the lead in a region without the matchers.
    fn retains_wrong_region(&self, context: &Context, header: &BlockHeader) -> bool {
        context.now >= self.region_enforced_from
            && find_retained_region(header)
                .is_some_and(|region| Some(region) != self.matcher_region)
    }

    pub fn request_block(
        &mut self,
        context: &mut Context,
        is_last_block: bool,
        late_voters: &[MemberIndex],
    ) {
        self.pipeline.has_requested_block = true;
        let (view, parent, term) = self.get_next_slot();
        let suspended_region =
            self.suspension.filter(|(_, until)| context.now < *until).map(|(region, _)| region);
        // `is_present` takes a region without votes to be distant. Naming a lost one would cost two views.
        let is_absent = |member| {
            let region = self
                .topology
                .regions
                .get_region(member)
                .filter(|_| self.topology.regions.is_wide_area());
            let silent_view_count =
                self.get_view().0.saturating_sub(context.peers.get_voted_view(member).0);
            !context.peers.is_present(member)
                || late_voters.contains(&member)
                || region.is_some() && region == suspended_region
                || region.is_some()
                    && region == self.matcher_region
                    && silent_view_count > MAX_NEAR_SILENT_VIEW_COUNT
        };
        let is_slow = |member| context.peers.is_slow(member);
        let consensus_data = self.topology.leader_schedule.create_consensus_data(
            *term,
            is_last_block,
            self.matcher_region.filter(|_| !self.must_release_region()),
            is_absent,
            is_slow,
        );
        let max_wait_us = match self.pipeline.get_last_block() {
            None => self.view_state.proposal_due_at.get_us_since(context.now),
            // The voters' wait starts with the notarization of the parent.
            Some(parent) => {
                let pace = Pace::after_block(self.chain.find_header(&parent.digest));
                let stored = self.proposals.find_proposal(&parent.digest);
                let received_at = stored.map_or(context.now, |stored| stored.received_at);
                let notarized_at = received_at.add_us(self.timeouts.get_fast_round_us());
                notarized_at.get_us_since(context.now)
                    + self.timeouts.get_min_proposal_wait_us(pace)
            }
        };
        context.outputs.push(Output::BuildBlock { view, parent, consensus_data, max_wait_us });
    }

    pub fn handle_built_block(&mut self, context: &mut Context, block: Block) {
        let header = block.get_header();
        if header.proposer == context.get_own_index()
            && self.can_propose()
            && self.is_next_block(header)
        {
            self.next_proposal_at = context.now.add_us(context.config.min_block_interval_us);
            self.proposals.insert_proposal(block.clone(), header.proposer, context.now, true);
            self.vote_for_valid_block(context, block);
        }
    }

    /// Returns whether the proposal is genuine and recent.
    pub fn handle_proposal(
        &mut self,
        context: &mut Context,
        sender: MemberIndex,
        Proposal { block, signature }: &Proposal,
    ) -> bool {
        let header = block.get_header();
        if header.view < self.chain.get_tip_view() {
            return false;
        }
        let message = create_proposal_message(context.get_committee(), &block.get_reference());
        if !context.verify_node_signature(header.proposer, message, *signature) {
            context.peers.ban_member(sender);
            return false;
        }
        if header.epoch != context.get_committee().get_epoch() {
            return false;
        }
        // A parent above the tip, in a view that this node reached through nullifications, shows
        // a notarization that it lacks.
        let lacks_parent =
            header.view <= self.get_view() && header.parent_view > self.chain.get_tip_view();
        let claimed_view = match lacks_parent {
            true => self.get_view().next(),
            false => self.compute_signer_view(&Vote::Notarize(block.get_reference())),
        };
        context.peers.record_view_claim(sender, claimed_view);
        if self.proposals.find_proposal(&block.get_digest()).is_none() {
            let is_announced = self.is_from_leader(header)
                && self.proposals.has_announcement_capacity(header.view, header.proposer);
            if is_announced {
                context.outputs.push(Output::BlockReceived(block.clone()));
            }
            self.proposals.insert_proposal(block.clone(), sender, context.now, is_announced);
            self.resolve_tip_header(context);
        } else if self.pipeline.get_current_block() == Some(block.get_reference()) {
            self.extend_view(context);
        }
        true
    }

    /// Returns whether a known parent, notarized or not, makes `header.proposer` the leader of a
    /// view that is current or follows the parent's.
    fn is_from_leader(&self, header: &BlockHeader) -> bool {
        let announced = (self.proposals.find_proposal(&header.parent_digest))
            .filter(|stored| stored.is_announced)
            .map(|stored| stored.block.get_header());
        let parent = self.chain.find_header(&header.parent_digest).or(announced);
        let parent_view = parent.map_or(View(0), |parent| parent.view);
        let is_near =
            header.view.0 <= parent_view.0.max(self.get_view().0 + self.topology.lookahead) + 1;
        if !self.is_in_window(header.view) || !is_near || header.parent_view != parent_view {
            return false;
        }
        self.topology.leader_schedule.is_block_of_term(
            header,
            &self.topology.leader_schedule.compute_term(parent, header.view),
        )
    }

    /// Returns whether `header` has the view and the parent of the next slot. At the anchor, the caller
    /// of this crate checks `parent_digest`.
    fn extends_pipeline(&self, header: &BlockHeader) -> bool {
        let (view, parent, _) = self.get_next_slot();
        header.view == view
            && header.parent_view == parent.map_or(View(0), |parent| parent.view)
            && parent.is_none_or(|parent| parent.digest == header.parent_digest)
    }

    /// Returns whether `header` has the view, the parent and the term of the next slot.
    fn is_next_block(&self, header: &BlockHeader) -> bool {
        self.extends_pipeline(header)
            && self.topology.leader_schedule.is_block_of_term(header, self.get_next_slot().2)
    }

    /// Takes the tip's header from its proposal, if that is stored.
    fn resolve_tip_header(&mut self, context: &mut Context) {
        let Some(tip) = self.chain.get_missing_tip() else { return };
        if let Some(stored) = self.proposals.find_proposal(&tip.digest) {
            self.chain.insert_header(tip, stored.block.get_header().clone());
            context.outputs.extend(self.proposals.announce_block(&tip.digest));
            self.update_term();
        }
    }

    /// Passes the leader's first proposal on for verification. It refuses one that has the wrong
    /// `consensus_data`, or keeps the lead in a region without the matchers. A refusal abandons the
    /// block's view, once that is the current one.
    pub fn review_proposals(&mut self, context: &mut Context) {
        if self.pipeline.review == Review::AwaitingProposal && self.can_notarize() {
            self.review_next_proposal(context);
        }
        if let Review::Refused(block) = self.pipeline.review {
            self.report_refusal(context, block.view);
        }
        if self.pipeline.is_current_block_refused() {
            self.abandon_view();
        }
    }

    fn review_next_proposal(&mut self, context: &mut Context) {
        let (view, leader) = (self.get_next_slot().0, self.get_next_leader());
        let from_leader =
            self.proposals.iter_view(view).map(|stored| &stored.block).find(|block| {
                block.get_header().proposer == leader && self.extends_pipeline(block.get_header())
            });
        let Some(block) = from_leader.cloned() else {
            // The leader lacked a notarization, and cannot propose again.
            let is_stale = |header: &BlockHeader| {
                header.proposer == leader && header.parent_view < self.chain.get_tip_view()
            };
            if self.topology.regions.is_wide_area()
                && view == self.get_view()
                && self.proposals.iter_view(view).any(|it| is_stale(it.block.get_header()))
            {
                self.report_refusal(context, view);
                self.abandon_view();
            }
            return;
        };
        if !self.is_next_block(block.get_header())
            || self.retains_wrong_region(context, block.get_header())
        {
            self.pipeline.review = Review::Refused(block.get_reference());
            return;
        }
        if !self.is_vote_within_lag(block.get_header()) {
            return;
        }
        self.pipeline.review = Review::Verifying(block.get_reference());
        if view == self.get_view() {
            self.start_vote_timer(context);
        }
        context.outputs.extend(self.proposals.announce_block(&block.get_digest()));
        context.outputs.push(Output::VerifyBlock(block));
    }

    /// Logs the notarize vote for `block`. Only a valid verdict releases it.
    pub fn handle_logged_block(&mut self, context: &mut Context, block: BlockReference) {
        if let Some(stored) = self.find_reviewed_block(block).filter(|_| self.can_notarize()) {
            self.voter.mark_unverified(context, block.view);
            self.cast_vote(context, Vote::Notarize(block), Some(stored));
        }
    }

    /// Returns `block` if it is the proposal that is being verified.
    fn find_reviewed_block(&self, block: BlockReference) -> Option<Block> {
        let stored = &self.proposals.find_proposal(&block.digest)?.block;
        (self.pipeline.review == Review::Verifying(block)
            && self.is_next_block(stored.get_header()))
        .then(|| stored.clone())
    }

    pub fn handle_verdict(&mut self, context: &mut Context, block: BlockReference, is_valid: bool) {
        if self.pipeline.review != Review::Verifying(block) {
            return;
        }
        let stored = self.find_reviewed_block(block).filter(|_| is_valid);
        self.pipeline.review =
            if is_valid { Review::Skipped(block) } else { Review::Refused(block) };
        if let Some(stored) = stored {
            self.vote_for_valid_block(context, stored);
        }
    }

    /// Casts or releases the notarize vote for the block of the next slot.
    fn vote_for_valid_block(&mut self, context: &mut Context, block: Block) {
        let (reference, header) = (block.get_reference(), block.get_header());
        if self.can_notarize() {
            self.cast_vote(context, Vote::Notarize(reference), Some(block.clone()));
        }
        self.voter.approve_vote(Vote::Notarize(reference));
        if self.voter.is_last_notarized_block(reference) {
            self.next_term = self.topology.leader_schedule.compute_next_term(Some(header), 0);
            self.pipeline.push_block(reference);
        }
    }
}

/// Votes.
impl Simplex {
    fn can_vote(&self, kind: VoteKind, view: View) -> bool {
        self.get_rules().can_sign(kind, view) && self.is_in_window(view)
    }

    /// Returns whether this node may vote in the next slot.
    fn can_notarize(&self) -> bool {
        self.can_vote(VoteKind::Notarize, self.get_next_slot().0)
            && self.chain.can_extend_tip(self.get_view())
    }

    fn can_propose(&self) -> bool {
        self.can_notarize() && self.get_rules().can_propose(self.get_next_slot().0)
    }

    pub fn cast_finalize_vote(&mut self, context: &mut Context) {
        if let Some(tip) = self.chain.get_tip() {
            self.cast_vote(context, Vote::Finalize(tip), None);
        }
    }

    pub fn cast_nullify_vote(&mut self, context: &mut Context) {
        if self.view_state.is_abandoned {
            self.cast_vote(context, Vote::Nullify(self.get_view()), None);
        }
    }

    /// The only source of new votes. It does nothing if the rules forbid `vote`. `block` is the
    /// block of a notarize vote.
    fn cast_vote(&mut self, context: &mut Context, vote: Vote, block: Option<Block>) {
        if !self.can_vote((&vote).into(), vote.get_view()) {
            return;
        }
        self.voter.record_new_vote(vote);
        if let Some(block) = &block {
            let header = block.get_header();
            assert!(
                self.chain.can_extend_tip(self.get_view()) && self.extends_pipeline(header),
                "the block of {vote:?} does not extend the tip {:?}",
                self.chain.get_tip()
            );
            self.chain.insert_header(block.get_reference(), header.clone());
            self.voter.persist_record(context, VoteRecord::Header(Box::new(header.clone())));
        }
        let proposal = block.filter(|block| block.get_header().proposer == context.get_own_index());
        self.persist_vote(context, vote, proposal);
        self.voter.mark_new_vote();
    }

    fn persist_vote(&mut self, context: &mut Context, vote: Vote, proposal: Option<Block>) {
        for certificate in self.chain.take_unpersisted_certificates() {
            self.voter.persist_record(context, VoteRecord::Certificate(certificate));
        }
        self.voter.persist_vote(context, vote, proposal);
    }

    /// Returns whether it signed a vote.
    pub fn sign_pending_vote(&mut self, context: &Context) -> bool {
        self.voter.sign_pending_vote(context)
    }

    pub fn record_sync(&mut self, record_count: u64) {
        self.voter.record_sync(record_count);
    }

    pub fn release_votes(&mut self, context: &Context) {
        while let Some(block) = self.voter.take_releasable_proposal() {
            let message = create_proposal_message(context.get_committee(), &block.get_reference());
            let signature = context.config.node_signer.sign_message(&message);
            self.events.push_back(Event::ProposalReleased(Proposal { block, signature }));
        }
        while let Some((signed, cast_at)) = self.voter.take_durable_vote() {
            let proposal = match signed.vote {
                Vote::Notarize(block) => self.proposals.find_proposal(&block.digest),
                Vote::Nullify(_) | Vote::Finalize(_) => None,
            };
            let started_at = proposal.map_or(cast_at, |stored| stored.received_at);
            self.postpone_timeout(context, context.now.get_us_since(started_at));
            self.events.push_back(Event::VoteReleased(signed));
        }
    }

    /// Applies the recovery rules to the `answers` of distinct other members.
    pub fn apply_answers(
        &mut self,
        context: &mut Context,
        answers: &[MemberState],
        is_stalled: bool,
    ) {
        self.voter.apply_answers(context, answers, is_stalled);
        if self.get_rules().is_voting() {
            self.enter_view(context, false);
        }
    }

    /// See `VotingRules::apply_restart`.
    pub fn apply_restart(
        &mut self,
        context: &mut Context,
        certified_views: &[View],
        survivor_count: usize,
    ) {
        self.voter.apply_restart(context, certified_views, survivor_count);
        if self.get_rules().is_voting() {
            self.enter_view(context, false);
        }
    }

    pub fn has_nullified_view(&self) -> bool {
        self.voter.has_nullified_view()
    }

    /// Returns whether this node's signature on `vote` would show that the vote log is old.
    pub fn is_vote_missing(&self, vote: &Vote) -> bool {
        self.get_rules().is_vote_missing(vote.into(), vote.get_view())
    }

    pub fn record_missing_vote(&mut self, context: &mut Context, view: View) {
        self.voter.record_missing_vote(context, view);
    }
}
