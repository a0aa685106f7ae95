//! Verification of one committee's certificates.
//!
//! The quorum is computed from the member count, and the bitmap that is counted is the one that
//! selects the keys. The members come from the genesis header or from finalized ledger state, so
//! their proofs of possession were checked at registration and are not checked again.

use std::{collections::BTreeMap, fmt, sync::Arc};

use bexley_types::{
    AggregateCertificate, BlockHeader, BlockHeight, ChainId, Digest, Ed25519Signature, Epoch,
    FinalityProof, GenesisHeader, MatcherSet, Member, MemberIndex, NodeKey, QuorumSignature,
    SignerBitmap, SigningMessage, Tier, VoteCertificate, compute_quorum_size, create_batch_message,
};

use crate::{
    BlsKeySet, CommitteeError, Ed25519Check, SharedCrypto, registration::check_member_list,
};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    #[error("signer bitmap of {byte_count} bytes is malformed for {member_count} members")]
    MalformedBitmap { byte_count: usize, member_count: usize },
    #[error("signer_count {signer_count} is below quorum_size {quorum_size}")]
    NoQuorum { signer_count: usize, quorum_size: usize },
    #[error("signature_count {signature_count} differs from signer_count {signer_count}")]
    SignatureCountMismatch { signature_count: usize, signer_count: usize },
    #[error("certificate signature is invalid")]
    InvalidSignature,
    #[error("certificate has epoch {actual}, expected {expected}")]
    WrongEpoch { expected: Epoch, actual: Epoch },
    #[error("header or signature form belongs to the other tier, expected {expected:?}")]
    WrongTier { expected: Tier },
    #[error("finality proof does not link block {height} to a finalize vote of its epoch")]
    UnlinkedProof { height: BlockHeight },
    #[error("validator epoch {epoch} is after the newest known one, {newest}")]
    UnknownEpoch { epoch: Epoch, newest: Epoch },
    #[error("block {height} is outside the heights of validator epoch {epoch}")]
    OutsideEpoch { epoch: Epoch, height: BlockHeight },
}

/// The members of one tier and epoch, with decoded keys.
pub struct Committee {
    crypto: SharedCrypto,
    chain_id: ChainId,
    tier: Tier,
    set: MatcherSet,
    set_digest: Digest,
    member_indexes: BTreeMap<NodeKey, MemberIndex>,
    bls_keys: Arc<dyn BlsKeySet>,
}

impl fmt::Debug for Committee {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { tier, set, set_digest, .. } = self;
        write!(formatter, "Committee({tier:?}, epoch {}, {set_digest:?})", set.epoch)
    }
}

impl Committee {
    pub fn for_validators(
        crypto: SharedCrypto,
        genesis: &GenesisHeader,
    ) -> Result<Self, CommitteeError> {
        let set = MatcherSet { epoch: Epoch(0), members: genesis.validators.clone() };
        Self::new(crypto, genesis.compute_chain_id(), Tier::Settlement, set)
    }

    pub fn for_matchers(
        crypto: SharedCrypto,
        chain_id: ChainId,
        set: &MatcherSet,
    ) -> Result<Self, CommitteeError> {
        Self::new(crypto, chain_id, Tier::OrderLog, set.clone())
    }

    /// Returns the committee of another epoch of this chain and tier.
    pub fn create_successor(&self, set: MatcherSet) -> Result<Self, CommitteeError> {
        Self::new(self.crypto.clone(), self.chain_id, self.tier, set)
    }

    fn new(
        crypto: SharedCrypto,
        chain_id: ChainId,
        tier: Tier,
        set: MatcherSet,
    ) -> Result<Self, CommitteeError> {
        check_member_list(tier, &set.members)?;
        let public_keys: Vec<_> = set.members.iter().map(|member| member.bls_key).collect();
        let bls_keys = crypto.load_bls_keys(&public_keys).ok_or(CommitteeError::MalformedBlsKey)?;
        let node_keys = set.members.iter().map(|member| member.node_key);
        let member_indexes = node_keys.zip((0..).map(MemberIndex)).collect();
        let set_digest = set.compute_digest();
        Ok(Self { crypto, chain_id, tier, set, set_digest, member_indexes, bls_keys })
    }

    pub fn get_chain_id(&self) -> &ChainId {
        &self.chain_id
    }

    pub fn get_tier(&self) -> Tier {
        self.tier
    }

    pub fn get_epoch(&self) -> Epoch {
        self.set.epoch
    }

    pub fn get_members(&self) -> &[Member] {
        &self.set.members
    }

    /// Returns `None` if `member` is out of range.
    pub fn find_node_key(&self, member: MemberIndex) -> Option<NodeKey> {
        self.set.members.get(usize::from(member.0)).map(|member| member.node_key)
    }

    /// Panics if `member` is out of range. An index from a peer needs [`Self::find_node_key`].
    pub fn get_node_key(&self, member: MemberIndex) -> NodeKey {
        self.set.members[usize::from(member.0)].node_key
    }

    pub fn iter_node_keys(&self) -> impl Iterator<Item = NodeKey> + '_ {
        self.set.members.iter().map(|member| member.node_key)
    }

    pub fn get_quorum_size(&self) -> usize {
        compute_quorum_size(self.set.members.len())
    }

    pub fn get_crypto(&self) -> &SharedCrypto {
        &self.crypto
    }

    pub fn get_bls_keys(&self) -> &dyn BlsKeySet {
        self.bls_keys.as_ref()
    }

    /// Returns [`MatcherSet::compute_digest`] of the epoch and the members.
    pub fn get_set_digest(&self) -> &Digest {
        &self.set_digest
    }

    pub fn find_member(&self, node_key: &NodeKey) -> Option<MemberIndex> {
        self.member_indexes.get(node_key).copied()
    }

    /// Checks that `signers` is well formed and reaches a quorum. It checks no signature.
    pub fn check_signers(&self, signers: &SignerBitmap) -> Result<(), CertificateError> {
        let (member_count, byte_count) = (self.set.members.len(), signers.0.len());
        if !signers.is_well_formed(member_count) {
            return Err(CertificateError::MalformedBitmap { byte_count, member_count });
        }
        let (signer_count, quorum_size) = (signers.count_signers(), self.get_quorum_size());
        if signer_count < quorum_size {
            return Err(CertificateError::NoQuorum { signer_count, quorum_size });
        }
        Ok(())
    }

    pub fn verify_aggregate(
        &self,
        message: &SigningMessage,
        certificate: &AggregateCertificate,
    ) -> Result<(), CertificateError> {
        let AggregateCertificate { signers, signature } = certificate;
        self.check_signers(signers)?;
        let is_valid = self.bls_keys.verify_signature(signers, message, signature);
        is_valid.then_some(()).ok_or(CertificateError::InvalidSignature)
    }

    pub fn verify_batch_certificate(
        &self,
        header_digest: &Digest,
        certificate: &AggregateCertificate,
    ) -> Result<(), CertificateError> {
        let message = create_batch_message(&self.chain_id, &self.set_digest, header_digest);
        self.verify_aggregate(&message, certificate)
    }

    /// Validators must sign with an aggregate, and matchers with a list.
    pub fn verify_vote_certificate(
        &self,
        certificate: &VoteCertificate,
    ) -> Result<(), CertificateError> {
        let (expected, actual) = (self.set.epoch, certificate.epoch);
        if actual != expected {
            return Err(CertificateError::WrongEpoch { expected, actual });
        }
        let message = certificate.vote.create_signing_message(&self.chain_id, self.tier, expected);
        match (self.tier, &certificate.signature) {
            (Tier::Settlement, QuorumSignature::Aggregate(aggregate)) => {
                self.verify_aggregate(&message, aggregate)
            }
            (Tier::OrderLog, QuorumSignature::List { signers, signatures }) => {
                self.verify_signature_list(&message, signers, signatures)
            }
            (expected, _) => Err(CertificateError::WrongTier { expected }),
        }
    }

    fn verify_signature_list(
        &self,
        message: &SigningMessage,
        signers: &SignerBitmap,
        signatures: &[Ed25519Signature],
    ) -> Result<(), CertificateError> {
        self.check_signers(signers)?;
        let (signature_count, signer_count) = (signatures.len(), signers.count_signers());
        if signature_count != signer_count {
            return Err(CertificateError::SignatureCountMismatch { signature_count, signer_count });
        }
        let checks = signers.iter().zip(signatures).map(|(member, signature)| Ed25519Check {
            public_key: self.get_node_key(member),
            message: message.clone(),
            signature: *signature,
        });
        let invalid_indexes = self.crypto.find_invalid_ed25519(&checks.collect::<Vec<_>>());
        invalid_indexes.is_empty().then_some(()).ok_or(CertificateError::InvalidSignature)
    }

    pub fn verify_finality(
        &self,
        header: &BlockHeader,
        proof: &FinalityProof,
    ) -> Result<(), CertificateError> {
        if header.get_tier() != self.tier {
            return Err(CertificateError::WrongTier { expected: self.tier });
        }
        if header.get_epoch_end().is_some_and(|end| end.last_height != header.height) {
            let (epoch, height) = (header.epoch, header.height);
            return Err(CertificateError::OutsideEpoch { epoch, height });
        }
        if !proof.is_linked_to(header) {
            return Err(CertificateError::UnlinkedProof { height: header.height });
        }
        self.verify_vote_certificate(&proof.certificate)
    }
}
