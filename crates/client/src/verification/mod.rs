//! Verification from the genesis header alone. It needs no connection and no runtime.
//!
//! The validators' keys come from the genesis header and the handovers after it. A matcher
//! set may come from anywhere,
//! because it is used only if a finalized header holds its digest. Each call computes pairings for
//! a few milliseconds, so asynchronous code should use `spawn_blocking`.

mod proofs;

use std::{collections::HashMap, sync::Arc};

use bexley_crypto::{
    CertificateError, Committee, CommitteeError, HandoverError, NativeCrypto, SharedCrypto,
    ValidatorHistory,
};
use bexley_genesis::{GenesisError, verify_genesis, verify_genesis_cached};
use bexley_types::{
    AccountId, BatchExtract, BatchHeader, BatchRun, BlockExtract, BlockHeader, BlockHeight,
    CertifiedExtract, Digest, Epoch, FillId, FinalHeader, FinalityProof, GenesisHeader, MatcherSet,
    PROOF_FORMAT_VERSION, SettlementBlock, SettlementContent, ValidatorHandover,
};
use parking_lot::{Mutex, RwLock, RwLockUpgradableReadGuard};
pub(crate) use proofs::{FinalReceipt, iter_final_receipts};
pub use proofs::{VerifiedBalance, VerifiedFill, VerifiedWithdrawal};

const MAX_CACHED_COMMITTEE_COUNT: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerificationError {
    #[error("protocol_version {0} is not supported, expected {PROOF_FORMAT_VERSION}")]
    UnsupportedVersion(u16),
    #[error("invalid genesis: {0}")]
    InvalidGenesis(#[from] GenesisError),
    #[error("invalid committee: {0}")]
    InvalidCommittee(#[from] CommitteeError),
    #[error("invalid handover to validator epoch {epoch}: {error}")]
    InvalidHandover { epoch: Epoch, error: HandoverError },
    #[error("the receipt is newer than the retirement of the validators of epoch {epoch}")]
    RetiredValidators { epoch: Epoch },
    #[error("invalid finality proof: {0}")]
    InvalidFinality(CertificateError),
    #[error("invalid matcher certificate for epoch {epoch}: {error}")]
    InvalidBatchCertificate { epoch: Epoch, error: CertificateError },
    #[error("the matcher set of epoch {epoch} with digest {digest} was not supplied")]
    UnknownMatcherSet { epoch: Epoch, digest: Digest },
    #[error("the node reports height {claimed}, but proves only height {proven}")]
    UnprovenHeight { claimed: BlockHeight, proven: BlockHeight },
    #[error("the view's matcher sets or book_generation differ from those of block {height}")]
    LedgerViewMismatch { height: BlockHeight },
    #[error("the batches differ from the header's payload_digests or batch_runs")]
    BatchListMismatch,
    #[error("batch {batch_sequence} has the wrong chain_id, epoch, batch_sequence or parent")]
    BrokenBatchChain { batch_sequence: u64 },
    #[error("a receipt of batch {batch_sequence} is out of order or has an invalid Merkle path")]
    InvalidReceiptPath { batch_sequence: u64 },
    #[error("the proof holds no receipt with {0:?}")]
    MissingFill(FillId),
    #[error("the chunk is not under the checkpoint root that the header publishes")]
    InvalidChunkPath,
    #[error("the chunk does not hold account {0}")]
    MissingAccount(AccountId),
    #[error("the transactions differ from the header's transactions_digest")]
    TransactionListMismatch,
    #[error("transaction {0} of the block is not a withdrawal that took effect")]
    MissingWithdrawal(u32),
}

pub struct Verifier {
    validators: RwLock<Arc<ValidatorHistory>>,
    genesis: GenesisHeader,
    /// By set digest.
    matcher_committees: Mutex<HashMap<Digest, Arc<Committee>>>,
}

impl Verifier {
    /// Checks the members' proofs of possession, unless this user has verified `genesis` before.
    pub fn new(genesis: &GenesisHeader) -> Result<Self, VerificationError> {
        verify_genesis_cached(genesis)?;
        Self::from_verified_genesis(genesis, NativeCrypto::new_shared())
    }

    pub fn with_crypto(
        genesis: &GenesisHeader,
        crypto: SharedCrypto,
    ) -> Result<Self, VerificationError> {
        verify_genesis(&*crypto, genesis)?;
        Self::from_verified_genesis(genesis, crypto)
    }

    fn from_verified_genesis(
        genesis: &GenesisHeader,
        crypto: SharedCrypto,
    ) -> Result<Self, VerificationError> {
        check_version(genesis.protocol_version)?;
        let validators = RwLock::new(Arc::new(ValidatorHistory::new(crypto, genesis)?));
        let verifier =
            Self { validators, genesis: genesis.clone(), matcher_committees: Mutex::default() };
        verifier.load_committee(&genesis.matchers)?;
        Ok(verifier)
    }

    /// Returns the validators of the newest known epoch.
    pub fn get_validators(&self) -> Arc<Committee> {
        self.validators.read().get_newest().clone()
    }

    /// Returns the handovers from genesis to the newest known epoch.
    pub fn get_handovers(&self) -> Vec<Arc<ValidatorHandover>> {
        self.validators.read().get_handovers(Epoch(0)).to_vec()
    }

    /// Returns whether the block at `height` is of validators that have since been replaced.
    pub fn is_retired_height(&self, height: BlockHeight) -> bool {
        let validators = self.validators.read();
        let previous = validators.get_newest().get_epoch().0.checked_sub(1);
        previous
            .and_then(|epoch| validators.get_last_height(Epoch(epoch)))
            .is_some_and(|last| height <= last)
    }

    /// Refuses a batch that honest matchers certified after the validators of `header` had retired.
    /// They derive its deadline from a ledger clock that those validators never reached.
    pub(crate) fn check_batch_age(
        &self,
        header: &BlockHeader,
        batch: &BatchHeader,
    ) -> Result<(), VerificationError> {
        let validators = self.validators.read();
        let end = validators
            .get_handovers(header.epoch)
            .first()
            .and_then(|it| it.proof.header.as_settlement());
        let ttl_us = self.genesis.parameters.receipt_ttl_us;
        match end.is_some_and(|end| batch.deadline > end.ledger_clock.add_us(ttl_us)) {
            true => Err(VerificationError::RetiredValidators { epoch: header.epoch }),
            false => Ok(()),
        }
    }

    /// Verifies and adopts consecutive handovers. It skips those to an epoch that is known.
    pub fn add_handovers(
        &self,
        handovers: &[Arc<ValidatorHandover>],
    ) -> Result<(), VerificationError> {
        for handover in handovers {
            // Readers wait only for the replacement, not for the pairing.
            let (current, epoch) = (self.validators.upgradable_read(), handover.change.epoch);
            if epoch > current.get_newest().get_epoch() {
                let mut history = ValidatorHistory::clone(&current);
                (history.verify_handover(handover.clone()))
                    .map_err(|error| VerificationError::InvalidHandover { epoch, error })?;
                *RwLockUpgradableReadGuard::upgrade(current) = Arc::new(history);
            }
        }
        Ok(())
    }

    /// Checks the finality proof, and each batch run's header chain and certificate.
    /// `matcher_sets` must hold the set of each run, except that of epoch 0.
    pub fn verify_block(
        &self,
        block: &SettlementBlock,
        matcher_sets: &[MatcherSet],
    ) -> Result<(), VerificationError> {
        let batches: Vec<_> = block.payloads.iter().map(|batch| batch.get_header()).collect();
        let runs = self.verify_header(block.block.get_header(), &block.proof, &batches)?;
        runs.iter().try_for_each(|run| self.verify_run(run, matcher_sets))
    }

    /// Like [`Self::verify_block`], and checks each receipt's Merkle path. It cannot show that the
    /// selection of receipts is complete.
    pub fn verify_block_extract(
        &self,
        extract: &BlockExtract,
        matcher_sets: &[MatcherSet],
    ) -> Result<(), VerificationError> {
        let runs = self.verify_extract_header(extract)?;
        runs.iter().try_for_each(|run| self.verify_run(run, matcher_sets))
    }

    /// Checks that `matcher_set` certified the receipts. No header binds `matcher_set` here, so
    /// the caller must authenticate it.
    pub fn verify_certified_extract(
        &self,
        extract: &CertifiedExtract,
        matcher_set: &MatcherSet,
    ) -> Result<(), VerificationError> {
        let (header, epoch) = (&extract.batch.header, matcher_set.epoch);
        self.check_batch_chain(epoch, &[header])?;
        check_receipt_paths(&extract.batch)?;
        (self.load_committee(matcher_set)?)
            .verify_batch_certificate(&header.compute_digest(), &extract.certificate)
            .map_err(|error| VerificationError::InvalidBatchCertificate { epoch, error })
    }

    /// Checks that the validators finalized a settlement header.
    pub fn verify_settlement_header(
        &self,
        final_header: &FinalHeader,
    ) -> Result<(), VerificationError> {
        self.verify_finality(&final_header.header, &final_header.proof).map(drop)
    }

    /// Checks that `matcher_set`, which the caller trusts, finalized an order log header.
    pub fn verify_order_log_header(
        &self,
        final_header: &FinalHeader,
        matcher_set: &MatcherSet,
    ) -> Result<(), VerificationError> {
        (self.load_committee(matcher_set)?)
            .verify_finality(&final_header.header, &final_header.proof)
            .map_err(VerificationError::InvalidFinality)
    }

    fn verify_finality<'a>(
        &self,
        header: &'a BlockHeader,
        proof: &FinalityProof,
    ) -> Result<&'a SettlementContent, VerificationError> {
        let validators = self.validators.read().clone();
        validators.verify_finality(header, proof).map_err(VerificationError::InvalidFinality)?;
        Ok(header.as_settlement().expect("verify_finality checks the tier"))
    }

    fn verify_extract_header<'a>(
        &self,
        extract: &'a BlockExtract,
    ) -> Result<Vec<LinkedRun<'a>>, VerificationError> {
        let batches: Vec<_> = extract.batches.iter().map(|batch| &batch.header).collect();
        let runs = self.verify_header(&extract.header, &extract.proof, &batches)?;
        extract.batches.iter().try_for_each(check_receipt_paths)?;
        Ok(runs)
    }

    /// Checks everything but the matcher certificates.
    fn verify_header<'a>(
        &self,
        header: &'a BlockHeader,
        proof: &FinalityProof,
        batches: &[&BatchHeader],
    ) -> Result<Vec<LinkedRun<'a>>, VerificationError> {
        let mismatch = VerificationError::BatchListMismatch;
        let content = self.verify_finality(header, proof)?;
        let digests = batches.iter().map(|batch| batch.compute_digest());
        if !digests.eq(header.payload_digests.iter().copied()) {
            return Err(mismatch);
        }
        let (mut runs, mut start_index) = (Vec::new(), 0);
        for run in &content.batch_runs {
            let end_index = start_index + run.batch_count as usize;
            let run_batches = batches.get(start_index..end_index).filter(|run| !run.is_empty());
            self.check_batch_chain(run.epoch, run_batches.ok_or(mismatch.clone())?)?;
            runs.push(LinkedRun { run, end_index, digest: header.payload_digests[end_index - 1] });
            start_index = end_index;
        }
        if start_index == batches.len() { Ok(runs) } else { Err(mismatch) }
    }

    fn check_batch_chain(
        &self,
        epoch: Epoch,
        batches: &[&BatchHeader],
    ) -> Result<(), VerificationError> {
        let chain_id = *self.get_validators().get_chain_id();
        let foreign = batches.iter().find(|b| b.epoch != epoch || b.chain_id != chain_id);
        let unlinked = batches.array_windows().find_map(|[parent, child]| {
            let is_linked = child.parent_digest == parent.compute_digest()
                && child.batch_sequence.checked_sub(1) == Some(parent.batch_sequence);
            (!is_linked).then_some(child)
        });
        foreign.or(unlinked).map_or(Ok(()), |batch| {
            Err(VerificationError::BrokenBatchChain { batch_sequence: batch.batch_sequence })
        })
    }

    fn verify_run(&self, linked: &LinkedRun, sets: &[MatcherSet]) -> Result<(), VerificationError> {
        let BatchRun { epoch, matcher_set_digest: digest, ref certificate, .. } = *linked.run;
        let set = (sets.iter().chain([&self.genesis.matchers]))
            .find(|set| set.epoch == epoch && set.compute_digest() == digest)
            .ok_or(VerificationError::UnknownMatcherSet { epoch, digest })?;
        (self.load_committee(set)?.verify_batch_certificate(&linked.digest, certificate))
            .map_err(|error| VerificationError::InvalidBatchCertificate { epoch, error })
    }

    fn load_committee(&self, set: &MatcherSet) -> Result<Arc<Committee>, CommitteeError> {
        let (digest, mut committees) = (set.compute_digest(), self.matcher_committees.lock());
        if let Some(committee) = committees.get(&digest) {
            return Ok(committee.clone());
        }
        if committees.len() >= MAX_CACHED_COMMITTEE_COUNT {
            committees.clear();
        }
        let validators = self.get_validators();
        let (crypto, chain_id) = (validators.get_crypto(), validators.get_chain_id());
        let committee = Arc::new(Committee::for_matchers(crypto.clone(), *chain_id, set)?);
        committees.insert(digest, committee.clone());
        Ok(committee)
    }
}

/// A run whose headers form a chain that ends in `digest`, before the batch `end_index`.
struct LinkedRun<'a> {
    run: &'a BatchRun,
    end_index: usize,
    digest: Digest,
}

fn check_version(version: u16) -> Result<(), VerificationError> {
    (version == PROOF_FORMAT_VERSION)
        .then_some(())
        .ok_or(VerificationError::UnsupportedVersion(version))
}

fn check_receipt_paths(batch: &BatchExtract) -> Result<(), VerificationError> {
    let BatchHeader { receipts_root, batch_sequence, .. } = batch.header;
    let is_valid = batch.receipts.is_sorted_by(|a, b| a.path.leaf_index < b.path.leaf_index)
        && (batch.receipts.iter())
            .all(|proven| proven.path.compute_root(&proven.receipt) == Some(receipts_root));
    is_valid.then_some(()).ok_or(VerificationError::InvalidReceiptPath { batch_sequence })
}
