//! The votes of one kind in one view, and the signature work on them.
//!
//! A pool holds at most one vote, one sum and one relay task per member. Nothing is verified until
//! a quorum is in reach, and then only the total; a failed total is bisected.

use std::collections::{BTreeMap, BTreeSet};

use bexley_crypto::{Committee, Ed25519Check};
use bexley_types::{
    AggregateCertificate, BlsShare, MemberIndex, MonotonicTime, QuorumSignature, SignerBitmap,
    SigningMessage, Vote,
};

use crate::{Broadcast, SignedVote, VoteSignature, create_vote_message};

/// One sender's unverified vote, or sum of votes.
#[derive(Clone)]
pub(crate) struct Contribution {
    pub sender: MemberIndex,
    pub signers: SignerBitmap,
    pub share: BlsShare,
    pub is_sum: bool,
}

/// The state of this node's sum of its row's votes for one root.
pub(crate) struct RelayTask {
    pub vote: Vote,
    pub sent_count: usize,
    pub send_at: MonotonicTime,
}

/// This node's request, as a root, for a quorum of `vote`.
pub(crate) struct Collection {
    pub vote: Vote,
    pub content: Broadcast,
    /// The members that were asked to relay, with the number of their sums that were invalid.
    pub relays: BTreeMap<MemberIndex, u8>,
    pub sums: BTreeMap<MemberIndex, Contribution>,
    pub widening_count: u32,
    pub widen_at: MonotonicTime,
}

#[derive(Default)]
pub(crate) struct VotePool {
    /// This node's vote is here only once it is durable.
    pub votes: BTreeMap<MemberIndex, SignedVote>,
    /// The members that asked for this node's vote.
    pub requesters: BTreeSet<MemberIndex>,
    /// By root.
    pub relay_tasks: BTreeMap<MemberIndex, RelayTask>,
    /// Set once a root rejects a sum: the vote and the share count of the last check.
    pub last_audit: Option<(Vote, usize)>,
    pub collection: Option<Collection>,
    /// A vote that may have a quorum.
    pub candidate: Option<Vote>,
}

/// The result of an attempt at a certificate that failed: the senders of invalid signatures.
#[derive(Default)]
pub(crate) struct InvalidSenders {
    pub voters: Vec<MemberIndex>,
    pub relays: Vec<MemberIndex>,
}

impl VotePool {
    pub fn iter_voters(&self, vote: Vote) -> impl Iterator<Item = (MemberIndex, &VoteSignature)> {
        let matching = self.votes.iter().filter(move |(_, signed)| signed.vote == vote);
        matching.map(|(member, signed)| (*member, &signed.signature))
    }

    fn iter_sums(&self, vote: Vote) -> impl Iterator<Item = &Contribution> {
        let collection = self.collection.iter().filter(move |collection| collection.vote == vote);
        collection.flat_map(|collection| collection.sums.values())
    }

    /// Makes `vote` the candidate if its signers, counted with overlap, reach a quorum.
    pub fn update_candidate(&mut self, vote: Vote, quorum_size: usize) {
        let summed_count: usize = self.iter_sums(vote).map(|sum| sum.signers.count_signers()).sum();
        if summed_count + self.votes.len() >= quorum_size
            && summed_count + self.iter_voters(vote).count() >= quorum_size
        {
            self.candidate = Some(vote);
        }
    }

    pub fn list_shares(&self, vote: Vote, member_count: usize) -> Vec<Contribution> {
        let create_contribution = |(sender, signature): (MemberIndex, &VoteSignature)| {
            let VoteSignature::Bls(share) = *signature else { return None };
            let mut signers = SignerBitmap::new(member_count);
            signers.insert(sender);
            Some(Contribution { sender, signers, share, is_sum: false })
        };
        self.iter_voters(vote).filter_map(create_contribution).collect()
    }

    /// Returns disjoint contributions, the largest first, and their signers.
    pub fn select_disjoint(
        &self,
        vote: Vote,
        member_count: usize,
    ) -> (Vec<Contribution>, SignerBitmap) {
        let mut contributions: Vec<_> = self.iter_sums(vote).cloned().collect();
        contributions.sort_by_cached_key(|sum| std::cmp::Reverse(sum.signers.count_signers()));
        contributions.extend(self.list_shares(vote, member_count));
        let mut signers = SignerBitmap::new(member_count);
        contributions.retain(|contribution| {
            let is_disjoint = signers.is_disjoint(&contribution.signers);
            if is_disjoint {
                signers.merge(&contribution.signers);
            }
            is_disjoint
        });
        (contributions, signers)
    }

    /// Sums the BLS shares of `vote`. An empty error means that there is no quorum yet.
    pub fn create_aggregate(
        &self,
        committee: &Committee,
        vote: Vote,
    ) -> Result<QuorumSignature, InvalidSenders> {
        let (contributions, signers) = self.select_disjoint(vote, committee.get_members().len());
        if signers.count_signers() < committee.get_quorum_size() {
            return Err(InvalidSenders::default());
        }
        let message = create_vote_message(committee, &vote);
        let total = verify_total(committee, &message, &contributions);
        match total.and_then(|total| committee.get_crypto().compress_bls_share(&total)) {
            Some(signature) => {
                Ok(QuorumSignature::Aggregate(AggregateCertificate { signers, signature }))
            }
            None => Err(find_invalid_senders(committee, &message, &contributions)),
        }
    }

    /// Batch-verifies one quorum of the Ed25519 signatures of `vote`, except that of `own_index`.
    pub fn create_list(
        &self,
        committee: &Committee,
        vote: Vote,
        own_index: MemberIndex,
    ) -> Result<QuorumSignature, InvalidSenders> {
        let mut votes: Vec<_> = (self.iter_voters(vote))
            .filter_map(|(member, signature)| match signature {
                VoteSignature::Ed25519(signature) => Some((member, *signature)),
                VoteSignature::Bls(_) => None,
            })
            .collect();
        if votes.len() < committee.get_quorum_size() {
            return Err(InvalidSenders::default());
        }
        votes.sort_by_key(|(member, _)| *member != own_index);
        votes.truncate(committee.get_quorum_size());
        let unverified = &votes[usize::from(votes[0].0 == own_index)..];
        let message = create_vote_message(committee, &vote);
        let checks = unverified.iter().map(|(member, signature)| Ed25519Check {
            public_key: committee.get_node_key(*member),
            message: message.clone(),
            signature: *signature,
        });
        let invalid = committee.get_crypto().find_invalid_ed25519(&checks.collect::<Vec<_>>());
        if !invalid.is_empty() {
            let voters = invalid.into_iter().map(|index| unverified[index].0).collect();
            return Err(InvalidSenders { voters, relays: Vec::new() });
        }
        votes.sort_unstable();
        let mut signers = SignerBitmap::new(committee.get_members().len());
        votes.iter().for_each(|(member, _)| signers.insert(*member));
        let signatures = votes.into_iter().map(|(_, signature)| signature).collect();
        Ok(QuorumSignature::List { signers, signatures })
    }
}

/// Adds disjoint contributions. Returns `None` if there are none, or one is not on the curve.
pub(crate) fn sum_contributions(
    committee: &Committee,
    contributions: &[Contribution],
) -> Option<(SignerBitmap, BlsShare)> {
    let mut signers = contributions.first()?.signers.clone();
    contributions.iter().for_each(|contribution| signers.merge(&contribution.signers));
    let shares: Vec<_> = contributions.iter().map(|contribution| contribution.share).collect();
    Some((signers, committee.get_crypto().sum_bls_shares(&shares)?))
}

pub(crate) fn verify_total(
    committee: &Committee,
    message: &SigningMessage,
    contributions: &[Contribution],
) -> Option<BlsShare> {
    let (signers, total) = sum_contributions(committee, contributions)?;
    committee.get_bls_keys().verify_share(&signers, message, &total).then_some(total)
}

/// Bisects `contributions`, whose total is invalid. Invalid shares that cancel within a half are
/// not found, and leave any sum that includes all of them valid.
pub(crate) fn find_invalid_senders(
    committee: &Committee,
    message: &SigningMessage,
    contributions: &[Contribution],
) -> InvalidSenders {
    let mut invalid = InvalidSenders::default();
    let mut invalid_ranges = vec![contributions];
    while let Some(range) = invalid_ranges.pop() {
        match range {
            [] => {}
            [sum] if sum.is_sum => invalid.relays.push(sum.sender),
            [share] => invalid.voters.push(share.sender),
            _ => {
                let halves: [_; 2] = range.split_at(range.len() / 2).into();
                let is_invalid = |half: &&[_]| verify_total(committee, message, half).is_none();
                invalid_ranges.extend(halves.into_iter().filter(is_invalid));
            }
        }
    }
    invalid
}
