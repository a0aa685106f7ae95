//! How proposals, votes and certificates travel between the members.
//!
//! A router decides who receives what, and gathers votes into certificates. It reads the protocol's
//! state and never changes it. Safety needs only that `VotePools` verifies what it certifies.

mod grid;
mod late_voters;
mod mesh;
mod view_durations;
mod vote_pools;

use bexley_types::{
    BlockReference, BlsShare, MemberIndex, MonotonicTime, SignerBitmap, Vote, VoteCertificate,
};

use self::{grid::GridRouter, mesh::MeshRouter};
use crate::{Broadcast, Hop, Proposal, SignedVote, context::Context, simplex::Simplex};

pub(crate) fn create_router(context: &Context) -> Box<dyn Router> {
    match context.topology.grid.is_mesh() {
        true => Box::new(MeshRouter::new(context)),
        false => Box::new(GridRouter::new(context)),
    }
}

/// The result of an attempt at a certificate.
pub(crate) enum Formation {
    NoCandidate,
    /// The votes overlapped, or some were invalid and are dropped.
    Failed,
    Formed(VoteCertificate),
}

/// A method with a default serves only one of the two routers.
pub(crate) trait Router: Send {
    /// Returns whether members forward each other's broadcasts and votes.
    fn is_relaying(&self) -> bool;

    fn get_deadline(&self) -> MonotonicTime;

    /// Sends this node's durable proposal.
    fn send_proposal(&mut self, context: &mut Context, simplex: &Simplex, proposal: Proposal);

    /// Sends this node's durable vote.
    fn send_vote(&mut self, context: &mut Context, simplex: &Simplex, signed: SignedVote);

    /// Keeps the first vote of `voter` of each kind in each view. It is not verified yet.
    fn insert_vote(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        voter: MemberIndex,
        signed: SignedVote,
    );

    /// Tries the highest vote that may have a quorum.
    fn form_certificate(&mut self, context: &mut Context, simplex: &Simplex) -> Formation;

    /// Sees each new certificate before `simplex` accepts it.
    fn observe_certificate(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        certificate: &VoteCertificate,
    );

    /// Drops the state of views that are certified or outside the window.
    fn prune_views(&mut self, simplex: &Simplex);

    /// Returns whether a broadcast came along a valid route, and within its sender's limit.
    fn admit_broadcast(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        sender: MemberIndex,
        hop: &Hop,
        content: &Broadcast,
    ) -> bool;

    /// Forwards an admitted and well-formed broadcast, and returns the vote that it asks for.
    fn relay_broadcast(
        &mut self,
        _context: &mut Context,
        _simplex: &Simplex,
        _sender: MemberIndex,
        _hop: Hop,
        _content: Broadcast,
    ) {
    }

    /// Sends a certificate that this node formed, after `simplex` has accepted it.
    fn publish_certificate(
        &mut self,
        _context: &mut Context,
        _simplex: &Simplex,
        _certificate: VoteCertificate,
    ) {
    }

    fn handle_sum(
        &mut self,
        _context: &mut Context,
        _simplex: &Simplex,
        _sender: MemberIndex,
        _vote: Vote,
        _signers: SignerBitmap,
        _sum: BlsShare,
    ) {
    }

    fn handle_rejected_sum(&mut self, _context: &mut Context, _root: MemberIndex, _vote: Vote) {}

    /// See `Message::PrepareRelay`.
    fn prepare_relay(
        &mut self,
        _context: &mut Context,
        _simplex: &Simplex,
        _sender: MemberIndex,
        _roots: Vec<MemberIndex>,
    ) {
    }

    /// Returns whether `publish_certificate` had left a finalization to send.
    fn send_finalization(&mut self, _context: &mut Context, _simplex: &Simplex) -> bool {
        false
    }

    /// Returns whether it sent a sum.
    fn send_due_sums(&mut self, _context: &mut Context) -> bool {
        false
    }

    fn poll_timers(&mut self, _context: &mut Context, _simplex: &Simplex) {}

    /// Called with each synchronization request, because a stall may come from lost votes.
    fn repeat_votes(&mut self, _context: &mut Context, _simplex: &Simplex) {}

    /// The link to `member` has closed.
    fn route_around(&mut self, _context: &mut Context, _member: MemberIndex) {}

    /// See `Consensus::list_relays`.
    fn list_relays(&self, context: &Context, _simplex: &Simplex) -> Vec<MemberIndex> {
        vec![context.get_own_index()]
    }

    /// Returns whether this node forms the finalization of `block` for the matchers' region.
    fn is_finalizing_root(&self, _context: &Context, _block: &BlockReference) -> bool {
        false
    }

    /// Returns whether this node's next block should be the last of its term.
    fn should_end_term(&self, context: &Context) -> bool;

    /// Returns present members whose terms this node's next block skips.
    fn list_late_voters(&self, _context: &Context) -> Vec<MemberIndex> {
        Vec::new()
    }

    /// Returns whether the leader has failed in a way that a whole quorum observes.
    fn has_leader_failed(&self, _context: &Context, _simplex: &Simplex) -> bool {
        false
    }

    fn handle_view_entry(&mut self, _context: &mut Context, _simplex: &Simplex) {}

    fn handle_abandoned_view(&mut self, _context: &Context, _simplex: &Simplex) {}
}
