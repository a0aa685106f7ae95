//! Signature checks with bounded caches.
//!
//! Each result is cached under a digest of the exact bytes verified, so a forged copy
//! can neither pass as a genuine one nor mark it as bad.

use std::{collections::BTreeMap, sync::Arc};

use bexley_crypto::{Committee, Ed25519Check, SharedCrypto, verify_members};
use bexley_types::{
    AggregateCertificate, ChainId, Digest, HashDomain, MatcherSet, OwnerOperation, SigningMessage,
    Tier, Transaction, TransactionError, create_batch_message, create_owner_key_message,
    hash_value,
};
use foldhash::quality::RandomState;
use hashbrown::HashSet;

use crate::Ledger;

const MAX_CACHED_COMMITTEES: usize = 8;
/// It fills a table of 16,384 slots. At 100 batches or 5,000 transactions a second, an entry stays
/// for 140 s or 2.8 s at least.
const CACHE_GENERATION_LENGTH: usize = 14_336;

/// Holds the newest `CACHE_GENERATION_LENGTH` digests, and at most twice as many.
#[derive(Default)]
struct DigestCache {
    current: HashSet<Digest, RandomState>,
    previous: HashSet<Digest, RandomState>,
}

impl DigestCache {
    fn contains(&self, digest: &Digest) -> bool {
        self.current.contains(digest) || self.previous.contains(digest)
    }

    fn insert(&mut self, digest: Digest) {
        if self.current.len() == CACHE_GENERATION_LENGTH {
            std::mem::swap(&mut self.previous, &mut self.current);
            self.current.clear();
        }
        self.current.insert(digest);
    }
}

pub struct SignatureVerifier {
    crypto: SharedCrypto,
    chain_id: ChainId,
    /// Oldest first.
    committees: Vec<Arc<Committee>>,
    certificates: DigestCache,
    transactions: DigestCache,
    /// By the digest of a set that governance approved, so only governance can add an entry.
    member_checks: BTreeMap<Digest, Result<(), TransactionError>>,
    pairing_count: u64,
}

impl SignatureVerifier {
    pub fn new(crypto: SharedCrypto, chain_id: ChainId) -> Self {
        let (certificates, transactions) = Default::default();
        Self {
            crypto,
            chain_id,
            committees: Vec::new(),
            certificates,
            transactions,
            member_checks: BTreeMap::new(),
            pairing_count: 0,
        }
    }

    /// The certificates and proofs of possession that this verifier has checked itself.
    pub fn get_pairing_count(&self) -> u64 {
        self.pairing_count
    }

    /// `set` must come from the ledger or the genesis header, which admit only valid sets.
    pub fn get_committee(&mut self, set: &MatcherSet) -> Arc<Committee> {
        let is_match = |committee: &&Arc<Committee>| {
            committee.get_epoch() == set.epoch && committee.get_members() == set.members
        };
        if let Some(committee) = self.committees.iter().find(is_match) {
            return committee.clone();
        }
        if self.committees.len() == MAX_CACHED_COMMITTEES {
            self.committees.remove(0);
        }
        let committee = Committee::for_matchers(self.crypto.clone(), self.chain_id, set);
        let committee = Arc::new(committee.expect("a registered set has valid keys"));
        self.committees.push(committee.clone());
        committee
    }

    /// Records a successful `Committee::verify_batch_certificate` that ran elsewhere.
    pub fn record_verified_certificate(
        &mut self,
        set_digest: &Digest,
        header_digest: &Digest,
        certificate: &AggregateCertificate,
    ) {
        let message = create_batch_message(&self.chain_id, set_digest, header_digest);
        self.certificates.insert(hash_certificate(&message, certificate));
    }

    /// Records that the transaction with `digest` has passed `append_signature_checks` elsewhere. It
    /// has a sender, so it needs no other check.
    pub fn record_verified_transaction(&mut self, digest: Digest) {
        self.transactions.insert(digest);
    }

    pub fn has_verified_transaction(&self, digest: &Digest) -> bool {
        self.transactions.contains(digest)
    }

    /// Returns whether a quorum of `set` signed `header_digest`.
    pub fn verify_batch_certificate(
        &mut self,
        set: &MatcherSet,
        header_digest: &Digest,
        certificate: &AggregateCertificate,
    ) -> bool {
        let committee = self.get_committee(set);
        let message =
            create_batch_message(&self.chain_id, committee.get_set_digest(), header_digest);
        self.verify_certificate(&committee, &message, certificate)
    }

    /// `message` binds the set digest of `committee`.
    fn verify_certificate(
        &mut self,
        committee: &Committee,
        message: &SigningMessage,
        certificate: &AggregateCertificate,
    ) -> bool {
        let cache_key = hash_certificate(message, certificate);
        if !self.certificates.contains(&cache_key) {
            self.pairing_count += 1;
            if committee.verify_aggregate(message, certificate).is_err() {
                return false;
            }
            self.certificates.insert(cache_key);
        }
        true
    }

    /// Checks signatures, governance approvals, proofs of possession and a seal's certificate.
    /// A seal that cannot apply to the newest state is refused without a pairing.
    pub fn verify_transaction(
        &mut self,
        ledger: &Ledger,
        transaction: &Transaction,
    ) -> Result<(), TransactionError> {
        self.verify_signatures(ledger, std::slice::from_ref(transaction))
            .map_err(|(_, error)| error)?;
        self.verify_seal(ledger, transaction)
    }

    /// Accepts any transaction that is not a seal.
    pub(crate) fn verify_seal(
        &mut self,
        ledger: &Ledger,
        transaction: &Transaction,
    ) -> Result<(), TransactionError> {
        let Transaction::Seal { seal, certificate } = transaction else { return Ok(()) };
        ledger.check_transaction(transaction)?;
        let committee =
            self.get_committee(&ledger.globals.epoch_registry.get_last_epoch().matcher_set);
        let message = seal.create_signing_message(&self.chain_id, committee.get_set_digest());
        let is_valid = self.verify_certificate(&committee, &message, certificate);
        is_valid.then_some(()).ok_or(TransactionError::InvalidSignature)
    }

    /// Checks the governors against the state before `transactions`, and all signatures in one batch.
    /// Fails with the index of an invalid transaction.
    pub fn verify_signatures(
        &mut self,
        ledger: &Ledger,
        transactions: &[Transaction],
    ) -> Result<(), (usize, TransactionError)> {
        // The governors can change, so no cache holds this result.
        for (index, transaction) in transactions.iter().enumerate() {
            if let Transaction::Governance { approvals, .. } = transaction {
                ledger.check_approvals(approvals).map_err(|error| (index, error))?;
            }
        }
        let uncached: Vec<(usize, Digest)> = Transaction::compute_digests(transactions)
            .into_iter()
            .enumerate()
            .filter(|(_, digest)| !self.transactions.contains(digest))
            .collect();
        let (mut checks, mut transaction_indexes) = (Vec::new(), Vec::new());
        for &(index, _) in &uncached {
            append_signature_checks(&mut checks, &transactions[index], &self.chain_id);
            transaction_indexes.resize(checks.len(), index);
        }
        if let Some(&check_index) = self.crypto.find_invalid_ed25519(&checks).first() {
            return Err((transaction_indexes[check_index], TransactionError::InvalidSignature));
        }
        for (index, digest) in uncached {
            // The block may repeat a transaction.
            if !self.transactions.contains(&digest) {
                self.verify_scheduled_members(&transactions[index])
                    .map_err(|error| (index, error))?;
                self.transactions.insert(digest);
            }
        }
        Ok(())
    }

    fn verify_scheduled_members(
        &mut self,
        transaction: &Transaction,
    ) -> Result<(), TransactionError> {
        let Transaction::Governance { proposal, .. } = transaction else { return Ok(()) };
        let Some(set) = proposal.operation.get_matcher_set() else { return Ok(()) };
        let verify_set = || {
            self.pairing_count += set.members.len() as u64;
            verify_members(&*self.crypto, &self.chain_id, Tier::OrderLog, set.epoch, &set.members)
                .map_err(|error| TransactionError::InvalidArgument { reason: error.to_string() })
        };
        self.member_checks.entry(set.compute_digest()).or_insert_with(verify_set).clone()
    }
}

fn hash_certificate(message: &SigningMessage, certificate: &AggregateCertificate) -> Digest {
    hash_value(HashDomain::BatchHeader, &(message.as_bytes(), certificate))
}

/// Appends the Ed25519 signatures of `transaction`.
pub fn append_signature_checks(
    checks: &mut Vec<Ed25519Check>,
    transaction: &Transaction,
    chain_id: &ChainId,
) {
    let mut append_check = |public_key, message, signature| {
        checks.push(Ed25519Check { public_key, message, signature });
    };
    match transaction {
        Transaction::Deposit { deposit, issuer_key, signature } => {
            append_check(*issuer_key, deposit.create_signing_message(chain_id), *signature);
        }
        Transaction::Issuer { command, issuer_key, signature } => {
            append_check(*issuer_key, command.create_signing_message(chain_id), *signature);
        }
        Transaction::Owner { command, owner_key, signature } => {
            append_check(*owner_key, command.create_signing_message(chain_id), *signature);
        }
        Transaction::Keyed { command, signer_key, signature } => {
            append_check(*signer_key, command.create_signing_message(chain_id), *signature);
        }
        Transaction::Governance { proposal, approvals } => {
            let message = proposal.create_signing_message(chain_id);
            for approval in approvals {
                append_check(approval.public_key, message.clone(), approval.signature);
            }
        }
        Transaction::Pause { command, guardian_key, signature } => {
            append_check(*guardian_key, command.create_signing_message(chain_id), *signature);
        }
        Transaction::Readiness { report, signature } => {
            append_check(report.node_key, report.create_signing_message(chain_id), *signature);
        }
        // A voter checks a handover's certificate with the committee that it already has.
        Transaction::Seal { .. } | Transaction::Handover(_) => {}
    }
    // A keyed command without a nonce cannot execute this operation.
    if let (Some((account, &OwnerOperation::SetOwnerKey { owner_key, signature })), Some(nonce)) =
        (transaction.get_owner_operation(), transaction.get_sender_sequence())
    {
        append_check(owner_key, create_owner_key_message(chain_id, account, nonce), signature);
    }
}
