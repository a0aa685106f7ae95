//! Governance operations. Each makes its fallible checks before its first write.

use std::sync::Arc;

use bexley_types::{
    AccountId, Asset, AssetId, AssetTerms, AuctionRules, ChainParameters, ErrorCode,
    GovernanceOperation, GovernanceProposal, ListingChange, Market, MarketId, MarketLimits,
    MarketStatus, MatcherSet, MemberRegion, RulesActivation, TransactionEffect, ValidatorChange,
};

use super::transactions::Executor;
use crate::{
    error::{Failure, require_argument},
    extended_state::Settings,
    listings::check_fee_rates,
};

impl Executor<'_> {
    pub(super) fn run_governance_operation(
        &mut self,
        proposal: &GovernanceProposal,
    ) -> Result<TransactionEffect, Failure> {
        let parameters = &self.chain.genesis.parameters;
        let version = self.globals.extended.rules.version;
        match proposal.operation {
            GovernanceOperation::ListAsset(ref asset) => return self.list_asset(asset, None),
            GovernanceOperation::ListAssetWithTerms { ref asset, terms } => {
                return self.list_asset(asset, Some(terms));
            }
            GovernanceOperation::ListMarket(market) => {
                return Ok(TransactionEffect::MarketListed { market: self.list_market(market)? });
            }
            GovernanceOperation::ListMarketWithPrice { market, reference_price_ticks } => {
                let market = self.list_market(market)?;
                self.get_settings_mut().reference_prices.insert(market, reference_price_ticks);
                return Ok(TransactionEffect::MarketListed { market });
            }
            GovernanceOperation::SetFeeRates { market, fee_rates } => {
                check_fee_rates(fee_rates, parameters.max_fee_rate_ppm, version)?;
                self.globals.listings.get_market_mut(market)?.fee_rates = fee_rates;
            }
            GovernanceOperation::SetMarketStatus { market, status } => {
                if self.globals.extended.settings.delisted_markets.contains(&market) {
                    return Err(ErrorCode::MarketDelisted.into());
                }
                self.globals.listings.get_market_mut(market)?.status = status;
                self.globals.pauses.forget_market(market);
            }
            GovernanceOperation::ScheduleMatchers(ref set) => self.schedule_matchers(set, &[])?,
            GovernanceOperation::ScheduleMatchersWithRegions { ref set, ref regions } => {
                self.schedule_matchers(set, regions)?;
            }
            GovernanceOperation::CloseEpoch { epoch, expected_status, drain_period_us } => {
                let limit = parameters.receipt_ttl_us;
                require_argument(drain_period_us <= limit, ErrorCode::DrainPeriodTooLong, || {
                    format!("drain_period_us {drain_period_us} exceeds receipt_ttl_us {limit}")
                })?;
                let registry = Arc::make_mut(&mut self.globals.epoch_registry);
                registry.close_epoch(
                    epoch,
                    expected_status,
                    self.globals.clock,
                    drain_period_us,
                )?;
            }
            GovernanceOperation::SetAllowance { account, multiplier } => {
                account.map(|account| self.check_parent_account(account)).transpose()?;
                Arc::make_mut(&mut self.globals.extended.allowances)
                    .set_multiplier(account, multiplier)?;
            }
            GovernanceOperation::ScheduleValidators(ref change) => {
                self.schedule_validators(change, &[], proposal.nonce)?;
            }
            GovernanceOperation::ScheduleValidatorsWithRegions { ref change, ref regions } => {
                self.schedule_validators(change, regions, proposal.nonce)?;
            }
            GovernanceOperation::SetGovernors(ref governance) => {
                governance
                    .keys
                    .iter()
                    .try_for_each(|key| self.check_public_key("governor", key))?;
                self.get_settings_mut().governance = Some(governance.clone());
                // No approval names the governors, so only a nonce that nobody could know voids it.
                if version.get_config().voids_queued_proposals {
                    let nonce = &mut self.globals.next_governance_nonce;
                    *nonce = self.globals.timestamp.0.max(*nonce);
                }
            }
            GovernanceOperation::SetIssuer { asset, issuer_key: Some(issuer_key) } => {
                self.check_public_key("issuer_key", &issuer_key)?;
                let listed = Arc::make_mut(&mut self.globals.listings.get_asset_mut(asset)?.asset);
                let is_new_key =
                    std::mem::replace(&mut listed.issuer_key, issuer_key) != issuer_key;
                // The previous issuer chose the encryption key, and may hold it.
                if is_new_key && self.globals.encryption_keys.get(&asset).is_some() {
                    self.globals.encryption_keys.set(asset, Some(issuer_key));
                }
                self.get_settings_mut().frozen_assets.remove(&asset);
            }
            GovernanceOperation::SetIssuer { asset, issuer_key: None } => {
                self.globals.listings.get_asset(asset)?;
                self.get_settings_mut().frozen_assets.insert(asset);
            }
            GovernanceOperation::SetFeeAccount { account } => {
                self.get_lock(account)?;
                self.get_parameters_mut().fee_account = account;
            }
            GovernanceOperation::SetLimits {
                max_open_orders_per_account,
                max_unresolved_receipts,
            } => {
                let parameters = self.get_parameters_mut();
                parameters.max_open_orders_per_account = max_open_orders_per_account;
                parameters.max_unresolved_receipts = max_unresolved_receipts;
            }
            GovernanceOperation::DelistMarket { market } => {
                self.globals.listings.get_market_mut(market)?.status = MarketStatus::Halted;
                self.get_settings_mut().delisted_markets.insert(market);
                self.globals.pauses.forget_market(market);
            }
            GovernanceOperation::SetArchives { tier, ref archives } => {
                self.get_settings_mut().archives[tier as usize] = archives.clone();
            }
            GovernanceOperation::SetMarketLimits { market, limits } => {
                self.globals.listings.get_market(market)?;
                let all_limits = Arc::make_mut(&mut self.globals.extended.market_limits);
                all_limits.resize(self.globals.listings.markets.len(), MarketLimits::DEFAULT);
                all_limits[usize::from(market.0)] = limits;
            }
            GovernanceOperation::SetReferencePrice { market, price_ticks } => {
                self.globals.listings.get_market(market)?;
                self.get_settings_mut().reference_prices.insert(market, price_ticks);
            }
            GovernanceOperation::SetFeeTier(tier) => {
                check_fee_rates(tier.fee_rates, parameters.max_fee_rate_ppm, version)?;
                Arc::make_mut(&mut self.globals.extended.fee_tiers).set_tier(tier);
            }
            GovernanceOperation::AssignFeeTier { tier, ref accounts } => {
                accounts.iter().try_for_each(|account| self.check_parent_account(*account))?;
                Arc::make_mut(&mut self.globals.extended.fee_tiers).assign_tier(tier, accounts)?;
            }
            GovernanceOperation::ChangeListings { ref changes } => {
                let earlier = self.globals.clone();
                let result = (changes
                    .iter()
                    .try_for_each(|it| self.apply_listing_change(it, proposal.nonce)))
                .and_then(|()| Ok(self.globals.listings.check_duplicates(&earlier.listings)?));
                result.inspect_err(|_| *self.globals = earlier)?;
            }
            GovernanceOperation::SetGuardian { guardian } => {
                guardian
                    .map(|it| self.check_public_key("public_key", &it.public_key))
                    .transpose()?;
                self.globals.pauses.set_guardian(guardian, &mut self.globals.listings);
            }
            GovernanceOperation::SetAuctionRules { market, rules } => {
                market.map(|market| self.globals.listings.get_market(market)).transpose()?;
                self.globals.auction_rules.set(market, rules);
            }
            GovernanceOperation::SetLedgerLease { lease_us } => {
                self.globals.ledger_lease_us = Some(lease_us);
            }
            GovernanceOperation::ActivateRules(RulesActivation { version, height }) => {
                let height = height.max(self.globals.height.next());
                self.globals.extended.rules.schedule_rules(RulesActivation { version, height })?;
            }
        }
        Ok(TransactionEffect::Applied)
    }

    /// A sub-account has the fee tier and the allowance of its parent.
    fn check_parent_account(&self, account: AccountId) -> Result<(), Failure> {
        self.get_lock(account)?;
        Ok(self.globals.subaccounts.require_parent(account)?)
    }

    fn schedule_matchers(
        &mut self,
        set: &MatcherSet,
        regions: &[MemberRegion],
    ) -> Result<(), Failure> {
        let mut epochs = self.globals.epoch_registry.clone();
        Arc::make_mut(&mut epochs).schedule_set(set)?;
        self.globals.regions.schedule_matchers(&epochs, regions)?;
        self.globals.epoch_registry = epochs;
        Ok(())
    }

    /// An empty `change` cancels the schedule, unless there are `regions`.
    fn schedule_validators(
        &mut self,
        change: &ValidatorChange,
        regions: &[MemberRegion],
        nonce: u64,
    ) -> Result<(), Failure> {
        let mut validators = self.globals.extended.validators.clone();
        validators.schedule_change(&self.chain.genesis, change, nonce)?;
        validators.schedule.take_if(|_| change.is_empty() && regions.is_empty());
        let set = validators.get_schedule().map(|schedule| &schedule.set);
        self.globals.regions.schedule_validators(set, &self.globals.epoch_registry, regions)?;
        self.globals.extended.validators = validators;
        Ok(())
    }

    /// It writes only to the globals. The caller checks for duplicates, because a search for each
    /// change would take quadratic time.
    fn apply_listing_change(&mut self, change: &ListingChange, nonce: u64) -> Result<(), Failure> {
        match change {
            ListingChange::ListAsset { asset, terms } => {
                self.add_asset(asset, *terms, true).map(drop)
            }
            _ => self
                .run_governance_operation(&GovernanceProposal::new(nonce, change.to_operation()))
                .map(drop),
        }
    }

    fn get_settings_mut(&mut self) -> &mut Settings {
        Arc::make_mut(&mut self.globals.extended.settings)
    }

    fn get_parameters_mut(&mut self) -> &mut ChainParameters {
        let initial = self.chain.genesis.parameters;
        self.get_settings_mut().parameters.get_or_insert(initial)
    }

    fn list_market(&mut self, market: Market) -> Result<MarketId, Failure> {
        let max_fee_rate_ppm = self.chain.genesis.parameters.max_fee_rate_ppm;
        let version = self.globals.extended.rules.version;
        let market = self.globals.listings.add_market(market, max_fee_rate_ppm, version)?;
        self.globals.replay_record.add_market(version);
        if version.get_config().protects_new_markets
            && self.globals.auction_rules.get(&None).is_none()
        {
            self.globals.auction_rules.set(Some(market), Some(AuctionRules::FOR_NEW_MARKETS));
        }
        Ok(market)
    }

    fn list_asset(
        &mut self,
        asset: &Asset,
        terms: Option<AssetTerms>,
    ) -> Result<TransactionEffect, Failure> {
        let is_unique = !self.globals.listings.has_symbol(&asset.symbol);
        Ok(TransactionEffect::AssetListed { asset: self.add_asset(asset, terms, is_unique)? })
    }

    fn add_asset(
        &mut self,
        asset: &Asset,
        terms: Option<AssetTerms>,
        is_unique: bool,
    ) -> Result<AssetId, Failure> {
        self.check_public_key("issuer_key", &asset.issuer_key)?;
        let version = self.globals.extended.rules.version;
        let id = self.globals.listings.add_asset(asset.clone(), is_unique, version)?;
        if let Some(terms) = terms {
            Arc::make_mut(&mut self.globals.extended.asset_terms).insert(id, terms);
        }
        if self.globals.get_protocol_config().has_encryption_keys {
            self.globals.encryption_keys.set(id, Some(asset.issuer_key));
        }
        Ok(id)
    }
}
