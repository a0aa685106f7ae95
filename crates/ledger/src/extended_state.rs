//! The global state that rules version 2 added. `snapshot::legacy` freezes its fields, so newer state
//! goes into `Globals`. Each block clones it, so a large field is in an `Arc`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bexley_types::{
    ArchiveNode, AssetId, AssetTerms, BlockHeight, ChainParameters, GenesisHeader, GovernanceKeys,
    LedgerTime, MarketId, MarketLimits,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AllowanceMultipliers, FeeTiers, UnsupportedRules, ValidatorRegistry, payouts::Payouts,
    rules::RulesSchedule,
};

#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct ExtendedState {
    pub rules: RulesSchedule,
    pub asset_terms: Arc<BTreeMap<AssetId, AssetTerms>>,
    pub allowances: Arc<AllowanceMultipliers>,
    pub validators: ValidatorRegistry,
    pub settings: Arc<Settings>,
    /// Indexed by `MarketId`. A market past its end has the default limits.
    pub market_limits: Arc<Vec<MarketLimits>>,
    pub fee_tiers: Arc<FeeTiers>,
    pub payouts: Payouts,
}

/// What governance has changed since genesis or a listing.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Settings {
    pub governance: Option<GovernanceKeys>,
    pub parameters: Option<ChainParameters>,
    pub frozen_assets: BTreeSet<AssetId>,
    pub delisted_markets: BTreeSet<MarketId>,
    /// Indexed by `Tier`.
    pub archives: [Vec<ArchiveNode>; 2],
    /// The last that governance stated, in ticks. Empty books start from them.
    pub reference_prices: BTreeMap<MarketId, u64>,
}

impl Settings {
    pub fn get_governance<'a>(&'a self, genesis: &'a GenesisHeader) -> &'a GovernanceKeys {
        self.governance.as_ref().unwrap_or(&genesis.governance)
    }

    pub fn get_parameters<'a>(&'a self, genesis: &'a GenesisHeader) -> &'a ChainParameters {
        self.parameters.as_ref().unwrap_or(&genesis.parameters)
    }
}

impl ExtendedState {
    /// See `Globals::find_post_genesis_field`.
    pub fn find_post_genesis_field(
        &self,
        market_count: usize,
        account_count: u32,
    ) -> Option<&'static str> {
        let Self {
            rules: RulesSchedule { version: _, scheduled },
            asset_terms,
            allowances,
            validators,
            settings,
            market_limits,
            fee_tiers,
            payouts,
        } = self;
        let Settings {
            governance,
            parameters,
            frozen_assets,
            delisted_markets,
            archives,
            reference_prices,
        } = &**settings;
        [
            ("governance", governance.is_some()),
            ("parameters", parameters.is_some()),
            ("archives", archives.iter().any(|list| !list.is_empty())),
            ("validators", *validators != ValidatorRegistry::default()),
            ("scheduled_rules", scheduled.is_some()),
            ("asset_terms", !asset_terms.is_empty()),
            ("frozen_assets", !frozen_assets.is_empty()),
            ("delisted_markets", !delisted_markets.is_empty()),
            ("payouts", *payouts != Payouts::default()),
            ("market_limits of an unlisted market", market_limits.len() > market_count),
            (
                "reference_prices of an unlisted market",
                reference_prices.keys().any(|market| usize::from(market.0) >= market_count),
            ),
            (
                "allowances of an unknown account",
                allowances.iter_grants().any(|(account, _)| account.0 >= account_count),
            ),
            (
                "fee_tiers of an unknown account",
                fee_tiers.iter_members().any(|account| account.0 >= account_count),
            ),
        ]
        .into_iter()
        .find_map(|(name, is_set)| is_set.then_some(name))
    }

    /// Returns `None` under rules version 1.
    pub fn get_market_limits(&self, market: MarketId) -> Option<&MarketLimits> {
        self.rules.version.get_config().has_order_limits.then(|| {
            self.market_limits.get(usize::from(market.0)).unwrap_or(&MarketLimits::DEFAULT)
        })
    }

    pub fn activate_due_rules(
        &mut self,
        height: BlockHeight,
        clock: LedgerTime,
    ) -> Result<(), UnsupportedRules> {
        let previous_version = self.rules.version;
        self.rules = self.rules.advance_to_height(height)?;
        if self.rules.version.get_config().has_allowances
            && !previous_version.get_config().has_allowances
        {
            self.allowances = Arc::new(AllowanceMultipliers::for_upgraded_chain(clock));
        }
        self.allowances.expire_default(clock);
        Ok(())
    }

    /// Appends the fields that differ from those of `parent`, or nothing if none does.
    /// The pattern is exhaustive, so a new field cannot be left out.
    pub fn append_changes(&self, parent: &Self, bytes: &mut Vec<u8>) {
        let Self {
            rules,
            asset_terms,
            allowances,
            validators,
            settings,
            market_limits,
            fee_tiers,
            payouts,
        } = self;
        if self != parent {
            append_change(rules, &parent.rules, bytes);
            append_change(asset_terms, &parent.asset_terms, bytes);
            append_change(allowances, &parent.allowances, bytes);
            validators.append_changes(&parent.validators, bytes);
            append_change(settings, &parent.settings, bytes);
            append_change(market_limits, &parent.market_limits, bytes);
            append_change(fee_tiers, &parent.fee_tiers, bytes);
            payouts.append_changes(&parent.payouts, bytes);
        }
    }
}

pub(crate) fn append_change<T: PartialEq + BorshSerialize>(
    value: &T,
    parent: &T,
    bytes: &mut Vec<u8>,
) {
    (value != parent).then_some(value).serialize(bytes).expect("writing to a Vec cannot fail");
}
