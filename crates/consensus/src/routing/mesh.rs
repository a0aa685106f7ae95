//! Routing for a small committee: each vote goes to every member, each member forms its own
//! certificates, and nothing is relayed.

use std::collections::BTreeSet;

use bexley_types::{MemberIndex, MonotonicTime, Vote, VoteCertificate};

use super::{
    Formation, Router, late_voters::LateVoters, view_durations::ViewDurations,
    vote_pools::VotePools,
};
use crate::{Broadcast, Hop, Message, Proposal, SignedVote, context::Context, simplex::Simplex};

pub(super) struct MeshRouter {
    pools: VotePools,
    view_durations: ViewDurations,
    late_voters: LateVoters,
}

impl MeshRouter {
    pub fn new(context: &Context) -> Self {
        let (pools, view_durations) = Default::default();
        Self { pools, view_durations, late_voters: LateVoters::new(context.get_member_count()) }
    }
}

impl Router for MeshRouter {
    fn is_relaying(&self) -> bool {
        false
    }

    fn get_deadline(&self) -> MonotonicTime {
        self.pools.get_deadline()
    }

    fn send_proposal(&mut self, context: &mut Context, _: &Simplex, proposal: Proposal) {
        let members = BTreeSet::from_iter(context.list_own_row());
        context.send_broadcast(members, Hop::Direct, Broadcast::Proposal(proposal));
    }

    /// The next proposal waits for the leader's certificate, so the leader's packet leaves first.
    fn send_vote(&mut self, context: &mut Context, simplex: &Simplex, signed: SignedVote) {
        let mut members = context.list_own_row();
        members.sort_by_key(|member| *member != simplex.get_leader());
        context.send_message(members, Message::Vote(signed));
    }

    fn insert_vote(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        voter: MemberIndex,
        signed: SignedVote,
    ) {
        // A vote from far ahead would hide its sender's later ones.
        if let Vote::Notarize(block) = signed.vote
            && block.view <= simplex.get_view().next()
        {
            self.late_voters.record_notarize_vote(voter, block.view, context.now);
        }
        self.pools.insert_vote(context, simplex, voter, signed, 0);
    }

    fn form_certificate(&mut self, context: &mut Context, simplex: &Simplex) -> Formation {
        let Some(vote) = self.pools.take_candidate(simplex) else { return Formation::NoCandidate };
        match self.pools.create_certificate(context, vote, Vec::new()) {
            Ok(certificate) => return Formation::Formed(certificate),
            Err(invalid) if invalid.is_empty() => {}
            Err(invalid) => {
                self.pools.remove_voters(context, &invalid.voters);
                self.pools.update_candidate(context, vote, 0);
            }
        }
        Formation::Failed
    }

    /// A finalize vote tells the others that its view is notarized. A node that has abandoned the
    /// view casts none, so it sends the certificate. Otherwise Byzantine members that vote only to
    /// this node keep it a view ahead, where it times out before each proposal.
    fn observe_certificate(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        certificate: &VoteCertificate,
    ) {
        if !matches!(certificate.vote, Vote::Notarize(block) if block.view == simplex.get_view()) {
            return;
        }
        self.late_voters.record_notarization(simplex.get_view(), context.now);
        let duration_us = context.now.get_us_since(simplex.get_view_state().entered_at);
        self.view_durations
            .record_duration(duration_us, simplex.get_leader() == context.get_own_index());
        if simplex.get_rules().is_voting() && simplex.get_view_state().is_abandoned {
            let content = Broadcast::Certificate(certificate.clone());
            context.send_broadcast(context.list_own_row(), Hop::Direct, content);
        }
    }

    fn should_end_term(&self, _: &Context) -> bool {
        self.view_durations.is_much_slower_leader()
    }

    /// Across regions, a vote is late by its distance.
    fn list_late_voters(&self, context: &Context) -> Vec<MemberIndex> {
        match context.topology.regions.is_wide_area() {
            true => Vec::new(),
            false => self.late_voters.select_members(|member| !context.peers.is_present(member)),
        }
    }

    fn prune_views(&mut self, simplex: &Simplex) {
        self.pools.prune_views(simplex);
    }

    /// There is no limit: nothing is forwarded, and a node that lags receives many views at once.
    fn admit_broadcast(
        &mut self,
        _: &mut Context,
        _: &Simplex,
        _: MemberIndex,
        hop: &Hop,
        _: &Broadcast,
    ) -> bool {
        *hop == Hop::Direct
    }

    fn repeat_votes(&mut self, context: &mut Context, simplex: &Simplex) {
        if !simplex.get_view_state().is_abandoned {
            return;
        }
        for signed in self.pools.iter_votes_of(context.get_own_index()) {
            if simplex.get_chain().needs_certificate(&signed.vote) {
                context.send_message(context.list_own_row(), Message::Vote(signed));
            }
        }
    }

    fn has_leader_failed(&self, context: &Context, simplex: &Simplex) -> bool {
        !context.peers.is_reachable(simplex.get_leader())
    }
}
