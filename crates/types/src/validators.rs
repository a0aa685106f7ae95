//! Changes of the validator set, and the evidence from which anyone follows them.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    BlockHeader, BlockHeight, ChainId, Digest, Epoch, ErrorCode, FinalityProof, MatcherSet, Member,
    NodeKey, SigningDomain, SigningMessage, VoteCertificate, compute_fault_limit, wire_types,
};

/// Both tiers describe the members of an epoch in one format.
pub type ValidatorSet = MatcherSet;

/// The ready members with which a scheduled set takes over: a quorum, and half of the rest. One
/// member may always be missing.
pub fn compute_readiness_threshold(member_count: usize) -> usize {
    member_count - (compute_fault_limit(member_count) / 2).max(1)
}

wire_types! {
    /// The difference between the validators of `epoch` and those of the epoch before it.
    pub struct ValidatorChange {
        pub epoch: Epoch,
        pub removed: Vec<NodeKey>,
        /// A record with the `node_key` of a current member replaces that member's.
        pub added: Vec<Member>,
    }

    /// Marks the last block of a validator epoch, and the empty descendants that may be needed to
    /// finalize it. Those are never part of the chain.
    #[derive(Copy)]
    pub struct EpochEnd {
        pub last_height: BlockHeight,
        /// `ValidatorSet::compute_digest` of the next epoch's validators.
        pub next_set_digest: Digest,
    }

    /// A header with an `EpochEnd`, and the finalization of that very header.
    pub struct HandoverProof {
        pub header: BlockHeader,
        pub certificate: VoteCertificate,
    }

    /// Leads from the validators of one epoch to those of the next.
    pub struct ValidatorHandover {
        pub change: ValidatorChange,
        pub proof: HandoverProof,
    }

    /// A scheduled validator has caught up, holds its key, and has verified the proof of possession
    /// of every new key.
    #[derive(Copy)]
    pub struct ReadinessReport {
        pub node_key: NodeKey,
        /// The `ValidatorSchedule::governance_nonce`, which no other schedule has, plus 2^32 for each
        /// time that the ledger has discarded the schedule's reports.
        pub governance_nonce: u64,
        /// Random, and in the member's vote log before the report is sent. A vote log that holds it
        /// is therefore older than the epoch, and lacks no vote of it.
        pub vote_log_nonce: u64,
    }

    /// The next validator set, until it has taken over.
    pub struct ValidatorSchedule {
        pub change: ValidatorChange,
        pub set: ValidatorSet,
        /// That of the proposal.
        pub governance_nonce: u64,
    }
}

impl ValidatorChange {
    pub fn is_empty(&self) -> bool {
        self.removed.is_empty() && self.added.is_empty()
    }

    /// Turns `set` into the set of `epoch`. New members take the indexes of removed ones, and the
    /// last members fill the rest, so most members keep their links. On `Err`, `set` is unchanged.
    pub fn apply_to(&self, set: &mut ValidatorSet) -> Result<(), ErrorCode> {
        if self.epoch.0.checked_sub(1) != Some(set.epoch.0) {
            return Err(ErrorCode::UnexpectedEpoch);
        }
        let indexes: BTreeMap<_, _> = set.members.iter().map(|it| it.node_key).zip(0..).collect();
        let mut named_keys = BTreeSet::new();
        let mut keys = self.removed.iter().chain(self.added.iter().map(|member| &member.node_key));
        let vacancies: Option<BTreeSet<usize>> =
            self.removed.iter().map(|node_key| indexes.get(node_key).copied()).collect();
        let mut vacancies = (vacancies.filter(|_| keys.all(|key| named_keys.insert(key))))
            .ok_or(ErrorCode::InvalidValidatorChange)?;
        for member in &self.added {
            match indexes.get(&member.node_key).copied().or_else(|| vacancies.pop_first()) {
                Some(index) => set.members[index] = member.clone(),
                None => set.members.push(member.clone()),
            }
        }
        for index in vacancies.into_iter().rev() {
            set.members.swap_remove(index);
        }
        set.epoch = self.epoch;
        Ok(())
    }
}

impl HandoverProof {
    /// `header` ends an epoch, and `proof` is its finality proof.
    pub fn new(header: &BlockHeader, proof: &FinalityProof) -> Self {
        let header = proof.descendants.last().unwrap_or(header).clone();
        Self { header, certificate: proof.certificate.clone() }
    }
}

impl ReadinessReport {
    pub fn create_signing_message(&self, chain_id: &ChainId) -> SigningMessage {
        SigningMessage::new(SigningDomain::Readiness, chain_id, self)
    }
}
