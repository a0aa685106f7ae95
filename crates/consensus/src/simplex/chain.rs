//! The verified certificates that still matter: the highest finalization, the highest notarized
//! block (the tip), and the nullifications above it.
//!
//! A node builds on and votes for children of its tip only, and only once every view between the
//! tip and the current view is nullified. A nullification covers `lookahead` views after its own.

use std::collections::{BTreeMap, BTreeSet};

use bexley_types::{
    BlockHeader, BlockHeight, BlockReference, Digest, MAX_CONSENSUS_DATA_BYTES,
    MAX_PAYLOADS_PER_BLOCK, View, Vote, VoteCertificate,
};

use crate::{MAX_CERTIFICATES_PER_MESSAGE, SyncRequest};

#[derive(Default)]
pub(crate) struct Chain {
    lookahead: u64,
    /// The view of the last block that the caller has committed.
    committed_view: View,
    /// May exceed the view of `finalization` after a start.
    finalized_view: View,
    /// Of the block of `finalized_view`, or of the epoch's anchor.
    finalized_height: BlockHeight,
    finalization: Option<VoteCertificate>,
    /// A notarization or a finalization.
    tip_certificate: Option<VoteCertificate>,
    /// Those that cover a view above the tip.
    nullifications: BTreeMap<View, VoteCertificate>,
    /// Every view after the tip, up to this one, is nullified.
    contiguous_view: View,
    /// The headers of the tip and of later blocks for which this node voted.
    headers: BTreeMap<BlockReference, BlockHeader>,
    /// The last header from a peer. It is used if its certificate is verified next.
    offered_header: Option<(BlockReference, BlockHeader)>,
    /// The held certificates that are not in the vote log.
    unpersisted_votes: BTreeSet<Vote>,
}

pub(crate) fn get_block_reference(header: &BlockHeader) -> BlockReference {
    BlockReference { view: header.view, height: header.height, digest: header.compute_digest() }
}

impl Chain {
    pub fn new(lookahead: u64, committed_height: BlockHeight) -> Self {
        Self { lookahead, finalized_height: committed_height, ..Self::default() }
    }

    /// Returns the lowest view whose nullification covers a view above `view`.
    fn find_first_nullification_above(&self, view: View) -> View {
        View(view.0.saturating_add(1).saturating_sub(self.lookahead))
    }

    /// Returns `None` at the epoch's anchor.
    pub fn get_tip(&self) -> Option<BlockReference> {
        match self.tip_certificate.as_ref()?.vote {
            Vote::Notarize(block) | Vote::Finalize(block) => Some(block),
            Vote::Nullify(_) => None,
        }
    }

    pub fn get_tip_view(&self) -> View {
        self.get_tip().map_or(View(0), |tip| tip.view)
    }

    pub fn get_tip_header(&self) -> Option<&BlockHeader> {
        self.headers.get(&self.get_tip()?)
    }

    pub fn get_missing_tip(&self) -> Option<BlockReference> {
        self.get_tip().filter(|tip| !self.headers.contains_key(tip))
    }

    pub fn find_header(&self, digest: &Digest) -> Option<&BlockHeader> {
        self.headers.iter().find(|(block, _)| block.digest == *digest).map(|(_, header)| header)
    }

    pub fn iter_headers(&self) -> impl Iterator<Item = &BlockHeader> {
        self.headers.values()
    }

    pub fn get_finalized_view(&self) -> View {
        self.finalized_view
    }

    /// Returns the number of blocks up to the tip that are not known to be final.
    pub fn get_finality_lag(&self) -> u64 {
        self.get_tip().map_or(0, |tip| tip.height.0.saturating_sub(self.finalized_height.0))
    }

    /// Returns the number of views that are finalized and not yet committed.
    pub fn get_commit_lag(&self) -> u64 {
        self.finalized_view.0 - self.committed_view.0
    }

    pub fn get_highest_certificate(&self) -> Option<&VoteCertificate> {
        self.nullifications.values().next_back().or(self.tip_certificate.as_ref())
    }

    /// Returns whether a block of `view` may have the tip as its parent.
    pub fn can_extend_tip(&self, view: View) -> bool {
        self.contiguous_view.next() == view
            && self.get_tip_view() >= self.finalized_view
            && self.get_missing_tip().is_none()
    }

    /// Returns whether a certificate of `vote` would add anything.
    pub fn needs_certificate(&self, vote: &Vote) -> bool {
        let is_above_tip = vote.get_view() > self.get_tip_view();
        match vote {
            Vote::Notarize(_) => is_above_tip,
            Vote::Nullify(view) => {
                *view >= self.find_first_nullification_above(self.get_tip_view()).max(View(1))
                    && !self.nullifications.contains_key(view)
            }
            Vote::Finalize(block) => is_above_tip || block.view > self.finalized_view,
        }
    }

    pub fn record_committed(&mut self, header: BlockHeader) {
        self.committed_view = self.committed_view.max(header.view);
        self.finalized_view = self.finalized_view.max(header.view);
        self.finalized_height = self.finalized_height.max(header.height);
        self.insert_header(get_block_reference(&header), header);
    }

    pub fn insert_header(&mut self, block: BlockReference, header: BlockHeader) {
        if block.view >= self.get_tip_view() {
            self.headers.insert(block, header);
        }
    }

    /// Accepts an unauthenticated header, which counts only once it is the tip's.
    pub fn offer_header(&mut self, block: BlockReference, header: BlockHeader) {
        let is_within_limits = header.payload_digests.len() <= MAX_PAYLOADS_PER_BLOCK
            && header.consensus_data.len() <= MAX_CONSENSUS_DATA_BYTES;
        self.offered_header = is_within_limits.then_some((block, header));
        self.adopt_offered_header();
    }

    fn adopt_offered_header(&mut self) {
        let tip = self.get_tip();
        self.headers.extend(self.offered_header.take_if(|(block, _)| Some(*block) == tip));
    }

    /// `certificate` is verified, and passed `needs_certificate`.
    pub fn insert_certificate(&mut self, certificate: VoteCertificate) {
        let (vote, view) = (certificate.vote, certificate.vote.get_view());
        assert!(self.needs_certificate(&vote), "the chain does not need a certificate of {vote:?}");
        self.unpersisted_votes.insert(vote);
        if let Vote::Finalize(block) = vote {
            self.finalized_view = self.finalized_view.max(view);
            self.finalized_height = self.finalized_height.max(block.height);
            self.finalization = Some(certificate.clone());
        }
        if let Vote::Nullify(_) = vote {
            self.nullifications.insert(view, certificate);
        } else if view > self.get_tip_view() {
            self.tip_certificate = Some(certificate);
            let first_view = self.find_first_nullification_above(view);
            self.nullifications = self.nullifications.split_off(&first_view);
            self.headers.retain(|block, _| block.view >= view);
            self.unpersisted_votes.retain(|vote| vote.get_view() >= view.min(first_view));
            self.contiguous_view = view;
            self.adopt_offered_header();
        }
        let first_view = self.find_first_nullification_above(self.contiguous_view);
        for (view, _) in self.nullifications.range(first_view..) {
            if *view > self.contiguous_view.next() {
                break;
            }
            self.contiguous_view = View(view.0 + self.lookahead);
        }
    }

    /// Yields the certificates on which a vote in the current view relies.
    pub fn iter_certificates(&self) -> impl Iterator<Item = &VoteCertificate> {
        self.tip_certificate.iter().chain(self.nullifications.values())
    }

    pub fn take_unpersisted_certificates(&mut self) -> Vec<VoteCertificate> {
        let votes = std::mem::take(&mut self.unpersisted_votes);
        self.iter_certificates().filter(|held| votes.contains(&held.vote)).cloned().collect()
    }

    pub fn create_sync_request(&self) -> SyncRequest {
        SyncRequest {
            finalized_view: self.finalized_view,
            contiguous_view: self.contiguous_view,
            tip_view: self.get_tip_view(),
            missing_header: self.get_missing_tip().map(|tip| tip.digest),
            certificate: self.get_highest_certificate().cloned(),
        }
    }

    /// Returns the certificates that the sender of `request` lacks, the highest among them.
    pub fn list_certificates_for(&self, request: &SyncRequest) -> Vec<VoteCertificate> {
        let finalization =
            self.finalization.iter().filter(|held| held.vote.get_view() > request.finalized_view);
        let tip =
            self.tip_certificate.iter().filter(|held| held.vote.get_view() > request.tip_view);
        let first_missing_view = self.find_first_nullification_above(request.contiguous_view);
        let mut nullifications =
            self.nullifications.range(first_missing_view..).map(|(_, held)| held);
        let highest = nullifications.next_back();
        let all = finalization.chain(tip).chain(highest).chain(nullifications);
        let mut certificates: Vec<_> = all.take(MAX_CERTIFICATES_PER_MESSAGE).cloned().collect();
        certificates.dedup_by_key(|certificate| certificate.vote);
        certificates
    }

    /// Returns the highest finalization, the tip's certificate and the highest nullification.
    pub fn list_highest_certificates(&self) -> Vec<VoteCertificate> {
        let nullification = self.nullifications.values().next_back();
        let all = self.finalization.iter().chain(&self.tip_certificate).chain(nullification);
        let mut certificates: Vec<_> = all.cloned().collect();
        certificates.dedup_by_key(|certificate| certificate.vote);
        certificates
    }
}
