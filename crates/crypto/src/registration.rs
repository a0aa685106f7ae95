//! The checks that a set of members passes once, before any certificate relies on its keys.

use std::collections::BTreeSet;

use bexley_types::{
    ChainId, Epoch, MAX_ADDRESS_BYTES, MAX_MATCHER_COUNT, MAX_VALIDATOR_COUNT, MIN_COMMITTEE_SIZE,
    Member, MemberIndex, NodeKey, Tier, create_possession_message,
};

use crate::{BlsSigner, CryptoProvider};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommitteeError {
    #[error("member_count {member_count} is outside {MIN_COMMITTEE_SIZE}..={max_member_count}")]
    InvalidSize { member_count: usize, max_member_count: usize },
    #[error("member {0} repeats an earlier member's node_key")]
    DuplicateNodeKey(MemberIndex),
    #[error("member {0} repeats an earlier member's bls_key")]
    DuplicateBlsKey(MemberIndex),
    #[error("member {0} has an address longer than {MAX_ADDRESS_BYTES} bytes")]
    AddressTooLong(MemberIndex),
    #[error("member {0} has a node_key that is not on the curve or has small order")]
    InvalidNodeKey(MemberIndex),
    #[error("member {0} has an invalid bls_key or proof_of_possession")]
    InvalidPossessionProof(MemberIndex),
    #[error("a bls_key is not a compressed G2 point")]
    MalformedBlsKey,
}

/// Checks the size limits and that no key repeats. It checks no signature.
pub fn check_member_list(tier: Tier, members: &[Member]) -> Result<(), CommitteeError> {
    let max_member_count = match tier {
        Tier::Settlement => MAX_VALIDATOR_COUNT,
        Tier::OrderLog => MAX_MATCHER_COUNT,
    };
    if !(MIN_COMMITTEE_SIZE..=max_member_count).contains(&members.len()) {
        return Err(CommitteeError::InvalidSize { member_count: members.len(), max_member_count });
    }
    let (mut node_keys, mut bls_keys) = (BTreeSet::new(), BTreeSet::new());
    for (member, index) in members.iter().zip((0..).map(MemberIndex)) {
        if !node_keys.insert(&member.node_key) {
            return Err(CommitteeError::DuplicateNodeKey(index));
        }
        if !bls_keys.insert(&member.bls_key) {
            return Err(CommitteeError::DuplicateBlsKey(index));
        }
        if member.peer_address.len().max(member.client_address.len()) > MAX_ADDRESS_BYTES {
            return Err(CommitteeError::AddressTooLong(index));
        }
    }
    Ok(())
}

/// Checks size limits, duplicate keys, address lengths, node keys and proofs of possession. It
/// costs one pairing check per member.
pub fn verify_members(
    crypto: &dyn CryptoProvider,
    registration_id: &ChainId,
    tier: Tier,
    epoch: Epoch,
    members: &[Member],
) -> Result<(), CommitteeError> {
    check_member_list(tier, members)?;
    verify_member_keys(crypto, registration_id, tier, epoch, members)
}

/// Checks the node keys and proofs of possession of `members`, which may be part of a set.
pub(crate) fn verify_member_keys(
    crypto: &dyn CryptoProvider,
    registration_id: &ChainId,
    tier: Tier,
    epoch: Epoch,
    members: &[Member],
) -> Result<(), CommitteeError> {
    for (member, index) in members.iter().zip((0..).map(MemberIndex)) {
        if !crypto.is_valid_ed25519_key(&member.node_key) {
            return Err(CommitteeError::InvalidNodeKey(index));
        }
        let Member { node_key, bls_key, proof_of_possession, .. } = member;
        let message = create_possession_message(registration_id, tier, epoch, node_key, bls_key);
        if !crypto.verify_possession(bls_key, &message, proof_of_possession) {
            return Err(CommitteeError::InvalidPossessionProof(index));
        }
    }
    Ok(())
}

/// Returns a member whose proof of possession is valid for `registration_id`, `tier` and `epoch`.
pub fn create_member(
    registration_id: &ChainId,
    tier: Tier,
    epoch: Epoch,
    node_key: NodeKey,
    bls: &dyn BlsSigner,
    peer_address: String,
    client_address: String,
) -> Member {
    let bls_key = bls.get_public_key();
    let message = create_possession_message(registration_id, tier, epoch, &node_key, &bls_key);
    let proof_of_possession = bls.prove_possession(&message);
    Member { node_key, bls_key, proof_of_possession, peer_address, client_address }
}
