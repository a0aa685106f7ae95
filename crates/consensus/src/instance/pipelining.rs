//! One vote per block within a leader's term, in a grid with `uses_pipelined_votes`.
//!
//! The leader sends the notarization of view `v` inside its proposal of `v + 1`, whose header asks
//! for [`Vote::Pipelined`]. A node signs that vote only if it may sign both its parts, a notarize
//! vote in `v + 1` and a finalize vote in `v`, so Simplex's safety argument applies unchanged. A
//! node that nullified `v`, or whose floor covers `v`, abstains from the proposal.
//!
//! The leader runs an ordinary finalize round instead at the end of its term, after a round so slow
//! that members may have nullified it, and when it has no block within the deferral delay. A term's
//! first block is never pipelined, so a faulty leader cannot make members abstain in the next term.

use bexley_types::{
    Block, BlockHeader, BlockHeight, BlockReference, MonotonicTime, View, Vote, VoteCertificate,
    decode_value,
};

use super::{Consensus, collection::Route};
use crate::{VoteKind, leaders::Term};

pub(super) struct DeferredNotarization {
    certificate: VoteCertificate,
    routes: Vec<Route>,
    broadcast_at: MonotonicTime,
}

fn is_pipelined_block(header: &BlockHeader) -> bool {
    decode_value(&header.consensus_data).is_ok_and(|term: Term| term.is_pipelined)
}

/// Returns the vote that the proposal of `block` asks for. The signed header alone determines it,
/// so a relay cannot split the votes for one block.
pub fn create_block_vote(block: &Block) -> Vote {
    let (header, block) = (block.get_header(), block.get_reference());
    if !is_pipelined_block(header) {
        return Vote::Notarize(block);
    }
    let height = BlockHeight(header.height.0.saturating_sub(1));
    let parent = BlockReference { view: header.parent_view, height, digest: header.parent_digest };
    Vote::Pipelined { block, parent }
}

impl Consensus {
    fn is_pipelining(&self) -> bool {
        self.config.uses_pipelined_votes && !self.grid.is_mesh()
    }

    /// `header` is of the current view and term.
    pub(super) fn is_pipelining_permitted(&self, header: &BlockHeader) -> bool {
        !is_pipelined_block(header) || self.is_pipelining() && !self.term.is_first_block()
    }

    pub(super) fn is_forbidden_pipelined_vote(&self, vote: &Vote) -> bool {
        let Vote::Pipelined { block, parent } = *vote else { return false };
        Some(parent) != self.chain.get_tip()
            || parent.view.next() != block.view
            || !self.rules.can_sign_pipelined(block.view)
    }

    /// With pipelining, a node signs a separate finalize vote only when a root asks for it.
    pub(super) fn is_finalize_vote_due(&self, tip: &BlockReference) -> bool {
        !self.is_pipelining()
            || self.pools.get(&(tip.view, VoteKind::Finalize)).is_some_and(|pool| {
                pool.collection.is_some()
                    || !pool.requesters.is_empty()
                    || !pool.relay_tasks.is_empty()
            })
    }

    /// The delay is at most a quarter of the view timeout.
    fn compute_deferral_deadline(&self) -> MonotonicTime {
        self.now.add_us(self.timeouts.get_widening_delay_us() / 2)
    }

    /// This node has just formed and accepted the certificate of `vote`.
    pub(super) fn can_defer_notarization(&self, vote: &Vote) -> bool {
        let tip = vote.get_notarized_block().filter(|block| Some(*block) == self.chain.get_tip());
        let Some(stored) = tip.and_then(|tip| self.proposals.find_proposal(&tip.digest)) else {
            return false;
        };
        self.is_pipelining()
            && !self.term.is_first_block()
            && self.rules.can_sign_pipelined(self.get_view())
            && self.get_proposal_deadline() < self.compute_deferral_deadline()
            && self.now.get_us_since(stored.received_at) <= self.timeouts.get_view_timeout_us() / 2
    }

    pub(super) fn defer_notarization(&mut self, certificate: VoteCertificate, routes: Vec<Route>) {
        let broadcast_at = self.compute_deferral_deadline();
        self.view_state.deferred_notarization =
            Some(DeferredNotarization { certificate, routes, broadcast_at });
    }

    /// Returns `None` unless `view` is the current view.
    pub(super) fn take_deferred_notarization(
        &mut self,
        view: View,
    ) -> Option<(VoteCertificate, Vec<Route>)> {
        let is_current = view == self.get_view();
        let deferred = self.view_state.deferred_notarization.take_if(|_| is_current)?;
        Some((deferred.certificate, deferred.routes))
    }

    pub(super) fn get_deferral_deadline(&self) -> MonotonicTime {
        let deferred = self.view_state.deferred_notarization.as_ref();
        deferred.map_or(MonotonicTime::MAX, |deferred| deferred.broadcast_at)
    }

    pub(super) fn poll_deferred_notarization(&mut self) {
        if self.now >= self.get_deferral_deadline()
            && let Some((certificate, routes)) = self.take_deferred_notarization(self.get_view())
        {
            self.broadcast_certificate(certificate, routes);
        }
    }
}
