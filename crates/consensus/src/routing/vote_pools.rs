//! The votes that this node has received, and the signature work on them.
//!
//! A pool holds at most one vote per member, of one kind in one view. Nothing is verified until a
//! quorum is in reach, and then only the total; a failed total is bisected.

use std::collections::BTreeMap;

use bexley_crypto::{Committee, Ed25519Check};
use bexley_types::{
    AggregateCertificate, BlsShare, MemberIndex, MonotonicTime, QuorumSignature, SignerBitmap,
    SigningMessage, Tier, View, Vote, VoteCertificate,
};

use crate::{
    SignedVote, VoteKind, VoteSignature, context::Context, create_vote_message, simplex::Simplex,
};

pub(super) type PoolKey = (View, VoteKind);

pub(super) fn get_pool_key(vote: &Vote) -> PoolKey {
    (vote.get_view(), vote.into())
}

/// One sender's unverified vote, or sum of votes.
#[derive(Clone)]
pub(super) struct Contribution {
    pub sender: MemberIndex,
    pub signers: SignerBitmap,
    pub share: BlsShare,
    pub is_sum: bool,
}

/// The result of an attempt at a certificate that failed: the senders of invalid signatures.
#[derive(Default)]
pub(super) struct InvalidSenders {
    pub voters: Vec<MemberIndex>,
    pub relays: Vec<MemberIndex>,
}

impl InvalidSenders {
    /// Returns whether the attempt failed for lack of a quorum.
    pub fn is_empty(&self) -> bool {
        self.voters.is_empty() && self.relays.is_empty()
    }
}

#[derive(Default)]
struct Pool {
    /// This node's vote is here only once it is durable.
    votes: BTreeMap<MemberIndex, SignedVote>,
    /// A vote that may have a quorum.
    candidate: Option<Vote>,
}

#[derive(Default)]
pub(super) struct VotePools {
    pools: BTreeMap<PoolKey, Pool>,
}

impl VotePools {
    pub fn get_deadline(&self) -> MonotonicTime {
        let has_candidate = self.pools.values().any(|pool| pool.candidate.is_some());
        if has_candidate { MonotonicTime(0) } else { MonotonicTime::MAX }
    }

    /// Returns whether the vote is new and in the view window. `summed_count` is the number of its
    /// signers in relays' sums.
    pub fn insert_vote(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        voter: MemberIndex,
        signed: SignedVote,
        summed_count: usize,
    ) -> bool {
        context.peers.record_vote(voter, &signed);
        let vote = signed.vote;
        if !simplex.is_in_window(vote.get_view()) || self.find_vote(&vote, voter).is_some() {
            return false;
        }
        self.pools.entry(get_pool_key(&vote)).or_default().votes.insert(voter, signed);
        if simplex.get_chain().needs_certificate(&vote) {
            self.update_candidate(context, vote, summed_count);
        }
        true
    }

    /// Returns the vote of `voter` that has the kind and view of `vote`.
    pub fn find_vote(&self, vote: &Vote, voter: MemberIndex) -> Option<SignedVote> {
        self.pools.get(&get_pool_key(vote))?.votes.get(&voter).copied()
    }

    pub fn iter_votes_of(&self, voter: MemberIndex) -> impl Iterator<Item = SignedVote> {
        self.pools.values().filter_map(move |pool| pool.votes.get(&voter).copied())
    }

    pub fn iter_voters(&self, vote: Vote) -> impl Iterator<Item = (MemberIndex, &VoteSignature)> {
        let votes = self.pools.get(&get_pool_key(&vote)).into_iter().flat_map(|pool| &pool.votes);
        let matching = votes.filter(move |(_, signed)| signed.vote == vote);
        matching.map(|(member, signed)| (*member, &signed.signature))
    }

    pub fn iter_shares(&self, context: &Context, vote: Vote) -> impl Iterator<Item = Contribution> {
        self.iter_voters(vote).filter_map(|(sender, signature)| {
            let VoteSignature::Bls(share) = *signature else { return None };
            let mut signers = SignerBitmap::new(context.get_member_count());
            signers.insert(sender);
            Some(Contribution { sender, signers, share, is_sum: false })
        })
    }

    /// Makes `vote` the candidate if its voters and `summed_count` together reach a quorum.
    pub fn update_candidate(&mut self, context: &Context, vote: Vote, summed_count: usize) {
        let missing_count = context.get_committee().get_quorum_size().saturating_sub(summed_count);
        let pool = self.pools.entry(get_pool_key(&vote)).or_default();
        if pool.votes.len() >= missing_count
            && pool.votes.values().filter(|signed| signed.vote == vote).count() >= missing_count
        {
            pool.candidate = Some(vote);
        }
    }

    /// Takes the highest candidate that has no certificate.
    pub fn take_candidate(&mut self, simplex: &Simplex) -> Option<Vote> {
        let candidates = self.pools.values_mut().rev().map(|pool| pool.candidate.take());
        candidates.flatten().find(|vote| simplex.get_chain().needs_certificate(vote))
    }

    /// Bans members that sent an invalid signature, and drops their votes.
    pub fn remove_voters(&mut self, context: &mut Context, voters: &[MemberIndex]) {
        for voter in voters {
            context.peers.ban_member(*voter);
            for pool in self.pools.values_mut() {
                pool.votes.remove(voter);
            }
        }
    }

    pub fn prune_views(&mut self, simplex: &Simplex) {
        self.pools.retain(|(view, _), _| simplex.is_in_window(*view));
    }

    /// Returns disjoint contributions from `sums` and the pool, the largest first, and their
    /// signers.
    pub fn select_disjoint(
        &self,
        context: &Context,
        vote: Vote,
        sums: Vec<Contribution>,
    ) -> (Vec<Contribution>, SignerBitmap) {
        let mut contributions = sums;
        contributions.sort_by_cached_key(|sum| std::cmp::Reverse(sum.signers.count_signers()));
        contributions.extend(self.iter_shares(context, vote));
        let mut signers = SignerBitmap::new(context.get_member_count());
        contributions.retain(|contribution| {
            let is_disjoint = signers.is_disjoint(&contribution.signers);
            if is_disjoint {
                signers.merge(&contribution.signers);
            }
            is_disjoint
        });
        (contributions, signers)
    }

    /// Returns a verified certificate from the pool's votes and `sums`.
    pub fn create_certificate(
        &self,
        context: &Context,
        vote: Vote,
        sums: Vec<Contribution>,
    ) -> Result<VoteCertificate, InvalidSenders> {
        let committee = context.get_committee();
        let signature = match committee.get_tier() {
            Tier::Settlement => self.create_aggregate(context, vote, sums)?,
            Tier::OrderLog => self.create_list(context, vote)?,
        };
        let signer_check = committee.check_signers(signature.get_signers());
        assert!(signer_check.is_ok(), "the certificate of {vote:?} has {signer_check:?}");
        Ok(VoteCertificate { epoch: committee.get_epoch(), vote, signature })
    }

    fn create_aggregate(
        &self,
        context: &Context,
        vote: Vote,
        sums: Vec<Contribution>,
    ) -> Result<QuorumSignature, InvalidSenders> {
        let committee = context.get_committee();
        let (contributions, signers) = self.select_disjoint(context, vote, sums);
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

    /// Batch-verifies one quorum of the Ed25519 signatures of `vote`, except this node's.
    fn create_list(
        &self,
        context: &Context,
        vote: Vote,
    ) -> Result<QuorumSignature, InvalidSenders> {
        let (committee, own_index) = (context.get_committee(), context.get_own_index());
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
pub(super) fn sum_contributions(
    committee: &Committee,
    contributions: &[Contribution],
) -> Option<(SignerBitmap, BlsShare)> {
    let mut signers = contributions.first()?.signers.clone();
    contributions.iter().for_each(|contribution| signers.merge(&contribution.signers));
    let shares: Vec<_> = contributions.iter().map(|contribution| contribution.share).collect();
    Some((signers, committee.get_crypto().sum_bls_shares(&shares)?))
}

pub(super) fn verify_total(
    committee: &Committee,
    message: &SigningMessage,
    contributions: &[Contribution],
) -> Option<BlsShare> {
    let (signers, total) = sum_contributions(committee, contributions)?;
    committee.get_bls_keys().verify_share(&signers, message, &total).then_some(total)
}

/// Bisects `contributions`, whose total is invalid. Invalid shares that cancel within a half are
/// not found, and leave any sum that includes all of them valid.
pub(super) fn find_invalid_senders(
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
