//! Committee membership and quorum arithmetic.

use crate::{
    BlsPublicKey, BlsSignature, ChainId, Digest, Epoch, HashDomain, MemberIndex, NodeKey,
    SigningDomain, SigningMessage, hash_value, wire_types,
};

pub const MIN_COMMITTEE_SIZE: usize = 4;
pub const MAX_MATCHER_COUNT: usize = 64;
pub const MAX_VALIDATOR_COUNT: usize = 1_000;
pub const MAX_ADDRESS_BYTES: usize = 255;
/// Any 3 of them let a node prune, so 4 can be down.
pub const DEFAULT_ARCHIVE_VALIDATOR_COUNT: usize = 7;
pub const DEFAULT_ARCHIVE_MATCHER_COUNT: usize = 3;

/// The number of Byzantine members that a committee of `member_count` tolerates.
pub const fn compute_fault_limit(member_count: usize) -> usize {
    member_count.saturating_sub(1) / 3
}

pub const fn compute_quorum_size(member_count: usize) -> usize {
    member_count - compute_fault_limit(member_count)
}

wire_types! {
    /// Names a committee and the chain on which it agrees.
    #[derive(Copy, PartialOrd, Ord, Hash)]
    pub enum Tier {
        /// The validators and their chain of settlement blocks.
        Settlement,
        /// The matchers and their log of requests.
        OrderLog,
    }

    /// A validator or a matcher.
    pub struct Member {
        /// Authenticates connections, proposals and a matcher's votes.
        pub node_key: NodeKey,
        /// Signs a validator's votes, or one epoch of a matcher's receipt batches.
        pub bls_key: BlsPublicKey,
        /// A signature over [`create_possession_message`].
        pub proof_of_possession: BlsSignature,
        /// `host:port` for other nodes.
        pub peer_address: String,
        /// `host:port` for the SDK.
        pub client_address: String,
    }

    pub struct MatcherSet {
        pub epoch: Epoch,
        pub members: Vec<Member>,
    }
}

impl MatcherSet {
    pub fn compute_digest(&self) -> Digest {
        hash_value(HashDomain::MatcherSet, self)
    }

    pub fn find_member(&self, node_key: &NodeKey) -> Option<MemberIndex> {
        let index = self.members.iter().position(|member| member.node_key == *node_key)?;
        Some(MemberIndex(index as u16))
    }
}

/// Commits to `sets`, which are those of every epoch that has been active, ascending.
pub fn hash_matcher_sets<'a>(sets: impl IntoIterator<Item = &'a MatcherSet>) -> Digest {
    let digests: Vec<_> = sets.into_iter().map(MatcherSet::compute_digest).collect();
    hash_value(HashDomain::MatcherSetList, &digests)
}

/// Binds `bls_key` to a chain, a tier, an epoch and its owner. Genesis members sign before the
/// chain ID exists, so they pass [`crate::compute_genesis_registration_id`] as `chain_id`.
pub fn create_possession_message(
    chain_id: &ChainId,
    tier: Tier,
    epoch: Epoch,
    node_key: &NodeKey,
    bls_key: &BlsPublicKey,
) -> SigningMessage {
    let payload = (tier, epoch, node_key, bls_key);
    SigningMessage::new(SigningDomain::ProofOfPossession, chain_id, &payload)
}
