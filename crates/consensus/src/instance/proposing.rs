//! Building, receiving and reviewing proposals.
//!
//! A notarize vote goes only to a valid child of the tip, from the leader that the tip and the
//! view determine, when every view between them is nullified.

use bexley_types::{Block, BlockHeader, BlockReference, MemberIndex, MonotonicTime, View, Vote};

use super::Consensus;
use crate::{
    Output, Proposal, VoteKind, create_proposal_message,
    proposals::{MAX_SMALL_PROPOSAL_BYTES, StoredProposal},
};

impl Consensus {
    /// Returns when this node asks for a block, if it leads the view and has not asked yet.
    pub(super) fn get_proposal_deadline(&self) -> MonotonicTime {
        let is_due = self.get_leader() == self.config.member_index
            && !self.view_state.has_requested_block
            && self.can_notarize();
        if is_due { self.next_proposal_at } else { MonotonicTime::MAX }
    }

    fn can_notarize(&self) -> bool {
        let view = self.get_view();
        self.can_vote(VoteKind::Notarize, view) && self.chain.can_extend_tip(view)
    }

    /// At the anchor, the caller of this crate checks `parent_digest`.
    fn is_child_of_tip(&self, header: &BlockHeader) -> bool {
        header.parent_view == self.chain.get_tip_view()
            && self.chain.get_tip().is_none_or(|tip| tip.digest == header.parent_digest)
    }

    /// Returns whether `header` is of the current view and term, on the tip.
    fn is_current_block(&self, header: &BlockHeader) -> bool {
        header.view == self.get_view()
            && self.is_child_of_tip(header)
            && self.schedule.is_block_of_term(header, &self.term)
    }

    pub(super) fn request_block(&mut self) {
        if self.now < self.get_proposal_deadline() {
            return;
        }
        self.view_state.has_requested_block = true;
        if self.term.is_first_block() {
            self.relay_table.reset_routes();
        }
        // Below this, the block interval sets most of the latency.
        let min_duration_us = self.config.min_block_interval_us * 3 / 4;
        let is_slow = !self.grid.is_mesh() && self.view_durations.is_slow_leader(min_duration_us);
        let consensus_data = self
            .schedule
            .create_consensus_data(self.term, is_slow, |member| !self.peers.is_present(member));
        let (view, parent) = (self.get_view(), self.chain.get_tip());
        self.outputs.push(Output::BuildBlock { view, parent, consensus_data });
    }

    pub(super) fn handle_built_block(&mut self, block: Block) {
        let header = block.get_header();
        if header.proposer == self.config.member_index
            && self.can_notarize()
            && self.is_current_block(header)
        {
            self.next_proposal_at = self.now.add_us(self.config.min_block_interval_us);
            self.store_proposal(self.config.member_index, block.clone(), true);
            self.view_state.reviewed_block = Some(block.get_reference());
            self.cast_vote(Vote::Notarize(block.get_reference()), Some(block));
        }
    }

    /// Returns whether the proposal is genuine and recent.
    pub(super) fn handle_proposal(&mut self, sender: MemberIndex, proposal: &Proposal) -> bool {
        let Proposal { block, signature } = proposal;
        let header = block.get_header();
        if header.view < self.chain.get_tip_view() {
            return false;
        }
        let message = create_proposal_message(&self.config.committee, &block.get_reference());
        if !self.verify_node_signature(header.proposer, message, *signature) {
            self.peers.ban_member(sender);
            return false;
        }
        if header.epoch != self.config.committee.get_epoch() {
            return false;
        }
        // A parent above the tip, in a view that this node reached through nullifications, shows
        // a notarization that it lacks.
        let lacks_parent =
            header.view <= self.get_view() && header.parent_view > self.chain.get_tip_view();
        let claimed_view = if lacks_parent { self.get_view().next() } else { header.view };
        self.synchronizer.record_peer_view(sender, claimed_view);
        if self.proposals.find_proposal(&block.get_digest()).is_none() {
            let is_announced = self.is_from_leader(header)
                && self.proposals.has_announcement_capacity(header.view, header.proposer);
            if is_announced {
                self.outputs.push(Output::BlockReceived(block.clone()));
            }
            self.store_proposal(sender, block.clone(), is_announced);
            self.resolve_tip_header();
        }
        true
    }

    /// A relay that lags cannot tell who leads. It still forwards small proposals, under one
    /// request limit for all their senders together.
    pub(super) fn admit_proposal_relay(&mut self, block: &Block) -> bool {
        self.proposals.find_proposal(&block.get_digest()).is_some_and(|stored| {
            stored.is_announced
                || stored.byte_count <= MAX_SMALL_PROPOSAL_BYTES
                    && self.peers.admit_request(self.config.member_index, self.now)
        })
    }

    fn store_proposal(&mut self, sender: MemberIndex, block: Block, is_announced: bool) {
        let byte_count = borsh::object_length(&block).expect("counting bytes cannot fail");
        let received_at = self.now;
        let stored = StoredProposal { block, sender, received_at, byte_count, is_announced };
        self.proposals.insert_proposal(stored);
    }

    /// Returns whether a known parent, notarized or not, makes `header.proposer` the leader of a
    /// view that is current or follows the parent's.
    fn is_from_leader(&self, header: &BlockHeader) -> bool {
        let announced = (self.proposals.find_proposal(&header.parent_digest))
            .filter(|stored| stored.is_announced)
            .map(|stored| stored.block.get_header());
        let parent = self.chain.find_header(&header.parent_digest).or(announced);
        let parent_view = parent.map_or(View(0), |parent| parent.view);
        let is_near = header.view.0 <= parent_view.0.max(self.get_view().0) + 1;
        if !self.is_in_window(header.view) || !is_near || header.parent_view != parent_view {
            return false;
        }
        self.schedule.is_block_of_term(header, &self.schedule.compute_term(parent, header.view))
    }

    fn announce_block(&mut self, block: &BlockReference) {
        self.outputs
            .extend(self.proposals.mark_announced(&block.digest).map(Output::BlockReceived));
    }

    /// Takes the tip's header from its proposal, if that is stored.
    pub(super) fn resolve_tip_header(&mut self) {
        let Some(tip) = self.chain.get_missing_tip() else { return };
        if let Some(stored) = self.proposals.find_proposal(&tip.digest) {
            self.chain.insert_header(tip, stored.block.get_header().clone());
            self.announce_block(&tip);
            self.update_term();
        }
    }

    /// Passes the leader's first proposal on for verification, or abandons the view if that
    /// proposal has the wrong `consensus_data`.
    pub(super) fn review_proposals(&mut self) {
        if self.view_state.reviewed_block.is_some() || !self.can_notarize() {
            return;
        }
        let from_leader =
            self.proposals.iter_view(self.get_view()).map(|stored| &stored.block).find(|block| {
                block.get_header().proposer == self.get_leader()
                    && self.is_child_of_tip(block.get_header())
            });
        let Some(block) = from_leader.cloned() else { return };
        self.view_state.reviewed_block = Some(block.get_reference());
        if !self.is_current_block(block.get_header()) {
            return self.abandon_view();
        }
        if !self.view_state.has_timed_out {
            self.view_state.timeout_at = self.now.add_us(self.timeouts.get_view_timeout_us());
            self.view_state.is_shortened = false;
        }
        self.announce_block(&block.get_reference());
        self.outputs.push(Output::VerifyBlock(block));
    }

    pub(super) fn handle_verdict(&mut self, block: BlockReference, is_valid: bool) {
        if self.view_state.reviewed_block != Some(block) {
            return;
        }
        if !is_valid {
            return self.abandon_view();
        }
        if let Some(stored) = self.proposals.find_proposal(&block.digest)
            && self.can_notarize()
            && self.is_current_block(stored.block.get_header())
        {
            self.cast_vote(Vote::Notarize(block), Some(stored.block.clone()));
        }
    }
}
