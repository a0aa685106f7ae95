//! This node's votes and its vote log.
//!
//! `cast_vote` is the only source of new votes. A vote leaves the node, and counts toward a
//! certificate, only after the log is synced up to its record.

use bexley_types::{Block, Tier, View, Vote};

use super::Consensus;
use crate::{
    Broadcast, Message, Proposal, SignedVote, VoteKind, VoteRecord, VoteSignature,
    chain::get_block_reference, create_proposal_message, create_vote_message,
};

pub(super) struct PendingVote {
    vote: Vote,
    /// The number of records that must be durable first.
    record_count: u64,
    /// Made while the log syncs.
    signature: Option<VoteSignature>,
    /// This node's proposal, which leaves with the vote.
    proposal: Option<Block>,
}

impl PendingVote {
    pub fn is_unsigned(&self) -> bool {
        self.signature.is_none()
    }
}

impl Consensus {
    /// Returns everything that a restart needs after older records are deleted.
    pub fn export_records(&self) -> Vec<VoteRecord> {
        let floors = [
            VoteRecord::Floor(self.rules.get_binding_floor()),
            VoteRecord::MissingVote(self.rules.get_missing_vote_view()),
        ];
        let certificates = self.chain.iter_certificates().cloned().map(VoteRecord::Certificate);
        let headers = self.chain.iter_headers().cloned().map(Box::new).map(VoteRecord::Header);
        let votes = self.last_votes.values().copied().map(VoteRecord::Vote);
        floors.into_iter().chain(certificates).chain(headers).chain(votes).collect()
    }

    pub(super) fn replay_records(&mut self, records: Vec<VoteRecord>) {
        let committed = &self.config.committed;
        if committed.epoch == self.config.committee.get_epoch() && committed.view > View(0) {
            self.chain.record_committed(committed.clone());
        }
        for record in records {
            match record {
                VoteRecord::Vote(vote) => self.record_own_vote(vote),
                VoteRecord::Certificate(certificate) => self.replay_certificate(certificate),
                VoteRecord::Header(header) => {
                    self.chain.insert_header(get_block_reference(&header), *header);
                }
                VoteRecord::Floor(floor) => self.rules.record_binding_floor(floor),
                VoteRecord::MissingVote(view) => self.rules.record_missing_vote(view),
            }
        }
        self.enter_view();
        // The last votes may be needed for a quorum. They are persisted again, because a record
        // can survive a crash of the process without being durable.
        for vote in self.last_votes.clone().into_values() {
            if self.is_in_window(vote.get_view()) {
                self.persist_vote(vote, None);
            }
        }
    }

    fn record_own_vote(&mut self, vote: Vote) {
        self.rules.record_vote((&vote).into(), vote.get_view());
        let last_vote = self.last_votes.entry((&vote).into()).or_insert(vote);
        *last_vote = vote.max(*last_vote);
    }

    pub(super) fn can_vote(&self, kind: VoteKind, view: View) -> bool {
        self.rules.can_sign(kind, view) && self.is_in_window(view)
    }

    /// Does nothing if the rules forbid `vote`. `block` is the block of a notarize vote.
    pub(super) fn cast_vote(&mut self, vote: Vote, block: Option<Block>) {
        if !self.can_vote((&vote).into(), vote.get_view()) {
            return;
        }
        self.record_own_vote(vote);
        if let Some(block) = &block {
            self.chain.insert_header(block.get_reference(), block.get_header().clone());
            self.persist_record(VoteRecord::Header(Box::new(block.get_header().clone())));
        }
        let own_index = self.config.member_index;
        self.persist_vote(vote, block.filter(|block| block.get_header().proposer == own_index));
    }

    fn persist_vote(&mut self, vote: Vote, proposal: Option<Block>) {
        for certificate in self.chain.take_unpersisted_certificates() {
            self.persist_record(VoteRecord::Certificate(certificate));
        }
        self.persist_record(VoteRecord::Vote(vote));
        let record_count = self.persisted_count;
        self.pending_votes.push_back(PendingVote { vote, record_count, signature: None, proposal });
    }

    pub(super) fn cast_finalize_vote(&mut self) {
        if let Some(tip) = self.chain.get_tip() {
            self.cast_vote(Vote::Finalize(tip), None);
        }
    }

    /// Returns whether it signed a vote.
    pub(super) fn sign_pending_vote(&mut self) -> bool {
        let Some(pending) = self.pending_votes.iter_mut().find(|vote| vote.is_unsigned()) else {
            return false;
        };
        let message = create_vote_message(&self.config.committee, &pending.vote);
        pending.signature = Some(match self.config.committee.get_tier() {
            Tier::Settlement => VoteSignature::Bls(self.config.bls_signer.sign_message(&message)),
            Tier::OrderLog => {
                VoteSignature::Ed25519(self.config.node_signer.sign_message(&message))
            }
        });
        true
    }

    /// Sends the votes that are signed and durable.
    pub(super) fn release_votes(&mut self) {
        while let Some(&PendingVote { vote, record_count, signature: Some(signature), .. }) =
            self.pending_votes.front()
            && record_count <= self.synced_count
        {
            if let Some(block) = self.pending_votes.pop_front().and_then(|vote| vote.proposal) {
                self.send_proposal(block);
            }
            let signed = SignedVote { vote, signature };
            let recipients = match self.grid.is_mesh() {
                true => self.list_own_row(),
                false => self
                    .open_pool(&vote)
                    .iter()
                    .flat_map(|pool| &pool.requesters)
                    .copied()
                    .collect(),
            };
            self.send_message(recipients, Message::Vote(signed));
            self.insert_vote(self.config.member_index, signed);
        }
    }

    fn send_proposal(&mut self, block: Block) {
        let reference = block.get_reference();
        let message = create_proposal_message(&self.config.committee, &reference);
        let signature = self.config.node_signer.sign_message(&message);
        let content = Broadcast::Proposal(Proposal { block, signature });
        self.start_collection(Vote::Notarize(reference), content, Vec::new());
    }
}
