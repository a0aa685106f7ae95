//! Governance proposals and their approvals.

use std::{collections::BTreeSet, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, ArchiveNode, Asset, AssetId, AssetTerms, AuctionRules, ChainId, Ed25519PublicKey,
    Ed25519Signature, Epoch, EpochStatus, ErrorCode, FeeRates, FeeTier, GovernanceKeys, Guardian,
    ListingChange, MAX_DECIMALS_WITHOUT_TERMS, MAX_LISTING_CHANGE_COUNT, Market, MarketId,
    MarketLimits, MarketStatus, MatcherSet, MemberRegion, RulesActivation, RulesVersion, SECOND_US,
    SigningDomain, SigningMessage, Tier, Timestamp, ValidatorChange,
    archives::check_archives,
    check_pause_duration,
    expiry::{deserialize_expiring, serialize_expiring},
    framing::framed_enum,
    wire_types,
};

/// How old the ledger on which an order executes may be, unless governance sets another lease.
pub const DEFAULT_LEDGER_LEASE_US: u64 = 10 * SECOND_US;
/// Idle matchers renew the lease once a second, so a shorter one would stop their orders.
pub const MIN_LEDGER_LEASE_US: u64 = 2 * SECOND_US;
pub const MAX_LEDGER_LEASE_US: u64 = 86_400 * SECOND_US;

pub fn check_ledger_lease(lease_us: u64) -> Result<(), ErrorCode> {
    let is_valid = (MIN_LEDGER_LEASE_US..=MAX_LEDGER_LEASE_US).contains(&lease_us);
    is_valid.then_some(()).ok_or(ErrorCode::InvalidLease)
}

/// Without `expires_at`, its encoding is that of rules version 1.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GovernanceProposal {
    /// Must equal the ledger's `next_governance_nonce`.
    pub nonce: u64,
    /// The latest timestamp of a block that can execute it. `None` never expires.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<Timestamp>,
    pub operation: GovernanceOperation,
}

wire_types! {
    #[derive(Copy)]
    pub struct Approval {
        pub public_key: Ed25519PublicKey,
        pub signature: Ed25519Signature,
    }
}

framed_enum! {
    first_framed = SetLedgerLease;
    pub enum GovernanceOperation {
        /// Lists an asset whose maximum supply is 2^64 - 1 atoms.
        ListAsset(Asset),
        ListMarket(Market),
        SetFeeRates { market: MarketId, fee_rates: FeeRates },
        SetMarketStatus { market: MarketId, status: MarketStatus },
        /// Sets or replaces the next matcher set. Its epoch must be the ledger's `next_epoch`.
        ScheduleMatchers(MatcherSet),
        /// Closes `epoch` by force, and voids every later epoch and the schedule.
        CloseEpoch { epoch: Epoch, expected_status: EpochStatus, drain_period_us: u64 },
        /// Sets or replaces the next rules. A `height` that has passed means the next block, and
        /// the version in force cancels the schedule.
        ActivateRules(RulesActivation),
        ListAssetWithTerms { asset: Asset, terms: AssetTerms },
        /// Multiplies the allowance of `account`, or with `None` of every account that has no
        /// multiplier of its own. A `multiplier` of 0 removes the setting.
        SetAllowance { account: Option<AccountId>, multiplier: u32 },
        /// Sets or replaces the next validator set. An empty change cancels the schedule.
        ScheduleValidators(ValidatorChange),
        /// Replaces the governors and their threshold.
        SetGovernors(GovernanceKeys),
        /// Replaces the key that signs the asset's deposits. `None` freezes deposits. A new key also
        /// replaces the asset's encryption key, if it has one.
        SetIssuer { asset: AssetId, issuer_key: Option<Ed25519PublicKey> },
        /// Later fees go to `account`.
        SetFeeAccount { account: AccountId },
        /// Replaces these `ChainParameters`. They limit only new orders, so no certified fill fails.
        SetLimits { max_open_orders_per_account: u32, max_unresolved_receipts: u64 },
        /// Halts the market permanently. Its certified fills still settle.
        DelistMarket { market: MarketId },
        /// Replaces the archives of one chain. With none, each node uses those in its configuration.
        SetArchives { tier: Tier, archives: Vec<ArchiveNode> },
        SetMarketLimits { market: MarketId, limits: MarketLimits },
        /// Moves the center of the market's price bands. It follows the book from there.
        SetReferencePrice { market: MarketId, price_ticks: u64 },
        /// Creates a fee tier, or replaces its rates.
        SetFeeTier(FeeTier),
        /// Moves `accounts` to `tier`, or with `None` out of their tiers.
        AssignFeeTier { tier: Option<u8>, accounts: Vec<AccountId> },
        /// Lists a market whose price bands apply from its first order.
        ListMarketWithPrice { market: Market, reference_price_ticks: u64 },
        /// Sets how old the ledger on which an order executes may be.
        SetLedgerLease { lease_us: u64 },
        /// Like `ScheduleMatchers`. A member without an entry in `regions` keeps its region.
        ScheduleMatchersWithRegions { set: MatcherSet, regions: Vec<MemberRegion> },
        /// Like `ScheduleValidators`, but with any `regions` an empty change starts an epoch too.
        /// They may also name matchers.
        ScheduleValidatorsWithRegions { change: ValidatorChange, regions: Vec<MemberRegion> },
        /// Applies `changes` in order, or none if one fails. Only in the final state must no market
        /// that it lists or resumes duplicate another.
        ChangeListings { changes: Vec<ListingChange> },
        /// Sets or removes the guardian, and refills its budget. Another key than before ends every pause.
        SetGuardian { guardian: Option<Guardian> },
        /// Sets the auctions and the breaker of `market`, or with `None` of every market that has no rules
        /// of its own, including later ones. `rules` of `None` remove the setting.
        SetAuctionRules { market: Option<MarketId>, rules: Option<AuctionRules> },
    }
}

impl GovernanceProposal {
    /// Returns a proposal that never expires.
    pub fn new(nonce: u64, operation: GovernanceOperation) -> Self {
        Self { nonce, expires_at: None, operation }
    }

    pub fn create_signing_message(&self, chain_id: &ChainId) -> SigningMessage {
        SigningMessage::new(SigningDomain::Governance, chain_id, self)
    }

    pub fn get_required_rules_version(&self) -> RulesVersion {
        use GovernanceOperation::*;
        match self.operation {
            ActivateRules(_) => RulesVersion::V1,
            SetLedgerLease { .. }
            | SetAuctionRules { .. }
            | ChangeListings { .. }
            | SetGuardian { .. }
            | ScheduleMatchersWithRegions { .. }
            | ScheduleValidatorsWithRegions { .. } => RulesVersion::V4,
            ListAsset(_)
            | ListMarket(_)
            | SetFeeRates { .. }
            | SetMarketStatus { .. }
            | ScheduleMatchers(_)
            | CloseEpoch { .. }
                if self.expires_at.is_none() =>
            {
                RulesVersion::V1
            }
            _ => RulesVersion::V2,
        }
    }
}

impl GovernanceOperation {
    /// It needs rules version 4 only if there are `regions`.
    pub fn for_matcher_set(set: MatcherSet, regions: Vec<MemberRegion>) -> Self {
        match regions.is_empty() {
            true => Self::ScheduleMatchers(set),
            false => Self::ScheduleMatchersWithRegions { set, regions },
        }
    }

    /// It needs rules version 4 only if there are `regions`.
    pub fn for_validator_change(change: ValidatorChange, regions: Vec<MemberRegion>) -> Self {
        match regions.is_empty() {
            true => Self::ScheduleValidators(change),
            false => Self::ScheduleValidatorsWithRegions { change, regions },
        }
    }

    /// Returns the operations of a `ChangeListings`, and any other operation by itself.
    pub fn list_steps(&self) -> Vec<Self> {
        match self {
            Self::ChangeListings { changes } => {
                changes.iter().map(ListingChange::to_operation).collect()
            }
            _ => vec![self.clone()],
        }
    }

    pub fn get_listed_asset(&self) -> Option<&Asset> {
        match self {
            Self::ListAsset(asset) | Self::ListAssetWithTerms { asset, .. } => Some(asset),
            _ => None,
        }
    }

    /// Returns the set that this operation schedules.
    pub fn get_matcher_set(&self) -> Option<&MatcherSet> {
        match self {
            Self::ScheduleMatchers(set) | Self::ScheduleMatchersWithRegions { set, .. } => {
                Some(set)
            }
            _ => None,
        }
    }

    /// Returns the change that this operation schedules.
    pub fn get_validator_change(&self) -> Option<&ValidatorChange> {
        match self {
            Self::ScheduleValidators(change)
            | Self::ScheduleValidatorsWithRegions { change, .. } => Some(change),
            _ => None,
        }
    }

    pub fn get_regions(&self) -> &[MemberRegion] {
        match self {
            Self::ScheduleMatchersWithRegions { regions, .. }
            | Self::ScheduleValidatorsWithRegions { regions, .. } => regions,
            _ => &[],
        }
    }

    /// Applies the rules of version 2 that need no state but the listed `markets`.
    pub fn check_arguments(&self, markets: &[Market]) -> Result<(), ErrorCode> {
        match self {
            Self::ListAsset(asset) if asset.decimals > MAX_DECIMALS_WITHOUT_TERMS => {
                Err(ErrorCode::MaxSupplyRequired)
            }
            Self::ListAssetWithTerms { asset, terms }
                if terms.max_supply.0 == 0 || terms.external_decimals < asset.decimals =>
            {
                Err(ErrorCode::InvalidAssetTerms)
            }
            Self::ListMarketWithPrice { market, reference_price_ticks }
                if !(1..=market.max_price_ticks).contains(reference_price_ticks) =>
            {
                Err(ErrorCode::InvalidReferencePrice)
            }
            Self::ListMarket(market) | Self::ListMarketWithPrice { market, .. }
                if markets.iter().any(|listed| market.duplicates(listed)) =>
            {
                Err(ErrorCode::DuplicateMarket)
            }
            Self::SetMarketStatus { market, status } if *status != MarketStatus::Halted => {
                let halted = (markets.get(usize::from(market.0)))
                    .filter(|market| market.status == MarketStatus::Halted);
                match halted.is_some_and(|it| markets.iter().any(|other| it.duplicates(other))) {
                    true => Err(ErrorCode::DuplicateMarket),
                    false => Ok(()),
                }
            }
            Self::SetGovernors(GovernanceKeys { keys, threshold })
                if !(1..=keys.len()).contains(&usize::from(*threshold))
                    || BTreeSet::from_iter(keys).len() < keys.len() =>
            {
                Err(ErrorCode::InvalidGovernors)
            }
            Self::SetReferencePrice { market, price_ticks }
                if markets
                    .get(usize::from(market.0))
                    .is_some_and(|market| !(1..=market.max_price_ticks).contains(price_ticks)) =>
            {
                Err(ErrorCode::InvalidReferencePrice)
            }
            Self::ChangeListings { changes } => {
                if !(1..=MAX_LISTING_CHANGE_COUNT).contains(&changes.len()) {
                    return Err(ErrorCode::InvalidListingChangeCount);
                }
                changes.iter().try_for_each(|change| change.to_operation().check_arguments(&[]))
            }
            Self::SetAuctionRules { rules: Some(rules), .. } => rules.check_arguments(),
            Self::SetLedgerLease { lease_us } => check_ledger_lease(*lease_us),
            Self::SetGuardian { guardian: Some(guardian) } => {
                check_pause_duration(guardian.max_pause_us)
            }
            Self::SetArchives { archives, .. } => check_archives(archives),
            Self::SetLimits { max_open_orders_per_account: 0, .. }
            | Self::SetLimits { max_unresolved_receipts: 0, .. } => Err(ErrorCode::ZeroLimit),
            _ => Ok(()),
        }
    }
}

impl BorshSerialize for GovernanceProposal {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&self.nonce, writer)?;
        serialize_expiring(self.expires_at, &self.operation, writer)
    }
}

impl BorshDeserialize for GovernanceProposal {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let nonce = u64::deserialize_reader(reader)?;
        let (expires_at, operation) = deserialize_expiring(reader)?;
        Ok(Self { nonce, expires_at, operation })
    }
}
