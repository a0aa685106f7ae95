//! The validators of every epoch, as a chain of handovers from the genesis header.
//!
//! Nodes, clients and the audit all select the keys for a settlement header here.

use std::sync::{Arc, Mutex};

use bexley_types::{
    BlockHeader, BlockHeight, ChainId, Epoch, EpochEnd, ErrorCode, FinalityProof, GenesisHeader,
    HandoverProof, Tier, ValidatorChange, ValidatorHandover, ValidatorSet, Vote, encode_value,
};

use crate::{
    CertificateError, Committee, CommitteeError, CryptoProvider, SharedCrypto, verify_member_keys,
};

/// Decoding the keys of 1,000 validators takes tens of milliseconds.
const MAX_CACHED_COMMITTEE_COUNT: usize = 4;
pub const MAX_HANDOVERS_PER_PAGE: usize = 64;
const MAX_PAGE_BYTES: usize = 256 << 10;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HandoverError {
    #[error("the handover's proof is invalid: {0}")]
    InvalidProof(#[from] CertificateError),
    #[error("the handover's change does not apply: {0}")]
    InvalidChange(#[from] ErrorCode),
    #[error("the handover's change gives another set than the header names")]
    SetMismatch,
    #[error("the handover's set is invalid: {0}")]
    InvalidSet(#[from] CommitteeError),
}

/// Cloning copies no member.
#[derive(Clone)]
pub struct ValidatorHistory {
    first: Arc<Committee>,
    newest: Arc<Committee>,
    /// Entry `e` ends epoch `e`.
    handovers: Vec<Arc<ValidatorHandover>>,
    /// Retired committees, the most recently added last.
    cache: Arc<Mutex<Vec<Arc<Committee>>>>,
}

impl ValidatorHistory {
    pub fn new(crypto: SharedCrypto, genesis: &GenesisHeader) -> Result<Self, CommitteeError> {
        let first = Arc::new(Committee::for_validators(crypto, genesis)?);
        Ok(Self { newest: first.clone(), first, handovers: Vec::new(), cache: Arc::default() })
    }

    pub fn get_newest(&self) -> &Arc<Committee> {
        &self.newest
    }

    /// Returns the handovers that end `first_epoch` and every later epoch.
    pub fn get_handovers(&self, first_epoch: Epoch) -> &[Arc<ValidatorHandover>] {
        let start = usize::try_from(first_epoch.0).unwrap_or(usize::MAX);
        self.handovers.get(start..).unwrap_or_default()
    }

    /// Like `get_handovers`, but at least one and otherwise at most `MAX_PAGE_BYTES` of them.
    pub fn get_handover_page(&self, first_epoch: Epoch) -> Vec<Arc<ValidatorHandover>> {
        let mut byte_count = 0;
        let fits_page = |handover: &&Arc<ValidatorHandover>| {
            let previous_count = byte_count;
            byte_count += encode_value(handover).len();
            previous_count == 0 || byte_count <= MAX_PAGE_BYTES
        };
        let handovers = self.get_handovers(first_epoch).iter().take(MAX_HANDOVERS_PER_PAGE);
        handovers.take_while(fits_page).cloned().collect()
    }

    /// Returns `None` for an epoch after the newest.
    pub fn get_committee(&self, epoch: Epoch) -> Option<Arc<Committee>> {
        if epoch >= self.newest.get_epoch() {
            return (epoch == self.newest.get_epoch()).then(|| self.newest.clone());
        } else if epoch == Epoch(0) {
            return Some(self.first.clone());
        }
        let is_match = |committee: &&Arc<Committee>| committee.get_epoch() == epoch;
        let cached = self.cache.lock().expect("no holder panics").iter().find(is_match).cloned();
        cached.or_else(|| {
            let handovers = self.handovers[..epoch.0 as usize].iter();
            let committee = derive_committee(&self.first, handovers.map(|it| &it.change));
            let committee = Arc::new(committee.expect("each handover was checked"));
            self.cache_committee(committee.clone());
            Some(committee)
        })
    }

    fn cache_committee(&self, committee: Arc<Committee>) {
        let mut cache = self.cache.lock().expect("no holder panics");
        if cache.len() == MAX_CACHED_COMMITTEE_COUNT {
            cache.remove(0);
        }
        cache.push(committee);
    }

    /// Verifies that `handover` ends the newest epoch, and appends it.
    pub fn verify_handover(
        &mut self,
        handover: Arc<ValidatorHandover>,
    ) -> Result<(), HandoverError> {
        let end = self.newest.verify_handover_proof(&handover.proof)?;
        let committee = derive_committee(&self.newest, [&handover.change])?;
        if *committee.get_set_digest() != end.next_set_digest {
            return Err(HandoverError::SetMismatch);
        }
        self.append_trusted(&[handover], Some(Arc::new(committee)));
        Ok(())
    }

    /// Appends handovers of finalized ledger state, the first of which ends the newest epoch.
    /// `prepared` saves the decoding of the keys if it is the resulting committee.
    pub fn append_trusted(
        &mut self,
        handovers: &[Arc<ValidatorHandover>],
        prepared: Option<Arc<Committee>>,
    ) {
        let Some(last) = handovers.last() else { return };
        let digest = last.proof.header.get_epoch_end().map(|end| end.next_set_digest);
        let committee = prepared.filter(|it| Some(*it.get_set_digest()) == digest);
        let committee = committee.unwrap_or_else(|| {
            let committee = derive_committee(&self.newest, handovers.iter().map(|it| &it.change));
            Arc::new(committee.expect("the members verified the set before it took over"))
        });
        let retired = std::mem::replace(&mut self.newest, committee);
        self.cache_committee(retired);
        self.handovers.extend_from_slice(handovers);
    }

    /// Checks that the validators of `header`'s epoch finalized it, within the heights of that
    /// epoch. So retired keys cannot extend the chain.
    pub fn verify_finality(
        &self,
        header: &BlockHeader,
        proof: &FinalityProof,
    ) -> Result<(), CertificateError> {
        let BlockHeader { epoch, height, .. } = *header;
        let newest = self.newest.get_epoch();
        let committee =
            self.get_committee(epoch).ok_or(CertificateError::UnknownEpoch { epoch, newest })?;
        if !self.is_within_epoch(header) {
            return Err(CertificateError::OutsideEpoch { epoch, height });
        }
        committee.verify_finality(header, proof)
    }

    /// Returns whether the height of `header` is one of its epoch, as far as the handovers show.
    pub fn is_within_epoch(&self, header: &BlockHeader) -> bool {
        let BlockHeader { epoch, height, .. } = *header;
        let previous_end = epoch.0.checked_sub(1).and_then(|it| self.get_last_height(Epoch(it)));
        previous_end.is_none_or(|last_height| height > last_height)
            && self.get_last_height(epoch).is_none_or(|last_height| height <= last_height)
    }

    /// Returns `None` unless `epoch` has ended.
    pub fn get_last_height(&self, epoch: Epoch) -> Option<BlockHeight> {
        Some(self.get_handovers(epoch).first()?.proof.header.get_epoch_end()?.last_height)
    }
}

/// Checks the node key and the proof of possession of each record that `change` adds.
pub fn verify_new_validators(
    crypto: &dyn CryptoProvider,
    chain_id: &ChainId,
    change: &ValidatorChange,
) -> Result<(), CommitteeError> {
    verify_member_keys(crypto, chain_id, Tier::Settlement, change.epoch, &change.added)
}

fn derive_committee<'a>(
    base: &Committee,
    changes: impl IntoIterator<Item = &'a ValidatorChange>,
) -> Result<Committee, HandoverError> {
    let mut set = ValidatorSet { epoch: base.get_epoch(), members: base.get_members().to_vec() };
    changes.into_iter().try_for_each(|change| change.apply_to(&mut set))?;
    Ok(base.create_successor(set)?)
}

impl Committee {
    /// Checks that these validators finalized the end of their epoch.
    pub fn verify_handover_proof(
        &self,
        proof: &HandoverProof,
    ) -> Result<EpochEnd, CertificateError> {
        let HandoverProof { header, certificate } = proof;
        let digest = header.compute_digest();
        let is_linked = header.epoch == certificate.epoch
            && matches!(certificate.vote, Vote::Finalize(block) if block.digest == digest);
        let end = (header.get_epoch_end().filter(|_| is_linked))
            .ok_or(CertificateError::UnlinkedProof { height: header.height })?;
        self.verify_vote_certificate(certificate).and(Ok(end))
    }
}
