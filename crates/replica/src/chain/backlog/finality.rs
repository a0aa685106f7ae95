//! The vote log's evidence that its blocks are final. Block logs are synced only at a compaction, so
//! after a power loss it proves the newest final blocks without a peer or another vote.

use std::collections::{BTreeMap, BTreeSet};

use bexley_consensus::VoteRecord;
use bexley_types::{
    BlockHeader, BlockHeight, BlockReference, Digest, Epoch, FinalityProof, Vote, VoteCertificate,
};

use super::can_follow;

/// The empty descendants of an epoch's last block share heights with the next epoch.
type BlockPosition = (Epoch, BlockHeight);

pub(in crate::chain) enum Finality {
    Final(FinalityProof),
    /// Another block of that height is final.
    Conflicting,
    Unknown,
}

#[derive(Clone, Default)]
pub(in crate::chain) struct FinalityRecords {
    /// Verified finalizations, normally those that the vote log held at the start.
    certificates: BTreeMap<BlockPosition, VoteCertificate>,
    /// The highest one that consensus has reported. It does so only once.
    last_reported: Option<(BlockPosition, VoteCertificate)>,
    /// They link a block to a descendant's finalization.
    headers: BTreeMap<Digest, BlockHeader>,
    /// This node's finalize votes above every finalization. Another node may have formed one from them.
    own_votes: BTreeSet<(Epoch, BlockReference)>,
}

/// Returns the block that `certificate` finalizes.
fn find_block(certificate: &VoteCertificate) -> Option<BlockReference> {
    match certificate.vote {
        Vote::Finalize(block) => Some(block),
        Vote::Notarize(_) | Vote::Nullify(_) => None,
    }
}

fn find_position(certificate: &VoteCertificate) -> Option<BlockPosition> {
    Some((certificate.epoch, find_block(certificate)?.height))
}

impl FinalityRecords {
    /// Ignores a record that says nothing about finality.
    pub fn add_record(&mut self, epoch: Epoch, record: &VoteRecord) {
        match record {
            VoteRecord::Certificate(certificate) => {
                if let Some(position) = find_position(certificate) {
                    self.certificates.insert(position, certificate.clone());
                    self.discard_superseded_votes(position);
                }
            }
            VoteRecord::Header(header) => self.add_header(header),
            VoteRecord::Vote(Vote::Finalize(block))
                if self.find_certificate((epoch, block.height)).is_none() =>
            {
                self.own_votes.insert((epoch, *block));
            }
            _ => {}
        }
    }

    pub fn add_header(&mut self, header: &BlockHeader) {
        self.headers.insert(header.compute_digest(), header.clone());
    }

    pub fn find_header(&self, digest: &Digest) -> Option<&BlockHeader> {
        self.headers.get(digest)
    }

    pub fn record_reported(&mut self, certificate: &VoteCertificate) {
        let last_position = self.last_reported.as_ref().map(|(position, _)| *position);
        if let Some(position) = find_position(certificate).filter(|it| Some(*it) > last_position) {
            self.last_reported = Some((position, certificate.clone()));
            self.discard_superseded_votes(position);
        }
    }

    fn discard_superseded_votes(&mut self, (final_epoch, final_height): BlockPosition) {
        self.own_votes
            .retain(|(epoch, block)| *epoch != final_epoch || block.height > final_height);
    }

    pub fn merge_records(&mut self, other: Self) {
        self.certificates.extend(other.certificates.into_iter().chain(other.last_reported));
        self.headers.extend(other.headers);
        self.own_votes.extend(other.own_votes);
    }

    pub fn iter_own_votes(&self) -> impl Iterator<Item = (Epoch, BlockReference)> {
        self.own_votes.iter().copied()
    }

    /// Yields the highest finalization of each epoch.
    pub fn iter_last_finalizations(&self) -> impl Iterator<Item = BlockPosition> {
        let heights: BTreeMap<_, _> = self.certificates.keys().copied().collect();
        heights.into_iter()
    }

    /// Returns the height of the highest finalization, or 0.
    pub fn get_final_height(&self) -> BlockHeight {
        let positions = self.certificates.keys().next_back().into_iter();
        let positions = positions.chain(self.last_reported.as_ref().map(|(position, _)| position));
        positions.max().map_or(BlockHeight(0), |(_, height)| *height)
    }

    /// Returns the lowest finalization that can extend `committed`, with its block.
    pub fn find_next_certificate(
        &self,
        committed: &BlockHeader,
    ) -> Option<(BlockReference, &VoteCertificate)> {
        let last_reported = self.last_reported.iter().map(|(position, it)| (position, it));
        (self.certificates.iter().chain(last_reported))
            .find(|((epoch, height), _)| {
                *height > committed.height && can_follow(committed, *epoch)
            })
            .and_then(|(_, certificate)| Some((find_block(certificate)?, certificate)))
    }

    /// Returns the lowest finalization of `epoch` from `height` on.
    pub fn find_certificate(&self, (epoch, height): BlockPosition) -> Option<&VoteCertificate> {
        let positions = (epoch, height)..=(epoch, BlockHeight(u64::MAX));
        let last_reported = self.last_reported.as_ref().filter(|it| positions.contains(&it.0));
        (self.certificates.range(positions).next().map(|(_, certificate)| certificate))
            .or(last_reported.map(|(_, certificate)| certificate))
    }

    pub fn prove_finality(&self, header: &BlockHeader) -> Finality {
        let Some(certificate @ VoteCertificate { vote: Vote::Finalize(block), .. }) =
            self.find_certificate((header.epoch, header.height))
        else {
            return Finality::Unknown;
        };
        let (mut digest, mut descendants) = (block.digest, Vec::new());
        for _ in header.height.0..block.height.0 {
            let Some(descendant) = self.headers.get(&digest) else { return Finality::Unknown };
            digest = descendant.parent_digest;
            descendants.push(descendant.clone());
        }
        if digest != header.compute_digest() {
            return Finality::Conflicting;
        }
        descendants.reverse();
        Finality::Final(FinalityProof { descendants, certificate: certificate.clone() })
    }

    /// Keeps the records of the blocks whose epoch and height `is_needed` accepts.
    pub fn retain_records(&mut self, is_needed: impl Fn(Epoch, BlockHeight) -> bool) {
        self.certificates.retain(|(epoch, height), _| is_needed(*epoch, *height));
        self.last_reported.take_if(|((epoch, height), _)| !is_needed(*epoch, *height));
        self.headers.retain(|_, header| is_needed(header.epoch, header.height));
        self.own_votes.retain(|(epoch, block)| is_needed(*epoch, block.height));
    }

    /// Yields everything that `add_record` needs after a restart.
    pub fn iter_records(&self) -> impl Iterator<Item = (Epoch, VoteRecord)> {
        let headers =
            self.headers.values().map(|it| (it.epoch, VoteRecord::Header(it.clone().into())));
        let certificates = (self.certificates.values())
            .chain(self.last_reported.as_ref().map(|(_, certificate)| certificate))
            .map(|it| (it.epoch, VoteRecord::Certificate(it.clone())));
        let votes =
            self.iter_own_votes().map(|(epoch, it)| (epoch, VoteRecord::Vote(Vote::Finalize(it))));
        headers.chain(certificates).chain(votes)
    }
}
