//! The file in which an operator publishes a member.

use std::path::PathBuf;

use anyhow::{Result, anyhow, ensure};
use bexley_crypto::{Committee, CryptoProvider, Ed25519Check, Ed25519Signer, NativeCrypto};
use bexley_node::check_public_address;
use bexley_terminal::files::read_versioned_file;
use bexley_types::{
    ChainId, Ed25519Signature, Member, MemberRegion, RegionName, SigningDomain, SigningMessage,
};
use serde::{Deserialize, Serialize};

#[derive(Deserialize, Serialize)]
pub struct MemberRecord {
    #[serde(flatten)]
    member: Member,
    #[serde(skip_serializing_if = "Option::is_none")]
    region: Option<RegionName>,
    /// By `node_key`, since the proof of possession shows only who holds `bls_key`.
    #[serde(skip_serializing_if = "Option::is_none")]
    node_signature: Option<Ed25519Signature>,
}

impl MemberRecord {
    pub fn new(member: Member, region: Option<RegionName>) -> Self {
        Self { member, region, node_signature: None }
    }

    fn create_signing_message(&self, chain_id: &ChainId) -> SigningMessage {
        SigningMessage::new(SigningDomain::MemberRecord, chain_id, &self.member)
    }

    pub fn add_signature(&mut self, chain_id: &ChainId, node_signer: &dyn Ed25519Signer) {
        self.node_signature =
            Some(node_signer.sign_message(&self.create_signing_message(chain_id)));
    }

    fn has_valid_signature(&self, chain_id: &ChainId) -> bool {
        let (public_key, message) = (self.member.node_key, self.create_signing_message(chain_id));
        self.node_signature.is_some_and(|signature| {
            NativeCrypto.verify_ed25519(&Ed25519Check { public_key, message, signature })
        })
    }
}

/// Checks the addresses, which no proof of possession covers.
pub fn read_members(paths: &[PathBuf]) -> Result<Vec<Member>> {
    let read_member = |path: &PathBuf| {
        let MemberRecord { member, .. } = read_versioned_file(path)?;
        check_public_address("peer_address", Some(&member.peer_address))
            .and(check_public_address("client_address", Some(&member.client_address)))
            .map_err(|message| anyhow!("{}: {message}", path.display()))?;
        Ok(member)
    };
    paths.iter().map(read_member).collect()
}

/// Omits the records without a region.
pub fn read_regions(paths: &[PathBuf]) -> Result<Vec<MemberRegion>> {
    let read_region = |path: &PathBuf| {
        let MemberRecord { member, region, .. } = read_versioned_file(path)?;
        Ok(region.map(|region| MemberRegion { node_key: member.node_key, region }))
    };
    paths.iter().map(read_region).filter_map(Result::transpose).collect()
}

/// Fails if a record would replace one of `validators` without the signature of its node key.
pub fn check_replacements(
    paths: &[PathBuf],
    chain_id: &ChainId,
    validators: &Committee,
) -> Result<()> {
    for path in paths {
        let record: MemberRecord = read_versioned_file(path)?;
        let node_key = record.member.node_key;
        ensure!(
            validators.find_member(&node_key).is_none() || record.has_valid_signature(chain_id),
            "{} would replace the validator {node_key}, but has no valid node_signature of that key; \
             its operator must run `admin create-member` with version 0.3.1 or later",
            path.display()
        );
    }
    Ok(())
}
