//! Proposals and their approvals. Nothing here uses the network.

use std::{collections::BTreeMap, path::Path};

use super::listing_changes::check_listing_changes;
use anyhow::{Context, Result, ensure};
use bexley_client::sign_approval;
use bexley_crypto::{
    Committee, CryptoProvider, Ed25519Check, Ed25519Signer, NativeCrypto, verify_members,
    verify_new_validators,
};
use bexley_terminal::files::read_versioned_file;
use bexley_types::{
    Approval, ChainId, Digest, ErrorCode, GenesisHeader, GovernanceKeys, GovernanceOperation,
    GovernanceProposal, MatcherSet, SECOND_US, Tier, Transaction, ValidatorSet,
    client_protocol::LedgerView,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProposalFile {
    pub chain_id: ChainId,
    pub proposal: GovernanceProposal,
}

impl ProposalFile {
    pub fn new(genesis: &GenesisHeader, proposal: GovernanceProposal) -> Result<Self> {
        let file = Self { chain_id: genesis.compute_chain_id(), proposal };
        file.check_content(genesis)?;
        Ok(file)
    }

    pub fn read(path: &Path, genesis: &GenesisHeader) -> Result<Self> {
        let file: Self = read_versioned_file(path)?;
        file.check_content(genesis).with_context(|| format!("{} is invalid", path.display()))?;
        Ok(file)
    }

    /// Makes the checks that need only the genesis header. The ledger makes the rest.
    fn check_content(&self, genesis: &GenesisHeader) -> Result<()> {
        let (actual, expected) = (self.chain_id, genesis.compute_chain_id());
        ensure!(
            actual == expected,
            "the proposal is for chain {actual}, but genesis is {expected}"
        );
        self.proposal.operation.check_arguments(&[])?;
        let steps = self.proposal.operation.list_steps();
        for asset in steps.iter().filter_map(GovernanceOperation::get_listed_asset) {
            ensure!(asset.has_valid_symbol(), "{}: {:?}", ErrorCode::InvalidSymbol, asset.symbol);
        }
        if let Some(change) = self.proposal.operation.get_validator_change() {
            verify_new_validators(&NativeCrypto, &self.chain_id, change).with_context(|| {
                format!("the added records, counted from 0, are invalid for epoch {}", change.epoch)
            })?;
        }
        if let Some(set) = self.proposal.operation.get_matcher_set() {
            check_matcher_set(&self.chain_id, set)?;
        }
        Ok(())
    }

    /// Makes the checks for which a validator with the state `ledger` would refuse the proposal.
    pub fn check_against_ledger(&self, ledger: &LedgerView) -> Result<()> {
        let proposal = &self.proposal;
        if proposal.nonce < ledger.next_governance_nonce {
            // It may have executed, which submitting it shows.
            return Ok(());
        }
        let (required, actual) = (proposal.get_required_rules_version(), ledger.rules_version);
        ensure!(
            required <= actual,
            "the proposal needs rules version {required}, but the chain has {actual}; run \
             `governance propose activate-rules` first, or use only options of version 1 and \
             --no-expiry"
        );
        if let Some(expires_at) = proposal.expires_at {
            ensure!(
                ledger.timestamp <= expires_at,
                "the proposal expired {} s ago; propose and sign it again",
                ledger.timestamp.get_us_since(expires_at) / SECOND_US
            );
        }
        // A queued proposal may name what an earlier one lists.
        if let GovernanceOperation::ChangeListings { changes } = &proposal.operation
            && proposal.nonce == ledger.next_governance_nonce
        {
            check_listing_changes(changes, ledger)?;
        }
        Ok(proposal.operation.check_arguments(&ledger.markets)?)
    }

    /// Fails if the proposal has the next nonce of `ledger`, and is a change of the validators that
    /// would certainly fail. `validators` is the newest known set, which may be of another epoch.
    pub fn check_validator_change(
        &self,
        ledger: &LedgerView,
        validators: &Committee,
    ) -> Result<()> {
        let change = match self.proposal.operation.get_validator_change() {
            Some(change) if self.proposal.nonce == ledger.next_governance_nonce => change,
            _ => return Ok(()),
        };
        let (epoch, next_epoch) = (change.epoch, ledger.validator_epoch.next());
        // A scheduled change takes effect without a nonce.
        let follows_schedule = ledger.scheduled_validators.is_some() && epoch == next_epoch.next();
        ensure!(
            epoch == next_epoch || follows_schedule,
            "--epoch is {epoch}, but the next validator epoch is {next_epoch}"
        );
        if validators.get_epoch().next() == epoch {
            let members = validators.get_members().to_vec();
            change.apply_to(&mut ValidatorSet { epoch: validators.get_epoch(), members }).context(
                "each --remove key must be a validator's, and no node key may occur twice",
            )?;
        }
        Ok(())
    }

    /// Returns the digest of the transaction without approvals, which governors compare over a
    /// second channel.
    pub fn compute_digest(&self) -> Digest {
        self.attach_approvals(Vec::new()).compute_digest()
    }

    fn attach_approvals(&self, approvals: Vec<Approval>) -> Transaction {
        Transaction::Governance { proposal: self.proposal.clone(), approvals }
    }

    pub fn create_approval(&self, signer: &dyn Ed25519Signer) -> Approval {
        sign_approval(signer, &self.chain_id, &self.proposal)
    }

    /// Verifies each approval, and returns one for each key.
    pub fn verify_approvals(&self, approvals: &[Approval]) -> Result<Vec<Approval>> {
        let message = self.proposal.create_signing_message(&self.chain_id);
        let mut distinct_approvals = BTreeMap::new();
        for approval @ &Approval { public_key, signature } in approvals {
            ensure!(
                NativeCrypto.verify_ed25519(&Ed25519Check {
                    public_key,
                    message: message.clone(),
                    signature
                }),
                "the approval of {public_key} is not a signature of this proposal"
            );
            distinct_approvals.insert(public_key, *approval);
        }
        Ok(distinct_approvals.into_values().collect())
    }

    /// Requires the threshold of the governors in `ledger`. Each approval is of a different key.
    pub fn create_transaction(
        &self,
        ledger: &LedgerView,
        approvals: Vec<Approval>,
    ) -> Result<Transaction> {
        let GovernanceKeys { keys, threshold } = &ledger.governance;
        for Approval { public_key, .. } in &approvals {
            ensure!(keys.contains(public_key), "{public_key} is not a governance key");
        }
        let approval_count = approvals.len();
        ensure!(
            approval_count >= usize::from(*threshold),
            "the proposal needs approvals from {threshold} different governors, but has {approval_count}"
        );
        Ok(self.attach_approvals(approvals))
    }
}

pub fn check_matcher_set(chain_id: &ChainId, set: &MatcherSet) -> Result<()> {
    verify_members(&NativeCrypto, chain_id, Tier::OrderLog, set.epoch, &set.members).with_context(
        || format!("the member records, counted from 0, are invalid for epoch {}", set.epoch),
    )
}
