//! The checks that a genesis header passes before a node or a client trusts it.
//!
//! Without a proof of possession, one member could register `x·G` minus the other members' keys,
//! and then sign for the whole committee.

mod cache;

use std::collections::BTreeSet;

use bexley_crypto::{CommitteeError, CryptoProvider, verify_members};
use bexley_types::{
    Ed25519PublicKey, Epoch, GenesisHeader, GovernanceKeys, NodeKey, Tier,
    compute_genesis_registration_id,
};
pub use cache::verify_genesis_cached;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("the {role} records, counted from 0, are invalid for chain {chain_name:?}: {error}")]
    InvalidMembers { role: &'static str, chain_name: String, error: CommitteeError },
    #[error("the matchers have epoch {0}, expected 0")]
    InvalidMatcherEpoch(Epoch),
    #[error("node_key {0} has two roles")]
    NodeKeyInBothTiers(NodeKey),
    #[error("the governance threshold {threshold} is not from 1 to the key count {key_count}")]
    InvalidThreshold { threshold: u16, key_count: usize },
    #[error("governance key {0} is not a valid key")]
    InvalidGovernanceKey(Ed25519PublicKey),
    #[error("governance key {0} is listed twice")]
    DuplicateGovernanceKey(Ed25519PublicKey),
}

/// Checks every key that `genesis` gives authority to. It costs one pairing check per member.
pub fn verify_genesis(
    crypto: &dyn CryptoProvider,
    genesis: &GenesisHeader,
) -> Result<(), GenesisError> {
    check_governance(crypto, &genesis.governance)?;
    let GenesisHeader { chain_name, validators, matchers, .. } = genesis;
    if matchers.epoch != Epoch(0) {
        return Err(GenesisError::InvalidMatcherEpoch(matchers.epoch));
    }
    let registration_id = compute_genesis_registration_id(chain_name);
    for (tier, role, members) in [
        (Tier::Settlement, "validator", validators),
        (Tier::OrderLog, "matcher", &matchers.members),
    ] {
        verify_members(crypto, &registration_id, tier, Epoch(0), members).map_err(|error| {
            GenesisError::InvalidMembers { role, chain_name: chain_name.clone(), error }
        })?;
    }
    match validators.iter().find(|member| matchers.find_member(&member.node_key).is_some()) {
        Some(member) => Err(GenesisError::NodeKeyInBothTiers(member.node_key)),
        None => Ok(()),
    }
}

fn check_governance(
    crypto: &dyn CryptoProvider,
    &GovernanceKeys { ref keys, threshold }: &GovernanceKeys,
) -> Result<(), GenesisError> {
    if !(1..=keys.len()).contains(&usize::from(threshold)) {
        return Err(GenesisError::InvalidThreshold { threshold, key_count: keys.len() });
    }
    let mut distinct_keys = BTreeSet::new();
    for key in keys {
        // Under ZIP-215, anyone can sign for a key of small order.
        if !crypto.is_valid_ed25519_key(key) {
            return Err(GenesisError::InvalidGovernanceKey(*key));
        }
        if !distinct_keys.insert(key) {
            return Err(GenesisError::DuplicateGovernanceKey(*key));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests;
