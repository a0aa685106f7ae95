//! Routing for a large committee, along two-hop trees in the grid.
//!
//! The `Collector` is this node as the root of a tree, and the `Relay` is this node in the trees of
//! others. When a view fails, one root at a time asks for the nullify votes: first the next leaders,
//! then the other members in an order that depends on the view alone. Across regions, `regional`
//! adds a root in each one.

mod collector;
mod regional;
mod relay;
mod relay_table;
mod sum_pools;

use std::sync::Arc;

use bexley_types::{
    BlockReference, BlsShare, MILLISECOND_US, MemberIndex, MonotonicTime, SignerBitmap, Vote,
    VoteCertificate,
};

use self::{
    collector::{Collector, Route},
    regional::{Forwarding, MAX_CANDIDATE_COUNT, RegionalViews},
    relay::Relay,
};
use super::{
    Formation, Router,
    view_durations::ViewDurations,
    vote_pools::{Contribution, InvalidSenders, VotePools},
};
use crate::{
    Broadcast, Hop, Message, Proposal, RegionalRoutes, SignedVote, context::Context,
    simplex::Simplex,
};

/// This many upcoming leaders ask half a widening delay apart. The first live one leads next.
const SUCCESSOR_ROOT_COUNT: u64 = 5;
/// This many other roots follow quickly. The later ones serve a long outage.
const EARLY_ROOT_COUNT: u64 = 2;
/// The time between two early roots, in widening delays.
const EARLY_ROOT_SPACING: u64 = 2;
/// A root may dial hundreds of members, so an outage has few roots.
const LATE_ROOT_SPACING_US: u64 = 1_500 * MILLISECOND_US;

pub(super) struct GridRouter {
    pools: VotePools,
    collector: Collector,
    relay: Relay,
    regional_views: RegionalViews,
    view_durations: ViewDurations,
    is_next_leader: bool,
    /// When this node next asks for the current view's nullify votes as a root.
    nullify_request_at: MonotonicTime,
    /// A finalization that this node publishes. It leaves in the next poll, so that the caller first
    /// commits the block and announces it to the nodes whose clients wait for it.
    unsent_finalization: Option<(VoteCertificate, Vec<Route>)>,
}

impl GridRouter {
    pub fn new(context: &Context) -> Self {
        Self {
            pools: VotePools::default(),
            collector: Collector::new(context),
            relay: Relay::default(),
            regional_views: RegionalViews::default(),
            view_durations: ViewDurations::default(),
            is_next_leader: false,
            nullify_request_at: MonotonicTime::MAX,
            unsent_finalization: None,
        }
    }

    fn request_nullify_votes(&mut self, context: &mut Context, simplex: &Simplex) {
        let cycle_us = LATE_ROOT_SPACING_US * context.get_member_count() as u64;
        self.nullify_request_at = context.now.add_us(cycle_us);
        let view = simplex.get_view();
        let certificate = simplex.get_chain().get_highest_certificate().cloned();
        let content = Broadcast::NullifyRequest { view, certificate };
        // Voters wait only briefly for a leader that did not sign. If a live one is left out, those
        // behind its dead relays nullify while the others notarize, and neither has a quorum.
        let routes = Vec::from_iter(simplex.find_successor(1).map(|leader| (leader, Hop::Direct)));
        self.send_content(context, simplex, content, routes);
    }

    /// See `Collector::send_content`. Across regions, a root may be the relay of its own row.
    fn send_content(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        content: Broadcast,
        extra_routes: Vec<Route>,
    ) -> Option<Arc<RegionalRoutes>> {
        let routes = self.collector.send_content(context, simplex, content.clone(), extra_routes);
        if self.collector.get_own_relay(context) == Some(context.get_own_index()) {
            self.relay.forward_to_row(context, simplex, context.get_own_index(), content);
        }
        routes
    }

    /// This node is `leader` or one of the relays of `routes`.
    fn adopt_regional_routes(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        (block, leader): (BlockReference, MemberIndex),
        routes: Arc<RegionalRoutes>,
    ) {
        if !self.regional_views.insert_routes(block, leader, routes.clone()) {
            return;
        }
        let own_index = context.get_own_index();
        let own_relay = routes.relays[context.topology.grid.get_row_index(own_index)];
        // The row's finalize votes can precede the leader's notarization.
        for vote in [Vote::Notarize(block), Vote::Finalize(block)] {
            let roots = routes.list_roots(&vote);
            if own_relay == own_index {
                self.relay.start_task(context, simplex, &self.pools, leader, vote, roots);
            } else {
                self.relay.register_requester(context, simplex, &self.pools, own_relay, vote);
            }
            if leader == own_index || roots.contains(&own_index) {
                self.collector.sums.add_relays(vote, routes.relays.iter().copied());
                self.update_candidate(context, vote);
            }
        }
    }

    fn update_candidate(&mut self, context: &Context, vote: Vote) {
        self.pools.update_candidate(context, vote, self.collector.sums.count_signers(vote));
    }

    /// Sends `certificate` down this node's whole tree.
    fn broadcast_certificate(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        certificate: VoteCertificate,
    ) {
        let mut routes =
            self.collector.adopt_working_routes(context, &self.pools, certificate.vote);
        // The voters' wait for the next leader has begun, and its row's relay may be dead.
        if matches!(certificate.vote, Vote::Nullify(_)) && context.topology.regions.is_wide_area() {
            routes.push((simplex.get_leader(), Hop::Direct));
        }
        // The commit of a block that ends the epoch drops this instance.
        if let Vote::Finalize(block) = certificate.vote
            && let Some(stored) = simplex.get_proposals().find_proposal(&block.digest)
            && stored.block.get_header().get_epoch_end().is_none()
        {
            self.unsent_finalization = Some((certificate, routes));
        } else {
            let content = Broadcast::Certificate(certificate);
            self.send_content(context, simplex, content, routes);
        }
    }
}

impl Router for GridRouter {
    fn is_relaying(&self) -> bool {
        true
    }

    fn get_deadline(&self) -> MonotonicTime {
        if self.unsent_finalization.is_some() {
            return MonotonicTime(0);
        }
        (self.pools.get_deadline())
            .min(self.collector.get_deadline())
            .min(self.relay.get_deadline())
            .min(self.nullify_request_at)
    }

    fn send_proposal(&mut self, context: &mut Context, simplex: &Simplex, proposal: Proposal) {
        let (block, content) = (proposal.block.get_reference(), Broadcast::Proposal(proposal));
        if let Some(routes) = self.send_content(context, simplex, content, Vec::new()) {
            self.adopt_regional_routes(context, simplex, (block, context.get_own_index()), routes);
        }
    }

    fn send_vote(&mut self, context: &mut Context, simplex: &Simplex, signed: SignedVote) {
        if simplex.is_in_window(signed.vote.get_view()) {
            context.send_message(self.relay.iter_requesters(&signed.vote), Message::Vote(signed));
        }
    }

    fn insert_vote(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        voter: MemberIndex,
        signed: SignedVote,
    ) {
        let summed_count = self.collector.sums.count_signers(signed.vote);
        if self.pools.insert_vote(context, simplex, voter, signed, summed_count) {
            self.relay.schedule_sums(context, simplex, &self.pools, signed.vote);
        }
    }

    fn form_certificate(&mut self, context: &mut Context, simplex: &Simplex) -> Formation {
        let Some(vote) = self.pools.take_candidate(simplex) else { return Formation::NoCandidate };
        let relays = self.collector.sums.find_invalid_suspects(context, vote);
        let result = match relays.is_empty() {
            true => {
                self.pools.create_certificate(context, vote, self.collector.sums.list_sums(vote))
            }
            false => Err(InvalidSenders { voters: Vec::new(), relays }),
        };
        match result {
            Ok(certificate) => return Formation::Formed(certificate),
            Err(invalid) if invalid.is_empty() => {}
            Err(invalid) => {
                self.pools.remove_voters(context, &invalid.voters);
                self.collector.reject_sums(context, simplex, vote, &invalid.relays);
                self.update_candidate(context, vote);
            }
        }
        Formation::Failed
    }

    fn observe_certificate(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        certificate: &VoteCertificate,
    ) {
        context.peers.record_first_voters(certificate.signature.get_signers());
        if let Vote::Finalize(block) = certificate.vote
            && let Some(stored) = simplex.get_proposals().find_proposal(&block.digest)
        {
            let is_own_block = stored.block.get_header().proposer == context.get_own_index();
            let duration_us = context.now.get_us_since(stored.received_at);
            self.view_durations.record_duration(duration_us, is_own_block);
        }
        let Some(leader) = self.regional_views.find_leader(&certificate.vote) else { return };
        if leader == context.get_own_index() {
            self.broadcast_certificate(context, simplex, certificate.clone());
        } else if self.regional_views.share_certificate(context, certificate) {
            let content = Broadcast::Certificate(certificate.clone());
            self.relay.forward_to_row(context, simplex, leader, content);
        }
        self.relay.finish_tasks(context, &mut self.pools, &certificate.vote);
    }

    fn prune_views(&mut self, simplex: &Simplex) {
        self.pools.prune_views(simplex);
        self.collector.prune_views(simplex);
        self.relay.prune_views(simplex);
    }

    fn admit_broadcast(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        sender: MemberIndex,
        hop: &Hop,
        content: &Broadcast,
    ) -> bool {
        let is_valid_route = match hop {
            Hop::Direct | Hop::ToRelay => true,
            Hop::FromRelay => context.is_in_own_row(sender),
            Hop::ToRegionalRelay(routes) => {
                matches!(content, Broadcast::Proposal(_))
                    && routes.is_well_formed(&context.topology.grid, context.get_own_index())
            }
        };
        if !context.peers.admit_request(sender, context.now) || !is_valid_route {
            return false;
        }
        if let Broadcast::Certificate(certificate) = content {
            self.relay.end_task(sender, &certificate.vote);
        }
        // A member that holds a regional root's certificate may no longer cast the requested vote.
        let may_lack_vote = matches!(content, Broadcast::NullifyRequest { .. })
            || context.topology.regions.is_wide_area() && *hop != Hop::FromRelay;
        let chain = simplex.get_chain();
        if may_lack_vote
            && content.get_requested_vote().is_some_and(|it| !chain.needs_certificate(&it))
        {
            let certificates = chain.list_highest_certificates();
            context.send_message([sender], Message::SyncResponse { certificates, header: None });
        }
        true
    }

    fn relay_broadcast(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        sender: MemberIndex,
        hop: Hop,
        content: Broadcast,
    ) {
        match (hop, &content) {
            (Hop::Direct | Hop::FromRelay, _) => {
                if let Some(vote) = content.get_requested_vote() {
                    self.relay.register_requester(context, simplex, &self.pools, sender, vote);
                }
            }
            (Hop::ToRegionalRelay(routes), Broadcast::Proposal(proposal)) => {
                let block = proposal.block.get_reference();
                self.relay.serve_row(context, simplex, &self.pools, sender, content);
                if simplex
                    .get_proposals()
                    .find_proposal(&block.digest)
                    .is_some_and(|it| it.is_announced)
                {
                    self.adopt_regional_routes(context, simplex, (block, sender), routes);
                }
            }
            (_, Broadcast::Certificate(certificate)) => {
                match self.regional_views.select_forwarding(sender, certificate) {
                    Forwarding::ServeAsNewRequest => {
                        self.relay.serve_row(context, simplex, &self.pools, sender, content);
                    }
                    Forwarding::ForwardToRow => {
                        self.relay.forward_to_row(context, simplex, sender, content);
                    }
                    Forwarding::Skip => {}
                }
            }
            _ => self.relay.serve_row(context, simplex, &self.pools, sender, content),
        }
    }

    fn publish_certificate(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        certificate: VoteCertificate,
    ) {
        // `observe_certificate` has sent a certificate of a block with regional routes.
        if self.regional_views.find_leader(&certificate.vote).is_none() {
            self.broadcast_certificate(context, simplex, certificate);
        }
    }

    fn send_finalization(&mut self, context: &mut Context, simplex: &Simplex) -> bool {
        let Some((certificate, routes)) = self.unsent_finalization.take() else { return false };
        self.send_content(context, simplex, Broadcast::Certificate(certificate), routes);
        true
    }

    fn handle_sum(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        sender: MemberIndex,
        vote: Vote,
        signers: SignerBitmap,
        share: BlsShare,
    ) {
        let row = context.topology.grid.get_row(sender);
        let signer_count = row.iter().filter(|member| signers.contains(**member)).count();
        if !signers.is_well_formed(context.get_member_count())
            || signer_count == 0
            || signer_count != signers.count_signers()
        {
            return context.peers.ban_member(sender);
        }
        if self.regional_views.has_route(&vote, sender, context.get_own_index()) {
            context.peers.record_summed_votes(&signers, vote.get_view(), context.now);
        }
        let sum = Contribution { sender, signers, share, is_sum: true };
        if self.collector.insert_sum(context, simplex, vote, sum) {
            self.update_candidate(context, vote);
        }
    }

    fn handle_rejected_sum(&mut self, context: &mut Context, root: MemberIndex, vote: Vote) {
        self.relay.handle_rejected_sum(context, root, vote);
    }

    fn prepare_relay(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        sender: MemberIndex,
        mut roots: Vec<MemberIndex>,
    ) {
        // The dial may have outlasted the previous term.
        let leaders = [Some(simplex.get_leader()), simplex.find_successor(1)];
        if leaders.contains(&Some(sender)) && context.peers.admit_request(sender, context.now) {
            roots.truncate(MAX_CANDIDATE_COUNT);
            roots.retain(|root| context.is_peer(*root) && !context.is_neighbor(*root));
            let certificates = Vec::new();
            context.send_message(roots, Message::SyncResponse { certificates, header: None });
        }
    }

    fn send_due_sums(&mut self, context: &mut Context) -> bool {
        self.relay.send_due_sums(context, &mut self.pools)
    }

    fn poll_timers(&mut self, context: &mut Context, simplex: &Simplex) {
        if context.now >= self.nullify_request_at {
            self.request_nullify_votes(context, simplex);
        }
        self.collector.widen_due_collections(context, simplex, &self.pools);
    }

    fn route_around(&mut self, context: &mut Context, member: MemberIndex) {
        self.collector.route_around(context, member);
    }

    fn list_relays(&self, context: &Context, simplex: &Simplex) -> Vec<MemberIndex> {
        self.collector.list_relays(context, simplex)
    }

    fn is_finalizing_root(&self, context: &Context, block: &BlockReference) -> bool {
        self.regional_views.is_finalizing_root(block, context.get_own_index())
    }

    fn should_end_term(&self, context: &Context) -> bool {
        // A term's last block must mark a lost region's members. Below three quarters of the block
        // interval, that interval sets most of the latency. Across regions, healthy leaders differ by little.
        let percent = if context.topology.regions.is_wide_area() { 105 } else { 100 };
        context.peers.observes_all_regions()
            && self
                .view_durations
                .is_slow_leader(context.config.min_block_interval_us * 3 / 4, percent)
    }

    fn handle_view_entry(&mut self, context: &mut Context, simplex: &Simplex) {
        self.nullify_request_at = MonotonicTime::MAX;
        let is_next_leader = context.topology.regions.is_wide_area()
            && simplex.find_successor(1) == Some(context.get_own_index());
        // One view later, a standby agrees that this node leads next.
        if std::mem::replace(&mut self.is_next_leader, is_next_leader) && is_next_leader {
            self.collector.prepare_routes(context);
        }
    }

    fn handle_abandoned_view(&mut self, context: &Context, simplex: &Simplex) {
        // While a cluster starts nobody votes, so a root would dial every member for nothing.
        if !simplex.get_rules().is_voting() {
            return;
        }
        self.nullify_request_at = context.now.add_us(compute_root_delay_us(context, simplex));
    }
}

/// Returns the time from abandoning a view until this node asks for its nullify votes.
fn compute_root_delay_us(context: &Context, simplex: &Simplex) -> u64 {
    let (own_index, delay_us) =
        (context.get_own_index(), simplex.get_timeouts().get_widening_delay_us());
    // It may be the only one that knows of the refusals.
    if simplex.get_leader() == own_index && simplex.is_view_contested() {
        return 0;
    }
    let is_own_turn = |index: &u64| simplex.find_successor(index + 1) == Some(own_index);
    if let Some(index) = (0..SUCCESSOR_ROOT_COUNT).find(is_own_turn) {
        return index * delay_us / 2;
    }
    let rank = simplex.compute_rank(own_index);
    let early_count = (rank + 1).min(EARLY_ROOT_COUNT);
    (SUCCESSOR_ROOT_COUNT / 2 + early_count * EARLY_ROOT_SPACING) * delay_us
        + (rank + 1 - early_count) * LATE_ROOT_SPACING_US
}
