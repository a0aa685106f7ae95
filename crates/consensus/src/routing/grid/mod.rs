//! Routing for a large committee, along two-hop trees in the grid.
//!
//! The `Collector` is this node as the root of a tree, and the `Relay` is this node in the trees of
//! others. When a view fails, one root at a time asks for the nullify votes: first the next leaders,
//! then the other members in an order that depends on the view alone.

mod collector;
mod relay;
mod relay_table;

use bexley_types::{
    BlsShare, MILLISECOND_US, MemberIndex, MonotonicTime, SignerBitmap, Vote, VoteCertificate,
};

use self::{
    collector::{Collector, Route},
    relay::Relay,
};
use super::{Formation, Router, view_durations::ViewDurations, vote_pools::VotePools};
use crate::{Broadcast, Hop, Message, Proposal, SignedVote, context::Context, simplex::Simplex};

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
    view_durations: ViewDurations,
    /// When this node next asks for the current view's nullify votes as a root.
    nullify_request_at: MonotonicTime,
    /// A finalization that this node formed. It leaves in the next poll, so that the caller first
    /// commits the block and announces it to the nodes whose clients wait for it.
    unsent_finalization: Option<(VoteCertificate, Vec<Route>)>,
}

impl GridRouter {
    pub fn new(context: &Context) -> Self {
        Self {
            pools: VotePools::default(),
            collector: Collector::new(context),
            relay: Relay::default(),
            view_durations: ViewDurations::default(),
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
        self.collector.send_content(context, simplex, content, routes);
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
        self.collector.send_content(context, simplex, Broadcast::Proposal(proposal), Vec::new());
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
        let summed_count = self.collector.count_summed_signers(signed.vote);
        if self.pools.insert_vote(context, simplex, voter, signed, summed_count) {
            self.relay.schedule_sums(context, simplex, &self.pools, signed.vote);
        }
    }

    fn form_certificate(&mut self, context: &mut Context, simplex: &Simplex) -> Formation {
        let Some(vote) = self.pools.take_candidate(simplex) else { return Formation::NoCandidate };
        match self.pools.create_certificate(context, vote, self.collector.list_sums(vote)) {
            Ok(certificate) => return Formation::Formed(certificate),
            Err(invalid) if invalid.is_empty() => {}
            Err(invalid) => {
                self.pools.remove_voters(context, &invalid.voters);
                self.collector.reject_sums(context, simplex, vote, &invalid.relays);
                let summed_count = self.collector.count_summed_signers(vote);
                self.pools.update_candidate(context, vote, summed_count);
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
        hop: Hop,
        content: &Broadcast,
    ) -> bool {
        let is_admitted = context.peers.admit_request(sender, context.now)
            && (hop != Hop::FromRelay || context.is_in_own_row(sender));
        let chain = simplex.get_chain();
        match content {
            Broadcast::Certificate(certificate) if is_admitted => {
                self.relay.end_task(sender, &certificate.vote);
            }
            Broadcast::NullifyRequest { view, .. }
                if is_admitted && !chain.needs_certificate(&Vote::Nullify(*view)) =>
            {
                let certificates = chain.list_highest_certificates();
                context
                    .send_message([sender], Message::SyncResponse { certificates, header: None });
            }
            _ => {}
        }
        is_admitted
    }

    fn relay_broadcast(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        sender: MemberIndex,
        hop: Hop,
        content: Broadcast,
    ) {
        match hop {
            Hop::ToRelay => self.relay.serve_row(context, simplex, &self.pools, sender, content),
            Hop::Direct | Hop::FromRelay => {
                if let Some(vote) = content.get_requested_vote() {
                    self.relay.register_requester(context, simplex, &self.pools, sender, vote);
                }
            }
        }
    }

    fn publish_certificate(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        certificate: VoteCertificate,
    ) {
        let routes = self.collector.adopt_working_routes(context, &self.pools, certificate.vote);
        // The commit of a block that ends the epoch drops this instance.
        if let Vote::Finalize(block) = certificate.vote
            && let Some(stored) = simplex.get_proposals().find_proposal(&block.digest)
            && stored.block.get_header().get_epoch_end().is_none()
        {
            self.unsent_finalization = Some((certificate, routes));
        } else {
            self.collector.send_content(
                context,
                simplex,
                Broadcast::Certificate(certificate),
                routes,
            );
        }
    }

    fn send_finalization(&mut self, context: &mut Context, simplex: &Simplex) -> bool {
        let Some((certificate, routes)) = self.unsent_finalization.take() else { return false };
        self.collector.send_content(context, simplex, Broadcast::Certificate(certificate), routes);
        true
    }

    fn handle_sum(
        &mut self,
        context: &mut Context,
        sender: MemberIndex,
        vote: Vote,
        signers: SignerBitmap,
        sum: BlsShare,
    ) {
        if self.collector.insert_sum(context, sender, vote, signers, sum) {
            self.pools.update_candidate(context, vote, self.collector.count_summed_signers(vote));
        }
    }

    fn handle_rejected_sum(&mut self, context: &mut Context, root: MemberIndex, vote: Vote) {
        self.relay.handle_rejected_sum(context, root, vote);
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

    fn should_end_term(&self, context: &Context) -> bool {
        // Below this, the block interval sets most of the latency.
        self.view_durations.is_slow_leader(context.config.min_block_interval_us * 3 / 4)
    }

    fn handle_view_entry(&mut self) {
        self.nullify_request_at = MonotonicTime::MAX;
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
    let is_own_turn = |index: &u64| simplex.find_successor(index + 1) == Some(own_index);
    if let Some(index) = (0..SUCCESSOR_ROOT_COUNT).find(is_own_turn) {
        return index * delay_us / 2;
    }
    let rank = simplex.compute_rank(own_index);
    let early_count = (rank + 1).min(EARLY_ROOT_COUNT);
    (SUCCESSOR_ROOT_COUNT / 2 + early_count * EARLY_ROOT_SPACING) * delay_us
        + (rank + 1 - early_count) * LATE_ROOT_SPACING_US
}
